#pragma once

#include <atomic>
#include <deque>

#include "base/random.h"
#include "cluster/cluster_keys.h"
#include "cluster/config_source.h"
#include "cluster/node_list.h"

namespace listcast::fleet {

// Makes a running node reload each revision that the directory stores. It calls the node's own
// /v1/reload, so the node checks the file as it checks one that was installed by hand. A relay or a
// gateway that a revision no longer lists gets SIGTERM instead, and so drains. On a directory node,
// it also submits the edits of a file that was installed by hand.
class ConfigFollower {
 public:
  static constexpr Duration kTickInterval = 250ms;

  // `source` outlives the follower, and lists `node_name`. A node that has registered itself is
  // also removed if another one takes its entry. Throws cluster::ConfigError.
  ConfigFollower(cluster::ConfigSource& source, std::filesystem::path keys_file,
                 const std::string& node_name, bool is_registered);

  // One thread calls it every kTickInterval. It blocks.
  void handle_tick(TimePoint now);
  // These are thread-safe. After the first, handle_tick waits for no decision of the directory.
  void request_stop() { is_stopping_ = true; }
  bool is_removed() const { return is_removed_; }

 private:
  struct Download {
    TimePoint release_time;
    cluster::FilePointer file;
  };

  void poll_directory(TimePoint now);
  void download_file(TimePoint now, const SocketAddress& node,
                     const cluster::ClusterConfig& running);
  void submit_edits(TimePoint now, const cluster::ClusterConfig& running);
  void release_file(TimePoint now, const cluster::FilePointer& file);
  void request_reload(TimePoint now);
  void store_refused_file(const cluster::ClusterKeys& keys);

  cluster::ConfigSource& source_;
  const std::filesystem::path keys_file_;
  const bool is_registered_;
  cluster::NodeSummary node_;
  SystemRandom random_;
  // The latest stored file that is known, or null.
  cluster::FilePointer latest_file_;
  // The oldest first.
  std::deque<Download> downloads_;
  TimePoint poll_time_;
  bool is_poll_confirmed_ = true;
  size_t poll_index_ = 0;
  std::string logged_refusal_;
  TimePoint submission_time_;
  TimePoint reload_time_;
  Duration retry_delay_{};
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_removed_ = false;
};

}  // namespace listcast::fleet
