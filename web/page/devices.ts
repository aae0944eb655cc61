// The device selectors. The choice of a device, and whether a source is on, outlast a reload. In the
// lobby, choosing a device instead of Off turns it on. In a call, only its button does.
import { getElement } from "./elements.js";
import { readSetting, saveSetting } from "./settings.js";
import { updateSpeakers } from "./speaker.js";

export const DEVICE_KINDS = { camera: "video", microphone: "audio" } as const;
const NO_DEVICE = "none";

export type DeviceSource = keyof typeof DEVICE_KINDS;
export const DEVICE_SOURCES = ["microphone", "camera"] as const;

// What a source uses when it is turned on. Empty is the browser's default.
const deviceIds = { camera: "", microphone: "" };
const isEnabled = { camera: true, microphone: true };

function getSelector(source: DeviceSource): HTMLSelectElement {
  return getElement(`${source}-device`);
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

export function showDeviceState(source: DeviceSource, isOn: boolean): void {
  getElement(`preview-${source}`).setAttribute("aria-pressed", String(isOn));
}

export function setDeviceEnabled(source: DeviceSource, value: boolean): void {
  isEnabled[source] = value;
  saveSetting("tab", source, value ? "on" : "off");
  showDeviceState(source, value);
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

/** Browsers reveal the devices only with a lasting permission, or while one of their kind is open. */
export async function listDevices(): Promise<void> {
  if (!isSecureContext) return;
  const devices = await navigator.mediaDevices.enumerateDevices();
  const selectDevices = (expectedKind: string): MediaDeviceInfo[] =>
    devices.filter(
      ({ kind, deviceId, label }) => kind === expectedKind && label && deviceId !== "default",
    );
  updateSpeakers(selectDevices("audiooutput"));
  for (const source of DEVICE_SOURCES) {
    const inputs = selectDevices(`${DEVICE_KINDS[source]}input`);
    if (inputs.length === 0) continue;
    const options = inputs.map(({ label, deviceId }) => new Option(label, deviceId));
    const selector = getSelector(source);
    selector.replaceChildren(new Option("Default", ""), ...options, new Option("Off", NO_DEVICE));
    // In a call, only the user changes the device.
    const preferredId = isInLobby(selector) && readSetting("browser", selector.id);
    setDeviceId(source, preferredId || deviceIds[source]);
  }
}

/** Calls `handleChange` when the user selects a device or Off, or toggles a source in the lobby. */
export function bindDevices(handleChange: (source: DeviceSource) => void): void {
  for (const source of DEVICE_SOURCES) {
    const selector = getSelector(source);
    setDeviceEnabled(source, readSetting("tab", source) !== "off");
    selector.onchange = () => {
      const isOff = selector.value === NO_DEVICE;
      if (!isOff) saveSetting("browser", selector.id, (deviceIds[source] = selector.value));
      if (isOff || isInLobby(selector)) setDeviceEnabled(source, !isOff);
      handleChange(source);
    };
    const button = getElement(`preview-${source}`);
    button.onclick = () => {
      setDeviceEnabled(source, button.getAttribute("aria-pressed") !== "true");
      handleChange(source);
    };
  }
  if (isSecureContext)
    navigator.mediaDevices.addEventListener("devicechange", () => void listDevices());
}
