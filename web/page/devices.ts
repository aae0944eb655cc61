// The lobby's device lists and camera preview.
import { getElement } from "./elements.js";
import { showDeviceError } from "./notices.js";

const DEVICE_KINDS = { camera: "video", microphone: "audio" } as const;
const NO_DEVICE = "none";

export type DeviceSource = keyof typeof DEVICE_KINDS;

const preview = getElement<HTMLVideoElement>("preview");

function getSelector(source: DeviceSource): HTMLSelectElement {
  return getElement(`${source}-device`);
}

export function isDeviceSelected(source: DeviceSource): boolean {
  return getSelector(source).value !== NO_DEVICE;
}

export function getConstraints(source: DeviceSource): MediaTrackConstraints {
  const deviceId = getSelector(source).value;
  return deviceId && isDeviceSelected(source) ? { deviceId: { exact: deviceId } } : {};
}

async function listDevices(source: DeviceSource): Promise<void> {
  const devices = (await navigator.mediaDevices.enumerateDevices()).filter(
    ({ kind, deviceId }) => kind === `${DEVICE_KINDS[source]}input` && deviceId,
  );
  const selector = getSelector(source);
  selector.replaceChildren(
    ...[...devices, { label: "Off", deviceId: NO_DEVICE }].map(
      ({ label, deviceId }) => new Option(label, deviceId, false, deviceId === selector.value),
    ),
  );
}

/** Browsers reveal the devices only while one of their kind is open. */
async function openDevice(source: DeviceSource): Promise<MediaStream | null> {
  try {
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
  stopStream(preview.srcObject);
  preview.srcObject = null;
}

export async function startPreview(): Promise<void> {
  stopPreview();
  stopStream(await openDevice("microphone"));
  const stream = await openDevice("camera");
  stopPreview();
  if (getElement("lobby").hidden) stopStream(stream);
  else preview.srcObject = stream;
}

getSelector("camera").onchange = startPreview;
