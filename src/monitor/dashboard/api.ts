// The responses of the monitor's HTTP API (docs/monitoring-api.md), as far as the dashboard reads them.

export interface LossCount {
  sent: number;
  lost: number;
  loss_percent: number;
}

export type Hop =
  | { type: "relay_link"; from: string; to: string }
  | { type: "relay"; relay: string }
  | { type: "all_relay_links"; relay: string }
  | { type: "all_relay_links"; gateway: string }
  | { type: "all_home_links"; gateway: string }
  | { type: "unknown" }
  | { type: "directory" }
  | { type: "gateway"; gateway: string }
  | { type: "gateway_link"; from: string; to: string; gateway: string }
  | ({ type: "uplink" | "downlink" | "client_queue"; call_id: string; member: number; identity?: string }
    & ({ relay: string } | { gateway: string }));

export interface Event {
  kind: string;
  hop: Hop;
  started_at: number;
  last_seen_at: number;
  calls: { call_id: string; call_name?: string }[];
  loss_percent?: number;
  evidence?: LossCount & {
    window_s: number;
    residual?: LossCount;
    worst_stream?: LossCount;
    drops?: Record<string, number>;
    uplink_queue_ms?: number;
    downlink_queue_ms?: number;
  };
  recent?: LossCount & { window_s: number };
  flow?: { sender: number; receiver: number; sender_identity?: string; receiver_identity?: string };
  flows?: LossCount[];
  report?: { video_outage_s?: number };
  backup_relay?: string | null;
  packet_count?: number;
  delay_ms?: number;
  error?: string;
  failure?: string;
  shards?: number[];
  cause?: string;
}

export interface Verdicts {
  verdicts: Event[];
  total_count: number;
  matching_count: number;
  omitted_count: number;
}

export interface History {
  events: Event[];
  gaps?: { started_at: number; ended_at: number }[];
  next_cursor?: string;
  incomplete_reason?: string;
}

export interface NodeHealth {
  name: string;
  kind: "directory" | "gateway";
  site: string;
  state: string;
  detail: string;
}

export interface Health {
  cluster: string;
  has_telemetry: boolean;
  is_history_failing: boolean;
  relay_counts: Record<string, number>;
  stale_relays: string[];
  link_counts: Record<string, number>;
  verdict_counts: Record<string, number>;
  home_link_verdict_count: number;
  nodes: NodeHealth[];
  shards: {
    available_count: number;
    blocked_count: number;
    unknown_count: number;
    blockers: { node: string; shard_count: number; cause: string; action: string }[];
    may_be_cut_off: boolean;
  };
}

export interface RelaySummary {
  name: string;
  state: string;
  attachment_count: number;
  packets_per_s: number;
}

export interface SiteLink extends LossCount {
  from_site: string;
  to_site: string;
  link_count: number;
  down_count: number;
  avoided_count: number;
  unknown_count: number;
}

export interface Sites {
  sites: { name: string; relays: RelaySummary[] }[];
  site_links: SiteLink[];
}

export interface SiteCapacity {
  site: string;
  kind: string;
  node_count: number;
  serving_count: number;
  machine_count: number;
  used_cores: number;
  total_cores: number;
  utilization: number | null;
  utilization_after_machine_loss: number | null;
  survives_machine_loss: boolean;
  peak_percents: (number | null)[];
}

export interface Capacity {
  max_utilization: number;
  interval_s: number;
  sites: SiteCapacity[];
}

export interface Links {
  links: (LossCount & { from: string; to: string; state: string; responsive: boolean; rtt_ms: number })[];
}

export interface RelayStatus {
  site: string;
  draining: boolean;
  attachment_count: number;
  neighbor_count: number;
  live_neighbor_count: number;
  utilization: number;
  counters: { received_record_count: number; delivered_record_count: number };
  drops: Record<string, number>;
}

export interface GatewayStatus {
  site: string;
  ready: boolean;
  draining: boolean;
  admits_joins: boolean;
  problem: string | null;
  member_count: number;
  standby_count: number;
  utilization: number;
}

export interface Calls {
  calls: { name: string; member_count: number }[];
  next_after?: string;
  incomplete_reason?: string;
}

export interface RecordedCalls {
  calls: { name: string; seen_at: number; state: string }[];
  next_cursor?: string;
}

export interface TraceHop extends LossCount {
  hop: Hop;
  residual?: LossCount;
  delay_ms?: number;
  responsive?: boolean;
}

export interface TraceMember {
  member: number;
  identity: string;
  state: string;
}

export interface Flow {
  sender: number;
  receiver: number;
  track: number;
  age_s: number;
  hops: TraceHop[];
  receiver_count?: LossCount;
}

export interface Stream {
  sender: number;
  sender_identity: string;
  track: number | null;
  kind: string;
  receivers: TraceMember[];
}

export interface Trace {
  members: TraceMember[];
  streams: Stream[];
  flows: Flow[];
  has_telemetry: boolean;
  relay_errors: Record<string, string>;
  gateway_errors: Record<string, string>;
}
