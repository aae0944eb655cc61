// What a node that registers itself knows of its machine.
#pragma once

#include <span>
#include <string>

#include "base/socket_address.h"

namespace listcast::fleet {

// Returns the machine's name without its domain.
std::string get_host_name();

// Returns the local address, with port 0, from which the machine reaches the first of
// `destinations` that has a route. It sends nothing. Throws admin::HttpError without any.
SocketAddress find_source_address(std::span<const SocketAddress> destinations);

// Whether this machine can bind the IP address of `address`.
bool is_local_address(const SocketAddress& address);

// Whether something accepts a TCP connection at `address` within the longest round trip.
bool accepts_connections(const SocketAddress& address);

}  // namespace listcast::fleet
