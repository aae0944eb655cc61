// Joins and leaves report what has happened, and no state outlives its membership.
import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { FakeService } from "./fake_service.js";

test("a room that wakes with an expired record ends, and sends its texts to nobody", async () => {
  const service = new FakeService(1, 1);
  await service.connectRoom();
  const receipt = service.room.localParticipant.sendText("for Bob");
  service.clock.nowMs += 125_000;
  service.gateways.forEach((gateway) => gateway.closeSockets());
  deepEqual(await service.runWith(receipt, 2000), { undelivered: ["bob"] });
  deepEqual(service.events.slice(-1), ["disconnected: expired"]);
  deepEqual([service.listMessages("join").length, service.isMember], [1, false]);
});

test("a record that has waited in the socket during a suspension is not taken for new", async () => {
  const service = new FakeService(1, 1);
  await service.connectRoom();
  const record = String(Date.now() + 125_000);
  service.clock.nowMs += 140_000;
  await service.clock.runFor(300);
  service.getGateway("a0").sendMessage({ type: "resumption", record });
  await service.clock.runFor(100);
  service.gateways.forEach((gateway) => gateway.closeSockets());
  await service.clock.runFor(2000);
  deepEqual(service.events.slice(-1), ["disconnected: expired"]);
});

test("a kick during a long suspension is no expiry", async () => {
  const service = new FakeService(1, 1);
  await service.connectRoom();
  service.clock.nowMs += 65_000;
  const error = { type: "error", code: "removed", message: "", fatal: true, by_backend: true } as const;
  service.getGateway("a0").sendMessage(error);
  await service.clock.runFor(100);
  deepEqual(service.events.slice(-1), ["disconnected: removed"]);
});

for (const [suspensionMs, code] of [
  [20_000, "removed"],
  [65_000, "expired"],
] as const) {
  test(`a membership that has ended after a suspension of ${suspensionMs} ms is ${code}`, async () => {
    const service = new FakeService(1, 1);
    await service.connectRoom();
    service.clock.nowMs += suspensionMs;
    service.getGateway("a0").sendError("removed", true);
    await service.clock.runFor(100);
    deepEqual(service.events.slice(-1), [`disconnected: ${code}`]);
  });
}

test("a record that only one gateway refuses is resumed at another", async () => {
  const service = new FakeService(1, 1);
  await service.connectRoom();
  service.getGateway("a0").sendError("invalid_record", true);
  await service.clock.runFor(1000);
  deepEqual([service.room.gateway, service.listMessages("join").length], ["b0", 1]);
});

test("connect resolves only for a membership that the room can resume", async () => {
  const service = new FakeService(1, 1);
  service.getGateway("a0").issuesRecords = false;
  deepEqual(await service.connectRoom(service.gateways), "pending");
  deepEqual(service.room.remoteParticipants.size, 0);
  service.getGateway("a0").closeSockets();
  await service.clock.runFor(1000);
  deepEqual([service.room.state, service.room.gateway], ["connected", "b0"]);
});

test("an unknown outcome of a join is not hidden by a later refusal", async () => {
  const service = new FakeService(1, 1);
  service.getGateway("a0").directoryError = "outcome_unknown";
  service.getGateway("b0").directoryError = "directory_unavailable";
  deepEqual(await service.connectRoom(service.gateways), "outcome_unknown");
  deepEqual(await service.runWith(service.room.disconnect(), 1000), false);
});

test("the outcome is unknown if the gateway fails after it has received the join", async () => {
  const service = new FakeService(1);
  const gateway = service.getGateway("a0");
  gateway.handleMessage = (socket) => socket.closeRemotely();
  deepEqual(await service.connectRoom(), "outcome_unknown");
  gateway.link = "closed";
  deepEqual(await service.connectRoom(), "unreachable");
});

test("a join whose answer does not arrive is cancelled", async () => {
  const service = new FakeService(1);
  const gateway = service.getGateway("a0");
  gateway.sendMessage = () => undefined;
  deepEqual([await service.connectRoom(), service.isMember], ["pending", true]);
  await service.clock.runFor(6000);
  deepEqual([service.events, service.isMember], [["disconnected: outcome_unknown"], false]);
});

for (const isDisconnected of [false, true]) {
  const cause = isDisconnected ? "a disconnect" : "a timeout";
  test(`after ${cause}, a cancellation that is lost with its connection is repeated`, async () => {
    const service = new FakeService(1);
    const gateway = service.getGateway("a0");
    gateway.issuesRecords = false;
    await service.connectRoom();
    gateway.link = "silent";
    if (isDisconnected) void service.room.disconnect();
    await service.clock.runFor(20_000);
    deepEqual(service.isMember, true);
    gateway.link = "up";
    await service.clock.runFor(10_000);
    const [join] = service.listMessages("join");
    deepEqual(service.listMessages("cancel_join"), [{ ...join, type: "cancel_join" }]);
    deepEqual(service.isMember, false);
  });
}

test("the room confirms its join when the gateway asks", async () => {
  const service = new FakeService(1);
  const gateway = service.getGateway("a0");
  gateway.issuesRecords = false;
  await service.connectRoom();
  gateway.sendMessage({ type: "confirm_join" });
  await service.clock.runFor(20);
  deepEqual(service.listMessages("join_confirmation").length, 1);
});

