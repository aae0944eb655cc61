#pragma once

#include <string_view>

#include "base/random.h"
#include "cluster/generate.h"

namespace listcast::cluster {

// Generates a cluster from the text of a hosts file, which lists the IP addresses of each site's
// machines. Throws ConfigError.
GeneratedCluster generate_from_hosts(std::string_view text, std::string_view source_name,
                                     Random& random);

}  // namespace listcast::cluster
