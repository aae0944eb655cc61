#include "node/turn_filter/turn_filter.h"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>

namespace listcast::node {
namespace {

struct Filter {
  Filter() {
    const char* path = std::getenv(kPeerDirectoryVariable);
    const char* port = std::getenv(kListenPortVariable);
    if (path == nullptr || port == nullptr) return;
    listen_port = std::strtol(port, nullptr, 10);
    peer_directory = ::open(path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    ::close(::openat(peer_directory, kLoadedMarkerName, O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  }

  bool is_peer(const sockaddr* address, socklen_t length) const {
    std::array<char, INET6_ADDRSTRLEN> host{};
    std::array<char, sizeof("65535")> port{};
    std::array<char, host.size() + port.size()> name{};
    return ::getnameinfo(address, length, host.data(), host.size(), port.data(), port.size(),
                         NI_NUMERICHOST | NI_NUMERICSERV) == 0 &&
           std::snprintf(name.data(), name.size(), "%s %s", host.data(), port.data()) > 0 &&
           ::faccessat(peer_directory, name.data(), F_OK, 0) == 0;
  }

  bool is_listener(int socket) const {
    // Both families have the port at the same offset.
    sockaddr_in6 local{};
    socklen_t length = sizeof(local);
    return ::getsockname(socket, reinterpret_cast<sockaddr*>(&local), &length) == 0 &&
           ntohs(local.sin6_port) == listen_port;
  }

  int peer_directory = -1;
  long listen_port = -1;
};

const Filter kFilter;

}  // namespace
}  // namespace listcast::node

// coturn 4.6 sends every relayed datagram with this function. A refused one counts as sent.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] ssize_t sendto(int socket, const void* buffer,
                                                         size_t size, int flags,
                                                         const sockaddr* address,
                                                         socklen_t length) {
  using listcast::node::kFilter;
  const bool is_ip =
      address != nullptr && (address->sa_family == AF_INET || address->sa_family == AF_INET6);
  if (is_ip && !kFilter.is_peer(address, length) && !kFilter.is_listener(socket))
    return static_cast<ssize_t>(size);
  return ::syscall(SYS_sendto, socket, buffer, size, flags, address, length);
}
