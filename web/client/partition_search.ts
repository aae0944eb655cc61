import { probeCluster } from "./cluster_probe.js";
import type { GatewayMessage } from "./protocol.js";

const CANDIDATE_COUNT = 3;
// Between two rounds, the interval is a tenth of the search's age.
const MAX_ROUND_INTERVAL_MS = 30_000;
// The rooms of a complete call together read its saved roster at this interval.
const ROSTER_READ_INTERVAL_MS = 2000;
// A gateway repeats `partitioned` every second.
const REPORT_TIMEOUT_MS = 3000;

/**
 * Looks for a gateway that reaches the cluster while the active one does not. A gateway cannot tell
 * its partition from an outage of the other nodes, in which a move would end the media that works.
 *
 * A call whose members all hear each other moves only once its saved roster has changed, because
 * some of them may reach no other gateway.
 */
export class PartitionSearch {
  /** Whether another gateway reaches the cluster while the active one does not. */
  hasFoundPartition = false;
  private targetUrl?: string;
  private reportTimeMs: number;
  private roundTimeMs = 0;
  private readTimeMs?: number;
  // The latest gateway that has read the roster.
  private readerUrl?: string;
  private isProbing = false;
  private readonly probedUrls = new Set<string>();

  /** Times are the session's. */
  constructor(
    private readonly activeUrl: string,
    private readonly startTimeMs: number,
  ) {
    this.reportTimeMs = startTimeMs;
  }

  isOngoing(nowMs: number): boolean {
    return nowMs - this.reportTimeMs < REPORT_TIMEOUT_MS;
  }

  /** Returns the gateway to move to, once. If that move fails, the search continues. */
  takeTargetUrl(): string | undefined {
    const { targetUrl } = this;
    this.targetUrl = undefined;
    return targetUrl;
  }

  /** `urls` are all gateways, in the order of preference. */
  addReport(
    nowMs: number,
    report: GatewayMessage & { type: "partitioned" },
    urls: string[],
    record: string,
  ): void {
    this.reportTimeMs = nowMs;
    const { roster_version: rosterVersion, member_count: memberCount = 1 } = report;
    if (this.isProbing) return;
    if (rosterVersion === undefined) {
      if (nowMs < this.roundTimeMs) return;
      this.roundTimeMs = nowMs + Math.min((nowMs - this.startTimeMs) / 10, MAX_ROUND_INTERVAL_MS);
    } else {
      const intervalMs = ROSTER_READ_INTERVAL_MS * memberCount;
      this.readTimeMs ??= nowMs + intervalMs * Math.random();
      if (nowMs < this.readTimeMs) return;
      this.readTimeMs = nowMs + intervalMs;
    }
    void this.runRound(this.selectCandidates(urls), record, rosterVersion);
  }

  private selectCandidates(urls: string[]): string[] {
    const { readerUrl } = this;
    this.readerUrl = undefined;
    if (readerUrl) return [readerUrl];
    const otherUrls = urls.filter((url) => url !== this.activeUrl);
    if (otherUrls.every((url) => this.probedUrls.has(url))) this.probedUrls.clear();
    return otherUrls.filter((url) => !this.probedUrls.has(url)).slice(0, CANDIDATE_COUNT);
  }

  private async runRound(urls: string[], record: string, rosterVersion?: number): Promise<void> {
    this.isProbing = true;
    // The same test on both sides keeps the room from alternating between equal gateways. The
    // active one's comes second, so that an outage that ends between the two causes no move.
    let activeResult: ReturnType<typeof probeCluster> | undefined;
    const comparisons = urls.map(async (url) => {
      this.probedUrls.add(url);
      const result = await probeCluster(url, record, rosterVersion !== undefined);
      if (!result?.reaches_cluster) return;
      if (rosterVersion !== undefined) {
        if (result.roster_version === undefined) return;
        this.readerUrl ??= url;
        if (result.roster_version <= rosterVersion) return;
      }
      activeResult ??= probeCluster(this.activeUrl, record);
      if ((await activeResult)?.reaches_cluster !== false) return;
      this.targetUrl ??= url;
      this.hasFoundPartition = true;
    });
    await Promise.allSettled(comparisons);
    this.isProbing = false;
  }
}
