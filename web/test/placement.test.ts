// Which gateways a room uses: the call's own, on two machines, also behind one URL.
import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { Liveness } from "../client/liveness.js";
import { FakeService } from "./fake_service.js";

function listStandbyNames(service: FakeService): string[] {
  return service.gateways
    .filter(({ receivedMessages }) => receivedMessages.some(({ type }) => type === "standby"))
    .map(({ name }) => name);
}

/** Four gateways on two machines. */
function createMachineService(url?: string): FakeService {
  const service = new FakeService(4);
  service.gateways.forEach((gateway, index) => {
    Object.assign(gateway, { machine: Math.floor(index / 2), url: url ?? gateway.url });
  });
  return service;
}

test("a join follows the redirect to the call's gateway", async () => {
  const service = Object.assign(new FakeService(3), { hasAffinity: true });
  const result = await service.connectRoom([service.getGateway("a2")]);
  deepEqual([result, service.room.gateway, service.events], ["connected", "a0", ["trackSubscribed"]]);
});

for (const fault of [{ link: "silent" }, { link: "closed" }, { refusedRequests: ["join"] }]) {
  test(`a redirected join skips a gateway with ${JSON.stringify(fault)} within 1 s`, async () => {
    const service = Object.assign(new FakeService(3), { hasAffinity: true });
    Object.assign(service.getGateway("a0"), fault);
    const result = await service.connectRoom([service.getGateway("a2")]);
    deepEqual([result, service.room.gateway], ["connected", "a1"]);
  });
}

test("a join whose first gateway is silent completes within 1 s", async () => {
  const service = new FakeService(2);
  service.getGateway("a0").link = "silent";
  deepEqual([await service.connectRoom(service.gateways), service.room.gateway], ["connected", "a1"]);
});

test("a join whose gateway stops after the socket has opened completes within 2 s", async () => {
  const service = new FakeService(2);
  service.getGateway("a0").handleMessage = () => undefined;
  await service.connectRoom(service.gateways);
  await service.clock.runFor(1000);
  deepEqual([service.room.state, service.room.gateway], ["connected", "a1"]);
});

test("a join's timeout_ms is an integer, although the page's clock is not", async () => {
  const service = new FakeService(2);
  performance.now = () => service.clock.nowMs * 1.001;
  service.getGateway("a0").openDelayMs = 250;
  await service.connectRoom(service.gateways);
  deepEqual(service.listMessages("join").map((join) => Number.isInteger(join.timeout_ms)), [true]);
});

test("the standby is on another machine", async () => {
  const service = createMachineService();
  await service.connectRoom();
  deepEqual(listStandbyNames(service), ["a2"]);
});

test("a balancer that routes by name keeps the call's gateway and standby", async () => {
  const service = Object.assign(createMachineService("http://balancer"), { hasAffinity: true });
  service.balanceRequest = (name) => name ?? "a3";
  await service.connectRoom();
  deepEqual([service.room.gateway, listStandbyNames(service)], ["a0", ["a2"]]);
});

test("behind a round-robin balancer, the room survives its machine's silence", async () => {
  const service = createMachineService("http://balancer");
  const names = ["a0", "a0", "a1", "a3"];
  service.balanceRequest = () => names.shift() ?? "a0";
  await service.connectRoom();
  await service.clock.runFor(2000);
  service.getGateway("a0").link = service.getGateway("a1").link = "silent";
  await service.clock.runFor(700);
  deepEqual([service.room.gateway, service.room.state], ["a3", "connected"]);
});

test("the room gets a standby if the balancer maps every name to its gateway", async () => {
  const service = Object.assign(createMachineService("http://balancer"), { hasAffinity: true });
  service.balanceRequest = (name) => (name ? "a0" : "a3");
  await service.connectRoom();
  await service.clock.runFor(2000);
  deepEqual([service.room.gateway, listStandbyNames(service)], ["a0", ["a0", "a3"]]);
});

test("the room is in another site 1 s after its own has fallen silent", async () => {
  const service = new FakeService(4, 1);
  await service.connectRoom();
  for (const gateway of service.listSite("a")) gateway.link = "silent";
  await service.clock.runFor(1000);
  deepEqual([service.room.gateway, service.room.state], ["b0", "connected"]);
});

