#include "rtp/frame_marker.h"

#include "base/payload.h"

namespace listcast::rtp {

void FrameMarker::add_packet(const Packet& packet) {
  if (codec_.classify_payload) {
    if (open_frame_timestamp_ != packet.timestamp) {
      release_held_packets(true);
      frame_type_ = FrameType::kUndetermined;
    }
    if (frame_type_ == FrameType::kUndetermined) {
      frame_type_ = codec_.classify_payload(packet.payload);
    }
    open_frame_timestamp_ = packet.has_marker ? std::nullopt : std::optional(packet.timestamp);
  }
  Payload datagram = Payload::allocate(get_header_size(packet) + packet.payload.size());
  ByteWriter writer(datagram.get_mutable_bytes());
  write_header(packet, writer);
  writer.write_bytes(packet.payload);
  add_to_frame(datagram.get_bytes());
}

void FrameMarker::add_to_frame(ByteView datagram) {
  const bool is_frame_open = open_frame_timestamp_.has_value();
  if (is_frame_open && frame_type_ == FrameType::kUndetermined) {
    if (held_packets_.size() < kMaxHeldPacketCount) {
      held_packets_.emplace_back(datagram.begin(), datagram.end());
      return;
    }
    frame_type_ = FrameType::kDeltaFrame;
  }
  release_held_packets(false);
  sink_(datagram,
        {.is_keyframe = frame_type_ == FrameType::kKeyframe, .is_end_of_frame = !is_frame_open});
  if (!is_frame_open) frame_type_ = FrameType::kUndetermined;
}

void FrameMarker::release_held_packets(bool ends_frame) {
  for (const Bytes& packet : held_packets_) {
    sink_(packet, {.is_keyframe = frame_type_ == FrameType::kKeyframe,
                   .is_end_of_frame = ends_frame && &packet == &held_packets_.back()});
  }
  held_packets_.clear();
}

}  // namespace listcast::rtp
