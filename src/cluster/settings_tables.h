#pragma once

#include <string>

#include "cluster/cluster_config.h"
#include "cluster/toml_table.h"

namespace listcast::cluster {

// Reads the [relay] and [directory] tables, which the cluster and hosts files share. An absent key
// keeps the value in `config`.
void read_settings(const TableReader& root, ClusterConfig& config);
std::string format_settings(const ClusterConfig& config);

}  // namespace listcast::cluster
