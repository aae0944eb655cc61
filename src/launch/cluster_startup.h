#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "base/time.h"
#include "cluster/node_list.h"

namespace listcast::launch {

// Follows nodes from the start of their processes until they are ready. Once every directory node
// among them answers, it initializes the directory, unless a disk has data.
class ClusterStartup {
 public:
  // `nodes` has all of the cluster's directory nodes, or none. For `unused_key_proof`, which may be
  // empty, see cluster/unused_keys.h.
  ClusterStartup(std::vector<cluster::NodeSummary> nodes, std::string admin_token,
                 std::string unused_key_proof);

  // Returns the name of a node whose /readyz has not yet succeeded. Call it until there is none.
  std::optional<std::string> find_unready_node();
  // Throws std::runtime_error, with a node's name, after `timeout`.
  void wait_until_ready(Duration timeout);

 private:
  admin::AdminClient create_client(const cluster::NodeSummary& node) const;
  // Returns the name of a directory node that has to answer first.
  std::optional<std::string> initialize_directory() const;

  std::vector<cluster::NodeSummary> nodes_;
  std::string admin_token_;
  std::string unused_key_proof_;
  bool is_directory_initialized_ = false;
  size_t ready_count_ = 0;
};

}  // namespace listcast::launch
