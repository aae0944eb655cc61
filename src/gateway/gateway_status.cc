#include "gateway/gateway_status.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/processor_status.h"
#include "cluster/reload.h"
#include "io/clock.h"

namespace listcast::gateway {

GatewayStatus combine_statuses(std::span<const GatewayStatus> statuses) {
  GatewayStatus total = statuses.front();
  total.thread_count = 1;
  for (const GatewayStatus& status : statuses.subspan(1)) {
    total.member_count += status.member_count;
    total.standby_count += status.standby_count;
    total.resumption_count += status.resumption_count;
    total.socket_overflow_count += status.socket_overflow_count;
    total.transferred_datagram_count += status.transferred_datagram_count;
    total.counters += status.counters;
    for (const auto& [code, count] : status.error_counts) total.error_counts[code] += count;
    total.load.utilization += status.load.utilization;
    // A running mean of equal values is exact, so full threads do not round to below their limit.
    total.limit_utilization +=
        (status.limit_utilization - total.limit_utilization) / ++total.thread_count;
    if (!total.overload) total.overload = status.overload;
    total.is_isolated |= status.is_isolated;
    total.admits_joins |= status.admits_joins;
    total.update_time = std::min(total.update_time, status.update_time);
  }
  total.load = {total.load.utilization * (1.0 / total.thread_count)};
  return total;
}

std::optional<std::string> find_problem(const GatewayStatus& status) {
  constexpr Duration kMaxStatusAge = 2s;
  if (status.is_draining) return "draining";
  if (const Duration age = io::read_clock() - status.update_time; age > kMaxStatusAge)
    return fmt::format("stalled: a thread has not run for {:.1f} s", to_seconds(age));
  return status.overload ? std::optional("overloaded: " + *status.overload) : std::nullopt;
}

nlohmann::json describe_status(const GatewayStatus& status) {
  std::optional<std::string> problem = find_problem(status);
  // /readyz omits it, or a failure of all relays would take every gateway from a load balancer.
  if (!problem && status.is_isolated) problem = "no relay answers";
  // Only a browser that comes can refute it.
  if (!problem && status.is_cut_off_from_browsers) problem = "no browser reaches its media address";
  const GatewayConfig& config = *status.config;
  nlohmann::json description = {
      {"name", config.node.name},
      {"site", config.node.site},
      {"ready", !problem},
      {"problem", problem ? nlohmann::json(*problem) : nullptr},
      {"draining", status.is_draining},
      {"isolated", status.is_isolated || status.is_cut_off_from_browsers},
      {"member_count", status.member_count},
      {"standby_count", status.standby_count},
      {"utilization", status.limit_utilization},
      {"processor_count", status.thread_count},
      {"admits_joins", status.admits_joins},
      {"cluster_fingerprint", cluster::compute_fingerprint(config.topology->get_config())},
      {"keys_fingerprint", cluster::compute_fingerprint(config.keys, cluster::KeyRole::kGateway)}};
  description.update(admin::describe_processors());
  return description;
}

void write_metrics(const GatewayStatus& status, admin::MetricsWriter& writer) {
  const webrtc::Counters& counters = status.counters;
  writer.add_gauge("listcast_gateway_draining", "1 while the gateway drains.", status.is_draining);
  writer.add_gauge("listcast_gateway_overloaded", "1 while the load sheds video or delays audio.",
                   status.overload.has_value());
  writer.add_gauge("listcast_gateway_full", "1 while the load admits no join.",
                   !status.admits_joins);
  writer.add_gauge("listcast_gateway_utilization_ratio",
                   "The load against the nearest limit. Joins are refused from 0.85.",
                   status.limit_utilization);
  writer.add_gauge("listcast_gateway_cpu_ratio",
                   "The media threads' used share of their processor time.",
                   status.load.utilization.total);
  writer.add_gauge("listcast_gateway_threads", "Media threads.", status.thread_count);
  writer.add_counter("listcast_gateway_transferred_packets_total",
                     "Datagrams that one media thread has passed to another.",
                     status.transferred_datagram_count);
  writer.add_gauge("listcast_gateway_members", "Browsers that are in a call.", status.member_count);
  writer.add_gauge("listcast_gateway_standbys", "Standby connections.", status.standby_count);
  writer.add_counter("listcast_gateway_resumptions_total", "Memberships taken over.",
                     status.resumption_count);
  writer.add_counter("listcast_gateway_received_packets_total",
                     "SRTP and SRTCP packets from browsers.", counters.received_packet_count);
  writer.add_counter("listcast_gateway_sent_packets_total", "SRTP and SRTCP packets to browsers.",
                     counters.sent_packet_count);
  writer.add_counter("listcast_gateway_retransmitted_packets_total", "Packets resent to browsers.",
                     counters.retransmitted_packet_count);
  const std::pair<const char*, uint64_t> drops[] = {
      {"invalid_stun", counters.invalid_stun_count},
      {"invalid_dtls", counters.invalid_dtls_count},
      {"unknown_source", counters.unknown_source_count},
      {"invalid_srtp", counters.invalid_srtp_count},
      {"invalid_rtp", counters.invalid_rtp_count},
      {"unknown_stream", counters.unknown_stream_count},
      {"oversized", counters.oversized_packet_count},
      {"upstream_loss", counters.upstream_loss_drop_count},
      {"congestion", counters.congestion_drop_count},
      {"excess_rate", counters.rate_limit_drop_count},
      {"overload", counters.overload_drop_count},
      {"socket_overflow", status.socket_overflow_count}};
  for (const auto& [reason, count] : drops) {
    writer.add_counter("listcast_gateway_dropped_packets_total", "Dropped packets.", count,
                       {{"reason", reason}});
  }
  for (const auto& [code, count] : status.error_counts) {
    writer.add_counter("listcast_gateway_signaling_errors_total", "Errors sent to browsers.", count,
                       {{"code", std::string(code)}});
  }
}

}  // namespace listcast::gateway
