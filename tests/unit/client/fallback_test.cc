// Direct copies start, and stay within the uplink, whatever preceded the loss of the relays.
#include <gmock/gmock.h>

#include "tests/support/known_issue.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class FallbackTest : public CallFixture {
 protected:
  // Only the first `sender_count` participants publish.
  void start_senders(size_t sender_count) {
    join_all();
    for (size_t index = 0; index < sender_count; ++index) participants_[index].start_media({1.5e6});
    run_for(4s);
  }

  // The first of three participants sends directly to both others.
  void start_sender_without_relay() {
    add_participants(3, 2);
    start_senders(1);
    participants_[0].is_cut_off_from_relays = true;
    run_for(5s);
    measure_for(2s);
    ASSERT_EQ(count_complete_flows(&participants_[0], nullptr, kVideo), 2);
  }

  static void police_link(Participant& participant, std::optional<emulation::Link>& link,
                          double bits_per_second, Duration bucket_duration) {
    link.emplace(emulation::LinkConfig{.bits_per_second = bits_per_second,
                                       .burst_bytes = static_cast<size_t>(
                                           bits_per_second / 8 * to_seconds(bucket_duration)),
                                       .queue = emulation::QueueDiscipline::kPolicer},
                 participant.random());
  }

  // `uplink.offered` includes what this policer drops, but not what police_link's does.
  static void police_measured_uplink(LinkDirection& uplink, double bits_per_second,
                                     Duration bucket_duration) {
    uplink.bits_per_second = bits_per_second;
    uplink.queue_limit = 0ms;
    uplink.bucket_duration = bucket_duration;
  }

  // The first participant sends simulcast in a mixed call, and loses its relays three times.
  double measure_peak_rate_across_outages() {
    Participant& sender = participants_[0];
    sender.keyframe_size_ratio = 3;
    join_all();
    sender.start_media({150e3, 500e3, 1.4e6});
    run_for(5s);
    const TimePoint start_time = now();
    for (size_t index = 4; index < participants_.size(); ++index)
      participants_[index].is_cut_off_from_relays = true;
    for (const Duration outage_duration : {1600ms, 2200ms, 2800ms}) {
      sender.is_cut_off_from_relays = true;
      run_for(outage_duration);
      sender.is_cut_off_from_relays = false;
      run_for(5s);
    }
    return sender.uplink.find_peak_load(start_time) * sender.uplink.bits_per_second;
  }

  void start_mixed_call_with_large_keyframes() {
    add_participants(3, 2);
    participants_[0].keyframe_size_ratio = 50;
    participants_[0].uplink.bits_per_second = 20e6;
    start_senders(1);
    participants_[2].is_cut_off_from_relays = true;
    run_for(10s);
  }

  // Counts the joins within 700 ms of which the first participant gets a keyframe request.
  int count_joins_with_keyframe_request(int join_count) {
    int count = 0;
    for (int index = 0; index < join_count; ++index) {
      run_for(2500ms);
      const auto request_count = participants_[0].keyframe_request_count;
      add_participant(0).core.join(now());
      run_for(700ms);
      count += participants_[0].keyframe_request_count > request_count ? 1 : 0;
    }
    return count;
  }

  void expect_video_fallback(Duration max_gap) {
    kill_all_relays();
    measure_for(5s);
    EXPECT_LT(to_milliseconds(summarize_worst(kVideo).longest_gap), to_milliseconds(max_gap));
    measure_for(3s);
    EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, FallbackTest, ::testing::Range(1, get_seed_count() + 1));

TEST_P(FallbackTest, SenderWithARelayKeepsDirectCopiesWithinTheMaximum) {
  add_participants(12, 2);
  start_senders(1);
  const TimePoint failure_time = now();
  for (size_t index = 3; index < participants_.size(); ++index)
    participants_[index].is_cut_off_from_relays = true;
  measure_for(8s);
  const LinkDirection& uplink = participants_[0].uplink;
  EXPECT_LE(uplink.find_peak_load(failure_time - 2s) * uplink.bits_per_second,
            kDefaultMaxDirectBitRate);
  EXPECT_EQ(summarize_flow(participants_[0], participants_[1], kVideo).delivery_ratio, 1);
  measure_for(2s);
  EXPECT_EQ(count_complete_flows(&participants_[0], nullptr, kVideo), 3);
}

