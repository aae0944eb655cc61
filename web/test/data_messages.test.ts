// What a page keeps of its data messages, and how fast it sends them.
import { deepEqual, ok } from "node:assert/strict";
import { test } from "node:test";
import { BOB, FakeService } from "./fake_service.js";

test("a repeated message names the members at the time of sendData", async () => {
  const service = new FakeService(2);
  const roster = { type: "participants", roster_version: 1, participants: [BOB] } as const;
  service.rosterMessages = [{ ...roster, participants: [BOB], last_member_id: 3 }];
  await service.connectRoom();
  void service.room.localParticipant.sendData(new Uint8Array(1));
  const participants = [{ ...BOB, member_id: 4, identity: "eve" }];
  service.rosterMessages = [{ ...roster, roster_version: 2, participants, last_member_id: 4 }];
  service.rosterMessages.forEach((message) => service.getGateway("a0").sendMessage(message));
  await service.clock.runFor(1000);
  await service.moveRoom();
  const messages = service.listMessages("data").flatMap((batch) => batch.messages);
  deepEqual(
    messages.map(({ last_member_id, expected }) => [last_member_id, expected]),
    [
      [undefined, undefined],
      [3, ["bob"]],
    ],
  );
});

test("a message of the backend that two gateways deliver arrives once", async () => {
  const service = new FakeService(2);
  await service.connectRoom();
  let count = 0;
  service.room.on("dataReceived", () => ++count);
  for (const id of [1, 2 ** 32 + 1]) {
    const fields = { member_id: 0, identity: "", topic: "", payload: "", backend_id: "9f" };
    service.getGateway(service.room.gateway).sendMessage({ type: "data", id, ...fields });
    await service.clock.runFor(1000);
    await service.moveRoom();
  }
  deepEqual(count, 1);
  deepEqual(
    service.listMessages("data").flatMap(({ confirmations }) => confirmations.map(({ id }) => id)),
    [1, 2 ** 32 + 1],
  );
});

test("lossy messages above the gateway's rate are dropped in the page", async () => {
  const service = new FakeService(1);
  await service.connectRoom();
  for (let index = 0; index < 1000; ++index) {
    void service.room.localParticipant.sendData(new Uint8Array(16_000), { reliable: false });
    await service.clock.runFor(5);
  }
  const lengths = service.listMessages("data").map((batch) => JSON.stringify(batch).length);
  const unitCount = lengths.reduce((sum, length) => sum + Math.max(1, length / 16_384), 0);
  ok(unitCount > 200 && unitCount < 400, `${unitCount} units in 5 s`);
});

test("a confirmation at the next gateway names what the page may lack", async () => {
  const service = new FakeService(2);
  await service.connectRoom();
  for (const ids of [{ id: 7, missing_id: 6 }, { id: 5 }]) {
    const fields = { member_id: 2, identity: "bob", topic: "", payload: "", ...ids };
    service.getGateway(service.room.gateway).sendMessage({ type: "data", ...fields });
    await service.clock.runFor(1000);
    await service.moveRoom();
  }
  const confirmation = { member_id: 2, id: 7, missing_id: 6 };
  deepEqual(
    service.listMessages("data").flatMap(({ confirmations }) => confirmations),
    [confirmation, confirmation],
  );
});
