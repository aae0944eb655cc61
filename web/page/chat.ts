// The chat. A message of one's own says so until everyone has received it.
import { ListcastError } from "../client/index.js";
import type { ReceivedData, Room } from "../client/index.js";
import { createElement, getElement } from "./elements.js";
import { findParticipantName } from "./names.js";
import { announceText, showCallError, showNotice } from "./notices.js";

const MAX_MESSAGE_COUNT = 500;

const messages = getElement("messages");
const input = getElement<HTMLInputElement>("chat-text");
// Only the user's scrolling changes it. A list that shrinks also leaves its end.
let followsEnd = true;
let previousScrollTop = 0;

function handleScroll(): void {
  const { scrollHeight, scrollTop, clientHeight } = messages;
  if (scrollHeight - scrollTop - clientHeight < 1) followsEnd = true;
  else if (scrollTop < previousScrollTop) followsEnd = false;
  previousScrollTop = scrollTop;
}

function updateScrollPosition(): void {
  if (followsEnd) messages.scrollTop = messages.scrollHeight;
  previousScrollTop = messages.scrollTop;
}

function addMessage(room: Room, text: string, identity: string, ...details: HTMLElement[]): void {
  const name = createElement("bdi", findParticipantName(room, identity));
  const message = createElement("p", name, createElement("bdi", text), ...details);
  message.dataset.time = new Date().toLocaleTimeString([], { hour: "numeric", minute: "2-digit" });
  messages.append(message);
  if (messages.children.length > MAX_MESSAGE_COUNT) messages.firstChild?.remove();
  const isUnread = Boolean(getElement("chat").hidden);
  getElement("show-chat").classList.toggle("unread", isUnread);
  if (isUnread) announceText(`Message from ${name.textContent ?? ""}: ${text}`);
}

async function sendInput(room: Room): Promise<void> {
  const receipt = room.localParticipant.sendText(input.value);
  const status = createElement("small", "Sending…");
  followsEnd = true;
  addMessage(room, input.value, room.localParticipant.identity, status);
  input.value = "";
  const timer = setTimeout(() => (status.textContent = "Not yet received by everyone"), 2000);
  const { undelivered } = await receipt;
  clearTimeout(timer);
  const names = undelivered.map((identity) => findParticipantName(room, identity));
  status.textContent = names.length > 0 ? `Not delivered to ${names.join(", ")}` : "";
  if (undelivered.length > 0 && room.state === "disconnected") {
    showNotice("chat", "The call ended before everyone had confirmed your last message.");
  }
}

/** Shows the chat of LiveKit's components, to which gateways translate this page's texts. */
function addLiveKitMessage(room: Room, { payload, topic, identity }: ReceivedData): void {
  if (topic !== "lk-chat-topic") return;
  try {
    const { message } = JSON.parse(new TextDecoder().decode(payload)) as { message: unknown };
    if (typeof message === "string") addMessage(room, message, identity);
  } catch {
    // Another application's use of the topic is no chat.
  }
}

export function bindChat(room: Room): void {
  messages.onscroll = handleScroll;
  new ResizeObserver(updateScrollPosition).observe(messages);
  new MutationObserver(updateScrollPosition).observe(messages, { childList: true, subtree: true });
  room
    .on("connected", () => showNotice("chat", ""))
    .on("textReceived", (text: string, identity: string) => addMessage(room, text, identity))
    .on("dataReceived", (message) => addLiveKitMessage(room, message))
    .on("disconnected", () => {
      messages.replaceChildren();
      input.value = "";
      followsEnd = true;
      getElement("show-chat").classList.remove("unread");
    })
    .on("grantsChanged", ({ publish, publish_data: canWrite = publish }) => {
      input.disabled = getElement<HTMLButtonElement>("send").disabled = !canWrite;
      if (canWrite && room.state !== "disconnected") showNotice("chat", "");
    });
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