TEST_P(FallbackTest, SearchBesideRelayedVideoStaysWithinAKnownPolicer) {
  add_participants(4, 2);
  Participant& sender = participants_[0];
  police_measured_uplink(sender.uplink, 2e6, 240ms);
  start_senders(1);
  for (const size_t index : {2, 3}) participants_[index].is_cut_off_from_relays = true;
  const TimePoint start_time = now() + 4s;
  run_for(40s);
  EXPECT_LE(sender.uplink.find_peak_load(start_time) * sender.uplink.bits_per_second, 2e6);
}

TEST_P(FallbackTest, DirectReceiversCostRelayedReceiversNoLargeKeyframe) {
  add_participants(6, 2);
  participants_[0].keyframe_size_ratio = 150;
  start_senders(1);
  for (const size_t end_index : {3, 6}) {
    for (size_t index = 2; index < end_index; ++index)
      participants_[index].is_cut_off_from_relays = true;
    measure_for(10s);
    const FlowSummary video = summarize_flow(participants_[0], participants_[1], kVideo);
    EXPECT_EQ(video.delivery_ratio, 1);
    EXPECT_LT(to_milliseconds(video.delay_p99), 100);
  }
}

// Each keyframe queues for 30 ms or more, which is a saturation but no fall of the capacity.
TEST_P(FallbackTest, KeyframeRequestOfAMixedCallIsImmediateOnAConstantUplink) {
  start_mixed_call_with_large_keyframes();
  EXPECT_EQ(count_joins_with_keyframe_request(3), 3);
}

// 3 of the seeds 1 to 4 show it.
using KeyframeKnownIssueTest = FallbackTest;
INSTANTIATE_TEST_SUITE_P(Seeds, KeyframeKnownIssueTest, ::testing::Values(1, 3));

TEST_P(KeyframeKnownIssueTest, KeyframeRequestOfAMixedCallIsImmediateAfterADip) {
  start_mixed_call_with_large_keyframes();
  participants_[0].keyframe_size_ratio = 150;
  for (const double bits_per_second : {1e6, 20e6}) {
    participants_[0].uplink.bits_per_second = bits_per_second;
    run_for(bits_per_second < 2e6 ? 5s : 10s);
  }
  const int join_count = count_joins_with_keyframe_request(6);
  testing::expect_known_issue([&] { EXPECT_EQ(join_count, 6); });
}

TEST_P(FallbackTest, DirectReceiverOfAMixedCallGetsLargeKeyframes) {
  add_participants(3, 2);
  participants_[0].keyframe_size_ratio = 150;
  join_all();
  participants_[0].start_media({1.5e6});
  participants_[2].is_cut_off_from_relays = true;
  run_for(4s);
  measure_for(20s);
  const FlowSummary video = summarize_flow(participants_[0], participants_[2], kVideo);
  EXPECT_EQ(video.delivery_ratio, 1);
}

TEST_P(FallbackTest, SimulcastSenderThatRegainsItsRelayStaysWithinTheMaximum) {
  site_delay_ = 50ms;
  add_participants(12, 3);
  police_link(participants_[0], participants_[0].port.uplink, 5e6, 96ms);
  EXPECT_LE(measure_peak_rate_across_outages(), kDefaultMaxDirectBitRate);
}

TEST_P(FallbackTest, SimulcastSenderThatRegainsItsRelayOffersNoMoreThanItsUplink) {
  site_delay_ = 50ms;
  add_participants(12, 3);
  police_measured_uplink(participants_[0].uplink, 5e6, 96ms);
  // Relayed video is exempt from the maximum, so one keyframe per layer may add to a full window.
  constexpr double kKeyframeBitCount = 3 * (150e3 + 500e3 + 1.4e6) / 30;
  EXPECT_LE(measure_peak_rate_across_outages(), kDefaultMaxDirectBitRate + kKeyframeBitCount / 2);
}

