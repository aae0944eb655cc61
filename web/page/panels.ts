// The chat, and the list of people with their connection quality.
import type { Participant, QualityReport, Room } from "../client/index.js";
import { createElement, getElement } from "./elements.js";
import { showCallError } from "./notices.js";

const PANEL_IDS = ["chat", "people"];
const MAX_MESSAGE_COUNT = 500;

function describeQuality({ quality, loss, lossy_hop }: QualityReport): string {
  const text = `Connection: ${quality}`;
  return lossy_hop ? `${text}. ${(100 * loss).toFixed(1)}% loss: ${lossy_hop.name}` : text;
}

function bindChat(room: Room): void {
  const messages = getElement("messages");
  const input = getElement<HTMLInputElement>("chat-text");
  const addMessage = (text: string, identity: string): void => {
    const isAtEnd = messages.scrollHeight - messages.scrollTop - messages.clientHeight < 1;
    messages.append(createElement("p", createElement("bdi", identity), text));
    if (messages.children.length > MAX_MESSAGE_COUNT) messages.firstChild?.remove();
    if (isAtEnd) messages.scrollTop = messages.scrollHeight;
    getElement("show-chat").classList.toggle("unread", Boolean(getElement("chat").hidden));
  };
  room.on("textReceived", addMessage).on("disconnected", () => messages.replaceChildren());
  getElement("chat-form").onsubmit = (event) => {
    event.preventDefault();
    try {
      room.localParticipant.sendText(input.value);
      addMessage(input.value, room.localParticipant.identity);
      input.value = "";
    } catch (error) {
      showCallError(error);
    }
  };
}

function bindPeople(room: Room): void {
  const qualityElements = new Map<Participant, HTMLElement>();
  const addRow = (participant: Participant, ...controls: HTMLElement[]): void => {
    const quality = createElement("small");
    const summary = createElement("div", createElement("bdi", participant.identity), quality);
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
        button.setAttribute("aria-label", `${button.textContent} ${participant.identity}`);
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
    panel.querySelector<HTMLElement>("input, button")?.focus();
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
  bindChat(room);
  bindPeople(room);
}
