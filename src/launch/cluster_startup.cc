#include "launch/cluster_startup.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "cluster/unused_keys.h"
#include "io/clock.h"

namespace listcast::launch {
namespace {

constexpr Duration kPollInterval = 20ms;

}  // namespace

ClusterStartup::ClusterStartup(std::vector<cluster::NodeSummary> nodes, std::string admin_token,
                               std::string unused_key_proof)
    : nodes_(std::move(nodes)),
      admin_token_(std::move(admin_token)),
      unused_key_proof_(std::move(unused_key_proof)) {}

std::optional<std::string> ClusterStartup::find_unready_node() {
  if (!is_directory_initialized_) {
    if (std::optional<std::string> name = initialize_directory()) return name;
    is_directory_initialized_ = true;
  }
  for (; ready_count_ < nodes_.size(); ++ready_count_) {
    if (!create_client(nodes_[ready_count_]).is_ready()) return nodes_[ready_count_].name;
  }
  return std::nullopt;
}

void ClusterStartup::wait_until_ready(Duration timeout) {
  const TimePoint deadline = io::read_clock() + timeout;
  while (const std::optional<std::string> name = find_unready_node()) {
    if (io::read_clock() > deadline)
      throw std::runtime_error(
          fmt::format("{} is not ready after {} s", *name, to_seconds(timeout)));
    std::this_thread::sleep_for(kPollInterval);
  }
}

admin::AdminClient ClusterStartup::create_client(const cluster::NodeSummary& node) const {
  return {node.admin_address.get_host(), node.admin_address.port, admin_token_};
}

std::optional<std::string> ClusterStartup::initialize_directory() const {
  std::vector<cluster::NodeSummary> nodes = nodes_;
  std::erase_if(nodes, [](const auto& node) { return node.kind != "directory"; });
  auto node = nodes.begin();
  try {
    for (; node != nodes.end(); ++node) {
      const nlohmann::json status = create_client(*node).get_json("/v1/status");
      // Release 0.5.0 initializes itself, and reports no disk.
      if (status.at("ready")) return std::nullopt;
      const nlohmann::json disk = status.value("disk", nlohmann::json());
      if (disk.is_null()) return node->name;
      if (!disk.at("blank")) return std::nullopt;
    }
    for (node = nodes.begin(); node != nodes.end(); ++node) {
      create_client(*node).request_json(admin::Method::kPost, "/v1/initialize",
                                        {{cluster::kUnusedKeyParameter, unused_key_proof_}});
    }
  } catch (const admin::HttpError&) {
    return node->name;
  }
  return std::nullopt;
}

}  // namespace listcast::launch
