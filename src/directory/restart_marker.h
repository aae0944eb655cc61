#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "directory/marker_file.h"

namespace listcast::directory {

// Names the latest durable transaction, in a System V shared memory segment. The kernel keeps it
// across restarts of the process and not of the machine, and no backup of files contains it, so a
// disk that matches it is provably current. A new container has lost the segment, and takes its
// values from a MarkerFile.
class RestartMarker {
 public:
  // Opens or creates this user's marker called `name`. Throws std::runtime_error if a segment has
  // the marker's key and is not private to this user, or cannot be opened.
  RestartMarker(const std::string& name, const std::filesystem::path& data_directory);
  ~RestartMarker();
  RestartMarker(const RestartMarker&) = delete;
  RestartMarker& operator=(const RestartMarker&) = delete;

  static key_t compute_key(const std::string& name);
  // Erases the user's unused markers whose data directory this process does not find, except for
  // the `kept_count` that were used last: another container's directory is not found either.
  static void erase_orphaned_segments(size_t kept_count);

  // Returns nothing if no id was written since the machine started.
  std::optional<uint64_t> read_transaction_id() const;
  // `id` is not 0.
  void write_transaction_id(uint64_t id);
  void clear() { write_transaction_id(0); }

  // Records that the disk with `disk_id` has durably reached `position`. See proto::StoredNode.
  void write_position(uint64_t disk_id, uint64_t position);
  // Whether that disk has been at a later position since the machine started. clear() keeps this.
  bool has_later_position(uint64_t disk_id, uint64_t position) const;
  // Not empty if the kernel provides no segment. The marker then holds no id, which is safe.
  const std::string& get_error() const { return error_; }

 private:
  struct Segment;

  void import_file(const MarkerFile& file);
  void update_file();

  Segment* segment_ = nullptr;
  std::optional<MarkerFile> file_;
  std::string error_;
};

}  // namespace listcast::directory
