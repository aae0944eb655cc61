// A connection's sections and transceivers stay bounded, however often the tracks change.
import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { createTrack, FakePeerConnection } from "./fake_browser.js";
import { FakeService } from "./fake_service.js";

test("new senders wait for the sections of the 16 that they replace", async () => {
  const service = new FakeService(1);
  await service.connectRoom();
  for (let round = 0; round < 2; ++round) {
    for (let index = 0; index < 16; ++index)
      service.room.localParticipant.publishTrack(createTrack("audio"), { source: String(index) });
    await service.clock.runFor(100);
  }
  const counts = service.listMessages("offer").map(({ publications }) => publications.length);
  deepEqual(counts.slice(-3), [16, 0, 16]);
});

for (const [origin, expectedCount] of Object.entries({ mozilla: 1, "-": 0 })) {
  test(`500 ended tracks renew a connection with o=${origin} ${expectedCount} times`, async () => {
    const service = new FakeService(1, 1);
    FakePeerConnection.sdp = `o=${origin}`;
    await service.connectRoom();
    for (let index = 0; index < 500; ++index) {
      service.room.localParticipant.publishTrack(createTrack("audio"));
      await service.clock.runFor(20);
    }
    const { gateway, state } = service.room;
    const resumptionCount = service.listMessages("resume").length;
    deepEqual([gateway, state, resumptionCount], ["a0", "connected", expectedCount]);
  });
}
