#pragma once

#include <set>

#include "base/random.h"
#include "cluster/cluster_config.h"
#include "io/udp_socket.h"

namespace listcast::gateway {

// Tests whether this host reaches a relay and a majority of one call's directory replicas. It needs
// no client, so it does not disturb a membership that another gateway serves.
class ClusterProbe {
 public:
  ClusterProbe(const cluster::ClusterConfig& config, const std::string& call_name, Random& random);

  // Call it several times per second, until it returns the result.
  std::optional<bool> poll_result(TimePoint now);

 private:
  Random& random_;
  io::UdpSocket socket_{io::get_wildcard_address()};
  std::set<SocketAddress> silent_replicas_;
  size_t max_silent_replica_count_ = 0;
  // Empty once any has answered.
  std::set<SocketAddress> silent_relays_;
  uint32_t round_count_ = 0;
  TimePoint round_time_;
};

}  // namespace listcast::gateway
