#include "cluster/address_allocator.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <memory>
#include <set>

#include "base/random.h"
#include "cluster/config_error.h"
#include "io/udp_socket.h"

namespace listcast::cluster {
namespace {

// Linux assigns ports from 32768 to unbound sockets, which could take one before its node starts.
constexpr uint32_t kFreePortsBegin = 10000;
constexpr uint32_t kFreePortsEnd = 32768;

bool is_port_free(const SocketAddress& address, int socket_type) {
  const std::string operation = "bind " + address.to_string();
  const int family = address.is_ipv4() ? AF_INET : AF_INET6;
  const io::FileDescriptor descriptor(
      io::check_system_call(::socket(family, socket_type, 0), operation));
  sockaddr_storage native;
  const socklen_t length = io::to_native_address(address, family, native);
  const int result = ::bind(descriptor.get(), reinterpret_cast<sockaddr*>(&native), length);
  if (result < 0 && errno == EADDRINUSE) return false;
  io::check_system_call(result, operation);
  return true;
}

// Returns the first available port in [begin, end).
template <typename Predicate>
std::optional<uint16_t> find_port(uint32_t begin, uint32_t end, const Predicate& is_available) {
  for (uint32_t port = begin; port < end; ++port) {
    if (is_available(static_cast<uint16_t>(port))) return static_cast<uint16_t>(port);
  }
  return std::nullopt;
}

[[noreturn]] void throw_no_free_port(const SocketAddress& host, const AddressRequest& request) {
  throw ConfigError(fmt::format("{} has no free port for {}", host.get_host(), request.node_name));
}

std::set<uint16_t> list_used_ports(const ClusterConfig& config, const SocketAddress& host) {
  std::set<uint16_t> ports;
  for (const NodePort& port : list_ports(config)) {
    if (port.address.advertised.ip == host.ip) ports.insert(port.address.advertised.port);
  }
  return ports;
}

}  // namespace

AddressAllocator make_host_per_node_allocator(uint32_t first_host, uint16_t first_port) {
  return [=](const AddressRequest& request) {
    return NodeAddress{SocketAddress::from_ipv4(first_host + request.node_index,
                                                first_port + 100 * to_integer(request.port_kind))};
  };
}

AddressAllocator make_free_port_allocator(const SocketAddress& host) {
  // The random start keeps clusters that start at the same time apart.
  auto next_port = std::make_shared<uint32_t>(
      kFreePortsBegin + SystemRandom().draw_below(kFreePortsEnd - kFreePortsBegin));
  return [=](const AddressRequest& request) {
    const auto is_available = [&](uint16_t port) {
      return is_port_free(host.with_port(port), SOCK_STREAM) &&
             is_port_free(host.with_port(port), SOCK_DGRAM);
    };
    for (const uint32_t begin : {*next_port, kFreePortsBegin}) {
      if (const auto port = find_port(begin, kFreePortsEnd, is_available)) {
        *next_port = *port + 1;
        return NodeAddress{host.with_port(*port)};
      }
    }
    throw_no_free_port(host, request);
  };
}

AddressAllocator make_next_port_allocator(const ClusterConfig& config, const Host& host,
                                          uint16_t first_port) {
  return [=, used_ports =
                 list_used_ports(config, host.advertised)](const AddressRequest& request) mutable {
    const auto port =
        find_port(first_port + 1000 * to_integer(request.port_kind), UINT16_MAX + 1,
                  [&](uint16_t candidate) { return !used_ports.contains(candidate); });
    if (!port) throw_no_free_port(host.advertised, request);
    used_ports.insert(*port);
    NodeAddress address{host.advertised.with_port(*port)};
    if (host.listen && host.listen != host.advertised)
      address.listen = host.listen->with_port(*port);
    return address;
  };
}

AddressAllocator inherit_listen_addresses(const ClusterConfig& config, AddressAllocator allocator) {
  return [ports = list_ports(config),
          allocator = std::move(allocator)](const AddressRequest& request) {
    NodeAddress address = allocator(request);
    // Only gateways have an HTTP port, and it is as public as a client port.
    const PortKind kind =
        request.port_kind == PortKind::kHttp ? PortKind::kClient : request.port_kind;
    const auto rank_port = [&](const NodePort& port) {
      const auto& [advertised, listen] = port.address;
      // A port that differs belongs to a proxy, not to 1:1 NAT.
      return std::tuple(port.kind == kind, advertised.ip == address.advertised.ip,
                        port.site == request.site, listen && listen->port == advertised.port);
    };
    const NodePort& model = *std::ranges::max_element(ports, {}, rank_port);
    const auto [is_same_kind, is_same_host, is_same_site, is_behind_nat] = rank_port(model);
    if (!is_behind_nat) return address;
    const SocketAddress wildcard =
        address.advertised.is_ipv4() ? SocketAddress::from_ipv4(0, 0) : SocketAddress();
    address.listen = (is_same_host ? model.address.get_listen_address() : wildcard)
                         .with_port(address.advertised.port);
    return address;
  };
}

}  // namespace listcast::cluster
