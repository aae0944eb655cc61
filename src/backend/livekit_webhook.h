#pragma once

#include <map>

#include "directory/replica.h"

namespace listcast::backend {

// An event does not store its room and participant, so a repetition reuses the first attempt's
// body.
class LiveKitWebhookFormatter {
 public:
  // Returns the bodies of LiveKit's webhook requests for `batch`, in order.
  std::vector<std::string> format_events(const directory::EventBatch& batch);
  // The receiver has accepted `batch`.
  void release_events(const directory::EventBatch& batch);

 private:
  // By the id in the body.
  std::map<std::string, std::string> pending_bodies_;
};

}  // namespace listcast::backend
