// The whole cluster: one cell per relay, and one per ordered pair of sites.
import type { Event, Health, SiteLink, Sites, Verdicts } from "./api.js";
import { Cell, CellGrid, type CellProperties } from "./cell_grid.js";
import { groupItems, sumValues } from "./collections.js";
import { Panel, Tile } from "./elements.js";
import { type EventRow, EventTable, NO_VERDICT_TEXT } from "./events.js";
import { formatCompact, formatCount, formatLoss, formatPercent, formatQuantity } from "./format.js";
import { countReadyNodes, HealthBanner } from "./health.js";
import { combineQueries, type Query, QueryResult, useQuery } from "./query.js";
import { Link } from "./route.js";

const MAX_VERDICT_ROW_COUNT = 8;
// The most that the monitor returns. Those of relays and their links come first.
const MAX_VERDICT_COUNT = 10000;

type CellData = Omit<CellProperties, "isTabStop">;

function RatioTile({ label, count, totalCount }: { label: string; count: number; totalCount: number }) {
  const value = `${formatCount(count)} / ${formatCount(totalCount)}`;
  return <Tile value={value} label={label} state={count < totalCount ? "unreachable" : ""} />;
}

function Tiles({ health, summary }: { health: Health; summary: Sites }) {
  const relays = summary.sites.flatMap((site) => site.relays);
  const answeringCount = relays.filter(({ state }) => state === "up" || state === "draining").length;
  const { shards, verdict_counts: { loss: lossCount = 0 } } = health;
  const [directories, gateways] = [countReadyNodes(health, "directory"), countReadyNodes(health, "gateway")];
  // These figures leave out the relays that do not answer.
  const isPartial = answeringCount < relays.length;
  return (
    <div className="tiles">
      <RatioTile label="relays reachable" count={answeringCount} totalCount={relays.length} />
      <RatioTile label="shards accept joins" count={shards.available_count}
                 totalCount={shards.available_count + shards.blocked_count + shards.unknown_count} />
      <RatioTile label="directory nodes ready" count={directories.readyCount} totalCount={directories.count} />
      <RatioTile label="gateways ready" count={gateways.readyCount} totalCount={gateways.count} />
      <Tile isPartial={isPartial} value={formatCount(lossCount)} label="lossy relays and links"
            state={lossCount ? "loss" : ""} />
      <Tile isPartial={isPartial} value={formatCount(health.home_link_verdict_count)} label="home-link verdicts" />
      <Tile isPartial={isPartial} value={formatCompact(sumValues(relays.map((relay) => relay.attachment_count)))}
            label="client attachments" />
      <Tile isPartial={isPartial} value={formatCompact(sumValues(relays.map((relay) => relay.packets_per_s)))}
            label="packets per second" />
    </div>
  );
}

function RelayPanel({ summary: { sites }, verdicts }: { summary: Sites; verdicts: Event[] }) {
  const relayVerdicts = groupItems(verdicts, ({ hop }) =>
    hop.type === "relay" || (hop.type === "all_relay_links" && "relay" in hop) ? hop.relay : "");
  const peakRate = Math.max(1, ...sites.flatMap((site) => site.relays.map((relay) => relay.packets_per_s)));
  const rows = sites.map((site) => site.relays.map(({ name, state, packets_per_s: rate }): CellData => {
    const kinds = relayVerdicts.get(name)?.map(({ kind }) => kind) ?? [];
    const isAnswering = state === "up" || state === "draining";
    const shownState = !isAnswering ? state : kinds.includes("loss") ? "loss" : (kinds[0] ?? state);
    const label = `${name}: ${shownState}${isAnswering ? `, ${formatCount(rate)} packets/s` : ""}`;
    return { route: { view: "relay", name }, state: shownState, load: rate / peakRate, label };
  }));
  return (
    <Panel title="Relays" id="relays" subtitle="one cell per relay, and each site’s packets per second">
      <CellGrid className="sites" labels={rows.flat().map(({ label }) => label)} legend={[
        ["up", "healthy, brighter is busier"], ["loss", "dropping"], ["slow", "slow"],
        ["draining", "draining"], ["unreachable", "unreachable"], ["unknown", "no recent data"],
      ]}>
        <tbody>
          {sites.map((site, siteIndex) => (
            <tr key={site.name}>
              <th scope="row">{site.name}</th>
              <td className="relays">
                {rows[siteIndex]?.map((cell, index) => (
                  <Cell key={cell.route.name} {...cell} isTabStop={siteIndex + index === 0} />
                ))}
              </td>
              <td>{formatCompact(sumValues(site.relays.map((relay) => relay.packets_per_s)))}</td>
            </tr>
          ))}
        </tbody>
      </CellGrid>
    </Panel>
  );
}

