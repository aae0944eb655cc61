#include "monitor/node_report.h"

#include <fmt/format.h>

#include <optional>

#include "cluster/config_error.h"
#include "cluster/reload.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

bool has_keys(const cluster::ClusterKeys& keys, cluster::KeyRole role) {
  try {
    cluster::require_keys(keys, role);
    return true;
  } catch (const cluster::ConfigError&) {
    return false;
  }
}

std::string describe_load(const cluster::NodeSummary& node, const json& status) {
  const auto get_count = [&](const char* key) { return status.at(key).get<uint64_t>(); };
  if (node.kind == "relay") {
    return fmt::format("{} attachments, {}/{} links", get_count("attachment_count"),
                       get_count("live_neighbor_count"), get_count("neighbor_count"));
  }
  if (node.kind == "gateway") return fmt::format("{} browsers", get_count("member_count"));
  if (node.kind == "directory") {
    return fmt::format("{} calls, {}/{} shards", get_count("call_count"),
                       get_count("available_shard_count"), get_count("shard_count"));
  }
  return fmt::format("http://{}/", node.admin_address.to_string());
}

}  // namespace

json send_node_request(const cluster::NodeSummary& node, const cluster::ClusterKeys& keys,
                       const std::function<json(admin::AdminClient)>& send_request) {
  const std::vector<std::string> tokens =
      node.key_role == cluster::KeyRole::kGateway ? cluster::list_gateway_keys(keys) : keys.admin;
  if (tokens.empty()) throw admin::HttpError(401, "the keys file has no [[admin]] key");
  for (size_t index = 0;; ++index) {
    try {
      return send_request({node.admin_address.get_host(), node.admin_address.port, tokens[index]});
    } catch (const admin::HttpError& error) {
      if (error.get_status() != 401 || index + 1 == tokens.size()) throw;
    }
  }
}

NodeReport inspect_node(const cluster::NodeSummary& node, const LocalFiles& files) {
  json status;
  try {
    status = send_node_request(node, files.keys, [](const admin::AdminClient& client) {
      // The per-link rows of 600 relays would be nearly all of the bytes.
      return client.get_json("/v1/status", {{"links", "0"}});
    });
  } catch (const admin::HttpError& error) {
    return {error.get_status() == 401 ? "unauthorized" : "unreachable", error.what()};
  }
  if (status.at("name") != node.name) {
    return {"unreachable", fmt::format("{} answers at this address", status.at("name").dump())};
  }
  if (status.value("draining", false)) return {"draining", describe_load(node, status), status};
  if (!status.at("ready")) {
    const json problem = status.value("problem", json());
    return {"not-ready",
            problem.is_string() ? problem.get<std::string>() : describe_load(node, status), status};
  }
  if (status.at("cluster_fingerprint") != files.cluster_fingerprint) {
    return {"stale", "runs on another cluster file", status};
  }
  // An operator's keys file may hold only the admin token.
  if (has_keys(files.keys, node.key_role) &&
      status.at("keys_fingerprint") != cluster::compute_fingerprint(files.keys, node.key_role)) {
    return {"stale", "runs on another keys file", status};
  }
  return {"ready", describe_load(node, status), status};
}

}  // namespace listcast::monitor
