import type { Gateway } from "./protocol.js";

// After this time, a gateway or site that has failed has its usual rank again.
const FAILURE_RETENTION_MS = 60_000;

interface Entry {
  url: string;
  /** The URL, until a gateway has named the site. */
  site: string;
}

/** Returns the URL of each site's first gateway, then of each site's second, and so on. */
export function interleaveSites(gateways: Entry[]): string[] {
  const counts = new Map<string, number>();
  return gateways
    .map(({ url, site }) => {
      const rank = counts.get(site) ?? 0;
      counts.set(site, rank + 1);
      return { url, rank };
    })
    .sort((first, second) => first.rank - second.rank)
    .map(({ url }) => url);
}

/**
 * Splits the list of the gateway `name`, which `url` reaches. Prefers its site, in random order, and
 * never gives up TLS.
 */
function rankGateways(
  url: string,
  name: string,
  gateways: Gateway[],
): { current: Entry; others: Entry[] } {
  const scheme = url.startsWith("https:") ? "https:" : "http";
  const current = gateways.find((gateway) => gateway.name === name);
  const currentUrl = current?.url.startsWith(scheme) ? current.url : url;
  const others = gateways
    .filter((gateway) => gateway.url.startsWith(scheme) && gateway.url !== currentUrl)
    .map((gateway) => ({
      ...gateway,
      rank: Math.random() + (gateway.site === current?.site ? 0 : 1),
    }))
    .sort((first, second) => first.rank - second.rank);
  return { current: { url: currentUrl, site: current?.site ?? currentUrl }, others };
}

/**
 * The gateways that a session can use. Those that have failed come last, and so does a site in
 * which two have failed, because a site can have dozens and each silent one costs a timeout.
 */
export class GatewayList {
  // In the order of preference.
  private entries: Entry[];
  private readonly gatewayFailureTimesMs = new Map<string, number>();
  private readonly siteFailureTimesMs = new Map<string, number>();
  // Of the gateways that are full. One without room for a standby may have room for a member.
  private readonly retryTimes = new Map<string, { timeMs: number; wasUrgent: boolean }>();
  private readonly removedUrls = new Set<string>();

  constructor(
    urls: string[],
    private readonly getTimeMs: () => number,
  ) {
    this.entries = urls.map((url) => ({ url, site: url }));
  }

  get size(): number {
    return this.entries.length;
  }

  /** Returns the best first. */
  listUrls(): string[] {
    const minTimeMs = this.getTimeMs() - FAILURE_RETENTION_MS;
    return this.entries
      .map(({ url, site }) => {
        const ownTimeMs = Math.max(this.gatewayFailureTimesMs.get(url) ?? minTimeMs, minTimeMs);
        const timeMs = Math.max(this.siteFailureTimesMs.get(site) ?? minTimeMs, ownTimeMs);
        return { url, ownTimeMs, timeMs };
      })
      .sort((first, second) => first.timeMs - second.timeMs || first.ownTimeMs - second.ownTimeMs)
      .map(({ url }) => url);
  }

  /** Like `listUrls`, without the gateways that have asked for a later retry. */
  listAvailableUrls(isUrgent: boolean): string[] {
    return this.listUrls().filter((url) => {
      const retry = this.retryTimes.get(url);
      return !retry || this.getTimeMs() >= retry.timeMs || (isUrgent && !retry.wasUrgent);
    });
  }

  postponeGateway(url: string, delayMs: number, wasUrgent: boolean): void {
    this.retryTimes.set(url, { timeMs: this.getTimeMs() + delayMs, wasUrgent });
  }

  listUrlsAcrossSites(): string[] {
    return interleaveSites(this.listUrls().map((url) => ({ url, site: this.getSite(url) })));
  }

  getSite(url: string): string {
    return this.entries.find((entry) => entry.url === url)?.site ?? url;
  }

  /** For a gateway that has failed for a reason of its own, such as a drain. */
  demoteGateway(url: string): void {
    this.gatewayFailureTimesMs.set(url, this.getTimeMs());
  }

  demoteSite(url: string): void {
    this.demoteGateway(url);
    this.siteFailureTimesMs.set(this.getSite(url), this.getTimeMs());
  }

  /** For a failure that the gateway's site may share. */
  addFailure(url: string): void {
    const minTimeMs = this.getTimeMs() - FAILURE_RETENTION_MS;
    const isSecondFailure = this.entries.some(
      (other) =>
        other.url !== url &&
        other.site === this.getSite(url) &&
        (this.gatewayFailureTimesMs.get(other.url) ?? minTimeMs) > minTimeMs,
    );
    if (isSecondFailure) this.demoteSite(url);
    else this.demoteGateway(url);
  }

  removeGateway(url: string): void {
    this.removedUrls.add(url);
    this.entries = this.entries.filter((entry) => entry.url !== url);
  }

  /** Learns the sites of the known URLs, and of `url`, which reaches the gateway `name`. */
  adoptSites(url: string, name: string, gateways: Gateway[]): void {
    for (const entry of this.entries) {
      const isMatch = (gateway: Gateway): boolean =>
        entry.url === url ? gateway.name === name : gateway.url === entry.url;
      entry.site = gateways.find(isMatch)?.site ?? entry.site;
    }
  }

  /** Appends the untried gateways in the list of the gateway `name`, which `url` reaches. */
  addGateways(url: string, name: string, gateways: Gateway[]): void {
    const knownUrls = new Set([...this.removedUrls, ...this.entries.map((entry) => entry.url)]);
    const { others } = rankGateways(url, name, gateways);
    this.entries.push(...others.filter((other) => !knownUrls.has(other.url)));
  }

  /**
   * Replaces the list with that of the gateway `name`, which `url` reaches, and returns that
   * gateway's URL.
   */
  adoptGateways(url: string, name: string, gateways: Gateway[]): string {
    const { current, others } = rankGateways(url, name, gateways);
    this.entries = [...others, current];
    return current.url;
  }
}
