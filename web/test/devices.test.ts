// A change of device unmutes nothing, and its failure keeps the previous device.
import { deepEqual, throws } from "node:assert/strict";
import { test } from "node:test";
import { Room } from "../client/index.js";
import type { LocalParticipant } from "../client/index.js";
import type { MutedSource } from "../client/protocol.js";
import { createTrack } from "./fake_browser.js";
import { FakeService } from "./fake_service.js";

/** `refuses` and `ends` are how phones treat a second open device. */
type SecondDevicePolicy = "opens" | "refuses" | "ends";

class FakeDevices {
  readonly workingIds = new Set(["first", "second"]);
  permission = Promise.resolve();
  private readonly tracks: MediaStreamTrack[] = [];

  readonly service = new FakeService(1);

  constructor(private readonly policy: SecondDevicePolicy) {
    Object.assign(navigator, { mediaDevices: this });
  }

  listOpenIds(): unknown[] {
    return this.listOpenTracks().map((track) => track.getSettings().deviceId);
  }

  async getUserMedia({ audio, video }: Record<string, { deviceId?: string }>): Promise<object> {
    await this.permission;
    const deviceId = (audio ?? video)?.deviceId ?? "first";
    for (const track of this.policy === "ends" ? this.listOpenTracks() : []) {
      track.stop();
      track.dispatchEvent(new Event("ended"));
    }
    if (!this.workingIds.has(deviceId) || (this.policy === "refuses" && this.listOpenIds()[0]))
      throw new DOMException("", "NotReadableError");
    const track = createTrack(audio ? "audio" : "video");
    track.getSettings = () => ({ deviceId });
    this.tracks.push(track);
    return { getTracks: () => [track] };
  }

  private listOpenTracks(): MediaStreamTrack[] {
    return this.tracks.filter(({ readyState }) => readyState === "live");
  }
}

function describeSource(local: LocalParticipant, source = "microphone"): unknown[] {
  const publication = local.trackPublications.get(source);
  if (!publication) return [];
  const { track, isMuted } = publication;
  return [track.getSettings().deviceId, track.readyState, isMuted, track.enabled];
}

function getErrorName(request: Promise<void>): Promise<string> {
  return request.then(
    () => "",
    (error: unknown) => (error as Error).name,
  );
}

for (const policy of ["opens", "refuses", "ends"] as const) {
  test(`a camera changes, or stays; a second device ${policy}`, async () => {
    const devices = new FakeDevices(policy);
    const local = new Room().localParticipant;
    for (const [deviceId, errorName] of [
      ["first", ""],
      ["second", ""],
      ["broken", "NotReadableError"],
    ]) {
      deepEqual(await getErrorName(local.setCameraEnabled(true, { deviceId })), errorName);
    }
    deepEqual(describeSource(local, "camera"), ["second", "live", false, true]);
    deepEqual(devices.listOpenIds(), ["second"]);
    devices.workingIds.clear();
    await getErrorName(local.setCameraEnabled(true, { deviceId: "first" }));
    deepEqual([describeSource(local, "camera"), devices.listOpenIds()], [[], []]);
  });

  test(`a microphone stays muted until it is turned on; a second device ${policy}`, async () => {
    const devices = new FakeDevices(policy);
    const local = new Room().localParticipant;
    const firstRequest = local.setMicrophoneEnabled(true);
    local.setMuted("microphone", true);
    await firstRequest;
    deepEqual(describeSource(local), ["first", "live", true, false]);
    await local.setMicrophoneEnabled(false, { deviceId: "second" });
    deepEqual(describeSource(local), ["second", "live", true, false]);
    await getErrorName(local.setMicrophoneEnabled(true, { deviceId: "broken" }));
    deepEqual(describeSource(local), ["second", "live", true, false]);
    await Promise.all([
      local.setMicrophoneEnabled(true, { deviceId: "first" }),
      local.setMicrophoneEnabled(false),
    ]);
    deepEqual(describeSource(local), ["first", "live", true, false]);
    await local.setMicrophoneEnabled(true, { deviceId: "second" });
    deepEqual(describeSource(local), ["second", "live", false, true]);
    deepEqual(devices.listOpenIds(), ["second"]);
  });

  test(`the newest of overlapping changes wins; a second device ${policy}`, async () => {
    const devices = new FakeDevices(policy);
    const local = new Room().localParticipant;
    await local.setCameraEnabled(true, { deviceId: "first" });
    const change = local.setCameraEnabled(true, { deviceId: "second" });
    await Promise.all([getErrorName(change), local.setCameraEnabled(true, { deviceId: "first" })]);
    deepEqual(describeSource(local, "camera"), ["first", "live", false, true]);
    deepEqual(devices.listOpenIds(), ["first"]);
    const failure = getErrorName(local.setCameraEnabled(true, { deviceId: "broken" }));
    await Promise.all([failure, local.setCameraEnabled(false)]);
    deepEqual([describeSource(local, "camera"), devices.listOpenIds()], [[], []]);
  });
}

async function setMutedSources({ service }: FakeDevices, sources: MutedSource[]): Promise<void> {
  const roster = { roster_version: 1, participants: [], muted_sources: sources };
  service.getGateway("a0").sendMessage({ type: "participants", ...roster });
  await service.clock.runFor(100);
}

for (const moment of ["before", "during", "across"]) {
  test(`lifting a mute unmutes no device that has opened ${moment} it`, async () => {
    const devices = new FakeDevices("opens");
    const { service } = devices;
    await service.connectRoom();
    const local = service.room.localParticipant;
    const enableDevices = (): Promise<unknown> =>
      Promise.all([local.setMicrophoneEnabled(true), local.setCameraEnabled(true)]);
    const describeDevices = (): unknown[] => [describeSource(local), describeSource(local, "camera")];
    let allowDevices = (): void => undefined;
    if (moment === "across") devices.permission = new Promise((resolve) => (allowDevices = resolve));
    if (moment !== "during") void enableDevices();
    await service.clock.runFor(100);
    await setMutedSources(devices, ["microphone", "camera"]);
    if (moment === "during") await enableDevices();
    local.publishTrack(createTrack("audio"), { source: "guitar" });
    local.setMuted("guitar", false);
    local.publishTrack(createTrack("audio"), { source: "screen_audio" });
    await setMutedSources(devices, []);
    allowDevices();
    await service.clock.runFor(100);
    deepEqual(describeDevices(), Array(2).fill(["first", "live", true, false]));
    deepEqual(service.listMessages("state").pop()?.muted_labels.sort(), ["camera", "guitar", "microphone"]);
    await enableDevices();
    deepEqual(describeDevices(), Array(2).fill(["first", "live", false, true]));
  });
}

test("only a string is a text or metadata", async () => {
  const service = new FakeService(1);
  await service.connectRoom();
  const local = service.room.localParticipant;
  for (const value of [new Uint8Array([1, 2, 3]), { text: "a" }, ["a"], 1, null, undefined]) {
    const text = value as unknown as string;
    throws(() => local.sendText(text), { name: "TypeError", message: /text .* expected a string/ });
    throws(() => local.setMetadata(text), { name: "TypeError" });
  }
});
