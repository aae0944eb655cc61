import { probeCluster } from "./cluster_probe.js";

// Each delay is random, from half to one and a half times its mean, which doubles.
const INITIAL_DELAY_MS = 40_000;
const MAX_DELAY_MS = 600_000;

/**
 * Returns a room to the gateway that it had to leave first, once that works and has room. The
 * survivors of a failure thus regain their reserve, one room at a time.
 */
export class Failback {
  private homeUrl?: string;
  private probeTimeMs = Infinity;
  private delayMs = INITIAL_DELAY_MS;
  private isHomeReady = false;

  handleDeparture(nowMs: number, url: string): void {
    if (this.homeUrl !== undefined) return;
    this.homeUrl = url;
    this.scheduleProbe(nowMs);
  }

  /** Call it in each tick in which the room has media. Returns the gateway to move to, once. */
  takeTargetUrl(nowMs: number, activeUrl: string, record: string): string | undefined {
    if (this.homeUrl === activeUrl) this.homeUrl = undefined;
    const { homeUrl, isHomeReady } = this;
    this.isHomeReady = false;
    if (homeUrl === undefined || isHomeReady) return homeUrl;
    if (nowMs < this.probeTimeMs) return undefined;
    this.delayMs = Math.min(2 * this.delayMs, MAX_DELAY_MS);
    this.scheduleProbe(nowMs);
    void probeCluster(homeUrl, record).then((result) => {
      this.isHomeReady = Boolean(result?.reaches_cluster && result.has_room);
    });
    return undefined;
  }

  private scheduleProbe(nowMs: number): void {
    this.probeTimeMs = nowMs + this.delayMs * (0.5 + Math.random());
  }
}
