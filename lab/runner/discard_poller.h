#pragma once

#include <atomic>

#include "lab/load/event_recorder.h"
#include "lab/network/platform.h"
#include "lab/nodes/cluster.h"

namespace listcast::lab {

// Records the packets that this machine's relays count as shed or expired. Replays through another
// relay can hide those drops from every flow. It has a loop of its own, because a relay with a
// capped CPU answers late.
class DiscardPoller {
 public:
  DiscardPoller(Platform& platform, const ClusterLayout& layout, const Cluster& cluster,
                const std::filesystem::path& history_directory, const std::string& machine_name,
                TimePoint origin);
  ~DiscardPoller() { stop_polling(); }

  void stop_polling();

 private:
  struct Reading {
    TimePoint request_time;
    uint64_t discard_count = 0;
  };

  void poll_relay(EndpointIndex relay);

  const Platform& platform_;
  const ClusterLayout& layout_;
  const Cluster& cluster_;
  EventRecorder events_;
  // By relay.
  std::vector<std::optional<Reading>> readings_;
  std::atomic<bool> is_stopped_ = false;
  std::jthread thread_;
};

}  // namespace listcast::lab
