#include "gateway/media_addresses.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <memory>

#include "io/udp_socket.h"

namespace listcast::gateway {
namespace {

// A browser checks each address from each of its own.
constexpr size_t kMaxCountPerVersion = 2;

// Without the loopback and link-local addresses, which name no host in an SDP answer.
std::vector<SocketAddress> list_interface_addresses() {
  ifaddrs* list = nullptr;
  io::check_system_call(getifaddrs(&list), "getifaddrs");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(list, freeifaddrs);
  std::vector<SocketAddress> addresses;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr != nullptr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if ((family != AF_INET && family != AF_INET6) || (entry->ifa_flags & IFF_RUNNING) == 0)
      continue;
    sockaddr_storage native{};
    std::memcpy(&native, entry->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    const SocketAddress address = io::from_native_address(native);
    const bool is_link_local = address.is_ipv4() ? address.get_ipv4() >> 16 == 0xa9fe
                                                 : address.ip[0] == 0xfe && address.ip[1] >> 6 == 2;
    if (!address.is_loopback() && !is_link_local) addresses.push_back(address);
  }
  return addresses;
}

}  // namespace

std::vector<SocketAddress> list_alternative_addresses(const cluster::NodeAddress& media_address) {
  const SocketAddress listen_address = media_address.get_listen_address();
  std::vector<SocketAddress> addresses;
  for (const SocketAddress& host :
       listen_address.is_wildcard() ? list_interface_addresses() : std::vector{listen_address}) {
    const SocketAddress address = host.with_port(listen_address.port);
    const size_t count = std::ranges::count(addresses, address.is_ipv4(), &SocketAddress::is_ipv4);
    // Only a socket of IPv6 receives both versions.
    if (address != media_address.advertised && !address.is_loopback() &&
        count < kMaxCountPerVersion && (address.is_ipv4() || !listen_address.is_ipv4())) {
      addresses.push_back(address);
    }
  }
  return addresses;
}

}  // namespace listcast::gateway
