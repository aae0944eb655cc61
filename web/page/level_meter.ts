// The microphone's level. It analyzes sound only while the meter is on the screen.
import { getElement } from "./elements.js";

const INTERVAL_MS = 100;
// The meter's range, up to full scale.
const RANGE_DB = 60;

export function bindLevelMeter(findTrack: () => MediaStreamTrack | undefined): void {
  const meter = getElement<HTMLMeterElement>("microphone-level");
  let input: { track: MediaStreamTrack; context: AudioContext; analyser: AnalyserNode } | undefined;
  let timer: number | undefined;

  const selectTrack = (track?: MediaStreamTrack): void => {
    if (track === input?.track) return;
    void input?.context.close();
    input = undefined;
    if (!track) return;
    const context = new AudioContext();
    input = { track, context, analyser: new AnalyserNode(context, { fftSize: 8192 }) };
    context.createMediaStreamSource(new MediaStream([track])).connect(input.analyser);
  };
  const updateLevel = (): void => {
    selectTrack(findTrack());
    // A browser may suspend it until the user's first gesture.
    if (input?.context.state === "suspended") void input.context.resume();
    const samples = new Float32Array(input?.analyser.fftSize ?? 0);
    input?.analyser.getFloatTimeDomainData(samples);
    const peak = samples.reduce((maximum, sample) => Math.max(maximum, Math.abs(sample)), 0);
    meter.value = Math.max(0, 1 + (20 * Math.log10(peak)) / RANGE_DB);
  };
  new IntersectionObserver((entries) => {
    clearInterval(timer);
    if (entries.pop()?.isIntersecting) timer = setInterval(updateLevel, INTERVAL_MS);
    else selectTrack(undefined);
  }).observe(meter);
}
