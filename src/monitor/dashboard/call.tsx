// One call: its members, a forwarding tree per stream, and its history.
import type { Flow, Stream, Trace, TraceHop } from "./api.js";
import { SimilarCalls } from "./call_list.js";
import { groupItems } from "./collections.js";
import { Badge, Notice, Panel } from "./elements.js";
import { HistoryPanel } from "./events.js";
import { formatLoss, formatPercent, formatQuantity, isLossy } from "./format.js";
import { QueryResult, useQuery } from "./query.js";
import { GatewayLink, RelayLink } from "./route.js";

const getLossClass = (count: TraceHop) => (count.responsive === false || isLossy(count) ? "loss" : "");

function describeCount(count: TraceHop): string {
  if (count.responsive === false) return "no answer";
  return count.lost > 0 ? `${formatLoss(count)} (${formatPercent(count.loss_percent)})` : formatLoss(count);
}

const LINK_NAMES: Record<string, string> = { uplink: "uplink", downlink: "downlink" };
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
              <span>
                <b>{LINK_NAMES[link.hop.type] ?? "link"}</b>
                {link.responsive !== false && link.delay_ms !== undefined && ` ${link.delay_ms.toFixed(1)}\u00a0ms`}
              </span>
              <small>
                {describeCount(link)}
                {link.responsive !== false && link.lost > 0 && link.residual &&
                  `, ${formatPercent(link.residual.loss_percent)} after repair`}
              </small>
            </span>
            {relay?.hop.type === "relay" || relay?.hop.type === "gateway" ? (
              <>
                <span className={`node relay ${getLossClass(relay)}`}>
                  {relay.hop.type === "relay" ? <RelayLink name={relay.hop.relay} /> : <GatewayLink name={relay.hop.gateway} />}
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

// Only a sender's several streams of one kind, such as simulcast layers, need their numbers.
function describeStream(stream: Stream, streams: Stream[]): string {
  const peers = streams.filter(({ sender, kind }) => sender === stream.sender && kind === stream.kind);
  if (stream.kind === "unknown") return `track ${stream.track}`;
  return peers.length > 1 ? `${stream.kind} ${peers.indexOf(stream) + 1} of ${peers.length}` : stream.kind;
}

// A tree that is too wide runs downward, until a resize makes room for it. Otherwise it would hide hops.
// A render never undoes that, because the layout itself changes the width of a phone's viewport.
function useVerticalLayout(tree: React.RefObject<HTMLElement>): boolean {
  // Of the horizontal layout. It is 0 while that fits.
  const [requiredWidth, setRequiredWidth] = React.useState(0);
  const checkOverflow = () => {
    const { scrollWidth = 0, clientWidth = 0 } = tree.current ?? {};
    if (requiredWidth === 0 && scrollWidth > clientWidth) setRequiredWidth(scrollWidth);
  };
  const handleResize = () => {
    if (requiredWidth > 0 && (tree.current?.clientWidth ?? 0) >= requiredWidth) setRequiredWidth(0);
    else checkOverflow();
  };
  React.useLayoutEffect(() => {
    checkOverflow();
    addEventListener("resize", handleResize);
    return () => removeEventListener("resize", handleResize);
  });
  return requiredWidth > 0;
}

function StreamTree({ stream, label, flows }: { stream: Stream; label: string; flows: Flow[] }) {
  const { sender_identity: sender, receivers } = stream;
  const tree = React.useRef<HTMLUListElement>(null);
  return (
    <ul ref={tree} className={useVerticalLayout(tree) ? "tree vertical" : "tree"}>
      <li>
        <span className="node"><bdi>{sender}</bdi><small>{label}</small></span>
        <Branches flows={flows} index={0}>
          {receivers.filter(({ member }) => !flows.some(({ receiver }) => receiver === member)).map(({ member, identity, state }) => (
            <li key={member}>
              <span className={`edge absent ${state === "unreachable" || state === "no_path" ? "loss" : ""}`}>
                <span>{RECEIVER_TEXTS[state] ?? "path unknown"}</span>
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
        <StreamTree key={`${stream.sender} ${stream.track}`} stream={stream} label={describeStream(stream, streams)}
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
        {[404, 503].includes(query.failure?.status ?? 0) && <SimilarCalls name={name} />}
      </Panel>
      {query.failure?.status !== 400 && <HistoryPanel call={name} />}
    </>
  );
}
