#include "bridge/bound_sockets.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace listcast::bridge {

BoundSockets read_bound_sockets() {
  // Columns of proc_net(5), in which an address and its port count as two.
  constexpr size_t kPortIndex = 2;
  constexpr size_t kInodeIndex = 13;
  BoundSockets sockets;
  for (const char* path : {"/proc/net/udp", "/proc/net/udp6"}) {
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      const std::vector<absl::string_view> columns =
          absl::StrSplit(line, absl::ByAnyChar(" :"), absl::SkipEmpty());
      uint32_t port = 0;
      uint64_t inode = 0;
      if (columns.size() > kInodeIndex && absl::SimpleHexAtoi(columns[kPortIndex], &port) &&
          absl::SimpleAtoi(columns[kInodeIndex], &inode)) {
        sockets[port] = std::max(sockets[port], inode);
      }
    }
  }
  return sockets;
}

}  // namespace listcast::bridge
