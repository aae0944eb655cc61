#include "cli/directory_nodes.h"

#include <fmt/format.h>

#include <thread>

#include "admin/sealed_exchange.h"
#include "admin/visit_concurrently.h"
#include "cli/node_requests.h"
#include "cluster/config_error.h"
#include "cluster/key_roles.h"
#include "cluster/reload.h"
#include "cluster/unused_keys.h"
#include "io/clock.h"
#include "monitor/shard_health.h"

namespace listcast::cli {
namespace {

constexpr Duration kPollInterval = 20ms;
// Longer than a replica takes to give up on a majority, or a slow disk to sync a shard.
constexpr std::chrono::milliseconds kRequestTimeout = 10s;

void send_signed_request(const cluster::NodeSummary& node, const cluster::ClusterKeys& keys,
                         const std::function<void(const admin::AdminClient&)>& send_request) {
  try {
    monitor::send_node_request(node, keys, [&](admin::AdminClient client) {
      client.timeout = kRequestTimeout;
      send_request(client);
      return nlohmann::json();
    });
  } catch (const admin::HttpError& error) {
    throw admin::HttpError(error.get_status(), fmt::format("{}: {}", node.name, error.what()),
                           error.get_code());
  }
}

}  // namespace

DirectoryNodes::DirectoryNodes(cluster::ClusterConfig config, cluster::ClusterKeys keys)
    : config_(std::move(config)),
      files_{cluster::compute_fingerprint(config_), std::move(keys)},
      nodes_(list_nodes(config_)) {
  cluster::require_keys(files_.keys, cluster::KeyRole::kMonitor);
  nodes_.resize(get_count());
  peer_keys_.admin = cluster::list_peer_tokens(files_.keys);
}

bool DirectoryNodes::initialize_disk(size_t node_index, const std::string& unused_key_proof) const {
  nlohmann::json answer;
  send_signed_request(nodes_[node_index], files_.keys, [&](const admin::AdminClient& client) {
    answer = client.request_json(admin::Method::kPost, "/v1/initialize",
                                 {{cluster::kUnusedKeyParameter, unused_key_proof}});
  });
  return answer.value("revokes_tokens", false);
}

void DirectoryNodes::require_link_key() {
  has_sealed_reports_ = true;
  if (!peer_keys_.admin.empty()) return;
  throw cluster::ConfigError(
      "the keys file has no [[directory_link]] key, which a backup or restore needs; use the whole "
      "keys.toml or a directory node's");
}

std::string DirectoryNodes::send_request(size_t node_index, const std::string& path,
                                         admin::QueryParameters query,
                                         const std::string& body) const {
  std::string response_body;
  send_signed_request(nodes_[node_index], peer_keys_, [&](const admin::AdminClient& client) {
    const admin::SealedExchange exchange(client.token, get_name(node_index), query);
    const admin::HttpResponse response =
        client.send_request(admin::Method::kPost, path, query, exchange.seal_request(body));
    if (response.status == 404)
      throw admin::HttpError(503, "its release cannot encrypt a backup; upgrade it first");
    admin::check_status(response);
    response_body = exchange.open_response(response.body);
  });
  return response_body;
}

directory::ShardSnapshot DirectoryNodes::fetch_shard(
    size_t node_index, uint32_t shard_index, bool includes_values,
    const std::function<void(const directory::proto::RegisterPage&)>& check_page) const {
  directory::ShardSnapshot snapshot;
  bool has_page = false;
  admin::QueryParameters query = {{"values", includes_values ? "1" : "0"}};
  for (directory::proto::RegisterPage page; !page.is_last();) {
    if (!page.ParseFromString(
            send_request(node_index, fmt::format("/v2/shards/{}/registers", shard_index), query)) ||
        (!page.is_last() && page.registers().entries().empty())) {
      throw std::runtime_error(fmt::format("{} sent a malformed page", get_name(node_index)));
    }
    if (check_page) check_page(page);
    directory::ShardContent content = decode_response(page.registers(), includes_values);
    if (!page.is_last()) query["after"] = content.values.rbegin()->first;
    snapshot.content.values.merge(content.values);
    // A purge rewrites the live values first, so a later page's floor would void earlier pages.
    if (!std::exchange(has_page, true)) snapshot.content.purge_floor = content.purge_floor;
    snapshot.content.min_issue_time_ms = content.min_issue_time_ms;
    snapshot.is_intact = page.is_intact();
    snapshot.timeline_ids.assign(page.timeline_ids().begin(), page.timeline_ids().end());
  }
  return snapshot;
}

std::vector<monitor::NodeReport> DirectoryNodes::inspect_nodes() const {
  std::vector<monitor::NodeReport> reports = cli::inspect_nodes(nodes_, files_);
  admin::visit_concurrently(has_sealed_reports_ ? reports.size() : 0, [&](size_t index) {
    if (reports[index].status.is_null()) return;
    try {
      reports[index].status = nlohmann::json::parse(send_request(index, "/v2/status"));
    } catch (const admin::HttpError& error) {
      reports[index] = {error.get_status() == 401 ? "unauthorized" : "unreachable", error.what()};
    }
  });
  return reports;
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

std::vector<uint32_t> DirectoryNodes::list_unavailable_shards(
    const std::vector<monitor::NodeReport>& reports) const {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < config_.directory.shard_count; ++index) {
    if (list_serving_nodes(reports, index).size() < get_quorum_size()) indexes.push_back(index);
  }
  return indexes;
}

std::string DirectoryNodes::describe_failure(size_t node_index,
                                             const monitor::NodeReport& report) const {
  if (!report.status.is_null() && !report.status.contains("disk"))
    return get_name(node_index) + " runs a release before 0.6.0";
  return fmt::format("{} is {}: {}", get_name(node_index), report.state, report.detail);
}

void DirectoryNodes::require_disk_reports(const std::vector<monitor::NodeReport>& reports) const {
  for (size_t index = 0; index < reports.size(); ++index) {
    const monitor::NodeReport& report = reports[index];
    if (has_disk_report(report)) continue;
    throw CommandError(
        report.state == "unauthorized" ? ExitCode::kUnauthorized : ExitCode::kUnavailable,
        "every directory node must run, and " + describe_failure(index, report));
  }
}

bool has_disk_report(const monitor::NodeReport& report) {
  return report.status.contains("disk") && !report.status.at("disk").is_null();
}

bool is_ready(const monitor::NodeReport& report) {
  return !report.status.is_null() && report.status.at("ready");
}

std::optional<uint64_t> get_directory_id(const monitor::NodeReport& report) {
  const nlohmann::json& id = report.status.at("disk").at("directory_id");
  if (id.is_null()) return std::nullopt;
  return std::stoull(id.get<std::string>(), nullptr, 16);
}

std::vector<size_t> list_serving_nodes(const std::vector<monitor::NodeReport>& reports,
                                       uint32_t shard_index) {
  std::vector<size_t> node_indexes;
  for (size_t index = 0; index < reports.size(); ++index) {
    if (has_disk_report(reports[index]) && monitor::is_shard_available(reports[index], shard_index))
      node_indexes.push_back(index);
  }
  return node_indexes;
}

directory::ShardContent decode_response(const directory::proto::RegisterList& list,
                                        bool needs_values) {
  std::optional<directory::ShardContent> content = directory::decode_registers(list, needs_values);
  if (!content) throw std::runtime_error("a directory node sent a malformed register");
  return std::move(*content);
}

}  // namespace listcast::cli
