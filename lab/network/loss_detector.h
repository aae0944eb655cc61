#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstring>

#include "link/format.h"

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
    const uint32_t counter = header.counter;
    uint32_t& next_counter =
        next_counters_.try_emplace({path, header.session_id}, counter).first->second;
    const uint32_t skipped_count = (counter - next_counter) % kCounterRange;
    // It was reordered or duplicated.
    if (skipped_count > kCounterRange / 2) return false;
    next_counter = counter + 1;
    return skipped_count > 0;
  }

 private:
  static constexpr uint32_t kCounterRange = 1U << link::kCounterBits;

  // By path and session identifier.
  absl::flat_hash_map<std::pair<uint64_t, uint32_t>, uint32_t> next_counters_;
};

}  // namespace listcast::lab
