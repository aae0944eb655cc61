// A sender's uplink degrades its receiver if, and only if, the receiver misses packets.
#include "client/send/outage_loss_counter.h"
#include "tests/support/known_issue.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class UplinkOutageTest : public CallFixture {
 protected:
  void start_flow(Duration added_delay = 0ms, const std::vector<double>& video_rates = {}) {
    sender_ = &add_participant(0);
    receiver_ = &add_participant(1);
    sender_->uplink.added_delay = sender_->downlink.added_delay = added_delay;
    join_all();
    sender_->start_media(video_rates);
    run_for(13s + GetParam() * 130ms);
  }

  void interrupt_links(std::initializer_list<LinkDirection*> links, Duration duration) {
    for (LinkDirection* link : links) link->loss_ratio = 1;
    run_for(duration);
    for (LinkDirection* link : links) link->loss_ratio = 0;
  }

  // Returns the receiver's whole loss as a share of one loss window.
  double get_missed_ratio() {
    uint64_t count = 0;
    for (const Gap& gap : receiver_->get_flow(*sender_, kAudio).gaps) {
      if (gap.reason == GapReason::kLost) count += gap.count;
    }
    return double(count) / (50 * telemetry::kWindowSeconds);
  }

  double get_degraded_ratio(telemetry::HopType type = telemetry::HopType::kUplink) {
    double ratio = 0;
    for (const Relay& relay : relays_) {
      for (const auto& row : relay.core->get_telemetry().take_snapshot(now(), {}).degradations) {
        EXPECT_EQ(row.detail.worst_hop.type, type);
        ratio = std::max(ratio, row.detail.loss_ratio);
      }
    }
    return ratio;
  }

  // Returns the residual loss of the newest trace.
  double get_traced_ratio() {
    std::map<Duration, double> ratios{{Duration::max(), -1}};
    for (const Relay& relay : relays_) {
      const telemetry::RelayTelemetry& telemetry = relay.core->get_telemetry();
      telemetry::CallSet calls;
      telemetry.copy_calls(calls);
      if (calls.empty()) continue;
      for (const auto& trace : telemetry.list_traces(now(), *calls.begin())) {
        ratios[trace.age] =
            compute_path_loss_ratio(trace.hops, &telemetry::HopMeasurement::residual);
      }
    }
    return ratios.begin()->second;
  }

  void expect_no_loss() {
    run_for(7s);
    ASSERT_LT(get_missed_ratio(), 0.01);
    EXPECT_EQ(get_degraded_ratio(), 0);
  }

  void expect_reported_loss() {
    run_for(5s);
    const double missed_ratio = get_missed_ratio();
    ASSERT_GT(missed_ratio, 0.05);
    EXPECT_NEAR(get_degraded_ratio(), missed_ratio, missed_ratio / 4);
    EXPECT_NEAR(get_traced_ratio(), missed_ratio, missed_ratio / 4);
  }

  Participant* sender_ = nullptr;
  Participant* receiver_ = nullptr;
};

INSTANTIATE_TEST_SUITE_P(Seeds, UplinkOutageTest, ::testing::Range(1, get_seed_count() + 1));

TEST_P(UplinkOutageTest, UplinkOutageDegradesItsReceiver) {
  start_flow();
  interrupt_links({&sender_->uplink}, 5s);
  expect_reported_loss();
}

TEST_P(UplinkOutageTest, BlackoutCountsOnTheRelayOnWhichTheTrackResumes) {
  start_flow();
  interrupt_links({&sender_->uplink, &sender_->downlink}, 1400ms);
  expect_reported_loss();
}

TEST_P(UplinkOutageTest, RepairsAfterALongUplinkBlackoutComeTooLate) {
  start_flow();
  for (int blackout = 0; blackout < 6; ++blackout) {
    interrupt_links({&sender_->uplink}, 900ms);
    run_for(3100ms);
  }
  EXPECT_NEAR(get_traced_ratio(), 0.9 / 4, 0.05);
}