TEST_P(FallbackTest, BacklogOfRelayedVideoLeavesInNoBurstAfterAFallback) {
  add_participants(6, 2);
  Participant& sender = participants_[0];
  sender.keyframe_size_ratio = 1;
  police_measured_uplink(sender.uplink, 8e6, 60ms);
  start_senders(1);
  for (const size_t index : {0, 3, 4, 5}) participants_[index].is_cut_off_from_relays = true;
  run_for(5s);
  sender.is_cut_off_from_relays = false;
  while (sender.transport.mode != TransportMode::kMixed && now() < start_time_ + 20s) run_for(10ms);
  run_for(1900ms);
  const TimePoint burst_time = now();
  for (size_t index = 1; index <= 150; ++index)
    sender.send_packet(kVideo, 1200, {.is_end_of_frame = index == 150});
  run_for(250ms);
  size_t offered_size = 0;
  for (const auto& [time, size] : sender.uplink.offered)
    offered_size += time >= burst_time ? size : 0;
  EXPECT_LT(offered_size, 150 * 1200);
}

// The receivers' delay looks like a saturation of the uplink at the low rate of the first probes.
TEST_P(FallbackTest, LateReceiversOfAShortFallbackCostNoRelayedVideo) {
  add_participants(3, 1);
  Participant& sender = participants_[0];
  sender.keyframe_size_ratio = 3;
  start_senders(1);
  for (Participant& participant : participants_) participant.is_cut_off_from_relays = true;
  while (sender.transport.mode != TransportMode::kDirect && now() < start_time_ + 20s) run_for(1ms);
  run_for(100ms);
  for (const size_t index : {1, 2}) participants_[index].downlink.added_delay = 45ms;
  run_for(100ms);
  for (Participant& participant : participants_) {
    participant.downlink.added_delay = 0ms;
    participant.is_cut_off_from_relays = false;
  }
  run_for(1500ms);
  measure_for(3s);
  const FlowSummary video = summarize_flow(sender, participants_[1], kVideo);
  EXPECT_EQ(video.delivery_ratio, 1);
  EXPECT_LT(to_milliseconds(video.delay_p99), 150);
}

TEST_P(FallbackTest, SlowReceiverTakesNoVideoFromASenderWithoutARelay) {
  add_participants(3, 2);
  participants_[0].keyframe_size_ratio = 3;
  participants_[2].downlink.bits_per_second = 800e3;
  start_senders(1);
  run_for(4s);
  participants_[0].is_cut_off_from_relays = true;
  run_for(5s);
  measure_for(5s);
  EXPECT_EQ(summarize_flow(participants_[0], participants_[1], kVideo).delivery_ratio, 1);
}

TEST_P(FallbackTest, SlowReceiverTakesNoFallbackVideoFromOneWithALayerLimit) {
  add_participants(3, 2);
  participants_[0].keyframe_size_ratio = 3;
  participants_[2].downlink.bits_per_second = 800e3;
  join_all();
  participants_[1].core.set_video_preference(now(), participants_[0].core.get_identity(),
                                             {.max_layer = 1});
  participants_[0].start_media({1.5e6});
  run_for(4s);
  participants_[0].is_cut_off_from_relays = true;
  run_for(5s);
  measure_for(5s);
  EXPECT_EQ(summarize_flow(participants_[0], participants_[1], kAudio).delivery_ratio, 1);
  EXPECT_EQ(summarize_flow(participants_[0], participants_[1], kVideo).delivery_ratio, 1);
}

TEST_P(FallbackTest, DownlinkThatSlowsDuringAFallbackTakesNoVideoFromOthers) {
  start_sender_without_relay();
  participants_[2].downlink.bits_per_second = 800e3;
  measure_for(10s);
  EXPECT_EQ(summarize_flow(participants_[0], participants_[1], kVideo).delivery_ratio, 1);
  participants_[2].downlink.bits_per_second = 100e6;
  run_for(8s);
  measure_for(1s);
  EXPECT_EQ(count_complete_flows(&participants_[0], nullptr, kVideo), 2);
}

TEST_P(FallbackTest, PolicedDownlinkTakesNoFallbackVideoFromOthers) {
  start_sender_without_relay();
  police_link(participants_[2], participants_[2].port.downlink, 800e3, 200ms);
  measure_for(10s);
  EXPECT_EQ(summarize_flow(participants_[0], participants_[1], kVideo).delivery_ratio, 1);
}

TEST_P(FallbackTest, StallsOfADownlinkAreNoBottleneckOfItsPath) {
  start_sender_without_relay();
  for (int stall = 0; stall < 4; ++stall) {
    // Its queue overflows after 200 ms.
    participants_[2].downlink.free_time = now() + 300ms;
    measure_for(2s);
    EXPECT_EQ(count_complete_flows(&participants_[0], nullptr, kVideo), 2);
  }
}

