// What a core's driver measures.
#pragma once

#include "base/time.h"

namespace listcast::relay {

// How far a core is behind its input. It applies to the datagrams that follow.
struct Backlog {
  // How long the oldest of them has waited.
  Duration age{};
  // The used fraction of the fuller receive buffer.
  double buffer_fill = 0;
};

// Fractions of the last 50 to 100 ms.
struct Load {
  // The busy time of the thread that runs the core.
  double thread_utilization = 0;
  // The larger of the relay's CPU use over all its usable processors and its interface's use.
  double relay_utilization = 0;
};

}  // namespace listcast::relay
