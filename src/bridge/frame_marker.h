#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "bridge/codec.h"
#include "listcast/types.h"

namespace listcast::bridge {

// Derives the PacketFlags of one RTP stream. Every packet of a keyframe must be flagged, but an
// H.264 frame can start with packets that do not reveal its type, so those are held back.
class FrameMarker {
 public:
  using Sink = std::function<void(ByteView datagram, PacketFlags flags)>;

  static constexpr size_t kMaxHeldPacketCount = 16;

  FrameMarker(const Codec& codec, Sink sink) : codec_(codec), sink_(std::move(sink)) {}

  // Passes an RTP packet or an RTCP sender report to the sink, in order. Returns false and drops
  // anything else.
  bool add_datagram(ByteView datagram);

 private:
  void release_held_packets(bool ends_frame);

  const Codec& codec_;
  Sink sink_;
  // The RTP timestamp of the frame whose last packet has not arrived.
  std::optional<uint32_t> open_frame_timestamp_;
  FrameType frame_type_ = FrameType::kUndetermined;
  std::vector<Bytes> held_packets_;
};

}  // namespace listcast::bridge
