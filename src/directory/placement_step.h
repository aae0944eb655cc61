#pragma once

#include "directory/peer_network.h"

namespace listcast::directory {

// Throws std::runtime_error if `placement` is no step from the context's, or if the step has to
// wait for a node. A disk without a directory id waits for none.
void check_placement_step(const NodeContext& context, const PeerNetwork& network,
                          const Placement& placement, bool has_directory_id);

}  // namespace listcast::directory
