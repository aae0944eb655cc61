// A sender with a relay serves receivers with and without one, over a range of uplinks and sources.
#include <fmt/format.h>

#include "tests/support/known_issue.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

struct Uplink {
  const char* name;
  double bits_per_second;
  Duration queue_limit = 100ms;
  Duration bucket_duration = 0ms;
};

// Answers a keyframe request with its next frame, in addition to its periodic keyframes.
struct Source {
  const char* name;
  double frame_size;
  double keyframe_size_ratio;
  int keyframe_interval = 90;  // In frames
  bool follows_target = false;
  Duration frame_interval = 33333us;
};

// The uplink differs in these ways for 5 s.
struct Dip {
  const char* name = "none";
  std::optional<double> bits_per_second;
  double loss_ratio = 0;
  // Its rate before the dip.
  std::optional<double> initial_bits_per_second;
  std::optional<Duration> bucket_duration;
};

struct MixedCall {
  Uplink uplink;
  Source source;
  Dip dip;
  // Of the members without a relay. The first member sends.
  std::vector<size_t> direct_indices{2};
};

// Of one period of a call.
struct Delivery {
  double relayed_frame_ratio = 0;
  double relayed_bits_per_second = 0;
  double best_direct_frame_ratio = 0;
  double worst_direct_frame_ratio = 1;
};

struct Outcome {
  // The largest offered share of the uplink over 2 s (C5), before and after the dip.
  double initial_peak_load = 0;
  double peak_load = 0;
  // The first 10 s after the dip, and 20 s each from 10 s and from 40 s after it.
  Delivery immediate;
  Delivery early;
  Delivery late;
};

constexpr Uplink kSlowUplink{"fifo2", 2e6, 200ms};
constexpr Uplink kPolicedUplink{"policer5", 5e6, 0ms, 100ms};
constexpr Uplink kDeepBucketUplink{"deep5", 5e6, 0ms, 1s};
constexpr Uplink kShapedUplink{"shaper5", 5e6, 200ms, 480ms};
constexpr Uplink kMediumUplink{"fifo10", 10e6};
constexpr Uplink kFastUplink{"fifo20", 20e6};

constexpr Source kLargeKeyframeSource{"key264", 4400, 60};
constexpr Source kFastFixedSource{"fixed6", 24200, 3, 60};
constexpr Source kFastAdaptiveSource{"adaptive8", 33000, 3, 9000, true};
constexpr Source kCamera{"camera", 5500, 6, 60};
constexpr Source kAdaptiveCamera{"adaptive", 6240, 5, 9000, true};
constexpr Source kScreen{"screen550", 2200, 250, 25, false, 200ms};

constexpr Dip kDeepDip{"0.6", 0.6e6};
constexpr Dip kShallowDip{"1.8", 1.8e6};
constexpr Dip kFixedBucketDip{.name = "1", .bits_per_second = 1e6, .bucket_duration = 500ms};
constexpr Dip kLoss{.name = "loss", .loss_ratio = 0.3};
constexpr Dip kLastingFall{.name = "fall", .initial_bits_per_second = 50e6};

class MixedCallTest : public CallFixture {
 protected:
  Outcome run_call(const MixedCall& call) {
    site_delay_ = 15ms;
    add_participants(2 + call.direct_indices.size(), 2);
    Participant& sender = participants_[0];
    const double rate = call.uplink.bits_per_second;
    sender.uplink = {.bits_per_second = call.dip.initial_bits_per_second.value_or(rate),
                     .max_jitter = 1ms,
                     .queue_limit = call.uplink.queue_limit,
                     .bucket_duration = call.uplink.bucket_duration};
    join_all();
    sender.start_media({});
    sender.core.publish_track(now(), {TrackKind::kVideo, "vp8"});
    send_frame(call.source);
    run_for(random_.draw_duration(3s, 6s));
    for (const size_t index : call.direct_indices)
      participants_[index].is_cut_off_from_relays = true;
    Outcome outcome;
    run_for(10s);
    outcome.initial_peak_load = sender.uplink.find_peak_load(now() - 9s);
    sender.uplink.bits_per_second = call.dip.bits_per_second.value_or(rate);
    sender.uplink.loss_ratio = call.dip.loss_ratio;
    sender.uplink.bucket_duration = call.dip.bucket_duration.value_or(call.uplink.bucket_duration);
    run_for(5s);
    sender.uplink.bits_per_second = rate;
    sender.uplink.loss_ratio = 0;
    sender.uplink.bucket_duration = call.uplink.bucket_duration;
    const TimePoint dip_end_time = now();
    run_for(62s);
    outcome.peak_load = sender.uplink.find_peak_load(dip_end_time);
    outcome.immediate = summarize_delivery(dip_end_time, 10s);
    outcome.early = summarize_delivery(dip_end_time + 10s, 20s);
    outcome.late = summarize_delivery(dip_end_time + 40s, 20s);
    return outcome;
  }

