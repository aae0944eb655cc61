#include "relay/load_shedder.h"

#include <gtest/gtest.h>

namespace listcast::relay {
namespace {

// A queue that the video of 200 senders fills, and that the worker empties at a constant rate.
struct QueueModel {
  // `load` is the offered video over the capacity. Returns the longest delay.
  Duration apply_load(double load, Duration duration) {
    constexpr Duration kStep = 5ms;
    Duration max_delay{};
    for (const TimePoint end = now + duration; now < end; now += kStep) {
      shedder.set_backlog(now, {.age = delay});
      forwarded_fraction = 0;
      for (uint32_t sender = 0; sender < 200; ++sender) {
        if (!shedder.check_record(
                {.media_class = wire::MediaClass::kVideo, .sender = MemberId(sender)})) {
          ++forwarded_fraction;
        }
      }
      forwarded_fraction /= 200;
      min_forwarded_fraction = std::min(min_forwarded_fraction, forwarded_fraction);
      delay =
          std::max(0ns, delay + from_seconds((load * forwarded_fraction - 1) * to_seconds(kStep)));
      max_delay = std::max(max_delay, delay);
    }
    return max_delay;
  }

  LoadShedder shedder;
  TimePoint now{100s};
  Duration delay{};
  double forwarded_fraction = 1;
  double min_forwarded_fraction = 1;
};

TEST(LoadShedderTest, BoundsTheDelayKeepsTheWorkerBusyAndRecoversWithinOneSecond) {
  for (const double load : {1.2, 2.0, 5.0}) {
    SCOPED_TRACE(load);
    QueueModel model;
    model.apply_load(load, 3s);
    EXPECT_LT(model.apply_load(load, 10s), 50ms);
    EXPECT_NEAR(load * model.forwarded_fraction, 1, 0.15);
    model.apply_load(0.8, 1s);
    EXPECT_EQ(model.forwarded_fraction, 1);
  }
}

TEST(LoadShedderTest, ShedsNothingUnderACpuQuotaThatSuffices) {
  QueueModel model;
  model.apply_load(2, 3s);
  for (int period = 0; period < 100; ++period) {
    if (period == 50) model.min_forwarded_fraction = 1;
    model.now += 55ms;
    model.delay += 55ms;
    // While it runs, the worker catches up at three times real time.
    for (int step = 0; step < 9; ++step) {
      model.apply_load(0, 5ms);
      model.delay -= std::min<Duration>(model.delay, 10ms);
    }
  }
  EXPECT_EQ(model.min_forwarded_fraction, 1);
}

TEST(LoadShedderTest, ShedsNothingInPeriodicWavesOfKeyframes) {
  QueueModel model;
  for (int wave = 0; wave < 10; ++wave) {
    EXPECT_GT(model.apply_load(5, 35ms), 130ms);
    model.apply_load(0.7, 2s);
  }
  EXPECT_EQ(model.min_forwarded_fraction, 1);
}

}  // namespace
}  // namespace listcast::relay
