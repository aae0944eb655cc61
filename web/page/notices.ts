// The notices above the page. Each topic has its own, so that none hides another.
import { ListcastError } from "../client/index.js";
import { createElement, getElement } from "./elements.js";

export type Topic =
  | "connection"
  | "call"
  | "host"
  | "grants"
  | "mute"
  | "chat"
  | "audio"
  | "speaker"
  | "camera"
  | "microphone"
  | "screen";

const ANNOUNCEMENT_DURATION_MS = 5000;
const BUSY_TEXT = "The service cannot admit anybody at the moment. Try again shortly.";
const CALL_ERRORS: Partial<Record<string, string>> = {
  call_full: "This call is full.",
  directory_unavailable: BUSY_TEXT,
  draining: BUSY_TEXT,
  expired: "You were disconnected while this device was asleep or offline. Join again.",
  gateway_full: BUSY_TEXT,
  invalid_name: "Your name or the call's name is empty, too long or has invisible characters.",
  invalid_token: "This invitation is not valid. Ask for a new one.",
  isolated: "The service cannot reach the other people at the moment. Reconnecting…",
  left: "",
  media_unreachable: "Audio and video cannot reach the service. A firewall may block them.",
  offline: "This device is offline. Check its connection and try again.",
  outcome_unknown:
    "The service did not confirm the join. The others may briefly see you in the call. Try again.",
  permission_denied: "You are not allowed to do that in this call.",
  removed: "You were removed from the call, or it has ended.",
  replaced: "You joined this call in another tab or on another device.",
  token_expired: "This invitation has expired. Ask for a new one.",
  unreachable: "The service is unreachable. Try again shortly.",
};

const DEVICE_ERRORS: Partial<Record<string, string>> = {
  NotAllowedError: "access was denied. Allow it in the browser's settings for this site.",
  NotFoundError: "none was found.",
  NotReadableError: "another program is using it.",
  OverconstrainedError: "the selected one is not connected.",
};

const notices = new Map<Topic, HTMLElement>();

/** Replaces the topic's notice, or with an empty `text` removes it. `button` precedes Dismiss. */
export function showNotice(topic: Topic, text: string, button?: HTMLElement): void {
  notices.get(topic)?.remove();
  if (!text) return;
  const notice = createElement("p", createElement("span", text));
  notice.className = topic;
  // A state lasts until it ends.
  if (topic !== "connection") {
    const dismissButton = createElement("button", "Dismiss");
    dismissButton.onclick = () => notice.remove();
    notice.append(button ?? "", dismissButton);
  }
  notices.set(topic, notice);
  getElement("notice").append(notice);
}

/** Only screen readers show it. */
export function announceText(text: string): void {
  const announcement = createElement("p", text);
  getElement("announcements").append(announcement);
  setTimeout(() => announcement.remove(), ANNOUNCEMENT_DURATION_MS);
}

export function hasNotice(topic: Topic): boolean {
  return notices.get(topic)?.isConnected ?? false;
}

export function showCallError(error: unknown, topic: Topic = "call"): void {
  const code = error instanceof ListcastError ? error.code : "";
  const text = CALL_ERRORS[code === "unreachable" && !navigator.onLine ? "offline" : code];
  if (text === undefined) console.error(error);
  showNotice(topic, text ?? "Something went wrong. Try again.");
}

export function showDisconnection(source: "camera" | "microphone", button?: HTMLElement): void {
  showNotice(source, `The ${source} is off: it was disconnected, or its permission has ended.`, button);
}

export function showDeviceError(
  source: "camera" | "microphone" | "screen",
  error: unknown,
  button?: HTMLElement,
): void {
  if (error instanceof ListcastError) return showCallError(error, source);
  // A cancelled picker has the name of a denial. Only the message tells of one by the system.
  const { name, message } = error as Error;
  if (source === "screen" && name === "NotAllowedError" && !/system|policy/i.test(message)) return;
  const cause = isSecureContext
    ? (DEVICE_ERRORS[name] ?? "it could not be started.")
    : "the page was not loaded over HTTPS.";
  showNotice(source, `The ${source} is unavailable: ${cause}`, button);
}
