// The device selectors and the lobby's preview. A selector's Off is the only record of whether its
// device may be open, and it outlasts a reload.
import { getElement } from "./elements.js";
import { showDeviceError, showNotice } from "./notices.js";

const DEVICE_KINDS = { camera: "video", microphone: "audio" } as const;
const NO_DEVICE = "none";

export type DeviceSource = keyof typeof DEVICE_KINDS;
export const DEVICE_SOURCES = ["microphone", "camera"] as const;

const preview = getElement<HTMLVideoElement>("preview");
// What a source uses when it is turned on. Empty is the browser's default.
const deviceIds = { camera: "", microphone: "" };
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

export function isDeviceSelected(source: DeviceSource): boolean {
  return getSelector(source).value !== NO_DEVICE;
}

export function setDeviceSelected(source: DeviceSource, isSelected: boolean): void {
  getSelector(source).value = isSelected ? deviceIds[source] : NO_DEVICE;
  findStorage()?.setItem(source, isSelected ? "on" : "off");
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
  if (!devices.some(({ deviceId }) => deviceId === deviceIds[source])) deviceIds[source] = "";
  const isSelected = isDeviceSelected(source);
  const options = devices.map(({ label, deviceId }) => new Option(label, deviceId));
  getSelector(source).replaceChildren(
    new Option("Default", ""),
    ...options,
    new Option("Off", NO_DEVICE),
  );
  setDeviceSelected(source, isSelected);
}

async function openDevice(source: DeviceSource): Promise<MediaStream | null> {
  try {
    showNotice(source, "");
    if (!isDeviceSelected(source)) return null;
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
    setDeviceSelected(source, findStorage()?.getItem(source) !== "off");
    selector.onchange = () => {
      if (isDeviceSelected(source)) deviceIds[source] = selector.value;
      setDeviceSelected(source, isDeviceSelected(source));
      handleChange(source);
    };
    if (isSecureContext)
      navigator.mediaDevices.addEventListener("devicechange", () => void listDevices(source));
  }
}
