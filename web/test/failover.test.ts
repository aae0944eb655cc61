// While any gateway works, the room reaches it.
import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import type { FakeSocket } from "./fake_browser.js";
import { FakeService } from "./fake_service.js";
import type { FakeGateway } from "./fake_service.js";

test("the room leaves a silent site of 16 gateways within 3 s", async () => {
  const service = new FakeService(16, 1);
  await service.connectRoom();
  for (const gateway of service.listSite("a")) gateway.link = "silent";
  await service.clock.runFor(3000);
  deepEqual([service.room.gateway, service.room.state], ["b0", "connected"]);
});

for (const step of ["active", "standby"]) {
  test(`the room leaves a site within 1.2 s that dies during the handshake of its ${step} connection`, async () => {
    const service = new FakeService(8, 1);
    for (const gateway of service.listSite("a").slice(step === "active" ? 0 : 1)) gateway.dropsMedia = true;
    setTimeout(() => service.listSite("a").forEach((gateway) => (gateway.link = "silent")), 450);
    await service.connectRoom();
    await service.clock.runFor(650);
    deepEqual([service.room.gateway, service.room.state], ["b0", "connected"]);
  });
}

test("a muted room leaves a gateway whose WebSocket stalls within 1.4 s, unless the standby's does too", async () => {
  for (const [stalledCount, expectedName] of [
    [1, "a1"],
    [2, "a0"],
  ] as const) {
    const service = new FakeService(2);
    await service.connectRoom();
    for (const gateway of service.gateways.slice(0, stalledCount)) gateway.link = "stalled";
    await service.clock.runFor(900);
    deepEqual(service.room.gateway, "a0");
    await service.clock.runFor(500);
    deepEqual(service.room.gateway, expectedName);
  }
});

test("under heavy loss on all connections, the room stays, and still leaves a gateway that fails", async () => {
  const service = new FakeService(2);
  await service.connectRoom();
  await service.clock.runFor(1000);
  for (let tick = 1; tick <= 120; ++tick) {
    service.getGateway("a0").dropsMedia = tick % 12 !== 0;
    service.getGateway("a1").dropsMedia = tick % 3 !== 0;
    await service.clock.runFor(100);
  }
  deepEqual(service.listMessages("resume").length, 0);
  for (const gateway of service.gateways) gateway.dropsMedia = false;
  await service.clock.runFor(5000);
  service.getGateway("a0").link = "silent";
  await service.clock.runFor(700);
  deepEqual([service.room.gateway, service.room.state], ["a1", "connected"]);
});

test("the room leaves an isolated site, and does not alternate between its gateways", async () => {
  const service = new FakeService(2, 1);
  await service.connectRoom();
  for (const gateway of service.listSite("a")) gateway.isIsolated = true;
  await service.clock.runFor(2000);
  deepEqual([service.room.gateway, service.room.state], ["b0", "connected"]);
  deepEqual(service.listMessages("resume").length, 1);
});

test("if all gateways are isolated, the room says so, stays in the call and moves rarely", async () => {
  const service = new FakeService(1, 1, 1);
  await service.connectRoom();
  for (const gateway of service.gateways) gateway.isIsolated = true;
  await service.clock.runFor(80_000);
  const { room } = service;
  deepEqual([room.state, room.localParticipant.quality?.quality], ["reconnecting", "lost"]);
  deepEqual(service.events, ["trackSubscribed", "error: isolated"]);
  deepEqual(service.listMessages("resume").length, 6);
  service.getGateway(room.gateway).isIsolated = false;
  service.getGateway(room.gateway).sendMessage({ type: "reachable" });
  await service.clock.runFor(200);
  deepEqual(room.state, "connected");
});

test("a partitioned room moves once, to the only gateway that reaches the cluster", async () => {
  const service = new FakeService(4, 1, 1, 1, 1, 1);
  await service.connectRoom();
  for (const gateway of service.gateways.slice(0, -1))
    Object.assign(gateway, { isPartitioned: true, reachesCluster: false });
  service.getGateway("b0").link = "silent";
  await service.clock.runFor(8000);
  deepEqual([service.room.gateway, service.listMessages("resume").length], ["f0", 1]);
});

test("a room stays if an outage ends during its probes", async () => {
  const service = new FakeService(1, 1);
  await service.connectRoom();
  const [active, other] = [service.getGateway("a0"), service.getGateway("b0")];
  Object.assign(active, { isPartitioned: true, reachesCluster: false });
  const handleMessage = other.handleMessage.bind(other);
  other.handleMessage = (socket, message) => {
    if (message.type === "probe") active.reachesCluster = true;
    handleMessage(socket, message);
  };
  await service.clock.runFor(5000);
  deepEqual([service.room.gateway, active.reachesCluster], ["a0", true]);
});

