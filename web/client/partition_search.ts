import type { GatewayMessage } from "./protocol.js";
import { needsProbe, openSignalingSocket, probeGateway } from "./signaling_socket.js";

const PROBE_TIMEOUT_MS = 4000;
const CANDIDATE_COUNT = 3;
// Between two rounds, the interval is a tenth of the search's age.
const MAX_ROUND_INTERVAL_MS = 30_000;
// A gateway repeats `partitioned` every second.
const REPORT_TIMEOUT_MS = 3000;

/** Returns whether a gateway reaches a relay and a directory majority, if it answers. */
async function probeCluster(url: string, record: string): Promise<boolean | undefined> {
  if (needsProbe(url) && !(await probeGateway(url, PROBE_TIMEOUT_MS))) return undefined;
  const socket = openSignalingSocket(url);
  let timer: number | undefined;
  const answer = await new Promise<string | void>((resolve) => {
    timer = setTimeout(() => resolve(), PROBE_TIMEOUT_MS);
    socket.onopen = () => socket.send(JSON.stringify({ type: "probe", record }));
    socket.onmessage = ({ data }: MessageEvent<string>) => resolve(data);
    socket.onclose = () => resolve();
  });
  clearTimeout(timer);
  socket.close();
  const message = answer ? (JSON.parse(answer) as GatewayMessage) : undefined;
  return message?.type === "probe_result" ? message.reaches_cluster : undefined;
}

/**
 * Looks for a gateway that reaches the cluster while the active one does not. A gateway cannot tell
 * its partition from an outage of the other nodes, in which a move would end the media that works.
 */
export class PartitionSearch {
  private targetUrl?: string;
  private reportTimeMs: number;
  private roundTimeMs = 0;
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
  addReport(nowMs: number, urls: string[], record: string): void {
    this.reportTimeMs = nowMs;
    if (this.isProbing || nowMs < this.roundTimeMs) return;
    this.roundTimeMs = nowMs + Math.min((nowMs - this.startTimeMs) / 10, MAX_ROUND_INTERVAL_MS);
    const otherUrls = urls.filter((url) => url !== this.activeUrl);
    if (otherUrls.every((url) => this.probedUrls.has(url))) this.probedUrls.clear();
    const candidates = otherUrls.filter((url) => !this.probedUrls.has(url));
    if (candidates.length > 0) void this.runRound(candidates.slice(0, CANDIDATE_COUNT), record);
  }

  private async runRound(urls: string[], record: string): Promise<void> {
    // It throws if the page may not connect to the URL.
    const runProbe = (url: string): Promise<boolean | undefined> =>
      probeCluster(url, record).catch(() => undefined);
    this.isProbing = true;
    // The same test on both sides keeps the room from alternating between equal gateways. The
    // active one's comes second, so that an outage that ends between the two causes no move.
    let activeResult: Promise<boolean | undefined> | undefined;
    const comparisons = urls.map(async (url) => {
      this.probedUrls.add(url);
      if ((await runProbe(url)) && (await (activeResult ??= runProbe(this.activeUrl))) === false)
        this.targetUrl ??= url;
    });
    await Promise.all(comparisons);
    this.isProbing = false;
  }
}
