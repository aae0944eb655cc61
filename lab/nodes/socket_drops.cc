#include "lab/nodes/socket_drops.h"

#include <netinet/in.h>

#include <cinttypes>
#include <cstdio>
#include <fstream>

namespace listcast::lab {

absl::flat_hash_map<SocketAddress, uint64_t> read_socket_drop_counts() {
  absl::flat_hash_map<SocketAddress, uint64_t> drop_counts;
  std::ifstream table("/proc/net/udp");
  for (std::string line; std::getline(table, line);) {
    uint32_t ipv4 = 0;
    uint16_t port = 0;
    uint64_t drop_count = 0;
    // The second column is the local address, and the 13th is the drop count.
    const int field_count =
        std::sscanf(line.c_str(),
                    "%*s %" SCNx32 ":%" SCNx16 " %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %" SCNu64,
                    &ipv4, &port, &drop_count);
    if (field_count == 3 && drop_count > 0) {
      drop_counts[SocketAddress::from_ipv4(ntohl(ipv4), port)] += drop_count;
    }
  }
  return drop_counts;
}

}  // namespace listcast::lab
