#include <gtest/gtest.h>

#include "tests/support/known_issue.h"
#include "webrtc/arrival_log.h"
#include "webrtc/downlink.h"

namespace listcast::webrtc {
namespace {

// Of every 10 packets, the fourth is lost and the sixth arrives after the feedback on all 10.
constexpr int kLostIndex = 3;
constexpr int kLateIndex = 5;
constexpr int kGroupCount = 7000;
constexpr Duration kGroupInterval = 100ms;
// The losses of the last 500 ms have not settled.
constexpr int kExpectedLostCount = kGroupCount - 5;

TEST(LossCounterTest, ReorderedPacketsOfAnUplinkAreNotLost) {
  ArrivalLog log;
  TimePoint now{1s};
  for (int group = 0; group < kGroupCount; ++group, now += kGroupInterval) {
    for (int index = 0; index < 10; ++index) {
      if (index != kLostIndex && index != kLateIndex) log.add_packet(now, 10 * group + index);
    }
    log.take_feedback();
    log.add_packet(now, 10 * group + kLateIndex);
  }
  EXPECT_EQ(log.get_loss().packet_count, 10 * kGroupCount);
  EXPECT_EQ(log.get_loss().lost_count, kExpectedLostCount);
}

TEST(LossCounterTest, RecurringLatePacketsAreNotLostAndHideNoDrop) {
  constexpr Duration kInterval = 10ms;
  for (const int delay_count : {70, 120, 230}) {
    ArrivalLog log;
    int sequence = 0;
    const auto count_lost_packets = [&](Duration duration, bool has_delays, bool has_drops) {
      const uint64_t initial_count = log.get_loss().lost_count;
      for (const int64_t end = sequence + duration / kInterval; sequence < end; ++sequence) {
        const TimePoint now(sequence * kInterval);
        if (!(has_delays && sequence % 50 == 10) && !(has_drops && sequence % 50 == 20))
          log.add_packet(now, sequence);
        if (sequence > delay_count && (sequence - delay_count) % 50 == 10)
          log.add_packet(now, sequence - delay_count);
        while (!log.is_empty()) log.take_feedback();
      }
      return log.get_loss().lost_count - initial_count;
    };
    // Only those that settle before the first one arrives.
    EXPECT_LE(count_lost_packets(3s, true, false), delay_count / 50);
    EXPECT_EQ(count_lost_packets(60s, true, false), 0);
    EXPECT_GT(log.get_loss().extra_delay, delay_count * kInterval - 500ms);
    EXPECT_EQ(count_lost_packets(10s, true, true) + count_lost_packets(3s, true, false), 20);
    EXPECT_EQ(count_lost_packets(35s, false, false), 0);
    EXPECT_EQ(count_lost_packets(1s, false, true), 1);
  }
}

// Two lost packets can make a verdict, and both settle before the first one arrives.
TEST(LossCounterTest, KnownIssueFirstLatePacketsAreNotLost) {
  ArrivalLog log;
  for (int sequence = 0; sequence < 500; ++sequence) {
    const TimePoint now(sequence * 10ms);
    if (sequence != 100 && sequence != 110) log.add_packet(now, sequence);
    if (sequence == 180 || sequence == 190) log.add_packet(now, sequence - 80);
    while (!log.is_empty()) log.take_feedback();
  }
  ASSERT_EQ(log.get_loss().packet_count, 500);
  ASSERT_LE(log.get_loss().lost_count, 2);
  testing::expect_known_issue([&] { EXPECT_EQ(log.get_loss().lost_count, 0); });
}

TEST(LossCounterTest, LateArrivalIsReportedAgainWithItsSuccessors) {
  ArrivalLog log;
  log.add_packet(TimePoint(1ms), 65'534);
  log.add_packet(TimePoint(2ms), 0);
  EXPECT_EQ(log.take_feedback(), (rtp::TransportFeedback{65'534, 0, {1ms, std::nullopt, 2ms}}));
  log.add_packet(TimePoint(3ms), 1);
  EXPECT_EQ(log.take_feedback(), (rtp::TransportFeedback{1, 1, {3ms}}));
  log.add_packet(TimePoint(4ms), 0);
  EXPECT_TRUE(log.is_empty());
  log.add_packet(TimePoint(5ms), 65'535);
  EXPECT_EQ(log.take_feedback(), (rtp::TransportFeedback{65'535, 2, {5ms, 2ms, 3ms}}));
  EXPECT_EQ(log.get_loss().packet_count, 4);
}

TEST(LossCounterTest, PacketThatManyHaveOvertakenIsReportedAgain) {
  ArrivalLog log;
  for (uint16_t sequence = 0; sequence < 900; ++sequence) {
    if (sequence != 1) log.add_packet(TimePoint(1ms), sequence);
    if (sequence % 100 == 99) log.take_feedback();
  }
  log.add_packet(TimePoint(2ms), 1);
  log.add_packet(TimePoint(3ms), 900);
  std::vector<std::optional<Duration>> times;
  while (!log.is_empty()) {
    const rtp::TransportFeedback feedback = log.take_feedback();
    ASSERT_EQ(feedback.base_sequence, 1 + times.size());
    ASSERT_LE(feedback.arrival_times.size(), ArrivalLog::kMaxPacketCount);
    std::ranges::copy(feedback.arrival_times, std::back_inserter(times));
  }
  ASSERT_EQ(times.size(), 900);
  EXPECT_EQ(times.front(), 2ms);
  EXPECT_EQ(times.back(), 3ms);
  EXPECT_EQ(log.get_loss().packet_count, 901);
}

TEST(LossCounterTest, RestartedLogCountsOnlyLaterGaps) {
  ArrivalLog log;
  TimePoint now{1s};
  for (uint16_t sequence = 0; sequence < 100; ++sequence, now += 20ms) {
    if (sequence == 40) log.restart_log(now);
    if ((sequence < 10 || sequence >= 40) && sequence != 67) log.add_packet(now, sequence);
    log.take_feedback();
  }
  EXPECT_EQ(log.get_loss().lost_count, 1);
}

// Packets 10 to 39 came from an unproved address, and packets 7 and 9 were delayed.
TEST(LossCounterTest, DelayedPacketAfterARestartOpensNoGap) {
  ArrivalLog log;
  TimePoint now{1s};
  for (uint16_t sequence : {5, 6, 8}) log.add_packet(now, sequence);
  log.take_feedback();
  log.restart_log(now);
  for (uint16_t sequence : {7, 9}) log.add_packet(now + 100ms, sequence);
  now += 2s;
  for (uint16_t sequence = 40; sequence < 100; ++sequence, now += 20ms) {
    log.add_packet(now, sequence);
    log.take_feedback();
  }
  EXPECT_EQ(log.get_loss().lost_count, 0);
  EXPECT_EQ(log.get_loss().packet_count, 64);
}

void send_audio(Downlink& downlink, TimePoint now, uint32_t ssrc) {
  const Bytes extension = {0xbe, 0xde, 0, 1, 0x31, 0, 0, 0};
  const rtp::Packet packet{.ssrc = ssrc, .extension = extension, .payload = extension};
  downlink.send_packet(now, OutgoingPacket::create_rtp(packet, {}, {}, true),
                       Downlink::Priority::kAudio);
  downlink.handle_timeout(now);
}

TEST(LossCounterTest, ReorderedPacketsOfADownlinkAreNotLost) {
  Downlink downlink([](auto) {}, [] { return nullptr; });
  TimePoint now{1s};
  for (int group = 0; group < kGroupCount; ++group, now += kGroupInterval) {
    rtp::TransportFeedback feedback{static_cast<uint16_t>(1 + 10 * group)};
    for (int index = 0; index < 10; ++index) {
      send_audio(downlink, now, 0);
      feedback.arrival_times.emplace_back(now.time_since_epoch());
    }
    feedback.arrival_times[kLostIndex] = feedback.arrival_times[kLateIndex] = std::nullopt;
    downlink.handle_feedback(now, feedback);
    feedback.arrival_times[kLateIndex] = now.time_since_epoch();
    downlink.handle_feedback(now, feedback);
  }
  EXPECT_EQ(downlink.get_loss().packet_count, 10 * kGroupCount);
  EXPECT_EQ(downlink.get_loss().lost_count, kExpectedLostCount);
}

// Each feedback misses one of its 10 packets, and every tenth feedback is lost.
TEST(LossCounterTest, LostFeedbackMakesNoReorderedPacketLostAndHidesLittleLoss) {
  for (const bool is_reordered : {true, false}) {
    LossCounter counter;
    TimePoint now{1s};
    for (int group = 0; group < 1000; ++group, now += kGroupInterval) {
      if (group % 10 == 9) continue;
      counter.add_feedback(now, group);
      if (is_reordered) counter.add_late_arrival(now, 10 * (group - 1) + kLateIndex);
      for (int index = 0; index < 10; ++index)
        counter.add_result(now, 10 * group + index, index == kLateIndex);
    }
    EXPECT_NEAR(counter.get_count().lost_count, is_reordered ? 0 : 800, is_reordered ? 0 : 5);
  }
}

TEST(LossCounterTest, PacketsBeforeAndAfterAStreamsNegotiationAreNotLost) {
  LossCounter counter;
  TimePoint now{1s};
  uint16_t sequence = 0;
  const auto add_results = [&](uint32_t ssrc, bool is_missing, int count) {
    while (count-- > 0) counter.add_result(now += 20ms, sequence++, is_missing, ssrc);
  };
  add_results(1, false, 10);
  add_results(2, true, 100);
  add_results(2, false, 10);
  add_results(2, true, 3);
  add_results(2, false, 50);
  add_results(2, true, 10);
  counter.remove_stream(2);
  add_results(1, false, 50);
  EXPECT_EQ(counter.get_count().lost_count, 3);
}

TEST(LossCounterTest, OnlyLossOfANegotiatedStreamRaisesTheLossLevel) {
  Downlink downlink([](auto) {}, [] { return nullptr; });
  TimePoint now{1s};
  uint16_t sequence = 1;
  const auto send_packets = [&](uint32_t ssrc, bool is_missing, int count) {
    for (; count > 0; --count, now += 20ms) {
      send_audio(downlink, now, ssrc);
      const auto arrival_time = is_missing ? std::nullopt : std::optional(now.time_since_epoch());
      downlink.handle_feedback(now, {.base_sequence = sequence++, .arrival_times = {arrival_time}});
    }
  };
  send_packets(1, false, 10);
  // What Firefox reports of a new stream while it applies the answer.
  send_packets(2, true, 10);
  send_packets(2, false, 2);
  send_packets(2, true, 3);
  send_packets(2, false, 100);
  EXPECT_EQ(downlink.get_loss_level(), Downlink::LossLevel::kNone);

  send_packets(2, true, 10);
  downlink.discard_packets(2);
  send_packets(1, false, 50);
  EXPECT_EQ(downlink.get_loss_level(), Downlink::LossLevel::kNone);

  send_packets(1, true, 1);
  send_packets(1, false, 30);
  EXPECT_EQ(downlink.get_loss_level(), Downlink::LossLevel::kLow);
}

}  // namespace
}  // namespace listcast::webrtc
