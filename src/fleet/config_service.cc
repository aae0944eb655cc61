#include "fleet/config_service.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "admin/visit_concurrently.h"
#include "cluster/config_error.h"
#include "cluster/directory_step.h"
#include "fleet/config_client.h"
#include "io/clock.h"
#include "membership/placement.h"

namespace listcast::fleet {
namespace {

using admin::HttpError;
using admin::HttpRequest;
using admin::HttpResponse;
using admin::Method;
using cluster::ClusterConfig;
using cluster::FilePointer;

// Every node reloads each revision, so nodes that start together share a few.
constexpr Duration kMinCommitInterval = 1s;
constexpr Duration kDecisionRetention = 60s;
// Longer than a batch that has a majority takes.
constexpr Duration kConfirmationLifetime = 5s;
constexpr size_t kMaxRequestCount = 10'000;
constexpr int kMaxCommitAttemptCount = 4;

WholeFileChange parse_file_change(const HttpRequest& request) {
  if (hash_bytes(request.body) != request.get_parameter("digest"))
    throw HttpError(400, "the body does not match the parameter digest");
  try {
    return {decompress_config(request.body),
            {static_cast<uint32_t>(request.get_integer_parameter("base_revision", UINT32_MAX)),
             request.query.contains("base_digest") ? request.get_parameter("base_digest") : ""}};
  } catch (const cluster::ConfigError& error) {
    throw HttpError(400, error.what());
  }
}

// Until a file is stored, a node that was down may have missed a copied one.
ClusterConfig find_latest_running_config(const ChangeContext& context) {
  const ClusterConfig& running = *context.running_config;
  const std::vector<SocketAddress> nodes = list_config_nodes(running);
  std::vector<ClusterConfig> configs(nodes.size() + 1, running);
  admin::visit_concurrently(nodes.size(), [&](size_t index) {
    try {
      fetch_revision(nodes[index]);
      ClusterConfig config = fetch_config(nodes[index], &running, context.keys).file.config;
      if (cluster::is_directory_step(running, config)) configs[index + 1] = std::move(config);
    } catch (const std::runtime_error&) {
      // That node submits its edits when it returns.
      return;
    }
  });
  return *std::ranges::max_element(configs, {}, &ClusterConfig::revision);
}

}  // namespace

void ConfigService::set_running_config(const std::string& node_name,
                                       std::shared_ptr<const ClusterConfig> config,
                                       const cluster::ClusterKeys& keys) {
  const std::lock_guard lock(mutex_);
  is_replica_ = std::ranges::any_of(
      membership::get_call_nodes(*config, kConfigCallName),
      [&](size_t index) { return config->directories[index].name == node_name; });
  context_ = {std::move(config), keys};
  signed_config_.clear();
}

void ConfigService::add_routes(admin::AdminServer& server) {
  server.add_public_route(kRevisionPath, [this](const HttpRequest&) { return serve_revision(); });
  server.add_gateway_route(Method::kGet, kConfigPath,
                           [this](const HttpRequest&) { return serve_config(); });
  server.add_privileged_route(Method::kPost, kConfigPath, [this](const HttpRequest& request) {
    return submit_request(request, parse_file_change(request));
  });
  for (const Method method : {Method::kPost, Method::kDelete}) {
    const auto submit_change = [this, method](bool is_gateway, const HttpRequest& request) {
      return submit_request(request, NodeChange{method == Method::kDelete,
                                                Registration::parse_request(is_gateway, request),
                                                {parse_owner(method, request), request.peer_host}});
    };
    server.add_route(method, "/v1/relays/(.+)", std::bind_front(submit_change, false));
    server.add_gateway_route(method, "/v1/gateways/(.+)", std::bind_front(submit_change, true));
  }
}

FilePointer ConfigService::get_stored_file() const {
  const FilePointer followed = source_.get_state().files.followed;
  return !stored_file_ || (followed && followed->config.revision > stored_file_->config.revision)
             ? followed
             : stored_file_;
}

void ConfigService::check_replica() const {
  if (!is_replica_) throw HttpError(421, "other directory nodes store the cluster file");
}

HttpResponse ConfigService::serve_revision() {
  const cluster::ConfigSource::State state = source_.get_state();
  const std::lock_guard lock(mutex_);
  const FilePointer file = get_stored_file();
  return admin::make_json_response(
      {{"revision", file ? file->config.revision : 0},
       {"digest", file ? file->base.digest : ""},
       {"confirmed", is_replica_ && file == stored_file_ &&
                         io::read_clock() < confirmation_time_ + kConfirmationLifetime},
       {"refuses_step",
        state.is_offer_refused && cluster::get_placement_number(state.offer->config) >
                                      cluster::get_placement_number(*context_.running_config)}});
}

HttpResponse ConfigService::serve_config() {
  const std::lock_guard lock(mutex_);
  const FilePointer file = get_stored_file();
  if (std::exchange(signed_file_, file) != file || signed_config_.empty()) {
    signed_config_ = sign_config(
        file ? ServedConfig{*file} : ServedConfig{{*context_.running_config}, /*is_stored=*/false},
        context_.keys);
  }
  return {.body = signed_config_, .content_type = "application/octet-stream"};
}

HttpResponse ConfigService::submit_request(const HttpRequest& http_request, ConfigChange change) {
  const std::string& id = http_request.get_parameter("request_id");
  const std::lock_guard lock(mutex_);
  check_replica();
  if (requests_.size() >= kMaxRequestCount && !requests_.contains(id))
    throw HttpError(503, fmt::format("{} changes are waiting", requests_.size()));
  const auto [entry, is_new] = requests_.try_emplace(id);
  Request& request = entry->second;
  if (is_new) request.change = std::move(change);
  if (!is_new) request.deadline = request.arrival_time + kRequestLifetime;
  request.arrival_time = io::read_clock();
  if (request.change) return admin::make_json_response({{"pending", true}}, 202);
  if (request.outcome) throw HttpError(*request.outcome);
  return admin::make_json_response({{"revision", request.revision}});
}

void ConfigService::run_batch(TimePoint now) {
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(requests_, [&](const auto& entry) {
      return entry.second.arrival_time < io::read_clock() - kDecisionRetention;
    });
    if (!is_replica_) return;
  }
  try {
    const bool has_lost_revision = update_confirmation();
    if (now < commit_time_ || (list_waiting_requests().empty() && !has_lost_revision)) return;
    commit_time_ = now + kMinCommitInterval;
    for (int count = 1; !try_commit_requests(); ++count) {
      if (count == kMaxCommitAttemptCount)
        throw HttpError(503, "other directory nodes keep changing the cluster file");
    }
  } catch (const HttpError& error) {
    const std::vector<std::string> ids = list_waiting_requests();
    const std::lock_guard lock(mutex_);
    confirmation_time_ = {};
    for (const std::string& id : ids) requests_.at(id).decide(error, 0);
  }
}