TEST_P(UplinkOutageTest, OutageOfTheSendersDownlinkIsNoLoss) {
  start_flow();
  sender_->uplink.loss_ratio = 0.02;
  interrupt_links({&sender_->downlink}, 3s);
  expect_no_loss();
}

TEST_P(UplinkOutageTest, PacketsOfAFallbackAreNotLost) {
  start_flow();
  sender_->is_cut_off_from_relays = true;
  run_for(1400ms);
  sender_->is_cut_off_from_relays = false;
  expect_no_loss();
}

TEST_P(UplinkOutageTest, OutageOfATrackWithoutReceiversIsNoLoss) {
  start_flow();
  sender_->uplink.loss_ratio = 0.02;
  receiver_->core.leave_source(now(), sender_->core.get_identity());
  run_for(1s);
  interrupt_links({&sender_->uplink}, 1500ms);
  run_for(1s);
  receiver_->core.join_source(now(), sender_->core.get_identity());
  expect_no_loss();
}

TEST_P(UplinkOutageTest, ShortBlackoutOfATrackWithoutReceiversIsNoLoss) {
  start_flow();
  sender_->uplink.loss_ratio = 0.02;
  receiver_->core.leave_source(now(), sender_->core.get_identity());
  run_for(1s);
  interrupt_links({&sender_->uplink, &sender_->downlink}, 300ms);
  run_for(1s);
  receiver_->core.join_source(now(), sender_->core.get_identity());
  expect_no_loss();
}

TEST(OutageLossCounterTest, EchoOfAnEarlierDatagramEndsNoOutage) {
  OutageLossCounter counter;
  PeerMask receivers = 1;
  const TimePoint start(100s);
  counter.count_packet(start, receivers);
  counter.handle_echo(start + 1s, {.rtt = 10ms, .outbound_send_time = start - 50ms});
  counter.count_packet(start + 1s, receivers);
  counter.handle_echo(
      start + 1400ms,
      {.rtt = 10ms, .outbound_send_time = start + 1390ms, .reports_mostly_loss = true});
  EXPECT_EQ(counter.report_loss(start + 2s, receivers).value_or(telemetry::OutageLoss{}).count.lost,
            2);
}

TEST(OutageLossCounterTest, OutageDurationExcludesTheRoundTripOfThePreviousEcho) {
  OutageLossCounter counter;
  PeerMask receivers = 1;
  const TimePoint start(100s);
  counter.count_packet(start - 10ms, receivers);
  counter.handle_echo(start, {.rtt = 200ms, .outbound_send_time = start - 200ms});
  counter.count_packet(start + 10ms, receivers);
  counter.handle_echo(
      start + 610ms,
      {.rtt = 200ms, .outbound_send_time = start + 410ms, .reports_mostly_loss = true});
  EXPECT_FALSE(counter.report_loss(start + 2s, receivers).has_value());
}

TEST_P(UplinkOutageTest, OutageDegradesNoLaterReceiver) {
  Participant& later_receiver = add_participant(1);
  start_flow();
  later_receiver.core.leave_source(now(), sender_->core.get_identity());
  run_for(1s);
  interrupt_links({&sender_->uplink}, 3s);
  later_receiver.core.join_source(now(), sender_->core.get_identity());
  run_for(8s);
  std::vector<uint32_t> members;
  for (const Relay& relay : relays_) {
    for (const auto& row : relay.core->get_telemetry().take_snapshot(now(), {}).degradations) {
      members.push_back(to_integer(row.key.member));
    }
  }
  EXPECT_EQ(members, std::vector{receiver_->member_id});
}

