// The command lines with which `listcast up`, the lab and the benchmarks run nodes as children.
#pragma once

#include <filesystem>
#include <string>

#include "io/child_process.h"

namespace listcast::launch {

struct ClusterPaths {
  // The `listcast` program.
  std::filesystem::path program;
  std::filesystem::path cluster_file;
  std::filesystem::path keys_file;
  std::filesystem::path log_directory;
};

struct NodeOptions {
  // See cluster::NodeSummary.
  std::string kind;
  std::string name;
  // Used if has_data_directory(kind). The node creates it.
  std::filesystem::path data_directory;
  // Used by a directory node, which finds no restart marker in a new scope, as after a reboot.
  std::string marker_scope;
};

bool has_data_directory(const std::string& kind);

// Runs `listcast COMMAND` on the cluster's files, with its output in `log_name`.log.
io::SpawnOptions describe_command(const ClusterPaths& paths, const std::string& command,
                                  const std::string& log_name);
io::SpawnOptions describe_node(const ClusterPaths& paths, const NodeOptions& node);

}  // namespace listcast::launch
