#include "cli/directory_nodes.h"

#include <fmt/format.h>

#include <thread>

#include "cli/node_requests.h"
#include "cluster/key_roles.h"
#include "cluster/reload.h"
#include "io/clock.h"

namespace listcast::cli {
namespace {

constexpr Duration kPollInterval = 20ms;
// Longer than a replica takes to give up on a majority, or a slow disk to sync a shard.
constexpr std::chrono::milliseconds kRequestTimeout = 10s;

}  // namespace

DirectoryNodes::DirectoryNodes(cluster::ClusterConfig config, cluster::ClusterKeys keys)
    : config_(std::move(config)),
      files_{cluster::compute_fingerprint(config_), std::move(keys)},
      nodes_(list_nodes(config_)) {
  cluster::require_keys(files_.keys, cluster::KeyRole::kMonitor);
  nodes_.resize(get_count());
}

std::string DirectoryNodes::send_request(size_t node_index, admin::Method method,
                                         const std::string& path,
                                         const admin::QueryParameters& query,
                                         const std::string& body) const {
  admin::HttpResponse response;
  try {
    monitor::send_node_request(nodes_[node_index], files_.keys, [&](admin::AdminClient client) {
      client.timeout = kRequestTimeout;
      response = client.send_request(method, path, query, body);
      admin::check_status(response);
      return nlohmann::json();
    });
  } catch (const admin::HttpError& error) {
    throw admin::HttpError(error.get_status(),
                           fmt::format("{}: {}", get_name(node_index), error.what()),
                           error.get_code());
  }
  return std::move(response.body);
}

std::vector<monitor::NodeReport> DirectoryNodes::inspect_nodes() const {
  return cli::inspect_nodes(nodes_, files_);
}

std::vector<monitor::NodeReport> DirectoryNodes::wait_for_reports(
    const std::function<bool(const std::vector<monitor::NodeReport>&)>& is_done,
    Duration timeout) const {
  const TimePoint deadline = io::read_clock() + timeout;
  while (true) {
    std::vector<monitor::NodeReport> reports = inspect_nodes();
    if (is_done(reports) || io::read_clock() >= deadline ||
        std::ranges::count(reports, "unauthorized", &monitor::NodeReport::state) > 0) {
      return reports;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

void DirectoryNodes::require_disk_reports(const std::vector<monitor::NodeReport>& reports) const {
  for (size_t index = 0; index < reports.size(); ++index) {
    const monitor::NodeReport& report = reports[index];
    if (has_disk_report(report)) continue;
    const bool is_outdated = !report.status.is_null() && !report.status.contains("disk");
    throw CommandError(
        report.state == "unauthorized" ? ExitCode::kUnauthorized : ExitCode::kUnavailable,
        fmt::format("every directory node must run, and {} {}", get_name(index),
                    is_outdated ? "runs a release before 0.6.0"
                                : fmt::format("is {}: {}", report.state, report.detail)));
  }
}

bool has_disk_report(const monitor::NodeReport& report) {
  return report.status.contains("disk") && !report.status.at("disk").is_null();
}

}  // namespace listcast::cli