for (const reachesCluster of [false, true]) {
  test(`a partitioned room stays if all probes return ${reachesCluster}`, async () => {
    const service = new FakeService(2, 1);
    await service.connectRoom();
    for (const gateway of service.gateways)
      Object.assign(gateway, { isPartitioned: true, reachesCluster });
    await service.clock.runFor(120_000);
    deepEqual([service.room.state, service.events], ["connected", ["trackSubscribed"]]);
    deepEqual([service.listMessages("resume"), service.listMessages("standby").length], [[], 1]);
    const probeCount = service.listMessages("probe").length;
    deepEqual([probeCount > 0, probeCount < 120], [true, true]);
  });
}

test("a drain moves the room to a gateway that was added during the call", async () => {
  const service = new FakeService(1);
  await service.connectRoom();
  service.addGateway("a");
  service.getGateway("a0").sendGateways();
  service.getGateway("a0").sendError("draining", false);
  await service.clock.runFor(1000);
  deepEqual([service.room.gateway, service.room.state], ["a1", "connected"]);
});

/** Makes `gateway` refuse each first message but that of a failover, like one that drains. */
function startDrain(gateway: FakeGateway): void {
  const handleMessage = gateway.handleMessage.bind(gateway);
  const admittedSockets = new Set<FakeSocket>();
  gateway.handleMessage = (socket, message) => {
    if (message.type === "hand_over" || ("failover" in message && message.failover)) admittedSockets.add(socket);
    if (admittedSockets.has(socket) || message.type === "heartbeat") return handleMessage(socket, message);
    socket.deliverMessage({ type: "error", code: "draining", message: "", fatal: true });
  };
  gateway.sendError("draining", false);
}

/** Returns the room's gateway and state 0.7 s after the failure. `jitter` is the result of Math.random. */
async function failGatewayAfterDrain(link: "silent" | "closed", jitter: number): Promise<string[]> {
  const { random } = Math;
  Math.random = () => jitter;
  try {
    const service = new FakeService(2, 1);
    service.getGateway("b0").openDelayMs = 900;
    await service.connectRoom();
    startDrain(service.getGateway("a0"));
    await service.clock.runFor(400);
    deepEqual(service.room.gateway, "a1");
    service.getGateway("a1").link = link;
    if (link === "closed") service.getGateway("a1").closeSockets();
    await service.clock.runFor(700);
    return [service.room.gateway, service.room.state];
  } finally {
    Math.random = random;
  }
}

// With a jitter of 0, the next standby is already connecting to the distant site at the failure.
for (const [link, jitter] of [
  ["silent", 0],
  ["silent", 0.9],
  ["closed", 0.9],
] as const) {
  test(`a room whose gateway is ${link} just after a drain returns to the draining one; jitter ${jitter}`, async () => {
    deepEqual(await failGatewayAfterDrain(link, jitter), ["a0", "connected"]);
  });
}

// A known issue (docs/known-issues.md). Once it is fixed, the case belongs in the list above.
test("known issue: a room whose gateway closes just after a drain waits for a distant standby", async () => {
  const [, state] = await failGatewayAfterDrain("closed", 0);
  deepEqual(state, "reconnecting");
});

test("a near gateway that drains too does not keep the room from a distant one", async () => {
  const service = new FakeService(2, 1);
  service.getGateway("b0").openDelayMs = 900;
  await service.connectRoom();
  startDrain(service.getGateway("a1"));
  service.getGateway("a1").closeSockets();
  startDrain(service.getGateway("a0"));
  await service.clock.runFor(3000);
  deepEqual(service.room.gateway, "b0");
});

test("a gateway that is down refuses few WebSockets, and is a standby when it returns", async () => {
  const service = new FakeService(1, 1);
  await service.connectRoom();
  const gateway = service.getGateway("b0");
  gateway.link = "closed";
  gateway.closeSockets();
  await service.clock.runFor(100_000);
  deepEqual(gateway.refusedSocketCount, 2);
  gateway.link = "up";
  await service.clock.runFor(13_000);
  deepEqual(service.listMessages("standby").length, 2);
});

test("a page whose probes are blocked tries a WebSocket again", async () => {
  const service = new FakeService(1, 1);
  await service.connectRoom();
  globalThis.fetch = () => Promise.reject(new TypeError("blocked"));
  const gateway = service.getGateway("b0");
  gateway.link = "closed";
  gateway.closeSockets();
  await service.clock.runFor(8000);
  gateway.link = "up";
  await service.clock.runFor(130_000);
  deepEqual(service.listMessages("standby").length, 2);
});

test("the end of an outage is no media_unreachable", async () => {
  const service = new FakeService(1);
  await service.connectRoom();
  const gateway = service.getGateway("a0");
  gateway.link = "silent";
  await service.clock.runFor(8000);
  gateway.link = "up";
  gateway.dropsMedia = true;
  await service.clock.runFor(2000);
  deepEqual(service.events, ["trackSubscribed"]);
  await service.clock.runFor(3000);
  deepEqual(service.events, ["trackSubscribed", "error: media_unreachable"]);
});

