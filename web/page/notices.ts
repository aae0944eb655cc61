import { ListcastError } from "../client/index.js";
import { getElement } from "./elements.js";

const CALL_ERRORS: Partial<Record<string, string>> = {
  call_full: "This call is full. It can have 12 people.",
  directory_unavailable: "The service cannot admit anybody at the moment. Try again shortly.",
  invalid_token: "This invitation is not valid. Ask for a new one.",
  left: "",
  media_unreachable: "Audio and video cannot reach the service. A firewall may block them.",
  not_connected: "The message was not sent, because the call is reconnecting.",
  removed: "You were removed from the call, or it has ended.",
  replaced: "You joined this call elsewhere under the same name.",
  token_expired: "This invitation has expired. Ask for a new one.",
  unreachable: "The service is unreachable. Check your connection and try again.",
};

const DEVICE_ERRORS: Partial<Record<string, string>> = {
  NotAllowedError: "access was denied. Allow it in the browser's settings for this site.",
  NotFoundError: "none was found.",
  NotReadableError: "another program is using it.",
};

export function showNotice(text: string): void {
  getElement("notice").textContent = text;
}

export function showCallError(error: unknown): void {
  const isKnown = error instanceof ListcastError;
  showNotice(isKnown ? (CALL_ERRORS[error.code] ?? error.message) : String(error));
}

export function showDeviceError(source: string, error: unknown): void {
  const cause = isSecureContext
    ? (DEVICE_ERRORS[error instanceof Error ? error.name : ""] ?? String(error))
    : "the page was not loaded over HTTPS.";
  showNotice(`The ${source} is unavailable: ${cause}`);
}
