// A `degraded` event has a receiver's own counts, which several relays may pass on.
#pragma once

#include <nlohmann/json_fwd.hpp>

namespace listcast::monitor {

// Whether `event` has a receiver's counts. A relay of release 0.5.0 gives its own estimate instead.
bool is_receiver_report(const nlohmann::json& event);

// Both are of one episode. Gives `event` the later counts, and a hop that only `other` has named.
void merge_receiver_reports(nlohmann::json other, nlohmann::json& event);

bool has_unknown_hop(const nlohmann::json& event);

// Gives `event`, whose hop is unknown, that of one of `verdicts`, which are of its call and period.
// The hop stays unknown if none or several of them could explain the loss.
void name_hop_from_verdicts(const nlohmann::json& verdicts, nlohmann::json& event);

}  // namespace listcast::monitor
