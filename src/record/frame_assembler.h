#pragma once

#include "base/time.h"
#include "rtp/codec.h"
#include "rtp/packet.h"

namespace listcast::record {

struct AssembledFrame {
  // Of its last packet.
  TimePoint arrival_time;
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

  // Returns the audio frame in `packet`, or the video frame that precedes it. Some H.264 encoders
  // set the marker after every NAL unit, so only the next timestamp ends a frame for certain.
  std::optional<AssembledFrame> add_packet(TimePoint now, const rtp::Packet& packet);
  // Returns the last video frame if it ends with a marker, and had arrived by `arrival_time`.
  std::optional<AssembledFrame> finish_frame(TimePoint arrival_time);
  // Whether the last packet's frame cannot be decoded.
  bool needs_keyframe() const {
    return next_sequence_ && (is_frame_damaged_ || !(is_decodable_ || frame_.is_keyframe));
  }

 private:
  std::optional<AssembledFrame> take_frame();
  // Both return false for a payload that is malformed, or that continues a missing one.
  bool append_vp8_payload(ByteView payload);
  bool append_h264_payload(ByteView payload);

  const rtp::Codec& codec_;
  std::optional<uint16_t> next_sequence_;
  AssembledFrame frame_;
  bool is_frame_damaged_ = false;
  // False while `frame_` has only H.264's parameter sets or other units without a picture.
  bool has_picture_ = false;
  // Of the last packet.
  bool has_marker_ = false;
  // Whether every frame since a keyframe has been returned.
  bool is_decodable_ = false;
};

}  // namespace listcast::record
