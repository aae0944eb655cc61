#pragma once

#include <list>

#include "directory/peer_network.h"
#include "directory/register_store.h"
#include "directory/timeline_rotation.h"

namespace listcast::directory {

// Copies the shards that this node has not recovered from their other replicas, and serves such
// copies. A shard is recovered once it has been copied in full, with no donor restarting in
// between, from one of:
// - a majority of recovered peers;
// - a majority of its previous replicas, as they hand it over (handover.h);
// - a majority of the replicas to which a reversal returns, if the rest cannot have saved a change;
// - all peers, and the leaving replicas while they may hold a change that the peers lack, if
//   cold_start.h allows that. The shard then moves to a new timeline.
// Copies are staged in memory. The shard takes exactly the content of the disks that it relies on.
class Recovery {
 public:
  // `handle_content` is called when a shard's content has been replaced.
  Recovery(NodeContext& context, RegisterStore& store, PeerNetwork& network,
           TimelineRotation& rotation, std::function<void(Shard&)> handle_content);

  // Starts to copy every shard that is not recovered, from the beginning.
  void start_copies();
  void handle_copy_request(NodeIndex sender, Shard& shard, const proto::CopyRequest& request);
  void handle_copy_chunk(NodeIndex sender, Shard& shard, const proto::CopyChunk& chunk);
  // The disks of `names` were old at the cold start that began the shard's timeline. If those are
  // most, the shard stops, on this replica and on each that it then asks for a copy.
  void report_old_disks(Shard& shard, const std::vector<std::string>& names);
  void handle_boot_change(NodeIndex node);
  // Something that a copy waits for has happened.
  void schedule_check() { deadline_ = context_.now; }
  void handle_timeout();
  TimePoint get_next_deadline() const { return deadline_; }
  // Returns the nodes other than its replicas that the recovery of `shard` may have to wait for.
  std::vector<NodeIndex> list_required_nodes(const Shard& shard) const;
  std::vector<StoppedShard> list_stopped_shards() const;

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
    // Of the first chunk, if there has been one.
    std::optional<proto::Timeline> donor_timeline;
    uint64_t donor_disk_id = 0;
    ShardContent content;
  };

  struct ShardCopy {
    Shard* shard = nullptr;
    std::vector<Transfer> transfers;
    // The size of the shard in the previous placement, or 0 if no donor has reported a step.
    size_t previous_size = 0;
    // Whether this node or a donor is settled, so that the leaving replicas are not needed.
    bool is_settled = false;
    // The latest refusal of a cold start, and when the donors are asked again.
    std::optional<StoppedShard> stop;
    TimePoint retry_time = kNever;
    // A rotation between two reads can cause one refusal, so only a repeated one is reported.
    bool is_stop_confirmed = false;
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
  static ValuePointer find_value(const ShardCopy& copy, const std::string& call_name,
                                 Ballot ballot);
  proto::Timeline read_timeline(NodeIndex donor, const proto::CopyChunk& chunk) const;
  void observe_old_disks(Shard& shard, const proto::Timeline& timeline);
  static void record_cold_start(Shard& shard);
  // Returns whether the shard has been recovered.
  bool try_finish_copy(ShardCopy& copy);
  static bool has_recovered_majority(const ShardCopy& copy);
  // Whether the complete copies of donors that have lost nothing hold every saved change.
  bool has_current_copies(const ShardCopy& copy) const;
  // Whether a cold start needs the donor of `transfer`.
  static bool is_required(const ShardCopy& copy, const Transfer& transfer);
  // Returns whether the cold start is allowed, and has rotated the timeline.
  bool advance_cold_start(ShardCopy& copy);
  std::optional<StoppedShard> check_disks(const ShardCopy& copy) const;
  // Gives the shard the merged content of the complete transfers that `is_used` selects, and its
  // own if `keeps_own_content`.
  void apply_copies(const ShardCopy& copy, bool keeps_own_content,
                    const std::function<bool(const Transfer&)>& is_used);

  NodeContext& context_;
  RegisterStore& store_;
  PeerNetwork& network_;
  TimelineRotation& rotation_;
  const std::function<void(Shard&)> handle_content_;
  std::list<ShardCopy> copies_;
  // Indexed by NodeIndex.
  std::vector<Window> windows_;
  TimePoint deadline_;
};

}  // namespace listcast::directory
