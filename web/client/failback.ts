import { probeCluster } from "./cluster_probe.js";

// Each delay is random, from half to one and a half times its mean, which doubles.
const INITIAL_DELAY_MS = 40_000;
const MAX_DELAY_MS = 600_000;
const MAX_PAUSE_WAIT_MS = 10_000;

interface Location {
  url: string;
  site: string;
}

/**
 * Returns a room to the gateway that it had to leave first, once that works and has room. A move
 * interrupts the media for about 0.1 s, so the room returns only from another site or from a
 * gateway that admits no join, and in a pause of the speech if there is one.
 */
export class Failback {
  isAnybodySpeaking = false;
  private home?: Location;
  private probeTimeMs = Infinity;
  private delayMs = INITIAL_DELAY_MS;
  // Set while a return waits for a pause.
  private moveDeadlineMs?: number;

  handleDeparture(nowMs: number, gateway: Location): void {
    this.moveDeadlineMs = undefined;
    if (this.home) return;
    this.home = gateway;
    this.scheduleProbe(nowMs);
  }

  /** Call it in each tick in which the room has media. Returns the gateway to move to, once. */
  takeTargetUrl(nowMs: number, active: Location, record: string): string | undefined {
    if (this.home?.url === active.url) this.home = undefined;
    const { home, moveDeadlineMs } = this;
    if (!home) return undefined;
    if (moveDeadlineMs !== undefined && (!this.isAnybodySpeaking || nowMs >= moveDeadlineMs)) {
      this.moveDeadlineMs = undefined;
      return home.url;
    }
    if (nowMs < this.probeTimeMs) return undefined;
    this.delayMs = Math.min(2 * this.delayMs, MAX_DELAY_MS);
    this.scheduleProbe(nowMs);
    void this.compareGateways(nowMs, home, active, record);
    return undefined;
  }

  private async compareGateways(
    nowMs: number,
    home: Location,
    active: Location,
    record: string,
  ): Promise<void> {
    if (home.site === active.site && (await probeCluster(active.url, record))?.has_room !== false)
      return;
    const result = await probeCluster(home.url, record);
    if (result?.reaches_cluster && result.has_room) this.moveDeadlineMs = nowMs + MAX_PAUSE_WAIT_MS;
  }

  private scheduleProbe(nowMs: number): void {
    this.probeTimeMs = nowMs + this.delayMs * (0.5 + Math.random());
  }
}
