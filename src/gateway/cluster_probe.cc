#include "gateway/cluster_probe.h"

#include <map>

#include "membership/placement.h"
#include "membership/protocol.h"
#include "tunnel/ping.h"

namespace listcast::gateway {
namespace {

constexpr uint32_t kMaxRoundCount = 3;
// Above the longest round trip between sites.
constexpr Duration kRoundInterval = 400ms;
constexpr size_t kRelayCountPerSite = 2;

}  // namespace

ClusterProbe::ClusterProbe(const GatewayConfig& gateway_config, const std::string& call_name,
                           Host& host, Random& random)
    : random_(random),
      port_(host.open_cluster_port(has_ipv6_nodes(gateway_config),
                                   std::bind_front(&ClusterProbe::handle_batches, this))) {
  const cluster::ClusterConfig& config = gateway_config.topology->get_config();
  for (const size_t index : membership::get_call_nodes(config, call_name))
    silent_replicas_.insert(config.directories[index].client_address.advertised);
  max_silent_replica_count_ =
      silent_replicas_.size() - membership::get_quorum_size(silent_replicas_.size());
  std::map<std::string_view, size_t> site_counts;
  const size_t first_index = random.draw_below(config.relays.size());
  for (size_t offset = 0; offset < config.relays.size(); ++offset) {
    const cluster::RelayNode& relay = config.relays[(first_index + offset) % config.relays.size()];
    if (++site_counts[relay.site] <= kRelayCountPerSite)
      silent_relays_.insert(relay.client_address.advertised);
  }
}

void ClusterProbe::handle_batches(TimePoint /*now*/, std::span<const ReceivedBatch> batches) {
  for (const ReceivedBatch& batch : batches) {
    silent_replicas_.erase(batch.source);
    if (silent_relays_.contains(batch.source)) silent_relays_.clear();
  }
}

std::optional<bool> ClusterProbe::poll_result(TimePoint now) {
  if (silent_relays_.empty() && silent_replicas_.size() <= max_silent_replica_count_) return true;
  if (now < round_time_) return std::nullopt;
  if (++round_count_ > kMaxRoundCount) return false;
  round_time_ = now + kRoundInterval;
  const auto send_pings = [&](link::Channel channel, const std::set<SocketAddress>& nodes) {
    for (const SocketAddress& node : nodes)
      port_->send_datagram(node, tunnel::make_ping(channel, random_(), link::kDatagramOverhead));
  };
  send_pings(link::Channel::kDirectory, silent_replicas_);
  send_pings(link::Channel::kMedia, silent_relays_);
  return std::nullopt;
}

}  // namespace listcast::gateway
