#pragma once

#include <filesystem>
#include <string>

namespace listcast::node {

// The command-line arguments of a node process.
struct NodeOptions {
  std::filesystem::path cluster_file;
  std::filesystem::path keys_file;
  // The node's `name` in the cluster file.
  std::string name;
  // Unused by relays.
  std::filesystem::path data_directory;
};

}  // namespace listcast::node