// Links from a relay that does not answer are that relay's problem, and color no cell.
function describeSiteLink(total: SiteLink | undefined, lossyCount: number) {
  if (!total || total.unknown_count === total.link_count) {
    return { state: "unknown", text: "no link with recent data" };
  }
  const counts: [state: string, adjective: string, count: number][] = [
    ["loss", "lossy", lossyCount], ["down", "down", total.down_count], ["avoided", "avoided", total.avoided_count],
  ];
  const faults = counts.filter(([, , count]) => count > 0);
  const parts = [formatQuantity(total.link_count, "link"), ...faults.map(([, adjective, count]) => `${count} ${adjective}`)];
  if (total.unknown_count > 0) parts.push(`${total.unknown_count} without recent data`);
  if (total.sent > 0) {
    const scope = total.down_count + total.unknown_count > 0 ? " on those that answer" : "";
    parts.push(`${formatLoss(total)} (${formatPercent(total.loss_percent)})${scope}`);
  }
  return { state: faults[0]?.[0] ?? "up", count: faults[0]?.[2], text: parts.join(", ") };
}

function MatrixPanel({ summary: { sites, site_links: siteLinks }, verdicts, siteOfRelay }: {
  summary: Sites;
  verdicts: Event[];
  siteOfRelay: Map<string, string>;
}) {
  const totals = new Map(siteLinks.map((link) => [`${link.from_site} ${link.to_site}`, link]));
  const lossyLinks = groupItems(verdicts, ({ kind, hop }) =>
    kind === "loss" && hop.type === "relay_link" ? `${siteOfRelay.get(hop.from)} ${siteOfRelay.get(hop.to)}` : "");
  const peakCount = Math.max(1, ...siteLinks.map((link) => link.sent));
  const rows = sites.map(({ name: from, relays }) => sites.map(({ name: to }): CellData => {
    const total = totals.get(`${from} ${to}`);
    const { text, ...cell } = from === to && relays.length === 1
      ? { state: "none", text: "a site with one relay has no links" }
      : describeSiteLink(total, lossyLinks.get(`${from} ${to}`)?.length ?? 0);
    const load = (total?.sent ?? 0) / peakCount;
    return { ...cell, route: { view: "links", from, to }, load, label: `${from} → ${to}: ${text}` };
  }));
  return (
    <Panel title="Links between sites" id="matrix" subtitle="from row to column">
      <CellGrid className={sites.length > 8 ? "matrix dense" : "matrix"} labels={rows.flat().map(({ label }) => label)}
                legend={[["up", "healthy"], ["loss", "lossy"], ["down", "down"], ["avoided", "avoided"],
                         ["unknown", "no recent data"]]}>
        <thead><tr><td />{sites.map(({ name }) => <th key={name} scope="col"><span>{name}</span></th>)}</tr></thead>
        <tbody>
          {sites.map(({ name }, siteIndex) => (
            <tr key={name}>
              <th scope="row">{name}</th>
              {rows[siteIndex]?.map((cell, index) => (
                <td key={cell.route.to}><Cell {...cell} isTabStop={siteIndex + index === 0} /></td>
              ))}
            </tr>
          ))}
        </tbody>
      </CellGrid>
    </Panel>
  );
}

