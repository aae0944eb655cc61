#include "client/receive/track_receiver.h"

#include <gmock/gmock.h>

#include <functional>
#include <map>

namespace listcast::client {
namespace {

using testing::ElementsAre;
using enum RepairMessage::Kind;

struct TrackShape {
  TrackKind kind;
  Duration frame_interval;
  uint64_t packets_per_frame;
};

class TrackReceiverTest : public ::testing::TestWithParam<TrackShape>, private Listener {
 protected:
  static constexpr uint64_t kPacketCount = 1000;
  static constexpr uint64_t kKeyframeSequence = 600;

  TrackReceiverTest() { receiver_.set_round_trip_time(40ms); }

  // `get_delay` returns the network delay of a sequence number, or nothing if it is lost.
  void receive_track(const std::function<std::optional<Duration>(uint64_t)>& get_delay) {
    const auto [kind, frame_interval, packets_per_frame] = GetParam();
    std::multimap<TimePoint, uint64_t> arrivals;
    for (uint64_t sequence = 0; sequence < kPacketCount; ++sequence) {
      const TimePoint send_time(sequence / packets_per_frame * frame_interval +
                                sequence % packets_per_frame * 2ms);
      if (const auto delay = get_delay(sequence)) arrivals.emplace(send_time + *delay, sequence);
    }
    for (const auto& [time, sequence] : arrivals) {
      while (receiver_.get_next_deadline() <= time) {
        now_ = std::max(now_, receiver_.get_next_deadline());
        receiver_.await_hop_repair(now_, downlink_loss_time_);
        receiver_.handle_timeout(now_, requests_);
        dispatch_events();
      }
      arrival_times_[sequence] = now_ = time;
      const PacketFlags flags{.is_end_of_frame = (sequence + 1) % packets_per_frame == 0};
      const bool follows_pause =
          sequence / packets_per_frame * frame_interval < kMaxRepairDuration / 2;
      receiver_.handle_packet(
          now_, kind,
          {.header = {sequence, flags, sequence == kKeyframeSequence, follows_pause},
           .payload = as_bytes("x")});
      if (sequence == path_change_sequence_) receiver_.handle_path_change(now_);
      dispatch_events();
    }
  }

  void receive_track_without(uint64_t lost_sequence) {
    receive_track([&](uint64_t sequence) {
      return sequence == lost_sequence ? std::nullopt : std::optional(20ms);
    });
  }

  EventQueue events_;
  TrackReceiver receiver_{MemberId{1}, 0, events_, TimePoint(-10s)};
  std::vector<RepairMessage> requests_;
  TimePoint downlink_loss_time_ = kNever;
  std::optional<uint64_t> path_change_sequence_;
  ClientStatistics statistics_;
  Duration longest_wait_{};
  Duration longest_gap_{};

 private:
  void dispatch_events() {
    while (!events_.is_empty()) dispatch_event(events_.pop_event(), *this);
  }
  void on_gap(const Gap& gap) override { statistics_.lost_packet_count += gap.count; }
  void on_packet(const PacketView& packet) override {
    ++statistics_.delivered_packet_count;
    longest_wait_ = std::max(longest_wait_, now_ - arrival_times_[packet.sequence]);
    longest_gap_ = std::max(longest_gap_, now_ - std::exchange(delivery_time_, now_));
  }

