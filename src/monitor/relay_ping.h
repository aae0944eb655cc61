#pragma once

#include "base/socket_address.h"

namespace listcast::monitor {

// Returns whether a relay answers at its UDP `address` within half a second. That shows a running
// process whose admin port is filtered.
bool ping_relay(const SocketAddress& address);

}  // namespace listcast::monitor
