// The open issues of failover and rate control (docs/known-issues.md).
#include "tests/support/known_issue.h"

#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class ClientKnownIssueTest : public CallFixture {
 protected:
  void expect_gap_issue(uint8_t track_id, Duration limit) {
    const Duration gap = summarize_worst(track_id).longest_gap;
    testing::expect_known_issue([&] { EXPECT_LT(gap, limit); });
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, ClientKnownIssueTest, ::testing::Range(1, get_seed_count() + 1));

TEST_P(ClientKnownIssueTest, AudioResumesAfterANatRebindingWithoutRelaysOrDirectory) {
  add_participants(3, 2);
  start_call({});
  kill_all_relays();
  directory_port_->is_stopped = true;
  run_for(2s);
  measure_for(1s);
  ASSERT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
  rebind_nat(participants_[0]);
  measure_for(5s);
  expect_gap_issue(kAudio, 1s);
}

TEST_P(ClientKnownIssueTest, ForwarderWhoseDownlinkSlowsTakesNoVideoFromOthers) {
  add_participants(5, 2);
  join_all();
  Participant& sender = participants_[0];
  sender.start_media({1.5e6});
  run_for(4s);
  sender.is_cut_off_from_relays = true;
  run_for(8s);
  measure_for(1s);
  ASSERT_EQ(count_complete_flows(&sender, nullptr, kVideo), 4);
  Participant& forwarder =
      *std::ranges::max_element(participants_, {}, [](Participant& participant) {
        return participant.core.get_statistics().forwarded_packet_count;
      });
  forwarder.downlink.bits_per_second = 800e3;
  measure_for(3s);
  testing::expect_known_issue(
      [&] { EXPECT_EQ(count_complete_flows(&sender, nullptr, kVideo), 3); });
  run_for(10s);
  measure_for(2s);
  EXPECT_EQ(count_complete_flows(&sender, nullptr, kVideo), 3);
}

TEST_P(ClientKnownIssueTest, VideoStartsInAMixedCallAfterAStepOfTheUplinksDelay) {
  add_participants(3, 2);
  join_all();
  Participant& sender = participants_[0];
  participants_[2].start_media({});
  participants_[2].is_cut_off_from_relays = true;
  sender.uplink.added_delay = 40ms;
  run_for(4s);
  sender.start_media({1.5e6});
  run_for(4s);
  measure_for(4s);
  ASSERT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
  testing::expect_known_issue([&] { EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1); });
}

TEST_P(ClientKnownIssueTest, FirstSpeechArrivesSoonAfterThreeFailuresOfAnIdleListenersRelays) {
  Participant& speaker = add_participant(0);
  Participant& listener = add_participant(1, {.can_share_address = false});
  join_all();
  run_for(20s);
  const auto relays = listener.core.get_statistics().relays;
  for (const auto& relay : {relays.remote, relays.backup, relays.primary}) {
    run_for(3s);
    kill_relay(get_relay(relay));
  }
  speaker.start_media({});
  measure_for(8s);
  const FlowSummary audio = summarize_flow(speaker, listener, kAudio);
  ASSERT_GT(audio.delivery_ratio, 0);
  testing::expect_known_issue([&] { EXPECT_LT(audio.longest_gap, 1s); });
}

TEST_P(ClientKnownIssueTest, LowRateVideoStartsSoonInAFallback) {
  add_participants(3, 3);
  for (Participant& participant : participants_) participant.keyframe_size_ratio = 1;
  start_call({300e3});
  kill_all_relays();
  measure_for(12s);
  ASSERT_GT(summarize_worst(kVideo).delivery_ratio, 0);
  expect_gap_issue(kVideo, 2s);
}

TEST_P(ClientKnownIssueTest, DirectReceiverOfAMixedCallGetsLargeKeyframesFromAHomeUplink) {
  add_participants(3, 2);
  participants_[0].keyframe_size_ratio = 150;
  participants_[0].uplink.bits_per_second = 20e6;
  join_all();
  participants_[0].start_media({1.5e6});
  participants_[2].is_cut_off_from_relays = true;
  run_for(4s);
  measure_for(20s);
  const FlowSummary video = summarize_flow(participants_[0], participants_[2], kVideo);
  ASSERT_GT(video.delivery_ratio, 0.2);
  testing::expect_known_issue([&] { EXPECT_EQ(video.delivery_ratio, 1); });
}

TEST_P(ClientKnownIssueTest, MemberBehindASymmetricNatIsHeardInAFallback) {
  add_participants(2, 2);
  const SocketAddress& address = participants_[0].port.address;
  const SocketAddress& peer = participants_[1].port.address;
  // The mapping for the peer has another port than the one that the nodes see.
  const SocketAddress mapping = address.with_port(address.port + 1);
  network_.filter = [&, filter = network_.filter](testing::MemoryNetwork::Datagram datagram) {
    if (datagram.source == address && datagram.destination == peer) {
      participants_[0].nat_permissions[peer] = now();
      datagram.source = mapping;
    } else if (datagram.source == peer && datagram.destination == address) {
      participants_[1].nat_permissions[address] = now();
      return false;
    } else if (datagram.source == peer && datagram.destination == mapping) {
      participants_[1].nat_permissions[mapping] = now();
      datagram.destination = address;
    }
    return filter(datagram);
  };
  start_call({});
  measure_for(1s);
  ASSERT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
  kill_all_relays();
  measure_for(10s);
  expect_gap_issue(kAudio, 5s);
}

TEST_P(ClientKnownIssueTest, ExitAfterALeaveInAPartitionLeavesNoVerdict) {
  add_participants(3, 1);
  start_call({});
  Participant& leaver = participants_[0];
  leaver.is_cut_off_from_relays = true;
  leaver.core.leave(now());
  run_for(400ms);
  ASSERT_EQ(participants_[1].core.get_roster().members.size(), 2);
  leaver.port.is_stopped = true;
  leaver.is_cut_off_from_relays = false;
  run_for(8s);
  size_t verdict_count = 0;
  for (Relay& relay : relays_)
    verdict_count += relay.core->get_telemetry().list_verdicts(now()).size();
  testing::expect_known_issue([&] { EXPECT_EQ(verdict_count, 0); });
}

}  // namespace
}  // namespace listcast::client
