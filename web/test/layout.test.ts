// The meeting page's tiles, for every count and many window sizes.
import { ok } from "node:assert/strict";
import { test } from "node:test";
import { arrangeEnlargedTile, arrangeEqualTiles } from "../page/layout.js";
import type { Box } from "../page/layout.js";

function computeOverlap(first: Box, second: Box): number {
  const width = Math.min(first.x + first.width, second.x + second.width) - Math.max(first.x, second.x);
  const height = Math.min(first.y + first.height, second.y + second.height) - Math.max(first.y, second.y);
  return Math.max(0, width) * Math.max(0, height);
}

test("tiles stay inside the area and cover no other", () => {
  const lengths = [200, 318, 390, 767, 1280, 2560];
  for (const area of lengths.flatMap((width) => lengths.map((height) => ({ x: 0, y: 0, width, height })))) {
    for (let count = 1; count <= 24; ++count) {
      const enlarged = arrangeEnlargedTile(count - 1, area);
      const context = `${count} tiles in ${area.width}x${area.height}`;
      ok(computeOverlap(enlarged[0] ?? area, area) > 0.69 * area.width * area.height, context);
      for (const boxes of [arrangeEqualTiles(count, area), enlarged]) {
        ok(boxes.length === count, context);
        for (const box of boxes) {
          ok(box.width > 0 && computeOverlap(box, area) > box.width * box.height - 1, context);
          ok(boxes.every((other) => other === box || computeOverlap(box, other) < 1), context);
        }
      }
    }
  }
});