TEST_P(UplinkOutageTest, LateRepairsDegradeTheReceiver) {
  start_flow(80ms);
  sender_->uplink.loss_ratio = 0.3;
  run_for(24s);
  const double missed_ratio = get_missed_ratio() / 2;
  ASSERT_GT(missed_ratio, 0.05);
  EXPECT_GT(get_degraded_ratio(), missed_ratio / 2);
}

TEST_P(UplinkOutageTest, LateRepairsOfAudioWithASecondPathAreNoLoss) {
  audio_duplication_ = AudioDuplication::kAlways;
  start_flow(80ms);
  sender_->uplink.loss_ratio = 0.1;
  run_for(12s);
  expect_no_loss();
}

TEST_P(UplinkOutageTest, VideoThatASendersDeadDownlinkStopsDegradesItsReceiver) {
  start_flow(0ms, {1.5e6});
  sender_->downlink.loss_ratio = 1;
  measure_for(4s);
  sender_->downlink.loss_ratio = 0;
  run_for(5s);
  ASSERT_LT(summarize_flow(*sender_, *receiver_, kVideo).delivery_ratio, 0.5);
  EXPECT_GT(get_degraded_ratio(telemetry::HopType::kDownlink), 0.1);
  EXPECT_LT(get_degraded_ratio(telemetry::HopType::kDownlink), 0.4);
}

TEST_P(UplinkOutageTest, VideoLossInAShortOutageOfTheSendersDownlinkDegradesItsReceiver) {
  start_flow(0ms, {1.5e6});
  interrupt_links({&sender_->downlink}, 1200ms);
  run_for(5s);
  uint64_t lost_count = 0;
  for (const Gap& gap : receiver_->get_flow(*sender_, kVideo).gaps) {
    if (gap.reason == GapReason::kLost) lost_count += gap.count;
  }
  ASSERT_GT(lost_count, 10);
  testing::expect_known_issue(
      [&] { EXPECT_GT(get_degraded_ratio(telemetry::HopType::kDownlink), 0); });
}

TEST_P(UplinkOutageTest, VideoThatOutlastsAShortOutageOfTheSendersDownlinkIsNoLoss) {
  start_flow(0ms, {1.5e6});
  interrupt_links({&sender_->downlink}, 700ms);
  expect_no_loss();
}

TEST_P(UplinkOutageTest, OutageUnderTheRepairTimeoutDegradesADistantSendersReceiver) {
  start_flow(80ms);
  interrupt_links({&sender_->uplink}, 650ms);
  run_for(5s);
  ASSERT_GT(get_missed_ratio(), 0.03);
  testing::expect_known_issue([&] { EXPECT_NEAR(get_degraded_ratio(), get_missed_ratio(), 0.01); });
}

TEST_P(UplinkOutageTest, RepairedOutageOfADistantSenderIsNoLoss) {
  start_flow(80ms);
  interrupt_links({&sender_->uplink}, 500ms);
  expect_no_loss();
}

TEST_P(UplinkOutageTest, BlackoutThatOtherRelaysRepairIsNoLoss) {
  start_flow(104ms);
  for (Duration duration = 520ms; duration > 420ms; duration -= 10ms) {
    interrupt_links({&sender_->uplink, &sender_->downlink}, duration);
    run_for(15s);
  }
  ASSERT_EQ(get_missed_ratio(), 0);
  testing::expect_known_issue([&] { EXPECT_EQ(get_degraded_ratio(), 0); });
}

TEST_P(UplinkOutageTest, LateRepairsOnADownlinkDegradeItsReceiver) {
  start_flow();
  receiver_->uplink.added_delay = receiver_->downlink.added_delay = 80ms;
  run_for(25s);
  receiver_->downlink.loss_ratio = 0.3;
  run_for(12s);
  ASSERT_GT(get_missed_ratio(), 0.1);
  testing::expect_known_issue([&] {
    EXPECT_GT(get_degraded_ratio(telemetry::HopType::kDownlink), get_missed_ratio() / 2);
  });
}

}  // namespace
}  // namespace listcast::client
