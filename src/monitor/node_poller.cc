#include "monitor/node_poller.h"

#include "cluster/reload.h"
#include "io/clock.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

// Spans a poll interval and a request that times out.
constexpr Duration kReportLifetime = 5s;

}  // namespace

NodePoller::NodePoller(cluster::ClusterConfig config, const cluster::ClusterKeys& keys,
                       Duration poll_interval, const NodePoller* previous)
    : config_(std::move(config)),
      files_{cluster::compute_fingerprint(config_), keys},
      nodes_(list_nodes(config_)) {
  std::erase_if(nodes_, [](const cluster::NodeSummary& node) {
    return node.kind != "directory" && node.kind != "gateway";
  });
  reports_.resize(nodes_.size());
  for (size_t index = 0; previous != nullptr && index < nodes_.size(); ++index) {
    const auto node =
        std::ranges::find(previous->nodes_, nodes_[index].name, &cluster::NodeSummary::name);
    if (node == previous->nodes_.end() || node->kind != nodes_[index].kind) continue;
    const std::lock_guard lock(previous->mutex_);
    reports_[index] = previous->reports_[node - previous->nodes_.begin()];
  }
  for (size_t index = 0; index < nodes_.size(); ++index) {
    tasks_.emplace_back(poll_interval * index / nodes_.size(), poll_interval,
                        [this, index] { poll_node(index); });
  }
}

NodePoller::~NodePoller() {
  for (admin::PeriodicTask& task : tasks_) task.request_stop();
}

void NodePoller::poll_node(size_t index) {
  NodeReport report;
  try {
    report = inspect_node(nodes_[index], files_);
  } catch (const std::exception& error) {
    report = {"unreachable", error.what()};
  }
  const std::lock_guard lock(mutex_);
  reports_[index] = {io::read_clock(), std::move(report)};
}

std::vector<NodeReport> NodePoller::list_reports() const {
  std::vector<NodeReport> reports;
  reports.reserve(nodes_.size());
  const std::lock_guard lock(mutex_);
  for (const auto& [time, report] : reports_) {
    reports.push_back(io::read_clock() - time <= kReportLifetime ? report : NodeReport());
  }
  return reports;
}

ShardHealth NodePoller::assess_directory(const std::vector<NodeReport>& reports,
                                         const Fleet& fleet) const {
  return assess_shards(config_, std::span(reports).first(config_.directories.size()),
                       fleet.has_path_fault(), fleet.may_be_cut_off());
}

json NodePoller::summarize_health(const Fleet& fleet) const {
  const std::vector<NodeReport> reports = list_reports();
  json nodes = json::array();
  for (size_t index = 0; index < nodes_.size(); ++index) {
    nodes.push_back({{"name", nodes_[index].name},
                     {"kind", nodes_[index].kind},
                     {"site", nodes_[index].site},
                     {"state", reports[index].state},
                     {"detail", reports[index].detail}});
  }
  return {{"nodes", std::move(nodes)}, {"shards", assess_directory(reports, fleet)}};
}

std::vector<SiteCapacity> NodePoller::assess_capacity(const Fleet& fleet) const {
  std::vector<NodeLoad> loads;
  for (const cluster::RelayNode& relay : fleet.get_access().config.relays) {
    const RelayReport report = fleet.get_poller(relay.name).get_report();
    if (report.load && report.is_current && !report.is_unreachable) loads.push_back(*report.load);
  }
  for (const NodeReport& report : list_reports()) {
    if (const std::optional<NodeLoad> load = read_node_load(report.status)) loads.push_back(*load);
  }
  return monitor::assess_capacity(config_, loads);
}

void NodePoller::write_metrics(const Fleet& fleet, admin::MetricsWriter& writer) const {
  for (const SiteCapacity& capacity : assess_capacity(fleet)) {
    const admin::Labels labels{{"site", capacity.site}, {"kind", capacity.kind}};
    if (const std::optional<double> ratio = capacity.get_utilization()) {
      writer.add_gauge("listcast_monitor_site_utilization_ratio",
                       "The used share of the cores of a site's relays or gateways.", *ratio,
                       labels);
    }
    writer.add_gauge("listcast_monitor_site_utilization_after_machine_loss_ratio",
                     "The used share without the site's largest machine, or +Inf if none remains.",
                     capacity.get_utilization_after_machine_loss().value_or(
                         std::numeric_limits<double>::infinity()),
                     labels);
  }
  const ShardHealth health = assess_directory(fleet);
  for (const cluster::DirectoryNode& node : config_.directories) {
    const auto entry = std::ranges::find(health.blockers, node.name, &ShardBlocker::node);
    if (entry == health.blockers.end() && health.unknown_count + health.blocked_count > 0) continue;
    const ShardBlocker blocker = entry == health.blockers.end() ? ShardBlocker() : *entry;
    writer.add_gauge("listcast_monitor_blocked_shards",
                     "Shards that refuse joins until this directory node works.",
                     blocker.shard_count,
                     {{"node", node.name}, {"cause", blocker.cause}, {"action", blocker.action}});
  }
}

}  // namespace listcast::monitor
