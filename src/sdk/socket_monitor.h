#pragma once

#include <optional>

#include "io/udp_socket.h"
#include "listcast/types.h"

namespace listcast::sdk {

// Explains the datagrams that this host's kernel drops, which otherwise look like network loss.
class SocketMonitor {
 public:
  // Reports the first drop of each kind, and then every tenfold increase of its count.
  std::optional<Diagnostic> check_socket(TimePoint now, const io::UdpSocket& socket);

 private:
  TimePoint check_time_;
  uint64_t reported_overflow_count_ = 0;
  uint64_t reported_send_overflow_count_ = 0;
  uint64_t reported_send_failure_count_ = 0;
  io::UdpSocketStatistics previous_statistics_;
};

}  // namespace listcast::sdk
