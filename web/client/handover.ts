import type { GatewayConnection } from "./gateway_connection.js";

// Each exceeds a round trip: the wait for `handover_ready`, and the new gateway's 2 s after `resume`.
const ANSWER_TIMEOUT_MS = 1000;
const PREDECESSOR_LIFETIME_MS = 2500;

/**
 * A move to the standby that loses no packet. The previous connection, the predecessor, sends until
 * the new gateway has resumed the member, and receives each track until that gateway starts it.
 */
export class Handover {
  predecessor?: GatewayConnection;
  // Absent unless the active gateway has been asked.
  private answerDeadlineMs?: number;
  private endTimeMs = 0;

  /** Call it in each tick of a planned move. Returns false if that must do without a handover. */
  requestHandover(nowMs: number, active: GatewayConnection, standby: GatewayConnection): boolean {
    if (this.answerDeadlineMs !== undefined) return nowMs < this.answerDeadlineMs;
    if (this.predecessor || !standby.isNegotiated()) return true;
    this.answerDeadlineMs = nowMs + ANSWER_TIMEOUT_MS;
    return active.sendMessage({ type: "hand_over" });
  }

  handleRefusal(): void {
    this.answerDeadlineMs &&= -Infinity;
  }

  /** Returns whether a request was pending, and ends it. */
  takeRequest(): boolean {
    const wasPending = this.answerDeadlineMs !== undefined;
    this.answerDeadlineMs = undefined;
    return wasPending;
  }

  setPredecessor(nowMs: number, connection: GatewayConnection): void {
    this.predecessor = connection;
    this.endTimeMs = nowMs + PREDECESSOR_LIFETIME_MS;
  }

  handleTick(nowMs: number): void {
    if (nowMs >= this.endTimeMs) this.closePredecessor();
  }

  closePredecessor(): void {
    this.predecessor?.close();
    this.predecessor = undefined;
  }
}
