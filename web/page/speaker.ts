// The choice of a speaker, in browsers that offer one, and its test tone.
import { getElement } from "./elements.js";
import { showNotice } from "./notices.js";
import { readSetting, saveSetting } from "./settings.js";

type Player = HTMLMediaElement & { setSinkId?: (deviceId: string) => Promise<void> };

const TONE_SECONDS = 0.6;

const selector = getElement<HTMLSelectElement>("speaker-device");
let preferredId = readSetting("browser", "speaker-device");

export function applySpeaker(player: Player): void {
  player.setSinkId?.(selector.value).catch(() => {
    showNotice("speaker", "The selected speaker is unavailable. Choose another one.");
  });
}

function applySpeakerToAll(): void {
  showNotice("speaker", "");
  document.querySelectorAll("audio").forEach(applySpeaker);
}

/** The preferred speaker is used whenever it is among `devices`. */
export function updateSpeakers(devices: MediaDeviceInfo[]): void {
  const previousId = selector.value;
  const options = devices.map(
    ({ label, deviceId }) => new Option(label, deviceId, false, deviceId === preferredId),
  );
  selector.replaceChildren(new Option("Default", ""), ...options);
  selector.disabled = !("setSinkId" in HTMLMediaElement.prototype);
  if (selector.value !== previousId) applySpeakerToAll();
}

async function playTone(): Promise<void> {
  const context = new AudioContext();
  const oscillator = new OscillatorNode(context, { frequency: 660 });
  const gain = new GainNode(context);
  const destination = context.createMediaStreamDestination();
  gain.gain.setValueAtTime(0.2, 0).exponentialRampToValueAtTime(0.001, TONE_SECONDS);
  oscillator.connect(gain).connect(destination);
  oscillator.onended = () => void context.close();
  oscillator.start();
  oscillator.stop(TONE_SECONDS);
  const player = new Audio();
  player.srcObject = destination.stream;
  applySpeaker(player);
  await player.play();
}

export function bindSpeaker(): void {
  selector.onchange = () => {
    preferredId = selector.value;
    saveSetting("browser", "speaker-device", preferredId);
    applySpeakerToAll();
  };
  getElement("test-speaker").onclick = playTone;
}
