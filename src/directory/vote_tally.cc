#include "directory/vote_tally.h"

#include <algorithm>
#include <bit>

namespace listcast::directory {

void VoteTally::add_vote(const Shard& shard, size_t slot, const proto::Vote& vote) {
  if (vote.boot_ids_size() != std::ssize(shard.nodes)) return;
  voter_mask_ |= 1U << slot;
  std::ranges::copy(vote.boot_ids(), boot_ids_[slot].begin());
  vote_counters_[slot] = vote.has_vote_counter() ? vote.vote_counter() : vote.accepted().counter();
}

uint64_t VoteTally::find_uncommitted_counter(const Shard& shard) const {
  uint64_t lowest_counter = UINT64_MAX;
  for (const uint64_t counter : vote_counters_) {
    unsigned slot_mask = 0;
    for (size_t slot = 0; slot < shard.nodes.size(); ++slot)
      slot_mask |= vote_counters_[slot] <= counter ? 1U << slot : 0;
    if (counter < lowest_counter - 1 && contains_quorum(shard, slot_mask & voter_mask_))
      lowest_counter = counter + 1;
  }
  return lowest_counter;
}

size_t VoteTally::count_accept_votes(uint64_t counter) const {
  return std::ranges::count_if(vote_counters_, [&](uint64_t voted) { return voted == counter; });
}

bool VoteTally::contains_quorum(const Shard& shard, unsigned slot_mask) const {
  const auto is_consistent = [&](unsigned mask) {
    for (size_t voter = 0; voter < shard.nodes.size(); ++voter) {
      for (size_t other = 0; other < shard.nodes.size(); ++other) {
        if ((mask >> voter & mask >> other & 1) != 0 &&
            boot_ids_[voter][other] != boot_ids_[other][other]) {
          return false;
        }
      }
    }
    return true;
  };
  for (unsigned mask = slot_mask; mask != 0; mask = (mask - 1) & slot_mask) {
    if (static_cast<size_t>(std::popcount(mask)) == shard.get_quorum_size() &&
        is_consistent(mask)) {
      return true;
    }
  }
  return false;
}

unsigned VoteTally::get_missing_slots(const Shard& shard) const {
  // A majority that is no quorum holds outdated votes, which all voters have to renew.
  return get_voter_count() >= shard.get_quorum_size() ? ~0U : ~voter_mask_;
}

bool PresenceTally::is_silent(const Shard& shard, uint32_t member_id) const {
  size_t silence_count = 0;
  for (const auto& [slot, vote] : votes_) {
    if (std::ranges::count(vote.heard_members(), member_id) > 0) return false;
    if (!vote.is_presence_unknown() ||
        std::ranges::count(vote.unresponsive_members(), member_id) > 0) {
      ++silence_count;
    }
  }
  return silence_count >= shard.get_quorum_size();
}

}  // namespace listcast::directory
