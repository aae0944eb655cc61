// The meeting page: joining, leaving and the call controls.
import { ListcastError, Room } from "../client/index.js";
import { getConstraints, isDeviceSelected, startPreview, stopPreview } from "./devices.js";
import { getElement } from "./elements.js";
import { bindGrid } from "./grid.js";
import { showCallError, showDeviceError, showNotice } from "./notices.js";
import { bindPanels } from "./panels.js";

const SOURCES = ["microphone", "camera", "screen"] as const;
type Source = (typeof SOURCES)[number];

export const room = new Room();
const local = room.localParticipant;
const joinButton = getElement<HTMLButtonElement>("join");
const callInput = getElement<HTMLInputElement>("call");
const tokenInput = getElement<HTMLInputElement>("token");

async function fetchJson<Body>(path: string, request?: object): Promise<Body> {
  const options = request && {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(request),
  };
  const response = await fetch(path, options).catch((error: unknown) => {
    throw new ListcastError("unreachable", String(error));
  });
  if (!response.ok) throw new ListcastError("refused", await response.text());
  return (await response.json()) as Body;
}

async function obtainToken(): Promise<string> {
  if (!tokenInput.disabled) return tokenInput.value.trim();
  const identity = getElement<HTMLInputElement>("identity").value.trim();
  const request = { call: callInput.value.trim(), identity };
  return (await fetchJson<{ token: string }>("v1/tokens", request)).token;
}

function isSourceEnabled(source: Source): boolean {
  return local.trackPublications.get(source)?.isMuted === false;
}

function updateControls(): void {
  for (const source of SOURCES) {
    getElement(source).setAttribute("aria-pressed", String(isSourceEnabled(source)));
  }
}

async function setSourceEnabled(source: Source, isEnabled: boolean): Promise<void> {
  try {
    if (source === "screen") await local.setScreenShareEnabled(isEnabled);
    else if (source === "camera") await local.setCameraEnabled(isEnabled, getConstraints(source));
    else await local.setMicrophoneEnabled(isEnabled, getConstraints(source));
  } catch (error) {
    showDeviceError(source, error);
  }
  updateControls();
}

function showMeeting(isInCall: boolean): void {
  getElement("lobby").hidden = isInCall;
  getElement("meeting").hidden = !isInCall;
  joinButton.disabled = false;
  (isInCall ? getElement("microphone") : joinButton).focus();
  if (isInCall) stopPreview();
  else void startPreview();
}

async function joinCall(event: Event): Promise<void> {
  event.preventDefault();
  joinButton.disabled = true;
  showNotice("");
  try {
    await room.connect(new URL(".", location.href).href, await obtainToken());
  } catch (error) {
    joinButton.disabled = false;
    return showCallError(error);
  }
  showMeeting(true);
  if (tokenInput.disabled) location.hash = new URLSearchParams({ call: room.name }).toString();
  for (const source of ["microphone", "camera"] as const) {
    void setSourceEnabled(source, isDeviceSelected(source));
  }
}

async function copyInvitation(): Promise<void> {
  try {
    await navigator.clipboard.writeText(location.href);
    showNotice(`The invitation link is copied: ${location.href}`);
  } catch {
    showNotice(`Invitation link: ${location.href}`);
  }
}

/** Asks for a name on a local cluster, and for a token elsewhere unless the link has one. */
async function prepareLobby(): Promise<void> {
  const parameters = new URLSearchParams(location.hash.slice(1));
  callInput.value = parameters.get("call") ?? "demo";
  tokenInput.value = parameters.get("token") ?? "";
  const issuesToken =
    !tokenInput.value && (await fetchJson<{ issues_tokens: boolean }>("v1/gateways")).issues_tokens;
  const unusedFields = document.querySelectorAll(issuesToken ? "[data-token]" : "[data-local]");
  for (const field of unusedFields) {
    field.setAttribute("hidden", "");
    field.querySelector("input")?.setAttribute("disabled", "");
  }
  if (tokenInput.value) tokenInput.parentElement?.setAttribute("hidden", "");
  joinButton.disabled = false;
  (document.querySelector<HTMLElement>("#lobby input:invalid") ?? joinButton).focus();
  await startPreview();
}

bindGrid(room);
bindPanels(room);
room
  .on("reconnecting", () => showNotice("Reconnecting…"))
  .on("reconnected", () => showNotice(""))
  .on("localTrackUnpublished", updateControls)
  .on("error", showCallError)
  .on("disconnected", (reason) => {
    if (getElement("lobby").hidden) showMeeting(false);
    showCallError(reason);
  });
for (const source of SOURCES) {
  getElement(source).onclick = () => setSourceEnabled(source, !isSourceEnabled(source));
}
getElement("screen").hidden = !(isSecureContext && "getDisplayMedia" in navigator.mediaDevices);
getElement("lobby").onsubmit = joinCall;
getElement("invite").onclick = copyInvitation;
getElement("leave").onclick = room.disconnect;
getElement("meeting").addEventListener("click", () => showNotice(""), { capture: true });
prepareLobby().catch(showCallError);
