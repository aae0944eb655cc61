// One tile per participant, and one per shared screen.
import type {
  LocalTrackPublication,
  Participant,
  RemoteParticipant,
  RemoteTrack,
  Room,
} from "../client/index.js";
import { createElement, getElement } from "./elements.js";
import { getDisplayName } from "./invitation.js";

const ASPECT_RATIO = 16 / 9;
const TILE_EVENTS = [
  "connected",
  "reconnecting",
  "reconnected",
  "connectionQualityChanged",
  "grantsChanged",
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

/** Selects the column count that gives the largest pictures. */
function updateLayout(): void {
  const tileCount = grid.querySelectorAll(".tile:not(.screen)").length;
  const height = grid.clientHeight / (grid.querySelector(".screen:not([hidden])") ? 5 : 1);
  const getPictureWidth = (count: number): number =>
    Math.min(grid.clientWidth / count, (ASPECT_RATIO * height) / Math.ceil(tileCount / count));
  let columnCount = 1;
  for (let count = 2; count <= tileCount; ++count) {
    if (getPictureWidth(count) > getPictureWidth(columnCount)) columnCount = count;
  }
  grid.style.setProperty("--column-count", String(columnCount));
}

interface TileState {
  name: string;
  /** Follows the name, and stays visible however long that is. */
  label?: "you" | "muted" | "hidden";
  /** Covers a picture that is not live. */
  warning?: string;
}

class Tile {
  private readonly name = createElement("bdi");
  private readonly label = createElement("span");
  private readonly warning = createElement("span");
  private readonly caption = createElement("span", this.name, this.label);
  readonly element = createElement("div", this.caption, this.warning);

  constructor(className: string) {
    this.caption.className = "caption";
    this.warning.className = "warning";
    this.element.className = `tile ${className}`;
    this.element.setAttribute("role", "listitem");
    grid.append(this.element);
  }

  showState({ name, label, warning = "" }: TileState): void {
    this.name.textContent = name;
    this.label.textContent = label ? ` (${label})` : "";
    this.label.className = label ?? "";
    this.warning.textContent = warning;
  }
}

/** Without `canSubscribe`, the room is told of no tracks. */
function describeParticipant(
  { identity, tracks, isSubscribed, quality }: RemoteParticipant,
  canSubscribe: boolean,
): TileState {
  const unmutedTracks = [...tracks.values()].filter(({ isMuted }) => !isMuted);
  const isAudible = unmutedTracks.some(({ kind }) => kind === "audio");
  const stalledKind = unmutedTracks.find(({ isStalled }) => isStalled)?.kind;
  return {
    name: getDisplayName(identity),
    label: !isSubscribed ? "hidden" : isAudible || !canSubscribe ? undefined : "muted",
    warning: quality?.quality === "lost" ? "No signal" : stalledKind && `No ${stalledKind}`,
  };
}

export function bindGrid(room: Room): void {
  const local = room.localParticipant;
  const localTile = new Tile("mirrored");
  const tiles = new Map<RemoteParticipant, Tile>();
  const players = new Map<
    RemoteTrack | LocalTrackPublication,
    { player: HTMLMediaElement; owner: Participant; screen?: Tile }
  >();

  const findTile = (participant: Participant): Tile | undefined =>
    "tracks" in participant ? tiles.get(participant) : localTile;
  const updateTiles = (): void => {
    localTile.showState({ name: getDisplayName(local.identity), label: "you" });
    for (const [participant, tile] of tiles)
      tile.showState(describeParticipant(participant, local.grants.subscribe));
    for (const [track, { player, owner, screen }] of players) {
      const warning = owner.quality?.quality === "lost" ? "No signal" : "";
      screen?.showState({ name: `Screen of ${getDisplayName(owner.identity)}`, warning });
      (screen?.element ?? player).hidden =
        track.isMuted || ("tracks" in owner && !owner.isSubscribed);
    }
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
        ? new Tile("screen")
        : undefined;
    (screen ?? findTile(owner))?.element.prepend(player);
    players.set(track, { player, owner, screen });
  };
  const removePlayer = (track: RemoteTrack | LocalTrackPublication): void => {
    const entry = players.get(track);
    (entry?.screen?.element ?? entry?.player)?.remove();
    players.delete(track);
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
    .on("participantConnected", (participant) => tiles.set(participant, new Tile("remote")))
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
}
