// A gateway that is full refuses a request with a time to retry.
import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import type { ListcastError } from "../client/index.js";
import { FakeService } from "./fake_service.js";

function startJoin(service: FakeService): Promise<string> {
  return service.room.connect(service.getGateway("a0").url, "token").then(
    () => "connected",
    ({ code }: ListcastError) => code,
  );
}

test("a refused join goes to a gateway that the refusal has named, in the same site", async () => {
  const service = new FakeService(2, 3);
  service.getGateway("a0").refusedRequests = ["join"];
  deepEqual([await service.connectRoom(), service.room.gateway], ["connected", "a1"]);
});

test("a join that all gateways refuse is repeated at their retry time", async () => {
  const service = new FakeService(2);
  for (const gateway of service.gateways) gateway.refusedRequests = ["join"];
  const result = startJoin(service);
  deepEqual(await service.runWith(result, 1900), "pending");
  deepEqual(service.listMessages("join").length, 2);
  service.getGateway("a1").refusedRequests = [];
  deepEqual([await service.runWith(result, 600), service.room.gateway], ["connected", "a1"]);
});

test("a join fails with gateway_full after 30 s of refusals", async () => {
  const service = new FakeService(1);
  service.getGateway("a0").refusedRequests = ["join"];
  const result = startJoin(service);
  deepEqual(await service.runWith(result, 29_000), "pending");
  deepEqual(await service.runWith(result, 4000), "gateway_full");
  deepEqual(service.listMessages("join").length <= 8, true);
});

test("a disconnect ends the wait for a full gateway", async () => {
  const service = new FakeService(1);
  service.getGateway("a0").refusedRequests = ["join"];
  void startJoin(service);
  await service.clock.runFor(1000);
  await service.runWith(service.room.disconnect(), 10_000);
  deepEqual([service.room.state, service.listMessages("join").length], ["disconnected", 1]);
});

test("a refused standby waits for its retry time, unless the room has to move", async () => {
  const service = new FakeService(2);
  service.getGateway("a1").refusedRequests = ["standby"];
  await service.connectRoom();
  await service.clock.runFor(500);
  deepEqual(service.listMessages("standby").length, 1);
  service.getGateway("a0").sendError("draining", false);
  await service.clock.runFor(500);
  deepEqual(service.room.gateway, "a1");
});

test("a room replaces its standby at a random time after a move", async () => {
  const { random } = Math;
  for (const [value, expectedCount] of [
    [0, 2],
    [0.99, 1],
  ] as const) {
    const service = new FakeService(3);
    await service.connectRoom();
    Math.random = () => value;
    service.getGateway("a0").closeSockets();
    await service.clock.runFor(600);
    Math.random = random;
    deepEqual(service.listMessages("standby").length, expectedCount);
    await service.clock.runFor(600);
    deepEqual(service.listMessages("standby").length, 2);
  }
});
