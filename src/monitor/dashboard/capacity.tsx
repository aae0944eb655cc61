// Each site's relay and gateway load against its limit, now and over the last day.
import type { Capacity, SiteCapacity } from "./api.js";
import { Panel, Table } from "./elements.js";
import { formatCount, formatDuration } from "./format.js";
import { QueryResult, useQuery } from "./query.js";

const formatRatio = (ratio: number) => `${Math.round(100 * ratio)}%`;

// An interval without a sample has no bar, and an idle one a thin bar.
function PeakChart({ peaks, limit, intervalSeconds }: { peaks: (number | null)[]; limit: number; intervalSeconds: number }) {
  const bars = peaks.map((peak, index) => (peak === null ? "" : `M${index + 0.5} 100v-${Math.max(peak, 4)}`));
  const samples = peaks.filter((peak) => peak !== null).map(Number);
  const maxPeak = Math.max(...samples);
  const maxAge = formatDuration((peaks.length - peaks.lastIndexOf(maxPeak)) * intervalSeconds);
  const label = samples.length > 0 ? `peak ${maxPeak}%, within the last ${maxAge}` : "no samples";
  return (
    <span className="controls">
      <svg className="peaks" viewBox={`0 0 ${peaks.length} 100`} preserveAspectRatio="none" aria-hidden>
        <path d={bars.join("")} />
        <line x2={peaks.length} y1={100 - 100 * limit} y2={100 - 100 * limit} />
      </svg>
      {label}
    </span>
  );
}

function describeMachineLoss(capacity: SiteCapacity): React.ReactNode {
  const ratio = capacity.utilization_after_machine_loss;
  if (ratio === null) return <span className="muted">no, its calls would use other sites</span>;
  const survives = capacity.survives_machine_loss;
  return <span className={survives ? "" : "error"}>{survives ? "yes" : "no"}, at {formatRatio(ratio)}</span>;
}

function listCells(capacity: SiteCapacity, limit: number, intervalSeconds: number): React.ReactNode[] {
  const { utilization } = capacity;
  return [
    capacity.site,
    `${formatCount(capacity.serving_count)} of ${formatCount(capacity.node_count)} ${capacity.kind}s`,
    formatCount(capacity.machine_count),
    utilization === null ? "unknown" : (
      <span className={utilization > limit ? "error" : ""}>
        {formatRatio(utilization)} of {capacity.total_cores.toFixed(1)} cores
      </span>
    ),
    describeMachineLoss(capacity),
    <PeakChart peaks={capacity.peak_percents} limit={limit} intervalSeconds={intervalSeconds} />,
  ];
}

export function CapacityView() {
  return (
    <QueryResult query={useQuery<Capacity>("capacity")}>
      {({ sites, max_utilization: limit, interval_s: intervalSeconds }) => (
        <Panel title="Capacity" id="capacity" subtitle={`the limit is ${formatRatio(limit)}`}>
          <Table headers={["Site", "Serving", "Machines", "Load now", "Survives losing a machine now", "Last 24 hours"]}
                 rows={sites.map((site) => ({ key: `${site.kind} ${site.site}`, cells: listCells(site, limit, intervalSeconds) }))}
                 emptyText="The cluster has no relay." />
        </Panel>
      )}
    </QueryResult>
  );
}
