#include "fleet/config_client.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "admin/visit_concurrently.h"
#include "cluster/config_error.h"
#include "cluster/key_roles.h"
#include "fleet/config_store.h"
#include "fleet/revision_poll.h"
#include "io/clock.h"
#include "membership/placement.h"

namespace listcast::fleet {
namespace {

using admin::HttpError;
using admin::Method;
using cluster::ClusterConfig;
using cluster::ClusterKeys;
using cluster::VersionedConfig;

// Above the longest round trip between sites. A stopping node waits for its last poll.
constexpr std::chrono::milliseconds kPollTimeout = 700ms;
// Relays follow within a second, so a few that run have the latest file.
constexpr size_t kMaxAskedRelayCount = 32;
constexpr Duration kRepeatInterval = 200ms;
// Two batches that each wait for a missing majority.
constexpr Duration kDecisionTimeout = 12s;

struct Request {
  Method method{};
  std::string path;
  admin::QueryParameters query;
  std::string body;
  DeadlineSource get_deadline;
};

// Holders of keys may be one rotation stage apart, so each token is tried.
admin::HttpResponse send_request(const SocketAddress& node, const std::vector<std::string>& tokens,
                                 const Request& request) {
  admin::HttpResponse response{.status = 401};
  for (size_t index = 0; index < tokens.size() && response.status == 401; ++index) {
    admin::AdminClient client{node.get_host(), node.port, tokens[index]};
    if (const TimePoint deadline = request.get_deadline ? request.get_deadline() : kNever;
        deadline < io::read_clock() + client.timeout) {
      client.timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - io::read_clock());
      if (client.timeout <= 0s) throw HttpError(504, "the directory has not answered in time");
    }
    response = client.send_request(request.method, request.path, request.query, request.body);
  }
  if (response.status == 404) {
    throw HttpError(
        503, fmt::format("{} is no directory node of release 0.6.0 or later", node.to_string()));
  }
  admin::check_status(response);
  return response;
}

void wait_for_decision(const SocketAddress& node, const std::vector<std::string>& tokens,
                       Request request) {
  request.query["request_id"] = fmt::format("{:x}", SystemRandom()());
  const TimePoint deadline = io::read_clock() + kDecisionTimeout;
  // The node waits for the first repetition.
  for (int count = 0; send_request(node, tokens, request).status == 202; ++count) {
    if (io::read_clock() >= deadline)
      throw HttpError(504, fmt::format("{} has not decided the change", node.to_string()));
    if (count > 0) std::this_thread::sleep_for(kRepeatInterval);
  }
}

ServedConfig request_config(const SocketAddress& node, const ClusterConfig* current,
                            const ClusterKeys& keys, const DeadlineSource& get_deadline) {
  const Request request{.method = Method::kGet, .path = kConfigPath, .get_deadline = get_deadline};
  return open_signed_config(send_request(node, cluster::list_gateway_keys(keys), request).body,
                            current, keys);
}

VersionedConfig submit_request(const ClusterConfig& current, const ClusterKeys& keys,
                               const std::vector<std::string>& tokens, const Request& request) {
  HttpError last_error(503, "no directory node stores the cluster file");
  for (const SocketAddress& node : list_config_nodes(current)) {
    try {
      wait_for_decision(node, tokens, request);
      return request_config(node, &current, keys, request.get_deadline).file;
    } catch (const HttpError& error) {
      if (error.get_status() == 400) throw cluster::ConfigError(error.what());
      if (error.get_code() == kConflictCode) throw;
      if (error.get_status() != 421) last_error = error;
    }
  }
  throw HttpError(last_error);
}

VersionedConfig submit_node_request(Method method, const ClusterConfig& current,
                                    const ClusterKeys& keys, const Registration& registration,
                                    const DeadlineSource& get_deadline) {
  return submit_request(
      current, keys, registration.is_gateway ? cluster::list_gateway_keys(keys) : keys.admin,
      {method, registration.format_path(), registration.format_query(method), "", get_deadline});
}

}  // namespace

