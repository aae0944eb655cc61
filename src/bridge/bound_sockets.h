#pragma once

#include <cstdint>
#include <map>

namespace listcast::bridge {

// The inode of the newest socket, by port.
using BoundSockets = std::map<uint16_t, uint64_t>;

// Lists the UDP sockets of this network namespace. A plain RTP player announces itself only by
// binding its port, and a trial bind could make its own fail.
BoundSockets read_bound_sockets();

}  // namespace listcast::bridge
