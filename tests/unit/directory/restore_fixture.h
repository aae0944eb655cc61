// What `listcast directory backup` and `restore` do, on the in-memory cluster. Every node holds
// every shard.
#pragma once

#include "directory/online_backup.h"
#include "directory/restore.h"
#include "tests/unit/directory/test_directory.h"

namespace listcast::directory {

class RestoreFixture : public DirectoryTest {
 protected:
  MajorityReader make_reader(uint32_t shard_index, const std::vector<size_t>& node_indexes) {
    return {[=, this](bool /*includes_values*/) {
              std::vector<ShardContent> copies;
              copies.reserve(node_indexes.size());
              for (const size_t node : node_indexes)
                copies.push_back(nodes[node].replica->export_shard(shard_index).content);
              return copies;
            },
            [=, this](const std::vector<std::string>& names) {
              ShardContent content;
              for (const std::string& name : names) {
                nodes[node_indexes.front()].replica->read_register(
                    network.now, name, [&](const CommitPointer& commit) {
                      if (commit) content.values[name] = {commit->ballot, commit->value};
                    });
              }
              EXPECT_TRUE(wait_until([&] { return content.values.size() == names.size(); }, 5s));
              return content;
            }};
  }

  Backup take_backup(const std::vector<size_t>& node_indexes = {0, 1}) {
    Backup backup{.directory_id = get_status(node_indexes.front()).disk.directory_id.value_or(0),
                  .time_ms = get_wall_time().time_since_epoch() / 1ms,
                  .shard_count = config->directory.shard_count};
    for (uint32_t index = 0; index < backup.shard_count; ++index)
      backup.shards[index].content = read_running_shard(make_reader(index, node_indexes));
    return decode_backup(encode_backup(backup));
  }

  // Replaces every disk with an empty one, and restores `backup` there.
  void restore_backup(const Backup& backup, bool keeps_members) {
    for (size_t index = 0; index < nodes.size(); ++index) erase_disk(index);
    for (size_t index = 0; index < nodes.size(); ++index) start_node(index);
    run_for(1s);
    const RestoreOptions options{.keeps_members = keeps_members,
                                 .records_events = !webhook_nodes.empty(),
                                 .directory_id = derive_directory_id(backup.directory_id, random),
                                 .clock = {get_wall_time(), config->directory.max_token_lifetime}};
    for (uint32_t index = 0; index < backup.shard_count; ++index) {
      const ShardInstallation installation = prepare_installation(backup, index, options, random);
      for (TestNode& node : nodes) {
        node.replica->install_shard(network.now, installation, [](InstallResult result) {
          EXPECT_EQ(result, InstallResult::kInstalled);
        });
      }
    }
    for (size_t index = 0; index < nodes.size(); ++index)
      ASSERT_TRUE(wait_until([&] { return is_available(index); }, 10s));
  }
};

}  // namespace listcast::directory