test("the room leaves a gateway in bad health only for a healthy one", async () => {
  const service = new FakeService(2);
  await service.connectRoom();
  service.getGateway("a0").health = "slow";
  service.getGateway("a1").health = "doubtful";
  await service.clock.runFor(5000);
  deepEqual(service.room.gateway, "a0");
  service.getGateway("a0").health = service.getGateway("a1").health = "good";
  await service.clock.runFor(1000);
  service.getGateway("a0").health = "slow";
  await service.clock.runFor(500);
  deepEqual(service.room.gateway, "a1");
});

test("the room leaves a gateway without relays at once, and a slow one every 10 s", async () => {
  for (const [health, expectedName] of [
    ["no_relay", "a0"],
    ["slow", "a1"],
  ] as const) {
    const service = new FakeService(2);
    await service.connectRoom();
    for (const name of ["a0", "a1"]) {
      await service.clock.runFor(3000);
      service.getGateway(name).health = health;
      await service.clock.runFor(500);
      service.getGateway(name).health = "good";
    }
    deepEqual(service.room.gateway, expectedName);
  }
});

test("stalled heartbeats prove a cut uplink at once only while the page sends media", () => {
  for (const [hasSentMedia, expectedTimeMs] of [
    [true, 500],
    [false, 1400],
  ] as const) {
    const liveness = new Liveness(0);
    let nowMs = 0;
    while (!liveness.isUnheard(nowMs) && nowMs < 5000) {
      liveness.addSample((nowMs += 100), true, true, hasSentMedia);
      if (nowMs <= 200) liveness.addHeartbeat((liveness.messageTimeMs = nowMs), nowMs);
    }
    deepEqual(nowMs, expectedTimeMs);
  }
});

/** Moves the room from a0 to `name`, which then renews its record. */
async function leaveFirstGateway(service: FakeService, name: string): Promise<void> {
  await service.connectRoom();
  await service.moveRoom();
  const renewRecord = (): void =>
    service.getGateway(name).sendMessage({ type: "resumption", record: `${Date.now() + 120_000}` });
  setInterval(renewRecord, 30_000);
}

test("the room returns to its site once its first gateway has room", async () => {
  const service = new FakeService(1, 1);
  await leaveFirstGateway(service, "b0");
  service.getGateway("a0").refusedRequests = ["join"];
  await service.clock.runFor(61_000);
  deepEqual(service.room.gateway, "b0");
  service.getGateway("a0").refusedRequests = [];
  await service.clock.runFor(245_000);
  deepEqual([service.room.gateway, service.listMessages("resume").length], ["a0", 2]);
});

test("within a site, the room returns with a handover, in a pause of the speech", async () => {
  const service = new FakeService(2);
  await leaveFirstGateway(service, "a1");
  const [home, active] = [service.getGateway("a0"), service.getGateway("a1")];
  active.sendMessage({ type: "speakers", member_ids: [2] });
  while (!home.receivedMessages.some(({ type }) => type === "probe")) await service.clock.runFor(1000);
  await service.clock.runFor(5000);
  deepEqual(service.room.gateway, "a1");
  active.sendMessage({ type: "speakers", member_ids: [] });
  await service.clock.runFor(1000);
  deepEqual([service.room.gateway, service.listMessages("hand_over").length], ["a0", 1]);
});

test("a complete call leaves its partition only after the saved roster has changed", async () => {
  const service = new FakeService(2, 1);
  await service.connectRoom();
  service.completeCall = { roster_version: 1, member_count: 2 };
  for (const gateway of service.listSite("a"))
    Object.assign(gateway, { isPartitioned: true, reachesCluster: false });
  await service.clock.runFor(60_000);
  deepEqual([service.room.gateway, service.listMessages("standby").length], ["a0", 1]);
  deepEqual(service.listMessages("probe").length <= 17, true);
  service.savedRosterVersion = 2;
  await service.clock.runFor(5500);
  deepEqual(service.room.gateway, "b0");
});

