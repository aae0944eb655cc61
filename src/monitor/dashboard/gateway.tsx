// The view of one gateway.
import type { GatewayStatus } from "./api.js";
import { Notice, Tile } from "./elements.js";
import { VerdictPanel } from "./events.js";
import { formatCount } from "./format.js";
import { QueryResult, useQuery } from "./query.js";

function GatewayCounters({ status }: { status: GatewayStatus }) {
  const admission = status.draining ? "draining" : !status.ready ? "not ready" : status.admits_joins ? "open" : "full";
  return (
    <>
      {status.problem && <Notice>{status.problem}</Notice>}
      <div className="tiles">
        <Tile value={status.site} label="site" />
        <Tile value={admission} label="for joins" state={admission === "open" ? "" : "loss"} />
        <Tile value={formatCount(status.member_count)} label="browsers" />
        <Tile value={formatCount(status.standby_count)} label="standby connections" />
        <Tile value={`${Math.round(100 * status.utilization)}%`} label="utilization" />
      </div>
    </>
  );
}

export function GatewayView({ name }: { name: string }) {
  const query = useQuery<GatewayStatus>(`gateways/${encodeURIComponent(name)}`);
  return (
    <>
      <QueryResult query={query}>{(status) => <GatewayCounters status={status} />}</QueryResult>
      {query.failure?.status !== 404 && <VerdictPanel gateway={name} />}
    </>
  );
}
