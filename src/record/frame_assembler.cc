#include "record/frame_assembler.h"

#include <utility>

#include "rtp/h264.h"

namespace listcast::record {
namespace {

constexpr size_t kMaxFrameSize = 8 * 1024 * 1024;
constexpr std::array<uint8_t, 4> kStartCode{0, 0, 0, 1};
constexpr uint8_t kFragmentStartBit = 0x80;
// S is 1 and PID is 0 (RFC 7741, section 4.2).
constexpr uint8_t kVp8StartMask = 0x17;
constexpr uint8_t kVp8Start = 0x10;

void append_bytes(ByteView bytes, Bytes& output) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

}  // namespace

std::optional<AssembledFrame> FrameAssembler::add_packet(TimePoint now, const rtp::Packet& packet) {
  if (codec_.kind == TrackKind::kAudio) {
    return AssembledFrame{
        now, packet.timestamp, true, {packet.payload.begin(), packet.payload.end()}};
  }
  const bool follows_loss =
      std::exchange(next_sequence_, packet.sequence + 1).value_or(packet.sequence) !=
      packet.sequence;
  const bool starts_frame =
      packet.timestamp != frame_.timestamp || (has_marker_ && !codec_.has_parameter_sets);
  is_frame_damaged_ |= follows_loss && !(starts_frame && has_marker_);
  std::optional<AssembledFrame> frame;
  // Units without a picture belong to the next one, whatever their timestamp.
  if (starts_frame && (has_picture_ || is_frame_damaged_ || follows_loss)) frame = take_frame();
  if (follows_loss) is_decodable_ = false;
  frame_.arrival_time = now;
  frame_.timestamp = packet.timestamp;
  has_marker_ = packet.has_marker;
  // Only the start of a keyframe has the picture's size.
  frame_.is_keyframe |= codec_.read_pixel_count(packet.payload) != 0;
  is_frame_damaged_ |= frame_.data.size() > kMaxFrameSize ||
                       !(codec_.has_parameter_sets ? append_h264_payload(packet.payload)
                                                   : append_vp8_payload(packet.payload));
  return frame;
}

std::optional<AssembledFrame> FrameAssembler::finish_frame(TimePoint arrival_time) {
  if (!has_marker_ || !has_picture_ || frame_.arrival_time > arrival_time) return std::nullopt;
  return take_frame();
}

std::optional<AssembledFrame> FrameAssembler::take_frame() {
  is_decodable_ = !needs_keyframe() && has_picture_;
  is_frame_damaged_ = has_picture_ = false;
  AssembledFrame frame = std::exchange(frame_, {.timestamp = frame_.timestamp});
  return is_decodable_ ? std::optional(std::move(frame)) : std::nullopt;
}

bool FrameAssembler::append_vp8_payload(ByteView payload) {
  const ByteView data = rtp::skip_vp8_descriptor(payload);
  if (data.empty() || ((payload[0] & kVp8StartMask) == kVp8Start) != frame_.data.empty())
    return false;
  append_bytes(data, frame_.data);
  has_picture_ = true;
  return true;
}

bool FrameAssembler::append_h264_payload(ByteView payload) {
  if (payload.empty()) return false;
  rtp::for_each_nal_unit(payload, [&](uint8_t type, ByteView /*unit*/) {
    has_picture_ |= type >= rtp::kNalNonIdrSlice && type <= rtp::kNalIdrSlice;
  });
  if ((payload[0] & rtp::kNalTypeMask) != rtp::kNalFragment) {
    rtp::for_each_nal_unit(payload, [&](uint8_t /*type*/, ByteView unit) {
      append_bytes(kStartCode, frame_.data);
      append_bytes(unit, frame_.data);
    });
    return !frame_.data.empty();
  }
  if (payload.size() < 2) return false;
  if ((payload[1] & kFragmentStartBit) != 0) {
    append_bytes(kStartCode, frame_.data);
    frame_.data.push_back((payload[0] & ~rtp::kNalTypeMask) | (payload[1] & rtp::kNalTypeMask));
  }
  if (frame_.data.empty()) return false;
  append_bytes(payload.subspan(2), frame_.data);
  return true;
}

}  // namespace listcast::record
