#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <filesystem>
#include <memory>

#include "base/random.h"
#include "directory/restart_marker.h"
#include "directory/storage.h"

namespace SQLite {
class Database;
}  // namespace SQLite

namespace listcast::directory {

// The database cannot be used until an operator acts: it has an unknown format version or the
// write-ahead log of another database, or another process has it open.
struct UnusableDatabaseError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The disk is full or fails. A later attempt may succeed.
struct DiskError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A replica's records in one SQLite file, each with a checksum. Blocking and single-threaded.
class RecordDatabase {
 public:
  // Opens or creates the database and fills `state`. What is readable of a damaged database is kept
  // with kDamageKey, and reported as not current. Throws DiskError, or another std::runtime_error.
  RecordDatabase(const std::filesystem::path& data_directory, const std::string& marker_name,
                 StoredState& state);
  ~RecordDatabase();

  static bool exists(const std::filesystem::path& data_directory);

  // Returns once `writes` is durable. After an exception the object must be destroyed, and the
  // next one finds the database not current. Files that were deleted meanwhile are written again.
  void write_transaction(const std::vector<StorageWrite>& writes);
  // Describes the damage that opening found. Empty if there was none.
  const std::string& get_damage() const { return damage_; }
  const RestartMarker& get_marker() const { return marker_; }

 private:
  struct WriteStatements;

  struct Row {
    int64_t id = 0;
    uint32_t checksum = 0;
  };

  // A file's device and inode, or zeros if it is missing.
  using FileId = std::pair<dev_t, ino_t>;

  void open_database(StoredState& state);
  // Rewrites a database of a release before 0.5.0, so that each later log names its file.
  void add_creation_id(const StoredState& state);
  void open_file(const std::filesystem::path& path);
  void check_format();
  void read_records(StoredState& state);
  // Throws UnusableDatabaseError unless the node record in `state` can follow `file_record`.
  void check_log(const std::string& file_record, const StoredState& state);
  bool has_read_all_records() const;
  // Replaces `state` with the file's records, if those are complete without the write-ahead log.
  // Returns whether they are.
  bool read_without_log(StoredState& state);
  // Returns whether the database matches the restart marker.
  bool check_records();
  // Replaces the database atomically with one that holds `state`.
  void recreate_file(const StoredState& state);
  // Of the database and its write-ahead log.
  std::array<FileId, 2> read_file_ids() const;
  void restore_files();
  void write_rows(const std::vector<StorageWrite>& writes);

  const std::filesystem::path path_;
  RestartMarker marker_;
  SystemRandom random_;
  std::unique_ptr<SQLite::Database> database_;
  std::unique_ptr<WriteStatements> statements_;
  absl::flat_hash_map<std::string, Row> rows_;
  int64_t last_row_id_ = 0;
  // The sum of all checksums. It reveals a missing or outdated row.
  uint64_t checksum_sum_ = 0;
  uint64_t transaction_id_ = 0;
  std::string damage_;
  // Those of the open files.
  std::array<FileId, 2> file_ids_;
};

}  // namespace listcast::directory
