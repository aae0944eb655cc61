#pragma once

#include <bit>

#include "directory/shard.h"

namespace listcast::directory {

// Counts the votes of one phase. A quorum is a majority whose votes all name each other's boot ids:
// a vote does not count beside that of a replica which knows that the voter has restarted since,
// and may have lost the vote with its disk.
class VoteTally {
 public:
  // Replaces an earlier vote of `slot`.
  void add_vote(const Shard& shard, size_t slot, const proto::Vote& vote);
  bool has_quorum(const Shard& shard) const { return contains_quorum(shard, voter_mask_); }
  // For a prepare: the lowest counter from which a quorum has voted for no accept, or UINT64_MAX.
  // No ballot between that counter and the prepared one has a commit, or can get one.
  uint64_t find_uncommitted_counter(const Shard& shard) const;
  // Returns how many voters of a prepare last voted for an accept of `counter`, which is not 0.
  size_t count_accept_votes(uint64_t counter) const;
  size_t get_voter_count() const { return std::popcount(voter_mask_); }
  // Returns the slots that a retransmission has to reach.
  unsigned get_missing_slots(const Shard& shard) const;

 private:
  bool contains_quorum(const Shard& shard, unsigned slot_mask) const;

  unsigned voter_mask_ = 0;
  // Each voter's Register::vote_counter.
  std::array<uint64_t, kMaxReplicaCount> vote_counters_{};
  // boot_ids_[voter][replica]
  std::array<std::array<BootId, kMaxReplicaCount>, kMaxReplicaCount> boot_ids_{};
};

// Collects the answers of one prepare to VoteRequest::silence_seconds.
class PresenceTally {
 public:
  void add_vote(size_t slot, const proto::Vote& vote) { votes_[slot] = vote; }
  // Whether no voter has heard the member, and a majority would have if it had polled.
  bool is_silent(const Shard& shard, uint32_t member_id) const;

 private:
  std::map<size_t, proto::Vote> votes_;
};

}  // namespace listcast::directory
