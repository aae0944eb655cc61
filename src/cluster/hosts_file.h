#pragma once

#include <string_view>

#include "base/random.h"
#include "cluster/generate.h"

namespace listcast::cluster {

// Generates a cluster from the text of a hosts file, which lists each site's machines.
// Throws ConfigError.
GeneratedCluster generate_from_hosts(std::string_view text, std::string_view source_name,
                                     Random& random, const HostResolver& resolver);

}  // namespace listcast::cluster
