#include "fleet/config_service.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "cluster/key_roles.h"
#include "cluster/reload.h"
#include "cluster/validate.h"
#include "fleet/config_codec.h"
#include "fleet/registration.h"
#include "membership/placement.h"

namespace listcast::fleet {
namespace {

using admin::HttpError;
using admin::HttpRequest;
using admin::HttpResponse;
using admin::Method;
using cluster::ClusterConfig;

// Every node reloads each revision, so nodes that start together share a few.
constexpr Duration kMinCommitInterval = 1s;
constexpr Duration kDecisionRetention = 60s;
constexpr size_t kMaxRequestCount = 10'000;
constexpr int kMaxCommitAttemptCount = 4;

}  // namespace

void ConfigService::set_running_config(const std::string& node_name, Config config,
                                       const cluster::ClusterKeys& keys) {
  const std::lock_guard lock(mutex_);
  is_replica_ = std::ranges::any_of(
      membership::get_call_nodes(*config, kConfigCallName),
      [&](size_t index) { return config->directories[index].name == node_name; });
  running_config_ = std::move(config);
  keys_ = keys;
  signed_config_.clear();
}

void ConfigService::add_routes(admin::AdminServer& server) {
  server.add_public_route(kRevisionPath, [this](const HttpRequest&) {
    const std::lock_guard lock(mutex_);
    check_replica();
    return admin::make_json_response({{"revision", stored_config_ ? stored_config_->revision : 0}});
  });
  server.add_gateway_route(Method::kGet, kConfigPath,
                           [this](const HttpRequest&) { return serve_config(); });
  server.add_privileged_route(Method::kPost, kConfigPath,
                              std::bind_front(&ConfigService::submit_file, this));
  for (const auto& [method, edit] :
       {std::pair(Method::kPost, &register_node), std::pair(Method::kDelete, &deregister_node)}) {
    const auto submit_edit = [this, edit = edit](bool is_gateway, const HttpRequest& request) {
      return submit_request(request,
                            {[edit, node = Registration::parse_request(is_gateway, request)](
                                 ClusterConfig& config) { edit(config, node); }});
    };
    server.add_route(method, "/v1/relays/(.+)", std::bind_front(submit_edit, false));
    server.add_gateway_route(method, "/v1/gateways/(.+)", std::bind_front(submit_edit, true));
  }
}

ConfigService::Config ConfigService::get_current_config() const {
  return stored_config_ && stored_config_->revision >= running_config_->revision ? stored_config_
                                                                                 : running_config_;
}

void ConfigService::check_replica() const {
  if (!is_replica_) throw HttpError(421, "other directory nodes store the cluster file");
}

HttpResponse ConfigService::serve_config() {
  const std::lock_guard lock(mutex_);
  if (signed_config_.empty()) signed_config_ = sign_config(*get_current_config(), keys_);
  return {.body = signed_config_, .content_type = "application/octet-stream"};
}

HttpResponse ConfigService::submit_request(const HttpRequest& http_request, Request&& request) {
  const std::string& id = http_request.get_parameter("request_id");
  const std::lock_guard lock(mutex_);
  check_replica();
  if (requests_.size() >= kMaxRequestCount && !requests_.contains(id))
    throw HttpError(503, fmt::format("{} changes are waiting", requests_.size()));
  const Request& entry = requests_.try_emplace(id, std::move(request)).first->second;
  if (entry.error) throw HttpError(*entry.error);
  return entry.revision ? admin::make_json_response({{"revision", *entry.revision}})
                        : admin::make_json_response({{"pending", true}}, 202);
}

HttpResponse ConfigService::submit_file(const HttpRequest& http_request) {
  if (hash_bytes(http_request.body) != http_request.get_parameter("digest"))
    throw HttpError(400, "the body does not match the parameter digest");
  const auto edit = [this, body = http_request.body,
                     base_revision = http_request.get_integer_parameter(
                         "base_revision", UINT32_MAX)](ClusterConfig& config) {
    if (config.revision != base_revision) {
      throw HttpError(
          409, fmt::format("the cluster has revision {}, not {}", config.revision, base_revision),
          kConflictCode);
    }
    ClusterConfig next = decompress_config(body);
    cluster::check_reload(config, next);
    const std::lock_guard lock(mutex_);
    cluster::check_directory_reload(*running_config_, next);
    cluster::check_directory_keys(next, keys_);
    config = std::move(next);
  };
  return submit_request(http_request, {edit, /*is_whole_file=*/true});
}

void ConfigService::run_batch(TimePoint now) {
  std::map<std::string, Request> batch;
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(requests_, [&](const auto& entry) {
      return entry.second.decision_time < now - kDecisionRetention;
    });
    if (!is_replica_) return;
    for (const auto& [id, request] : requests_) {
      if (request.decision_time == kNever && now >= commit_time_) batch.emplace(id, request);
    }
  }
  try {
    if (batch.empty() && store_.may_have_changed()) read_stored_config();
    if (batch.empty()) return;
    commit_time_ = now + kMinCommitInterval;
    for (int count = 1; !try_commit_requests(batch); ++count) {
      if (count == kMaxCommitAttemptCount)
        throw HttpError(503, "other directory nodes keep changing the cluster file");
    }
  } catch (const HttpError& error) {
    for (auto& [id, request] : batch) request.error = error;
  }
  const std::lock_guard lock(mutex_);
  for (auto& [id, request] : batch) {
    requests_[id] = {.revision = request.revision, .error = request.error, .decision_time = now};
  }
}

void ConfigService::read_stored_config() {
  const ClusterConfig* config = store_.read_config();
  const std::lock_guard lock(mutex_);
  if (config == nullptr || (stored_config_ && *stored_config_ == *config)) return;
  stored_config_ = std::make_shared<ClusterConfig>(*config);
  signed_config_.clear();
}

bool ConfigService::try_commit_requests(std::map<std::string, Request>& requests) {
  read_stored_config();
  std::unique_lock lock(mutex_);
  const Config base = get_current_config();
  const bool is_base_stored = base == stored_config_;
  lock.unlock();
  ClusterConfig config = *base;
  bool has_file = false;
  for (const bool is_whole_file : {true, false}) {
    for (auto& [id, request] : requests) {
      if (request.is_whole_file != is_whole_file) continue;
      request.error.reset();
      try {
        ClusterConfig next = config;
        request.edit(next);
        cluster::validate_cluster_config(next);
        cluster::check_reload(config, next);
        if (next != config) next.revision = std::max(next.revision, base->revision + 1);
        config = std::move(next);
        has_file |= is_whole_file;
      } catch (const cluster::ConfigError& error) {
        request.error = HttpError(400, error.what());
      } catch (const HttpError& error) {
        request.error = error;
      }
    }
  }
  // An applied file is stored even if this node already runs it, so that the others get it.
  if (config != *base || (has_file && !is_base_stored)) {
    config.revision = std::max(config.revision, store_.get_revision() + 1);
    if (!store_.write_config(config)) return false;
    spdlog::info("saved revision {} of the cluster file", config.revision);
    lock.lock();
    stored_config_ = std::make_shared<ClusterConfig>(config);
    signed_config_.clear();
  }
  for (auto& [id, request] : requests) request.revision = config.revision;
  return true;
}

}  // namespace listcast::fleet