for (const [gatewayCounts, minTimeoutMs] of [
  [[1, 1], 700],
  [[1], 4000],
] as const) {
  test(`a join expires before the room abandons one of ${gatewayCounts.length} gateways`, async () => {
    const service = new FakeService(...gatewayCounts);
    let timeoutMs = Infinity;
    service.getGateway("a0").handleMessage = (_socket, message) => {
      if (message.type === "join") timeoutMs = message.timeout_ms ?? Infinity;
    };
    const urls = service.gateways.map(({ url }) => url);
    service.room.connect(urls, "token").catch(() => undefined);
    await service.clock.runFor(minTimeoutMs);
    deepEqual([timeoutMs > minTimeoutMs, timeoutMs < 4800], [true, true]);
    await service.clock.runFor(timeoutMs + 50 - minTimeoutMs);
    deepEqual([service.room.state, service.isMember], ["connecting", false]);
    await service.clock.runFor(500);
    deepEqual(service.room.gateway, gatewayCounts.length > 1 ? "b0" : "");
  });
}

test("the joins of a page have one id and an increasing count", async () => {
  const service = new FakeService(1, 1);
  const pageIds = new Set<number | undefined>();
  const joinCounts: number[] = [];
  for (const gateway of service.gateways) {
    gateway.handleMessage = (_socket, message) => {
      if (message.type !== "join") return;
      pageIds.add(message.page_id);
      joinCounts.push(message.join_count ?? 0);
    };
  }
  const urls = service.gateways.map(({ url }) => url);
  service.room.connect(urls, "token").catch(() => undefined);
  await service.clock.runFor(12_000);
  const [first = 0, second = 0] = joinCounts;
  deepEqual([[...pageIds].map(Boolean), second - first], [[true], 1]);
});

test("a page that closes sends its beacons before it ends the session", async () => {
  const service = new FakeService(1, 1);
  await service.connectRoom();
  const states: string[] = [];
  navigator.sendBeacon = () => states.push(service.room.state) > 0;
  service.window.dispatchEvent(new Event("pagehide"));
  deepEqual([...states, service.room.state], ["connected", "connected", "disconnected"]);
});

test("a page that closes sends its beacons although its first listener is terminated", async () => {
  const service = new FakeService(1, 1);
  const listeners: ((event: Event) => void)[] = [];
  Object.assign(globalThis, {
    addEventListener: (_type: string, listener: (event: Event) => void) => listeners.push(listener),
  });
  await service.connectRoom();
  let callCount = 0;
  navigator.sendBeacon = () => {
    if (++callCount === 1) throw new Error("terminated");
    return true;
  };
  const event = new Event("pagehide");
  await Promise.allSettled(listeners.map((listener) => Promise.resolve(event).then(listener)));
  deepEqual([callCount, service.room.state], [3, "disconnected"]);
});

test("connect passes over the gateways of a site that lacks the directory", async () => {
  const service = new FakeService(16, 1);
  for (const gateway of service.listSite("a")) gateway.directoryError = "directory_unavailable";
  deepEqual(await service.connectRoom(service.gateways), "connected");
  deepEqual([service.room.gateway, service.listMessages("join").length], ["b0", 2]);
});

test("without any directory, connect is refused after three sites", async () => {
  const service = new FakeService(4, 4, 4, 4);
  for (const gateway of service.gateways) gateway.directoryError = "directory_unavailable";
  deepEqual(await service.connectRoom(service.gateways), "directory_unavailable");
  deepEqual(service.listMessages("join").length, 3);
  deepEqual(await service.runWith(service.room.disconnect(), 1000), true);
});

test("every disconnect reports an unsaved leave, which is retried beyond 90 s", async () => {
  const service = new FakeService(1, 1);
  await service.connectRoom();
  for (const gateway of service.gateways) gateway.directoryError = "directory_unavailable";
  const results = Promise.all([service.room.disconnect(), service.room.disconnect()]);
  deepEqual(await service.runWith(results, 91_000), [false, false]);
  for (const gateway of service.gateways) gateway.link = "closed";
  await service.clock.runFor(200_000);
  Object.assign(service.getGateway("b0"), { link: "up", directoryError: undefined });
  await service.clock.runFor(21_000);
  deepEqual(service.isMember, false);
  deepEqual(await service.runWith(service.room.disconnect(), 0), true);
});

test("disconnect tries another site if its own lacks the directory", async () => {
  const service = new FakeService(16, 1);
  await service.connectRoom();
  for (const gateway of service.listSite("a")) gateway.directoryError = "directory_unavailable";
  deepEqual(await service.runWith(service.room.disconnect(), 10_000), true);
});

test("a page whose WebSockets have closed before pagehide still leaves", async () => {
  const service = new FakeService(1, 1);
  await service.connectRoom();
  service.gateways.forEach((gateway) => gateway.closeSockets());
  service.window.dispatchEvent(new Event("pagehide"));
  // Too short for a new WebSocket and its message.
  await service.clock.runFor(6);
  deepEqual(service.isMember, false);
});

test("a page that closes also sends the unsaved leave of its previous call", async () => {
  const service = new FakeService(1);
  await service.connectRoom();
  const gateway = service.getGateway("a0");
  const handleMessage = gateway.handleMessage.bind(gateway);
  gateway.handleMessage = (socket, message) => {
    if (message.type !== "leave") handleMessage(socket, message);
  };
  void service.room.disconnect();
  await service.connectRoom();
  const records = new Set<string>();
  navigator.sendBeacon = (_url, text) =>
    Boolean(records.add((JSON.parse(text as string) as { record: string }).record));
  service.window.dispatchEvent(new Event("pagehide"));
  deepEqual(records.size, 2);
});

test("a sender stays left when the application connects again", async () => {
  const service = new FakeService(1);
  await service.connectRoom();
  service.room.remoteParticipants.get("bob")?.setSubscribed(false);
  await service.runWith(service.room.disconnect(), 1000);
  service.events.length = 0;
  await service.connectRoom();
  deepEqual(service.listMessages("state").pop()?.excluded_identities, ["bob"]);
  deepEqual(service.events, []);
});
