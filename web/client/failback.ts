import { probeCluster } from "./cluster_probe.js";

// Each delay is random, from half to one and a half times its mean, which doubles.
const INITIAL_DELAY_MS = 40_000;
const MAX_DELAY_MS = 600_000;
const MAX_PAUSE_WAIT_MS = 10_000;

/**
 * Returns a room to the gateway that it had to leave first, once that works and has room. The new
 * connection starts with an empty jitter buffer, so the move waits for a pause of the speech.
 */
export class Failback {
  isAnybodySpeaking = false;
  private homeUrl?: string;
  private probeTimeMs = Infinity;
  private delayMs = INITIAL_DELAY_MS;
  // Set while a return waits for a pause.
  private moveDeadlineMs?: number;

  handleDeparture(nowMs: number, url: string): void {
    this.moveDeadlineMs = undefined;
    if (this.homeUrl) return;
    this.homeUrl = url;
    this.scheduleProbe(nowMs);
  }

  /** Call it in each tick in which the room has media. Returns the gateway to move to, once. */
  takeTargetUrl(nowMs: number, activeUrl: string, record: string): string | undefined {
    if (this.homeUrl === activeUrl) this.homeUrl = undefined;
    const { homeUrl, moveDeadlineMs } = this;
    if (!homeUrl) return undefined;
    if (moveDeadlineMs !== undefined && (!this.isAnybodySpeaking || nowMs >= moveDeadlineMs)) {
      this.moveDeadlineMs = undefined;
      return homeUrl;
    }
    if (nowMs < this.probeTimeMs) return undefined;
    this.delayMs = Math.min(2 * this.delayMs, MAX_DELAY_MS);
    this.scheduleProbe(nowMs);
    void probeCluster(homeUrl, record).then((result) => {
      if (result?.reaches_cluster && result.has_room) this.moveDeadlineMs = nowMs + MAX_PAUSE_WAIT_MS;
    });
    return undefined;
  }

  private scheduleProbe(nowMs: number): void {
    this.probeTimeMs = nowMs + this.delayMs * (0.5 + Math.random());
  }
}
