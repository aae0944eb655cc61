#pragma once

#include <deque>
#include <functional>
#include <set>

#include "directory/directory_id.h"
#include "directory/durable_positions.h"
#include "directory/node_context.h"
#include "directory/shard_state.h"
#include "directory/storage.h"

namespace listcast::directory {

// Every replica purges the tombstones that are older than this many purge intervals.
inline constexpr int kMaxPurgeAgeFactor = 3;

// Returns an empty message if `state` has no valid one.
proto::StoredNode parse_stored_node(const StoredState& state);

// Changes the durable part of the shards, and writes the changes in batches (group commit). It also
// holds the node's ballot counter, which is at least every counter that the node has seen.
class RegisterStore {
 public:
  // Loads `state` into the context's shards. Throws std::runtime_error if it belongs to another
  // node, cluster or placement.
  RegisterStore(NodeContext& context, const StoredState& state, Storage& storage);

  uint64_t get_counter() const { return counter_; }
  void observe_counter(uint64_t counter);
  Ballot make_ballot();
  // Returns a counter that this process had reached `age` ago, or 0. It tells the age of a version
  // without a wall clock. `age` is at most three purge intervals.
  uint64_t get_past_counter(Duration age) const;
  // Whether a restart would keep a promise of `counter`, with no further write.
  bool is_promise_durable(uint64_t counter) const { return counter <= durable_ceiling_; }
  // Whether a restart would refuse the previous placement.
  bool is_placement_durable() const { return completed_sequence_ > 0; }

  Register& get_or_create_register(Shard& shard, const std::string& call_name);
  // Stores `value` unless the register has a later one or `ballot` is void.
  void adopt_value(Shard& shard, const std::string& call_name, Ballot ballot, ValuePointer value);
  // Raises Register::vote_counter to the accepted ballot.
  void record_vote(Shard& shard, const std::string& call_name, Register& entry);
  void set_delivery_overdue(Shard& shard, const std::string& call_name, bool is_overdue);
  // Updates Register::watcher_addresses if `incarnation` is a member.
  void set_watcher_address(Shard& shard, const std::string& call_name, uint64_t incarnation,
                           const std::string& address);
  // This node's accept of `ballot` has ended without a commit. See Register::abandoned_ballot.
  void abandon_ballot(Shard& shard, const std::string& call_name, Ballot ballot,
                      uint64_t uncommitted_version);
  // Erases the values that `purge_floor` makes void.
  void raise_purge_floor(Shard& shard, uint64_t purge_floor);
  // Makes a shard that does not vote an intact copy of exactly `content`. Its promises stay.
  void replace_content(Shard& shard, const ShardContent& content, proto::Timeline timeline);
  void raise_restore_counter(Shard& shard, uint64_t counter);
  // Replaces a local shard, which then has to recover. The node gets a new boot id, so that no peer
  // combines what it has read of the shard before and after.
  void install_shard(Shard& shard, const ShardInstallation& installation);
  // Sets shard.is_recovered, then calls `handle_recovered`, once all adopted state is durable.
  void mark_recovered(Shard& shard, std::function<void()> handle_recovered);
  // That replica votes on the shard. After the last added one, a former replica erases the shard.
  void observe_recovery(Shard& shard, const std::string& node_name);
  // The next batch stores the shard's own fields, or the node's.
  void mark_shard_dirty(const Shard& shard) { dirty_shards_.insert(shard.index); }
  void mark_node_dirty() { is_node_dirty_ = true; }

  // Both are described in proto::StoredNode.
  uint64_t get_previous_placement_hash() const { return previous_placement_hash_; }
  uint64_t get_removal_base_hash() const { return removal_base_hash_; }
  // The other nodes have taken the step that removes this one.
  void observe_removal();
  // Whether that is durable, so that the next Replica takes the step too.
  bool is_removal_durable() const { return is_removal_durable_; }

  const DirectoryId& get_directory_id() const { return directory_id_; }
  // See proto::StoredNode.
  uint64_t get_disk_id() const { return disk_id_; }
  DiskStatus get_disk_status() const;
  // The disk is blank. Calls `handle_durable` once it has stored its part in the initialization.
  void initialize_disk(std::function<void()> handle_durable);
  // The disk is blank. Sets each shard's min_issue_time_ms to the present.
  void revoke_earlier_tokens();
  // Handles the claim of a peer with this placement. Returns whether the disk has got its id.
  bool observe_claim(NodeIndex node, const proto::DiskClaim& claim);
  DurablePositions& get_positions() { return positions_; }
  // Handles what a peer has seen of this node. Returns true if the node was rolled back: it then
  // has a new boot id, and shards to recover.
  bool detect_rollback(NodeIndex witness, const proto::SeenPosition& seen);
  // Adds to the Timeline.old_disk_names of `shard`. Returns true if they have become most of its
  // replicas: the node then has a new boot id, and the shard is neither recovered nor intact.
  bool add_old_disks(Shard& shard, const std::vector<std::string>& names);

  // Calls `callback`, possibly at once, when every change made so far is durable.
  void run_when_durable(std::function<void()> callback);
  // Whether so many callbacks wait for the disk that the node should stop voting.
  bool is_backlog_full() const;
  // Returns how long the latest batch took, or the one in progress if that has taken longer. An
  // idle node writes one per second.
  Duration get_write_delay() const;
  // Whether that delay is too long for this node's vote to save a change in time.
  bool is_disk_stalled() const;
  // Call it a few times per second.
  void handle_timeout();
  bool has_startable_batch() const;
  void start_batch();
  void handle_write_completion(uint64_t sequence);

 private:
  void load_state(const StoredState& state);
  // Each returns false if an entry is missing or invalid.
  bool load_node(const proto::StoredNode& node);
  bool load_shards(const StoredState& state, const proto::StoredNode& node,
                   const Placement::ShardNames& previous_names);
  bool load_registers(const StoredState& state);
  void erase_registers(Shard& shard);
  bool update_directory_id();
  // Returns whether a shard has to recover again.
  bool distrust_loaded_copies(NodeIndex witness, const DurablePositions::OldCopy& copy);
  void discard_copy(Shard& shard);
  void revoke_recovery(Shard& shard);
  void end_witness_periods();
  void sample_counter();
  void mark_dirty(const Shard& shard, const std::string& call_name);
  bool has_changes() const;

  NodeContext& context_;
  Storage& storage_;
  DurablePositions positions_;
  DirectoryId directory_id_;
  uint64_t disk_id_ = 0;
  uint64_t previous_placement_hash_ = 0;
  uint64_t removal_base_hash_ = 0;
  bool is_removal_durable_ = false;
  uint64_t counter_ = 0;
  std::deque<std::pair<TimePoint, uint64_t>> counter_samples_;
  // Promises stay below the ceiling, so that a prepare rarely waits for the disk.
  uint64_t ceiling_ = 0;
  uint64_t durable_ceiling_ = 0;
  // The value of is_recovered to store, by shard index.
  std::vector<bool> is_stored_as_recovered_;

  bool has_damage_entry_ = false;
  bool is_node_dirty_ = true;
  std::set<uint32_t> dirty_shards_;
  std::set<std::pair<uint32_t, std::string>> dirty_registers_;
  uint64_t started_sequence_ = 0;
  uint64_t completed_sequence_ = 0;
  TimePoint batch_start_time_;
  Duration batch_duration_{};
  std::deque<std::pair<uint64_t, std::function<void()>>> waiting_callbacks_;
};

}  // namespace listcast::directory
