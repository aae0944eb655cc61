#include "cli/shard_installer.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "admin/sealed_exchange.h"
#include "admin/visit_concurrently.h"
#include "http/codec.h"
#include "membership/placement.h"

namespace listcast::cli {
namespace {

constexpr size_t kPartSize = http::kMaxRequestBodyBytes - admin::SealedExchange::kOverheadSize;

std::string encode_installation(const directory::ShardInstallation& installation) {
  directory::proto::Installation message;
  message.set_directory_id(installation.directory_id);
  message.set_timeline_id(installation.timeline_id);
  *message.mutable_registers() = directory::encode_registers(installation.content);
  return message.SerializeAsString();
}

// Calls `visit` with the index of each node that holds the shard, concurrently.
void visit_replicas(const DirectoryNodes& nodes, uint32_t shard_index,
                    const std::function<void(size_t)>& visit) {
  const std::vector<size_t> replicas = membership::get_shard_nodes(nodes.get_config(), shard_index);
  admin::visit_concurrently(replicas.size(), [&](size_t slot) { visit(replicas[slot]); });
}

// Returns the checksum that names the upload.
std::string upload_shard(const DirectoryNodes& nodes,
                         const directory::ShardInstallation& installation) {
  const std::string bytes = encode_installation(installation);
  std::string checksum =
      absl::BytesToHexString(std::string(as_text(directory::compute_checksum(bytes))));
  visit_replicas(nodes, installation.index, [&](size_t node_index) {
    for (size_t offset = 0; offset < bytes.size(); offset += kPartSize) {
      nodes.send_request(node_index, fmt::format("/v2/shards/{}/upload", installation.index),
                         {{"checksum", checksum}, {"offset", std::to_string(offset)}},
                         bytes.substr(offset, kPartSize));
    }
  });
  return checksum;
}

// A replica refuses if the shard has a majority, from which the others then copy it.
bool install_upload(const DirectoryNodes& nodes, uint32_t shard_index,
                    const std::string& checksum) {
  std::atomic<uint32_t> installed_count = 0;
  visit_replicas(nodes, shard_index, [&](size_t node_index) {
    const std::string body = nodes.send_request(
        node_index, fmt::format("/v2/shards/{}/install", shard_index), {{"checksum", checksum}});
    if (nlohmann::json::parse(body).at("installed")) ++installed_count;
  });
  return installed_count == nodes.get_config().directory.replica_count;
}

}  // namespace

std::vector<uint32_t> install_shards(
    const DirectoryNodes& nodes, const std::vector<directory::ShardInstallation>& installations) {
  // The uploads take most of the time, and change nothing if they fail.
  std::vector<std::string> checksums(installations.size());
  admin::visit_concurrently(
      installations.size(),
      [&](size_t position) { checksums[position] = upload_shard(nodes, installations[position]); },
      kConcurrentShardCount);
  std::mutex mutex;
  std::vector<uint32_t> restored_indexes;
  admin::visit_concurrently(
      installations.size(),
      [&](size_t position) {
        if (!install_upload(nodes, installations[position].index, checksums[position])) return;
        const std::lock_guard lock(mutex);
        restored_indexes.push_back(installations[position].index);
      },
      kConcurrentShardCount);
  std::ranges::sort(restored_indexes);
  return restored_indexes;
}

}  // namespace listcast::cli
