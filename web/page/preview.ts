// The lobby's open camera and microphone.
import * as devices from "./devices.js";
import type { DeviceSource } from "./devices.js";
import { createElement, getElement } from "./elements.js";
import { showDeviceError, showDisconnection, showNotice } from "./notices.js";

const video = getElement<HTMLVideoElement>("preview");
// The newest request of each source, with its track once that is open.
const requests = new Map<DeviceSource, { track?: MediaStreamTrack }>();

export function findPreviewTrack(source: DeviceSource): MediaStreamTrack | undefined {
  return requests.get(source)?.track;
}

function showCamera(): void {
  const track = findPreviewTrack("camera");
  video.srcObject = track ? new MediaStream([track]) : null;
  video.hidden = !track;
}

export function stopPreview(source: DeviceSource): void {
  findPreviewTrack(source)?.stop();
  requests.delete(source);
  if (source === "camera") showCamera();
}

/** Shows the source as off, and returns the button that tries again. A join tries again too. */
function failPreview(source: DeviceSource): HTMLElement {
  stopPreview(source);
  devices.showDeviceState(source, false);
  const button = createElement("button", "Try again");
  button.onclick = () => startPreview(source);
  return button;
}

/** Opens the selected device, unless the source is off. */
export async function startPreview(source: DeviceSource): Promise<void> {
  stopPreview(source);
  showNotice(source, "");
  if (!devices.isDeviceEnabled(source)) return;
  devices.showDeviceState(source, true);
  const request: { track?: MediaStreamTrack } = {};
  requests.set(source, request);
  const deviceId = devices.getDeviceId(source);
  try {
    const constraints = { [devices.DEVICE_KINDS[source]]: devices.getConstraints(source) };
    [request.track] = (await navigator.mediaDevices.getUserMedia(constraints)).getTracks();
    await devices.listDevices();
  } catch (error) {
    if (requests.get(source) === request) showDeviceError(source, error, failPreview(source));
    return;
  }
  if (requests.get(source) !== request) return request.track?.stop();
  // The list has revealed the device of an earlier visit.
  if (deviceId !== devices.getDeviceId(source)) return startPreview(source);
  request.track?.addEventListener("ended", () => showDisconnection(source, failPreview(source)));
  if (source === "camera") showCamera();
}

/** Calls `handlePermission` when the user allows a device in the browser's settings. */
export async function watchPermission(
  source: DeviceSource,
  handlePermission: () => void,
): Promise<void> {
  try {
    const status = await navigator.permissions.query({ name: source as PermissionName });
    let previousState = status.state;
    status.onchange = () => {
      // After "prompt", the request that has caused the prompt opens the device.
      if (previousState === "denied") handlePermission();
      previousState = status.state;
    };
  } catch {
    // This browser does not tell, so the user has to press the notice's button.
  }
}
