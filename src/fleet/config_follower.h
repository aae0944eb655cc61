#pragma once

#include <atomic>
#include <deque>

#include "base/random.h"
#include "cluster/config_source.h"
#include "cluster/node_list.h"

namespace listcast::fleet {

// Makes a running node reload each revision that the directory stores. It calls the node's own
// /v1/reload, so the node checks the file as it checks one that was installed by hand. A relay or a
// gateway that a revision no longer lists gets SIGTERM instead, and so drains.
class ConfigFollower {
 public:
  static constexpr Duration kTickInterval = 250ms;

  // `source` outlives the follower, and lists `node_name`. Throws cluster::ConfigError.
  ConfigFollower(cluster::ConfigSource& source, std::filesystem::path keys_file,
                 const std::string& node_name);

  // One thread calls it every kTickInterval. It blocks.
  void handle_tick(TimePoint now);
  // Thread-safe.
  bool is_removed() const { return is_removed_; }

 private:
  struct Download {
    TimePoint release_time;
    cluster::ClusterConfig config;
  };

  void poll_directory(TimePoint now);
  void request_reload(TimePoint now);

  cluster::ConfigSource& source_;
  const std::filesystem::path keys_file_;
  cluster::NodeSummary node_;
  SystemRandom random_;
  // The oldest first.
  std::deque<Download> downloads_;
  TimePoint poll_time_;
  bool has_poll_failed_ = false;
  size_t poll_index_ = 0;
  std::string logged_refusal_;
  // kNever while the node runs the newest released file.
  TimePoint reload_time_ = kNever;
  Duration retry_delay_{};
  std::atomic<bool> is_removed_ = false;
};

}  // namespace listcast::fleet
