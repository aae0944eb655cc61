#pragma once

#include <filesystem>
#include <functional>
#include <mutex>

#include "cluster/config_selection.h"

namespace listcast::cluster {

// A node's configuration: its cluster file, combined with the one that the directory stores. It
// keeps that in the node's data directory, so the node restarts without the directory. Thread-safe.
class ConfigSource {
 public:
  struct State {
    NodeFiles files;
    // What `files` select. Null without any file.
    std::shared_ptr<const ClusterConfig> config;
    // A stored file that the node has yet to take, or null.
    FilePointer offer;
    bool is_offer_refused = false;
  };

  // Either path may be empty. Reads the files, and writes none. Throws ConfigError.
  ConfigSource(std::filesystem::path cluster_file, std::filesystem::path data_directory,
               std::string node_name);

  State get_state() const;
  // Returns what the node would run with the stored file `followed`, which may be null.
  Selection preview_config(FilePointer followed) const;
  // Takes `followed`, which may be null, while the node does not run. These two log a failed write.
  void adopt_config(FilePointer followed);
  // Keeps a file that the node can start with, but not reload, for its next start.
  void store_config(const VersionedConfig& followed);
  // The next reloads try `followed`, which may be null.
  void offer_config(FilePointer followed);

  // Returns what the node has to run. Throws ConfigError if there is no file at all.
  ClusterConfig load_config() const;
  // Reads the cluster file again. `reload` calls load_config, and throws std::runtime_error to
  // refuse the result. Nothing is written unless it accepts. A refused cluster file does not hold
  // back the offer, nor the reverse. Throws unless the node now runs the cluster file.
  void run_reload(const std::function<void()>& reload);

 private:
  NodeFiles replace_followed_file(NodeFiles files, FilePointer followed) const;
  Selection select_checked_config(const NodeFiles& files) const;
  void reload_files(const NodeFiles& files, const std::function<void()>& reload);
  void commit_files(NodeFiles files, Selection selection);
  void write_file(const char* name, const VersionedConfig& file) const;

  const std::filesystem::path cluster_file_;
  const std::filesystem::path data_directory_;
  const std::string node_name_;
  mutable std::mutex mutex_;
  State state_;
  // What a running reload tries, or null.
  std::shared_ptr<const ClusterConfig> candidate_;
  // Orders the writes, and guards the next two.
  std::mutex disk_mutex_;
  FilePointer written_merge_base_;
  std::string logged_refusal_;
};

}  // namespace listcast::cluster
