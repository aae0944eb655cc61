#pragma once

#include <set>

#include "base/random.h"
#include "gateway/gateway_config.h"
#include "gateway/host.h"

namespace listcast::gateway {

// Tests whether this host reaches a relay and a majority of one call's directory replicas. It needs
// no client, so it does not disturb a membership that another gateway serves.
class ClusterProbe {
 public:
  ClusterProbe(const GatewayConfig& gateway_config, const std::string& call_name, Host& host,
               Random& random);
  ClusterProbe(const ClusterProbe&) = delete;
  ClusterProbe& operator=(const ClusterProbe&) = delete;

  // Call it several times per second, until it returns the result.
  std::optional<bool> poll_result(TimePoint now);

 private:
  void handle_batches(TimePoint now, std::span<const ReceivedBatch> batches);

  Random& random_;
  const std::unique_ptr<ClusterPort> port_;
  std::set<SocketAddress> silent_replicas_;
  size_t max_silent_replica_count_ = 0;
  // Empty once any has answered.
  std::set<SocketAddress> silent_relays_;
  uint32_t round_count_ = 0;
  TimePoint round_time_;
};

}  // namespace listcast::gateway
