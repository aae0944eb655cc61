#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "io/file_descriptor.h"

namespace listcast::directory {

// The content of a RestartMarker.
struct MarkerValues {
  uint64_t transaction_id = 0;
  uint64_t disk_id = 0;
  uint64_t position = 0;
};

// Carries a restart marker from one container to the next, in the data directory. The file proves
// that it is the latest one by what no copy keeps: the kernel's boot id, its inode's birth and
// change times, and its page in the page cache, which a remount of a snapshot drops.
class MarkerFile {
 public:
  struct Content {
    // The transaction id is 0 unless the file is provably the latest one.
    MarkerValues values;
    // The data directory has been copied since the machine started.
    bool is_copy = false;
  };

  MarkerFile(const std::string& marker_name, const std::filesystem::path& data_directory);
  // Writes the file again, because closing the database changes the directory.
  ~MarkerFile();

  // Returns zeros unless this marker has written the file since the machine started.
  Content read_content() const;
  // Removes the file if the write fails.
  void write_values(const MarkerValues& values);

 private:
  const std::filesystem::path path_;
  // Of the boot id and the marker's name.
  const uint64_t scope_hash_;
  io::FileDescriptor file_;
  int64_t birth_time_ns_ = 0;
  std::optional<MarkerValues> written_values_;
};

}  // namespace listcast::directory
