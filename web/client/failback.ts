import { probeCluster } from "./cluster_probe.js";
import type { GatewayList } from "./gateway_list.js";

// Each delay is random, from half to one and a half times its mean, which doubles.
const INITIAL_DELAY_MS = 40_000;
const MAX_DELAY_MS = 600_000;
const MAX_PAUSE_WAIT_MS = 10_000;

/**
 * Returns a room to the gateway that it had to leave first, once that works and has room. From
 * another site, it also returns to the next gateway of that one's site. The new
 * connection starts with an empty jitter buffer, so the move waits for a pause of the speech.
 */
export class Failback {
  isAnybodySpeaking = false;
  private home?: { url: string; site: string; neighborUrl?: string };
  private probeTimeMs = Infinity;
  private delayMs = INITIAL_DELAY_MS;
  // Set while a return waits for a pause.
  private move?: { url: string; deadlineMs: number };

  constructor(private readonly gateways: GatewayList) {}

  handleDeparture(nowMs: number, url: string): void {
    this.move = undefined;
    if (this.home) return;
    this.home = { url, site: this.gateways.getSite(url), neighborUrl: this.gateways.findNeighborUrl(url) };
    this.scheduleProbe(nowMs);
  }

  /** Call it in each tick in which the room has media. Returns the gateway to move to, once. */
  takeTargetUrl(nowMs: number, activeUrl: string, record: string): string | undefined {
    if (this.home?.url === activeUrl) this.home = undefined;
    const { home, move } = this;
    if (!home) return undefined;
    if (move && (!this.isAnybodySpeaking || nowMs >= move.deadlineMs)) {
      this.move = undefined;
      return move.url;
    }
    if (nowMs < this.probeTimeMs) return undefined;
    this.delayMs = Math.min(2 * this.delayMs, MAX_DELAY_MS);
    this.scheduleProbe(nowMs);
    const isAway = this.gateways.getSite(activeUrl) !== home.site;
    void this.probeGateways(nowMs, isAway && home.neighborUrl ? [home.url, home.neighborUrl] : [home.url], record);
    return undefined;
  }

  private async probeGateways(nowMs: number, urls: string[], record: string): Promise<void> {
    for (const url of urls) {
      const result = await probeCluster(url, record);
      if (!result?.reaches_cluster || !result.has_room) continue;
      this.move = { url, deadlineMs: nowMs + MAX_PAUSE_WAIT_MS };
      return;
    }
  }

  private scheduleProbe(nowMs: number): void {
    this.probeTimeMs = nowMs + this.delayMs * (0.5 + Math.random());
  }
}