// The first copy of each frame can take all tokens, so that only the second path has loss.
TEST_P(FallbackTest, UplinkPolicerThatBeginsDuringAFallbackIsNotExceeded) {
  start_sender_without_relay();
  Participant& sender = participants_[0];
  police_measured_uplink(sender.uplink, 2.4e6, 50ms);
  const TimePoint start_time = now() + 2s;
  run_for(20s);
  EXPECT_LE(sender.uplink.find_peak_load(start_time) * sender.uplink.bits_per_second, 2.4e6);
}

TEST_P(FallbackTest, SenderThatRejoinsInAFallbackStaysWithinAKnownPolicer) {
  add_participants(4, 2);
  Participant& sender = participants_[0];
  sender.follows_target = true;
  sender.uplink = {.bits_per_second = 1e6, .queue_limit = 0ms, .bucket_duration = 500ms};
  start_senders(1);
  sender.is_cut_off_from_relays = true;
  run_for(8s);
  const TimePoint start_time = now() - 2s;
  sender.core.leave(now());
  sender.core.join(now());
  run_for(1500ms);
  sender.is_cut_off_from_relays = false;
  run_for(1500ms);
  EXPECT_LE(sender.uplink.find_peak_load(start_time), 1);
}

TEST_P(FallbackTest, TargetBitRateOfAMixedCallFitsAPolicedUplink) {
  add_participants(4, 2);
  Participant& sender = participants_[0];
  sender.follows_target = true;
  police_link(sender, sender.port.uplink, 2e6, 240ms);
  start_senders(1);
  run_for(4s);
  for (const size_t index : {2, 3}) participants_[index].is_cut_off_from_relays = true;
  measure_for(20s);
  EXPECT_EQ(summarize_flow(sender, participants_[1], kVideo).delivery_ratio, 1);
  EXPECT_LT(sender.target_bit_rate, 2e6);
}

// A third of the seeds lose frames while the limit over 2 s makes up for the first probe.
using FallbackKnownIssueTest = FallbackTest;
INSTANTIATE_TEST_SUITE_P(Seeds, FallbackKnownIssueTest, ::testing::Values(3));

TEST_P(FallbackKnownIssueTest, FirstSearchBehindAnUnknownPolicerCostsNoRelayedVideo) {
  add_participants(4, 2);
  Participant& sender = participants_[0];
  sender.follows_target = true;
  police_link(sender, sender.port.uplink, 2e6, 240ms);
  start_senders(1);
  run_for(4s);
  for (const size_t index : {2, 3}) participants_[index].is_cut_off_from_relays = true;
  measure_for(10s);
  const FlowSummary video = summarize_flow(sender, participants_[1], kVideo);
  ASSERT_GT(video.delivery_ratio, 0.8);
  testing::expect_known_issue([&] { EXPECT_EQ(video.delivery_ratio, 1); });
}

// With seeds 95 and 128, the limit is reached when it would end.
using FallbackReturnTest = FallbackTest;
INSTANTIATE_TEST_SUITE_P(Seeds, FallbackReturnTest, ::testing::Values(3, 95, 128));

TEST_P(FallbackReturnTest, LargestCatalogsStayWithinTheUplinkWhenTheRelaysReturn) {
  site_delay_ = 60ms;
  add_participants(12, 3);
  join_all();
  constexpr size_t kCameraCount = 4;
  for (size_t index = 0; index < kCameraCount; ++index) {
    Participant& sender = participants_[index];
    sender.follows_target = true;
    police_measured_uplink(sender.uplink, 5e6, 96ms);
    sender.start_media({1.5e6});
    for (size_t count = 2; count < kMaxTracksPerMember; ++count)
      sender.core.publish_track(now(), {TrackKind::kVideo, "vp8", std::string(85, 'x')});
  }
  run_for(5s);
  const TimePoint start_time = now();
  for (int outage = 0; outage < 2; ++outage) {
    kill_all_relays();
    run_for(6s);
    for (Relay& relay : relays_) start_relay(relay);
    measure_for(5s);
    EXPECT_LT(to_milliseconds(summarize_worst(kAudio).longest_gap), 1000);
  }
  double peak_load = 0;
  for (size_t index = 0; index < kCameraCount; ++index)
    peak_load = std::max(peak_load, participants_[index].uplink.find_peak_load(start_time));
  EXPECT_LE(peak_load, 1);
}

