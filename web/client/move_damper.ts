import type { Liveness } from "./liveness.js";

// By the level, which counts the recent reactions. Two failures in a row are no reason to wait.
const WAITS_MS = [0, 0, 500, 1000, 2000];
// Faults that are further apart are independent.
const CALM_DURATION_MS = 4000;
// While they continue, the wait still falls this often, since another gateway may be unaffected.
const DECAY_INTERVAL_MS = 20_000;

/**
 * Delays the reaction to a fault that closely follows others. Each reaction costs the gateways
 * handshakes, so on stalling machines the pages' reactions would otherwise cause the next stall.
 */
export class MoveDamper {
  private level = 0;
  private levelTimeMs = 0;
  private lastFaultTimeMs = -Infinity;
  // Present while the active connection has a fault.
  private fault?: { reactionTimeMs: number; hasReaction: boolean };

  /** Call it in each tick, and before a reaction. Returns whether the page may react now. */
  allowsReaction(nowMs: number, active: Liveness): boolean {
    if (!active.isEstablished || !(active.isSuspect(nowMs) || active.health === "no_relay")) {
      this.fault = undefined;
      return true;
    }
    if (!this.fault) {
      if (nowMs - this.lastFaultTimeMs >= CALM_DURATION_MS) this.level = 0;
      if (nowMs - this.levelTimeMs >= DECAY_INTERVAL_MS) this.setLevel(nowMs, this.level - 1);
      const waitMs = WAITS_MS[this.level] ?? 0;
      this.fault = { reactionTimeMs: nowMs + waitMs, hasReaction: false };
    }
    this.lastFaultTimeMs = nowMs;
    return nowMs >= this.fault.reactionTimeMs;
  }

  /** The page has opened a connection or has moved because of the current fault. */
  addReaction(nowMs: number): void {
    if (!this.fault || this.fault.hasReaction) return;
    this.fault.hasReaction = true;
    this.setLevel(nowMs, this.level + 1);
  }

  /** The next fault is another connection's. */
  handleMove(): void {
    this.fault = undefined;
  }

  private setLevel(nowMs: number, level: number): void {
    this.level = Math.max(0, Math.min(level, WAITS_MS.length - 1));
    this.levelTimeMs = nowMs;
  }
}
