// The meeting page: joining, leaving and the call controls.
import { Room } from "../client/index.js";
import type { LocalTrackPublication } from "../client/index.js";
import { bindChat } from "./chat.js";
import * as devices from "./devices.js";
import { ignoreRepeatedTaps } from "./double_tap.js";
import { createElement, getElement } from "./elements.js";
import { bindGrid } from "./grid.js";
import * as invitation from "./invitation.js";
import { bindLevelMeter } from "./level_meter.js";
import { hasNotice, showCallError, showDeviceError, showDisconnection, showNotice } from "./notices.js";
import { bindPanels } from "./panels.js";
import { findPreviewTrack, startPreview, stopPreview, watchPermission } from "./preview.js";
import { showRestrictions } from "./restrictions.js";
import { bindSpeaker } from "./speaker.js";

const LOBBY_RETRY_INTERVAL_MS = 1000;
const SLOW_JOIN_MS = 3000;
const SHORTCUT_BUTTON_IDS: Partial<Record<string, string>> = { D: "microphone", E: "camera" };
const SOURCES = [...devices.DEVICE_SOURCES, "screen"] as const;
type Source = (typeof SOURCES)[number];

export const room = new Room();
const local = room.localParticipant;
const updateTiles = bindGrid(room);
const joinButton = getElement<HTMLButtonElement>("join");

// The newest request of each source, until it has taken effect.
const pendingRequests = new Map<Source, { isEnabled: boolean }>();
// The selections that the published tracks come from.
const publishedDeviceIds = { camera: "", microphone: "" };

function isSourceAllowed(source: Source): boolean {
  return local.grants.publish && !local.mutedSources.includes(source);
}

/** Whether the source is sent, or is about to be. */
function isSourceEnabled(source: Source): boolean {
  const isSent = local.trackPublications.get(source)?.isMuted === false;
  return pendingRequests.get(source)?.isEnabled ?? isSent;
}

/** Makes the source's button show what is sent. */
function updateControl(source: Source): void {
  const button = getElement<HTMLButtonElement>(source);
  button.setAttribute("aria-pressed", String(isSourceEnabled(source)));
  button.disabled = !isSourceAllowed(source);
  if (source !== "screen") devices.setDeviceEnabled(source, isSourceEnabled(source));
  updateTiles();
}

/** The room has cancelled the captures. */
function resetControls(): void {
  pendingRequests.clear();
  SOURCES.forEach(updateControl);
}

async function requestSource(source: Source, isEnabled: boolean): Promise<void> {
  if (source === "screen") return local.setScreenShareEnabled(isEnabled);
  const deviceId = devices.getDeviceId(source);
  const constraints = devices.getConstraints(source);
  if (source === "camera") await local.setCameraEnabled(isEnabled, constraints);
  else await local.setMicrophoneEnabled(isEnabled, constraints);
  if (deviceId === devices.getDeviceId(source)) publishedDeviceIds[source] = deviceId;
  if (isEnabled) void devices.listDevices();
}

async function setSourceEnabled(source: Source, isEnabled: boolean): Promise<void> {
  showNotice(source, "");
  const request = { isEnabled };
  pendingRequests.set(source, request);
  updateControl(source);
  try {
    await requestSource(source, isEnabled);
  } catch (error) {
    if (pendingRequests.get(source) !== request) return;
    showDeviceError(source, error);
    if (source !== "screen" && local.trackPublications.has(source))
      devices.setDeviceId(source, publishedDeviceIds[source]);
  }
  if (pendingRequests.get(source) !== request) return;
  pendingRequests.delete(source);
  updateControl(source);
}

function watchDevice({ source, track }: LocalTrackPublication): void {
  // It may have opened after the backend's mute.
  SOURCES.filter((known) => source.startsWith(known)).forEach(releaseDevice);
  if (source !== "camera" && source !== "microphone") return;
  track.addEventListener("ended", () => showDisconnection(source));
}

function applyDeviceSelection(source: devices.DeviceSource): void {
  if (getElement("meeting").hidden) void startPreview(source);
  else void setSourceEnabled(source, isSourceAllowed(source) && devices.isDeviceEnabled(source));
}

function showMeeting(isInCall: boolean): void {
  getElement("lobby").hidden = isInCall;
  getElement("meeting").hidden = !isInCall;
  devices.moveSelectors(getElement(isInCall ? "devices" : "lobby-devices"));
  const callName = invitation.getDisplayName(room.name);
  getElement("meeting-title").textContent = callName;
  document.title = isInCall ? `${callName} · Listcast` : "Listcast";
  // No button gets the focus, because the user may still be typing.
  getElement(isInCall ? "grid" : "lobby-title").focus();
}

