// The scheduler and the load meter in a closed loop with a model of the media thread, in simulated
// time.
#include "gateway/video_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace listcast::gateway {
namespace {

constexpr size_t kBrowserCount = 50;
constexpr Duration kFrameInterval = 33ms;
// From a change of a browser's layers to that of its traffic.
constexpr Duration kReactionDelay = 300ms;
// A round reads a limited number of datagrams from each socket.
constexpr Duration kMaxReadDuration = 100ms;
// Such a round sends several audio packets at once (journal/gateway-admission.md).
constexpr double kBatchedAudioCostRatio = 0.6;
constexpr double kVideoRate = 1.5e6;
constexpr double kAudioRate = 200e3;
// Of a video packet's cost. Shedding saves only the rest until the sender stops.
constexpr double kReceptionShare = 0.4;

struct Browser final : VideoScheduler::Receiver {
  Browser(VideoScheduler& scheduler, Duration& round_work, const Duration& cost)
      : registration(scheduler, *this), work(round_work), packet_cost(cost) {}

  void deliver_video(TimePoint now, const rtp::SourcePacket& source, bool is_shed) override {
    const PacketView& packet = source.get_view();
    EXPECT_EQ(packet.sequence, delivered_sequences[packet.track_id]++);
    EXPECT_EQ(packet.payload[0], static_cast<uint8_t>(packet.sequence));
    if (is_shed) {
      ++shed_count;
    } else {
      work += from_seconds((1 - kReceptionShare) * to_seconds(packet_cost));
      served_times[packet.track_id] = now;
    }
  }
  void deliver_gap(const Gap& gap) override {
    EXPECT_EQ(gap.first_sequence, delivered_sequences[gap.track_id]++);
  }

  VideoScheduler::Registration registration;
  Duration& work;
  const Duration& packet_cost;
  // The values of get_layer_count that the senders have yet to follow, and the one that they do.
  std::deque<std::pair<TimePoint, size_t>> requests;
  size_t sent_layer_count = VideoScheduler::kLayerCount;
  // By layer.
  std::array<uint64_t, VideoScheduler::kLayerCount> sequences{};
  std::array<uint64_t, VideoScheduler::kLayerCount> delivered_sequences{};
  std::array<TimePoint, VideoScheduler::kLayerCount> served_times{};
  uint64_t shed_count = 0;
};

// GetParam() is the number of videos per browser.
class VideoSchedulerTest : public ::testing::TestWithParam<int> {
 protected:
  struct Result {
    // The longest wait of audio in a socket.
    Duration max_delay{};
    double utilization = 0;
    size_t max_limited_count = 0;
  };

  VideoSchedulerTest() {
    for (size_t index = 0; index < kBrowserCount; ++index)
      browsers_.emplace_back(scheduler_, work_, packet_cost_);
  }

  // `load` is the processor time that all audio and video would take.
  Result run_for(Duration duration, double load) {
    packet_cost_ = from_seconds(load * (1 - get_audio_share()) * to_seconds(kFrameInterval) /
                                (kBrowserCount * get_frame_size(top_layer_)));
    const Duration initial_cpu_time = sample_.cpu_time;
    Result result;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      scheduler_.run_round(now_, std::exchange(work_, {}));
      if (now_ >= update_time_) update_layers();
      result.max_limited_count =
          std::max(result.max_limited_count, scheduler_.count_limited_receivers());
      result.max_delay = std::max(result.max_delay, now_ + work_ - read_time_);
      scheduler_.note_read_delay(now_ - read_time_);
      const Duration read_duration = std::min(now_ - read_time_, kMaxReadDuration);
      const double batch_ratio = read_duration == kMaxReadDuration ? kBatchedAudioCostRatio : 1;
      work_ += from_seconds(load * get_audio_share() * batch_ratio * to_seconds(read_duration));
      read_time_ += read_duration;
      for (; frame_time_ <= read_time_; frame_time_ += kFrameInterval / kBrowserCount)
        receive_frame(browsers_[frame_count_++ % kBrowserCount]);
      now_ += std::max<Duration>(work_, 1ms);
      sample_.cpu_time += work_;
      sample_.idle_time += std::max<Duration>(1ms - work_, {});
      ++sample_.round_count;
    }
    result.utilization = to_seconds(sample_.cpu_time - initial_cpu_time) / to_seconds(duration);
    return result;
  }

