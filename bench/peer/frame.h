#pragma once

#include "rtp/codec.h"
#include "rtp/packet.h"

namespace listcast::bench {

inline constexpr size_t kMaxPacketSize = 1200;
// Packets start with this many bytes that a forwarder may rewrite: RTP and VP8 headers.
inline constexpr size_t kRtpPrefixSize = 20;

struct Frame {
  bool is_video = false;
  bool is_keyframe = false;
  std::span<const MutableBytes> packets;
};

inline const rtp::Codec& get_codec(bool is_video) {
  return *rtp::find_codec(is_video ? "vp8" : "opus");
}

// Makes one RTP stream of frames.
class Packetizer {
 public:
  explicit Packetizer(uint32_t ssrc) : ssrc_(ssrc) {}

  // The payloads point into `frame`, whose prefixes it overwrites. Without an extension, an encoded
  // packet has the size of the frame's packet.
  std::vector<rtp::Packet> packetize_frame(const Frame& frame);

 private:
  uint32_t ssrc_;
  uint32_t frame_count_ = 0;
  uint16_t sequence_ = 0;
};

// Undoes packetize_frame, apart from the content of the prefix.
Bytes restore_packet(ByteView payload);

}  // namespace listcast::bench
