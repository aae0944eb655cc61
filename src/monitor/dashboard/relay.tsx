// The views of one relay, and of the links between two sites.
import type { Links, RelayStatus } from "./api.js";
import { Badge, Panel, Table, Tile } from "./elements.js";
import { VerdictPanel } from "./events.js";
import { formatCompact, formatCount, formatLoss, formatPercent, isLossy } from "./format.js";
import { QueryResult, useQuery } from "./query.js";
import { RelayLink } from "./route.js";

// `selection` is the query of /v1/links.
export function LinkPanel({ selection }: { selection: Record<string, string | undefined> }) {
  const query = useQuery<Links>("links", selection);
  return (
    <Panel title="Links" id="links" subtitle="datagrams in the last 12 s, worst first">
      <QueryResult query={query}>
        {({ links }) => (
          <Table
            headers={["State", "From", "To", "Round trip", "Loss"]}
            emptyText="No relay that answers has such a link."
            rows={links.map((link) => ({
              key: `${link.from} ${link.to}`,
              cells: [
                <Badge state={link.state === "up" && isLossy(link) ? "lossy" : link.state} />,
                <RelayLink name={link.from} />,
                <RelayLink name={link.to} />,
                link.responsive ? `${link.rtt_ms.toFixed(1)} ms` : "unknown",
                link.responsive ? `${formatPercent(link.loss_percent)} (${formatLoss(link)})` : "no answer",
              ],
            }))}
          />
        )}
      </QueryResult>
    </Panel>
  );
}

function RelayCounters({ status }: { status: RelayStatus }) {
  const drops = Object.entries(status.drops).filter(([, count]) => count > 0);
  const hasAllLinks = status.live_neighbor_count === status.neighbor_count;
  return (
    <>
      <div className="tiles">
        <Tile value={status.site} label={status.draining ? "site; the relay is draining" : "site"} />
        <Tile value={formatCount(status.attachment_count)} label="client attachments" />
        <Tile value={`${Math.round(100 * status.utilization)}%`} label="utilization" />
        <Tile value={`${status.live_neighbor_count} / ${status.neighbor_count}`} label="links up"
              state={hasAllLinks ? "" : "unreachable"} />
        <Tile value={formatCompact(status.counters.received_record_count)} label="received since start" />
        <Tile value={formatCompact(status.counters.delivered_record_count)} label="delivered since start" />
      </div>
      <Panel title="Drops" subtitle="packets since start">
        <Table headers={["Reason", "Count"]} emptyText="None."
               rows={drops.map(([key, count]) => ({ key, cells: [key.replaceAll("_", " "), formatCount(count)] }))} />
      </Panel>
    </>
  );
}

export function RelayView({ name }: { name: string }) {
  const query = useQuery<RelayStatus>(`relays/${encodeURIComponent(name)}`);
  return (
    <>
      <QueryResult query={query}>{(status) => <RelayCounters status={status} />}</QueryResult>
      {query.failure?.status !== 404 && <><VerdictPanel relay={name} /><LinkPanel selection={{ relay: name }} /></>}
    </>
  );
}
