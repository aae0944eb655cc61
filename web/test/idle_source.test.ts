// When a static source has to repeat its frame.
import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { IdleSourceDetector } from "../client/idle_source.js";

test("a static source repeats a dropped frame until it is encoded", () => {
  const detector = new IdleSourceDetector();
  const countRepeats = (frameCount: number, framesEncoded: number, length = 10): number => {
    const layer = { id: "", timestamp: 0, type: "outbound-rtp", kind: "video", ssrc: 1 } as const;
    const addSample = (): boolean => detector.addSample([{ ...layer, framesEncoded }], frameCount);
    return Array.from({ length }, addSample).filter(Boolean).length;
  };
  deepEqual(countRepeats(1, 1), 0);
  deepEqual(countRepeats(3, 2), 1);
  deepEqual(countRepeats(4, 2), 1);
  deepEqual(countRepeats(5, 3), 0);
  // A running source replaces its dropped frames by itself.
  for (let count = 6; count < 20; ++count) deepEqual(countRepeats(count, 3, 1), 0);
});