TEST_P(FallbackTest, TwoDirectReceiversGetEveryVideoWithinAHigherMaximum) {
  max_direct_bits_per_second_ = 15e6;
  add_participants(6, 3);
  for (Participant& participant : participants_)
    participant.uplink = {.bits_per_second = 20e6, .max_jitter = 2ms};
  start_senders(4);
  for (const size_t index : {4, 5}) participants_[index].is_cut_off_from_relays = true;
  run_for(3s);
  measure_for(8s);
  EXPECT_GE(summarize_worst(kVideo).delivery_ratio, 0.99);
}

TEST_P(FallbackTest, MixedCallWithLargeKeyframesStaysWithinAShallowUplink) {
  add_participants(4, 2);
  Participant& sender = participants_[0];
  sender.keyframe_size_ratio = 50;
  sender.uplink = {.bits_per_second = 5e6, .queue_limit = 15ms};
  join_all();
  sender.start_media({1.5e6});
  for (const size_t index : {2, 3}) participants_[index].is_cut_off_from_relays = true;
  run_for(20s);
  const TimePoint start_time = now();
  run_for(25s);
  EXPECT_LE(sender.uplink.find_peak_load(start_time), 1);
}

TEST_P(FallbackTest, OneOfTwoDirectReceiversGetsAVideoWithLargeKeyframes) {
  add_participants(4, 2);
  participants_[0].keyframe_size_ratio = 40;
  participants_[0].uplink.bits_per_second = 20e6;
  join_all();
  participants_[0].start_media({1.5e6});
  for (const size_t index : {2, 3}) participants_[index].is_cut_off_from_relays = true;
  run_for(5s);
  measure_for(20s);
  // The frames that large keyframes cost it are a known issue.
  EXPECT_GE(std::max(summarize_flow(participants_[0], participants_[2], kVideo).delivery_ratio,
                     summarize_flow(participants_[0], participants_[3], kVideo).delivery_ratio),
            0.7);
}

TEST_P(FallbackTest, TwoDirectReceiversGetEveryVideoThatFollowsItsTarget) {
  add_participants(6, 3);
  for (Participant& participant : participants_) {
    participant.uplink = {.bits_per_second = 20e6, .max_jitter = 2ms};
    participant.follows_target = true;
  }
  start_senders(4);
  const TimePoint start_time = now();
  for (const size_t index : {4, 5}) participants_[index].is_cut_off_from_relays = true;
  run_for(5s);
  measure_for(8s);
  testing::expect_known_issue([&] { EXPECT_GE(summarize_worst(kVideo).delivery_ratio, 0.99); });
  for (const size_t index : {0, 1, 2, 3}) {
    const Participant& participant = participants_[index];
    EXPECT_GT(participant.target_bit_rate, 1.1e6);
    EXPECT_LE(participant.uplink.find_peak_load(start_time) * 20e6, 5e6);
  }
}

TEST_P(FallbackTest, RelayedVideoAboveTheMaximumIsNotLimited) {
  add_participants(3, 2);
  join_all();
  participants_[0].start_media({6e6});
  run_for(4s);
  participants_[2].is_cut_off_from_relays = true;
  measure_for(8s);
  const FlowSummary video = summarize_flow(participants_[0], participants_[1], kVideo);
  EXPECT_EQ(video.delivery_ratio, 1);
  EXPECT_LT(to_milliseconds(video.delay_p99), 50);
}

TEST_P(FallbackTest, VideoStartsAfterEarlierUplinkLoss) {
  add_participants(3, 2);
  start_senders(3);
  for (const auto& [index, loss_ratio] : {std::pair(0, 0.1), {1, 0.15}, {2, 0.3}})
    participants_[index].uplink.loss_ratio = loss_ratio;
  run_for(3s);
  for (Participant& participant : participants_) participant.uplink.loss_ratio = 0;
  run_for(15s);
  expect_video_fallback(2500ms);
}

