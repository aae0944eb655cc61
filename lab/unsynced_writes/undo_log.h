// What the interposer and the lab agree on. Each data file has an undo log with one record per
// write or truncation since the file's last fsync.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdint>
#include <string>

namespace listcast::lab {

// The environment variables that name the tracked directory and the directory of the undo logs.
inline constexpr char kDataDirectoryVariable[] = "LISTCAST_LAB_DATA_DIRECTORY";
inline constexpr char kUndoDirectoryVariable[] = "LISTCAST_LAB_UNDO_DIRECTORY";

// Followed by the `byte_count` bytes that the file held at `offset`.
struct UndoRecord {
  uint64_t file_size = 0;
  uint64_t offset = 0;
  uint64_t byte_count = 0;
};

inline bool read_file_status(int descriptor, struct statx& status) {
  status = {};
  return statx(descriptor, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &status) == 0;
}

// The name survives a rename, and the creation time distinguishes a reused inode number.
inline std::string get_undo_log_name(const struct statx& status) {
  return std::to_string(status.stx_ino) + '-' + std::to_string(status.stx_btime.tv_sec) + '-' +
         std::to_string(status.stx_btime.tv_nsec);
}

}  // namespace listcast::lab
