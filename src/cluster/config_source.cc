#include "cluster/config_source.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cluster/cluster_file.h"
#include "cluster/config_error.h"

namespace listcast::cluster {

ConfigSource::ConfigSource(std::filesystem::path cluster_file,
                           const std::filesystem::path& data_directory)
    : cluster_file_(std::move(cluster_file)),
      copy_file_(data_directory.empty() ? "" : data_directory / "followed-cluster.toml") {
  if (std::error_code error; !std::filesystem::exists(copy_file_, error)) return;
  config_ = followed_config_ = std::make_shared<ClusterConfig>(load_cluster_config(copy_file_));
}

ClusterConfig ConfigSource::load_config() {
  std::shared_ptr<const ClusterConfig> config;
  if (!cluster_file_.empty())
    config = std::make_shared<ClusterConfig>(load_cluster_config(cluster_file_));
  const std::lock_guard lock(mutex_);
  if (config && followed_config_ && config->name != followed_config_->name) {
    throw ConfigError(fmt::format("{} is of cluster {:?}, but {} is of {:?}",
                                  cluster_file_.string(), config->name, copy_file_.string(),
                                  followed_config_->name));
  }
  if (followed_config_ && (!config || followed_config_->revision > config->revision))
    config = followed_config_;
  if (!config) throw ConfigError("the node has no cluster file");
  config_ = config;
  return *config;
}

std::shared_ptr<const ClusterConfig> ConfigSource::get_config() const {
  const std::lock_guard lock(mutex_);
  return config_;
}

void ConfigSource::adopt_config(ClusterConfig config) {
  try {
    if (!copy_file_.empty()) {
      std::filesystem::create_directories(copy_file_.parent_path());
      save_cluster_config(copy_file_, config);
    }
  } catch (const std::system_error& error) {
    spdlog::error("a restart would lose revision {}: {}", config.revision, error.what());
  }
  const std::lock_guard lock(mutex_);
  config_ = followed_config_ = std::make_shared<ClusterConfig>(std::move(config));
}

}  // namespace listcast::cluster
