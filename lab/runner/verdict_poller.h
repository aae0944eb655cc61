#pragma once

#include <thread>

#include "admin/admin_client.h"
#include "lab/layout/participant_addresses.h"
#include "lab/load/event_recorder.h"

namespace listcast::lab {

// Copies the monitor's active verdicts into the history, on its own thread, until it is destroyed.
class VerdictPoller {
 public:
  VerdictPoller(admin::AdminClient monitor, const ParticipantAddresses& addresses,
                const std::filesystem::path& history_directory, TimePoint origin);

 private:
  void poll_monitor();

  admin::AdminClient monitor_;
  const ParticipantAddresses& addresses_;
  EventRecorder events_;
  std::jthread thread_;
};

}  // namespace listcast::lab
