#pragma once

#include "rtp/codec.h"
#include "rtp/packet.h"

namespace listcast::record {

struct AssembledFrame {
  uint32_t timestamp = 0;
  bool is_keyframe = false;
  // See Frame::data.
  Bytes data;
};

// Turns one RTP stream, in order, into the frames that a decoder can use. After a loss, video
// resumes at a keyframe.
class FrameAssembler {
 public:
  explicit FrameAssembler(const rtp::Codec& codec) : codec_(codec) {}

  // Returns the frame that `packet` completes, if any.
  std::optional<AssembledFrame> add_packet(const rtp::Packet& packet);
  // Whether it has dropped a frame since the last keyframe.
  bool needs_keyframe() const { return has_dropped_frame_; }

 private:
  // Both return false for a payload that is malformed, or that continues a missing one.
  bool append_vp8_payload(ByteView payload);
  bool append_h264_payload(ByteView payload);

  const rtp::Codec& codec_;
  std::optional<uint16_t> next_sequence_;
  AssembledFrame frame_;
  bool is_frame_damaged_ = false;
  // Whether every frame since a keyframe has been returned.
  bool is_decodable_ = false;
  bool has_dropped_frame_ = false;
};

}  // namespace listcast::record
