import type { Liveness } from "./liveness.js";

// By the level, which counts the recent reactions. Two failures in a row are no reason to wait.
const WAITS_MS = [0, 0, 500, 1000, 2000, 4000];
// Faults that are further apart are independent.
const CALM_DURATION_MS = 4000;
// While they continue, the wait still falls this often, since another gateway may be unaffected.
const DECAY_INTERVAL_MS = 20_000;

/** A move to a standby that works, or else a new connection. */
export type Reaction = "move" | "connection";

class Level {
  value = 0;
  changeTimeMs = 0;

  setValue(nowMs: number, value: number): void {
    this.value = Math.max(0, Math.min(value, WAITS_MS.length - 1));
    this.changeTimeMs = nowMs;
  }
}

/**
 * Delays the reaction to a fault that closely follows others. Each reaction costs the gateways
 * handshakes, so on stalling machines the pages' reactions would otherwise cause the next stall.
 * Only earlier moves delay a move, so stalls that both connections share do not.
 */
export class MoveDamper {
  // They count the recent reactions, and those that have ended in a move.
  private readonly reactionLevel = new Level();
  private readonly moveLevel = new Level();
  private lastFaultTimeMs = -Infinity;
  // Of any connection.
  private lossTimeMs = -Infinity;
  // Of the recent faults that have ended by themselves.
  private longestStallMs = 0;
  // Present while the active connection has a fault.
  private fault?: { startTimeMs: number; hasReaction: boolean };

  /** Call it in each tick, and before a reaction. Returns whether the page may react now. */
  allowsReaction(nowMs: number, active: Liveness, reaction: Reaction): boolean {
    const hasFault = active.isSuspect(nowMs) || active.health === "no_relay" || active.hasSignalingStall(nowMs);
    if (!active.isEstablished || !hasFault) {
      if (this.fault) this.longestStallMs = Math.max(this.longestStallMs, nowMs - this.fault.startTimeMs);
      this.fault = undefined;
      return true;
    }
    if (!this.fault) {
      if (nowMs - this.lastFaultTimeMs >= CALM_DURATION_MS) this.longestStallMs = 0;
      for (const level of [this.reactionLevel, this.moveLevel]) {
        if (nowMs - this.lastFaultTimeMs >= CALM_DURATION_MS) level.value = 0;
        if (nowMs - level.changeTimeMs >= DECAY_INTERVAL_MS) level.setValue(nowMs, level.value - 1);
      }
      this.fault = { startTimeMs: nowMs, hasReaction: false };
    }
    this.lastFaultTimeMs = nowMs;
    let waitMs = WAITS_MS[(reaction === "move" ? this.moveLevel : this.reactionLevel).value] ?? 0;
    // A connection that would replace one that is about to return is wasted.
    if (reaction === "connection" && waitMs > 0)
      waitMs = Math.min(waitMs + this.longestStallMs, Math.max(...WAITS_MS));
    return this.fault.hasReaction || nowMs - this.fault.startTimeMs >= waitMs;
  }

  /** Call it in each tick for each connection. */
  addSample(liveness: Liveness): void {
    this.lossTimeMs = Math.max(this.lossTimeMs, liveness.lossTimeMs);
  }

  /**
   * In an overloaded network every connection is silent now and then, and a move only adds load.
   * So after loss, only a standby that receives steadily is worth one.
   */
  allowsMove(nowMs: number, standby: Liveness): boolean {
    return nowMs - this.lossTimeMs >= CALM_DURATION_MS || standby.receivesSteadily();
  }

  /** Whether the next new connection would wait. */
  isDamping(nowMs: number): boolean {
    return nowMs - this.lastFaultTimeMs < CALM_DURATION_MS && !!WAITS_MS[this.reactionLevel.value];
  }

  /** The page has opened a connection or has moved because of the current fault. */
  addReaction(nowMs: number): void {
    if (!this.fault || this.fault.hasReaction) return;
    this.fault.hasReaction = true;
    this.reactionLevel.setValue(nowMs, this.reactionLevel.value + 1);
  }

  /** The next fault is another connection's. */
  handleMove(nowMs: number): void {
    if (this.fault?.hasReaction) this.moveLevel.setValue(nowMs, this.moveLevel.value + 1);
    this.fault = undefined;
  }
}
