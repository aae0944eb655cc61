#pragma once

#include <vector>

#include "cluster/cluster_config.h"

namespace listcast::gateway {

// Returns the addresses beside the advertised one at which the socket of `media_address` receives.
// A client needs one behind the gateway's own NAT, or with only the other IP version.
std::vector<SocketAddress> list_alternative_addresses(const cluster::NodeAddress& media_address);

}  // namespace listcast::gateway
