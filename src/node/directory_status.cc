#include "node/directory_status.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace listcast::node {
namespace {

using directory::ReplicaCounters;
using nlohmann::json;

struct CounterField {
  const char* name;
  const char* help;
  uint64_t ReplicaCounters::*value;
};

// /v1/status names each NAME_count, and /metrics listcast_directory_NAME_total.
constexpr std::array<CounterField, 13> kCounterFields = {{
    {"request", "Client requests, polls included.", &ReplicaCounters::request_count},
    {"poll", "Polls and roster acknowledgements.", &ReplicaCounters::poll_count},
    {"acknowledged_change", "Changes acknowledged.", &ReplicaCounters::acknowledged_change_count},
    {"refused_request", "Attempts refused.", &ReplicaCounters::refused_request_count},
    {"overloaded_request", "Attempts not admitted.", &ReplicaCounters::overloaded_request_count},
    {"shed_datagram",
     "Client datagrams dropped because the node was behind or at a handshake limit.",
     &ReplicaCounters::shed_datagram_count},
    {"malformed_message", "Messages dropped.", &ReplicaCounters::malformed_message_count},
    {"unsupported_version", "Datagrams of another protocol version.",
     &ReplicaCounters::unsupported_version_count},
    {"ballot_conflict", "Rounds aborted.", &ReplicaCounters::ballot_conflict_count},
    {"pushed_roster", "Rosters pushed to clients.", &ReplicaCounters::pushed_roster_count},
    {"expiry", "Removals of silent members.", &ReplicaCounters::expiry_count},
    {"purged_record", "Records erased.", &ReplicaCounters::purged_record_count},
    {"rollback", "Recoveries that a peer forced.", &ReplicaCounters::rollback_count},
}};

struct StopReasonText {
  const char* name;
  const char* problem;
};

const StopReasonText& describe_stop_reason(directory::StopReason reason) {
  static constexpr std::array<StopReasonText, 3> kTexts = {{
      {"uninitialized", "the directory is not initialized"},
      {"too_few_intact_disks", "most disks are empty, damaged or old"},
      {"timelines_differ", "the disks have different histories"},
  }};
  return kTexts.at(to_integer(reason));
}

json format_stopped_shards(const std::vector<directory::StoppedShard>& shards) {
  json entries = json::array();
  for (const directory::StoppedShard& shard : shards) {
    entries.push_back({{"index", shard.index},
                       {"reason", describe_stop_reason(shard.reason).name},
                       {"nodes", shard.node_names},
                       {"timeline_start_times_ms", shard.timeline_start_times_ms}});
  }
  return entries;
}

json format_disk(const DirectoryNodeStatus& status) {
  if (!status.has_replica || !status.storage_error.empty()) return nullptr;
  const directory::DiskStatus& disk = status.replica.disk;
  return {{"blank", disk.is_blank},
          {"directory_id",
           disk.directory_id ? json(fmt::format("{:016x}", *disk.directory_id)) : json()},
          {"counter", disk.counter},
          {"can_revoke_tokens", true}};
}

}  // namespace

std::string_view describe_peer_problem(const directory::PeerStatus& peer) {
  if (peer.has_placement_mismatch) return "has another shard placement";
  if (peer.has_directory_mismatch) return "has no disk of this node's directory";
  return peer.is_disk_stalled ? "has a stalled disk" : "is unreachable";
}

std::optional<std::string> check_directory_readiness(const DirectoryNodeStatus& status) {
  const directory::ReplicaStatus& replica = status.replica;
  if (!status.storage_error.empty()) return "storage failed: " + status.storage_error;
  if (!status.has_replica) return "the database is being opened";
  if (replica.is_removed) {
    return fmt::format("removed from the cluster, with {} shards left to hand over",
                       replica.leaving_shard_count);
  }
  if (replica.has_outdated_keys) {
    return "this node's ticket or token keys do not match those of the other directory nodes, so "
           "it serves no client; "
           "give it the current keys file";
  }
  if (!replica.stopped_shards.empty() && !replica.is_disk_stalled) {
    return fmt::format("{} shards are stopped: {}; run `listcast status` for the remedy",
                       replica.stopped_shards.size(),
                       describe_stop_reason(replica.stopped_shards.front().reason).problem);
  }
  std::string problem;
  if (replica.is_disk_stalled) {
    problem = fmt::format("the disk is stalled: a write has taken {:.1f} s",
                          to_seconds(replica.write_delay));
  } else if (replica.recovered_shard_count < replica.shard_count) {
    problem = fmt::format("recovering: {} of {} shards are recovered",
                          replica.recovered_shard_count, replica.shard_count);
  } else if (replica.available_shard_count < replica.shard_count) {
    problem = fmt::format("{} of {} shards have a majority", replica.available_shard_count,
                          replica.shard_count);
  } else {
    return std::nullopt;
  }
  bool has_blocker = false;
  for (const directory::PeerStatus& peer : replica.peers) {
    if (peer.blocked_shard_count == 0) continue;
    has_blocker = true;
    problem += fmt::format("; {} {} and blocks {} shards", peer.name, describe_peer_problem(peer),
                           peer.blocked_shard_count);
  }
  return has_blocker ? problem + "; run `listcast status` for the remedy" : problem;
}

