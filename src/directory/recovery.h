#pragma once

#include <list>

#include "directory/peer_network.h"
#include "directory/register_store.h"

namespace listcast::directory {

// Copies the shards that this node has not recovered from their other replicas, and serves such
// copies. A shard is recovered once it has been copied in full, with no donor restarting in
// between, from one of:
// - a majority of recovered peers;
// - a majority of its previous replicas, as they hand it over (handover.h);
// - a majority of the replicas to which a reversal returns, if the rest cannot have saved a change;
// - all peers, and the leaving replicas while they may hold a change that the peers lack.
class Recovery {
 public:
  Recovery(NodeContext& context, RegisterStore& store, PeerNetwork& network);

  // Starts to copy every shard that is not recovered, from the beginning.
  void start_copies();
  void handle_copy_request(NodeIndex sender, Shard& shard, const proto::CopyRequest& request);
  void handle_copy_chunk(NodeIndex sender, Shard& shard, const proto::CopyChunk& chunk);
  void handle_boot_change(NodeIndex node);
  void handle_timeout();
  TimePoint get_next_deadline() const { return deadline_; }
  // Returns the nodes other than its replicas that the recovery of `shard` may have to wait for.
  std::vector<NodeIndex> list_required_nodes(const Shard& shard) const;

 private:
  // The copy of one shard from one donor.
  struct Transfer {
    NodeIndex donor = 0;
    uint64_t nonce = 0;
    std::string after_name;
    // kNever unless a request is in flight.
    TimePoint timeout = kNever;
    bool is_complete = false;
    // What the donor was when it served each chunk so far. See proto::Handover.
    bool is_donor_recovered = true;
    bool is_donor_settled = true;
    // Of the latest chunk. A source that is revoked stays revoked.
    proto::Handover donor_handover;
    // Whether ShardCopy::is_settled was set when the transfer began.
    bool follows_settlement = false;
    // The donor has restarted after the other transfers began, and they can do without it.
    bool is_suspended = false;
  };

  struct ShardCopy {
    Shard* shard = nullptr;
    std::vector<Transfer> transfers;
    // The size of the shard in the previous placement, or 0 if no donor has reported a step.
    size_t previous_size = 0;
    // Whether this node or a donor is settled, so that the leaving replicas are not needed.
    bool is_settled = false;
    // What recovered donors have sent.
    ShardContent recovered_content;
  };

  // Limits the chunks in flight from one donor by additive increase and multiplicative decrease,
  // because one lost datagram loses a whole chunk.
  struct Window {
    size_t size = 4;
    TimePoint decrease_time;
  };

  void observe_handover(ShardCopy& copy, const proto::Handover& handover);
  void restart_transfer(const ShardCopy& copy, Transfer& transfer);
  // Restarts all transfers if one is suspended and the other donors are too few.
  void resume_transfers(ShardCopy& copy);
  void request_chunk(const Shard& shard, Transfer& transfer);
  static bool has_recovered_majority(const ShardCopy& copy);
  // Whether the complete copies of donors that have lost nothing hold every saved change.
  bool has_current_copies(const ShardCopy& copy) const;
  bool has_all_copies(const ShardCopy& copy) const;
  void record_possible_restore(const ShardCopy& copy);

  NodeContext& context_;
  RegisterStore& store_;
  PeerNetwork& network_;
  std::list<ShardCopy> copies_;
  // Indexed by NodeIndex.
  std::vector<Window> windows_;
  TimePoint deadline_;
};

}  // namespace listcast::directory
