// A `degraded` row has exactly the packets that its receiver has missed.
#include <gmock/gmock.h>

#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class LossReportTest : public CallFixture {
 protected:
  using Datagram = testing::MemoryNetwork::Datagram;
  using HopType = telemetry::HopType;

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

  // Drops `percent` of the datagrams that `selects`.
  void drop_datagrams(uint64_t percent, const std::function<bool(const Datagram&)>& selects) {
    network_.filter = [=, this, route = network_.filter](const Datagram& datagram) {
      return !(selects(datagram) && random_.draw_below(100) < percent) && route(datagram);
    };
  }

  uint64_t count_missed_packets(uint8_t track_id = kAudio) {
    uint64_t count = 0;
    for (const Gap& gap : receiver_->get_flow(*sender_, track_id).gaps) {
      if (gap.reason == GapReason::kLost) count += gap.count;
    }
    return count;
  }

  // Returns the receiver's whole loss of audio as a share of one loss window.
  double get_missed_ratio() {
    return double(count_missed_packets()) / (50 * telemetry::kWindowSeconds);
  }

  // Returns the latest report of each episode, as a monitor keeps it.
  std::vector<telemetry::Degradation> list_rows() {
    std::map<telemetry::DegradationKey, telemetry::Degradation> rows;
    for (const Relay& relay : relays_) {
      if (!relay.core) continue;
      for (const auto& row : relay.core->get_telemetry().take_snapshot(now(), {}).degradations) {
        if (row.detail.lost_count >= rows[row.key].detail.lost_count) rows[row.key] = row;
      }
    }
    std::vector<telemetry::Degradation> list;
    list.reserve(rows.size());
    for (const auto& [key, row] : rows) list.push_back(row);
    return list;
  }

  uint64_t count_reported_packets(uint8_t track_id = kAudio) {
    uint64_t count = 0;
    for (const auto& row : list_rows()) {
      for (const auto& [stream, flow_count] : row.detail.flows) {
        if (stream.track == TrackId{track_id}) count += flow_count.lost;
      }
    }
    return count;
  }

  double get_degraded_ratio() {
    double ratio = 0;
    for (const auto& row : list_rows()) ratio = std::max(ratio, row.detail.peak.get_ratio());
    return ratio;
  }

  std::optional<HopType> find_named_hop_type() {
    const auto hop = list_rows().at(0).detail.find_lossy_hop();
    return hop ? std::optional(hop->type) : std::nullopt;
  }

  // Returns the residual loss of the newest trace.
  double get_traced_ratio() {
    std::map<Duration, double> ratios{{Duration::max(), -1}};
    for (const Relay& relay : relays_) {
      if (!relay.core) continue;
      const telemetry::RelayTelemetry& telemetry = relay.core->get_telemetry();
      telemetry::CallSet calls;
      telemetry.copy_calls(calls);
      if (calls.empty()) continue;
      for (const auto& trace : telemetry.list_traces(now(), *calls.begin())) {
        if (trace.stream.track == TrackId{kAudio})
          ratios[trace.age] = compute_residual_loss_ratio(trace);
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
    EXPECT_EQ(count_reported_packets(), count_missed_packets());
    EXPECT_NEAR(get_degraded_ratio(), missed_ratio, missed_ratio / 4);
    EXPECT_NEAR(get_traced_ratio(), missed_ratio, missed_ratio / 4);
  }

  Participant* sender_ = nullptr;
  Participant* receiver_ = nullptr;
};

INSTANTIATE_TEST_SUITE_P(Seeds, LossReportTest, ::testing::Range(1, get_seed_count() + 1));

TEST_P(LossReportTest, UplinkOutageDegradesItsReceiver) {
  start_flow();
  const TimePoint start_time = now();
  interrupt_links({&sender_->uplink}, 5s);
  expect_reported_loss();
  const telemetry::Period period = list_rows().at(0).period;
  EXPECT_LT(std::chrono::abs(period.start - start_time), 300ms);
  EXPECT_LT(std::chrono::abs(period.end - start_time - 5s), 1500ms);
}

TEST_P(LossReportTest, RowCountsTheSecondsOfDeclinedVideo) {
  start_flow(0ms, {1.5e6});
  interrupt_links({&receiver_->downlink}, 1400ms);
  receiver_->core.set_downlink_limit(now(), 100e3);
  run_for(20s);
  receiver_->core.set_downlink_limit(now(), std::nullopt);
  run_for(5s);
  const auto outages = list_rows().at(0).detail.video_outages;
  ASSERT_EQ(outages.size(), 1);
  EXPECT_EQ(outages[0].sender, MemberId{sender_->member_id});
  EXPECT_EQ(outages[0].track, TrackId{kVideo});
  EXPECT_NEAR(outages[0].second_count, 21, 2);
}

TEST_P(LossReportTest, RowOmitsVideoThatTheApplicationHasDisabled) {
  start_flow(0ms, {1.5e6});
  receiver_->core.set_video_preference(now(), sender_->core.get_identity(), {.is_enabled = false});
  interrupt_links({&receiver_->downlink}, 1400ms);
  run_for(5s);
  EXPECT_THAT(list_rows().at(0).detail.video_outages, ::testing::IsEmpty());
}

TEST_P(LossReportTest, BlackoutCountsOnTheRelayOnWhichTheTrackResumes) {
  start_flow();
  interrupt_links({&sender_->uplink, &sender_->downlink}, 1400ms);
  expect_reported_loss();
}

TEST_P(LossReportTest, RepairsAfterALongUplinkBlackoutComeTooLate) {
  start_flow();
  for (int blackout = 0; blackout < 6; ++blackout) {
    interrupt_links({&sender_->uplink}, 900ms);
    run_for(3100ms);
  }
  EXPECT_NEAR(get_traced_ratio(), 0.9 / 4, 0.05);
}

TEST_P(LossReportTest, OutageOfTheSendersDownlinkIsNoLoss) {
  start_flow();
  sender_->uplink.loss_ratio = 0.02;
  interrupt_links({&sender_->downlink}, 3s);
  expect_no_loss();
}

TEST_P(LossReportTest, PacketsOfAFallbackAreNotLost) {
  start_flow();
  sender_->is_cut_off_from_relays = true;
  run_for(1400ms);
  sender_->is_cut_off_from_relays = false;
  expect_no_loss();
}

TEST_P(LossReportTest, OutageOfATrackWithoutReceiversIsNoLoss) {
  start_flow();
  sender_->uplink.loss_ratio = 0.02;
  receiver_->core.leave_source(now(), sender_->core.get_identity());
  run_for(1s);
  interrupt_links({&sender_->uplink}, 1500ms);
  run_for(1s);
  receiver_->core.join_source(now(), sender_->core.get_identity());
  expect_no_loss();
}

TEST_P(LossReportTest, ShortBlackoutOfATrackWithoutReceiversIsNoLoss) {
  start_flow();
  sender_->uplink.loss_ratio = 0.02;
  receiver_->core.leave_source(now(), sender_->core.get_identity());
  run_for(1s);
  interrupt_links({&sender_->uplink, &sender_->downlink}, 300ms);
  run_for(1s);
  receiver_->core.join_source(now(), sender_->core.get_identity());
  expect_no_loss();
}

TEST_P(LossReportTest, OutageDegradesNoLaterReceiver) {
  Participant& later_receiver = add_participant(1);
  start_flow();
  later_receiver.core.leave_source(now(), sender_->core.get_identity());
  run_for(1s);
  interrupt_links({&sender_->uplink}, 3s);
  later_receiver.core.join_source(now(), sender_->core.get_identity());
  run_for(8s);
  std::vector<uint32_t> members;
  for (const auto& row : list_rows()) members.push_back(to_integer(row.key.receiver.member));
  EXPECT_EQ(members, std::vector{receiver_->member_id});
}

TEST_P(LossReportTest, LateRepairsDegradeTheReceiver) {
  start_flow(80ms);
  sender_->uplink.loss_ratio = 0.3;
  run_for(24s);
  const double missed_ratio = get_missed_ratio() / 2;
  ASSERT_GT(missed_ratio, 0.05);
  EXPECT_GT(get_degraded_ratio(), missed_ratio / 2);
  EXPECT_EQ(find_named_hop_type(), HopType::kUplink);
}

TEST_P(LossReportTest, LateRepairsOfAudioWithASecondPathAreNoLoss) {
  audio_duplication_ = AudioDuplication::kAlways;
  start_flow(80ms);
  sender_->uplink.loss_ratio = 0.1;
  run_for(12s);
  expect_no_loss();
}

TEST_P(LossReportTest, VideoThatASendersDeadDownlinkStopsDegradesItsReceiver) {
  start_flow(0ms, {1.5e6});
  sender_->downlink.loss_ratio = 1;
  measure_for(4s);
  sender_->downlink.loss_ratio = 0;
  run_for(5s);
  ASSERT_LT(summarize_flow(*sender_, *receiver_, kVideo).delivery_ratio, 0.5);
  EXPECT_EQ(count_reported_packets(kVideo), count_missed_packets(kVideo));
  EXPECT_GT(get_degraded_ratio(), 0.1);
  EXPECT_LT(get_degraded_ratio(), 0.4);
}

TEST_P(LossReportTest, VideoLossInAShortOutageOfTheSendersDownlinkDegradesItsReceiver) {
  start_flow(0ms, {1.5e6});
  interrupt_links({&sender_->downlink}, 1200ms);
  run_for(5s);
  ASSERT_GT(count_missed_packets(kVideo), 10);
  EXPECT_EQ(count_reported_packets(kVideo), count_missed_packets(kVideo));
}

TEST_P(LossReportTest, SlowVideoThatASendersDeadDownlinkStopsDegradesItsReceiver) {
  start_flow(0ms, {3e5});
  sender_->frames_per_second = 3;
  run_for(13s);
  interrupt_links({&sender_->downlink}, 3s);
  run_for(5s);
  ASSERT_GT(count_missed_packets(kVideo), 10);
  EXPECT_EQ(count_reported_packets(kVideo), count_missed_packets(kVideo));
}

TEST_P(LossReportTest, VideoThatOutlastsAShortOutageOfTheSendersDownlinkIsNoLoss) {
  start_flow(0ms, {1.5e6});
  interrupt_links({&sender_->downlink}, 700ms);
  expect_no_loss();
}

TEST_P(LossReportTest, OutageUnderTheRepairTimeoutDegradesADistantSendersReceiver) {
  start_flow(80ms);
  interrupt_links({&sender_->uplink}, 650ms);
  run_for(5s);
  ASSERT_GT(get_missed_ratio(), 0.03);
  EXPECT_NEAR(get_degraded_ratio(), get_missed_ratio(), 0.01);
  EXPECT_EQ(count_reported_packets(), count_missed_packets());
}

TEST_P(LossReportTest, RepairedOutageOfADistantSenderIsNoLoss) {
  start_flow(80ms);
  interrupt_links({&sender_->uplink}, 500ms);
  expect_no_loss();
}

TEST_P(LossReportTest, BlackoutThatOtherRelaysRepairIsNoLoss) {
  start_flow(104ms);
  for (Duration duration = 520ms; duration > 420ms; duration -= 10ms) {
    interrupt_links({&sender_->uplink, &sender_->downlink}, duration);
    run_for(15s);
  }
  ASSERT_EQ(get_missed_ratio(), 0);
  EXPECT_EQ(get_degraded_ratio(), 0);
}

TEST_P(LossReportTest, LateRepairsOnADownlinkDegradeItsReceiver) {
  start_flow();
  receiver_->uplink.added_delay = receiver_->downlink.added_delay = 80ms;
  run_for(25s);
  receiver_->downlink.loss_ratio = 0.3;
  run_for(12s);
  ASSERT_GT(get_missed_ratio(), 0.1);
  EXPECT_GT(get_degraded_ratio(), get_missed_ratio() / 2);
  EXPECT_EQ(find_named_hop_type(), HopType::kDownlink);
  receiver_->downlink.loss_ratio = 0;
  run_for(3s);
  EXPECT_EQ(count_reported_packets(), count_missed_packets());
}

TEST_P(LossReportTest, VideoLossOnAHomeLinkDegradesNoAudio) {
  start_flow(0ms, {1.5e6});
  const Participant& participant = GetParam() % 2 == 0 ? *sender_ : *receiver_;
  const TimePoint end_time = now() + 6s;
  drop_datagrams(60, [&](const Datagram& datagram) {
    return now() < end_time && datagram.bytes.size() > 1000 &&
           (&participant == sender_ ? datagram.source : datagram.destination) ==
               participant.port.address;
  });
  run_for(10s);
  ASSERT_GT(count_missed_packets(kVideo), 50);
  ASSERT_LT(get_missed_ratio(), 0.01);
  EXPECT_EQ(count_reported_packets(kAudio), 0);
  EXPECT_LT(get_traced_ratio(), 0.01);
  EXPECT_EQ(list_rows().at(0).detail.worst_flow.stream.track, TrackId{kVideo});
  // The member may have moved to a relay that has seen none of the drops.
  const HopType type = &participant == sender_ ? HopType::kUplink : HopType::kDownlink;
  EXPECT_EQ(find_named_hop_type().value_or(type), type);
}

TEST_P(LossReportTest, ReportSurvivesTheFailureOfItsRelayAndALossyUplink) {
  start_flow();
  interrupt_links({&sender_->uplink}, 2s);
  run_for(3s);
  ASSERT_EQ(list_rows().size(), 1);
  kill_relay(get_relay(receiver_->core.get_statistics().relays.primary));
  receiver_->uplink.loss_ratio = 0.3;
  interrupt_links({&sender_->uplink}, 2s);
  run_for(10s);
  EXPECT_EQ(list_rows().size(), 1);
  EXPECT_EQ(count_reported_packets(), count_missed_packets());
}

TEST_P(LossReportTest, LossWithoutRelaysIsReportedWhenTheyReturn) {
  start_flow();
  sender_->is_cut_off_from_relays = receiver_->is_cut_off_from_relays = true;
  run_for(5s);
  interrupt_links({&sender_->uplink}, 2s);
  run_for(20s);
  ASSERT_THAT(list_rows(), ::testing::IsEmpty());
  sender_->is_cut_off_from_relays = receiver_->is_cut_off_from_relays = false;
  run_for(15s);
  ASSERT_GT(count_missed_packets(), 50);
  EXPECT_EQ(count_reported_packets(), count_missed_packets());
}

TEST_P(LossReportTest, ReceiverThatLeavesReportsItsLastLoss) {
  start_flow();
  interrupt_links({&sender_->uplink}, 1500ms);
  while (count_missed_packets() == 0) run_for(1ms);
  receiver_->core.leave(now());
  run_for(3s);
  EXPECT_EQ(count_reported_packets(), count_missed_packets());
}

TEST_P(LossReportTest, SeparateOutagesAreSeparateRows) {
  start_flow();
  for (int outage = 0; outage < 2; ++outage) {
    interrupt_links({&sender_->uplink}, 2s);
    run_for(14s);
  }
  EXPECT_EQ(list_rows().size(), 2);
  EXPECT_EQ(count_reported_packets(), count_missed_packets());
}

}  // namespace
}  // namespace listcast::client
