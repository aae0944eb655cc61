#pragma once

#include <atomic>

#include "lab/layout/participant_addresses.h"
#include "lab/load/event_recorder.h"
#include "lab/network/platform.h"
#include "lab/nodes/cluster.h"

namespace listcast::lab {

history::Hop to_hop(const telemetry::PublishedHop& hop, const ParticipantAddresses& addresses);

// Copies the active verdicts into the history, in a loop of its own.
class VerdictPoller {
 public:
  VerdictPoller(Platform& platform, const Cluster& cluster, const ParticipantAddresses& addresses,
                const std::filesystem::path& history_directory, TimePoint origin);
  ~VerdictPoller() { stop_polling(); }

  void stop_polling();

 private:
  void poll_verdicts();

  const Platform& platform_;
  const Cluster& cluster_;
  const ParticipantAddresses& addresses_;
  EventRecorder events_;
  std::atomic<bool> is_stopped_ = false;
  std::jthread thread_;
};

}  // namespace listcast::lab