std::vector<SocketAddress> list_config_nodes(const ClusterConfig& config) {
  std::vector<size_t> indexes = membership::get_call_nodes(config, kConfigCallName);
  for (size_t index = 0; index < config.directories.size(); ++index) {
    if (std::ranges::count(indexes, index) == 0) indexes.push_back(index);
  }
  std::vector<SocketAddress> addresses(indexes.size());
  std::ranges::transform(indexes, addresses.begin(), [&](size_t index) {
    return config.directories[index].admin_address.advertised;
  });
  return addresses;
}

RevisionReport fetch_revision(const SocketAddress& node) {
  const nlohmann::json response =
      admin::AdminClient{node.get_host(), node.port, "", kPollTimeout}.get_json(kRevisionPath);
  try {
    const uint32_t revision = response.at("revision");
    // Release 0.6.0 reports only the revision, and 0 until it has had a majority.
    return {{revision, response.value("digest", "")},
            response.value("confirmed", revision > 0),
            response.value("refuses_step", false)};
  } catch (const nlohmann::json::exception&) {
    throw HttpError(502, fmt::format("{} has answered without a revision", node.to_string()));
  }
}

std::vector<NodeRevision> fetch_revisions(const std::vector<SocketAddress>& nodes) {
  return RevisionPoll(nodes).wait_for_answers(nodes.size());
}

ServedConfig fetch_config(const SocketAddress& node, const ClusterConfig* current,
                          const ClusterKeys& keys) {
  return request_config(node, current, keys, {});
}

std::optional<VersionedConfig> fetch_stored_config(const ClusterConfig& current,
                                                   const ClusterKeys& keys) {
  const NodeRevision latest = fetch_revisions(list_config_nodes(current)).front();
  if (latest.report.version.revision == 0) return std::nullopt;
  return fetch_config(latest.node, &current, keys).file;
}

std::optional<VersionedConfig> fetch_followed_config(const ClusterConfig& config,
                                                     const ClusterKeys& keys) {
  std::vector<std::optional<VersionedConfig>> files(
      std::min(config.relays.size(), kMaxAskedRelayCount));
  admin::visit_concurrently(files.size(), [&](size_t index) {
    const cluster::RelayNode& relay = config.relays[index * config.relays.size() / files.size()];
    try {
      const admin::HttpResponse response =
          send_request(relay.admin_address.advertised, keys.admin, {Method::kGet, kConfigPath});
      VersionedConfig file = open_signed_config(response.body, /*current=*/nullptr, keys).file;
      if (file.config.name == config.name) files[index] = std::move(file);
    } catch (const std::runtime_error&) {
      files[index].reset();
    }
  });
  return *std::ranges::max_element(
      files, {}, [](const auto& file) { return file ? file->config.revision : 0; });
}

VersionedConfig submit_registration(const ClusterConfig& current, const ClusterKeys& keys,
                                    const Registration& registration,
                                    const DeadlineSource& get_deadline) {
  return submit_node_request(Method::kPost, current, keys, registration, get_deadline);
}

VersionedConfig submit_deregistration(const ClusterConfig& current, const ClusterKeys& keys,
                                      const Registration& registration,
                                      const DeadlineSource& get_deadline) {
  return submit_node_request(Method::kDelete, current, keys, registration, get_deadline);
}

VersionedConfig submit_file(const ClusterConfig& current, const ClusterKeys& keys,
                            const FileChange& change, const DeadlineSource& get_deadline) {
  const std::string body = compress_config({change.config, {}, change.merged_files});
  if (body.size() > kMaxCompressedSize) {
    throw cluster::ConfigError(
        fmt::format("the compressed cluster file has {} bytes; the limit is {}", body.size(),
                    kMaxCompressedSize));
  }
  const cluster::ConfigVersion base = cluster::compute_version(change.base.file.config);
  return submit_request(current, keys, cluster::list_peer_tokens(keys),
                        {Method::kPost,
                         kConfigPath,
                         {{"digest", hash_bytes(body)},
                          {"base_revision", std::to_string(base.revision)},
                          {"base_digest", change.base.is_stored ? base.digest : kNoFileDigest}},
                         body,
                         get_deadline});
}

}  // namespace listcast::fleet
