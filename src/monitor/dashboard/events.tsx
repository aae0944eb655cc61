// The tables of verdicts and of the history.
import type { Event, History, Hop, Verdicts } from "./api.js";
import {
  Badge, CursorPager, Notice, OffsetPager, PAGE_SIZE, Panel, Table, useOffset,
} from "./elements.js";
import { formatCount, formatDuration, formatLoss, formatPercent, formatQuantity } from "./format.js";
import { QueryResult, useQuery } from "./query.js";
import { CallLink, GatewayLink, RelayLink, useRoute } from "./route.js";
import { Time, TimeRangeForm } from "./time.js";

const MAX_LISTED_CALL_COUNT = 3;
const MAX_LISTED_GAP_COUNT = 5;

// `summary` replaces the hop in a row that stands for several events.
export type EventRow = Event & { summary?: string };

function HopName({ hop }: { hop: Hop }) {
  if (hop.type === "unknown" || hop.type === "directory") return <>{hop.type}</>;
  if (hop.type === "relay_link") {
    return <>link <RelayLink name={hop.from} /> → <RelayLink name={hop.to} /></>;
  }
  if (hop.type === "gateway_link") {
    const [from, to] = [hop.from, hop.to].map((name) => (name === hop.gateway ? <GatewayLink name={name} /> : <RelayLink name={name} />));
    return <>link {from} → {to}</>;
  }
  const node = "gateway" in hop ? <GatewayLink name={hop.gateway} /> : <RelayLink name={hop.relay} />;
  if (hop.type === "relay" || hop.type === "gateway") return <>{hop.type} {node}</>;
  if (hop.type === "all_home_links") return <>all home links of gateway {node}</>;
  if (hop.type === "all_relay_links") return <>{"gateway" in hop ? "all relay links of gateway" : "all links of relay"} {node}</>;
  const client = <bdi>{hop.identity ?? `member ${hop.member}`}</bdi>;
  if (hop.type === "uplink") return <>uplink {client} → {node}</>;
  return <>{hop.type === "client_queue" ? "queue" : "downlink"} {node} → {client}</>;
}

function Evidence({ event }: { event: Event }) {
  const { evidence, flow, flows, recent, backup_relay: backupRelay } = event;
  const packets = formatQuantity(event.packet_count ?? 0, "packet");
  if (event.shards) return <>{formatQuantity(event.shards.length, "shard")} had no majority · {event.cause}</>;
  if (backupRelay === null) return <>{packets} had no route</>;
  if (backupRelay && !event.packet_count) return <>a sender moved to <RelayLink name={backupRelay} /></>;
  if (backupRelay) return <>{packets} went to <RelayLink name={backupRelay} /></>;
  if (event.kind === "slow") return <>delays of up to {formatCount(event.delay_ms ?? 0)} ms</>;
  if (!evidence) return <>{event.error || "no answer"}</>;
  const parts = [`${formatLoss(evidence)} in ${evidence.window_s} s`];
  if (evidence.residual) parts.push(`${formatPercent(evidence.residual.loss_percent)} after repair`);
  if (recent) parts.push(`${formatPercent(recent.loss_percent)} in the last ${recent.window_s} s`);
  const { uplink_queue_ms: uplinkDelay, downlink_queue_ms: downlinkDelay = 0 } = evidence;
  if (uplinkDelay !== undefined) {
    parts.push(`delayed by ${formatCount(uplinkDelay)} ms in the uplink and ${formatCount(downlinkDelay)} ms in the downlink`);
  }
  for (const [reason, count] of Object.entries(evidence.drops ?? {})) {
    parts.push(`${reason.replaceAll("_", " ")} ${formatCount(count)}`);
  }
  if (evidence.worst_stream) {
    parts.push(`worst stream ${formatPercent(evidence.worst_stream.loss_percent)}`);
  }
  if (flows) parts.push(`${formatPercent(event.loss_percent ?? 0)} in the worst 12 s`);
  if (event.report?.video_outage_s) parts.push(`${formatCount(event.report.video_outage_s)} s without video`);
  return (
    <>
      {parts.join(" · ")}
      {flow && (
        <>
          {" · "}<bdi>{flow.sender_identity ?? `member ${flow.sender}`}</bdi>
          {" to "}<bdi>{flow.receiver_identity ?? `member ${flow.receiver}`}</bdi>
          {flows && flows.length > 1 && `, the worst of ${flows.length} flows`}
        </>
      )}
    </>
  );
}

