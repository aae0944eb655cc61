#include "fleet/config_client.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "admin/visit_concurrently.h"
#include "cluster/config_error.h"
#include "cluster/key_roles.h"
#include "fleet/config_codec.h"
#include "fleet/config_service.h"
#include "io/clock.h"
#include "membership/placement.h"

namespace listcast::fleet {
namespace {

using admin::HttpError;
using admin::Method;
using cluster::ClusterConfig;
using cluster::ClusterKeys;

// Above the longest round trip between sites. A stopping node waits for its last poll.
constexpr std::chrono::milliseconds kPollTimeout = 700ms;
constexpr Duration kRepeatInterval = 200ms;
// Two batches that each wait for a missing majority.
constexpr Duration kDecisionTimeout = 12s;
// The limit of an HTTP request's body.
constexpr size_t kMaxCompressedSize = size_t{64} * 1024;

struct Request {
  Method method{};
  std::string path;
  admin::QueryParameters query;
  std::string body;
};

// Holders of keys may be one rotation stage apart, so each token is tried.
admin::HttpResponse send_request(const SocketAddress& node, const std::vector<std::string>& tokens,
                                 const Request& request) {
  admin::HttpResponse response{.status = 401};
  for (size_t index = 0; index < tokens.size() && response.status == 401; ++index) {
    response = admin::AdminClient{node.get_host(), node.port, tokens[index]}.send_request(
        request.method, request.path, request.query, request.body);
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
  while (send_request(node, tokens, request).status == 202) {
    if (io::read_clock() >= deadline)
      throw HttpError(504, fmt::format("{} has not decided the change", node.to_string()));
    std::this_thread::sleep_for(kRepeatInterval);
  }
}

ClusterConfig submit_request(const ClusterConfig& current, const ClusterKeys& keys,
                             const std::vector<std::string>& tokens, const Request& request) {
  HttpError last_error(503, "no directory node stores the cluster file");
  for (const SocketAddress& node : list_config_nodes(current)) {
    try {
      wait_for_decision(node, tokens, request);
      return fetch_config(node, &current, keys);
    } catch (const HttpError& error) {
      if (error.get_status() == 400) throw cluster::ConfigError(error.what());
      if (error.get_code() == kConflictCode) throw;
      if (error.get_status() != 421) last_error = error;
    }
  }
  throw HttpError(last_error);
}

ClusterConfig submit_node_request(Method method, const ClusterConfig& current,
                                  const ClusterKeys& keys, const Registration& registration) {
  return submit_request(current, keys,
                        registration.is_gateway ? cluster::list_gateway_keys(keys) : keys.admin,
                        {method, registration.format_path(), registration.format_query()});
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

uint32_t fetch_stored_revision(const SocketAddress& node) {
  const nlohmann::json response =
      admin::AdminClient{node.get_host(), node.port, "", kPollTimeout}.get_json(kRevisionPath);
  if (response.contains("revision") && response["revision"].is_number_unsigned())
    return response["revision"];
  throw HttpError(502, fmt::format("{} has answered without a revision", node.to_string()));
}

ClusterConfig fetch_config(const SocketAddress& node, const ClusterConfig* current,
                           const ClusterKeys& keys) {
  return open_signed_config(
      send_request(node, cluster::list_gateway_keys(keys), {Method::kGet, kConfigPath}).body,
      current, keys);
}

ClusterConfig fetch_first_config(const std::vector<SocketAddress>& nodes,
                                 const ClusterConfig* current, const ClusterKeys& keys) {
  for (size_t index = 0;; ++index) {
    try {
      return fetch_config(nodes.at(index), current, keys);
    } catch (const HttpError&) {
      if (index + 1 == nodes.size()) throw;
    }
  }
}

std::optional<ClusterConfig> fetch_stored_config(const ClusterConfig& current,
                                                 const ClusterKeys& keys) {
  const std::vector<SocketAddress> nodes = list_config_nodes(current);
  std::vector<std::optional<uint32_t>> revisions(nodes.size());
  std::vector<std::string> errors(nodes.size());
  admin::visit_concurrently(nodes.size(), [&](size_t index) {
    try {
      revisions[index] = fetch_stored_revision(nodes[index]);
    } catch (const HttpError& error) {
      errors[index] = error.what();
    }
  });
  const auto newest = std::ranges::max_element(revisions);
  if (!*newest)
    throw HttpError(503, "no directory node that stores the cluster file answers: " + errors[0]);
  if (*newest == 0U) return std::nullopt;
  return fetch_config(nodes[newest - revisions.begin()], &current, keys);
}

ClusterConfig submit_registration(const ClusterConfig& current, const ClusterKeys& keys,
                                  const Registration& registration) {
  return submit_node_request(Method::kPost, current, keys, registration);
}

ClusterConfig submit_deregistration(const ClusterConfig& current, const ClusterKeys& keys,
                                    const Registration& registration) {
  return submit_node_request(Method::kDelete, current, keys, registration);
}

ClusterConfig submit_file(const ClusterConfig& current, const ClusterKeys& keys,
                          const ClusterConfig& next) {
  const std::string body = compress_config(next);
  if (body.size() > kMaxCompressedSize) {
    throw cluster::ConfigError(
        fmt::format("the compressed cluster file has {} bytes; the limit is {}", body.size(),
                    kMaxCompressedSize));
  }
  return submit_request(
      current, keys, cluster::list_peer_tokens(keys),
      {Method::kPost,
       kConfigPath,
       {{"digest", hash_bytes(body)}, {"base_revision", std::to_string(current.revision)}},
       body});
}

}  // namespace listcast::fleet
