#pragma once

#include "base/random.h"
#include "directory/cluster_clock.h"
#include "directory/former_members.h"
#include "directory/placement.h"
#include "directory/revocation.h"
#include "directory/timing.h"

namespace listcast::directory {

// The state that all parts of a Replica share.
struct NodeContext {
  // See Placement::compute for `removal_base_hash`.
  NodeContext(TimePoint time, ReplicaOptions replica_options, uint64_t removal_base_hash,
              Random& random_source);

  WallTime get_wall_time() const { return clock.get_time(now); }
  RevocationClock get_revocation_clock() const {
    return {get_wall_time(), options.cluster->directory.max_token_lifetime};
  }
  // Until then this node drops handshakes, and so asks no client for one. Asking would take the
  // time that the waiting handshakes need (journal/bug-reconnection-collapse.md).
  TimePoint get_shedding_end() const { return client_loss_time + kMaxHandshakeQueueDelay; }
  // Returns how long an answer that a client has sent may still wait in the socket.
  Duration get_client_backlog() const {
    return now < client_read_time + kMaxHandshakeQueueDelay ? client_queue_delay : 0s;
  }
  // Returns null unless this node holds a replica of the shard.
  Shard* find_shard(uint32_t index) {
    return index < shard_table.size() && shard_table[index]->is_local() ? shard_table[index]
                                                                        : nullptr;
  }
  // Returns the call's element of `shards` or `other_shards`.
  Shard& get_call_shard(std::string_view call_name);
  Shard* find_call_shard(std::string_view call_name);

  ReplicaOptions options;
  const Placement placement;
  Random& random;
  // Changes when the node finds that it was rolled back.
  BootId boot_id;
  const TimePoint start_time;
  // The time of the Replica call that is running.
  TimePoint now;
  ClusterClock clock;
  // When the latest client datagram was read, and how long it had waited in the socket.
  TimePoint client_read_time = TimePoint::min();
  Duration client_queue_delay{};
  // When this node last dropped client datagrams for lack of capacity.
  TimePoint client_loss_time = TimePoint::min();
  std::vector<Shard> shards;
  // The shards of other nodes. One has registers only while this node hands it over.
  std::vector<Shard> other_shards;
  // Both of those, by shard index.
  std::vector<Shard*> shard_table;
  // The registers whose value has members.
  size_t live_call_count = 0;
  FormerMembers former_members;
  ReplicaCounters counters;
};

}  // namespace listcast::directory
