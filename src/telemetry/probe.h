// The payload of a media record with the probe flag (docs/monitoring-api.md).
//
// A client's probe has the class, track and receiver list of the track's media. Its payload is
// empty or a ClientFailover. Each relay appends one block, and the egress relay keeps the result.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/time.h"
#include "telemetry/types.h"

namespace listcast::telemetry {

// The time between two probes of a track that carries media. Audio's is longer, which keeps probes
// under 1% of an audio-only call's bytes.
constexpr Duration get_probe_interval(bool is_video) {
  return is_video ? 1s : 2s;
}

// Returns how long the probes of any track can be apart if `lost_count` in a row are lost.
constexpr Duration get_max_probe_gap(int lost_count) {
  return (lost_count + 1) * get_probe_interval(/*is_video=*/false) + kSampleInterval;
}

// In the sequence field of a client's probe: the client has video that it sends to nobody. Release
// 0.5.0 has other uses for the lower bits.
inline constexpr uint64_t kWithheldVideoFlag = 4;

// The sender has replaced its failed primary relay `from` by `to`, which answered `age` ago.
struct ClientFailover {
  RelayId from = kNoRelay;
  RelayId to = kNoRelay;
  Duration age{};
};

Bytes encode_client_failover(const ClientFailover& failover);
// Returns nothing if `payload` has none.
std::optional<ClientFailover> parse_client_failover(ByteView payload);

// What one relay measured for the stream over the loss window.
struct ProbeBlock {
  RelayId relay{};
  // The link into the relay: all its datagrams, before repair.
  LossCount link;
  Duration link_delay{};  // Half the round-trip time
  LossCount inside_relay;
  // That link after repair: the stream's packets, or all records for a client's uplink.
  LossCount link_residual;
  // The time since link_residual or inside_relay last counted a loss. Only release 0.5.0 reads it.
  Duration loss_age{};

  friend bool operator==(const ProbeBlock&, const ProbeBlock&) = default;
};

// The counters from which the next relay computes the stream's loss on the link between the two.
struct BranchCounters {
  uint32_t sent_count = 0;
  uint16_t generation = 0;
  // False if the stream table had no room.
  bool is_counted = false;
  // `sent_count` includes packets that were recently shed to fit the link.
  bool is_congested = false;

  friend bool operator==(const BranchCounters&, const BranchCounters&) = default;
};

inline constexpr size_t kMaxProbeBlockCount = 8;
inline constexpr size_t kMaxProbeSize = 7 + 29 * kMaxProbeBlockCount;
using ProbeBuffer = std::array<uint8_t, kMaxProbeSize>;

struct ProbePayload {
  BranchCounters branch;
  std::array<ProbeBlock, kMaxProbeBlockCount> blocks;
  size_t block_count = 0;
};

// `blocks` has 1 to kMaxProbeBlockCount entries. Returns the used part of `buffer`.
ByteView encode_probe(const BranchCounters& branch, std::span<const ProbeBlock> blocks,
                      ProbeBuffer& buffer);
std::optional<ProbePayload> parse_probe(ByteView payload);

}  // namespace listcast::telemetry