 private:
  struct Frame {
    TimePoint send_time;
    size_t size = 0;
    size_t packet_count = 0;
    bool is_keyframe = false;
  };

  void send_frame(const Source& source) {
    Participant& sender = participants_[0];
    const bool is_keyframe = std::exchange(sender.keyframe_request_count, 0) > 0 ||
                             frames_.size() % source.keyframe_interval == 0;
    double size = source.frame_size;
    if (source.follows_target)
      size = std::min(size, to_seconds(source.frame_interval) * sender.target_bit_rate / 8);
    if (is_keyframe) size *= source.keyframe_size_ratio;
    const auto packet_count = static_cast<size_t>(std::ceil(size / 1100));
    frames_.push_back({now(), static_cast<size_t>(size), packet_count, is_keyframe});
    for (size_t index = 1; index <= packet_count; ++index)
      sender.send_packet(kVideo, size / packet_count, {is_keyframe, index == packet_count});
    sender.timers.emplace(now() + source.frame_interval, [this, source] { send_frame(source); });
  }

  Delivery summarize_delivery(TimePoint start_time, Duration duration) {
    Delivery delivery;
    for (size_t index = 1; index < participants_.size(); ++index) {
      std::map<TimePoint, size_t> packet_counts;
      for (const auto& packet : participants_[index].get_flow(participants_[0], kVideo).deliveries)
        ++packet_counts[packet.send_time];
      double frame_count = 0, decodable_count = 0, decodable_size = 0;
      bool is_decodable = false;
      for (const Frame& frame : frames_) {
        is_decodable = packet_counts[frame.send_time] == frame.packet_count &&
                       (is_decodable || frame.is_keyframe);
        if (frame.send_time < start_time || frame.send_time >= start_time + duration) continue;
        ++frame_count;
        decodable_count += is_decodable ? 1 : 0;
        decodable_size += is_decodable ? frame.size : 0;
      }
      const double ratio = decodable_count / frame_count;
      if (index == 1) {
        delivery.relayed_frame_ratio = ratio;
        delivery.relayed_bits_per_second = 8 * decodable_size / to_seconds(duration);
      } else {
        delivery.best_direct_frame_ratio = std::max(delivery.best_direct_frame_ratio, ratio);
        delivery.worst_direct_frame_ratio = std::min(delivery.worst_direct_frame_ratio, ratio);
      }
    }
    return delivery;
  }

  std::vector<Frame> frames_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, MixedCallTest, ::testing::Range(1, get_seed_count() + 1));

TEST_P(MixedCallTest, AdaptiveCameraRecoversFromADeepDip) {
  const Outcome outcome = run_call({kFastUplink, kAdaptiveCamera, kDeepDip});
  EXPECT_GT(outcome.late.relayed_bits_per_second, 1.45e6);
  EXPECT_EQ(outcome.late.best_direct_frame_ratio, 1);
}

// The direct receiver takes the dip for its own downlink's.
TEST_P(MixedCallTest, AdaptiveCameraRecoversFromAShallowDip) {
  const Outcome outcome = run_call({kFastUplink, kAdaptiveCamera, kShallowDip});
  EXPECT_GT(outcome.late.relayed_bits_per_second, 1.45e6);
  EXPECT_EQ(outcome.late.best_direct_frame_ratio, 1);
}

TEST_P(MixedCallTest, AdaptiveCameraRecoversBehindAPolicerThatKeepsItsBucket) {
  const Outcome outcome = run_call({kPolicedUplink, kAdaptiveCamera, kFixedBucketDip});
  EXPECT_LE(outcome.peak_load, 1);
  EXPECT_GT(outcome.late.relayed_bits_per_second, 1.45e6);
}

// With these seeds, the drops of each probe give an estimate, but are too brief to raise the bound.
using MixedCallBriefDropTest = MixedCallTest;
INSTANTIATE_TEST_SUITE_P(Seeds, MixedCallBriefDropTest, ::testing::Values(14, 1181));

TEST_P(MixedCallBriefDropTest, LargeKeyframesRecoverBehindAPolicerThatKeepsItsBucket) {
  const Outcome outcome = run_call({kPolicedUplink, {"key132", 4400, 30}, kFixedBucketDip, {2, 3}});
  EXPECT_EQ(outcome.late.relayed_frame_ratio, 1);
}

