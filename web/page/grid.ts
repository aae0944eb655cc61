// One tile per participant, and one per shared screen.
import type { Participant, RemoteTrack, Room } from "../client/index.js";
import { createElement, getElement } from "./elements.js";

const ASPECT_RATIO = 16 / 9;
// The widest picture, in CSS pixels, that each of the lower simulcast layers is used for.
const MAX_LAYER_WIDTHS = [400, 800];

const grid = getElement("grid");

/** Selects the column count that gives the largest pictures, and the layer for their size. */
function updateLayout(room: Room): void {
  const tileCount = grid.querySelectorAll(".tile:not(.screen)").length;
  const height = grid.clientHeight / (grid.querySelector(".screen:not([hidden])") ? 5 : 1);
  const getPictureWidth = (count: number): number =>
    Math.min(grid.clientWidth / count, (ASPECT_RATIO * height) / Math.ceil(tileCount / count));
  let columnCount = 1;
  for (let count = 2; count <= tileCount; ++count) {
    if (getPictureWidth(count) > getPictureWidth(columnCount)) columnCount = count;
  }
  grid.style.setProperty("--column-count", String(columnCount));
  if (grid.clientWidth === 0) return;
  const maxLayer = MAX_LAYER_WIDTHS.filter((width) => width < getPictureWidth(columnCount)).length;
  for (const sender of room.remoteParticipants.values()) sender.setVideoPreference({ maxLayer });
}

class Tile {
  private readonly caption = createElement("span");
  readonly element = createElement("div", this.caption);

  constructor(className: string) {
    this.caption.className = "caption";
    this.element.className = `tile ${className}`;
    this.element.setAttribute("role", "listitem");
    grid.append(this.element);
  }

  setCaption(text: string): void {
    this.caption.textContent = text;
  }
}

export function bindGrid(room: Room): void {
  const local = room.localParticipant;
  const tiles = new Map<Participant, Tile>([[local, new Tile("mirrored")]]);
  // The element to remove when a track or publication ends.
  const trackElements = new Map<object, HTMLElement>();

  const updateCaptions = (): void => {
    tiles.get(local)?.setCaption(`${local.identity} (you)`);
    for (const participant of room.remoteParticipants.values()) {
      const isAudible = [...participant.tracks.values()].some(
        ({ kind, isMuted }) => kind === "audio" && !isMuted,
      );
      const suffix = !participant.isSubscribed ? " (hidden)" : isAudible ? "" : " (muted)";
      tiles.get(participant)?.setCaption(participant.identity + suffix);
    }
  };
  const addTrack = (key: { source: string }, owner: Participant, player: HTMLElement): void => {
    const isScreen = key.source === "screen";
    const tile = isScreen ? new Tile("screen") : tiles.get(owner);
    if (!tile) return;
    if (isScreen) tile.setCaption(`Screen of ${owner.identity}`);
    tile.element.append(player);
    trackElements.set(key, isScreen ? tile.element : player);
    updateCaptions();
  };
  const removeTrack = (key: object): void => {
    trackElements.get(key)?.remove();
    trackElements.delete(key);
    updateCaptions();
  };
  const updateVisibility = (track: RemoteTrack): void => {
    const isHidden = track.isMuted || !track.participant.isSubscribed;
    trackElements.get(track)?.toggleAttribute("hidden", isHidden);
    updateCaptions();
    updateLayout(room);
  };

  room
    .on("connected", updateCaptions)
    .on("participantConnected", (participant) => {
      tiles.set(participant, new Tile("remote"));
      updateCaptions();
    })
    .on("participantDisconnected", (participant) => {
      tiles.get(participant)?.element.remove();
      tiles.delete(participant);
    })
    .on("trackSubscribed", (track, participant) => {
      addTrack(track, participant, track.attach());
      updateVisibility(track);
    })
    .on("trackUnsubscribed", (track) => {
      track.detach();
      removeTrack(track);
    })
    .on("activeSpeakersChanged", (speakers) => {
      for (const [participant, { element }] of tiles) {
        element.classList.toggle("speaking", speakers.includes(participant));
      }
    })
    .on("subscriptionChanged", ({ tracks }) => {
      tracks.forEach(updateVisibility);
      updateCaptions();
    })
    .on("trackMuted", updateVisibility)
    .on("trackUnmuted", updateVisibility)
    .on("localTrackPublished", (publication) => {
      if (publication.track.kind !== "video") return;
      const player = createElement("video");
      player.autoplay = player.muted = player.playsInline = true;
      player.srcObject = new MediaStream([publication.track]);
      addTrack(publication, local, player);
    })
    .on("localTrackUnpublished", removeTrack);
  new ResizeObserver(() => updateLayout(room)).observe(grid);
  new MutationObserver(() => updateLayout(room)).observe(grid, { childList: true });
}