  TimePoint now_;
  TimePoint delivery_time_;
  std::map<uint64_t, TimePoint> arrival_times_;
};
INSTANTIATE_TEST_SUITE_P(Shapes, TrackReceiverTest,
                         ::testing::Values(TrackShape{TrackKind::kAudio, 20ms, 1},
                                           TrackShape{TrackKind::kVideo, 33ms, 6},
                                           TrackShape{TrackKind::kVideo, 100ms, 2}));

TEST_P(TrackReceiverTest, ShorterRouteLosesNothing) {
  receive_track([](uint64_t sequence) { return sequence < 301 ? 400ms : 20ms; });
  EXPECT_EQ(statistics_.delivered_packet_count, kPacketCount);
}

TEST_P(TrackReceiverTest, HopRepairNeedsNoRequest) {
  receive_track([](uint64_t sequence) { return sequence % 31 == 17 ? 50ms : 20ms; });
  EXPECT_EQ(statistics_.delivered_packet_count, kPacketCount);
  EXPECT_THAT(requests_, ElementsAre());
}

TEST_P(TrackReceiverTest, RequestsWhatNoHopRepairsAndWaitsForIt) {
  receive_track([](uint64_t sequence) { return sequence == 300 ? 150ms : 20ms; });
  EXPECT_EQ(statistics_.delivered_packet_count, kPacketCount);
  EXPECT_THAT(requests_, ElementsAre(RepairMessage{kPacketRequest, 0, {300, 301}}));
}

TEST_P(TrackReceiverTest, RequestsNothingThatTheDownlinkIsAboutToRepair) {
  const auto [kind, frame_interval, packets_per_frame] = GetParam();
  downlink_loss_time_ = TimePoint(450 / packets_per_frame * frame_interval);
  receive_track(
      [](uint64_t sequence) { return sequence % 300 == 0 && sequence > 0 ? 150ms : 20ms; });
  EXPECT_EQ(statistics_.delivered_packet_count, kPacketCount);
  EXPECT_THAT(requests_, ElementsAre(RepairMessage{kPacketRequest, 0, {300, 301}}));
}

TEST_P(TrackReceiverTest, ApplicationLimitsTheWait) {
  receiver_.set_max_wait(25ms);
  receive_track(
      [](uint64_t sequence) { return sequence % 31 == 17 ? std::nullopt : std::optional(20ms); });
  EXPECT_EQ(statistics_.lost_packet_count, 32);
  EXPECT_EQ(longest_wait_, 25ms);
}

TEST_P(TrackReceiverTest, DropNoticeEndsTheWaitAndVideoRequestsOneKeyframe) {
  receiver_.add_gap({590, 591}, GapReason::kLost);
  receive_track_without(590);
  EXPECT_EQ(longest_wait_, 0ms);
  const size_t request_count = GetParam().kind == TrackKind::kVideo;
  EXPECT_EQ(requests_, std::vector(request_count, RepairMessage{kKeyframeRequest, 0, {592}}));
}

TEST_P(TrackReceiverTest, LossJustBeforeKeyframeRequestsNone) {
  receive_track_without(kKeyframeSequence - 1);
  EXPECT_EQ(statistics_.lost_packet_count, 1);
  EXPECT_EQ(std::ranges::count(requests_, kKeyframeRequest, &RepairMessage::kind), 0);
}

TEST_P(TrackReceiverTest, FirstPacketsOfKnownMemberAreAwaitedOnlyFromNearby) {
  receiver_.set_round_trip_time(340ms);
  receive_track_without(0);
  EXPECT_EQ(longest_wait_, 140ms);
}

TEST_P(TrackReceiverTest, TrackThatStartsDuringAnOutageWaitsForNothing) {
  const uint64_t end = 600ms / GetParam().frame_interval * GetParam().packets_per_frame;
  receive_track(
      [&](uint64_t sequence) { return sequence < end ? std::nullopt : std::optional(20ms); });
  EXPECT_EQ(statistics_.lost_packet_count, end);
  EXPECT_EQ(longest_wait_, 0ms);
}

TEST_P(TrackReceiverTest, LastPacketOfTheOldPathIsAwaitedAfterAMove) {
  path_change_sequence_ = 298;
  receive_track([](uint64_t sequence) { return sequence == 300 ? 250ms : 20ms; });
  EXPECT_EQ(statistics_.delivered_packet_count, kPacketCount);
}

TEST_P(TrackReceiverTest, WaitIncludesTheOutage) {
  const uint64_t end = 300 + 600ms / GetParam().frame_interval * GetParam().packets_per_frame;
  receive_track([&](uint64_t sequence) {
    return sequence >= 300 && sequence < end ? std::nullopt : std::optional(20ms);
  });
  EXPECT_LE(longest_gap_, kMaxRepairDuration);
}

}  // namespace
}  // namespace listcast::client
