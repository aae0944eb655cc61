#include "webrtc/header_extensions.h"

#include <algorithm>
#include <utility>

namespace listcast::webrtc {
namespace {

// Calls `handle_element(type, value)` for the first valid element of each end-to-end type, whose id
// in `extension` is `get_id(type)`.
void for_each_forwarded_element(ByteView extension, const auto& get_id,
                                const auto& handle_element) {
  std::array<bool, std::size(kExtensionTypes)> is_found{};
  rtp::for_each_extension_element(extension, [&](uint8_t id, ByteView value) {
    for (size_t index = 0; index < is_found.size(); ++index) {
      const ExtensionType& type = kExtensionTypes[index];
      if (get_id(type) == id && std::ranges::count(type.sizes, value.size()) > 0 &&
          !std::exchange(is_found[index], true)) {
        handle_element(type, value);
      }
    }
  });
}

}  // namespace

bool ExtensionIds::requires_two_byte_form() const {
  return !allows_mixed_forms && std::ranges::any_of(kExtensionTypes, [&](const auto& type) {
    return this->*type.id > rtp::kMaxOneByteId;
  });
}

void import_extensions(ByteView extension, const ExtensionIds& ids, rtp::ExtensionWriter& writer) {
  for_each_forwarded_element(
      extension, [&](const ExtensionType& type) { return ids.*type.id; },
      [&](const ExtensionType& type, ByteView value) { writer.add_element(type.track_id, value); });
}

void export_extensions(ByteView extension, const ExtensionIds& ids, rtp::ExtensionWriter& writer) {
  for_each_forwarded_element(
      extension, [](const ExtensionType& type) { return type.track_id; },
      [&](const ExtensionType& type, ByteView value) {
        // Only a color space with HDR metadata is longer. Its first 4 bytes are valid by
        // themselves.
        if (value.size() > rtp::kMaxOneByteValueSize && !ids.allows_mixed_forms &&
            !ids.requires_two_byte_form()) {
          value = value.first(type.sizes.front());
        }
        writer.add_element(ids.*type.id, value);
      });
}

}  // namespace listcast::webrtc
