#pragma once

#include <span>

#include "lab/network/delay_line.h"
#include "lab/network/emulator_statistics.h"

namespace listcast::lab {

// Sends `datagrams` from their descriptors and source IP addresses. Those
// of one path keep their order and leave as UDP GSO batches where their sizes allow. Counts them,
// their lateness and those that the kernel refused in `statistics`.
void send_as_batches(std::span<Datagram* const> datagrams, EmulatorStatistics& statistics);

}  // namespace listcast::lab
