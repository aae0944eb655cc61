#pragma once

#include <filesystem>
#include <string>

#include "cluster/config_source.h"

namespace listcast::node {

// The command-line arguments of a node process.
struct NodeOptions {
  // Only for messages, if `config_source` has none.
  std::filesystem::path cluster_file;
  std::filesystem::path keys_file;
  // The node's `name` in the cluster file.
  std::string name;
  // Optional for relays and gateways.
  std::filesystem::path data_directory;
  // Never null. A node loads its configuration from it at its start and at each reload.
  std::shared_ptr<cluster::ConfigSource> config_source;
  // A relay or gateway calls it at SIGINT.
  std::function<void()> report_interrupt = [] {};

  // Returns a function for AdminServer::run_reload. See ConfigSource::run_reload.
  std::function<void()> wrap_reload(std::function<void()> reload) const {
    return [this, reload = std::move(reload)] { config_source->run_reload(reload); };
  }
};

}  // namespace listcast::node
