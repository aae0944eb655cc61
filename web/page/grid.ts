// One tile per participant, and one per shared screen.
import type {
  LocalTrackPublication,
  Participant,
  RemoteParticipant,
  RemoteTrack,
  Room,
} from "../client/index.js";
import { classifySource } from "../client/protocol.js";
import { createElement, getElement } from "./elements.js";
import { arrangeEnlargedTile, arrangeEqualTiles } from "./layout.js";
import { getParticipantName } from "./names.js";
import { applySpeaker } from "./speaker.js";
import { Tile } from "./tile.js";
import type { TileState } from "./tile.js";

const TILE_EVENTS = [
  "connected",
  "reconnecting",
  "reconnected",
  "connectionQualityChanged",
  "grantsChanged",
  "mutedSourcesChanged",
  "profileChanged",
  "participantConnected",
  "participantDisconnected",
  "subscriptionChanged",
  "trackSubscribed",
  "trackUnsubscribed",
  "trackMuted",
  "trackUnmuted",
  "localTrackPublished",
  "localTrackReplaced",
  "localTrackUnpublished",
] as const;

const grid = getElement("grid");

/** Without `canSubscribe`, the room is told of no tracks. */
function describeParticipant(participant: RemoteParticipant, canSubscribe: boolean): TileState {
  const { tracks, isSubscribed, quality } = participant;
  const unmutedTracks = [...tracks.values()].filter(({ isMuted }) => !isMuted);
  const isAudible = unmutedTracks.some(({ kind, source }) => classifySource(kind, source) === "microphone");
  const stalledKind = unmutedTracks.find(({ isStalled }) => isStalled)?.kind;
  return {
    name: getParticipantName(participant),
    labels: !isSubscribed ? ["hidden"] : isAudible || !canSubscribe ? [] : ["muted"],
    warning: quality?.quality === "lost" ? "No signal" : stalledKind && `No ${stalledKind}`,
  };
}

/** Returns the function that updates the tiles, for a change that the room does not report. */
export function bindGrid(room: Room): () => void {
  const local = room.localParticipant;
  // The latest of the user's choices and of the screens that others have begun to share.
  let enlargedTile: Tile | undefined;
  const createTile = (className: string): Tile => {
    const tile = new Tile(className, () => {
      enlargedTile = enlargedTile === tile ? undefined : tile;
      updateLayout();
    });
    grid.append(tile.element);
    return tile;
  };
  const localTile = createTile("mirrored");
  const tiles = new Map<RemoteParticipant, Tile>();
  const players = new Map<
    RemoteTrack | LocalTrackPublication,
    { player: HTMLMediaElement; owner: Participant; screen?: Tile }
  >();

  const findTile = (participant: Participant): Tile | undefined =>
    "tracks" in participant ? tiles.get(participant) : localTile;
  const updateLayout = (): void => {
    const screens = [...players.values()].flatMap(({ screen }) => screen ?? []);
    const shownTiles = [localTile, ...tiles.values(), ...screens].filter(
      ({ element }) => !element.hidden,
    );
    const smallTiles = shownTiles.filter((tile) => tile !== enlargedTile);
    const largeTiles = shownTiles.filter((tile) => tile === enlargedTile);
    const area = { x: 0, y: 0, width: grid.clientWidth, height: grid.clientHeight };
    if (area.width === 0 || area.height === 0) return;
    const arrangeTiles = largeTiles.length > 0 ? arrangeEnlargedTile : arrangeEqualTiles;
    const orderedTiles = [...largeTiles, ...smallTiles];
    arrangeTiles(smallTiles.length, area).forEach((box, index) =>
      orderedTiles[index]?.place(box, index < largeTiles.length),
    );
  };
  const updateTiles = (): void => {
    const isAudible = local.trackPublications.get("microphone")?.isMuted === false;
    const name = getParticipantName(local);
    localTile.showState({ name, labels: isAudible ? ["you"] : ["you", "muted"] });
    for (const [participant, tile] of tiles)
      tile.showState(describeParticipant(participant, local.grants.subscribe));
    for (const [track, { player, owner, screen }] of players) {
      const warning = owner.quality?.quality === "lost" ? "No signal" : "";
      screen?.showState({ name: `Screen of ${getParticipantName(owner)}`, warning });
      const isWithheld = "tracks" in owner && !owner.isSubscribed;
      (screen?.element ?? player).hidden = track.isMuted || isWithheld;
    }
    // A hidden tile would stay in full screen, and take all clicks.
    if (document.fullscreenElement?.closest("[hidden]")) void document.exitFullscreen();
    grid.classList.toggle("stale", room.state === "reconnecting");
    updateLayout();
  };
  const addPlayer = (
    track: RemoteTrack | LocalTrackPublication,
    owner: Participant,
    player: HTMLMediaElement,
  ): void => {
    const screen =
      track.source === "screen" && player instanceof HTMLVideoElement
        ? createTile("screen")
        : undefined;
    if (screen && owner !== local) enlargedTile = screen;
    if (player instanceof HTMLAudioElement) applySpeaker(player);
    (screen ?? findTile(owner))?.element.prepend(player);
    players.set(track, { player, owner, screen });
  };
  const removePlayer = (track: RemoteTrack | LocalTrackPublication): void => {
    const entry = players.get(track);
    (entry?.screen?.element ?? entry?.player)?.remove();
    players.delete(track);
    if (entry?.screen && entry.screen === enlargedTile)
      enlargedTile = [...players.values()].filter(({ screen, owner }) => screen && owner !== local).pop()?.screen;
  };
  const showLocalTrack = (publication: LocalTrackPublication): void => {
    if (publication.track.kind !== "video") return;
    const player = createElement("video");
    player.autoplay = player.muted = player.playsInline = true;
    player.srcObject = new MediaStream([publication.track]);
    removePlayer(publication);
    addPlayer(publication, local, player);
  };

  room
    .on("participantConnected", (participant) => tiles.set(participant, createTile("remote")))
    .on("participantDisconnected", (participant) => {
      tiles.get(participant)?.element.remove();
      tiles.delete(participant);
    })
    .on("trackSubscribed", (track: RemoteTrack) =>
      addPlayer(track, track.participant, track.attach()),
    )
    .on("trackUnsubscribed", (track) => {
      track.detach();
      removePlayer(track);
    })
    .on("disconnected", () => (enlargedTile = undefined))
    .on("localTrackPublished", showLocalTrack)
    .on("localTrackReplaced", showLocalTrack)
    .on("localTrackUnpublished", removePlayer)
    .on("activeSpeakersChanged", (speakers) => {
      for (const participant of [local, ...tiles.keys()]) {
        findTile(participant)?.element.classList.toggle("speaking", speakers.includes(participant));
      }
    });
  for (const name of TILE_EVENTS) room.on(name, updateTiles);
  new ResizeObserver(updateLayout).observe(grid);
  return updateTiles;
}
