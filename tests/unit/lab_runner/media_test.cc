#include <gtest/gtest.h>

#include <set>

#include "lab/load/media_source.h"
#include "lab/load/payload.h"
#include "reference_scenario.h"

namespace listcast::lab {
namespace {

constexpr TimePoint kOrigin{1h};

TEST(MediaSourceTest, KeepsTheRatesOfTheProfile) {
  for (const MediaProfile& profile : load_reference_scenario().media) {
    MediaSource source(profile, 0.3, emulation::FastRandom(1, 0));
    source.start_source(kOrigin, kOrigin);
    double audio_count = 0;
    std::array<double, 2> frame_counts{};
    std::array<double, 2> byte_counts{};
    TimePoint previous_time;
    while (source.get_next_time() < kOrigin + 1000s) {
      ASSERT_GE(source.get_next_time(), previous_time);
      previous_time = source.get_next_time();
      const MediaPacket packet = source.take_packet();
      ASSERT_LE(packet.size, 1200);
      audio_count += !packet.is_video;
      if (!packet.is_video) continue;
      byte_counts[packet.flags.is_keyframe] += packet.size;
      frame_counts[packet.flags.is_keyframe] += packet.flags.is_end_of_frame;
    }
    EXPECT_NEAR(audio_count, 50'000, 1);
    EXPECT_NEAR(frame_counts[0] + frame_counts[1], 30'000, 5);
    EXPECT_NEAR(frame_counts[1], 250, 1);
    EXPECT_NEAR((byte_counts[0] + byte_counts[1]) * 8 / 1000, 1.5e6, 0.01e6);
    EXPECT_NEAR(byte_counts[1] / frame_counts[1] / (byte_counts[0] / frame_counts[0]), 8, 0.4);
  }
}

TEST(MediaSourceTest, PacesPacketsAndLimitsRequestedKeyframes) {
  const MediaProfile profile{
      .video = VideoProfile{
          .bit_rate_mbps = 0.8, .fps = 10, .max_packet_bytes = 1000, .pacing_rate_multiple = 2}};
  MediaSource source(profile, 0, emulation::FastRandom(1, 0));
  source.start_source(kOrigin, kOrigin);
  source.take_packet();
  EXPECT_EQ(source.get_next_time(), kOrigin + 5ms);
  const auto count_keyframes = [&](KeyframeCause cause, TimePoint end_time) {
    int keyframe_count = 0;
    while (source.get_next_time() < end_time) {
      source.request_keyframe(cause);
      const PacketFlags flags = source.take_packet().flags;
      keyframe_count += flags.is_keyframe && flags.is_end_of_frame;
    }
    return keyframe_count;
  };
  // The first frame, and one at 0.1, 0.4, ... 9.7 s.
  EXPECT_EQ(count_keyframes(KeyframeCause::kReceiverRequest, kOrigin + 10s), 34);
  EXPECT_EQ(count_keyframes(KeyframeCause::kJoin, kOrigin + 20s), 10);
}

TEST(MediaSourceTest, FollowsTheTargetBitRateLateAndWithinItsRange) {
  const MediaProfile profile{
      .video = VideoProfile{
          .bit_rate_mbps = 0.16, .fps = 20, .max_packet_bytes = 1000, .min_bit_rate_mbps = 0.016}};
  MediaSource source(profile, 0, emulation::FastRandom(1, 0));
  source.start_source(kOrigin, kOrigin);
  source.set_target_bit_rate(kOrigin, 80e3);
  source.set_target_bit_rate(kOrigin + 50ms, 0);
  source.set_target_bit_rate(kOrigin + 100ms, 1e9);
  for (const size_t size : {1000, 1000, 500, 100, 1000}) EXPECT_EQ(source.take_packet().size, size);
}

TEST(PayloadTest, AnyChangeFailsVerification) {
  const PayloadIdentity identity{1, 2, 3, 4, 5};
  Bytes payload(1201);
  fill_payload(identity, payload);
  EXPECT_TRUE(verify_payload(identity, payload));
  EXPECT_GT(std::set(payload.begin(), payload.end()).size(), 240);
  EXPECT_FALSE(verify_payload(identity, ByteView(payload).first(1200)));
  for (const PayloadIdentity& other : {PayloadIdentity{0, 2, 3, 4, 5},
                                       {1, 0, 3, 4, 5},
                                       {1, 2, 0, 4, 5},
                                       {1, 2, 3, 0, 5},
                                       {1, 2, 3, 4, 0}}) {
    EXPECT_FALSE(verify_payload(other, payload));
  }
  for (uint8_t& byte : payload) {
    byte ^= 1;
    ASSERT_FALSE(verify_payload(identity, payload));
    byte ^= 1;
  }
}

}  // namespace
}  // namespace listcast::lab
