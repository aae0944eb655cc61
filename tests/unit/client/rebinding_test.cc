// A member's NAT changes its address while no relay is reachable.
#include "membership/protocol.h"
#include "tests/support/known_issue.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class RebindingTest : public CallFixture {
 protected:
  void start_fallback() {
    start_call({});
    kill_all_relays();
    run_for(3s);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RebindingTest, ::testing::Range(1, get_seed_count() + 1));

TEST_P(RebindingTest, AudioResumesWhenTheDirectoryReturnsWithANewSession) {
  add_participants(3, 2);
  start_fallback();
  directory_port_->is_stopped = true;
  run_for(membership::kSilenceTimeout + 30s);
  rebind_nat(participants_[0]);
  run_for(3s);
  directory_port_->is_stopped = false;
  run_for(3s);
  measure_for(2s);
  EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
}

TEST_P(RebindingTest, MemberThatLosesItsRelaysAndItsAddressTogetherAppliesAChangeInTime) {
  add_participants(3, 2);
  start_call({});
  participants_[0].is_cut_off_from_relays = true;
  rebind_nat(participants_[0]);
  remove_member(participants_[1]);
  run_for(2s);
  EXPECT_EQ(participants_[0].core.get_roster().members.size(), 2);
}

TEST_P(RebindingTest, KnownIssueMutedMemberThatLosesItsRelaysAndItsAddressAppliesAChangeLate) {
  add_participants(2, 2);
  start_call({});
  Participant& muted = participants_[0];
  for (Participant& participant : participants_)
    participant.core.set_track_muted(now(), kAudio, true);
  Duration max_delay{};
  for (int phase = 0; phase < 6; ++phase) {
    muted.is_cut_off_from_relays = false;
    run_for(8s + phase * 200ms);
    const uint64_t version = muted.roster_version;
    muted.is_cut_off_from_relays = true;
    rebind_nat(muted);
    participants_[1].core.leave_source(now(), std::to_string(phase));
    const TimePoint start_time = now();
    while (muted.roster_version == version && now() < start_time + 5s) run_for(10ms);
    max_delay = std::max(max_delay, now() - start_time);
  }
  EXPECT_LT(max_delay, 2600ms);
  testing::expect_known_issue([&] { EXPECT_LE(max_delay, 2s); });
}

TEST_P(RebindingTest, PeerWithoutAFilterPassesTheAddressOnWithoutTheDirectory) {
  add_participants(4, 2);
  participants_[1].has_filtering_nat = false;
  start_fallback();
  directory_port_->is_stopped = true;
  for (int index = 0; index < 2; ++index) {
    rebind_nat(participants_[0]);
    measure_for(5s);
    EXPECT_LT(summarize_worst(kAudio).longest_gap, 1s);
  }
  rebind_nat(participants_[2]);
  measure_for(5s);
  EXPECT_LT(summarize_worst(kAudio).longest_gap, 1s);
  for (const size_t index : {0, 3}) rebind_nat(participants_[index]);
  measure_for(40s);
  EXPECT_LT(summarize_worst(kAudio).longest_gap, 1s);
}

}  // namespace
}  // namespace listcast::client
