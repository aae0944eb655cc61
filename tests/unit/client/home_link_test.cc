#include <gmock/gmock.h>

#include <set>

#include "tests/support/known_issue.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class HomeLinkTest : public CallFixture {
 protected:
  // Every second participant paces its own frames.
  void add_participants_with_uplink(size_t count, double bits_per_second) {
    add_participants(count, 3);
    for (size_t index = 0; index < count; ++index) {
      Participant& participant = participants_[index];
      participant.uplink = {.bits_per_second = bits_per_second, .max_jitter = 2ms};
      participant.downlink = {.bits_per_second = 150e6, .max_jitter = 2ms};
      participant.is_paced = index % 2 == 1;
    }
  }

  void expect_usable_audio() {
    const FlowSummary audio = summarize_worst(kAudio);
    EXPECT_GE(audio.delivery_ratio, 0.99);
    EXPECT_LT(to_milliseconds(audio.delay_p99), 100);
  }

  void expect_load_within_uplinks(TimePoint start) const {
    for (const Participant& participant : participants_) {
      EXPECT_LE(participant.uplink.find_peak_load(start), 1) << "member " << participant.member_id;
    }
  }

  // Kills every relay, and measures from the time by which the fallback has to have settled.
  void run_fallback(Duration duration) {
    const TimePoint failure_time = now();
    kill_all_relays();
    measure_for(1500ms);
    EXPECT_LT(to_milliseconds(summarize_worst(kAudio).longest_gap), 1000);
    measure_for(duration);
    expect_usable_audio();
    expect_load_within_uplinks(failure_time - 2s);
    for (const Participant& participant : participants_) {
      EXPECT_EQ(participant.transport.mode, TransportMode::kDirect);
    }
  }

  // Checks that the flow consists of whole frames, and resumes only with keyframes.
  static void expect_decodable(const Flow& flow, TimePoint start) {
    for (size_t index = 1; index < flow.deliveries.size(); ++index) {
      const Flow::Delivery& previous = flow.deliveries[index - 1];
      const Flow::Delivery& next = flow.deliveries[index];
      if (previous.send_time < start || next.sequence == previous.sequence + 1) continue;
      EXPECT_TRUE(previous.flags.is_end_of_frame && next.flags.is_keyframe) << next.sequence;
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, HomeLinkTest, ::testing::Range(1, get_seed_count() + 1));

TEST_P(HomeLinkTest, TwentyMegabitUplinkIsNeverLimited) {
  add_participants_with_uplink(4, 20e6);
  start_call();
  measure_for(10s);
  EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
  for (const Participant& participant : participants_) {
    EXPECT_EQ(participant.core.get_statistics().uplink_estimate_bps, std::nullopt);
  }
}

TEST_P(HomeLinkTest, ThreeMegabitUplinkCarriesFullVideoToElevenReceivers) {
  add_participants_with_uplink(12, 3e6);
  start_call();
  measure_for(8s);
  expect_usable_audio();
  EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
}

TEST_P(HomeLinkTest, ShallowAndDeepQueuesAreBothDetected) {
  add_participants_with_uplink(6, 3e6);
  for (size_t index = 0; index < participants_.size(); ++index) {
    Participant& participant = participants_[index];
    participant.uplink.queue_limit = participant.downlink.queue_limit = index < 3 ? 40ms : 1000ms;
    if (index % 3 == 2) participant.downlink.bits_per_second = 4.5e6;
  }
  start_call();
  run_for(4s);
  measure_for(8s);
  expect_usable_audio();
  EXPECT_GE(count_complete_flows(nullptr, nullptr, kVideo), 4 * 5 + 2 * 2);
}

TEST_P(HomeLinkTest, LargeKeyframesInAOneSecondQueueCauseNoFailover) {
  add_participants_with_uplink(5, 3e6);
  for (Participant& participant : participants_) {
    participant.uplink.queue_limit = 1s;
    participant.keyframe_size_ratio = 30;
  }
  start_call();
  measure_for(20s);
  for (Participant& participant : participants_)
    EXPECT_EQ(participant.core.get_statistics().failover_count, 0);
  expect_usable_audio();
}

TEST_P(HomeLinkTest, FallbackAt340MillisecondRoundTripsWithJitterAndLoss) {
  site_delay_ = 170ms;
  add_participants_with_uplink(6, 5e6);
  for (Participant& participant : participants_) {
    participant.uplink.max_jitter = participant.downlink.max_jitter = 10ms;
    participant.uplink.loss_ratio = 0.02;
  }
  start_call();
  const TimePoint failure_time = now();
  kill_all_relays();
  measure_for(3s);
  EXPECT_LT(to_milliseconds(summarize_worst(kAudio).longest_gap), 1000);
  // In 6 s, the injected loss alone takes 5% of one of the 30 flows in one seed of 30.
  measure_for(18s);
  EXPECT_GT(summarize_worst(kAudio).delivery_ratio, 0.955);
  EXPECT_LT(to_milliseconds(summarize_worst(kAudio).longest_gap), 200);
  expect_load_within_uplinks(failure_time - 2s);
  for (Participant& participant : participants_) {
    EXPECT_THAT(participant.transport.withheld_tracks, ::testing::SizeIs(::testing::Le(4)));
  }
}

TEST_P(HomeLinkTest, OverloadedUplinkDropsWholeFramesAndReportsTarget) {
  add_participants_with_uplink(2, 1e6);
  start_call();
  measure_for(8s);
  expect_usable_audio();
  for (size_t index : {0, 1}) {
    expect_decodable(participants_[1 - index].get_flow(participants_[index], kVideo),
                     window_start_);
    // The target is lower while a backlog has to drain.
    uint64_t highest_target = 0;
    uint64_t target_sum = 0;
    for (int step = 0; step < 100; ++step) {
      run_for(20ms);
      target_sum += participants_[index].target_bit_rate;
      highest_target = std::max(highest_target, participants_[index].target_bit_rate);
    }
    EXPECT_NEAR(highest_target, 750e3, 150e3);
    EXPECT_GT(target_sum / 100, 500e3);
    EXPECT_GT(participants_[index].core.get_statistics().withheld_packet_count, 0);
  }
  EXPECT_GT(summarize_worst(kVideo).delivery_ratio, 0.25);

  for (Participant& participant : participants_) participant.uplink.bits_per_second = 50e6;
  run_for(3s);
  measure_for(3s);
  EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
  EXPECT_EQ(participants_[0].target_bit_rate, kUnlimitedBitRate);
}

TEST_P(HomeLinkTest, RandomLossAndSmallMtuKeepTheFullRate) {
  add_participants_with_uplink(3, 5e6);
  Participant& lossy = participants_[0];
  lossy.uplink.loss_ratio = lossy.downlink.loss_ratio = 0.03;
  participants_[1].uplink.mtu = participants_[1].downlink.mtu = 1280;
  start_call();
  measure_for(10s);
  EXPECT_GT(summarize_worst(kVideo).delivery_ratio, 0.93);
  EXPECT_EQ(summarize_flow(participants_[1], participants_[2], kVideo).delivery_ratio, 1);
  EXPECT_EQ(lossy.core.get_statistics().withheld_packet_count, 0);
  EXPECT_EQ(lossy.core.get_statistics().skipped_packet_count, 0);
}

TEST_P(HomeLinkTest, AddedDelayIsNotCongestion) {
  add_participants_with_uplink(4, 20e6);
  start_call();
  for (Participant& participant : participants_) {
    participant.uplink.added_delay = participant.downlink.added_delay = 100ms;
  }
  measure_for(6s);
  EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
}

TEST_P(HomeLinkTest, StallsOfTheProcessOrTheLinkAreNotCongestion) {
  add_participants_with_uplink(3, 100e6);
  start_call({300e3});
  Participant& participant = participants_[0];
  for (int iteration = 0; iteration < 150; ++iteration) {
    TimePoint* const end_times[] = {&participant.stall_end_time, &participant.uplink.free_time,
                                    &participant.downlink.free_time};
    TimePoint& end_time = *end_times[random_.draw_below(3)];
    // A short stall leaves a queue, and a long one follows at once.
    for (const Duration longest : {60ms, 190ms}) {
      end_time = now() + random_.draw_duration(30ms, longest);
      run_for(end_time - now() + 1ms);
    }
    run_for(random_.draw_duration(0ms, 300ms));
    const ClientStatistics statistics = participant.core.get_statistics();
    ASSERT_GT(statistics.downlink_estimate_bps.value_or(kUnlimitedBitRate), 2e6);
    ASSERT_EQ(statistics.withheld_packet_count, 0);
  }
}

TEST_P(HomeLinkTest, StallLongerThanTheSilenceTimeoutCostsNoVideoAfterItsEnd) {
  add_participants_with_uplink(5, 100e6);
  start_call();
  for (int iteration = 0; iteration < 16; ++iteration) {
    SCOPED_TRACE(iteration);
    Participant& participant = participants_[random_.draw_below(participants_.size())];
    const Duration duration = random_.draw_duration(200ms, 400ms);
    const int kind = iteration % 4;
    if (kind == 0) participant.stall_end_time = now() + duration;
    if ((kind & 1) != 0) participant.uplink.free_time = now() + duration;
    if ((kind & 2) != 0) participant.downlink.free_time = now() + duration;
    participant.uplink.queue_limit = participant.downlink.queue_limit = iteration < 8 ? 1s : 200ms;
    run_for(duration + 100ms);
    measure_for(2s);
    const FlowSummary video = summarize_worst(kVideo);
    // A return to the primary relay can overtake one frame.
    ASSERT_GT(video.delivery_ratio, 0.97);
    ASSERT_LT(to_milliseconds(video.longest_gap), 250);
  }
}

TEST_P(HomeLinkTest, StallOfTheProcessOrTheLinkCountsNoFailover) {
  add_participants_with_uplink(3, 100e6);
  start_call({});
  Participant& participant = participants_[0];
  const RelaySelection relays = participant.core.get_relays();
  for (int iteration = 0; iteration < 10; ++iteration) {
    SCOPED_TRACE(iteration);
    const bool is_process_stall = iteration % 2 == 0;
    participant.stall_end_time = now() + (is_process_stall ? 300ms : 0ms);
    participant.uplink.loss_ratio = participant.downlink.loss_ratio = is_process_stall ? 0 : 1;
    run_for(300ms);
    participant.uplink.loss_ratio = participant.downlink.loss_ratio = 0;
    for (int step = 0; step < 300; ++step, run_for(10ms))
      ASSERT_TRUE(!is_process_stall || participant.core.get_relays().primary == relays.primary);
    ASSERT_EQ(participant.core.get_statistics().failover_count, 0);
  }
  kill_relay(get_relay(relays.primary));
  run_for(1s);
  EXPECT_EQ(participant.core.get_statistics().failover_count, 1);
}

TEST_P(HomeLinkTest, AudioOnlyMembersDoNotPadAfterTheirLinksStall) {
  add_participants_with_uplink(4, 20e6);
  start_call({});
  const TimePoint start_time = now();
  run_for(4s);
  const double usual_load = participants_[0].uplink.find_peak_load(start_time);
  // The links first deliver slowly, which looks like a low capacity.
  for (Participant& participant : participants_) {
    participant.uplink.bits_per_second = participant.downlink.bits_per_second = 50e3;
  }
  run_for(400ms);
  for (Participant& participant : participants_) {
    participant.uplink.bits_per_second = participant.downlink.bits_per_second = 20e6;
  }
  run_for(2s);
  measure_for(10s);
  EXPECT_EQ(summarize_worst(kAudio).delivery_ratio, 1);
  for (const Participant& participant : participants_) {
    EXPECT_LT(participant.uplink.find_peak_load(start_time), 2 * usual_load);
  }
}

TEST_P(HomeLinkTest, QueueThatBuildsAndDrainsWithoutLossCostsNoVideo) {
  add_participants_with_uplink(2 + GetParam() % 3, 100e6);
  start_call();
  for (int iteration = 0; iteration < 15; ++iteration) {
    SCOPED_TRACE(iteration);
    Participant& participant = participants_[random_.draw_below(participants_.size())];
    const int kind = 1 + iteration % 3;
    for (const Duration step : {5ms, -5ms}) {
      const Duration interval = random_.draw_duration(step > 0ms ? 1ms : 6ms, 10ms);
      for (int index = 0; index < 50; ++index) {
        if ((kind & 1) != 0) participant.uplink.added_delay += step;
        if ((kind & 2) != 0) participant.downlink.added_delay += step;
        run_for(interval);
      }
    }
    run_for(3s);
    for (const Participant& member : participants_) {
      ASSERT_EQ(member.core.get_statistics().withheld_packet_count, 0);
    }
  }
}

TEST_P(HomeLinkTest, StallWithOneLossBurstWithholdsNoVideo) {
  add_participants_with_uplink(2 + GetParam() % 3, 150e6);
  start_call();
  for (int iteration = 0; iteration < 15; ++iteration) {
    SCOPED_TRACE(iteration);
    Participant& participant = participants_[random_.draw_below(participants_.size())];
    std::vector<LinkDirection*> directions;
    if (iteration % 3 != 0) directions.push_back(&participant.uplink);
    if (iteration % 3 != 1) directions.push_back(&participant.downlink);
    const auto run_phase = [&](Duration delay, double loss_ratio, Duration duration) {
      for (LinkDirection* direction : directions) {
        direction->added_delay = delay;
        direction->loss_ratio = loss_ratio;
      }
      run_for(duration);
    };
    run_phase(125ms, 0, random_.draw_duration(20ms, 100ms));
    run_phase(125ms, 1, 100ms);
    const Duration interval = random_.draw_duration(0ms, 10ms);
    for (Duration delay = 120ms; delay > 0ms; delay -= 5ms) run_phase(delay, 0, interval);
    run_phase(0ms, 0, 3s);
    for (const Participant& member : participants_) {
      ASSERT_EQ(member.core.get_statistics().withheld_packet_count, 0);
    }
  }
}

TEST_P(HomeLinkTest, JoinerWithDeadLocalRelaysSendsNoStaleVideo) {
  add_participant(1);
  start_call();
  kill_site(0);
  Participant& joiner = add_participant(0);
  joiner.core.join(now());
  joiner.start_media({1.5e6});
  measure_for(1500ms);
  EXPECT_LT(to_milliseconds(summarize_flow(joiner, participants_[0], kVideo).delay_p99), 600);
  EXPECT_EQ(joiner.core.get_statistics().withheld_packet_count, 0);
}

TEST_P(HomeLinkTest, JoinerOnNarrowLinkStaysWithinItsUplink) {
  add_participants_with_uplink(7, 100e6);
  start_call();
  for (size_t site = 0; site < 3; ++site) {
    Participant& joiner = add_participant(site);
    joiner.uplink = {.bits_per_second = 2e6, .max_jitter = 5ms};
    joiner.downlink = {.bits_per_second = 1.5e6, .max_jitter = 5ms};
    joiner.is_paced = site != 0;
    joiner.core.join(now());
    joiner.start_media({1.5e6});
    run_for(5s);
  }
  expect_load_within_uplinks(TimePoint{});
}

TEST_P(HomeLinkTest, BacklogOfBusyRelayIsNotCongestion) {
  add_participants_with_uplink(4, 100e6);
  join_all();
  // Without keyframes, the link never proves more than the rate of the media.
  participants_[0].core.publish_track(now(), {TrackKind::kVideo});
  for (int step = 0; step < 400; ++step) {
    for (Relay& relay : relays_) relay.backlog = (100 - std::abs(step % 200 - 100)) * 1ms;
    participants_[0].send_packet(0, 1000);
    run_for(5ms);
    ASSERT_EQ(participants_[0].core.get_statistics().uplink_estimate_bps, std::nullopt);
  }
}

TEST_P(HomeLinkTest, SmallDownlinkGetsAsManyVideosAsFitAndFollowsRateChanges) {
  add_participants_with_uplink(11, 20e6);
  start_call();
  Participant& receiver = add_participant(0);
  receiver.downlink = {.bits_per_second = 10e6, .max_jitter = 2ms};
  receiver.core.join(now());
  for (const auto& [rate, video_count] : {std::pair(10e6, 5), {4.5e6, 2}, {8e6, 4}}) {
    SCOPED_TRACE(rate);
    receiver.downlink.bits_per_second = rate;
    run_for(3s);
    measure_for(4s);
    expect_usable_audio();
    EXPECT_EQ(count_complete_flows(nullptr, &receiver, kVideo), video_count);
    EXPECT_EQ(count_complete_flows(nullptr, nullptr, kVideo), 11 * 10 + video_count);
  }
}

TEST_P(HomeLinkTest, EachReceiverGetsOneSimulcastLayer) {
  add_participants_with_uplink(4, 20e6);
  Participant& sender = participants_[0];
  Participant& slow = participants_[1];
  Participant& selective = participants_[2];
  for (Participant& participant : participants_) participant.is_paced = false;
  slow.downlink.bits_per_second = 2.5e6;
  start_call({150e3, 500e3, 1.5e6});
  selective.core.set_video_preference(now(), sender.core.get_identity(), {.max_layer = 0});
  const TimePoint switch_time = now();
  run_for(1500ms);
  measure_for(3s);
  EXPECT_EQ(count_complete_flows(nullptr, &slow, kVideo + 1), 3);
  EXPECT_EQ(count_complete_flows(&sender, &selective, kVideo), 1);
  EXPECT_EQ(summarize_flow(sender, selective, kVideo + 2).delivery_ratio, 0);
  EXPECT_EQ(count_complete_flows(nullptr, &participants_[3], kVideo + 2), 3);
  EXPECT_EQ(summarize_flow(sender, participants_[3], kVideo + 1).delivery_ratio, 0);

  // The old layer continues until the new one starts with a keyframe.
  const auto& low = selective.get_flow(sender, kVideo).deliveries;
  const auto first_low = std::ranges::lower_bound(low, switch_time, {}, &Flow::Delivery::send_time);
  const Flow::Delivery& last_high = selective.get_flow(sender, kVideo + 2).deliveries.back();
  EXPECT_TRUE(first_low->flags.is_keyframe && last_high.flags.is_end_of_frame);
  EXPECT_LT(first_low->send_time - last_high.send_time, 40ms);
}

TEST_P(HomeLinkTest, PriorityDecidesWhoseVideoFits) {
  add_participants_with_uplink(4, 20e6);
  Participant& receiver = participants_[0];
  receiver.downlink.bits_per_second = 2.6e6;
  start_call();
  for (const size_t index : {3, 2}) {
    const VideoPreference preference{.priority = static_cast<uint8_t>(4 - index)};
    receiver.core.set_video_preference(now(), participants_[index].core.get_identity(), preference);
    run_for(1500ms);
    measure_for(2s);
    EXPECT_EQ(count_complete_flows(&participants_[index], &receiver, kVideo), 1);
    EXPECT_THAT(participants_[1].transport.withheld_tracks,
                ::testing::ElementsAre(
                    WithheldTrack{receiver.member_id, kVideo, WithholdReason::kReceiverRequest}));
  }
}

TEST_P(HomeLinkTest, TwelveMembersFallBackOnFiveMegabitsAndReturn) {
  add_participants_with_uplink(12, 5e6);
  start_call();
  run_fallback(6s);
  for (const Participant& participant : participants_) {
    EXPECT_EQ(count_complete_flows(&participant, nullptr, kVideo), 2);
    EXPECT_EQ(count_complete_flows(nullptr, &participant, kVideo), 2);
    EXPECT_THAT(participant.transport.withheld_tracks, ::testing::SizeIs(9));
  }
  const TimePoint return_time = now();
  for (Relay& relay : relays_) start_relay(relay);
  run_for(2s);
  measure_for(2s);
  expect_load_within_uplinks(return_time - 2s);
  EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
  EXPECT_EQ(participants_[0].transport, TransportStatus{TransportMode::kRelay});
}

TEST_P(HomeLinkTest, FallbackStaysWithinAConfiguredCeilingOnAFastLink) {
  max_direct_bits_per_second_ = 2.5e6;
  add_participants_with_uplink(6, 20e6);
  start_call();
  const TimePoint failure_time = now();
  run_fallback(6s);
  for (const Participant& participant : participants_) {
    EXPECT_LE(participant.uplink.find_peak_load(failure_time) * 20e6, max_direct_bits_per_second_);
    EXPECT_EQ(count_complete_flows(&participant, nullptr, kVideo), 1);
  }
}

TEST_P(HomeLinkTest, TwelveMembersKeepAudioOnTwoMegabits) {
  add_participants_with_uplink(12, 2e6);
  start_call();
  run_fallback(4s);
}

TEST_P(HomeLinkTest, ThreeMembersKeepFullVideoOnFiveMegabits) {
  add_participants_with_uplink(3, 5e6);
  start_call();
  run_fallback(8s);
  EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
}

TEST_P(HomeLinkTest, MemberWithRelayForwardsForMemberWithout) {
  add_participants_with_uplink(6, 5e6);
  start_call();
  Participant& stranded = participants_[0];
  stranded.is_cut_off_from_relays = true;
  measure_for(2s);
  EXPECT_LT(to_milliseconds(summarize_worst(kAudio).longest_gap), 1000);
  EXPECT_EQ(summarize_flow(participants_[1], participants_[2], kVideo).delivery_ratio, 1);
  measure_for(5s);
  expect_usable_audio();
  EXPECT_EQ(count_complete_flows(&stranded, nullptr, kVideo), 5);
  EXPECT_EQ(participants_[1].transport.mode, TransportMode::kMixed);
  const size_t received_count = count_complete_flows(nullptr, &stranded, kVideo);
  EXPECT_EQ(count_complete_flows(nullptr, nullptr, kVideo) - received_count, 25);
  EXPECT_GE(received_count, 1);
  const auto expect_received_videos = [&] { EXPECT_GE(received_count, 4); };
  // The seeds up to 30 that show a known issue (docs/known-issues.md).
  if (std::set{2, 3, 9, 10}.contains(GetParam())) {
    testing::expect_known_issue(expect_received_videos);
  } else {
    expect_received_videos();
  }
}

TEST_P(HomeLinkTest, DirectReceiverAddsNoPacingDelayOnFastUplink) {
  add_participants_with_uplink(3, 100e6);
  start_call();
  participants_[0].is_cut_off_from_relays = true;
  run_for(3s);
  measure_for(5s);
  EXPECT_EQ(summarize_worst(kVideo).delivery_ratio, 1);
  EXPECT_LT(to_milliseconds(summarize_worst(kVideo).delay_p99), 20);
}

TEST_P(HomeLinkTest, JoinsAndLeavesWorkWithoutRelays) {
  add_participants_with_uplink(2, 20e6);
  start_call({});
  kill_all_relays();
  Participant& joiner = add_participant(1);
  joiner.core.join(now());
  joiner.start_media({});
  run_for(2s + 4 * site_delay_);
  measure_for(1s);
  expect_usable_audio();
  remove_member(joiner);
  run_for(300ms);
  measure_for(1s);
  EXPECT_EQ(count_complete_flows(nullptr, nullptr, kAudio), 2);
}

TEST_P(HomeLinkTest, JoinerWithoutRelaysStaysWithinItsUplink) {
  add_participants_with_uplink(9, 5e6);
  start_call();
  run_fallback(1s);
  const TimePoint join_time = now();
  for (size_t site = 0; site < 3; ++site) {
    Participant& joiner = add_participant(site);
    joiner.uplink = {.bits_per_second = 5e6, .max_jitter = 2ms};
    joiner.core.join(now());
    joiner.start_media({1.5e6});
  }
  run_for(4s);
  measure_for(2s);
  expect_usable_audio();
  expect_load_within_uplinks(join_time);
}

TEST_P(HomeLinkTest, AudioResumesAfterNatRebindingsWithoutRelays) {
  add_participants_with_uplink(6, 5e6);
  start_call();
  run_fallback(1s);
  for (const size_t rebinding_count : {1, 1, 2, 6}) {
    SCOPED_TRACE(rebinding_count);
    for (size_t index = 0; index < rebinding_count; ++index) rebind_nat(participants_[index]);
    measure_for(2s);
    EXPECT_LT(to_milliseconds(summarize_worst(kAudio).longest_gap), 1000);
    measure_for(2s);
    expect_usable_audio();
  }
}

TEST_P(HomeLinkTest, MemberWithoutGrantNeverExchangesDatagramsWithPeers) {
  add_participants_with_uplink(2, 20e6);
  Participant& hidden = add_participant(0, {.can_share_address = false});
  start_call({});
  kill_all_relays();
  run_for(2s);
  EXPECT_FALSE(hidden.nat_permissions.contains(participants_[0].port.address));
  EXPECT_FALSE(participants_[0].nat_permissions.contains(hidden.port.address));
  EXPECT_THAT(participants_[0].transport.withheld_tracks,
              ::testing::ElementsAre(
                  WithheldTrack{hidden.member_id, kAudio, WithholdReason::kUnreachable}));
}

}  // namespace
}  // namespace listcast::client
