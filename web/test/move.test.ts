// Whichever step of a move a fault interrupts, the room sends and receives through its gateway again.
import { deepEqual, ok } from "node:assert/strict";
import { test } from "node:test";
import type { BrowserMessage } from "../client/protocol.js";
import { createTrack, FakePeerConnection } from "./fake_browser.js";
import { FakeService } from "./fake_service.js";
import type { FakeGateway } from "./fake_service.js";

const FAULT_DURATION_MS = 3000;
const MAX_RECOVERY_MS = 5000;
const SAMPLE_INTERVAL_MS = 100;

function interruptLink(gateway: FakeGateway, link: FakeGateway["link"]): void {
  gateway.link = link;
  setTimeout(() => (gateway.link = "up"), FAULT_DURATION_MS);
}

const FAULTS: Record<string, (gateway: FakeGateway) => void> = {
  none: () => undefined,
  kill: (gateway) => {
    gateway.link = "closed";
    gateway.closeSockets();
  },
  pause: (gateway) => interruptLink(gateway, "silent"),
  stall: (gateway) => {
    // Unlike a pause, a stall of the WebSocket loses no message.
    const sendMessage = gateway.sendMessage.bind(gateway);
    const endTimeMs = Date.now() + FAULT_DURATION_MS;
    gateway.sendMessage = (message) => setTimeout(() => sendMessage(message), endTimeMs - Date.now());
  },
  drain: (gateway) => {
    gateway.handleMessage = (socket) =>
      socket.deliverMessage({ type: "error", code: "draining", message: "", fatal: true });
    gateway.sendError("draining", false);
  },
};

/** Runs `action` once, when a message of `type` is about to reach a gateway. */
function interceptMessage(service: FakeService, type: BrowserMessage["type"], action: () => void): void {
  let hasRun = false;
  for (const gateway of service.gateways) {
    const handleMessage = gateway.handleMessage.bind(gateway);
    gateway.handleMessage = (socket, message) => {
      if (message.type !== type || hasRun) return handleMessage(socket, message);
      hasRun = true;
      action();
      gateway.handleMessage(socket, message);
    };
  }
}

async function startCall(): Promise<[FakeService, MediaStreamTrack]> {
  const service = new FakeService(4);
  const track = createTrack("audio");
  service.room.localParticipant.publishTrack(track);
  await service.connectRoom();
  return [service, track];
}

function checkMedia(service: FakeService, track: MediaStreamTrack): void {
  const { room } = service;
  const remoteTrack = room.remoteParticipants.get("bob")?.tracks.get(0)?.mediaStreamTrack;
  const gateway = service.getGateway(room.gateway);
  const destinations = FakePeerConnection.listDestinations(track).map((peer) => peer === gateway);
  deepEqual([room.state, destinations, remoteTrack?.readyState], ["connected", [true], "live"]);
}

// `state` follows `joined`, and `standby` is sent while the predecessor still receives.
for (const step of ["hand_over", "resume", "state", "standby"] as const) {
  for (const [firstName, firstFault] of Object.entries(FAULTS)) {
    for (const [secondName, secondFault] of Object.entries(FAULTS)) {
      test(`at ${step}: ${firstName} of the old gateway, ${secondName} of the new one`, async () => {
        const [service, track] = await startCall();
        let hasFault = false;
        interceptMessage(service, step, () => {
          hasFault = true;
          firstFault(service.getGateway("a0"));
          secondFault(service.getGateway("a1"));
        });
        service.getGateway("a0").sendError("draining", false);
        for (let timeMs = 0; timeMs < FAULT_DURATION_MS + MAX_RECOVERY_MS; timeMs += SAMPLE_INTERVAL_MS) {
          await service.clock.runFor(SAMPLE_INTERVAL_MS);
          const senderCount = FakePeerConnection.listDestinations(track).length;
          ok(senderCount <= 1, `${senderCount} senders have the track at ${timeMs} ms`);
          ok(senderCount === 1 || service.room.state !== "connected", `nothing is sent at ${timeMs} ms`);
        }
        deepEqual([hasFault, service.room.gateway === "a0"], [true, false]);
        checkMedia(service, track);
      });
    }
  }
}

test("a reverted handover keeps what the old gateway has sent meanwhile", async () => {
  const [service] = await startCall();
  const active = service.getGateway("a0");
  interceptMessage(service, "resume", () => {
    active.sendMessage({ type: "participants", roster_version: 2, participants: [] });
    service.gateways.slice(1).forEach((gateway) => FAULTS.drain?.(gateway));
  });
  active.sendError("draining", false);
  await service.clock.runFor(1000);
  deepEqual([service.room.gateway, service.room.remoteParticipants.size], ["a0", 0]);
});

for (const change of ["publication", "unmute"]) {
  test(`a room leaves a gateway whose stalled WebSocket holds back its ${change}`, async () => {
    const service = new FakeService(2);
    const { localParticipant } = service.room;
    const track = Object.assign(createTrack("audio"), { enabled: change === "publication" });
    if (change === "unmute") localParticipant.publishTrack(track);
    await service.connectRoom();
    service.getGateway("a0").link = "stalled";
    if (change === "unmute") localParticipant.setMuted("microphone", false);
    else localParticipant.publishTrack(track);
    await service.clock.runFor(MAX_RECOVERY_MS);
    deepEqual(service.room.gateway, "a1");
    checkMedia(service, track);
  });
}

test("unpublishTrack stops a track while an offer is pending on a stalled WebSocket", async () => {
  const [service, track] = await startCall();
  service.getGateway("a0").link = "stalled";
  service.room.localParticipant.publishTrack(createTrack("video"));
  await service.clock.runFor(SAMPLE_INTERVAL_MS);
  service.room.localParticipant.unpublishTrack("microphone");
  await service.clock.runFor(SAMPLE_INTERVAL_MS);
  deepEqual(FakePeerConnection.listDestinations(track).length, 0);
});

test("every gateway is offered the same track ids, and a released id is the last to be reused", async () => {
  const service = new FakeService(3);
  const { localParticipant } = service.room;
  await service.connectRoom();
  for (const source of ["screen", "camera", "screen", "camera", "camera"]) {
    localParticipant.unpublishTrack(source === "screen" ? "camera" : "screen");
    localParticipant.publishTrack(createTrack("video"), { source });
    await service.clock.runFor(SAMPLE_INTERVAL_MS);
  }
  await service.moveRoom();
  await service.clock.runFor(MAX_RECOVERY_MS);
  const offers = service.gateways.map(({ receivedMessages }) =>
    receivedMessages.flatMap((message) => (message.type === "offer" ? [message] : [])).pop(),
  );
  deepEqual(offers.map((offer) => offer?.publications[0]?.track_ids), [[3], [3], [3]]);
});
