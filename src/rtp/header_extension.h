// The elements of an RTP header extension (RFC 8285).
#pragma once

#include "rtp/byte_order.h"

namespace listcast::rtp {

// The limits of the one-byte form.
inline constexpr uint8_t kMaxOneByteId = 14;
inline constexpr size_t kMaxOneByteValueSize = 16;
inline constexpr uint16_t kOneByteProfile = 0xbede;
inline constexpr uint16_t kTwoByteProfile = 0x1000;

// The ids in the packets of a track (docs/rtp-bridge.md).
// The audio level (RFC 6464).
inline constexpr uint8_t kTrackAudioLevelId = 1;
// The recent loss between the encoder and the track, as one byte in units of 1/256.
inline constexpr uint8_t kTrackUplinkLossId = 2;
inline constexpr uint8_t kTrackColorSpaceId = 12;
// The coordination of video orientation (3GPP TS 26.114, section 7.4.5).
inline constexpr uint8_t kTrackOrientationId = 13;
inline constexpr uint8_t kTrackCaptureTimeId = 14;

// Calls `handle_element(id, value)` for each element. `extension` is Packet::extension, in either
// form.
template <typename Handler>
void for_each_extension_element(ByteView extension, Handler&& handle_element) {
  ByteReader reader(extension);
  const uint16_t profile = read_big_endian_32(reader) >> 16;
  const bool is_one_byte_form = profile == kOneByteProfile;
  if (!is_one_byte_form && (profile & 0xfff0) != kTwoByteProfile) return;
  while (reader.get_remaining_size() > 0) {
    const auto header = reader.read<uint8_t>();
    if (header == 0) continue;
    const uint8_t id = is_one_byte_form ? header >> 4 : header;
    if (is_one_byte_form && (id == 0 || id > kMaxOneByteId)) return;
    const ByteView value =
        reader.read_bytes(is_one_byte_form ? (header & 0x0f) + 1 : reader.read<uint8_t>());
    if (!value.empty()) handle_element(id, value);
  }
}

// Returns an empty value if `id` is 0 or absent.
ByteView find_extension_element(ByteView extension, uint8_t id);

// Builds an extension. It has the one-byte form until an element needs the two-byte form.
class ExtensionWriter {
 public:
  static constexpr size_t kMaxSize = 96;

  // Does nothing if `id` is 0 or `value` is empty.
  void add_element(uint8_t id, ByteView value);
  void use_two_byte_form();
  // Empty without elements.
  ByteView get_extension() const {
    return ByteView(bytes_).first(bytes_[3] == 0 ? 0 : 4 + 4 * bytes_[3]);
  }

 private:
  bool is_one_byte_form() const { return bytes_[0] == kOneByteProfile >> 8; }

  std::array<uint8_t, kMaxSize> bytes_{kOneByteProfile >> 8, kOneByteProfile & 0xff};
  uint8_t size_ = 4;
};

}  // namespace listcast::rtp
