#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <functional>

#include "base/time.h"

namespace listcast::webrtc {

// Totals over all connections of a thread. Every field is a uint64_t, which operator+= relies on.
struct Counters {
  uint64_t received_packet_count = 0;
  uint64_t sent_packet_count = 0;
  uint64_t retransmitted_packet_count = 0;

  // Dropped datagrams, by cause.
  uint64_t invalid_stun_count = 0;
  uint64_t unknown_source_count = 0;
  uint64_t invalid_dtls_count = 0;
  uint64_t invalid_srtp_count = 0;
  uint64_t invalid_rtp_count = 0;
  uint64_t unknown_stream_count = 0;
  uint64_t oversized_packet_count = 0;
  uint64_t rate_limit_drop_count = 0;
  // These three count video up to the next keyframe: for a loss before the gateway, for the
  // browser's link, and for the gateway's CPU. The last also counts audio that has waited too long.
  uint64_t upstream_loss_drop_count = 0;
  uint64_t congestion_drop_count = 0;
  uint64_t overload_drop_count = 0;
};

inline Counters& operator+=(Counters& total, const Counters& addend) {
  using Fields = std::array<uint64_t, sizeof(Counters) / sizeof(uint64_t)>;
  auto sums = std::bit_cast<Fields>(total);
  std::ranges::transform(sums, std::bit_cast<Fields>(addend), sums.begin(), std::plus());
  return total = std::bit_cast<Counters>(sums);
}

// The packets of one direction of a link, before any repair.
struct LossCount {
  uint64_t packet_count = 0;
  uint64_t lost_count = 0;
  // How much later than usual a missing packet counts as lost, because others have arrived late.
  Duration extra_delay{};
};

}  // namespace listcast::webrtc
