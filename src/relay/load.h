// What a core's driver measures.
#pragma once

#include "base/time.h"

namespace listcast::relay {

// How far a core is behind its input. It applies to the datagrams that follow.
struct Backlog {
  // Above this fill a receive buffer is about to drop datagrams of every sender.
  static constexpr double kCriticalBufferFill = 0.5;

  // How long the oldest of them has waited.
  Duration age{};
  // The used fraction of the fuller receive buffer.
  double buffer_fill = 0;
  // How long sent datagrams wait for the interface. `age` includes it.
  Duration send_delay{};
};

// Packets times receivers, cumulative.
struct WorkCounts {
  // Returns the work that was offered since `earlier`, over the work that was forwarded.
  double compute_demand_ratio(const WorkCounts& earlier) const {
    return static_cast<double>(offered - earlier.offered + 1) /
           static_cast<double>(forwarded - earlier.forwarded + 1);
  }

  uint64_t offered = 0;
  uint64_t forwarded = 0;
};

// Fractions of the last 50 to 100 ms.
struct Load {
  // The CPU time of the thread that runs the core.
  double thread_utilization = 0;
  // The larger of the relay's CPU use over all its usable processors and its interface's use.
  // It is 1 if a thread falls behind for lack of CPU time.
  double relay_utilization = 0;
  // The thread has hardly slept.
  bool is_saturated = false;
  // The use, by any process, of the processors that the relay may run on. 0 without live tracks.
  double host_utilization = 0;
};

}  // namespace listcast::relay
