// The list of calls, and one call: its members, a forwarding tree per stream, and its history.
import type { Calls, Flow, Stream, Trace, TraceHop } from "./api.js";
import { groupItems } from "./collections.js";
import { Badge, CursorPager, Notice, PAGE_SIZE, Panel, Table } from "./elements.js";
import { HistoryPanel } from "./events.js";
import { formatLoss, formatPercent, formatQuantity } from "./format.js";
import { QueryResult, useQuery } from "./query.js";
import { CallLink, RelayLink, useRoute } from "./route.js";

// The relays' own thresholds for a hop.
const getLossClass = (count: TraceHop) =>
  (count.responsive === false || (count.lost >= 2 && count.loss_percent >= 0.2) ? "loss" : "");

function describeCount(count: TraceHop): string {
  if (count.responsive === false) return "no answer";
  return count.lost > 0 ? `${formatLoss(count)} (${formatPercent(count.loss_percent)})` : formatLoss(count);
}

// Why a member has no path of a stream.
const RECEIVER_TEXTS: Record<string, string> = {
  unreachable: "no answer",
  withheld: "withheld: declined, or no capacity",
  not_sent: "not sent: another layer, or not subscribed",
  no_path: "sent, but does not arrive",
};
// Spans the interval between two audio probes.
const MAX_CURRENT_AGE_SECONDS = 2.5;

function Receiver({ identity, flow }: { identity: React.ReactNode; flow: Flow }) {
  const { receiver_count: count, age_s: age } = flow;
  return (
    <span className={`node ${count && count.loss_percent >= 1 ? "loss" : ""}`}>
      <bdi>{identity}</bdi>
      {count && <small>missed {formatPercent(count.loss_percent)}</small>}
      {age > MAX_CURRENT_AGE_SECONDS && <small>as of {age.toFixed(0)} s ago</small>}
    </span>
  );
}

// A path alternates links and nodes. `flows` share their hops before `index`, which is a link.
function Branches({ flows, index, children }: React.PropsWithChildren<{ flows: Flow[]; index: number }>) {
  const branches = groupItems(flows, ({ hops }) => JSON.stringify(hops[index]?.hop));
  return (
    <ul>
      {[...branches].map(([key, branchFlows]) => {
        const [link, relay] = branchFlows[0].hops.slice(index);
        return link && (
          <li key={key}>
            <span className={`edge ${getLossClass(link)}`}>
              link: {describeCount(link)}
              {link.responsive !== false && (
                <>
                  {" · "}{link.delay_ms?.toFixed(1)} ms
                  {link.lost > 0 && link.residual && <small>{formatPercent(link.residual.loss_percent)} after repair</small>}
                </>
              )}
            </span>
            {relay?.hop.type === "relay" || relay?.hop.type === "gateway" ? (
              <>
                <span className={`node relay ${getLossClass(relay)}`}>
                  {relay.hop.type === "relay" ? <RelayLink name={relay.hop.relay} /> : relay.hop.gateway}
                  <small>{describeCount(relay)}</small>
                </span>
                <Branches flows={branchFlows} index={index + 2} />
              </>
            ) : <Receiver identity={"identity" in link.hop && link.hop.identity} flow={branchFlows[0]} />}
          </li>
        );
      })}
      {children}
    </ul>
  );
}

function StreamTree({ stream, flows }: { stream: Stream; flows: Flow[] }) {
  const { sender_identity: sender, kind, track, receivers } = stream;
  const label = [kind !== "unknown" && kind, track !== null && `track ${track}`].filter(Boolean).join(", ");
  return (
    <ul className="tree scroller" tabIndex={0}>
      <li>
        <span className="node"><bdi>{sender}</bdi><small>{label}</small></span>
        <Branches flows={flows} index={0}>
          {receivers.filter(({ member }) => !flows.some(({ receiver }) => receiver === member)).map(({ member, identity, state }) => (
            <li key={member}>
              <span className={`edge absent ${state === "unreachable" || state === "no_path" ? "loss" : ""}`}>
                {RECEIVER_TEXTS[state] ?? "path unknown"}
              </span>
              <bdi className="node">{identity}</bdi>
            </li>
          ))}
        </Branches>
      </li>
    </ul>
  );
}

function Streams({ trace }: { trace: Trace }) {
  const { members, streams, flows, has_telemetry: hasTelemetry, relay_errors: relayErrors, gateway_errors: gatewayErrors } = trace;
  return (
    <>
      <p id="members">
        {formatQuantity(members.length, "member")}:{" "}
        {members.map(({ member, identity, state }, index) => (
          <React.Fragment key={member}>
            {index > 0 && ", "}<bdi>{identity}</bdi>{state !== "sending" && <>{" "}<Badge state={state} /></>}
          </React.Fragment>
        ))}
      </p>
      {Object.entries(relayErrors).map(([relay, error]) => (
        <Notice key={relay}>Paths that end at <RelayLink name={relay} /> are missing: {error}.</Notice>
      ))}
      {Object.entries(gatewayErrors).map(([gateway, error]) => (
        <Notice key={gateway}>The hops of browsers at {gateway} are missing: {error}.</Notice>
      ))}
      {!hasTelemetry && <Notice>The relays measure no paths, because relay.telemetry is off.</Notice>}
      {hasTelemetry && streams.length === 0 && <p className="muted">No relay that answers carries media of this call.</p>}
      {streams.map((stream) => (
        <StreamTree key={`${stream.sender} ${stream.track}`} stream={stream}
                    flows={flows.filter(({ sender, track }) => sender === stream.sender && track === stream.track)} />
      ))}
    </>
  );
}

export function CallView({ name }: { name: string }) {
  const query = useQuery<Trace>("traces", { call: name });
  return (
    <>
      <Panel title="Now" id="trace" subtitle="loss in the last 12 s, and one-way delay; a link’s counts are of all its streams">
        <QueryResult query={query}>{(trace) => <Streams trace={trace} />}</QueryResult>
      </Panel>
      {query.failure?.status !== 400 && <HistoryPanel call={name} />}
    </>
  );
}

export function CallList() {
  const query = useQuery<Calls>("calls", { after: useRoute().cursor, limit: PAGE_SIZE });
  return (
    <Panel title="Calls with members" id="calls" subtitle="by name; search by name for one that has ended">
      <QueryResult query={query}>
        {({ calls, next_after: nextCursor, incomplete_reason: incompleteReason }) => (
          <>
            {incompleteReason && <Notice>The list is incomplete: {incompleteReason}.</Notice>}
            <Table headers={["Call", "Members"]} emptyText={nextCursor || incompleteReason ? "" : "No call has members."}
                   rows={calls.map(({ name, member_count: count }) => ({ key: name, cells: [<CallLink name={name} />, count] }))} />
            <CursorPager summary={formatQuantity(calls.length, "call")} nextCursor={nextCursor} />
          </>
        )}
      </QueryResult>
    </Panel>
  );
}
