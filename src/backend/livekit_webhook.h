#pragma once

#include "directory/replica.h"

namespace listcast::backend {

// Returns the bodies of LiveKit's webhook requests for `batch`, in order.
std::vector<std::string> format_livekit_events(const directory::EventBatch& batch);

}  // namespace listcast::backend
