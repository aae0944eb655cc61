#include "rtp/header_extension.h"

namespace listcast::rtp {

ByteView find_extension_element(ByteView extension, uint8_t id) {
  ByteView result;
  for_each_extension_element(extension, [&](uint8_t element_id, ByteView value) {
    if (element_id == id && result.empty()) result = value;
  });
  return result;
}

void ExtensionWriter::add_element(uint8_t id, ByteView value) {
  if (id == 0 || value.empty()) return;
  if (id > kMaxOneByteId || value.size() > kMaxOneByteValueSize) use_two_byte_form();
  ByteWriter writer(MutableBytes(bytes_).subspan(size_));
  if (is_one_byte_form()) {
    writer.write<uint8_t>(id << 4 | (value.size() - 1));
  } else {
    writer.write(id);
    writer.write<uint8_t>(value.size());
  }
  writer.write_bytes(value);
  size_ += writer.get_written().size();
  bytes_[3] = (size_ - 1) / 4;
}

void ExtensionWriter::use_two_byte_form() {
  if (!is_one_byte_form()) return;
  const ExtensionWriter previous = *this;
  bytes_ = {kTwoByteProfile >> 8};
  size_ = 4;
  for_each_extension_element(previous.get_extension(),
                             [this](uint8_t id, ByteView value) { add_element(id, value); });
}

}  // namespace listcast::rtp
