// The meeting page: joining, leaving and the call controls.
import { Room } from "../client/index.js";
import { bindChat } from "./chat.js";
import * as devices from "./devices.js";
import { createElement, getElement } from "./elements.js";
import { bindGrid } from "./grid.js";
import { listGatewayUrls, obtainToken, readInvitation } from "./invitation.js";
import { showCallError, showDeviceError, showNotice } from "./notices.js";
import { bindPanels } from "./panels.js";

const SOURCES = [...devices.DEVICE_SOURCES, "screen"] as const;
type Source = (typeof SOURCES)[number];

export const room = new Room();
const local = room.localParticipant;
const joinButton = getElement<HTMLButtonElement>("join");

function isSourceEnabled(source: Source): boolean {
  return local.trackPublications.get(source)?.isMuted === false;
}

/** Makes the source's button and selector show what is sent. */
function updateControl(source: Source): void {
  const button = getElement<HTMLButtonElement>(source);
  button.setAttribute("aria-pressed", String(isSourceEnabled(source)));
  button.disabled = !local.grants.publish;
  if (source !== "screen") devices.setDeviceSelected(source, isSourceEnabled(source));
}

async function setSourceEnabled(source: Source, isEnabled: boolean): Promise<void> {
  showNotice(source, "");
  try {
    if (source === "screen") {
      await local.setScreenShareEnabled(isEnabled);
    } else {
      const constraints = devices.getConstraints(source);
      if (source === "camera") await local.setCameraEnabled(isEnabled, constraints);
      else await local.setMicrophoneEnabled(isEnabled, constraints);
      if (isEnabled) void devices.listDevices(source);
    }
  } catch (error) {
    showDeviceError(source, error);
  }
  updateControl(source);
}

function applyDeviceSelection(source: devices.DeviceSource): void {
  if (getElement("meeting").hidden) void devices.startPreview();
  else void setSourceEnabled(source, local.grants.publish && devices.isDeviceSelected(source));
}

function showMeeting(isInCall: boolean): void {
  getElement("lobby").hidden = isInCall;
  getElement("meeting").hidden = !isInCall;
  getElement(isInCall ? "devices" : "lobby-devices").append(getElement("device-selectors"));
  // No button gets the focus, because the user may still be typing.
  getElement(isInCall ? "grid" : "lobby-title").focus();
}

async function joinCall(event: Event): Promise<void> {
  event.preventDefault();
  joinButton.disabled = true;
  showNotice("call", "");
  try {
    await room.connect(listGatewayUrls(), await obtainToken());
  } catch (error) {
    return showCallError(error);
  } finally {
    joinButton.disabled = false;
  }
  devices.stopPreview();
  showMeeting(true);
  devices.DEVICE_SOURCES.forEach(applyDeviceSelection);
}

/** Opens no device: the user may have left the computer. */
function returnToLobby(reason: unknown): void {
  if (!getElement("meeting").hidden) {
    SOURCES.forEach(updateControl);
    (["connection", "audio", ...SOURCES] as const).forEach((topic) => showNotice(topic, ""));
    showMeeting(false);
  }
  showCallError(reason);
}

async function copyInvitation(): Promise<void> {
  try {
    await navigator.clipboard.writeText(location.href);
    showNotice("call", `The invitation link is copied: ${location.href}`);
  } catch {
    showNotice("call", `Invitation link: ${location.href}`);
  }
}

async function prepareLobby(): Promise<void> {
  await readInvitation();
  joinButton.disabled = false;
  (document.querySelector<HTMLElement>("#lobby input:invalid") ?? joinButton).focus();
  await devices.startPreview();
}

bindGrid(room);
bindPanels(room);
bindChat(room);
devices.bindDevices(applyDeviceSelection);
room
  .on("reconnecting", () => showNotice("connection", "Reconnecting…"))
  .on("reconnected", () => showNotice("connection", ""))
  .on("error", (error) =>
    showCallError(error, error.code === "media_unreachable" ? "connection" : "call"),
  )
  .on("disconnected", returnToLobby)
  .on("localTrackUnpublished", ({ source }) => {
    SOURCES.filter((known) => known === source).forEach(updateControl);
  })
  .on("grantsChanged", ({ publish }) => {
    SOURCES.forEach(updateControl);
    if (!publish)
      showNotice("call", "Your invitation lets you watch and listen, but not speak or write.");
  })
  .on("audioPlaybackChanged", (canPlayAudio) => {
    const button = createElement("button", "Play sound");
    button.onclick = () => room.startAudio();
    showNotice("audio", canPlayAudio ? "" : "The browser has blocked the call's sound.", button);
  });
for (const source of SOURCES) {
  getElement(source).onclick = () => setSourceEnabled(source, !isSourceEnabled(source));
}
getElement("screen").hidden = !(isSecureContext && "getDisplayMedia" in navigator.mediaDevices);
getElement("lobby").onsubmit = joinCall;
getElement("invite").onclick = copyInvitation;
getElement("leave").onclick = room.disconnect;
prepareLobby().catch(showCallError);
