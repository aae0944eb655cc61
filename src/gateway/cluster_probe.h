#pragma once

#include <set>

#include "base/random.h"
#include "gateway/gateway_config.h"
#include "gateway/host.h"
#include "gateway/signaling_events.h"
#include "membership/directory_client.h"

namespace listcast::gateway {

// Returns the client addresses of two random relays per site.
std::set<SocketAddress> sample_relays(const cluster::ClusterConfig& config, Random& random);

// Tests whether this host reaches a relay and a majority of one call's directory replicas. It needs
// no client, so it does not disturb a membership that another gateway serves.
class ClusterProbe {
 public:
  ClusterProbe(const GatewayConfig& gateway_config, const std::string& call_name, Host& host,
               Random& random);
  ClusterProbe(const ClusterProbe&) = delete;
  ClusterProbe& operator=(const ClusterProbe&) = delete;

  // Makes the result wait for the call's saved roster.
  void read_roster(TimePoint now, const membership::MemberCredentials& credentials);
  // Call it several times per second, until it returns the result.
  std::optional<ProbeResultEvent> poll_result(TimePoint now);
  // Whether the read has found that the member has left or expired.
  bool can_rejoin() const { return removal_reason_ && membership::allows_rejoin(*removal_reason_); }
  // Absent unless the read has found a removal.
  std::optional<membership::RemovalReason> get_removal_reason() const { return removal_reason_; }

 private:
  void handle_batches(TimePoint now, std::span<const ReceivedBatch> batches);
  void poll_directory(TimePoint now);

  const std::shared_ptr<const topology::Topology> topology_;
  Random& random_;
  const std::unique_ptr<ClusterPort> port_;
  std::set<SocketAddress> silent_replicas_;
  size_t max_silent_replica_count_ = 0;
  // Empty once any has answered.
  std::set<SocketAddress> silent_relays_;
  uint32_t round_count_ = 0;
  TimePoint round_time_;
  // Absent unless a read is pending.
  std::optional<membership::DirectoryClient> directory_;
  std::optional<uint64_t> roster_version_;
  std::optional<membership::RemovalReason> removal_reason_;
};

}  // namespace listcast::gateway