TEST_P(MixedCallTest, FixedCameraRecoversWithinAPolicer) {
  const Outcome outcome = run_call({kPolicedUplink, kCamera, kDeepDip});
  EXPECT_EQ(outcome.late.relayed_frame_ratio, 1);
  EXPECT_EQ(outcome.late.best_direct_frame_ratio, 1);
  EXPECT_LE(outcome.peak_load, 1);
}

TEST_P(MixedCallTest, DirectCopyOfALowRateSourceRecoversFromADeepDip) {
  const Outcome outcome = run_call({kFastUplink, {"low", 1250, 5}, kDeepDip});
  EXPECT_EQ(outcome.late.best_direct_frame_ratio, 1);
}

TEST_P(MixedCallTest, SenderWithoutARelayRecoversFromADeepDip) {
  const Outcome outcome = run_call({kFastUplink, kAdaptiveCamera, kDeepDip, {0, 1, 2}});
  EXPECT_GT(outcome.late.relayed_bits_per_second, 0.7e6);
}

TEST_P(MixedCallTest, SearchAfterALastingFallStaysWithinAPolicer) {
  const Outcome outcome = run_call({kPolicedUplink, kFastAdaptiveSource, kLastingFall});
  EXPECT_EQ(outcome.late.relayed_frame_ratio, 1);
  EXPECT_LE(outcome.peak_load, 1);
}

TEST_P(MixedCallTest, RelayedCameraResumesSoonAfterADip) {
  const Outcome outcome = run_call({kFastUplink, kCamera, kDeepDip});
  EXPECT_GT(outcome.immediate.relayed_frame_ratio, 0.4);
}

TEST_P(MixedCallTest, SearchAfterALastingFallStaysWithinADeepShaper) {
  const Outcome outcome = run_call({kShapedUplink, kFastAdaptiveSource, kLastingFall});
  EXPECT_LE(outcome.peak_load, 1);
}

TEST_P(MixedCallTest, SearchAfterALastingFallStaysWithinADeepPolicer) {
  const Outcome outcome = run_call({kDeepBucketUplink, kFastFixedSource, kLastingFall});
  EXPECT_LE(outcome.peak_load, 1);
}

TEST_P(MixedCallTest, SearchBesideASourceAboveTheCapacityStaysWithinTheUplink) {
  const Outcome outcome = run_call({kSlowUplink, kFastFixedSource});
  EXPECT_LE(std::max(outcome.initial_peak_load, outcome.peak_load), 1);
}

TEST_P(MixedCallTest, RequestedKeyframeCostsTheDirectReceiverNoPeriodicOne) {
  const Outcome outcome = run_call({kMediumUplink, kLargeKeyframeSource});
  EXPECT_EQ(outcome.early.best_direct_frame_ratio, 1);
  EXPECT_EQ(outcome.late.best_direct_frame_ratio, 1);
  EXPECT_LE(outcome.peak_load * kMediumUplink.bits_per_second, 5e6);
}

// The relayed copy of a keyframe takes the tokens, so only the direct path has loss.
TEST_P(MixedCallTest, LargeKeyframesStayWithinADeepPolicerAfterALastingFall) {
  const Outcome outcome = run_call({kDeepBucketUplink, kScreen, kLastingFall});
  EXPECT_LE(outcome.peak_load, 1);
}

TEST_P(MixedCallTest, RequestedKeyframesStayWithinADeepPolicerAfterHeavyLoss) {
  const Outcome outcome = run_call({kDeepBucketUplink, kScreen, kLoss, {2, 3}});
  EXPECT_LE(outcome.peak_load, 1);
}

TEST_P(MixedCallTest, RequestedKeyframesStayWithinADeepPolicerAfterADip) {
  const Outcome outcome = run_call({kDeepBucketUplink, kScreen, kDeepDip});
  EXPECT_LE(outcome.peak_load, 1);
  EXPECT_EQ(outcome.late.relayed_frame_ratio, 1);
}

// The excess depends on the phase of the keyframes.
using MixedCallLoadKnownIssueTest = MixedCallTest;
INSTANTIATE_TEST_SUITE_P(Seeds, MixedCallLoadKnownIssueTest, ::testing::Values(1558, 1579));

