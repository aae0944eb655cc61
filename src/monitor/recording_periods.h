// The periods in which a monitor has polled the nodes and stored their events.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "monitor/link_log.h"

namespace listcast::monitor {

// The `incomplete_reason` of a response with gaps and without events.
inline constexpr auto kRecordingGapReason = "a part of the period was not recorded";

// Returns {started_at, ended_at} for each time between the first of `periods` and `now` that none
// of them covers, and that overlaps `range`. `periods` may be of several monitors.
nlohmann::json list_recording_gaps(std::vector<Period> periods, double now, const Period& range);

}  // namespace listcast::monitor
