import type { Liveness } from "./liveness.js";

// Rooms that overload their new gateway must not all return at once.
const MIN_SLOW_MOVE_INTERVAL_MS = 10_000;
const REQUEST_INTERVAL_MS = 500;
// After an outage of the home uplink, the active gateway gets this long to answer too.
const MIN_ANSWER_AGE_MS = 175;

/**
 * Leaves a gateway that is slow, has no relay or does not hear the page, for a standby that answers
 * a later request and is healthy. A failure of all relays or of the home uplink affects both, and
 * then a move would only add an interruption.
 */
export class HealthComparison {
  private requestTimeMs = -Infinity;
  private slowMoveTimeMs = -Infinity;

  /**
   * Call it after each heartbeat and in each tick. `ask_standby`: send both gateways a heartbeat. The
   * standby answers with its health, and the active one's TCP gets an acknowledgement.
   */
  selectAction(nowMs: number, active: Liveness, standby: Liveness): "none" | "ask_standby" | "move" {
    const isSlow = active.health === "slow" && nowMs - this.slowMoveTimeMs >= MIN_SLOW_MOVE_INTERVAL_MS;
    const isUnhealthy = isSlow || active.health === "no_relay";
    const startTimeMs = isUnhealthy ? active.healthStartTimeMs : active.getDoubtTimeMs(nowMs);
    if (startTimeMs === undefined) return "none";
    const isAsked = this.requestTimeMs >= startTimeMs;
    const isAnswered = isAsked && standby.healthReportTimeMs >= this.requestTimeMs;
    const isDue =
      isUnhealthy || (active.isUnheard(nowMs) && nowMs - standby.healthReportTimeMs >= MIN_ANSWER_AGE_MS);
    if (isAnswered && isDue && standby.health === "good" && standby.hasMedia(nowMs)) {
      if (isSlow) this.slowMoveTimeMs = nowMs;
      return "move";
    }
    if (isAsked && nowMs - this.requestTimeMs < REQUEST_INTERVAL_MS) return "none";
    this.requestTimeMs = nowMs;
    return "ask_standby";
  }
}
