#include "fleet/config_follower.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "cluster/config_error.h"
#include "cluster/find_node.h"
#include "cluster/keys_file.h"
#include "fleet/config_client.h"

namespace listcast::fleet {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kMaxRetryDelay = 30s;
constexpr std::chrono::milliseconds kReloadTimeout = 15s;

// Clients must not use a relay before the other relays know it. A gateway is the client of its
// browsers, and the other clients follow the directory nodes.
Duration get_release_delay(cluster::KeyRole role) {
  if (role == cluster::KeyRole::kDirectory) return 3s;
  return role == cluster::KeyRole::kGateway ? 2s : 0s;
}

}  // namespace

ConfigFollower::ConfigFollower(cluster::ConfigSource& source, std::filesystem::path keys_file,
                               const std::string& node_name)
    : source_(source), keys_file_(std::move(keys_file)) {
  const std::vector<cluster::NodeSummary> nodes = cluster::list_nodes(*source.get_config());
  const cluster::NodeSummary* node = cluster::find_node(nodes, node_name);
  if (node == nullptr)
    throw cluster::ConfigError(fmt::format("the cluster file has no node {:?}", node_name));
  node_ = *node;
}

void ConfigFollower::handle_tick(TimePoint now) {
  if (is_removed_) return;
  if (now >= poll_time_) poll_directory(now);
  while (!downloads_.empty() && now >= downloads_.front().release_time) {
    source_.adopt_config(std::move(downloads_.front().config));
    downloads_.pop_front();
    reload_time_ = now;
    retry_delay_ = kPollInterval;
  }
  if (now < reload_time_) return;
  const auto config = source_.get_config();
  const bool can_drain =
      node_.key_role == cluster::KeyRole::kRelay || node_.key_role == cluster::KeyRole::kGateway;
  if (!can_drain || cluster::find_node(cluster::list_nodes(*config), node_.name) != nullptr)
    return request_reload(now);
  spdlog::warn("revision {} of the cluster file no longer lists {}", config->revision, node_.name);
  is_removed_ = true;
  ::kill(::getpid(), SIGTERM);
}

void ConfigFollower::poll_directory(TimePoint now) {
  const auto running_config = source_.get_config();
  const cluster::ClusterConfig& current =
      downloads_.empty() ? *running_config : downloads_.back().config;
  const std::vector<SocketAddress> nodes = list_config_nodes(current);
  // A random draw could select a dead node any number of times in a row.
  poll_index_ = has_poll_failed_ ? (poll_index_ + 1) % nodes.size()
                                 : random_.draw_below(current.directory.replica_count);
  const SocketAddress& node = nodes[poll_index_];
  poll_time_ = now + kPollInterval;
  has_poll_failed_ = false;
  try {
    if (fetch_stored_revision(node) <= current.revision) return;
    cluster::ClusterConfig config =
        fetch_config(node, &current, cluster::load_cluster_keys(keys_file_));
    if (config.revision > current.revision)
      downloads_.push_back({now + get_release_delay(node_.key_role), std::move(config)});
  } catch (const std::runtime_error& error) {
    has_poll_failed_ = true;
    const auto* http_error = dynamic_cast<const admin::HttpError*>(&error);
    if (http_error != nullptr && http_error->get_status() != 401) return;
    if (std::exchange(logged_refusal_, error.what()) != error.what())
      spdlog::error("cannot follow the directory's cluster file: {}", error.what());
  }
}

// A directory node refuses a step until its replicas have recovered, so refusals are retried too.
void ConfigFollower::request_reload(TimePoint now) {
  reload_time_ = now + retry_delay_;
  retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
  const cluster::ClusterKeys keys = cluster::load_cluster_keys(keys_file_);
  const bool is_gateway = node_.key_role == cluster::KeyRole::kGateway;
  const SocketAddress& address = node_.admin_listen_address;
  for (const std::string& token : is_gateway ? cluster::list_gateway_keys(keys) : keys.admin) {
    try {
      admin::AdminClient{address.get_host(), address.port, token, kReloadTimeout}.request_json(
          admin::Method::kPost, "/v1/reload");
      reload_time_ = kNever;
      return;
    } catch (const admin::HttpError& error) {
      // The node logs its own refusal.
      if (error.get_status() != 401) return;
    }
  }
  spdlog::error("cannot reload revision {}: {} has none of the node's admin tokens",
                source_.get_config()->revision, keys_file_.string());
}

}  // namespace listcast::fleet
