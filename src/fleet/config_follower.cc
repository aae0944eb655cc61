#include "fleet/config_follower.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "cluster/config_error.h"
#include "cluster/directory_step.h"
#include "cluster/find_node.h"
#include "cluster/keys_file.h"
#include "cluster/merge.h"
#include "fleet/config_client.h"
#include "fleet/node_start.h"

namespace listcast::fleet {
namespace {

using cluster::ClusterConfig;
using cluster::FilePointer;
using cluster::get_placement_number;

constexpr Duration kPollInterval = 1s;
constexpr Duration kSubmissionInterval = 3s;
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
                               const std::string& node_name, bool is_registered)
    : source_(source),
      keys_file_(std::move(keys_file)),
      is_registered_(is_registered),
      latest_file_(source.get_state().files.followed) {
  const std::vector<cluster::NodeSummary> nodes = cluster::list_nodes(source.load_config());
  const cluster::NodeSummary* node = cluster::find_node(nodes, node_name);
  if (node == nullptr)
    throw cluster::ConfigError(fmt::format("the cluster file has no node {:?}", node_name));
  node_ = *node;
}

void ConfigFollower::handle_tick(TimePoint now) {
  if (is_removed_) return;
  if (now >= poll_time_) poll_directory(now);
  // A directory node has to take each step.
  if (!downloads_.empty() && now >= downloads_.front().release_time) {
    const FilePointer file = std::move(downloads_.front().file);
    downloads_.pop_front();
    release_file(now, file);
  }
  if (!is_removed_ && now >= reload_time_ && source_.get_state().offer) request_reload(now);
}

void ConfigFollower::poll_directory(TimePoint now) {
  const auto running = source_.get_state().config;
  const std::vector<SocketAddress> nodes = list_config_nodes(*running);
  // A random draw could select a dead node any number of times in a row.
  poll_index_ = is_poll_confirmed_ ? random_.draw_below(running->directory.replica_count)
                                   : (poll_index_ + 1) % nodes.size();
  const SocketAddress& node = nodes[poll_index_];
  poll_time_ = now + kPollInterval;
  is_poll_confirmed_ = false;
  try {
    const RevisionReport report = fetch_revision(node);
    if (report.supersedes(latest_file_.get())) download_file(now, node, *running);
    is_poll_confirmed_ = report.is_confirmed;
    if (node_.key_role == cluster::KeyRole::kDirectory && report.is_confirmed && latest_file_ &&
        latest_file_->config.revision == report.version.revision)
      submit_edits(now, *running);
  } catch (const std::runtime_error& error) {
    const auto* http_error = dynamic_cast<const admin::HttpError*>(&error);
    if (http_error != nullptr && http_error->get_status() != 401) return;
    if (std::exchange(logged_refusal_, error.what()) != error.what())
      spdlog::error("cannot follow the directory's cluster file: {}", error.what());
  }
}

void ConfigFollower::download_file(TimePoint now, const SocketAddress& node,
                                   const ClusterConfig& running) {
  ClusterConfig trusted{.name = running.name, .directory_keys = running.directory_keys};
  if (latest_file_ && latest_file_->config.revision > running.revision)
    trusted.directory_keys = latest_file_->config.directory_keys;
  ServedConfig served = fetch_config(node, &trusted, cluster::load_cluster_keys(keys_file_));
  const ClusterConfig& config = served.file.config;
  if (!served.is_stored || (latest_file_ && config.revision < latest_file_->config.revision))
    return;
  if (latest_file_ && get_placement_number(config) < get_placement_number(latest_file_->config)) {
    // The step has been undone, so the node must not take it now.
    downloads_.clear();
    source_.offer_config(nullptr);
  }
  latest_file_ = std::make_shared<cluster::VersionedConfig>(std::move(served.file));
  downloads_.push_back({now + get_release_delay(node_.key_role), latest_file_});
}

void ConfigFollower::submit_edits(TimePoint now, const ClusterConfig& running) {
  const ClusterConfig& stored = latest_file_->config;
  if (running == stored || now < submission_time_) return;
  const cluster::Selection selection = source_.preview_config(latest_file_);
  FileChange change{{*latest_file_}, stored};
  if (selection.source == cluster::Selection::Source::kMerge) {
    change.config = selection.config;
    // After a conflict, the operator's next apply has to report it.
    if (selection.refusal.empty())
      change.merged_files = {cluster::compute_version(source_.get_state().files.installed->config)};
  }
  // Neither the disk nor the clients' node list can go back.
  if (get_placement_number(running) > get_placement_number(change.config))
    cluster::copy_directory(running, change.config);
  change.config.revision = std::max(change.config.revision, running.revision);
  // A removed node may run on an edited copy of the previous file.
  if (change.config == stored || cluster::find_node(stored.directories, node_.name) == nullptr)
    return;
  submission_time_ = now + kSubmissionInterval;
  submit_file(running, cluster::load_cluster_keys(keys_file_), change,
              [this] { return is_stopping_ ? TimePoint() : kNever; });
}

void ConfigFollower::release_file(TimePoint now, const FilePointer& file) {
  const std::vector<cluster::NodeSummary> nodes =
      cluster::list_nodes(source_.preview_config(file).config);
  const cluster::NodeSummary* node = cluster::find_node(nodes, node_.name);
  if (node != nullptr && (!is_registered_ || node->admin_address.ip == node_.admin_address.ip)) {
    source_.offer_config(file);
    reload_time_ = now;
    retry_delay_ = kPollInterval;
    return;
  }
  spdlog::warn("revision {} of the cluster file no longer lists {}", file->config.revision,
               node_.name);
  source_.offer_config(nullptr);
  if (node_.key_role != cluster::KeyRole::kRelay && node_.key_role != cluster::KeyRole::kGateway)
    return;
  // It then waits for a registration at its next start.
  if (is_registered_) source_.store_config(*file);
  is_removed_ = true;
  ::kill(::getpid(), SIGTERM);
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
      return;
    } catch (const admin::HttpError& error) {
      // The node logs its own refusal.
      if (error.get_status() != 401) return store_refused_file(keys);
    }
  }
  spdlog::error("cannot reload the cluster file: {} has none of the node's admin tokens",
                keys_file_.string());
}

// The file may only need a restart. A refused step may still be undone.
void ConfigFollower::store_refused_file(const cluster::ClusterKeys& keys) {
  const cluster::ConfigSource::State state = source_.get_state();
  if (!state.is_offer_refused) return;
  const ClusterConfig next = source_.preview_config(state.offer).config;
  const bool keeps_placement = get_placement_number(next) == get_placement_number(*state.config) &&
                               cluster::is_directory_step(*state.config, next);
  if ((keeps_placement || node_.key_role != cluster::KeyRole::kDirectory) &&
      !find_start_problem(*state.config, next, node_.name, keys))
    source_.store_config(*state.offer);
}

}  // namespace listcast::fleet
