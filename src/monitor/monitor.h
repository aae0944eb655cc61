#pragma once

#include <memory>

#include "admin/admin_server.h"
#include "admin/periodic_task.h"
#include "cluster/cluster_config.h"
#include "cluster/cluster_keys.h"
#include "monitor/cached_value.h"
#include "monitor/call_resolver.h"
#include "monitor/capacity_history.h"
#include "monitor/directory_outage_log.h"
#include "monitor/history_store.h"
#include "monitor/verdict_list.h"

namespace listcast::monitor {

class Fleet;
class NodePoller;

struct MonitorOptions {
  std::string name;
  SocketAddress listen_address;
  std::filesystem::path data_directory;
  Retention retention;
  // Adds up to this much to the time to attribute loss.
  Duration poll_interval = 1s;
};

// Polls all nodes, keeps the relays' events on disk, and serves the JSON API and the dashboard.
// Monitors are independent of each other, and no call depends on one.
class Monitor {
 public:
  // `keys.admin` is not empty. Throws if the address cannot be opened.
  Monitor(const MonitorOptions& options, cluster::ClusterConfig config,
          const cluster::ClusterKeys& keys);
  ~Monitor();

  // Throws cluster::ConfigError, and changes nothing, if a running cluster cannot make this change.
  void reload_cluster(cluster::ClusterConfig config, const cluster::ClusterKeys& keys);
  // See AdminServer::run_reload.
  void run_reload(const std::function<void()>& reload) { server_.run_reload(reload); }
  uint16_t get_port() const { return server_.get_port(); }

 private:
  void add_routes();
  nlohmann::json get_status(const admin::HttpRequest& request) const;
  VerdictList compute_verdicts() const;
  nlohmann::json compute_health();
  admin::HttpResponse list_verdicts(const admin::HttpRequest& request);
  nlohmann::json list_history(const admin::HttpRequest& request) const;
  // Throws admin::HttpError unless the history or the directory knows the call.
  void check_call_name(const std::string& name) const;
  nlohmann::json get_relay_status(const admin::HttpRequest& request) const;
  void write_metrics(admin::MetricsWriter& writer);
  nlohmann::json get_capacity(const admin::HttpRequest& request) const;
  void sample_capacity();
  void store_events();
  void resolve_calls();
  std::shared_ptr<Fleet> get_fleet() const;
  std::shared_ptr<NodePoller> get_nodes() const;

  std::string name_;
  Duration poll_interval_;
  HistoryStore history_;
  CallResolver resolver_;
  DirectoryOutageLog directory_outages_;  // Only store_events uses it.
  mutable std::mutex mutex_;              // Guards fleet_, nodes_ and keys_fingerprint_
  std::shared_ptr<Fleet> fleet_;
  std::shared_ptr<NodePoller> nodes_;
  std::string keys_fingerprint_;
  const std::filesystem::path capacity_file_;
  CapacityHistory capacity_history_;
  // Only sample_capacity uses it. Absent until the file is loaded.
  std::optional<TimePoint> capacity_save_time_;
  CachedValue<VerdictList> verdicts_;
  CachedValue<nlohmann::json> health_;
  CachedValue<nlohmann::json> sites_;
  admin::PeriodicTask capacity_task_;
  admin::PeriodicTask store_task_;
  admin::PeriodicTask resolve_task_;
  admin::AdminServer server_;
};

}  // namespace listcast::monitor
