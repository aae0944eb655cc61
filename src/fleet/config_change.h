// The changes that a directory node is asked to store, and its checks of them.
#pragma once

#include <memory>
#include <variant>

#include "cluster/cluster_keys.h"
#include "fleet/node_records.h"

namespace listcast::fleet {

struct NodeChange {
  bool is_removal = false;
  Registration registration;
  Caller caller;
};

struct WholeFileChange {
  cluster::VersionedConfig file;
  // An empty digest matches every file of that revision.
  cluster::ConfigVersion base;
};

using ConfigChange = std::variant<WholeFileChange, NodeChange>;
// The error, or nothing for a change that is saved.
using ChangeOutcome = std::optional<admin::HttpError>;

// Of the directory node that checks the changes.
struct ChangeContext {
  std::shared_ptr<const cluster::ClusterConfig> running_config;
  cluster::ClusterKeys keys;
  // Whether the state is stored, and not what the nodes run.
  bool is_stored = false;
  // Why the stored file cannot be read. Only a whole file can replace it.
  std::string parse_error;
};

// Applies those of `changes` that are valid, and returns their outcomes. The revision rises if the
// file changes. It may block while it asks other nodes.
std::vector<ChangeOutcome> apply_changes(std::vector<ConfigChange> changes,
                                         const ChangeContext& context, StoredState& state);

}  // namespace listcast::fleet
