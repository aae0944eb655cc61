#pragma once

#include <span>

#include "lab/network/delay_line.h"

namespace listcast::lab {

// Sends `datagrams` from their descriptors and source IP addresses. Those
// of one path keep their order and leave as UDP GSO trains where their sizes allow. Returns how
// many the kernel refused.
size_t send_as_trains(std::span<Datagram* const> datagrams);

}  // namespace listcast::lab