  static double get_audio_share() { return kAudioRate / (kAudioRate + GetParam() * kVideoRate); }
  // In packets, of all videos of a browser.
  static size_t get_frame_size(size_t layer) { return GetParam() * (size_t{1} << layer); }

  void update_layers() {
    update_time_ = now_ + 100ms;
    // The meter estimates the cost of video from these counts.
    sample_.video_packet_count = scheduler_.get_served_count();
    sample_.packet_count = sample_.video_packet_count +
                           frame_count_ * get_frame_size(top_layer_) * get_audio_share() / 2;
    meter_.add_sample(sample_);
    scheduler_.update_layers(now_, meter_.get_load());
    for (Browser& browser : browsers_)
      browser.requests.emplace_back(now_ + kReactionDelay, browser.registration.get_layer_count());
  }

  void receive_frame(Browser& browser) {
    for (; !browser.requests.empty() && browser.requests.front().first <= frame_time_;
         browser.requests.pop_front()) {
      browser.sent_layer_count = browser.requests.front().second;
    }
    if (browser.sent_layer_count == 0) return;
    const uint8_t layer = std::min(top_layer_, browser.sent_layer_count - 1);
    uint64_t& sequence = browser.sequences[layer];
    if (frame_count_ % 7 == 0)
      browser.registration.push_gap(now_, layer, {.track_id = layer, .first_sequence = sequence++});
    const size_t size = get_frame_size(layer) * (frame_time_ < keyframe_end_time_ ? 8 : 1);
    for (size_t index = 0; index < size; ++index, ++sequence) {
      const std::array<uint8_t, 1> payload{static_cast<uint8_t>(sequence)};
      work_ += from_seconds(kReceptionShare * to_seconds(packet_cost_));
      const rtp::SourcePacket packet({.track_id = layer, .sequence = sequence, .payload = payload});
      if (browser.registration.admit_packet(now_, layer, packet))
        browser.deliver_video(now_, packet, /*is_shed=*/false);
    }
  }

  // Returns the browsers that have got `layer` within the last 100 ms.
  size_t count_served_browsers(size_t layer) const {
    return std::ranges::count_if(browsers_, [&](const Browser& browser) {
      return browser.served_times[layer] > now_ - 100ms;
    });
  }

  VideoScheduler scheduler_;
  LoadMeter meter_;
  LoadMeter::Sample sample_;
  Duration work_{};
  Duration packet_cost_{};
  std::deque<Browser> browsers_;
  size_t top_layer_ = 0;
  TimePoint now_{1h};
  TimePoint read_time_ = now_;
  TimePoint frame_time_ = now_;
  TimePoint update_time_;
  // Earlier frames are keyframes.
  TimePoint keyframe_end_time_;
  size_t frame_count_ = 0;
};

TEST_P(VideoSchedulerTest, OverloadKeepsDelayLowAndMostOfTheThroughput) {
  for (const double load : {1.1, 2.0, 4.0}) {
    run_for(5s, load);
    const Result result = run_for(60s, load);
    EXPECT_LE(to_milliseconds(result.max_delay), 100) << load;
    EXPECT_GT(result.utilization, 0.7) << load;
    run_for(2s, 0.3);
    EXPECT_FALSE(scheduler_.is_shedding()) << load;
  }
}

TEST_P(VideoSchedulerTest, OverloadShedsInProportionFromItsStart) {
  for (const double load : {1.05, 1.2, 1.4}) {
    run_for(3s, 0.5);
    // Until the senders follow, shedding saves only a part of a video's cost.
    const double excess_share =
        (load - 1) / (load * (1 - get_audio_share()) * (1 - kReceptionShare));
    EXPECT_LE(run_for(10s, load).max_limited_count, (excess_share + 0.12) * kBrowserCount) << load;
  }
}

