// The device selectors and the lobby's preview. Whether a source is on outlasts a reload. In the
// lobby, choosing a device instead of Off turns it on. In a call, only its button does.
import { getElement } from "./elements.js";
import { showDeviceError, showNotice } from "./notices.js";

const DEVICE_KINDS = { camera: "video", microphone: "audio" } as const;
const NO_DEVICE = "none";

export type DeviceSource = keyof typeof DEVICE_KINDS;
export const DEVICE_SOURCES = ["microphone", "camera"] as const;

const preview = getElement<HTMLVideoElement>("preview");
// What a source uses when it is turned on. Empty is the browser's default.
const deviceIds = { camera: "", microphone: "" };
const isEnabled = { camera: true, microphone: true };
let previewCount = 0;

function getSelector(source: DeviceSource): HTMLSelectElement {
  return getElement(`${source}-device`);
}

/** Returns nothing if the browser's settings forbid storage. */
function findStorage(): Storage | undefined {
  try {
    return sessionStorage;
  } catch {
    return undefined;
  }
}

function isInLobby(selector: HTMLElement): boolean {
  return getElement("lobby").contains(selector);
}

function updateSelector(source: DeviceSource): void {
  const selector = getSelector(source);
  const showsOff = !isEnabled[source] && (isInLobby(selector) || selector.value === NO_DEVICE);
  selector.value = showsOff ? NO_DEVICE : deviceIds[source];
}

export function moveSelectors(parent: HTMLElement): void {
  parent.append(getElement("device-selectors"));
  DEVICE_SOURCES.forEach(updateSelector);
}

export function isDeviceEnabled(source: DeviceSource): boolean {
  return isEnabled[source];
}

export function setDeviceEnabled(source: DeviceSource, value: boolean): void {
  isEnabled[source] = value;
  findStorage()?.setItem(source, value ? "on" : "off");
  updateSelector(source);
}

export function getDeviceId(source: DeviceSource): string {
  return deviceIds[source];
}

/** An id that the selector does not list selects the default device. */
export function setDeviceId(source: DeviceSource, deviceId: string): void {
  const isListed = [...getSelector(source).options].some(({ value }) => value === deviceId);
  deviceIds[source] = isListed ? deviceId : "";
  updateSelector(source);
}

export function getConstraints(source: DeviceSource): MediaTrackConstraints {
  return deviceIds[source] ? { deviceId: { exact: deviceIds[source] } } : {};
}

/** Browsers reveal the devices only while one of their kind is open. */
export async function listDevices(source: DeviceSource): Promise<void> {
  const devices = (await navigator.mediaDevices.enumerateDevices()).filter(
    ({ kind, deviceId, label }) =>
      kind === `${DEVICE_KINDS[source]}input` && label && deviceId !== "default",
  );
  if (devices.length === 0) return;
  const options = devices.map(({ label, deviceId }) => new Option(label, deviceId));
  getSelector(source).replaceChildren(
    new Option("Default", ""),
    ...options,
    new Option("Off", NO_DEVICE),
  );
  setDeviceId(source, deviceIds[source]);
}

async function openDevice(source: DeviceSource): Promise<MediaStream | null> {
  try {
    showNotice(source, "");
    if (!isEnabled[source]) return null;
    const constraints = { [DEVICE_KINDS[source]]: getConstraints(source) };
    const stream = await navigator.mediaDevices.getUserMedia(constraints);
    await listDevices(source);
    return stream;
  } catch (error) {
    showDeviceError(source, error);
    return null;
  }
}

function stopStream(stream: MediaProvider | null): void {
  if (stream instanceof MediaStream) stream.getTracks().forEach((track) => track.stop());
}

export function stopPreview(): void {
  ++previewCount;
  stopStream(preview.srcObject);
  preview.srcObject = null;
}

export async function startPreview(): Promise<void> {
  stopPreview();
  const count = previewCount;
  stopStream(await openDevice("microphone"));
  const stream = count === previewCount ? await openDevice("camera") : null;
  if (count === previewCount) preview.srcObject = stream;
  else stopStream(stream);
}

/** Calls `handleChange` when the user selects a device, or Off. */
export function bindDevices(handleChange: (source: DeviceSource) => void): void {
  for (const source of DEVICE_SOURCES) {
    const selector = getSelector(source);
    setDeviceEnabled(source, findStorage()?.getItem(source) !== "off");
    selector.onchange = () => {
      const isOff = selector.value === NO_DEVICE;
      if (!isOff) deviceIds[source] = selector.value;
      if (isOff || isInLobby(selector)) setDeviceEnabled(source, !isOff);
      handleChange(source);
    };
    if (isSecureContext)
      navigator.mediaDevices.addEventListener("devicechange", () => void listDevices(source));
  }
}
