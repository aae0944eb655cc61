// The overlay splits into two parts of several sites, and every client keeps its relays.
#include <gmock/gmock.h>

#include "tests/support/known_issue.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class OverlayPartitionTest : public CallFixture {
 protected:
  OverlayPartitionTest() : CallFixture(6) {}

  // Neither side's clients have a standby on the other side.
  void set_partition(bool is_split) {
    for (Relay& relay : relays_) relay.partition = is_split && topology_->find_site(relay.id) >= 3;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, OverlayPartitionTest, ::testing::Range(1, get_seed_count() + 1));

TEST_P(OverlayPartitionTest, MembersSendDirectlyAndReturn) {
  for (const size_t site : {0, 3}) add_participant(site);
  start_call({600e3});
  add_participant(4).core.join(now());
  run_for(2s);
  directory_port_->is_stopped = true;
  for (const bool is_split : {true, false}) {
    set_partition(is_split);
    measure_for(6s);
    EXPECT_LT(to_milliseconds(summarize_worst(kAudio).longest_gap), is_split ? 4500 : 300);
    run_for(4s);
    measure_for(2s);
    EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
    EXPECT_EQ(summarize_flow(participants_[0], participants_[1], kVideo).delivery_ratio, 1);
    EXPECT_EQ(participants_[0].transport.mode,
              is_split ? TransportMode::kMixed : TransportMode::kRelay);
  }
}

TEST_P(OverlayPartitionTest, ControlMessagesThroughThirdRelaysProveNoMediaPath) {
  for (const size_t site : {0, 3}) add_participant(site);
  start_call({});
  set_partition(true);
  for (const Participant& participant : participants_) {
    const auto third_relay = std::ranges::find_if(relays_, [&](const Relay& relay) {
      return topology_->find_site(relay.id) != participant.site &&
             participant.nat_permissions.contains(relay.client_port->address);
    });
    ASSERT_NE(third_relay, relays_.end());
    for (Relay& relay : relays_) {
      if (topology_->find_site(relay.id) == topology_->find_site(third_relay->id))
        relay.partition = participant.site == 0 ? 1 : 0;
    }
  }
  measure_for(8s);
  EXPECT_LT(to_milliseconds(summarize_worst(kAudio).longest_gap), 4500);
  measure_for(10s);
  EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
}

TEST_P(OverlayPartitionTest, PairWithoutADirectPathIsReported) {
  for (const size_t site : {0, 3}) add_participant(site, {.can_share_address = false});
  start_call({});
  set_partition(true);
  run_for(5s);
  EXPECT_THAT(participants_[0].transport.withheld_tracks,
              ::testing::ElementsAre(
                  WithheldTrack{participants_[1].member_id, kAudio, WithholdReason::kUnreachable}));
  set_partition(false);
  run_for(5s);
  EXPECT_THAT(participants_[0].transport.withheld_tracks, ::testing::IsEmpty());
}

TEST_P(OverlayPartitionTest, PausedPeerCausesNoDirectCopies) {
  for (const size_t site : {0, 3}) add_participant(site);
  start_call({});
  participants_[1].port.is_stopped = true;
  run_for(5s);
  participants_[1].port.is_stopped = false;
  for (int step = 0; step < 200; ++step, run_for(10ms))
    ASSERT_EQ(participants_[0].transport.mode, TransportMode::kRelay);
}

TEST_P(OverlayPartitionTest, KnownIssueAudioResumesWithinOneSecond) {
  for (const size_t site : {0, 3}) add_participant(site);
  start_call({});
  set_partition(true);
  measure_for(8s);
  const FlowSummary audio = summarize_worst(kAudio);
  ASSERT_GT(audio.delivery_ratio, 0.3);
  testing::expect_known_issue([&] { EXPECT_LT(audio.longest_gap, 1s); });
}

}  // namespace
}  // namespace listcast::client