TEST_P(VideoSchedulerTest, SlowIntervalsAtTheStartOfAnOverloadDoNotDeepenTheCut) {
  run_for(2s, 0.9);
  // A backlog forms, and then grows slowly.
  run_for(100ms, 2);
  run_for(100ms, 1.05);
  EXPECT_LE(run_for(3s, 1.05).max_limited_count, kBrowserCount / 4);
}

TEST_P(VideoSchedulerTest, SimultaneousKeyframesNearCapacityLimitNothing) {
  for (Duration phase = 0ms; phase < 100ms; phase += 20ms) {
    run_for(2s + phase, 0.85);
    keyframe_end_time_ = frame_time_ + kFrameInterval;
    EXPECT_EQ(run_for(3s, 0.85).max_limited_count, 0) << to_milliseconds(phase) << " ms";
  }
}

TEST_P(VideoSchedulerTest, SuddenSixfoldLoadIsShedWithinSeconds) {
  run_for(1s, 0.5);
  run_for(5s, 6);
  EXPECT_LE(to_milliseconds(run_for(10s, 6).max_delay), 100);
}

TEST_P(VideoSchedulerTest, VideoIsNormalTwoSecondsAfterAnOverload) {
  for (const double load : {0.3, 0.7, 0.85}) {
    for (const Duration duration : {500ms, 1000ms, 5000ms}) {
      run_for(2s, load);
      run_for(duration, 3);
      run_for(2s, load);
      EXPECT_EQ(count_served_browsers(0), kBrowserCount)
          << load << " after " << to_milliseconds(duration) << " ms";
    }
  }
}

TEST_P(VideoSchedulerTest, LastingOverloadCostsTheOldestBrowsersNoPacket) {
  run_for(1s, 0.5);
  run_for(30s, 1.4);
  EXPECT_GT(browsers_.back().shed_count, 0);
  for (size_t index = 0; index < kBrowserCount / 4; ++index)
    EXPECT_EQ(browsers_[index].shed_count, 0) << index;
}

TEST_P(VideoSchedulerTest, HigherLayersAreShedFirst) {
  top_layer_ = 2;
  run_for(1s, 0.5);
  run_for(5s, 1.5);
  for (int step = 0; step < 100; ++step) {
    EXPECT_GT(run_for(100ms, 1.5).utilization, 0.5);
    for (const Browser& browser : browsers_) ASSERT_GT(browser.registration.get_layer_count(), 0);
  }
}

TEST_P(VideoSchedulerTest, StallOfTheHostLimitsNothing) {
  run_for(1s, 0.5);
  for (int stall = 0; stall < 20; ++stall) {
    now_ += 500ms;
    work_ += stall == 0 ? 500ms : 100ms;
    EXPECT_EQ(run_for(100ms, 0.5).max_limited_count, 0);
  }
}

TEST_P(VideoSchedulerTest, BacklogOfAStallNearCapacityLimitsNothing) {
  for (const Duration stall : {80ms, 150ms, 250ms}) {
    for (Duration phase = 0ms; phase < 200ms; phase += 50ms) {
      run_for(2s + phase, 0.9);
      now_ += stall;
      EXPECT_EQ(run_for(3s, 0.9).max_limited_count, 0) << to_milliseconds(stall) << " ms";
    }
  }
}

TEST_P(VideoSchedulerTest, VideoOfARemovedBrowserIsDiscarded) {
  run_for(1s, 0.5);
  run_for(150ms, 2);
  ASSERT_TRUE(scheduler_.has_waiting_video());
  browsers_.clear();
  const uint64_t served_count = scheduler_.get_served_count();
  scheduler_.run_round(now_, {});
  EXPECT_EQ(scheduler_.get_served_count(), served_count);
  EXPECT_FALSE(scheduler_.has_waiting_video());
}

INSTANTIATE_TEST_SUITE_P(VideoCounts, VideoSchedulerTest, ::testing::Values(1, 4, 11));

}  // namespace
}  // namespace listcast::gateway
