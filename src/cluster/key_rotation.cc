#include "cluster/key_rotation.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>

#include "cluster/generate.h"
#include "cluster/key_lists.h"
#include "cluster/key_roles.h"

namespace listcast::cluster {
namespace {

void start_stage(const ClusterConfig& config, ClusterKeys& keys, RotationStage expected_stage,
                 RotationStage next_stage) {
  // Indexed by RotationStage.
  constexpr std::array<const char*, 3> kNextStageNames = {"add", "promote", "retire"};
  require_keys(keys, KeyRole::kRelay);
  check_directory_keys(config, keys);
  if (keys.rotation_stage != expected_stage) {
    throw ConfigError(fmt::format("the next rotation stage is `{}`, not `{}`",
                                  kNextStageNames.at(to_integer(keys.rotation_stage)),
                                  kNextStageNames.at(to_integer(expected_stage))));
  }
  keys.rotation_stage = next_stage;
}

void publish_directory_keys(ClusterConfig& config, const ClusterKeys& keys) {
  config.directory_keys.clear();
  for (const DirectoryKey& key : keys.directory) {
    config.directory_keys.push_back(derive_public_key(key));
  }
}

// Ids count upwards and wrap, so that a retired id is not used again soon.
template <typename KeyType>
void assign_next_id(KeyType& key, const KeyType& current_key) {
  key.id = current_key.id + 1;
}

void assign_next_id(TokenKey& key, const TokenKey& current_key) {
  uint32_t number = 0;
  key.id = std::to_string(absl::SimpleAtoi(current_key.id, &number) ? uint64_t{number} + 1 : 1);
}

// Admin tokens have no id.
void assign_next_id(std::string& /*key*/, const std::string& /*current_key*/) {}

}  // namespace

void add_new_keys(ClusterConfig& config, ClusterKeys& keys,
                  const std::vector<std::string>& list_names, Random& random) {
  start_stage(config, keys, RotationStage::kNone, RotationStage::kAdded);
  ClusterKeys fresh_keys = generate_keys(random);
  visit_key_lists(
      [&](std::string_view name, auto& list, auto& fresh_list) {
        // The later stages would promote or remove a second key that they did not add.
        if (list.size() > 1) {
          throw ConfigError(
              fmt::format("rotation needs one [[{}]] key, found {}", name, list.size()));
        }
        if (std::ranges::find(list_names, name) == list_names.end()) return;
        assign_next_id(fresh_list.front(), list.front());
        list.push_back(fresh_list.front());
      },
      keys, fresh_keys);
  publish_directory_keys(config, keys);
}

void promote_new_keys(ClusterConfig& config, ClusterKeys& keys) {
  start_stage(config, keys, RotationStage::kAdded, RotationStage::kPromoted);
  visit_key_lists([](std::string_view, auto& list) { std::ranges::reverse(list); }, keys);
  publish_directory_keys(config, keys);
}

void retire_old_keys(ClusterConfig& config, ClusterKeys& keys) {
  start_stage(config, keys, RotationStage::kPromoted, RotationStage::kNone);
  visit_key_lists([](std::string_view, auto& list) { list.resize(1); }, keys);
  publish_directory_keys(config, keys);
}

}  // namespace listcast::cluster
