// Views of a Fleet for the HTTP API (docs/monitoring-api.md).
#pragma once

#include "admin/metrics_writer.h"
#include "monitor/fleet.h"
#include "monitor/verdict_list.h"

namespace listcast::monitor {

// Returns every relay's state by site, and the links aggregated per ordered pair of sites.
nlohmann::json summarize_sites(const Fleet& fleet);

// Returns the links from one site to another, the worst first.
nlohmann::json list_site_links(const Fleet& fleet, const std::string& from_site,
                               const std::string& to_site);

// Returns the links from and to one relay, the worst first.
nlohmann::json list_relay_links(const Fleet& fleet, const std::string& relay_name);

// Counts relays and links by state, and verdicts by kind. Lists the relays that run on another
// cluster file.
nlohmann::json count_fleet_states(const Fleet& fleet, const VerdictList& verdicts);

void write_fleet_metrics(const Fleet& fleet, const VerdictList& verdicts,
                         admin::MetricsWriter& writer);

}  // namespace listcast::monitor
