// A client on the package of rtc-node that its argument names.
// Each input line has a function's body and its values, in JSON.
import readline from "node:readline";
import * as serverSdk from "livekit-server-sdk";
import { createRecord, recordMedia, recordRoom } from "./recorder.js";

const livekit = await import(process.argv[2]);
const SAMPLE_RATE = 48000;
const [WIDTH, HEIGHT] = [320, 180];
const room = new livekit.Room();
const record = createRecord();
recordRoom(room, record);

room.on("trackSubscribed", async (track, _publication, { identity }) => {
  if (track.kind === livekit.TrackKind.KIND_VIDEO) {
    for await (const _ of new livekit.VideoStream(track)) recordMedia(record, identity, "video");
    return;
  }
  for await (const { data } of new livekit.AudioStream(track)) {
    if (data.some((sample) => Math.abs(sample) > 100)) recordMedia(record, identity, "audio");
  }
});

async function sendTone(source) {
  for (let offset = 0; ; offset += SAMPLE_RATE / 100) {
    const samples = Int16Array.from({ length: SAMPLE_RATE / 100 }, (_, index) =>
      8000 * Math.sin((offset + index) * 0.06 + 50 * Math.sin((offset + index) / 4000)));
    await source.captureFrame(new livekit.AudioFrame(samples, SAMPLE_RATE, 1, samples.length));
  }
}

async function publishMedia() {
  const publishTrack = (track, source) =>
    room.localParticipant.publishTrack(track, new livekit.TrackPublishOptions({ source }));
  const microphone = new livekit.AudioSource(SAMPLE_RATE, 1, 100);
  const camera = new livekit.VideoSource(WIDTH, HEIGHT);
  void sendTone(microphone);
  setInterval(() => {
    const pixels = new Uint8Array((WIDTH * HEIGHT * 3) / 2).fill(Date.now() / 20);
    camera.captureFrame(new livekit.VideoFrame(pixels, WIDTH, HEIGHT, livekit.VideoBufferType.I420));
  }, 66);
  const { LocalAudioTrack, LocalVideoTrack, TrackSource } = livekit;
  await publishTrack(LocalAudioTrack.createAudioTrack("tone", microphone), TrackSource.SOURCE_MICROPHONE);
  await publishTrack(LocalVideoTrack.createVideoTrack("gray", camera), TrackSource.SOURCE_CAMERA);
}

Object.assign(globalThis, { livekit, serverSdk, room, record, publishMedia });
const AsyncFunction = (async () => {}).constructor;
for await (const line of readline.createInterface({ input: process.stdin })) {
  const [body, values] = JSON.parse(line);
  const reply = await new AsyncFunction("values", body)(values).then(
    (result) => ({ result: result ?? null }),
    (error) => ({ error: String(error.message ?? error) }),
  );
  console.log(`reply ${JSON.stringify(reply)}`);
}
process.exit();
