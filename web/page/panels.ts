// The side panels, and the list of people with their connection quality.
import type { Participant, QualityReport, Room } from "../client/index.js";
import { createElement, getElement } from "./elements.js";
import { getDisplayName } from "./invitation.js";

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

function bindPeople(room: Room): void {
  const qualityElements = new Map<Participant, HTMLElement>();
  const addRow = (participant: Participant, ...controls: HTMLElement[]): void => {
    const quality = createElement("small");
    const summary = createElement(
      "div",
      createElement("bdi", getDisplayName(participant.identity)),
      quality,
    );
    getElement("people-list").append(createElement("li", summary, ...controls));
    qualityElements.set(participant, quality);
  };
  const removeRow = (participant: Participant): void => {
    qualityElements.get(participant)?.closest("li")?.remove();
    qualityElements.delete(participant);
  };
  room
    .on("connected", () => addRow(room.localParticipant))
    .on("disconnected", () => removeRow(room.localParticipant))
    .on("participantConnected", (participant) => {
      const button = createElement("button");
      const updateButton = (): void => {
        button.textContent = participant.isSubscribed ? "Hide" : "Show";
        button.setAttribute(
          "aria-label",
          `${button.textContent} ${getDisplayName(participant.identity)}`,
        );
      };
      button.onclick = () => {
        participant.setSubscribed(!participant.isSubscribed);
        updateButton();
      };
      updateButton();
      addRow(participant, button);
    })
    .on("participantDisconnected", removeRow)
    .on("connectionQualityChanged", (report, participant) => {
      qualityElements.get(participant)?.replaceChildren(describeQuality(report));
    });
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
    panel.querySelector<HTMLElement>("input, button, select")?.focus();
  }
}

export function bindPanels(room: Room): void {
  for (const id of PANEL_IDS) {
    const button = getElement(`show-${id}`);
    button.onclick = () => togglePanel(id);
    getElement(id).onkeydown = ({ key }) => {
      if (key !== "Escape") return;
      togglePanel(id);
      button.focus();
    };
  }
  bindPeople(room);
}
