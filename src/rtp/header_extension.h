// The elements of an RTP header extension (RFC 8285).
#pragma once

#include "base/bytes.h"

namespace listcast::rtp {

// The highest id of the one-byte form.
inline constexpr uint8_t kMaxExtensionId = 14;
// The id of the audio level (RFC 6464) in the packets of a track.
inline constexpr uint8_t kTrackAudioLevelId = 1;
// The id of the recent loss between the encoder and the track, as one byte in units of 1/256.
inline constexpr uint8_t kTrackUplinkLossId = 2;

// `extension` is Packet::extension, in either form. Returns an empty value if `id` is 0 or absent.
ByteView find_extension_element(ByteView extension, uint8_t id);

// Builds an extension of the one-byte form, with up to 24 bytes of elements.
class ExtensionWriter {
 public:
  // Does nothing if `id` is 0 or `value` is empty.
  void add_element(uint8_t id, ByteView value);
  // Empty without elements.
  ByteView get_extension() const {
    return ByteView(bytes_).first(bytes_[3] == 0 ? 0 : 4 + 4 * bytes_[3]);
  }

 private:
  std::array<uint8_t, 28> bytes_{0xbe, 0xde};
  size_t size_ = 4;
};

}  // namespace listcast::rtp
