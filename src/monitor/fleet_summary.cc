#include "monitor/fleet_summary.h"

#include <cmath>
#include <unordered_map>

#include "cluster/find_node.h"
#include "telemetry/api_format.h"
#include "telemetry/loss_window.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

// Calls visitor(receiving relay, site of the sending relay, link) for every known link.
void visit_links(const Fleet& fleet, const auto& visitor) {
  const std::vector<cluster::RelayNode>& relays = fleet.get_access().config.relays;
  std::unordered_map<std::string_view, const std::string*> sites;
  for (const cluster::RelayNode& relay : relays) sites[relay.name] = &relay.site;
  for (const cluster::RelayNode& relay : relays) {
    for (const InboundLink& link : fleet.get_poller(relay.name).list_links()) {
      const auto site = sites.find(link.neighbor);
      if (site != sites.end()) visitor(relay, *site->second, link);
    }
  }
}

const char* get_state_name(const RelayReport& report) {
  if (report.is_unreachable) return "unreachable";
  if (report.last_answer_at == 0) return "unknown";
  return report.is_draining ? "draining" : "up";
}

json summarize_site_links(const Fleet& fleet) {
  struct Total {
    telemetry::LossCount count;
    size_t link_count = 0;
    size_t down_count = 0;
  };
  std::map<std::pair<std::string_view, std::string_view>, Total> totals;
  visit_links(fleet, [&](const auto& relay, const std::string& from_site, const InboundLink& link) {
    Total& total = totals[{from_site, relay.site}];
    total.count += link.count;
    ++total.link_count;
    total.down_count += link.is_responsive ? 0 : 1;
  });
  json rows = json::array();
  for (const auto& [sites, total] : totals) {
    json row = telemetry::format_loss_count(total.count);
    row.update({{"from_site", sites.first},
                {"to_site", sites.second},
                {"link_count", total.link_count},
                {"down_count", total.down_count}});
    rows.push_back(std::move(row));
  }
  return rows;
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
      const bool is_reachable = !report.is_unreachable;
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
  json::array_t rows;
  visit_links(fleet, [&](const auto& relay, const std::string& site, const InboundLink& link) {
    if (site != from_site || relay.site != to_site) return;
    json row = telemetry::format_loss_count(link.count);
    row.update({{"from", link.neighbor},
                {"to", relay.name},
                {"responsive", link.is_responsive},
                {"rtt_ms", link.rtt_ms}});
    rows.push_back(std::move(row));
  });
  std::ranges::stable_sort(rows, std::greater(), [](const json& row) {
    return std::tuple(row["loss_percent"].get<double>(), !row["responsive"].get<bool>(),
                      row["sent"].get<uint64_t>());
  });
  return {{"links", std::move(rows)}};
}

void write_fleet_metrics(const Fleet& fleet, admin::MetricsWriter& writer) {
  for (const cluster::RelayNode& relay : fleet.get_access().config.relays) {
    writer.add_gauge("listcast_monitor_relay_up", "0 if the relay failed two polls in a row.",
                     !fleet.get_poller(relay.name).get_report().is_unreachable,
                     {{"relay", relay.name}, {"site", relay.site}});
  }
  std::map<admin::Labels, size_t> counts = {{{{"kind", "loss"}, {"hop", "relay"}}, 0}};
  for (const json& verdict : fleet.list_verdicts()) {
    ++counts[{{"kind", verdict.at("kind")}, {"hop", verdict.at("hop").at("type")}}];
  }
  for (const auto& [labels, count] : counts) {
    writer.add_gauge("listcast_monitor_verdicts", "Active verdicts of all relays.", count, labels);
  }
}

}  // namespace listcast::monitor
