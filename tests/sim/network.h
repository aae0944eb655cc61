#pragma once

#include "base/bytes.h"
#include "base/socket_address.h"
#include "base/time.h"

namespace listcast::sim {

class Process;

// Extends `hash`, which covers all earlier datagrams.
inline uint64_t hash_datagram(uint64_t hash, Duration time, uint64_t destination, ByteView bytes) {
  return hash * 31 + std::hash<std::string_view>()(as_text(bytes)) + time.count() + destination;
}

// Carries the datagrams of simulated processes. Each host runs one process.
class Network {
 public:
  virtual ~Network() = default;

  // Returns the host's index. `process` outlives the network's use.
  virtual size_t add_host(Process& process) = 0;
  virtual void send_datagram(size_t host, uint16_t port, const SocketAddress& destination,
                             ByteView bytes) = 0;
  // A datagram from `source` has not reached the process of host `to`.
  virtual void record_drop(const SocketAddress& /*source*/, size_t /*to*/) {}
};

}  // namespace listcast::sim
