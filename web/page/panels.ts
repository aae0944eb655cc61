// The side panels, and the list of people with their connection quality.
import type { Participant, QualityReport, Room } from "../client/index.js";
import { createElement, getElement } from "./elements.js";
import { getParticipantName } from "./names.js";
import { announceText } from "./notices.js";

const PANEL_IDS = ["chat", "people", "devices"];
const HOP_NAMES = {
  uplink: "when sending",
  downlink: "when receiving",
  upstream: "in the service",
};

function describeQuality({ quality, loss, lossy_hop, stalled_track_ids }: QualityReport): string {
  const text = `Connection: ${quality}`;
  if (quality === "lost") return text;
  if (stalled_track_ids.length > 0) return `${text}. Some media does not arrive`;
  return lossy_hop
    ? `${text}. ${(100 * loss).toFixed(1)}% loss ${HOP_NAMES[lossy_hop.kind]}`
    : text;
}

/** Returns the function that updates the row, which it appends to the list. */
function addRow(participant: Participant, row: HTMLElement): () => void {
  const [name, quality, button] = [createElement("bdi"), createElement("small"), createElement("button")];
  row.append(createElement("div", name, quality));
  getElement("people-list").append(row);
  const updateRow = (): void => {
    name.textContent = getParticipantName(participant);
    quality.textContent = participant.quality ? describeQuality(participant.quality) : "";
    if (!("tracks" in participant)) return;
    button.textContent = participant.isSubscribed ? "Hide" : "Show";
    button.setAttribute("aria-label", `${button.textContent} ${name.textContent}`);
  };
  if ("tracks" in participant) {
    button.onclick = () => participant.setSubscribed(!participant.isSubscribed);
    row.append(button);
  }
  updateRow();
  return updateRow;
}

function bindPeople(room: Room): void {
  const rows = new Map<Participant, { element: HTMLElement; updateRow: () => void }>();
  const showCount = (): void => {
    getElement("people-count").textContent = rows.size === 1 ? "Only you" : `${rows.size} people`;
  };
  const addParticipant = (participant: Participant): void => {
    const element = createElement("li");
    rows.set(participant, { element, updateRow: addRow(participant, element) });
    showCount();
  };
  const removeParticipant = (participant: Participant): void => {
    rows.get(participant)?.element.remove();
    rows.delete(participant);
    showCount();
  };
  const updateRows = (): void => rows.forEach(({ updateRow }) => updateRow());
  const announceChange = (participant: Participant, verb: string): void => {
    if (room.state === "connected" && !getElement("meeting").hidden)
      announceText(`${getParticipantName(participant)} has ${verb}`);
  };
  room
    .on("connected", () => addParticipant(room.localParticipant))
    .on("disconnected", () => removeParticipant(room.localParticipant))
    .on("participantConnected", addParticipant)
    .on("participantConnected", (participant) => announceChange(participant, "joined"))
    .on("participantDisconnected", removeParticipant)
    .on("participantDisconnected", (participant) => announceChange(participant, "left"))
    .on("subscriptionChanged", updateRows)
    .on("profileChanged", updateRows)
    .on("connectionQualityChanged", updateRows);
}

function togglePanel(selectedId: string): void {
  for (const id of PANEL_IDS) {
    const panel = getElement(id);
    const button = getElement(`show-${id}`);
    panel.hidden = id !== selectedId || !panel.hidden;
    button.setAttribute("aria-expanded", String(!panel.hidden));
    if (panel.hidden) continue;
    button.classList.remove("unread");
    panel.querySelector("#messages > :last-child")?.scrollIntoView();
    const control = panel.querySelector<HTMLElement>(":is(input, button, select):enabled:not(.close)");
    (control ?? panel.querySelector<HTMLElement>(".close"))?.focus();
  }
}

export function bindPanels(room: Room): void {
  for (const id of PANEL_IDS) {
    const button = getElement(`show-${id}`);
    button.onclick = () => togglePanel(id);
    const closePanel = (): void => {
      togglePanel(id);
      button.focus();
    };
    getElement(`close-${id}`).onclick = closePanel;
    getElement(id).onkeydown = ({ key }) => {
      if (key === "Escape") closePanel();
    };
  }
  bindPeople(room);
}