test("an isolation that ends within one tick is followed by reconnected", async () => {
  const service = new FakeService(1);
  await service.connectRoom();
  service.room.on("reconnected", () => service.events.push("reconnected"));
  service.getGateway("a0").sendError("isolated", false);
  service.getGateway("a0").sendMessage({ type: "reachable" });
  await service.clock.runFor(1000);
  deepEqual(service.events.slice(-2), ["error: isolated", "reconnected"]);
});

for (const [answer, isHandover, delayMs] of [
  ["ready", true, 300],
  ["unknown", false, 400],
  ["silent", false, 1400],
] as const) {
  test(`a room leaves a draining gateway whose answer to hand_over is ${answer}`, async () => {
    const service = new FakeService(2);
    await service.connectRoom();
    service.getGateway("a0").handover = answer;
    const oldTrack = service.room.remoteParticipants.get("bob")?.tracks.get(0)?.mediaStreamTrack;
    service.getGateway("a0").sendError("draining", false);
    await service.clock.runFor(delayMs);
    deepEqual([service.room.gateway, service.listMessages("resume").length], ["a1", 1]);
    deepEqual(service.listMessages("resume")[0]?.handover, isHandover);
    deepEqual(oldTrack?.readyState, isHandover ? "live" : "ended");
    await service.clock.runFor(2700);
    deepEqual([oldTrack?.readyState, service.room.state], ["ended", "connected"]);
  });
}

test("a handover to a standby that has just ended continues at the previous gateway", async () => {
  const service = new FakeService(3);
  await service.connectRoom();
  const standby = service.getGateway("a1");
  standby.handleMessage = (socket) =>
    socket.deliverMessage({ type: "error", code: "draining", message: "", fatal: true });
  service.getGateway("a0").sendError("draining", false);
  await service.clock.runFor(2000);
  deepEqual([service.room.gateway, service.listMessages("hand_over").length], ["a2", 2]);
  deepEqual(service.listMessages("resume").map(({ handover }) => handover), [true]);
});

test("gateways that stall by turns make the room move rarely, and a failure is still left", async () => {
  const service = new FakeService(2);
  await service.connectRoom();
  for (let round = 0; round < 20; ++round) {
    const gateway = service.getGateway(`a${round % 2}`);
    gateway.link = "silent";
    await service.clock.runFor(700);
    gateway.link = "up";
    await service.clock.runFor(1100);
  }
  deepEqual(service.listMessages("resume").length <= 3, true);
  const name = service.room.gateway;
  service.getGateway(name).link = "silent";
  await service.clock.runFor(2900);
  deepEqual([service.room.gateway === name, service.room.state], [false, "connected"]);
});

// A known issue (docs/known-issues.md): each move should take at most 1 s.
test("known issue: the fourth failure in a row takes over 1 s", async () => {
  const service = new FakeService(6);
  await service.connectRoom();
  const isLeftInTime: boolean[] = [];
  for (let round = 0; round < 4; ++round) {
    await service.clock.runFor(2000);
    const name = service.room.gateway;
    service.getGateway(name).link = "silent";
    await service.clock.runFor(1000);
    isLeftInTime.push(service.room.gateway !== name);
  }
  deepEqual(isLeftInTime, [true, true, true, false]);
});

test("stalls of both gateways do not delay the move after a failure of one", async () => {
  const service = new FakeService(2);
  await service.connectRoom();
  for (let round = 0; round < 5; ++round) {
    for (const gateway of service.gateways) gateway.link = "silent";
    await service.clock.runFor(1500);
    for (const gateway of service.gateways) gateway.link = "up";
    await service.clock.runFor(1200);
  }
  const name = service.room.gateway;
  service.getGateway(name).link = "silent";
  await service.clock.runFor(600);
  deepEqual([service.room.gateway === name, service.room.state], [false, "connected"]);
});

test("a drain during a search that has found no partition has a handover", async () => {
  const service = new FakeService(2);
  await service.connectRoom();
  service.getGateway("a0").sendMessage({ type: "partitioned" });
  await service.clock.runFor(500);
  service.getGateway("a0").sendError("draining", false);
  await service.clock.runFor(500);
  deepEqual(service.listMessages("resume").map(({ handover }) => handover), [true]);
});

test("long stalls of all gateways make the room open few connections", async () => {
  const service = new FakeService(4, 4);
  await service.connectRoom();
  for (let round = 0; round < 6; ++round) {
    for (const gateway of service.gateways) gateway.link = "silent";
    await service.clock.runFor(2600);
    for (const gateway of service.gateways) gateway.link = "up";
    await service.clock.runFor(600);
  }
  const count = service.listMessages("standby").length;
  deepEqual([Math.max(count, 5), service.room.state], [5, "connected"]);
});
