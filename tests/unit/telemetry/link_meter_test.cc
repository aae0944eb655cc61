// Loss is dated by its datagrams, however late its gaps open, are reported or settle.
#include "telemetry/link_meter.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"
#include "link/loss_counter.h"

namespace listcast::telemetry {
namespace {

TEST(LossDateTest, LossThatSettlesAfterALongReorderAllowanceIsDatedAtItsFirstDrop) {
  LinkMeter meter;
  link::SessionStatistics statistics;
  TimePoint now{100s};
  const auto add_samples = [&](int sample_count, uint64_t gap_count, uint64_t settled_count) {
    while (sample_count-- > 0) {
      now += kSampleInterval;
      statistics.inbound.expected_count += 100;
      statistics.inbound.received_count += 100 - gap_count;
      statistics.inbound.lost_count += settled_count;
      meter.add_sample(now, {statistics, true}, {}, now);
    }
  };
  add_samples(20, 0, 0);
  const TimePoint start_time = now;
  add_samples(6, 20, 0);
  add_samples(4, 20, 20);
  const LossPeriod& loss = meter.get_inbound().periods.get_latest();
  EXPECT_EQ(loss.count, (LossCount{400, 80}));
  EXPECT_EQ(loss.period.start, start_time);
  EXPECT_EQ(loss.period.end, start_time + 2s);
}

// The gaps of a relay link's idle data session settle only with its next datagram, while the
// link's other sessions may have traffic.
TEST(LossDateTest, LossLeavesTheWindowWithin15SecondsHoweverLateItSettles) {
  for (const uint64_t datagram_count : {0, 100}) {
    for (Duration delay = 1s; delay <= 20s; delay += kSampleInterval) {
      SCOPED_TRACE(testing::Message() << datagram_count << " datagrams, " << to_seconds(delay));
      const TimePoint gap_time{100s};
      LinkMeter meter({}, /*is_client=*/false);
      link::SessionStatistics statistics;
      for (TimePoint now = gap_time - 2s; now <= gap_time + 30s; now += kSampleInterval) {
        const uint64_t count = now <= gap_time || now == gap_time + delay ? 100 : datagram_count;
        statistics.inbound.expected_count += count;
        statistics.inbound.received_count += count - (now == gap_time ? 3 : 0);
        statistics.inbound.lost_count += now == gap_time + delay ? 3 : 0;
        meter.add_sample(now, {statistics, true}, {}, now);
        const uint64_t lost_count = meter.get_inbound().raw.get_sum(now).lost;
        if (now == gap_time + delay && delay <= link::kMaxResultAge) {
          ASSERT_EQ(lost_count, 3);
        } else if (now >= gap_time + 15s) {
          ASSERT_EQ(lost_count, 0);
        }
      }
      EXPECT_LE(meter.get_inbound().periods.get_latest().period.end, gap_time);
    }
  }
}

// One stream of datagrams, whose receiver's counters reach its sender after `report_delay`.
class LossyStream {
 public:
  explicit LossyStream(Duration report_delay) : report_delay_(report_delay) {}

  void send_datagrams(Duration duration, const std::function<bool()>& is_dropped) {
    for (const TimePoint end_time = now + duration; now < end_time; now += kPacketInterval) {
      const uint64_t counter = sender_statistics_.sent_datagram_count++;
      if (is_dropped()) {
        drop_times.push_back(now);
      } else {
        loss_counter.count_datagram(now, counter, receiver_statistics_.inbound);
        ++receiver_statistics_.skipped_record_count;
      }
      reports_.push_back(receiver_statistics_.inbound);
      if (std::ssize(reports_) > report_delay_ / kPacketInterval) {
        sender_statistics_.outbound = reports_.front();
        reports_.pop_front();
      }
      if (now.time_since_epoch() % kSampleInterval != 0s) continue;
      sender.add_sample(now, {sender_statistics_, true}, {}, now);
      receiver.add_sample(now, {receiver_statistics_, true}, {}, now);
    }
  }

  static constexpr Duration kPacketInterval = 10ms;
  TimePoint now{100s};
  link::LossCounter loss_counter;
  LinkMeter sender;
  LinkMeter receiver;
  std::vector<TimePoint> drop_times;

 private:
  Duration report_delay_;
  link::SessionStatistics sender_statistics_;
  link::SessionStatistics receiver_statistics_;
  std::deque<link::DirectionCounters> reports_;
};

TEST(LossDateTest, BothEndsDateAnyLossToWithinOneSecond) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom random(seed);
    LossyStream stream(random.draw_duration(0s, 2s));
    const auto drop_none = [] { return false; };
    stream.send_datagrams(random.draw_duration(4s, 5s), drop_none);
    stream.loss_counter.handle_reordering(stream.now, random.draw_duration(0s, 3s));
    const uint64_t loss_percent = std::array{5, 20, 60, 100}[seed % 4];
    stream.send_datagrams(random.draw_duration(1s, loss_percent < 100 ? 8s : 1500ms),
                          [&] { return random.draw_below(100) < loss_percent; });
    stream.send_datagrams(8s, drop_none);
    if (stream.drop_times.empty()) continue;
    const Duration duration = stream.drop_times.back() - stream.drop_times.front();
    for (const LinkLoss* loss : {&stream.receiver.get_inbound(), &stream.sender.get_outbound()}) {
      const LossPeriod& latest = loss->periods.get_latest();
      ASSERT_EQ(latest.count.lost, stream.drop_times.size());
      ASSERT_LE(abs(latest.period.start - stream.drop_times.front()), 1s);
      ASSERT_LE(abs(latest.period.end - stream.drop_times.back()), 1s);
      ASSERT_GE(latest.count.sent, duration / LossyStream::kPacketInterval);
      ASSERT_LE(latest.count.sent, (duration + 1s) / LossyStream::kPacketInterval);
    }
  }
}

}  // namespace
}  // namespace listcast::telemetry
