// The chat. A message of one's own says so until everyone has received it.
import { ListcastError } from "../client/index.js";
import type { Room } from "../client/index.js";
import { createElement, getElement } from "./elements.js";
import { getDisplayName } from "./invitation.js";
import { showCallError, showNotice } from "./notices.js";

const MAX_MESSAGE_COUNT = 500;

const messages = getElement("messages");
const input = getElement<HTMLInputElement>("chat-text");

function addMessage(text: string, identity: string, ...details: HTMLElement[]): void {
  const isAtEnd = messages.scrollHeight - messages.scrollTop - messages.clientHeight < 1;
  const name = createElement("bdi", getDisplayName(identity));
  messages.append(createElement("p", name, createElement("bdi", text), ...details));
  if (messages.children.length > MAX_MESSAGE_COUNT) messages.firstChild?.remove();
  if (isAtEnd) messages.scrollTop = messages.scrollHeight;
  getElement("show-chat").classList.toggle("unread", Boolean(getElement("chat").hidden));
}

async function sendInput(room: Room): Promise<void> {
  const receipt = room.localParticipant.sendText(input.value);
  const status = createElement("small", "Sending…");
  addMessage(input.value, room.localParticipant.identity, status);
  input.value = "";
  const timer = setTimeout(() => (status.textContent = "Not yet received by everyone"), 2000);
  const { undelivered } = await receipt;
  clearTimeout(timer);
  status.textContent =
    undelivered.length > 0 ? `Not delivered to ${undelivered.map(getDisplayName).join(", ")}` : "";
  if (undelivered.length > 0 && room.state === "disconnected") {
    showNotice("chat", "The call ended before everyone had confirmed your last message.");
  }
}

export function bindChat(room: Room): void {
  room
    .on("textReceived", (text: string, identity: string) => addMessage(text, identity))
    .on("disconnected", () => messages.replaceChildren())
    .on("grantsChanged", ({ publish }) => (input.disabled = !publish));
  getElement("chat-form").onsubmit = (event) => {
    event.preventDefault();
    showNotice("chat", "");
    sendInput(room).catch((error: unknown) => {
      const isTooLong = error instanceof ListcastError && error.code === "invalid_message";
      if (isTooLong) showNotice("chat", "This message is too long. Send it in several parts.");
      else showCallError(error, "chat");
    });
  };
}
