#pragma once

#include <list>

#include "directory/peer_network.h"
#include "directory/register_store.h"

namespace listcast::directory {

// Copies the shards that this node has not recovered from their other replicas, and serves such
// copies. A shard is recovered once it has been copied in full from a majority of recovered peers,
// or from all peers, with no peer restarting in between.
class Recovery {
 public:
  Recovery(NodeContext& context, RegisterStore& store, PeerNetwork& network);

  // Starts to copy every shard that is not recovered, from the beginning.
  void start_copies();
  void handle_copy_request(NodeIndex sender, const Shard& shard, const proto::CopyRequest& request);
  void handle_copy_chunk(NodeIndex sender, Shard& shard, const proto::CopyChunk& chunk);
  void handle_boot_change(NodeIndex node);
  void handle_timeout();
  TimePoint get_next_deadline() const { return deadline_; }

 private:
  // The copy of one shard from one donor.
  struct Transfer {
    NodeIndex donor = 0;
    uint64_t nonce = 0;
    std::string after_name;
    // kNever unless a request is in flight.
    TimePoint timeout = kNever;
    bool is_complete = false;
    // Whether the donor was recovered when it served each chunk so far.
    bool is_donor_recovered = true;
  };

  struct ShardCopy {
    Shard* shard = nullptr;
    std::vector<Transfer> transfers;
  };

  // Limits the chunks in flight from one donor by additive increase and multiplicative decrease,
  // because one lost datagram loses a whole chunk.
  struct Window {
    size_t size = 4;
    TimePoint decrease_time;
  };

  void restart_transfer(Transfer& transfer);
  void request_chunk(const Shard& shard, Transfer& transfer);
  static bool is_finished(const ShardCopy& copy);

  NodeContext& context_;
  RegisterStore& store_;
  PeerNetwork& network_;
  std::list<ShardCopy> copies_;
  // Indexed by NodeIndex.
  std::vector<Window> windows_;
  TimePoint deadline_;
};

}  // namespace listcast::directory
