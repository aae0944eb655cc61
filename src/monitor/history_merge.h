#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

namespace listcast::monitor {

// The caller may add to a page how many seconds its monitor's clock is ahead of the caller's.
inline constexpr auto kClockOffsetField = "clock_offset_s";
// For each node that a page's monitor polls, the first and last time of its uninterrupted answers.
inline constexpr auto kAnswerPeriodsField = "answer_periods";

// Merges several monitors' responses to one GET /v1/history. A monitor that was down, paused or cut
// off lacks the events of the nodes that have restarted since, and cannot know that. The result is
// the first page without an `incomplete_reason`, or else the first, with the others' further or
// more complete events. It has any page's `next_cursor` and, without events, any page's
// `incomplete_reason`. It has no outage of a node that answered another monitor throughout. `pages`
// is not empty.
nlohmann::json merge_history_pages(std::vector<nlohmann::json> pages);

}  // namespace listcast::monitor
