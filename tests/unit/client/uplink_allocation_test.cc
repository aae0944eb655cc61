#include "client/send/uplink_allocation.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace listcast::client {
namespace {

UplinkRequest make_simulcast_request(double capacity) {
  return {.capacity = capacity,
          .audio_tracks = {{0, 60e3}},
          .video_sources = {{{1, 200e3}, {2, 1500e3}}},
          .listed_receivers = 0b111};
}

TEST(UplinkAllocationTest, ReceiverThatNeedsLowLayerDoesNotLowerTheOthers) {
  UplinkRequest request = make_simulcast_request(1.8e6);
  request.video_sources[0][1].declining_receivers = 0b001;
  UplinkAllocation allocation = allocate_uplink(request);
  EXPECT_EQ(allocation.receivers[2], 0b110);
  EXPECT_EQ(allocation.receivers[1], 0);

  request.capacity = 2.2e6;
  allocation = allocate_uplink(request);
  EXPECT_EQ(allocation.receivers[2], 0b110);
  EXPECT_EQ(allocation.receivers[1], 0b001);
  EXPECT_FALSE(allocation.is_restricted);
}

TEST(UplinkAllocationTest, RelayAlwaysGetsTheLowestLayer) {
  const UplinkAllocation allocation = allocate_uplink(make_simulcast_request(100e3));
  EXPECT_EQ(allocation.receivers[1], 0b111);
  EXPECT_TRUE(allocation.is_restricted);
}

TEST(UplinkAllocationTest, DirectReceiversAllGetTheLowestLayerBeforeAnyGetsMore) {
  UplinkRequest request = make_simulcast_request(3e6);
  request.listed_receivers = 0;
  request.direct_receivers = {2, 3, 0, 1};
  const UplinkAllocation allocation = allocate_uplink(request);
  EXPECT_EQ(allocation.receivers[2], 0b0100);
  EXPECT_EQ(allocation.receivers[1], 0b1011);
}

TEST(UplinkAllocationTest, DirectVideoFitsAndEachReceiverGetsAtMostOneAcceptedLayer) {
  SeededRandom random(1);
  for (int iteration = 0; iteration < 2000; ++iteration) {
    UplinkRequest request{.capacity = 1e6 + random.draw_below(20'000'000),
                          .audio_tracks = {{0, 60e3}}};
    const size_t receiver_count = 1 + random.draw_below(kMaxPeerCount);
    for (size_t slot = 0; slot < receiver_count; ++slot) request.direct_receivers.push_back(slot);
    auto& source = request.video_sources.emplace_back();
    for (uint8_t id = 1; id <= 3; ++id) {
      source.push_back({id, id * 500e3 - random.draw_below(400'000), 0,
                        static_cast<PeerMask>(random()),
                        static_cast<PeerMask>(random.draw_below(64))});
    }
    const UplinkAllocation allocation = allocate_uplink(request);
    EXPECT_EQ(allocation.receivers[0], to_bit(receiver_count) - 1);
    double rate = 60e3 * receiver_count;
    PeerMask served = 0;
    for (const UplinkTrack& track : source) {
      const PeerMask receivers = allocation.receivers[track.id];
      EXPECT_EQ(receivers & (served | track.declining_receivers), 0);
      served |= receivers;
      rate += track.bits_per_second * std::popcount(receivers);
    }
    EXPECT_LE(rate, request.capacity.value_or(0) * 0.95);
  }
}

}  // namespace
}  // namespace listcast::client
