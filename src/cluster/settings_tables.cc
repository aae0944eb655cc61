#include "cluster/settings_tables.h"

#include <fmt/format.h>

namespace listcast::cluster {
namespace {

Duration read_duration(const TableReader& table, std::string_view key, Duration unit,
                       Duration fallback, Duration maximum) {
  const auto to_units = [&](Duration duration) { return 1.0 * duration / unit; };
  return std::chrono::round<Duration>(
      unit * table.read_number(key, to_units(fallback), to_units(maximum)));
}

void read_relay_settings(const TableReader& table, RelayConfig& relay) {
  table.allow_keys(
      {"max_thread_count", "worker_count", "max_hold_time_ms", "drain_timeout_s", "telemetry"});
  relay.max_thread_count = table.read_integer<uint32_t>("max_thread_count", relay.max_thread_count);
  relay.worker_count = table.read_integer<uint32_t>("worker_count", relay.worker_count);
  relay.max_hold_time = read_duration(table, "max_hold_time_ms", 1ms, relay.max_hold_time, 20ms);
  relay.drain_timeout = read_duration(table, "drain_timeout_s", 1s, relay.drain_timeout, 1h);
  relay.telemetry = table.read_boolean("telemetry", relay.telemetry);
}

void read_directory_settings(const TableReader& table, DirectoryConfig& directory) {
  table.allow_keys({"shard_count", "replica_count", "generation", "previous_replica_count",
                    "removed_node", "removed_node_site", "max_token_lifetime_s"});
  directory.shard_count = table.read_integer<uint32_t>("shard_count", directory.shard_count);
  directory.replica_count = table.read_integer<uint32_t>("replica_count", directory.replica_count);
  directory.generation = table.read_integer<uint32_t>("generation", 0);
  directory.previous_replica_count = table.read_integer<uint32_t>("previous_replica_count", 0);
  directory.removed_node = table.read_string("removed_node", "");
  directory.removed_node_site = table.read_string("removed_node_site", "");
  directory.max_token_lifetime =
      1s * table.read_integer<uint32_t>("max_token_lifetime_s", directory.max_token_lifetime / 1s);
}

std::string format_directory_change(const DirectoryConfig& directory) {
  if (directory.generation == 0) return "";
  return fmt::format("generation = {}\n", directory.generation) +
         (directory.removed_node.empty()
              ? fmt::format("previous_replica_count = {}\n", directory.previous_replica_count)
              : fmt::format("removed_node = {}\nremoved_node_site = {}\n",
                            quote_string(directory.removed_node),
                            quote_string(directory.removed_node_site)));
}

}  // namespace

void read_settings(const TableReader& root, ClusterConfig& config) {
  root.visit_table("relay", [&](TableReader& table) { read_relay_settings(table, config.relay); });
  root.visit_table("directory",
                   [&](TableReader& table) { read_directory_settings(table, config.directory); });
}

std::string format_settings(const ClusterConfig& config) {
  std::string thread_settings;
  if (config.relay.worker_count != 0) {
    thread_settings += fmt::format("worker_count = {}\n", config.relay.worker_count);
  }
  if (config.relay.max_thread_count != kMaxThreadCount) {
    thread_settings += fmt::format("max_thread_count = {}\n", config.relay.max_thread_count);
  }
  std::string directory_settings = format_directory_change(config.directory);
  // Releases before 0.6.0 refuse this key.
  if (config.directory.max_token_lifetime != kDefaultMaxTokenLifetime) {
    directory_settings +=
        fmt::format("max_token_lifetime_s = {}\n", config.directory.max_token_lifetime / 1s);
  }
  return fmt::format(
      "\n[relay]\n{}max_hold_time_ms = {}\ndrain_timeout_s = {}\ntelemetry = "
      "{}\n"
      "\n[directory]\nshard_count = {}\nreplica_count = {}\n{}",
      thread_settings, to_milliseconds(config.relay.max_hold_time),
      to_seconds(config.relay.drain_timeout), config.relay.telemetry, config.directory.shard_count,
      config.directory.replica_count, directory_settings);
}

}  // namespace listcast::cluster
