#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <memory>

#include "base/random.h"
#include "directory/restart_marker.h"
#include "directory/storage.h"

namespace SQLite {
class Database;
}  // namespace SQLite

namespace listcast::directory {

// The database cannot be used until an operator acts: it has an unknown format version, or another
// process has it open.
struct UnusableDatabaseError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A replica's records in one SQLite file, each with a checksum. Blocking and single-threaded.
class RecordDatabase {
 public:
  // Opens or creates the database and fills `state`. What is readable of a damaged database is kept
  // and reported as not current. Throws std::runtime_error.
  RecordDatabase(const std::filesystem::path& data_directory, const std::string& marker_name,
                 StoredState& state);
  ~RecordDatabase();

  // Returns once `writes` is durable. After an exception the object must be destroyed, and the
  // next one finds the database not current.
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

  void open_file();
  // Returns whether the database matches the restart marker.
  bool load_records(StoredState& state);
  void recreate_file(const StoredState& state);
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
};

}  // namespace listcast::directory