json format_directory_status(const DirectoryNodeStatus& status) {
  const directory::ReplicaStatus& replica = status.replica;
  json peers = json::array();
  for (const directory::PeerStatus& peer : replica.peers) {
    peers.push_back({{"name", peer.name},
                     {"reachable", peer.is_reachable},
                     {"placement_mismatch", peer.has_placement_mismatch},
                     {"directory_mismatch", peer.has_directory_mismatch},
                     {"required", peer.is_required},
                     {"disk_stalled", peer.is_disk_stalled},
                     {"blocked_shard_count", peer.blocked_shard_count}});
  }
  json counters = {{"storage_failure_count", status.storage_failure_count},
                   {"client_overflow_count", status.client_overflow_count},
                   {"peer_overflow_count", status.peer_overflow_count}};
  for (const CounterField& field : kCounterFields) {
    counters[fmt::format("{}_count", field.name)] = replica.counters.*field.value;
  }
  const std::optional<std::string> problem = check_directory_readiness(status);
  return {{"name", status.name},
          {"site", status.site},
          {"ready", !problem},
          {"problem", problem ? json(*problem) : json()},
          {"safe_to_restart", replica.is_safe_to_restart},
          {"write_delay_seconds", to_seconds(replica.write_delay)},
          {"cluster_fingerprint", status.cluster_fingerprint},
          {"directory_fingerprint", status.directory_fingerprint},
          {"keys_fingerprint", status.keys_fingerprint},
          {"shard_count", replica.shard_count},
          {"recovered_shard_count", replica.recovered_shard_count},
          {"available_shard_count", replica.available_shard_count},
          {"leaving_shard_count", replica.leaving_shard_count},
          {"available_shards", replica.available_shard_indexes},
          {"stopped_shards", format_stopped_shards(replica.stopped_shards)},
          {"disk", format_disk(status)},
          {"disk_stalled", replica.is_disk_stalled},
          {"storage_failed", !status.storage_error.empty()},
          {"call_count", replica.call_count},
          {"record_count", replica.record_count},
          {"undelivered_record_count", replica.undelivered_record_count},
          {"time_ms", replica.wall_time.time_since_epoch() / 1ms},
          {"has_webhook", replica.has_webhook},
          {"webhook_error", status.webhook.error.empty() ? json() : json(status.webhook.error)},
          {"client_session_count", replica.client_session_count},
          {"queued_request_count", replica.queued_request_count},
          {"peers", peers},
          {"counters", counters}};
}

void write_directory_metrics(const DirectoryNodeStatus& status, admin::MetricsWriter& writer) {
  const directory::ReplicaStatus& replica = status.replica;
  const auto add_gauge = [&](const char* name, const char* help, size_t value) {
    writer.add_gauge(fmt::format("listcast_directory_{}", name), help, value);
  };
  add_gauge("shards", "Shards with a replica on this node.", replica.shard_count);
  add_gauge("recovered_shards", "Shards that vote.", replica.recovered_shard_count);
  add_gauge("available_shards", "Shards with a majority that can write.",
            replica.available_shard_count);
  add_gauge("safe_to_restart", "1 if no shard needs this node.", replica.is_safe_to_restart);
  add_gauge("calls", "Calls stored on this node.", replica.call_count);
  add_gauge("records", "Calls and tombstones.", replica.record_count);
  add_gauge("undelivered_records", "Records with events that the webhook may lack.",
            replica.undelivered_record_count);
  add_gauge("webhook_failing", "1 if the latest webhook request failed.",
            !status.webhook.error.empty());
  writer.add_counter("listcast_directory_delivered_event_total",
                     "Events that the webhook accepted.", status.webhook.delivered_event_count);
  writer.add_counter("listcast_directory_webhook_failure_total", "Failed webhook requests.",
                     status.webhook.failed_request_count);
  add_gauge("client_sessions", "Connected clients.", replica.client_session_count);
  add_gauge("queued_requests", "Requests in progress.", replica.queued_request_count);
  add_gauge("disk_stalled", "1 if a write takes over 2 s.", replica.is_disk_stalled);
  writer.add_gauge("listcast_directory_write_delay_seconds",
                   "Duration of the latest synced write, or of the unfinished one.",
                   to_seconds(replica.write_delay));
  for (const directory::PeerStatus& peer : replica.peers) {
    writer.add_gauge("listcast_directory_blocked_shards",
                     "Unavailable shards that wait for the peer.", peer.blocked_shard_count,
                     {{"peer", peer.name}});
    writer.add_gauge("listcast_directory_peer_reachable", "1 if the peer answers.",
                     peer.is_reachable, {{"peer", peer.name}});
  }
  for (const CounterField& field : kCounterFields) {
    writer.add_counter(fmt::format("listcast_directory_{}_total", field.name), field.help,
                       replica.counters.*field.value);
  }
  writer.add_counter("listcast_directory_storage_failure_total", "Failed writes.",
                     status.storage_failure_count);
  for (const auto& [port, count] : {std::pair("client", status.client_overflow_count),
                                    std::pair("peer", status.peer_overflow_count)}) {
    writer.add_counter("listcast_directory_socket_overflow_total",
                       "Datagrams dropped for lack of receive buffer.", count, {{"port", port}});
  }
}

}  // namespace listcast::node
