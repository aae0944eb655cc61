import type { Gateway } from "./protocol.js";

// After this time, a gateway or site that has failed has its usual rank again.
const FAILURE_RETENTION_MS = 60_000;

interface Entry {
  /** With `#` and the gateway's name, if others have the same URL. */
  url: string;
  /** The URL, until a gateway has named the site. */
  site: string;
  machine?: number;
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

/** Identifies the gateways that fail together with `entry`. */
function getMachineKey({ url, site, machine }: Entry): string {
  return machine === undefined ? url : `${site}/${machine}`;
}

/**
 * Converts the list of the gateway `name`, which `url` reaches, and keeps its order within that
 * gateway's site and outside it. It never gives up TLS.
 */
function convertGateways(
  url: string,
  name: string,
  gateways: Gateway[],
): { current: Entry; entries: Entry[] } {
  const scheme = url.startsWith("https:") ? "https:" : "http";
  const entries: Entry[] = [];
  let current: Entry = { url, site: url };
  for (const gateway of gateways) {
    const isShared = gateways.some((other) => other !== gateway && other.url === gateway.url);
    const entry = { ...gateway, url: isShared ? `${gateway.url}#${gateway.name}` : gateway.url };
    const isUsable = gateway.url.startsWith(scheme);
    if (gateway.name === name) current = isUsable ? entry : Object.assign(entry, { url });
    if (isUsable || entry === current) entries.push(entry);
  }
  const rankSite = ({ site }: Entry): number => (site === current.site ? 0 : 1);
  entries.sort((first, second) => rankSite(first) - rankSite(second));
  return { current, entries };
}

/**
 * The gateways that a session can use. Those that have failed come last, and so does a machine or
 * site on which two have failed, because it can have dozens and each silent one costs a delay.
 */
export class GatewayList {
  // In the order of preference.
  private entries: Entry[];
  private readonly gatewayFailureTimesMs = new Map<string, number>();
  // By site, and by the key of a machine.
  private readonly groupFailureTimesMs = new Map<string, number>();
  // By site, of its latest failure that it may share.
  private readonly siteDoubtTimesMs = new Map<string, number>();
  // As the active gateway has named them.
  private standbySites: string[] = [];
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
      .map((entry) => {
        const { url, site } = entry;
        const ownTimeMs = Math.max(this.gatewayFailureTimesMs.get(url) ?? minTimeMs, minTimeMs);
        const timeMs = Math.max(
          ownTimeMs,
          this.groupFailureTimesMs.get(site) ?? minTimeMs,
          this.groupFailureTimesMs.get(getMachineKey(entry)) ?? minTimeMs,
        );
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

  /** Returns the best of `urls` in the first standby site without a recent failure, if any. */
  findRemoteStandbyUrl(urls: string[]): string | undefined {
    const hasFailed = (timesMs: Map<string, number>, key: string): boolean =>
      (timesMs.get(key) ?? -Infinity) > this.getTimeMs() - FAILURE_RETENTION_MS;
    return this.standbySites
      .filter((site) => !hasFailed(this.siteDoubtTimesMs, site))
      .flatMap((site) => urls.filter((url) => this.getSite(url) === site))
      .find((url) => !hasFailed(this.gatewayFailureTimesMs, url));
  }

  /**
   * Returns the best gateway of a better kind than `standbyUrl`, if there is one. The kinds are a
   * standby site, another machine of the active gateway's site, that gateway's machine, and the rest.
   */
  findBetterStandbyUrl(activeUrl: string, standbyUrl: string): string | undefined {
    const active = this.getEntry(activeUrl);
    const rankKind = (url: string): number => {
      const entry = this.getEntry(url);
      if (this.standbySites.includes(entry.site)) return 0;
      return entry.site !== active.site ? 3 : getMachineKey(entry) !== getMachineKey(active) ? 1 : 2;
    };
    return this.listUrls().find((url) => url !== activeUrl && rankKind(url) < rankKind(standbyUrl));
  }

  /** Returns the best other gateway in the site of `url`, if there is one. */
  findNeighborUrl(url: string): string | undefined {
    return this.listUrls().find((other) => other !== url && this.isSameSite(other, url));
  }

  isSameSite(firstUrl: string, secondUrl: string): boolean {
    return this.getSite(firstUrl) === this.getSite(secondUrl);
  }

  /**
   * Moves the best gateway of another site up to the third position, so that a race between the
   * first few outlasts the loss of a site.
   */
  promoteOtherSite(urls: string[]): void {
    const index = urls.findIndex((url) => !this.isSameSite(url, urls[0] ?? url));
    if (index > 2) urls.splice(2, 0, ...urls.splice(index, 1));
  }

  listUrlsAcrossSites(): string[] {
    return interleaveSites(this.listUrls().map((url) => this.getEntry(url)));
  }

  getSite(url: string): string {
    return this.getEntry(url).site;
  }

  /** Whether a standby on `machine` fails together with `activeUrl`, and the site has a better one. */
  isAvoidableMachine(activeUrl: string, machine?: number): boolean {
    const active = this.getEntry(activeUrl);
    const best = this.getEntry(this.listUrls()[0] ?? activeUrl);
    return machine === active.machine && best.site === active.site && best.machine !== machine;
  }

  /** For a gateway that has failed for a reason of its own, such as a drain. */
  demoteGateway(url: string): void {
    this.gatewayFailureTimesMs.set(url, this.getTimeMs());
  }

  demoteSite(url: string): void {
    this.demoteGateway(url);
    for (const timesMs of [this.groupFailureTimesMs, this.siteDoubtTimesMs])
      timesMs.set(this.getSite(url), this.getTimeMs());
  }

  /** For a failure that the gateway's site may share. */
  addFailure(url: string): void {
    const minTimeMs = this.getTimeMs() - FAILURE_RETENTION_MS;
    const entry = this.getEntry(url);
    const failedEntries = this.entries.filter(
      (other) =>
        other.url !== url &&
        other.site === entry.site &&
        (this.gatewayFailureTimesMs.get(other.url) ?? minTimeMs) > minTimeMs,
    );
    const machineKey = getMachineKey(entry);
    this.demoteGateway(url);
    this.siteDoubtTimesMs.set(entry.site, this.getTimeMs());
    if (failedEntries.some((other) => getMachineKey(other) !== machineKey)) this.demoteSite(url);
    else if (failedEntries.length > 0) this.groupFailureTimesMs.set(machineKey, this.getTimeMs());
  }

  /** Gives the gateways in the site of `url` their usual rank, unless they failed within `ageMs`. */
  forgetFailures(url: string, ageMs: number): void {
    const site = this.getSite(url);
    const keys = this.entries
      .filter((entry) => entry.site === site)
      .flatMap((entry) => [entry.url, getMachineKey(entry)]);
    for (const timesMs of [this.gatewayFailureTimesMs, this.groupFailureTimesMs]) {
      for (const key of [site, ...keys])
        if ((timesMs.get(key) ?? Infinity) <= this.getTimeMs() - ageMs) timesMs.delete(key);
    }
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
    const { current, entries } = convertGateways(url, name, gateways);
    this.entries.push(...entries.filter((other) => other !== current && !knownUrls.has(other.url)));
  }

  /** Puts the site of the gateway `name`, which `url` reaches, first, in the order of its list. */
  followRedirect(url: string, name: string, gateways: Gateway[]): void {
    const { current, entries } = convertGateways(url, name, gateways);
    // The page may be unable to reach the gateways' own URLs.
    if (!current.url.includes("#")) current.url = url;
    const siteEntries = entries.filter(
      (entry) => entry.site === current.site && !this.removedUrls.has(entry.url),
    );
    const isOther = (entry: Entry): boolean => siteEntries.every((own) => own.url !== entry.url);
    this.entries = [...siteEntries, ...this.entries.filter(isOther)];
  }

  /**
   * Replaces the list with that of the gateway `name`, which `url` reaches, and returns that
   * gateway's URL. The other machines of its site come first.
   */
  adoptGateways(url: string, name: string, gateways: Gateway[], standbySites: string[] = []): string {
    this.standbySites = standbySites;
    const { current, entries } = convertGateways(url, name, gateways);
    const rankEntry = (entry: Entry): number =>
      entry.site !== current.site ? 2 : Number(getMachineKey(entry) === getMachineKey(current));
    const others = entries.filter((entry) => entry.url !== current.url);
    this.entries = [...others.sort((first, second) => rankEntry(first) - rankEntry(second)), current];
    return current.url;
  }

  getEntry(url: string): Entry {
    return this.entries.find((entry) => entry.url === url) ?? { url, site: url };
  }
}