TEST_P(FallbackTest, LowRateVideoStartsAfterOneWindowOfTheLimit) {
  add_participants(3, 3);
  start_call({600e3});
  expect_video_fallback(4s);
  // A search that is still running halves the target.
  for (const Participant& participant : participants_)
    EXPECT_GT(participant.target_bit_rate, 600e3);
}

TEST_P(FallbackTest, LowRateVideoReachesTheDirectReceiverOfAMixedCall) {
  add_participants(3, 2);
  join_all();
  participants_[0].start_media({300e3});
  run_for(4s);
  participants_[2].is_cut_off_from_relays = true;
  run_for(6s);
  measure_for(4s);
  EXPECT_EQ(count_complete_flows(&participants_[0], nullptr, kVideo), 2);
}

TEST_P(FallbackTest, LowRateVideoThatStartsInAMixedCallNeedsNoSearchForTheAssumedRate) {
  add_participants(3, 2);
  participants_[0].uplink.added_delay = participants_[0].downlink.added_delay = 90ms;
  join_all();
  participants_[2].start_media({});
  participants_[2].is_cut_off_from_relays = true;
  run_for(4s);
  participants_[0].keyframe_size_ratio = 1;
  participants_[0].start_media({100e3});
  measure_for(6s);
  EXPECT_LT(to_milliseconds(summarize_flow(participants_[0], participants_[2], kVideo).longest_gap),
            2500);
}

TEST_P(FallbackTest, VideoStartsWhileAllAudioIsMuted) {
  add_participants(3, 2);
  start_senders(3);
  for (Participant& participant : participants_)
    participant.core.set_track_muted(now(), kAudio, true);
  run_for(3s);
  expect_video_fallback(2500ms);
}

TEST_P(FallbackTest, LowRateVideoOfAMutedSenderStartsOnLongPaths) {
  site_delay_ = 100ms;
  add_participants(6, 3);
  join_all();
  Participant& sender = participants_[0];
  sender.start_media({120e3});
  sender.core.set_track_muted(now(), kAudio, true);
  run_for(5s);
  sender.is_cut_off_from_relays = true;
  run_for(10s);
  measure_for(3s);
  EXPECT_EQ(count_complete_flows(&sender, nullptr, kVideo), 5);
}

TEST_P(FallbackTest, FirstTrackIsHeardAfterTheNatMappingTimeout) {
  add_participants(3, 2);
  join_all();
  run_for(35s);
  participants_[0].is_cut_off_from_relays = true;
  run_for(5s);
  participants_[0].start_media({});
  measure_for(3s);
  EXPECT_LT(to_milliseconds(summarize_worst(kAudio).longest_gap), 1000);
}

TEST_P(FallbackTest, SessionWhoseCloseWasLostCarriesNoMedia) {
  add_participants(3, 2);
  start_call({});
  Participant& listener = *std::ranges::min_element(participants_, {}, &Participant::member_id);
  Participant& speaker = *std::ranges::max_element(participants_, {}, &Participant::member_id);
  listener.is_cut_off_from_relays = speaker.is_cut_off_from_relays = true;
  run_for(2s);
  listener.is_cut_off_from_relays = false;
  run_for(4s);
  rebind_nat(speaker);
  measure_for(6s);
  EXPECT_LT(to_milliseconds(summarize_worst(kAudio).longest_gap), 1400);
}

TEST_P(FallbackTest, MemberThatReachesNobodyReportsItsTracksAsWithheld) {
  Participant& hidden = add_participant(0, {.can_share_address = false});
  const Participant& receiver = add_participant(1);
  start_senders(1);
  kill_all_relays();
  run_for(2s);
  EXPECT_THAT(hidden.transport.withheld_tracks,
              ::testing::ElementsAre(
                  WithheldTrack{receiver.member_id, kAudio, WithholdReason::kUnreachable},
                  WithheldTrack{receiver.member_id, kVideo, WithholdReason::kUnreachable}));
}

TEST_P(FallbackTest, UnreachableMemberThatJoinsLaterIsReported) {
  add_participants(2, 2);
  start_call({});
  Participant& sender = participants_[0];
  sender.is_cut_off_from_relays = true;
  run_for(3s);
  Participant& joiner = add_participant(1, {.can_share_address = false});
  joiner.core.join(now());
  run_for(1s);
  EXPECT_THAT(sender.transport.withheld_tracks, ::testing::IsEmpty());
  run_for(2s);
  EXPECT_THAT(sender.transport.withheld_tracks,
              ::testing::ElementsAre(
                  WithheldTrack{joiner.member_id, kAudio, WithholdReason::kUnreachable}));
  sender.is_cut_off_from_relays = false;
  run_for(10s);
  measure_for(2s);
  EXPECT_THAT(sender.transport.withheld_tracks, ::testing::IsEmpty());
  EXPECT_EQ(summarize_flow(sender, joiner, kAudio).delivery_ratio, 1);
}