// Replaces the verdicts of a site's unreachable relays with one row, so they hide no other verdict.
function groupOutages(verdicts: Event[], siteOfRelay: Map<string, string>): EventRow[] {
  let index = 0;
  const groups = groupItems(verdicts, ({ kind, hop }) =>
    kind === "unreachable" && hop.type === "relay" ? (siteOfRelay.get(hop.relay) ?? "") : `#${index++}`);
  return [...groups].map(([site, group]) => {
    if (group.length === 1) return group[0];
    const calls = new Map(group.flatMap((event) => event.calls).map((call) => [call.call_id, call]));
    return { ...group[0], error: "", calls: [...calls.values()], summary: `${group.length} relays of ${site}` };
  });
}

// Raises each count of `counts` to that of `shownCounts`.
function raiseCounts(counts: Record<string, number>, shownCounts: [state: string, count: number][]) {
  const raisedCounts = shownCounts.map(([state, count]): [string, number] => [state, Math.max(count, counts[state] ?? 0)]);
  return { ...counts, ...Object.fromEntries(raisedCounts) };
}

function countStates<Item>(items: Item[], getState: (item: Item) => string): [state: string, count: number][] {
  return [...groupItems(items, getState)].map(([state, group]) => [state, group.length]);
}

// The cells come from other requests than `health`, so the banner adds the faults that they show.
function addShownFaults(health: Health, { sites, site_links: links }: Sites, { verdicts }: Verdicts): Health {
  const faultyRelays = sites.flatMap((site) => site.relays).filter(({ state }) => state !== "up");
  const sumLinks = (getCount: (link: SiteLink) => number) => sumValues(links.map(getCount));
  return {
    ...health,
    relay_counts: raiseCounts(health.relay_counts, countStates(faultyRelays, ({ state }) => state)),
    link_counts: raiseCounts(health.link_counts, [
      ["down", sumLinks((link) => link.down_count)], ["avoided", sumLinks((link) => link.avoided_count)],
      ["unknown", sumLinks((link) => link.unknown_count)],
    ]),
    verdict_counts: raiseCounts(health.verdict_counts,
      countStates(verdicts.filter(({ hop }) => !("member" in hop)), ({ kind }) => kind)),
  };
}

export function Overview({ healthQuery }: { healthQuery: Query<Health> }) {
  // The first rows of home links suffice, but every verdict of the overlay colors a cell.
  const overlayCount = sumValues(Object.values(healthQuery.data?.verdict_counts ?? {}));
  const limit = overlayCount < 1000 ? 2000 : MAX_VERDICT_COUNT;
  const query = combineQueries(healthQuery,
    combineQueries(useQuery<Sites>("sites"), useQuery<Verdicts>("verdicts", { limit })));
  const bannerQuery = query.data ? { ...healthQuery, data: addShownFaults(query.data[0], ...query.data[1]) } : healthQuery;
  const panels = (
    <QueryResult query={query}>
      {([health, [summary, { verdicts, total_count: verdictCount }]]) => {
        const siteOfRelay = new Map(summary.sites.flatMap((site) => site.relays.map(({ name }) => [name, site.name])));
        const rows = groupOutages(verdicts, siteOfRelay).slice(0, MAX_VERDICT_ROW_COUNT);
        return (
          <>
            <Tiles health={health} summary={summary} />
            <Panel title="Verdicts" id="verdicts" subtitle="from each hop’s own counters">
              <EventTable events={rows} emptyText={NO_VERDICT_TEXT} />
              {verdictCount > rows.length && (
                <p><Link to={{ view: "verdicts" }}>All {formatCount(verdictCount)} verdicts</Link></p>
              )}
            </Panel>
            <div className="columns">
              <RelayPanel summary={summary} verdicts={verdicts} />
              <MatrixPanel summary={summary} verdicts={verdicts} siteOfRelay={siteOfRelay} />
            </div>
          </>
        );
      }}
    </QueryResult>
  );
  return <><HealthBanner query={bannerQuery} />{panels}</>;
}
