#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace listcast::lab {

// The data directory of one node, and the faults that act on it. The node must not be running, or
// must be stopped, while one of them does.
class NodeDisk {
 public:
  // Creates its directories below `root_directory`.
  explicit NodeDisk(const std::filesystem::path& root_directory);

  const std::filesystem::path& get_data_directory() const { return data_directory_; }
  // Returns the environment under which a process's unsynced writes can be discarded.
  std::map<std::string, std::string> get_tracking_environment() const;

  // Restores each file to its contents at its last fsync. Creations, renames and removals stay.
  void discard_unsynced_writes();
  void erase_data();
  void save_snapshot(const std::string& name);
  void restore_snapshot(const std::string& name);

 private:
  std::filesystem::path root_directory_;
  std::filesystem::path data_directory_;
  std::filesystem::path undo_directory_;
};

void clear_directory(const std::filesystem::path& directory);

}  // namespace listcast::lab
