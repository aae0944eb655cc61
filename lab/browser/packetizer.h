// Encoded media as the payloads of Opus and VP8 RTP packets.
#pragma once

#include "base/random.h"
#include "rtp/codec.h"
#include "rtp/packet.h"

namespace listcast::browser {

// One packet of an encoder's output. `data` is opaque to every forwarder.
struct MediaPacket {
  bool is_video = false;
  bool is_keyframe = false;
  bool is_start_of_frame = true;
  bool is_end_of_frame = true;
  ByteView data;
};

struct ReceivedPacket {
  bool is_video = false;
  bool is_start_of_keyframe = false;
  uint32_t ssrc = 0;
  uint16_t sequence = 0;
  ByteView data;
  // The section that has received it, and the member to which a session has subscribed that.
  std::string_view mid;
  uint32_t sender_member_id = 0;
};

inline const rtp::Codec& get_codec(bool is_video) {
  return *rtp::find_codec(is_video ? "vp8" : "opus");
}

// Returns how many bytes of an RTP payload precede MediaPacket::data: for video, a VP8 descriptor
// with a picture id, and the first byte of the frame header.
constexpr size_t get_payload_header_size(bool is_video) {
  return is_video ? 5 : 0;
}

// Makes one RTP stream.
class Packetizer {
 public:
  explicit Packetizer(uint32_t ssrc) : ssrc_(ssrc) {}
  // Starts at a random sequence number and timestamp, as a browser does.
  Packetizer(uint32_t ssrc, Random& random)
      : ssrc_(ssrc), sequence_(random.draw_below(INT16_MAX)), timestamp_offset_(random()) {}

  // The payload of the result is valid until the next call.
  rtp::Packet packetize_media(TimePoint now, const MediaPacket& media);

 private:
  uint32_t ssrc_;
  uint16_t sequence_ = 0;
  uint16_t picture_id_ = 0;
  uint32_t timestamp_offset_ = 0;
  // Does not wrap.
  int64_t timestamp_ = 0;
  Bytes payload_;
};

// Undoes packetize_media, also after a forwarder has removed the picture id.
ReceivedPacket depacketize_media(const rtp::Packet& packet, bool is_video);

}  // namespace listcast::browser
