#include "relay/overload_controller.h"

#include <gtest/gtest.h>

#include <deque>

namespace listcast::relay {
namespace {

constexpr uint32_t kSenderCount = 200;
constexpr size_t kCopyCount = 9;
// Records received and copies sent, per millisecond.
constexpr double kCapacity = 400;

// A queue that senders fill in turn, and that a core of constant capacity empties.
struct QueueModel {
  // `load` is the offered work over the capacity. Returns the longest delay.
  Duration apply_load(double load, Duration duration, bool is_running = true) {
    Duration max_delay{};
    busy_time = 0;
    change_count = 0;
    for (const TimePoint end = now + duration; now < end; now += 1ms) {
      for (int index = 0; index < load * kCapacity / (kCopyCount + 1); ++index) {
        queue.emplace_back(now, next_sender++ % kSenderCount);
      }
      const Duration delay = queue.empty() ? 0ms : now - queue.front().first;
      max_delay = std::max(max_delay, delay);
      if (is_running) serve_queue(delay);
    }
    return max_delay;
  }

  void serve_queue(Duration delay) {
    controller.set_queue_state(now, delay, false);
    double work = 0;
    for (; !queue.empty() && work < kCapacity; queue.pop_front()) {
      const uint32_t sender = queue.front().second;
      headers[sender].sender = MemberId(sender);
      const bool is_admitted = controller.admit_packets(headers[sender], 1, kCopyCount);
      if (std::exchange(is_shed[sender], !is_admitted) == is_admitted) ++change_count;
      work += is_admitted ? 1 + kCopyCount : 1;
    }
    controller.set_utilization(work / kCapacity);
    busy_time += work / kCapacity / 1000;
  }

  OverloadController controller;
  std::vector<wire::MediaHeader> headers{kSenderCount,
                                         {.media_class = wire::MediaClass::kVideo, .weight = 10}};
  std::array<bool, kSenderCount> is_shed{};
  std::deque<std::pair<TimePoint, uint32_t>> queue;
  TimePoint now{100s};
  uint32_t next_sender = 0;
  // In the last apply_load: seconds of work, and how often a track was shed or readmitted.
  double busy_time = 0;
  int change_count = 0;
};

TEST(OverloadControllerTest, ShedsAFixedSetOfTracksKeepsTheCoreBusyAndRecoversWithinOneSecond) {
  for (const double load : {1.2, 2.0, 5.0}) {
    SCOPED_TRACE(load);
    QueueModel model;
    model.apply_load(load, 4s);
    EXPECT_LT(model.apply_load(load, 30s), 50ms);
    EXPECT_GT(model.busy_time, 0.85 * 30);
    EXPECT_EQ(model.change_count, 0);
    model.apply_load(0.8, 1s);
    EXPECT_FALSE(model.controller.is_shedding());
  }
}

TEST(OverloadControllerTest, ShedsTheHeaviestSendersFirstAndOrdinaryAudioNever) {
  QueueModel model;
  for (uint32_t sender = 0; sender < kSenderCount; sender += 4) {
    model.headers[sender] = {.media_class = wire::MediaClass::kAudio, .weight = 14};
    model.headers[sender + 1].weight = 11;
    model.headers[sender + 3] = {.media_class = wire::MediaClass::kAudio, .weight = 12};
  }
  const auto count_shed_senders = [&](uint32_t remainder) {
    int count = 0;
    for (uint32_t sender = remainder; sender < kSenderCount; sender += 4) {
      if (model.is_shed[sender]) ++count;
    }
    return count;
  };
  model.apply_load(1.4, 3s);
  EXPECT_EQ(count_shed_senders(0), 50);
  EXPECT_GT(count_shed_senders(1), 0);
  EXPECT_EQ(count_shed_senders(2), 0);
  model.apply_load(3, 3s);
  EXPECT_EQ(count_shed_senders(2), 50);
  EXPECT_EQ(count_shed_senders(3), 0);
}

TEST(OverloadControllerTest, SuspendsRepairBeforeItSheds) {
  QueueModel model;
  model.apply_load(0.9, 1s);
  EXPECT_FALSE(model.controller.suspends_repair(model.now));
  model.apply_load(2, 300ms);
  EXPECT_TRUE(model.controller.suspends_repair(model.now));
  EXPECT_FALSE(model.controller.is_shedding());
}

TEST(OverloadControllerTest, ShedsNothingUnderACpuQuotaThatSuffices) {
  QueueModel model;
  model.apply_load(2, 3s);
  for (int period = 0; period < 100; ++period) {
    model.apply_load(0.3, 55ms, /*is_running=*/false);
    model.apply_load(0.3, 45ms);
    ASSERT_TRUE(period < 50 || !model.controller.is_shedding());
  }
}

TEST(OverloadControllerTest, ShedsNothingDuringPeriodicSimultaneousKeyframes) {
  QueueModel model;
  for (int burst = 0; burst < 10; ++burst) {
    model.apply_load(5, 35ms);
    EXPECT_GT(model.apply_load(0.7, 2s), 130ms);
    ASSERT_EQ(model.change_count, 0);
  }
}

}  // namespace
}  // namespace listcast::relay
