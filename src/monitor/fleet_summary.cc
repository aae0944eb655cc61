#include "monitor/fleet_summary.h"

#include <cmath>
#include <set>
#include <unordered_map>

#include "cluster/find_node.h"
#include "cluster/reload.h"
#include "telemetry/api_format.h"
#include "telemetry/loss_window.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

const char* get_state_name(const RelayReport& report) {
  if (report.is_unreachable) return "unreachable";
  if (!report.is_current) return "unknown";
  return report.is_draining ? "draining" : "up";
}

struct Link {
  const cluster::RelayNode* from = nullptr;
  const cluster::RelayNode* to = nullptr;
  const InboundLink* report = nullptr;
  // "up", "avoided", "down", or "unknown" if the sending relay does not answer the monitor or may
  // be the cause of the link's silence.
  std::string_view state;
};

// Visits every link into a relay that answers.
void visit_links(const Fleet& fleet, const std::function<void(const Link&)>& visitor) {
  struct Relay {
    const cluster::RelayNode* node = nullptr;
    bool is_answering = false;
    std::vector<InboundLink> links;
  };
  std::unordered_map<std::string_view, Relay> relays;
  std::set<std::pair<std::string_view, std::string_view>> avoided_links;
  for (const cluster::RelayNode& node : fleet.get_access().config.relays) {
    const RelayPoller& poller = fleet.get_poller(node.name);
    const RelayReport report = poller.get_report();
    Relay& relay = relays[node.name] = {&node, report.is_current && !report.is_unreachable};
    if (relay.is_answering) relay.links = poller.list_links();
    for (const InboundLink& link : relay.links) {
      if (link.is_outbound_avoided) avoided_links.emplace(node.name, link.neighbor);
    }
  }
  const auto dead_links = fleet.list_dead_links();
  for (const cluster::RelayNode& node : fleet.get_access().config.relays) {
    for (const InboundLink& link : relays.at(node.name).links) {
      const auto sender = relays.find(link.neighbor);
      if (sender == relays.end()) continue;
      std::string_view state = link.is_responsive ? "up" : "down";
      const bool is_undecided = !link.is_responsive && fleet.get_access().config.relay.telemetry &&
                                !dead_links.contains({link.neighbor, node.name}) &&
                                !dead_links.contains({node.name, link.neighbor});
      if (!sender->second.is_answering || is_undecided) {
        state = "unknown";
      } else if (link.is_responsive && avoided_links.contains({link.neighbor, node.name})) {
        state = "avoided";
      }
      visitor({sender->second.node, &node, &link, state});
    }
  }
}

json summarize_site_links(const Fleet& fleet) {
  struct Total {
    telemetry::LossCount count;
    size_t link_count = 0;
    std::map<std::string_view, size_t> state_counts;
  };
  std::map<std::pair<std::string_view, std::string_view>, Total> totals;
  visit_links(fleet, [&](const Link& link) {
    Total& total = totals[{link.from->site, link.to->site}];
    // A silent link shows no gaps.
    if (link.report->is_responsive) total.count += link.report->count;
    ++total.link_count;
    ++total.state_counts[link.state];
  });
  json rows = json::array();
  for (auto& [sites, total] : totals) {
    json row = telemetry::format_loss_count(total.count);
    row.update({{"from_site", sites.first},
                {"to_site", sites.second},
                {"link_count", total.link_count},
                {"down_count", total.state_counts["down"]},
                {"avoided_count", total.state_counts["avoided"]},
                {"unknown_count", total.state_counts["unknown"]}});
    rows.push_back(std::move(row));
  }
  return rows;
}

json list_links(const Fleet& fleet, const std::function<bool(const Link&)>& is_selected) {
  json::array_t rows;
  visit_links(fleet, [&](const Link& link) {
    if (!is_selected(link)) return;
    json row = telemetry::format_loss_count(link.report->count);
    row.update({{"from", link.from->name},
                {"to", link.to->name},
                {"state", link.state},
                {"responsive", link.report->is_responsive},
                {"rtt_ms", link.report->rtt_ms}});
    rows.push_back(std::move(row));
  });
  std::ranges::stable_sort(rows, std::greater(), [](const json& row) {
    return std::tuple(row["responsive"] == false, row["loss_percent"].get<double>(),
                      row["state"] != "up");
  });
  return {{"links", std::move(rows)}};
}

}  // namespace

