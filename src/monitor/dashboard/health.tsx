// The cluster's health: the banner on every page, and the table of directory nodes and gateways.
import type { Health, NodeHealth } from "./api.js";
import { sumValues } from "./collections.js";
import { Badge, Panel, Table } from "./elements.js";
import { formatCount, formatQuantity } from "./format.js";
import { type Query, QueryResult } from "./query.js";
import { GatewayLink, Link, type Route } from "./route.js";
import { Time } from "./time.js";

const NODE_NOUNS = { directory: "directory node", gateway: "gateway" };

interface Problem {
  text: string;
  route: Route;
}

export function countReadyNodes(health: Health, kind: NodeHealth["kind"]) {
  const nodes = health.nodes.filter((node) => node.kind === kind);
  return { readyCount: nodes.filter(({ state }) => state === "ready").length, count: nodes.length };
}

// Missing data is a problem too. Loss on home links is not: a large cluster always has some.
function listProblems(health: Health): Problem[] {
  const problems: Problem[] = [];
  const addProblem = (count: number | undefined, noun: string, state: string, view?: string) => {
    if (count) problems.push({ text: `${formatQuantity(count, noun)} ${state}`, route: { view } });
  };
  const { shards, relay_counts: relays, link_counts: links, verdict_counts: verdicts } = health;
  addProblem(shards.blocked_count, "shard", shards.may_be_cut_off ? "unavailable from here" : "refusing joins", "nodes");
  addProblem(shards.unknown_count, "shard", "without data", "nodes");
  for (const kind of ["directory", "gateway"] as const) {
    const { readyCount, count } = countReadyNodes(health, kind);
    addProblem(count - readyCount, NODE_NOUNS[kind], "not ready", "nodes");
  }
  addProblem(relays.unreachable, "relay", "unreachable", "verdicts");
  addProblem(relays.unknown, "relay", "without recent data");
  addProblem(relays.draining, "relay", "draining");
  const [staleRelay, ...otherStaleRelays] = health.stale_relays;
  if (staleRelay) {
    const others = otherStaleRelays.length > 0 ? ` and ${otherStaleRelays.length} more` : "";
    const text = `another cluster file than this monitor’s on ${staleRelay}${others}`;
    problems.push({ text, route: { view: "relay", name: staleRelay } });
  }
  addProblem(links.down, "link", "down");
  if (!relays.unreachable && !relays.unknown) addProblem(links.unknown, "link", "without recent data");
  addProblem(links.avoided, "link", "avoided");
  for (const [kind, count] of Object.entries(verdicts)) {
    const isCounted = kind === "unreachable" && (relays.unreachable || links.down);
    if (!isCounted) addProblem(count, `${kind} verdict`, "in the overlay", "verdicts");
  }
  if (!health.has_telemetry) problems.push({ text: "relay.telemetry is off, so loss is not measured", route: {} });
  if (health.is_history_failing) {
    problems.push({ text: "this monitor cannot write its history", route: { view: "history" } });
  }
  return problems;
}

function summarizeHealth({ data, failure }: Query<Health>): [label: string, state: string] {
  if (failure) return [data ? "Out of date" : "No data", "critical"];
  if (!data) return ["Loading…", "unknown"];
  if (data.shards.may_be_cut_off) return ["This monitor is cut off, or joins are refused", "critical"];
  if (data.shards.blocked_count > 0) return ["Joins are refused", "critical"];
  const { up = 0, draining = 0, unreachable = 0 } = data.relay_counts;
  if (up + draining === 0 && unreachable > 0) return ["No relay answers", "critical"];
  const gateways = countReadyNodes(data, "gateway");
  if (gateways.readyCount === 0 && data.nodes.some(({ kind, state }) => kind === "gateway" && state !== "unknown"))
    return ["No gateway is ready", "critical"];
  return listProblems(data).length > 0 ? ["Degraded", "warning"] : ["Healthy", "healthy"];
}

function describeHealth(health: Health): React.ReactNode {
  const problems = listProblems(health);
  if (problems.length > 0) {
    return problems.map(({ text, route }) => <Link key={text} to={route}>{text}</Link>);
  }
  const nodeCount = sumValues(Object.values(health.relay_counts)) + health.nodes.length;
  return <span>All {formatCount(nodeCount)} relays, directory nodes and gateways answer and are ready.</span>;
}

export function HealthBanner({ query }: { query: Query<Health> }) {
  const { data, failure, requestTime } = query;
  const [label, state] = summarizeHealth(query);
  React.useEffect(() => {
    document.title = `${label} · Listcast ${data?.cluster ?? ""}`;
  }, [label, data?.cluster]);
  return (
    <section id="health" className={`panel ${state}`}>
      <div className="controls">
        <b role="status">{label}</b>
        {failure ? <span>The cluster’s state is unknown: {failure.message}.</span> : data && describeHealth(data)}
        {requestTime && <span className="muted" id="update-time">As of <Time seconds={requestTime / 1000} /></span>}
      </div>
      {!failure && data?.shards.blockers.map(({ node, shard_count: shardCount, cause, action }) => (
        <p key={node} className="blocker">
          <b>{node}</b> blocks {formatQuantity(shardCount, "shard")}: {cause}.{" "}
          {action.split("`").map((text, index) => (index % 2 ? <code key={index}>{text}</code> : text))}
        </p>
      ))}
    </section>
  );
}

export function NodePanels({ query }: { query: Query<Health> }) {
  const renderPanel = (kind: NodeHealth["kind"], title: string) => (
    <Panel title={title} id={`${kind}-nodes`}>
      <QueryResult query={query}>
        {({ nodes }) => (
          <Table
            headers={["State", "Node", "Site", "Detail"]}
            emptyText="The cluster file lists none."
            rows={nodes
              .filter((node) => node.kind === kind)
              .sort((first, second) => Number(first.state === "ready") - Number(second.state === "ready"))
              .map(({ name, site, state, detail }) => ({
                key: name,
                cells: [<Badge state={state} />, kind === "gateway" ? <GatewayLink name={name} /> : name, site, detail],
              }))}
          />
        )}
      </QueryResult>
    </Panel>
  );
  return <>{renderPanel("directory", "Directory nodes")}{renderPanel("gateway", "Gateways")}</>;
}
