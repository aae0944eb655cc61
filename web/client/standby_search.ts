import { probeCluster } from "./cluster_probe.js";
import type { GatewayList } from "./gateway_list.js";

// The delay is also at least half of the search's age, and its second half is random.
const MIN_PROBE_DELAY_MS = 2000;
// A probe costs a running gateway a connection, and that gateway may be full.
const MIN_DELAY_AFTER_ANSWER_MS = 40_000;

/**
 * Probes the gateways that would be a better standby than the one that a failure has left. A distant
 * standby makes the next failover slow, and one in the own site does not outlast the site.
 */
export class StandbySearch {
  // Since when the standby has not been of the best kind.
  private startTimeMs?: number;
  private probeTimeMs = 0;
  private isProbing = false;
  private result?: { url: string; hasAnswered: boolean; isUsable: boolean };

  constructor(private readonly gateways: GatewayList) {}

  /** Call it in each tick in which both connections work. Returns a better gateway that answers. */
  takeBetterUrl(nowMs: number, activeUrl: string, standbyUrl: string, record: string): string | undefined {
    const { result } = this;
    if (result) {
      this.result = undefined;
      this.isProbing = false;
      this.scheduleProbe(nowMs, result.hasAnswered ? MIN_DELAY_AFTER_ANSWER_MS : MIN_PROBE_DELAY_MS);
      if (result.isUsable) return result.url;
      this.gateways.demoteGateway(result.url);
    }
    if (this.isProbing || nowMs < this.probeTimeMs) return undefined;
    const url = this.gateways.findBetterStandbyUrl(activeUrl, standbyUrl);
    if (url && this.startTimeMs !== undefined) {
      this.isProbing = true;
      void probeCluster(url, record).then((answer) => {
        // A failover needs no directory.
        this.result = { url, hasAnswered: answer !== undefined, isUsable: !!answer?.has_room };
      });
    }
    this.startTimeMs = url ? (this.startTimeMs ?? nowMs) : undefined;
    this.scheduleProbe(nowMs, MIN_PROBE_DELAY_MS);
    return undefined;
  }

  /** The gateways seem to be overloaded. */
  postponeProbe(nowMs: number): void {
    this.scheduleProbe(nowMs, MIN_DELAY_AFTER_ANSWER_MS);
  }

  private scheduleProbe(nowMs: number, minDelayMs: number): void {
    const delayMs = Math.max(minDelayMs, (nowMs - (this.startTimeMs ?? nowMs)) / 2);
    this.probeTimeMs = nowMs + (delayMs * (1 + Math.random())) / 2;
  }
}