json summarize_sites(const Fleet& fleet) {
  const cluster::ClusterConfig& config = fleet.get_access().config;
  json sites = json::array();
  for (const cluster::Site& site : config.sites) {
    json relays = json::array();
    for (const cluster::RelayNode& relay : config.relays) {
      if (relay.site != site.name) continue;
      const RelayReport report = fleet.get_poller(relay.name).get_report();
      const bool is_reachable = report.is_current && !report.is_unreachable;
      relays.push_back(
          {{"name", relay.name},
           {"state", get_state_name(report)},
           {"attachment_count", is_reachable ? report.attachment_count : 0},
           {"packets_per_s", is_reachable ? std::lround(report.packets_per_second) : 0}});
    }
    sites.push_back({{"name", site.name}, {"region", site.region}, {"relays", std::move(relays)}});
  }
  return {{"cluster", config.name},
          {"window_s", telemetry::kWindowSeconds},
          {"sites", std::move(sites)},
          {"site_links", summarize_site_links(fleet)}};
}

json list_site_links(const Fleet& fleet, const std::string& from_site, const std::string& to_site) {
  for (const std::string& site : {from_site, to_site}) {
    if (cluster::find_node(fleet.get_access().config.sites, site) == nullptr) {
      throw admin::HttpError(404, "the cluster has no site '" + site + "'");
    }
  }
  return list_links(fleet, [&](const Link& link) {
    return link.from->site == from_site && link.to->site == to_site;
  });
}

json list_relay_links(const Fleet& fleet, const std::string& relay_name) {
  return list_links(fleet, [&](const Link& link) {
    return link.from->name == relay_name || link.to->name == relay_name;
  });
}

json count_fleet_states(const Fleet& fleet, const VerdictList& verdicts) {
  const std::string fingerprint = cluster::compute_fingerprint(fleet.get_access().config);
  std::map<std::string, size_t> relay_counts;
  std::vector<std::string> stale_relays;
  for (const cluster::RelayNode& relay : fleet.get_access().config.relays) {
    const RelayReport report = fleet.get_poller(relay.name).get_report();
    ++relay_counts[get_state_name(report)];
    if (report.is_current && report.cluster_fingerprint != fingerprint) {
      stale_relays.push_back(relay.name);
    }
  }
  std::map<std::string_view, size_t> link_counts;
  visit_links(fleet, [&](const Link& link) { ++link_counts[link.state]; });
  std::map<std::string, size_t> verdict_counts;
  size_t home_link_verdict_count = fleet.count_omitted_verdicts();
  for (const VerdictList::Row& verdict : verdicts.rows) {
    ++(verdict.is_home_link ? home_link_verdict_count : verdict_counts[verdict.kind]);
  }
  return {{"relay_counts", relay_counts},
          {"stale_relays", stale_relays},
          {"link_counts", link_counts},
          {"verdict_counts", verdict_counts},
          {"home_link_verdict_count", home_link_verdict_count}};
}

void write_fleet_metrics(const Fleet& fleet, const VerdictList& verdicts,
                         admin::MetricsWriter& writer) {
  for (const cluster::RelayNode& relay : fleet.get_access().config.relays) {
    writer.add_gauge("listcast_monitor_relay_up", "0 if the relay failed two polls in a row.",
                     !fleet.get_poller(relay.name).get_report().is_unreachable,
                     {{"relay", relay.name}, {"site", relay.site}});
  }
  std::map<admin::Labels, size_t> counts = {{{{"kind", "loss"}, {"hop", "relay"}}, 0}};
  for (const VerdictList::Row& verdict : verdicts.rows) {
    ++counts[{{"kind", verdict.kind}, {"hop", verdict.hop_type}}];
  }
  for (const auto& [labels, count] : counts) {
    writer.add_gauge("listcast_monitor_verdicts", "Active verdicts of all relays.", count, labels);
  }
}

}  // namespace listcast::monitor
