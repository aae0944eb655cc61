#include "gateway/gateway_status.h"

#include <nlohmann/json.hpp>

#include "cluster/reload.h"

namespace listcast::gateway {

nlohmann::json describe_status(const GatewayStatus& status) {
  const GatewayConfig& config = *status.config;
  return {
      {"name", config.node.name},
      {"site", config.node.site},
      {"ready", !status.is_draining},
      {"draining", status.is_draining},
      {"member_count", status.member_count},
      {"standby_count", status.standby_count},
      {"cluster_fingerprint", cluster::compute_fingerprint(config.topology->get_config())},
      {"keys_fingerprint", cluster::compute_fingerprint(config.keys, cluster::KeyRole::kGateway)}};
}

void write_metrics(const GatewayStatus& status, admin::MetricsWriter& writer) {
  const webrtc::Counters& counters = status.counters;
  writer.add_gauge("listcast_gateway_draining", "1 while the gateway drains.", status.is_draining);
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
      {"unknown_source", counters.unknown_source_count},
      {"invalid_srtp", counters.invalid_srtp_count},
      {"invalid_rtp", counters.invalid_rtp_count},
      {"unknown_stream", counters.unknown_stream_count},
      {"oversized", counters.oversized_packet_count},
      {"congestion", counters.congestion_drop_count},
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
