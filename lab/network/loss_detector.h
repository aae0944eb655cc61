#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstring>

#include "link/format.h"
#include "rtp/byte_order.h"
#include "rtp/header_extension.h"
#include "rtp/packet.h"

namespace listcast::lab {

// Finds the datagrams that a real network lost, by the counters that sessions send in the clear.
class LossDetector {
 public:
  // Returns whether the session of `datagram` has skipped a counter. `path` identifies its two
  // ends.
  bool detect_loss(uint64_t path, ByteView datagram) {
    if (!link::is_session_datagram(datagram) || datagram.size() < link::kDataHeaderSize ||
        link::get_datagram_type(datagram[0]) != link::DatagramType::kData) {
      return false;
    }
    link::DataHeader header{};
    std::memcpy(&header, datagram.data(), sizeof(header));
    return advance_counter({path, header.session_id}, header.counter, 1U << link::kCounterBits);
  }

  // The same for SRTP, by its transport-wide sequence numbers. `connection_id` is unique on `path`.
  bool detect_srtp_loss(uint64_t path, uint32_t connection_id, uint8_t extension_id,
                        ByteView datagram) {
    constexpr uint8_t kPaddingBit = 0x20;
    constexpr size_t kMaxHeaderSize = 64;
    // The length of the padding is encrypted, so the parser gets a header that announces none.
    std::array<uint8_t, kMaxHeaderSize> header{};
    std::copy_n(datagram.begin(), std::min(datagram.size(), header.size()), header.begin());
    header[0] &= ~kPaddingBit;
    const std::optional<rtp::Packet> packet = rtp::parse_packet(header);
    if (!packet || (header[1] & 0xe0) == 0xc0) return false;  // RTCP (RFC 5761, section 4)
    ByteReader element(rtp::find_extension_element(packet->extension, extension_id));
    const uint16_t sequence = rtp::read_big_endian_16(element);
    return element.is_valid() && advance_counter({path, connection_id}, sequence, 1U << 16);
  }

 private:
  // A path and a session on it.
  using Key = std::pair<uint64_t, uint32_t>;

  bool advance_counter(const Key& key, uint32_t counter, uint32_t counter_range) {
    uint32_t& next_counter = next_counters_.try_emplace(key, counter).first->second;
    const uint32_t skipped_count = (counter - next_counter) % counter_range;
    // It was reordered or duplicated.
    if (skipped_count > counter_range / 2) return false;
    next_counter = counter + 1;
    return skipped_count > 0;
  }

  absl::flat_hash_map<Key, uint32_t> next_counters_;
};

}  // namespace listcast::lab
