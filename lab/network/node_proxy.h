#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "lab/layout/cluster_layout.h"
#include "lab/network/counter.h"
#include "lab/network/emulator_thread.h"

namespace listcast::lab {

struct LinkCounters {
  Counter packet_count;
  // Datagrams that are too large to hold only link-layer feedback.
  Counter media_count;
  Counter dropped_count;
  // On the machine of the destination: how often datagrams from another machine were missing.
  Counter gap_count;
  // With IP and UDP headers.
  Counter byte_count;
};

// Emulates the links between nodes. It binds every node's advertised peer address, and forwards to
// the listen address from the sender's advertised address, so nodes cannot tell that it exists.
// A datagram for another machine also crosses that machine's proxy, between two tunnel addresses.
class NodeProxy {
 public:
  NodeProxy(Platform& platform, const ClusterLayout& layout, size_t thread_count, uint64_t seed);
  ~NodeProxy();

  std::vector<EmulatorThread*> list_threads() const;
  // Apart from gap_count, counts only on the machine of `source`.
  const LinkCounters& get_counters(EndpointIndex source, EndpointIndex destination) const {
    return counters_[destination * layout_.nodes.size() + source];
  }

 private:
  class Worker;

  // The peer port of one node.
  struct Port {
    EndpointIndex node = 0;
    bool is_local = false;
    SocketAddress listen_address;
    SocketAddress advertised_address;
    SocketAddress tunnel_address;
    int advertised_descriptor = -1;
    int tunnel_descriptor = -1;
  };

  void forward_datagram(Worker& thread, const ReceivedDatagram& received);

  const ClusterLayout& layout_;
  std::vector<Port> ports_;
  absl::flat_hash_map<SocketAddress, uint32_t> port_by_source_;
  std::vector<LinkCounters> counters_;
  std::vector<std::unique_ptr<EmulatorThread>> threads_;
};

}  // namespace listcast::lab
