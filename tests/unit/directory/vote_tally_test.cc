#include "directory/vote_tally.h"

#include <gtest/gtest.h>

namespace listcast::directory {
namespace {

void add_vote(VoteTally& tally, const Shard& shard, size_t slot,
              const std::vector<BootId>& boot_ids) {
  proto::Vote vote;
  vote.mutable_boot_ids()->Add(boot_ids.begin(), boot_ids.end());
  tally.add_vote(shard, slot, vote);
}

TEST(VoteTallyTest, VoteDoesNotCountBesideOneThatKnowsOfItsRestart) {
  const Shard shard{.nodes = {0, 1, 2, 3, 4}};
  VoteTally tally;
  add_vote(tally, shard, 0, {10, 11, 12, 13, 14});
  add_vote(tally, shard, 1, {10, 11, 12, 13, 14});
  EXPECT_EQ(tally.get_missing_slots(shard) & 0x1f, 0b11100);
  add_vote(tally, shard, 2, {10, 21, 12, 13, 14});
  EXPECT_FALSE(tally.has_quorum(shard));
  EXPECT_EQ(tally.get_missing_slots(shard) & 0x1f, 0b11111);
  add_vote(tally, shard, 3, {10, 21, 12, 13, 0});
  EXPECT_TRUE(tally.has_quorum(shard));
}

TEST(VoteTallyTest, UnknownBootMatchesNothing) {
  const Shard shard{.nodes = {0, 1, 2}};
  VoteTally tally;
  add_vote(tally, shard, 0, {10, 0, 12});
  add_vote(tally, shard, 1, {10, 11, 12});
  EXPECT_FALSE(tally.has_quorum(shard));
  add_vote(tally, shard, 0, {10, 11, 12});
  EXPECT_TRUE(tally.has_quorum(shard));
}

}  // namespace
}  // namespace listcast::directory