/** Two gateways in each of three sites, which are near each other. The room is at a0. */
async function connectNearSites(): Promise<FakeService> {
  const service = Object.assign(new FakeService(2, 2, 2), { nearSites: ["a", "b", "c"] });
  await service.connectRoom();
  return service;
}

test("the standby is in a near site, so the loss of the room's site needs no new connection", async () => {
  const service = await connectNearSites();
  deepEqual([listStandbyNames(service), service.listMessages("standby")[0]?.active_site], [["b0"], "a"]);
  for (const gateway of service.listSite("a")) gateway.link = "silent";
  await service.clock.runFor(500);
  deepEqual([service.room.gateway, service.room.state], ["b0", "connected"]);
  await service.clock.runFor(4200);
  deepEqual(listStandbyNames(service), ["b0", "c0"]);
});

test("a standby that a near site refuses goes to its next gateway, and finally to the own site", async () => {
  const service = Object.assign(new FakeService(2, 2), { nearSites: ["a", "b"] });
  for (const gateway of service.listSite("b")) gateway.refusedRequests = ["standby"];
  await service.connectRoom();
  await service.clock.runFor(10_000);
  deepEqual([listStandbyNames(service), service.listMessages("standby").length], [["a1", "b0", "b1"], 3]);
});

test("a stall of the home link leaves the standby in the near site", async () => {
  const service = await connectNearSites();
  for (const gateway of service.gateways) gateway.link = "silent";
  await service.clock.runFor(500);
  for (const gateway of service.gateways) gateway.link = "up";
  await service.clock.runFor(3000);
  const name = service.room.gateway;
  await service.moveRoom();
  deepEqual([name, service.room.gateway], ["a0", "b0"]);
});

test("a drain keeps the room in its site, although the standby is in another", async () => {
  const service = await connectNearSites();
  service.getGateway("a0").sendError("draining", false);
  await service.clock.runFor(1000);
  deepEqual([service.room.gateway, service.listMessages("resume")[0]?.handover], ["a1", true]);
});

test("the room returns from the near site to another gateway if its first stays down", async () => {
  const service = Object.assign(new FakeService(2, 1), { nearSites: ["a", "b"] });
  await leaveFirstGateway(service, "b0");
  service.getGateway("a0").link = "silent";
  deepEqual(service.room.gateway, "b0");
  await service.clock.runFor(66_000);
  deepEqual([service.room.gateway, service.listMessages("hand_over").length], ["a1", 1]);
});

for (const [nearSites, fallbackName, preferredName] of [
  [[], "b0", "a1"],
  [["b"], "a1", "b0"],
] as const) {
  test(`the standby returns from ${fallbackName} to ${preferredName} soon after that has restarted`, async () => {
    const service = Object.assign(new FakeService(2, 1), { nearSites: [...nearSites] });
    await service.connectRoom();
    const gateway = service.getGateway(preferredName);
    gateway.link = "silent";
    await service.clock.runFor(10_000);
    deepEqual(listStandbyNames(service).includes(fallbackName), true);
    gateway.link = "up";
    await service.clock.runFor(10_000);
    await service.moveRoom();
    deepEqual(service.room.gateway, preferredName);
  });
}

test("the drains of a site's gateways, one after another, keep the room in the site", async () => {
  const service = await connectNearSites();
  for (const name of ["a0", "a1"]) {
    service.getGateway(name).sendError("draining", false);
    await service.clock.runFor(10_000);
  }
  deepEqual([service.room.gateway, service.listMessages("hand_over").length], ["a0", 2]);
});

test("a join whose site fails after the redirect completes in another site within 2 s", async () => {
  const service = Object.assign(new FakeService(6, 1), { hasAffinity: true });
  for (const gateway of service.listSite("a")) gateway.link = "silent";
  const first = Object.assign(service.getGateway("a5"), { link: "up" });
  const handleMessage = first.handleMessage.bind(first);
  first.handleMessage = (socket, message) => {
    handleMessage(socket, message);
    setTimeout(() => (first.link = "silent"), 100);
  };
  await service.connectRoom([first, service.getGateway("b0")]);
  await service.clock.runFor(1000);
  deepEqual([service.room.state, service.room.gateway], ["connected", "b0"]);
});
