#include "lab/network/gateway_nat.h"

#include <netinet/in.h>

namespace listcast::lab {
namespace {

// After this time without a datagram, a socket serves another target. Otherwise a run with many
// moves would use up the descriptors. Idle clients send every 15 s.
constexpr Duration kBindingTimeout = 40s;

}  // namespace

GatewayNat::GatewayNat(const ClusterLayout& layout, EndpointIndex gateway, EmulatorThread& thread,
                       NodeLinks& links, GatewaysByPort& gateways_by_port)
    : layout_(layout),
      gateway_(gateway),
      thread_(thread),
      links_(links),
      gateways_by_port_(gateways_by_port) {
  for (EndpointIndex node = 0; node < layout.nodes.size(); ++node) {
    if (layout.nodes[node].role == NodeRole::kGateway) continue;
    add_alias(layout.get_alias_address(gateway, node), layout.nodes[node].client_address, node);
  }
}

GatewayNat::Alias& GatewayNat::add_alias(const SocketAddress& address, const SocketAddress& target,
                                         std::optional<EndpointIndex> node) {
  const OpenSocket socket = thread_.get_sockets().open_socket(address, gateway_);
  Alias& alias = aliases_by_address_[address.with_port(socket.port)];
  alias = {{address.with_port(socket.port), socket.descriptor, target}, node};
  return *(aliases_by_target_[target] = &alias);
}

// A new remote end is a peer on a direct path. Another gateway sends those datagrams from its
// client socket itself, so one on another machine is known only by its host.
GatewayNat::Alias& GatewayNat::get_alias(TimePoint now, const SocketAddress& remote) {
  if (const auto alias = aliases_by_target_.find(remote); alias != aliases_by_target_.end()) {
    return *alias->second;
  }
  const NodeLayout& own_node = layout_.nodes[gateway_];
  std::optional<EndpointIndex> node;
  for (EndpointIndex other = layout_.relay_count; other < layout_.server_count && !node; ++other) {
    if (layout_.nodes[other].client_address.ip == remote.ip) node = other;
  }
  if (remote.get_ipv4() == INADDR_LOOPBACK || remote.ip == own_node.client_address.ip) {
    if (const EndpointIndex local_gateway = gateways_by_port_[remote.port]) node = local_gateway;
  }
  // One that is in use goes to the back, so that each is examined in turn.
  if (!peer_aliases_.empty()) {
    Alias& oldest = *peer_aliases_.emplace_back(peer_aliases_.front());
    peer_aliases_.pop_front();
    if (now > oldest.use_time + kBindingTimeout ||
        peer_aliases_.size() >= layout_.gateway_mapping_count) {
      aliases_by_target_.erase(std::exchange(oldest.target, remote));
      oldest.node = node;
      return *(aliases_by_target_[remote] = &oldest);
    }
  }
  return *peer_aliases_.emplace_back(
      &add_alias(own_node.peer_listen_address.with_port(0), remote, node));
}

GatewayNat::Mapping& GatewayNat::get_mapping(TimePoint now, const SocketAddress& client) {
  if (const auto mapping = mappings_by_client_.find(client); mapping != mappings_by_client_.end()) {
    return *mapping->second;
  }
  auto oldest = std::ranges::min_element(mappings_, {}, &Mapping::use_time);
  if (mappings_.size() < layout_.gateway_mapping_count &&
      (mappings_.empty() || now <= oldest->use_time + kBindingTimeout)) {
    const SocketAddress& first = layout_.nodes[gateway_].first_mapping_address;
    const SocketAddress address = first.with_port(first.port + mappings_.size());
    mappings_.push_back({address, thread_.get_sockets().open_socket(address, gateway_).descriptor});
    oldest = std::prev(mappings_.end());
  }
  Mapping& mapping = *oldest;
  mappings_by_client_.erase(std::exchange(mapping.target, client));
  gateways_by_port_[client.port] = gateway_;
  return *(mappings_by_client_[client] = &mapping);
}

void GatewayNat::forward_datagram(const ReceivedDatagram& received) {
  if (const auto entry = aliases_by_address_.find(received.destination);
      entry != aliases_by_address_.end()) {
    Mapping& mapping = get_mapping(received.arrival_time, received.source);
    Alias& alias = entry->second;
    mapping.use_time = alias.use_time = received.arrival_time;
    return send_datagram(received, alias.node, /*is_outbound=*/true, mapping, alias.target);
  }
  const Mapping& mapping =
      mappings_.at(received.destination.port - layout_.nodes[gateway_].first_mapping_address.port);
  Alias& alias = get_alias(received.arrival_time, received.source);
  alias.use_time = received.arrival_time;
  if (alias.node && !layout_.is_local(layout_.nodes[*alias.node]) &&
      loss_detector_.detect_loss(uint64_t{*alias.node} << 32 | mapping.address.port,
                                 received.bytes)) {
    // No emulator sees what the node receives, so the other direction counts as lossy too.
    links_.get_counters(links_.get_link_index(*alias.node, gateway_)).gap_count.increment();
    links_.get_counters(links_.get_link_index(gateway_, *alias.node)).gap_count.increment();
  }
  send_datagram(received, alias.node, /*is_outbound=*/false, alias, mapping.target);
}

void GatewayNat::send_datagram(const ReceivedDatagram& received,
                               std::optional<EndpointIndex> remote, bool is_outbound,
                               const Binding& source, const SocketAddress& destination) {
  std::optional<TimePoint> due_time = received.arrival_time + kProxyPollInterval;
  if (remote) {
    due_time = links_.pass_datagram(thread_.get_link_faults(), is_outbound ? gateway_ : *remote,
                                    is_outbound ? *remote : gateway_, received);
  }
  if (!due_time || received.bytes.size() > kMaxDatagramSize) return;
  Datagram& datagram = thread_.get_delay_line().add_datagram(*due_time, received.bytes);
  datagram.stage = Datagram::Stage::kBeforeSocket;
  datagram.descriptor = source.descriptor;
  datagram.source = source.address;
  datagram.destination = destination;
}

}  // namespace listcast::lab