TEST_P(MixedCallLoadKnownIssueTest, LargeKeyframesStayWithinADeepShaperAfterALastingFall) {
  const Outcome outcome = run_call({kShapedUplink, kScreen, kLastingFall, {2, 3}});
  const auto expect_load = [&] { EXPECT_LE(outcome.peak_load, 1); };
  // 6 of the 60 seeds from 1558 show it.
  GetParam() == 1579 ? testing::expect_known_issue(expect_load) : expect_load();
}

using MixedCallKnownIssueTest = MixedCallTest;
INSTANTIATE_TEST_SUITE_P(Seeds, MixedCallKnownIssueTest, ::testing::Values(1));

TEST_P(MixedCallKnownIssueTest, AdaptiveCameraRecoversSoonBehindAPolicerThatKeepsItsBucket) {
  const Outcome outcome = run_call({kPolicedUplink, kAdaptiveCamera, kFixedBucketDip});
  testing::expect_known_issue([&] { EXPECT_GT(outcome.immediate.relayed_bits_per_second, 1e6); });
}

TEST_P(MixedCallKnownIssueTest, RelayedLargeKeyframesResumeSoonAfterADip) {
  const Outcome outcome = run_call({kFastUplink, {"key220", 4400, 50}, {"1", 1e6}});
  testing::expect_known_issue([&] { EXPECT_GT(outcome.immediate.relayed_frame_ratio, 0.7); });
}

std::vector<MixedCall> list_sweep_calls() {
  const std::vector<Uplink> uplinks{kSlowUplink,
                                    {"policer2", 2e6, 0ms, 240ms},
                                    {"policer3", 3e6, 0ms, 50ms},
                                    {"fifo5", 5e6, 200ms},
                                    {"shallow5", 5e6, 15ms},
                                    kPolicedUplink,
                                    kDeepBucketUplink,
                                    kShapedUplink,
                                    {"policer8", 8e6, 0ms, 60ms},
                                    {"deep8", 8e6, 0ms, 1s},
                                    kMediumUplink,
                                    kFastUplink,
                                    {"fifo50", 50e6}};
  const std::vector<Source> sources{kCamera,
                                    kAdaptiveCamera,
                                    kScreen,
                                    {"screen275", 2200, 125, 25, false, 200ms},
                                    {"low", 1250, 5},
                                    {"key132", 4400, 30},
                                    {"key176", 4400, 40},
                                    {"key220", 4400, 50},
                                    kLargeKeyframeSource,
                                    {"keyed_adaptive", 6600, 10, 60, true},
                                    kFastFixedSource,
                                    kFastAdaptiveSource};
  std::vector<MixedCall> calls;
  for (const Uplink& uplink : uplinks) {
    const Dip fixed_bucket_dip{
        .name = "1",
        .bits_per_second = 1e6,
        .bucket_duration = std::min<Duration>(5 * uplink.bucket_duration, 1s)};
    for (const Source& source : sources) {
      for (const std::vector<size_t>& indices : {std::vector<size_t>{2}, {2, 3}, {0, 1, 2}}) {
        for (const Dip& dip : {Dip{}, kDeepDip, kShallowDip, kLoss, kLastingFall, fixed_bucket_dip})
          calls.push_back({uplink, source, dip, indices});
      }
    }
  }
  return calls;
}

// Prints one row per call, to compare two versions of rate control (docs/home-links.md).
class MixedCallSweep : public MixedCallTest {};
GTEST_ALLOW_UNINSTANTIATED_PARAMETERIZED_TEST(MixedCallSweep);

INSTANTIATE_TEST_SUITE_P(Calls, MixedCallSweep,
                         ::testing::Range<int>(0, std::getenv("LISTCAST_SWEEP")
                                                      ? list_sweep_calls().size()
                                                      : 0));

TEST_P(MixedCallSweep, StaysWithinTheUplink) {
  const MixedCall call = list_sweep_calls()[GetParam()];
  const Outcome outcome = run_call(call);
  fmt::print("call {} {} {} {} {} {:.3f} {:.3f}", GetParam(), call.uplink.name, call.source.name,
             call.direct_indices.size(), call.dip.name, outcome.initial_peak_load,
             outcome.peak_load);
  for (const Delivery& delivery : {outcome.immediate, outcome.early, outcome.late}) {
    fmt::print(" {:.2f} {:.2f} {:.2f} {:.2f}", delivery.relayed_frame_ratio,
               delivery.relayed_bits_per_second / 1e6, delivery.best_direct_frame_ratio,
               delivery.worst_direct_frame_ratio);
  }
  fmt::print("\n");
  EXPECT_LE(std::max(outcome.initial_peak_load, outcome.peak_load), 1);
}

}  // namespace
}  // namespace listcast::client
