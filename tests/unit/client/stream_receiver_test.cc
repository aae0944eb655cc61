#include "client/receive/stream_receiver.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>

namespace listcast::client {
namespace {

struct TrackShape {
  Duration frame_interval;
  uint64_t packets_per_frame;
};

class StreamReceiverTest : public ::testing::TestWithParam<TrackShape>, private Listener {
 protected:
  static constexpr uint64_t kPacketCount = 1000;

  // `get_delay` returns the network delay of a sequence number, or nothing if it is lost.
  void receive_track(const std::function<std::optional<Duration>(uint64_t)>& get_delay) {
    const auto [frame_interval, packets_per_frame] = GetParam();
    std::multimap<TimePoint, uint64_t> arrivals;
    for (uint64_t sequence = 0; sequence < kPacketCount; ++sequence) {
      const TimePoint send_time(sequence / packets_per_frame * frame_interval +
                                sequence % packets_per_frame * 2ms);
      if (const auto delay = get_delay(sequence)) arrivals.emplace(send_time + *delay, sequence);
    }
    StreamReceiver receiver(MemberId{1}, events_, statistics_);
    for (const auto& [time, sequence] : arrivals) {
      while ((now_ = receiver.get_next_deadline()) <= time) {
        receiver.handle_timeout(now_);
        dispatch_events();
      }
      arrival_times_[sequence] = now_ = time;
      const PacketFlags flags{.is_end_of_frame = (sequence + 1) % packets_per_frame == 0};
      receiver.handle_packet(now_, 0, TrackKind::kVideo,
                             {.header = {sequence, flags}, .payload = as_bytes("x")},
                             reorder_hint_);
      dispatch_events();
    }
  }

  ClientStatistics statistics_;
  Duration reorder_hint_{};
  Duration longest_wait_{};

 private:
  void dispatch_events() {
    while (!events_.is_empty()) dispatch_event(events_.pop_event(), *this);
  }
  void on_gap(const Gap& gap) override { statistics_.lost_packet_count += gap.count; }
  void on_packet(const PacketView& packet) override {
    ++statistics_.delivered_packet_count;
    longest_wait_ = std::max(longest_wait_, now_ - arrival_times_[packet.sequence]);
  }

  EventQueue events_;
  TimePoint now_;
  std::map<uint64_t, TimePoint> arrival_times_;
};
INSTANTIATE_TEST_SUITE_P(Shapes, StreamReceiverTest,
                         ::testing::Values(TrackShape{20ms, 1}, TrackShape{33ms, 6},
                                           TrackShape{100ms, 2}));

TEST_P(StreamReceiverTest, UnannouncedShorterRouteLosesNothing) {
  receive_track([](uint64_t sequence) { return sequence < 301 ? 400ms : 20ms; });
  EXPECT_EQ(statistics_.delivered_packet_count, kPacketCount);
}

TEST_P(StreamReceiverTest, AnnouncedPathChangeOutlastsAStallOfTheOldRelay) {
  reorder_hint_ = 110ms;
  receive_track([](uint64_t sequence) { return sequence == 300 ? 110ms : 20ms; });
  EXPECT_EQ(statistics_.delivered_packet_count, kPacketCount);
}

TEST_P(StreamReceiverTest, LossDelaysItsSuccessorsByAtMost25Milliseconds) {
  receive_track(
      [](uint64_t sequence) { return sequence % 31 == 17 ? std::nullopt : std::optional(20ms); });
  EXPECT_EQ(statistics_.lost_packet_count, 32);
  EXPECT_EQ(longest_wait_, 25ms);
}

}  // namespace
}  // namespace listcast::client
