import type { Liveness } from "./liveness.js";

// Rooms that overload their new gateway must not all return at once.
const MIN_MOVE_INTERVAL_MS = 10_000;
const REQUEST_INTERVAL_MS = 500;

/**
 * Leaves a gateway that reports bad health for a standby that reports good health afterwards. A
 * failure of all relays makes both bad, and then a move would only interrupt the direct media.
 */
export class HealthComparison {
  private requestTimeMs = -Infinity;
  private moveTimeMs = -Infinity;

  /** Call it after each heartbeat. `ask_standby`: send it a heartbeat, which it answers with its health. */
  selectAction(nowMs: number, active: Liveness, standby: Liveness): "none" | "ask_standby" | "move" {
    if (active.health !== "bad" || nowMs - this.moveTimeMs < MIN_MOVE_INTERVAL_MS) return "none";
    const isAnswered =
      this.requestTimeMs >= active.healthStartTimeMs &&
      standby.healthReportTimeMs >= this.requestTimeMs;
    if (isAnswered && standby.health === "good" && standby.hasMedia(nowMs)) {
      this.moveTimeMs = nowMs;
      return "move";
    }
    if (nowMs - this.requestTimeMs < REQUEST_INTERVAL_MS) return "none";
    this.requestTimeMs = nowMs;
    return "ask_standby";
  }
}
