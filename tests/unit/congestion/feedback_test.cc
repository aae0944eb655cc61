#include <gtest/gtest.h>

#include <cmath>

#include "congestion/congestion_controller.h"
#include "congestion/queue_analysis.h"
#include "emulation/fast_random.h"

namespace listcast::congestion {
namespace {

constexpr TimePoint kStartTime{1h};

// Frames of five packets in a queue of 8 Mbps, of which other traffic takes `share`.
std::vector<Sample> make_queued_samples(double share) {
  std::vector<Sample> samples;
  for (int index = 0; index < 50; ++index) {
    const Duration time = index / 5 * 33ms;
    samples.push_back({kStartTime + time,
                       kStartTime + 1s + index * 1ms + from_seconds(to_seconds(time) * share),
                       1000});
  }
  return samples;
}

TEST(SamplesTest, CrossTrafficShareFollowsFromTheGaps) {
  for (const double share : {0.0, 0.4, 1.0}) {
    const auto estimate = estimate_cross_traffic_share(make_queued_samples(share));
    EXPECT_NEAR(estimate.value_or(CrossTrafficShare{-1}).value, share, 1e-3);
  }
  EXPECT_NEAR(compute_delivery_rate(make_queued_samples(0)), 8e6, 1);
}

TEST(SamplesTest, EmptyAndLostSamplesHaveNoRate) {
  const std::vector<Sample> lost(10, {kStartTime, kStartTime, 1000, true});
  for (const Samples samples : {Samples(), Samples(lost)}) {
    EXPECT_EQ(compute_send_rate(samples), 0);
    EXPECT_EQ(compute_delivery_rate(samples), 0);
    EXPECT_EQ(compute_carried_rate(samples, 0ns), 0);
    EXPECT_FALSE(estimate_cross_traffic_share(samples));
  }
}

// Each path has its own clock, and gets 80 ms of queue if its size is negative.
Duration compute_merged_queue_delay(const std::vector<int>& packet_sizes) {
  FeedbackMerger merger(Side::kSender);
  std::vector<Sample> samples;
  TimePoint now = kStartTime;
  for (; now < kStartTime + 1s; now += 10ms) {
    for (PathId path = 0; path < packet_sizes.size(); ++path) {
      const bool is_queued = packet_sizes[path] < 0 && now > kStartTime + 500ms;
      const Duration time = now.time_since_epoch();
      merger.add_packet(now, path,
                        {time, time + path * 1h + (is_queued ? 80ms : 0ms),
                         static_cast<uint32_t>(std::abs(packet_sizes[path]))});
    }
    merger.release_samples(now, samples);
  }
  EXPECT_EQ(samples.size(), 100 * packet_sizes.size());
  return merger.compute_queue_state(now).delay;
}

TEST(FeedbackMergerTest, IdleQueuesOfFairSchedulerDoNotHideOverload) {
  EXPECT_EQ(compute_merged_queue_delay({-1200, 100, 100, 100, 100, 100}), 80ms);
}

TEST(FeedbackMergerTest, OneCongestedReceiverIsNotTheSharedQueue) {
  EXPECT_EQ(compute_merged_queue_delay({-1200, 1200}), 0ms);
}

// Feedback comes from the network, so it may say anything.
TEST(CongestionControllerTest, ArbitraryFeedbackGivesFiniteRatesAndBoundedProbes) {
  emulation::FastRandom random(1, 0);
  for (int iteration = 0; iteration < 200; ++iteration) {
    CongestionController controller(iteration % 2 == 0 ? Side::kSender : Side::kReceiver);
    controller.set_demand({2e6, true});
    const uint64_t time_range = uint64_t{1} << (20 + random.draw_below(30));
    for (TimePoint now = kStartTime; now < kStartTime + 10s; now += random.draw_below(20) * 1ms) {
      const auto draw_time = [&] {
        return now.time_since_epoch() - Duration(random.draw_below(time_range));
      };
      PacketFeedback packet{draw_time(), {}, static_cast<uint32_t>(random.draw_below(1500))};
      if (random.draw_below(4) != 0) packet.arrival_time = draw_time();
      controller.add_packet(now, random.draw_below(3), packet);
      if (controller.is_update_due(now)) controller.update_rate(now, 30ms);
      const double rate = controller.get_rate().value_or(1);
      ASSERT_TRUE(std::isfinite(rate) && rate > 0) << rate;
      ASSERT_LE(controller.poll_probe_request().value_or(ProbeRequest{}).duration, 7s);
    }
  }
}

// A camera of 1.7 Mbps, and at 20 ms a frame whose first 12 datagrams pass.
std::vector<Sample> make_burst_beside_camera(int lost_count) {
  std::vector<Sample> samples;
  for (int frame = 0; frame < 15; ++frame) {
    const TimePoint time = kStartTime + frame * 33ms;
    samples.insert(samples.end(), 6, {time, time, 1200});
    if (frame > 0) continue;
    samples.insert(samples.end(), 12, {time + 20ms, time + 20ms, 1200});
    samples.insert(samples.end(), lost_count, {time + 20ms, time + 20ms, 1200, true});
  }
  return samples;
}

TEST(BurstOverflowTest, ABurstCountsIfItExceedsTheFlowBesideIt) {
  EXPECT_TRUE(find_burst_overflow(make_burst_beside_camera(70)));
  EXPECT_FALSE(find_burst_overflow(make_burst_beside_camera(10)));
}

}  // namespace
}  // namespace listcast::congestion
