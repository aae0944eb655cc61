#include "bridge/frame_marker.h"

#include "bridge/rtp.h"

namespace listcast::bridge {

bool FrameMarker::add_datagram(ByteView datagram) {
  if (const std::optional<RtpPacket> packet = parse_rtp_packet(datagram)) {
    if (!codec_.classify_payload) {
      sink_(datagram, {});
      return true;
    }
    if (open_frame_timestamp_ != packet->timestamp) {
      release_held_packets(true);
      frame_type_ = FrameType::kUndetermined;
    }
    if (frame_type_ == FrameType::kUndetermined) {
      frame_type_ = codec_.classify_payload(packet->payload);
    }
    open_frame_timestamp_ = packet->has_marker ? std::nullopt : std::optional(packet->timestamp);
  } else if (const std::optional<ByteView> report = find_sender_report(datagram)) {
    // A report joins the open frame, or else is a frame of its own.
    datagram = *report;
  } else {
    return false;
  }

  const bool is_frame_open = open_frame_timestamp_.has_value();
  if (is_frame_open && frame_type_ == FrameType::kUndetermined) {
    if (held_packets_.size() < kMaxHeldPacketCount) {
      held_packets_.emplace_back(datagram.begin(), datagram.end());
      return true;
    }
    frame_type_ = FrameType::kDeltaFrame;
  }
  release_held_packets(false);
  sink_(datagram,
        {.is_keyframe = frame_type_ == FrameType::kKeyframe, .is_end_of_frame = !is_frame_open});
  if (!is_frame_open) frame_type_ = FrameType::kUndetermined;
  return true;
}

void FrameMarker::release_held_packets(bool ends_frame) {
  for (const Bytes& packet : held_packets_) {
    sink_(packet, {.is_keyframe = frame_type_ == FrameType::kKeyframe,
                   .is_end_of_frame = ends_frame && &packet == &held_packets_.back()});
  }
  held_packets_.clear();
}

}  // namespace listcast::bridge