std::vector<std::string> ConfigService::list_waiting_requests() {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> ids;
  for (const auto& [id, request] : requests_) {
    if (request.change && io::read_clock() < request.deadline) ids.push_back(id);
  }
  return ids;
}

const StoredState* ConfigService::read_stored_state() {
  const StoredState* state = store_.read_state();
  set_stored_file(state != nullptr ? &state->file : nullptr);
  return state;
}

void ConfigService::set_stored_file(const cluster::VersionedConfig* file) {
  const std::lock_guard lock(mutex_);
  if (file == nullptr) return stored_file_.reset();
  if (!stored_file_ || *stored_file_ != *file)
    stored_file_ = std::make_shared<cluster::VersionedConfig>(*file);
}

bool ConfigService::update_confirmation() {
  const bool has_majority = registers_.has_majority();
  if (has_majority && store_.may_have_changed()) read_stored_state();
  const bool is_confirmed = has_majority && store_.get_parse_error().empty();
  const std::lock_guard lock(mutex_);
  confirmation_time_ = is_confirmed ? io::read_clock() : TimePoint();
  return is_confirmed && get_stored_file() != stored_file_;
}

bool ConfigService::try_commit_requests() {
  std::unique_lock lock(mutex_);
  ChangeContext context = context_;
  // Taken before the read, so that it is later than that only if a restore has lost revisions.
  const FilePointer followed = source_.get_state().files.followed;
  lock.unlock();
  const StoredState* stored = read_stored_state();
  StoredState state = stored != nullptr ? *stored : StoredState{};
  if (followed && (stored == nullptr || followed->config.revision > stored->file.config.revision))
    state.file = *followed;
  context.is_stored = stored != nullptr || followed;
  context.parse_error = store_.get_parse_error();
  if (!context.is_stored) {
    const ClusterConfig config = find_latest_running_config(context);
    state.file = cluster::make_base_config(config, {cluster::compute_version(config)});
  }

  const std::vector<std::string> ids = list_waiting_requests();
  std::vector<ConfigChange> changes;
  changes.reserve(ids.size());
  lock.lock();
  for (const std::string& id : ids) changes.push_back(*requests_.at(id).change);
  lock.unlock();
  const std::vector<ChangeOutcome> outcomes = apply_changes(std::move(changes), context, state);
  // A change is stored even if this node already runs it, so that the others get it.
  const bool has_change = std::ranges::count(outcomes, false, &ChangeOutcome::has_value) > 0;
  if (stored != nullptr ? state != *stored
                        : has_change || (followed && context.parse_error.empty())) {
    ClusterConfig& config = state.file.config;
    const bool is_new_revision = stored == nullptr || config != stored->file.config;
    config.revision = std::max(config.revision, store_.get_revision() + is_new_revision);
    state.file.base = cluster::compute_version(config);
    if (!store_.write_state(state)) return false;
    if (is_new_revision) spdlog::info("saved revision {} of the cluster file", config.revision);
    set_stored_file(&state.file);
  }
  lock.lock();
  for (size_t index = 0; index < ids.size(); ++index)
    requests_.at(ids[index]).decide(outcomes[index], state.file.config.revision);
  return true;
}

}  // namespace listcast::fleet
