#include "rtp/header_extension.h"

#include "rtp/byte_order.h"

namespace listcast::rtp {

ByteView find_extension_element(ByteView extension, uint8_t id) {
  ByteReader reader(extension);
  const uint16_t profile = read_big_endian_32(reader) >> 16;
  const bool is_one_byte_form = profile == 0xbede;
  if (id == 0 || (!is_one_byte_form && profile >> 4 != 0x100)) return {};
  while (reader.get_remaining_size() > 0) {
    const auto header = reader.read<uint8_t>();
    if (header == 0) continue;
    const ByteView value =
        reader.read_bytes(is_one_byte_form ? (header & 0x0f) + 1 : reader.read<uint8_t>());
    if ((is_one_byte_form ? header >> 4 : header) == id) return value;
  }
  return {};
}

void ExtensionWriter::add_element(uint8_t id, ByteView value) {
  if (id == 0 || value.empty()) return;
  ByteWriter writer(MutableBytes(bytes_).subspan(size_));
  writer.write<uint8_t>(id << 4 | (value.size() - 1));
  writer.write_bytes(value);
  size_ += 1 + value.size();
  bytes_[3] = (size_ - 1) / 4;
}

}  // namespace listcast::rtp
