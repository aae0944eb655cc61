#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "cli/command.h"
#include "cluster/cluster_config.h"
#include "cluster/cluster_keys.h"
#include "node/node_options.h"

namespace listcast::cli {

// Where `listcast up` writes its files, and where the other commands look by default.
inline constexpr const char* kDefaultStateDirectory = ".listcast";
inline constexpr const char* kClusterFileName = "cluster.toml";
inline constexpr const char* kKeysFileName = "keys.toml";

// Returns the copy of `cluster_file` from when it was last generated, applied or fetched.
inline std::filesystem::path get_base_file(const std::filesystem::path& cluster_file) {
  return cluster_file.string() + ".applied";
}

// Writes `text` to standard output at once, or throws std::system_error.
void write_output(std::string_view text);

// The options that commands share. A command adds those that it uses.
class CommonOptions {
 public:
  // --cluster, or $LISTCAST_CLUSTER, or .listcast/cluster.toml.
  void add_cluster_option(CLI::App& app);
  // --keys, or $LISTCAST_KEYS, or keys.toml beside the cluster file.
  void add_keys_option(CLI::App& app);
  void add_json_option(CLI::App& app);
  void add_all_options(CLI::App& app);

  // Both throw a CommandError that says how to name the file if it does not exist.
  std::filesystem::path get_cluster_file() const;
  std::filesystem::path get_keys_file() const;

  cluster::ClusterConfig load_config() const;
  // Returns what the node of `data_directory` would load. A registered one has no cluster file.
  cluster::ClusterConfig load_node_config(const std::filesystem::path& data_directory,
                                          const std::string& node_name) const;
  cluster::ClusterKeys load_keys() const;
  // Returns the bearer token of the operator HTTP API.
  std::string load_admin_token() const;

  bool is_json() const { return json_; }
  // Prints `json` with --json, and otherwise `text` unchanged.
  void print_result(const nlohmann::json& json, const std::string& text) const;

 private:
  std::string cluster_file_ = std::filesystem::path(kDefaultStateDirectory) / kClusterFileName;
  std::string keys_file_;
  bool json_ = false;
};

// The options of a node process: --cluster, --keys, --name and --data-directory.
class NodeProcessOptions {
 public:
  void add_options(CLI::App& app);
  // Throws a CommandError if the name, or a data directory that the node needs, is missing.
  node::NodeOptions get_node_options(bool needs_data_directory) const;
  // For a node that gets its configuration from the directory.
  node::NodeOptions get_options_without_file(const std::string& default_name) const;

 private:
  CommonOptions files_;
  std::string name_;
  std::string data_directory_;
};

}  // namespace listcast::cli
