#pragma once

#include "telemetry/snapshot.h"

namespace listcast::telemetry {

// Keeps every verdict on a relay or a relay link, and the `limit` worst home-link verdicts,
// degradations and failovers each. Returns the number of removed verdicts.
size_t limit_episodes(size_t limit, Snapshot& snapshot);

}  // namespace listcast::telemetry
