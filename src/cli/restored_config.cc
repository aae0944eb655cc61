#include "cli/restored_config.h"

#include <fmt/format.h>

#include "cluster/config_error.h"
#include "cluster/merge.h"
#include "cluster/validate.h"
#include "directory/call_events.h"
#include "fleet/config_client.h"
#include "fleet/config_store.h"
#include "membership/placement.h"

namespace listcast::cli {
namespace {

using cluster::ClusterConfig;

class ContentRegisters final : public fleet::BlobRegisters {
 public:
  explicit ContentRegisters(directory::ShardContent& content) : content_(content) {}

  bool has_majority() override { return true; }
  std::string peek_blob(const std::string& key) override { return read_blob(key); }
  std::string read_blob(const std::string& key) override {
    const auto entry = content_.values.find(directory::make_blob_name(fleet::kConfigCallName, key));
    return entry == content_.values.end() ? "" : entry->second.second->blob();
  }
  bool replace_blob(const std::string& key, const std::string& /*expected*/,
                    const std::string& blob) override {
    directory::ValuePointer& value =
        content_.values[directory::make_blob_name(fleet::kConfigCallName, key)].second;
    auto next = value ? std::make_shared<directory::proto::CallValue>(*value)
                      : std::make_shared<directory::proto::CallValue>();
    next->set_blob(blob);
    next->set_has_room_state(true);
    next->set_version(std::max<uint64_t>(next->version(), 1));
    value = std::move(next);
    return true;
  }

 private:
  directory::ShardContent& content_;
};

void keep_later_state(std::optional<fleet::StoredState>& latest, const fleet::StoredState* other) {
  if (other != nullptr && (!latest || other->file.config.revision > latest->file.config.revision))
    latest = *other;
}

}  // namespace

void update_cluster_file(directory::Backup& source, const directory::Backup& disks,
                         const cluster::VersionedConfig& operator_file,
                         const cluster::ClusterKeys& keys) {
  const ClusterConfig& running = operator_file.config;
  const uint32_t index = membership::get_shard_index(running, fleet::kConfigCallName);
  if (!disks.shards.contains(index) || !source.shards.contains(index)) return;
  SystemRandom random;
  ContentRegisters source_registers(source.shards.at(index).content);
  fleet::ConfigStore store(source_registers, random);
  directory::ShardContent disk_content = disks.shards.at(index).content;
  ContentRegisters disk_registers(disk_content);
  fleet::ConfigStore disk_store(disk_registers, random);
  std::optional<fleet::StoredState> state;
  keep_later_state(state, store.read_state());
  keep_later_state(state, disk_store.read_state());
  const cluster::VersionedConfig restored_file = state ? state->file : cluster::VersionedConfig{};
  const auto keep_later_file = [&](const std::optional<cluster::VersionedConfig>& other) {
    const fleet::StoredState other_state{other.value_or(cluster::VersionedConfig{}),
                                         state ? state->records : fleet::NodeRecords{}};
    keep_later_state(state, other ? &other_state : nullptr);
  };
  keep_later_file(fleet::fetch_stored_config(running, keys));
  // Nodes and clients take no earlier revision than their own.
  keep_later_file(fleet::fetch_followed_config(running, keys));
  if (state && state->file.config.relays != running.relays)
    keep_later_file(fleet::fetch_followed_config(state->file.config, keys));
  if (!state) return;
  fleet::recover_owners(restored_file, running, *state);

  cluster::VersionedConfig& file = state->file;
  if (!operator_file.base.digest.empty() && operator_file.base.revision > file.config.revision)
    file.config = running;
  const ClusterConfig latest = file.config;
  cluster::copy_directory(running, file.config);
  try {
    cluster::validate_cluster_config(file.config);
  } catch (const cluster::ConfigError& error) {
    throw directory::BackupError(fmt::format(
        "has a cluster file that the running directory nodes do not fit: {}", error.what()));
  }
  if (file.config != latest)
    file.config.revision = std::max({file.config.revision, latest.revision + 1, running.revision});
  file.base = cluster::compute_version(file.config);
  store.write_state(*state);
}

}  // namespace listcast::cli
