#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>

#include "lab/network/emulator_thread.h"
#include "lab/network/loss_detector.h"
#include "lab/network/node_links.h"

namespace listcast::lab {

// By local port: the gateway whose client socket has it, or 0, which is always a relay or unused.
using GatewaysByPort = std::vector<std::atomic<EndpointIndex>>;

// Emulates the links of one gateway's client sockets, in both directions. The gateway's cluster
// file has an alias address for each relay and directory node. Datagrams to an alias leave from the
// socket's mapping address, and those to a mapping reach the socket from their source's alias.
class GatewayNat {
 public:
  // Opens its sockets on `thread`, with the tag `gateway`.
  GatewayNat(const ClusterLayout& layout, EndpointIndex gateway, EmulatorThread& thread,
             NodeLinks& links, GatewaysByPort& gateways_by_port);

  void forward_datagram(const ReceivedDatagram& received);

 private:
  struct Binding {
    SocketAddress address;
    int descriptor = -1;
    // The other end: a client socket of the gateway, or what an alias stands for.
    SocketAddress target;
    TimePoint use_time;
  };
  using Mapping = Binding;
  struct Alias : Binding {
    // Absent for an SDK participant, whose home network emulates the whole path.
    std::optional<EndpointIndex> node;
  };

  Alias& add_alias(const SocketAddress& address, const SocketAddress& target,
                   std::optional<EndpointIndex> node);
  Alias& get_alias(TimePoint now, const SocketAddress& remote);
  Mapping& get_mapping(TimePoint now, const SocketAddress& client);
  void send_datagram(const ReceivedDatagram& received, std::optional<EndpointIndex> remote,
                     bool is_outbound, const Binding& source, const SocketAddress& destination);

  const ClusterLayout& layout_;
  EndpointIndex gateway_;
  EmulatorThread& thread_;
  NodeLinks& links_;
  GatewaysByPort& gateways_by_port_;
  LossDetector loss_detector_;

  // In the order of their ports.
  std::deque<Mapping> mappings_;
  absl::flat_hash_map<SocketAddress, Mapping*> mappings_by_client_;
  absl::node_hash_map<SocketAddress, Alias> aliases_by_address_;
  absl::flat_hash_map<SocketAddress, Alias*> aliases_by_target_;
  // Those that stand for a peer on a direct path.
  std::deque<Alias*> peer_aliases_;
};

}  // namespace listcast::lab
