#pragma once

#include <stop_token>

#include "cluster/generate.h"

namespace listcast::bench {

enum class FloodKind : uint8_t {
  // Random bytes, to the client and the peer address.
  kGarbage,
  // Valid handshake requests that are never completed.
  kHandshakes,
  // Polls, reads, filter changes and joins with a valid token, on many sessions.
  kRequests,
};

// Sends to the benchmark's node `node_index` as fast as this thread can, until it is stopped.
// Returns the number of datagrams.
uint64_t send_flood(const std::stop_token& stop_token, FloodKind kind,
                    const cluster::GeneratedCluster& cluster, size_t node_index);

}  // namespace listcast::bench
