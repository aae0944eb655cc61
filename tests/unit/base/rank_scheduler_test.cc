#include "base/rank_scheduler.h"

#include <gtest/gtest.h>

#include <array>

namespace listcast {
namespace {

constexpr uint32_t kStreamCount = 200;
// Packets per millisecond.
constexpr double kCapacity = 40;

// Streams that send in turn, and a server of constant capacity. Stream i has rank 600 + i / 3.
class RankSchedulerTest : public testing::Test {
 protected:
  struct Packet {
    uint32_t stream;
    TimePoint time;
  };

  struct Result {
    // Of the served packets, per stream.
    std::array<Duration, kStreamCount> max_delays{};
    // The used fraction of the capacity.
    double utilization = 0;
    // How often a stream was shed or admitted again.
    int change_count = 0;

    Duration get_max_delay() const { return std::ranges::max(max_delays); }
  };

  // `load` is the offered rate over the capacity. A `speed` of 0 pauses the server.
  Result apply_load(double load, Duration duration, double speed = 1) {
    Result result;
    const auto note_outcome = [&](uint32_t stream, bool was_shed) {
      if (std::exchange(is_shed[stream], was_shed) != was_shed) ++result.change_count;
    };
    const auto shed = [&](Packet&& packet) { note_outcome(packet.stream, true); };
    for (const TimePoint end = now + duration; now < end; now += 1ms) {
      for (int index = 0; index < load * kCapacity; ++index) {
        // A stride that is coprime to the count mixes the ranks.
        const uint32_t stream = (next_packet_index++ * 77) % kStreamCount;
        scheduler.push(now, 600 + stream / 3, 1, {stream, now}, shed);
      }
      if (speed == 0) continue;
      scheduler.update_cutoff(now, !knows_utilization || utilization < 0.88, shed);
      int served_count = 0;
      for (; served_count < speed * kCapacity && !scheduler.is_empty(); ++served_count) {
        const Packet packet = scheduler.pop(now);
        note_outcome(packet.stream, false);
        Duration& max_delay = result.max_delays[packet.stream];
        max_delay = std::max(max_delay, now - packet.time);
      }
      utilization += (served_count / kCapacity - utilization) / 25;
      result.utilization += served_count / kCapacity / static_cast<double>(duration / 1ms);
    }
    return result;
  }

  RankScheduler<Packet> scheduler{16384, /*tolerates_bursts=*/true};
  std::array<bool, kStreamCount> is_shed{};
  TimePoint now{100s};
  uint32_t next_packet_index = 0;
  // As for a thread. A link shows its room only by sending.
  bool knows_utilization = true;
  double utilization = 0;
};

TEST_F(RankSchedulerTest, ShedsAFixedSetOfStreamsKeepsTheServerBusyAndRecoversWithinOneSecond) {
  for (const double load : {1.2, 2.0, 5.0}) {
    SCOPED_TRACE(load);
    apply_load(load, 3s);
    const Result result = apply_load(load, 30s);
    EXPECT_LT(result.get_max_delay(), 50ms);
    EXPECT_GT(result.utilization, 0.85);
    EXPECT_EQ(result.change_count, 0);
    EXPECT_TRUE(std::ranges::is_sorted(is_shed)) << "the highest ranks are shed";
    apply_load(0.8, 1s);
    EXPECT_FALSE(scheduler.is_shedding());
  }
}

TEST_F(RankSchedulerTest, ProbingForRoomNeitherDelaysNorShedsTheRanksThatFit) {
  knows_utilization = false;
  apply_load(2, 3s);
  for (int round = 0; round < 300; ++round) {
    const Result result = apply_load(2, 100ms);
    for (uint32_t stream = 0; stream < 93; ++stream) {
      ASSERT_FALSE(is_shed[stream]) << stream;
      ASSERT_LT(result.max_delays[stream], 50ms) << stream;
    }
  }
  apply_load(0.8, 1500ms);
  EXPECT_FALSE(scheduler.is_shedding());
}

TEST_F(RankSchedulerTest, WithoutBurstsTheFirstCutoffShedsOnlyWhatDoesNotFit) {
  scheduler = {16384, /*tolerates_bursts=*/false};
  for (int round = 0; round < 200; ++round) {
    apply_load(1.25, 10ms);
    ASSERT_LE(std::ranges::count(is_shed, true), 45);
  }
  EXPECT_GE(std::ranges::count(is_shed, true), 40);
}

TEST_F(RankSchedulerTest, ShedsNothingUnderACpuQuotaThatSuffices) {
  apply_load(2, 3s);
  for (int period = 0; period < 100; ++period) {
    apply_load(0.3, 55ms, /*speed=*/0);
    apply_load(0.3, 45ms);
    ASSERT_TRUE(period < 50 || !scheduler.is_shedding());
  }
}

TEST_F(RankSchedulerTest, ShedsNothingDuringPeriodicSimultaneousKeyframes) {
  for (int burst = 0; burst < 10; ++burst) {
    apply_load(5, 35ms);
    const Result result = apply_load(0.7, 2s);
    EXPECT_GT(result.get_max_delay(), 130ms);
    EXPECT_LT(result.get_max_delay(), 150ms);
    ASSERT_EQ(result.change_count, 0);
  }
}

TEST_F(RankSchedulerTest, BacklogThatAwaitsReliefIsShedOnlyBeforeItExpires) {
  const auto apply_load_with_relief = [&](double load, Duration duration) {
    int change_count = 0;
    for (; duration > 0ms; duration -= 100ms) {
      scheduler.await_relief(now);
      change_count += apply_load(load, 100ms).change_count;
    }
    return change_count;
  };
  EXPECT_EQ(apply_load_with_relief(1.25, 1200ms), 0);
  EXPECT_EQ(apply_load_with_relief(0.9, 3s), 0);
  ASSERT_TRUE(scheduler.is_empty());
  apply_load_with_relief(1.25, 3s);
  EXPECT_TRUE(scheduler.is_shedding());
}

TEST_F(RankSchedulerTest, ServesEveryStreamTwoSecondsAfterAPause) {
  for (const Duration pause : {150ms, 300ms, 600ms, 2000ms}) {
    SCOPED_TRACE(pause / 1ms);
    apply_load(0.8, pause, /*speed=*/0);
    apply_load(0.8, 2s);
    EXPECT_FALSE(scheduler.is_congested());
    EXPECT_EQ(std::ranges::count(is_shed, true), 0);
  }
}

TEST_F(RankSchedulerTest, InvalidatedCutoffEndsInOneStep) {
  apply_load(5, 3s);
  apply_load(0.5, 50ms);
  ASSERT_GT(std::ranges::count(is_shed, true), 150);
  scheduler.invalidate_cutoff();
  apply_load(0.5, 200ms);
  EXPECT_EQ(std::ranges::count(is_shed, true), 0);
}

TEST_F(RankSchedulerTest, AFullQueueShedsItsHighestRank) {
  RankScheduler<int> small_scheduler(4, /*tolerates_bursts=*/true);
  std::vector<int> shed_items;
  for (const int rank : {3, 1, 7, 7, 2, 9, 6}) {
    small_scheduler.push(now, rank, 1, int{rank}, [&](int item) { shed_items.push_back(item); });
  }
  EXPECT_EQ(shed_items, (std::vector{7, 7, 9}));
  EXPECT_EQ(small_scheduler.take_items([](int item) { return item > 2; }), (std::vector{3, 6}));
  EXPECT_EQ(small_scheduler.pop(now), 1);
}

}  // namespace
}  // namespace listcast