async function joinCall(event: Event): Promise<void> {
  event.preventDefault();
  joinButton.disabled = true;
  showNotice("call", "");
  const status = getElement("join-status");
  status.textContent = "Joining…";
  const timer = setTimeout(
    () => (status.textContent = "Still joining. The service is slow to answer…"),
    SLOW_JOIN_MS,
  );
  try {
    await room.connect(invitation.listGatewayUrls(), await invitation.obtainToken());
  } catch (error) {
    return showCallError(error);
  } finally {
    clearTimeout(timer);
    status.textContent = "";
    joinButton.disabled = false;
  }
  devices.DEVICE_SOURCES.forEach(stopPreview);
  showMeeting(true);
  devices.DEVICE_SOURCES.forEach(applyDeviceSelection);
}

/** Opens no device: the user may have left the computer. */
function returnToLobby(reason: unknown): void {
  if (!getElement("meeting").hidden) {
    resetControls();
    (["connection", "audio", "host", "mute", ...SOURCES] as const).forEach((topic) => showNotice(topic, ""));
    showMeeting(false);
    updateTiles();
  }
  showCallError(reason);
}

/** The room has muted the sources. Their publications stay, since a backend may lift a mute by its track. */
function applyRestrictions(): void {
  for (const source of SOURCES) {
    getElement<HTMLButtonElement>(source).disabled = !isSourceAllowed(source);
    // The selectors keep the user's choice of the others, which a join is about to apply.
    if (isSourceAllowed(source)) continue;
    pendingRequests.delete(source);
    releaseDevice(source);
    updateControl(source);
  }
  showRestrictions(room);
}

/** A muted microphone stays open, as after its button. */
function releaseDevice(source: Source): void {
  if (source === "microphone" || isSourceEnabled(source)) return;
  local.trackPublications.get(source)?.track.stop();
  if (source !== "screen") return;
  local.setMuted("screen_audio", true);
  local.trackPublications.get("screen_audio")?.track.stop();
}

async function copyInvitation(): Promise<void> {
  const link = invitation.createInvitationLink(room.gateway);
  try {
    await navigator.clipboard.writeText(link);
    showNotice("call", `The invitation link is copied: ${link}`);
  } catch {
    showNotice("call", `Invitation link: ${link}`);
  }
}

/** In a call, only the source's button turns it on. */
function handlePermission(source: devices.DeviceSource): void {
  if (getElement("meeting").hidden) void startPreview(source);
  else showNotice(source, "");
}

function handleShortcut(event: KeyboardEvent): void {
  // A layout without Latin letters has its shortcuts at the positions of the US layout.
  const letter = /^[ -~]$/.test(event.key) ? event.key.toUpperCase() : event.code.replace("Key", "");
  const id = SHORTCUT_BUTTON_IDS[letter];
  // On a Mac, Control with these keys edits text.
  const hasModifier = navigator.userAgent.includes("Mac") ? event.metaKey : event.ctrlKey;
  if (!id || !hasModifier || event.altKey || event.shiftKey || getElement("meeting").hidden) return;
  event.preventDefault();
  if (!event.repeat) getElement(id).click();
}

async function prepareLobby(): Promise<void> {
  try {
    await invitation.readInvitation();
  } catch (error) {
    setTimeout(() => void prepareLobby(), LOBBY_RETRY_INTERVAL_MS);
    return showCallError(error, "connection");
  }
  showNotice("connection", "");
  // A join must not precede the devices of an earlier visit.
  await devices.listDevices();
  joinButton.disabled = false;
  (document.querySelector<HTMLElement>("#lobby input:invalid") ?? joinButton).focus();
  for (const source of devices.DEVICE_SOURCES) {
    void watchPermission(source, () => handlePermission(source));
    // The user can join while the browser asks about the first.
    if (getElement("meeting").hidden) await startPreview(source);
  }
}

bindPanels(room);
bindChat(room);
devices.bindDevices(applyDeviceSelection);
bindSpeaker();
bindLevelMeter(() => findPreviewTrack("microphone") ?? local.trackPublications.get("microphone")?.track);
ignoreRepeatedTaps(() => getElement("meeting").hidden);
room
  .on("reconnecting", () => {
    // It would replace the notice that names the cause.
    if (!hasNotice("connection")) showNotice("connection", "Reconnecting…");
  })
  .on("reconnected", () => showNotice("connection", ""))
  .on("error", (error) =>
    showCallError(
      error,
      ["media_unreachable", "isolated"].includes(error.code) ? "connection" : "call",
    ),
  )
  .on("disconnected", returnToLobby)
  .on("localTrackUnpublished", ({ source }) => {
    SOURCES.filter((known) => known === source).forEach(updateControl);
  })
  .on("localTrackPublished", watchDevice)
  .on("localTrackReplaced", watchDevice)
  .on("grantsChanged", applyRestrictions)
  .on("mutedSourcesChanged", (_, participant) => {
    if (participant === local) applyRestrictions();
  })
  .on("dataReceived", ({ identity, topic, payload }) => {
    // Only the backend has no identity.
    if (!identity && topic === "notice") showNotice("host", new TextDecoder().decode(payload));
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
addEventListener("keydown", handleShortcut);
// Another invitation that differs only in its fragment loads nothing by itself.
addEventListener("hashchange", () => location.reload());
void prepareLobby();
