// A node's replica of one shard: a Paxos register per call name.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <compare>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "directory/call_value.h"

namespace listcast::directory {

inline constexpr size_t kMaxReplicaCount = 5;

// Random for each start of a node. Never 0.
using BootId = uint64_t;
// Index of a directory node, in order of name.
using NodeIndex = size_t;

// The boot id makes a ballot unique, so a proposer's counter needs no persistence.
struct Ballot {
  uint64_t counter = 0;
  BootId boot_id = 0;

  static Ballot decode(const proto::Ballot& message) {
    return {message.counter(), message.boot_id()};
  }
  void encode(proto::Ballot& message) const {
    message.set_counter(counter);
    message.set_boot_id(boot_id);
  }
  Ballot get_next() const { return {counter + 1, boot_id}; }
  friend auto operator<=>(const Ballot&, const Ballot&) = default;
};

// A value that a majority has accepted. Only these reach clients.
struct Commit {
  Ballot ballot;
  ValuePointer value;
  std::string signature_header;

  std::string get_signed_roster() const { return signature_header + value->roster(); }
};

using CommitPointer = std::shared_ptr<const Commit>;

struct Register {
  // In memory only: the node's counter ceiling stands in for it after a restart.
  Ballot promised;
  // Whether an accept carried the promise, so that its proposer may never use it.
  bool is_promise_speculative = false;
  // Durable. `value` is null until the first accept.
  Ballot accepted;
  ValuePointer value;
  // Durable: this replica has voted for no accept above this counter. `accepted` can be a later
  // ballot, whose value it has only copied.
  uint64_t vote_counter = 0;
  // When this process first held a value of that version.
  TimePoint value_time;
  // The latest promise or accept, or the start of the process.
  TimePoint vote_time;

  // A ballot of this node that ended without a commit, and the version from which the events of
  // its value have never been committed. Durable while it equals `accepted`.
  Ballot abandoned_ballot;
  uint64_t uncommitted_version = 0;

  // In memory only: the latest commit known here, and the version that each replica holds.
  CommitPointer commit;
  std::array<uint64_t, kMaxReplicaCount> held_versions{};
  uint8_t remaining_resend_count = 0;
  bool is_resend_scheduled = false;

  // Durable: some member has not confirmed a change in time.
  bool is_delivery_overdue = false;
  // In memory only: every member has confirmed this version.
  uint64_t delivered_version = 0;
  // Durable, by incarnation: the address from which a member watches this replica, unless `value`
  // has it. It differs behind a symmetric NAT, and between replicas of two IP versions.
  std::map<uint64_t, std::string> watcher_addresses;

  bool has_members() const { return value != nullptr && value->members_size() > 0; }
  bool has_active_call() const { return value != nullptr && is_active(*value); }
  uint64_t get_committed_version() const { return commit ? commit->value->version() : 0; }
};

// The accepted values of a shard, by call name.
struct ShardContent {
  std::map<std::string, std::pair<Ballot, ValuePointer>> values;
  // See Shard.
  uint64_t purge_floor = 0;
  int64_t min_issue_time_ms = 0;
  uint64_t restore_counter = 0;
};

// See TimelineRotation.
enum class RotationPhase : uint8_t { kNone, kIdAdded, kIdsErased };

struct Shard {
  uint32_t index = 0;
  // The shard's replicas, in the same order on every node. An index into it is a slot.
  std::vector<NodeIndex> nodes;
  // nodes.size() if this node is no replica.
  size_t own_slot = 0;
  // Only a recovered replica votes.
  bool is_recovered = false;
  // Durable: the replicas that the last change of placement left unrecovered, until they vote.
  std::vector<std::string> recovering_names;
  // Durable. See handover.h.
  proto::Handover handover;
  // Durable.
  proto::Timeline timeline;
  // The furthest phase that this process has applied to `timeline`.
  RotationPhase rotation_phase = RotationPhase::kNone;
  // When Timeline.awaits_witnesses ends, if the shard stays recovered.
  TimePoint witness_deadline;
  // Durable, by LoadedDisk.lineage_id: the copies from which the shard has yet to recover, and
  // those that a cold start has counted as intact.
  std::vector<uint64_t> unproven_lineage_ids;
  std::vector<uint64_t> merged_lineage_ids;
  // Every register has promised every ballot up to this counter.
  uint64_t promised_counter = 0;
  // Values accepted at this counter or below are void.
  uint64_t purge_floor = 0;
  // Durable: the counter of the latest recovery in which most disks may have been old. A value of
  // this version or below may have had later versions, which are lost.
  uint64_t restore_counter = 0;
  // Durable: a restore or an initialization has revoked the tokens from before this Unix time.
  int64_t min_issue_time_ms = 0;
  // The start of the names of the ledger's registers. kick_ledger.cc computes it at its first use.
  std::string ledger_prefix;
  // Ordered, so that a copy can resume after a name.
  std::map<std::string, Register> registers;
  // Finds a register in two cache misses instead of twenty. The keys point into `registers`.
  absl::flat_hash_map<std::string_view, Register*> register_index;

  size_t get_quorum_size() const { return nodes.size() / 2 + 1; }

  bool is_local() const { return own_slot < nodes.size(); }

  unsigned get_peer_slots() const { return ~(1U << own_slot); }

  Register* find_register(std::string_view call_name) {
    const auto entry = register_index.find(call_name);
    return entry == register_index.end() ? nullptr : entry->second;
  }
};

}  // namespace listcast::directory
