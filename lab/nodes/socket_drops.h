#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/socket_address.h"

namespace listcast::lab {

// Returns the kernel's drop count of each local IPv4 UDP address that has dropped a datagram.
absl::flat_hash_map<SocketAddress, uint64_t> read_socket_drop_counts();

}  // namespace listcast::lab
