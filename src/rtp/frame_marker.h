#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "listcast/types.h"
#include "rtp/codec.h"
#include "rtp/packet.h"

namespace listcast::rtp {

// Derives the PacketFlags of one RTP stream. Every packet of a keyframe must be flagged, but an
// H.264 frame can start with packets that do not reveal its type, so those are held back.
class FrameMarker {
 public:
  using Sink = std::function<void(ByteView datagram, PacketFlags flags)>;

  static constexpr size_t kMaxHeldPacketCount = 16;

  FrameMarker(const Codec& codec, Sink sink) : codec_(codec), sink_(std::move(sink)) {}

  // Both pass their argument to the sink, in order.
  void add_packet(const Packet& packet);
  // An RTCP datagram joins the open frame, or else is a frame of its own.
  void add_report(ByteView datagram) { add_to_frame(datagram); }

 private:
  void add_to_frame(ByteView datagram);
  void release_held_packets(bool ends_frame);

  const Codec& codec_;
  Sink sink_;
  // The RTP timestamp of the frame whose last packet has not arrived.
  std::optional<uint32_t> open_frame_timestamp_;
  FrameType frame_type_ = FrameType::kUndetermined;
  std::vector<Bytes> held_packets_;
};

}  // namespace listcast::rtp