TEST_P(FallbackTest, CrashedReceiverGivesUpItsVideoCopy) {
  add_participants(4, 2);
  start_senders(1);
  kill_all_relays();
  run_for(3s);
  measure_for(1s);
  ASSERT_EQ(count_complete_flows(&participants_[0], nullptr, kVideo), 2);
  const auto receiver = std::ranges::find_if(participants_, [&](Participant& participant) {
    return summarize_flow(participants_[0], participant, kVideo).delivery_ratio > 0;
  });
  receiver->port.is_stopped = true;
  run_for(3s);
  measure_for(1s);
  EXPECT_EQ(count_complete_flows(&participants_[0], nullptr, kVideo), 2);
}

TEST_P(FallbackTest, RelayedVideoRecoversFromALowCapacityBesideADirectReceiver) {
  add_participants(3, 2);
  start_senders(1);
  participants_[2].is_cut_off_from_relays = true;
  for (const double bits_per_second : {1.2e6, 100e6}) {
    participants_[0].uplink.bits_per_second = bits_per_second;
    run_for(bits_per_second < 2e6 ? 2s : 14s);
  }
  measure_for(3s);
  EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
}

TEST_P(FallbackTest, RelayedVideoOfAMixedCallRecoversFromAnUplinkDip) {
  add_participants(3, 2);
  Participant& sender = participants_[0];
  sender.keyframe_size_ratio = 150;
  sender.uplink.bits_per_second = 50e6;
  join_all();
  sender.start_media({1.5e6});
  participants_[2].is_cut_off_from_relays = true;
  run_for(5s);
  sender.uplink.bits_per_second = 2e6;
  run_for(5s);
  sender.uplink.bits_per_second = 50e6;
  run_for(40s);
  measure_for(20s);
  const FlowSummary video = summarize_flow(sender, participants_[1], kVideo);
  EXPECT_EQ(video.delivery_ratio, 1);
}

TEST_P(FallbackTest, ThinVideoKeepsNoFalseDownlinkLimitOfADirectReceiver) {
  add_participants(3, 2);
  start_senders(1);
  Participant& receiver = participants_[2];
  participants_[1].start_media({100e3});
  receiver.is_cut_off_from_relays = true;
  run_for(5s);
  for (const double bits_per_second : {1.2e6, 100e6}) {
    receiver.downlink.bits_per_second = bits_per_second;
    run_for(bits_per_second < 2e6 ? 2s : 12s);
  }
  measure_for(2s);
  EXPECT_EQ(summarize_flow(participants_[0], receiver, kVideo).delivery_ratio, 1);
}

TEST_P(FallbackTest, SlowDirectReceiverTakesNoVideoFromRelayedReceivers) {
  site_delay_ = 20ms;
  add_participants(3, 2);
  Participant& slow = participants_[2];
  if (GetParam() % 2 == 0) {
    slow.downlink = {.bits_per_second = 300e3, .queue_limit = 300ms};
  } else {
    police_link(slow, slow.port.downlink, 300e3, 200ms);
  }
  start_senders(1);
  for (const size_t index : {1, 2}) participants_[index].start_media({});
  slow.is_cut_off_from_relays = true;
  run_for(3s);
  // A queue builds and drains in front of the slow receiver only.
  for (int step = 0; step < 100; ++step, run_for(10ms))
    slow.downlink.added_delay = (50 - std::abs(step - 50)) * 3ms;
  slow.downlink.added_delay = 0ms;
  measure_for(20s);
  EXPECT_GT(participants_[0].target_bit_rate, 1.5e6);
  const FlowSummary video = summarize_flow(participants_[0], participants_[1], kVideo);
  EXPECT_EQ(video.delivery_ratio, 1);
  EXPECT_LT(to_milliseconds(video.longest_gap), 300);
}

}  // namespace
}  // namespace listcast::client
