// A browser uploads only the layers that some member accepts.
#include <gmock/gmock.h>

#include "gateway/local_tracks.h"
#include "gateway/uplink_limiter.h"
#include "tests/unit/client/call_fixture.h"
#include "tests/unit/webrtc/browser_stub.h"

namespace listcast::gateway {
namespace {

using ::testing::ElementsAre;

class LayerDemandTest : public client::CallFixture {
 protected:
  static constexpr Duration kFrameInterval = 50ms;
  // Of 1,000 bytes, by layer: 160, 480 and 1,440 kbit/s.
  std::array<size_t, 3> packet_counts_{1, 3, 9};

  LayerDemandTest() {
    exchanges_peer_data_ = true;
    add_participants(3, 2);
    join_all();
    tracks_.set_publications(
        {{"0", {.label = "camera", .codec = rtp::find_codec("vp8"), .layer_count = 3}}});
    tracks_.set_muted_labels(now(), {});
    tracks_.update_tracks(now(), participants_[0].core);
    run_call(3s);
  }

  // The source follows the demand, and starts each layer with a keyframe.
  void run_call(Duration duration) {
    client::Participant& sender = participants_[0];
    for (const TimePoint end_time = now() + duration; now() < end_time; run_for(kFrameInterval)) {
      if (const auto demand = tracks_.update_demand(now(), sender.core)) {
        needed_layers_ = demand->publications.at(0).needed_layers;
        needs_keyframe_ = true;
        ++change_count_;
      }
      needs_keyframe_ |= std::exchange(sender.keyframe_request_count, 0) > 0;
      const bool is_keyframe = std::exchange(needs_keyframe_, false);
      for (size_t layer = 0; layer < packet_counts_.size(); ++layer) {
        for (size_t count = 1; needed_layers_[layer] && count <= packet_counts_[layer]; ++count)
          sender.send_packet(layer, 1000, {is_keyframe, count == packet_counts_[layer]});
      }
    }
  }

  void set_preference(size_t index, VideoPreference preference) {
    participants_[index].core.set_video_preference(now(), participants_[0].core.get_identity(),
                                                   preference);
  }

  bool is_receiving(size_t index, uint8_t layer) {
    const auto& deliveries = participants_[index].get_flow(participants_[0], layer).deliveries;
    return !deliveries.empty() && deliveries.back().receive_time > now() - 2 * kFrameInterval;
  }

  webrtc::BrowserStub browser_;
  LocalTracks tracks_{browser_.connection};
  std::vector<bool> needed_layers_{true, true, true};
  bool needs_keyframe_ = true;
  size_t change_count_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LayerDemandTest, ::testing::Values(1, 2));

TEST_P(LayerDemandTest, LayerStopsWithinTwoSecondsAndReturnsWithinOne) {
  EXPECT_EQ(change_count_, 0);
  set_preference(1, {.max_layer = 0});
  set_preference(2, {.max_layer = 1});
  run_call(1500ms);
  EXPECT_THAT(needed_layers_, ElementsAre(true, true, false));
  run_call(10s);
  EXPECT_TRUE(is_receiving(1, 0) && is_receiving(2, 1));
  set_preference(1, {});
  run_call(500ms);
  EXPECT_TRUE(is_receiving(1, 2));
  EXPECT_EQ(change_count_, 2);
}

TEST_P(LayerDemandTest, SourceThatNobodyAcceptsStopsAndReturns) {
  for (const size_t index : {1, 2}) set_preference(index, {.is_enabled = false});
  run_call(1500ms);
  EXPECT_THAT(needed_layers_, ElementsAre(false, false, false));
  run_call(10s);
  set_preference(2, {.max_layer = 1});
  run_call(500ms);
  EXPECT_THAT(needed_layers_, ElementsAre(true, true, false));
  EXPECT_TRUE(is_receiving(2, 1));
}

TEST_P(LayerDemandTest, StoppedLayerKeepsItsRateForALimitedReceiver) {
  for (const size_t index : {1, 2}) participants_[index].core.set_downlink_limit(now(), 400e3);
  run_call(30s);
  EXPECT_THAT(needed_layers_, ElementsAre(true, true, false));
  EXPECT_EQ(change_count_, 1);
  participants_[1].core.set_downlink_limit(now(), 3e6);
  run_call(500ms);
  EXPECT_TRUE(is_receiving(1, 2));
}

TEST_P(LayerDemandTest, LayerThatExceededADownlinkReturnsOnceItsRateFalls) {
  packet_counts_ = {6, 9, 12};
  run_call(5s);
  for (const size_t index : {1, 2}) participants_[index].core.set_downlink_limit(now(), 600e3);
  run_call(5s);
  ASSERT_FALSE(is_receiving(1, 0));
  packet_counts_[0] = 1;
  run_call(5s);
  EXPECT_TRUE(is_receiving(1, 0));
}

TEST(UplinkLimiterTest, AdmitsTheLargestVideoAndBoundsAFloodOfSmallPackets) {
  UplinkLimiter limiter;
  size_t audio_count = 0;
  for (TimePoint now{1s}; now < TimePoint{11s}; now += 400us) {
    EXPECT_TRUE(limiter.admit_packet(now, /*is_video=*/true, 1200));
    for (int index = 0; index < 20; ++index)
      audio_count += limiter.admit_packet(now, /*is_video=*/false, 20);
  }
  EXPECT_NEAR(audio_count, 24'000, 10);
}

}  // namespace
}  // namespace listcast::gateway
