#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "monitor/link_log.h"

namespace listcast::monitor {

// The caller may add to a page how many seconds its monitor's clock is ahead of the caller's.
inline constexpr auto kClockOffsetField = "clock_offset_s";
// For each node that a page's monitor polls, the first and last time of its uninterrupted answers.
inline constexpr auto kAnswerPeriodsField = "answer_periods";
// With `periods=1`, a page has no `gaps`, but the start and end of each of its monitor's recording
// periods. It also has the `status` and `error` of an unknown name, in place of that error.
inline constexpr auto kRecordingPeriodsField = "recording_periods";
inline constexpr auto kNameErrorField = "name_error";

// Returns the recording periods of all `pages` on the caller's clock.
std::vector<Period> list_recording_periods(const std::vector<nlohmann::json>& pages);

// Merges several monitors' responses to one GET /v1/history. A monitor that was down, paused or cut
// off lacks the events of the nodes that have restarted since, and cannot know that. The result is
// the first page without an `incomplete_reason`, or else the first, with the others' further or
// more complete events. It has any page's `next_cursor` and, without events, any page's
// `incomplete_reason`. It has no outage of a node that answered another monitor throughout, and
// marks that node's failovers as refuted. It has a `name_error` only if every page has one. `pages`
// is not empty.
nlohmann::json merge_history_pages(std::vector<nlohmann::json> pages);

}  // namespace listcast::monitor
