#include "bridge/port_allocator.h"

#include <fmt/format.h>

#include <optional>

namespace listcast::bridge {
namespace {

// Returns nothing if the port is in use.
std::optional<io::FileDescriptor> try_bind(const SocketAddress& address, int type) {
  const int family = address.is_ipv4() ? AF_INET : AF_INET6;
  io::FileDescriptor descriptor(
      io::check_system_call(socket(family, type | SOCK_CLOEXEC, 0), "socket"));
  sockaddr_storage native;
  const socklen_t size = io::to_native_address(address, family, native);
  const int result = bind(descriptor.get(), reinterpret_cast<sockaddr*>(&native), size);
  if (result < 0 && errno == EADDRINUSE) return std::nullopt;
  io::check_system_call(result, "bind " + address.to_string());
  return descriptor;
}

}  // namespace

PortReservation PortAllocator::reserve_ports() {
  const int port_count = std::min<int>(kPortCount, 65536 - first_address_.port);
  for (int attempt = 0; attempt < port_count / 2; ++attempt) {
    const SocketAddress address = first_address_.with_port(first_address_.port + next_offset_);
    next_offset_ = (next_offset_ + 2) % port_count;
    std::optional<io::FileDescriptor> lock = try_bind(address, SOCK_STREAM);
    if (lock && try_bind(address, SOCK_DGRAM) &&
        try_bind(address.with_port(address.port + 1), SOCK_DGRAM)) {
      return {address, *std::move(lock)};
    }
  }
  throw std::runtime_error(fmt::format("no pair of the {} ports from {} is free", port_count,
                                       first_address_.to_string()));
}

}  // namespace listcast::bridge