function CallNames({ calls }: { calls: Event["calls"] }) {
  const [isExpanded, setIsExpanded] = React.useState(false);
  const hiddenCount = calls.length - MAX_LISTED_CALL_COUNT;
  const listedCalls = isExpanded ? calls : calls.slice(0, MAX_LISTED_CALL_COUNT);
  return (
    <>
      {listedCalls.map(({ call_id: id, call_name: name }, index) => (
        <React.Fragment key={id}>{index > 0 && ", "}{name ? <CallLink name={name} /> : id}</React.Fragment>
      ))}
      {hiddenCount > 0 && (
        <button className="inline" aria-expanded={isExpanded} onClick={() => setIsExpanded(!isExpanded)}>
          {isExpanded ? "fewer" : `+${formatCount(hiddenCount)} more`}
        </button>
      )}
    </>
  );
}

export function EventTable({ events, emptyText }: { events: EventRow[]; emptyText: string }) {
  // Times and counts change between answers, so a key is the hop and its number of occurrences.
  const occurrenceCounts = new Map<string, number>();
  const rows = events.map((event) => {
    const subject = JSON.stringify([event.kind, event.summary ?? { ...event.hop, identity: null }]);
    const occurrenceCount = (occurrenceCounts.get(subject) ?? 0) + 1;
    occurrenceCounts.set(subject, occurrenceCount);
    return {
      key: `${subject}${occurrenceCount}`,
      cells: [
        <Badge state={event.kind} />,
        event.summary ?? <HopName hop={event.hop} />,
        event.loss_percent !== undefined && formatPercent(event.loss_percent),
        <><Evidence event={event} />{event.failure && ` · failure ${event.failure}`}</>,
        <Time seconds={event.started_at} />,
        formatDuration(event.last_seen_at - event.started_at),
        <CallNames calls={event.calls} />,
      ],
    };
  });
  const headers = ["Kind", "Hop", "Loss", "Evidence", "Started", "For", "Calls"];
  return <Table headers={headers} rows={rows} emptyText={emptyText} />;
}

export const NO_VERDICT_TEXT = "No node that answers reports loss, delay or silence.";

// The active verdicts of the cluster, or of one relay or gateway and its links.
export function VerdictPanel({ relay, gateway }: { relay?: string; gateway?: string }) {
  const query = useQuery<Verdicts>("verdicts", { relay, gateway, limit: PAGE_SIZE, offset: useOffset() });
  return (
    <Panel title="Verdicts" id="verdicts" subtitle="nodes and their links first, then home links">
      <QueryResult query={query}>
        {({ verdicts, matching_count: matchingCount, omitted_count: omittedCount }) => (
          <>
            {omittedCount > 0 && (
              <Notice>The monitor has not read the cluster’s {formatCount(omittedCount)} mildest home-link verdicts.</Notice>
            )}
            <EventTable events={verdicts} emptyText={matchingCount ? "" : NO_VERDICT_TEXT} />
            <OffsetPager rowCount={matchingCount} />
          </>
        )}
      </QueryResult>
    </Panel>
  );
}

// The history of the cluster, or of one call.
export function HistoryPanel({ call }: { call?: string }) {
  const { since, until, cursor } = useRoute();
  const query = useQuery<History>("history", { call, since, until, cursor, limit: PAGE_SIZE });
  return (
    <Panel title="History" id="history" subtitle="most recent first">
      <TimeRangeForm />
      <QueryResult query={query}>
        {({ events, gaps = [], next_cursor: nextCursor, incomplete_reason: incompleteReason }) => (
          <>
            {incompleteReason && <Notice>The history may be incomplete: {incompleteReason}.</Notice>}
            {gaps.length > MAX_LISTED_GAP_COUNT && (
              <Notice>Unknown: {formatQuantity(gaps.length - MAX_LISTED_GAP_COUNT, "earlier period")} without recording.</Notice>
            )}
            {gaps.slice(-MAX_LISTED_GAP_COUNT).reverse().map(({ started_at: start, ended_at: end }) => (
              <Notice key={start}>
                Unknown: this monitor was not recording from <Time seconds={start} /> until <Time seconds={end} />.
              </Notice>
            ))}
            <EventTable events={events} emptyText={incompleteReason ? "" : "This monitor has recorded nothing in this period."} />
            <CursorPager summary={formatQuantity(events.length, "event")} nextCursor={nextCursor} />
          </>
        )}
      </QueryResult>
    </Panel>
  );
}
