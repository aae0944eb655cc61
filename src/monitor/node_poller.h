#pragma once

#include <list>
#include <mutex>
#include <vector>

#include "admin/metrics_writer.h"
#include "admin/periodic_task.h"
#include "monitor/fleet.h"
#include "monitor/node_report.h"
#include "monitor/shard_health.h"

namespace listcast::monitor {

// The current state of the directory nodes and gateways of one cluster file. Each is polled by its
// own thread. Thread-safe.
class NodePoller {
 public:
  // The reports of `previous`, the poller before a reload, hold until each node's first poll.
  NodePoller(cluster::ClusterConfig config, const cluster::ClusterKeys& keys,
             Duration poll_interval, const NodePoller* previous = nullptr);
  ~NodePoller();

  // Returns `nodes` and `shards` of GET /v1/health. `fleet` shows how far failed polls are
  // evidence.
  nlohmann::json summarize_health(const Fleet& fleet) const;
  ShardHealth assess_directory(const Fleet& fleet) const {
    return assess_directory(list_reports(), fleet);
  }
  // Of the gateways, and of the relays of `fleet`.
  std::vector<SiteCapacity> assess_capacity(const Fleet& fleet) const;
  void write_metrics(const Fleet& fleet, admin::MetricsWriter& writer) const;

 private:
  void poll_node(size_t index);
  // In the order of nodes_, so the directory nodes come first.
  std::vector<NodeReport> list_reports() const;
  ShardHealth assess_directory(const std::vector<NodeReport>& reports, const Fleet& fleet) const;

  cluster::ClusterConfig config_;
  LocalFiles files_;
  std::vector<cluster::NodeSummary> nodes_;
  mutable std::mutex mutex_;  // Guards reports_
  std::vector<std::pair<TimePoint, NodeReport>> reports_;
  std::list<admin::PeriodicTask> tasks_;
};

}  // namespace listcast::monitor
