#include "cluster/reload.h"

#include <fmt/format.h>
#include <sodium.h>

#include "cluster/cluster_file.h"
#include "cluster/find_node.h"
#include "cluster/keys_file.h"

namespace listcast::cluster {
namespace {

template <typename Value>
void check_unchanged(const std::string& key_path, const Value& previous, const Value& next) {
  if (previous == next) return;
  throw KeyError(key_path,
                 fmt::format("cannot change from {} to {} in a running cluster", previous, next));
}

void check_directory_nodes(const ClusterConfig& previous, const ClusterConfig& next) {
  check_unchanged("directory.generation", previous.directory.generation, next.directory.generation);
  check_unchanged("directory.replica_count", previous.directory.replica_count,
                  next.directory.replica_count);
  // An added node copies its shards from their other replicas.
  if (next.directories.size() < previous.directories.size() || next.directory.replica_count == 1) {
    check_unchanged("directories", previous.directories.size(), next.directories.size());
  }
  for (size_t index = 0; index < previous.directories.size(); ++index) {
    const std::string path = fmt::format("directories[{}]", index);
    const DirectoryNode& node = next.directories[index];
    check_unchanged(path + ".name", previous.directories[index].name, node.name);
    check_unchanged(path + ".id", previous.directories[index].id, node.id);
    check_unchanged(path + ".site", previous.directories[index].site, node.site);
  }
}

std::string hash_text(std::string_view text) {
  Key digest{};
  crypto_generichash(digest.data(), digest.size(), as_bytes(text).data(), text.size(), nullptr, 0);
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(8), ""));
}

}  // namespace

void check_reload(const ClusterConfig& previous, const ClusterConfig& next) {
  check_unchanged("name", previous.name, next.name);
  if (next.revision < previous.revision) {
    throw KeyError("revision",
                   fmt::format("{} is older than the running {}; to return to this "
                               "file's content, set `revision = {}` in it",
                               next.revision, previous.revision, previous.revision + 1));
  }
  check_unchanged("directory.shard_count", previous.directory.shard_count,
                  next.directory.shard_count);
  // The directory nodes check a later generation against their disks.
  if (next.directory.generation <= previous.directory.generation)
    check_directory_nodes(previous, next);
  for (size_t index = 0; index < next.relays.size(); ++index) {
    const RelayNode& relay = next.relays[index];
    if (const RelayNode* previous_relay = find_node(previous.relays, relay.name)) {
      check_unchanged(fmt::format("relays[{}].id", index), to_integer(previous_relay->id),
                      to_integer(relay.id));
    }
  }
}

std::string compute_fingerprint(const ClusterConfig& config) {
  return hash_text(format_cluster_config(config));
}

std::string compute_fingerprint(const ClusterKeys& keys, KeyRole role) {
  return hash_text(format_cluster_keys(select_keys(keys, role)));
}

}  // namespace listcast::cluster
