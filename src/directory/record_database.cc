#include "directory/record_database.h"

#include <SQLiteCpp/SQLiteCpp.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>
#include <sys/stat.h>
#include <zlib.h>

#include "directory/register_store.h"
#include "directory/timeline.h"
#include "io/sync_directory.h"

namespace listcast::directory {
namespace {

constexpr int kFormatVersion = 1;
constexpr const char* kFileName = "directory.sqlite";
// 16 MiB.
constexpr int kCheckpointPageCount = 4000;

// Later formats take the even numbers below 256, into which no flipped bit turns kFormatVersion.
bool is_later_format(int version) {
  return version > 0 && version < 256 && version % 2 == 0;
}

std::filesystem::path get_log_path(const std::filesystem::path& path) {
  return path.string() + "-wal";
}

// Replaces SQLite's automatic checkpoint, which ignores its errors. An error fails the commit.
int checkpoint_full_log(void* /*context*/, sqlite3* database, const char* name, int page_count) {
  return page_count < kCheckpointPageCount ? SQLITE_OK : sqlite3_wal_checkpoint(database, name);
}

void create_data_directory(const std::filesystem::path& data_directory) {
  if (!std::filesystem::create_directories(data_directory)) return;
  // The records hold the members' incarnations, which are credentials.
  std::filesystem::permissions(data_directory, std::filesystem::perms::owner_all);
  io::sync_directory(data_directory / "..");
}

bool is_disk_error(int error_number) {
  return error_number == ENOSPC || error_number == EDQUOT || error_number == EIO;
}

uint32_t compute_checksum(std::string_view key, std::string_view value) {
  const uLong key_checksum = crc32_z(key.size(), as_bytes(key).data(), key.size());
  return value.empty() ? key_checksum : crc32_z(key_checksum, as_bytes(value).data(), value.size());
}

bool is_corruption(const SQLite::Exception& error) {
  const int code = error.getErrorCode() & 0xff;
  // SQLITE_ERROR is what a query returns when the schema is damaged.
  return code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_ERROR;
}

std::unique_ptr<SQLite::Database> open_without_log(const std::filesystem::path& path) {
  const std::string encoded_path = absl::StrReplaceAll(std::filesystem::absolute(path).string(),
                                                       {{"%", "%25"}, {"?", "%3f"}, {"#", "%23"}});
  return std::make_unique<SQLite::Database>(fmt::format("file://{}?immutable=1", encoded_path),
                                            SQLite::OPEN_READONLY | SQLite::OPEN_URI);
}

// Drawn when the database is created. 0 if a release before 0.5.0 created it, and empty if damage
// has made it differ from its copy.
std::optional<int64_t> read_creation_id(const SQLite::Database& database) {
  constexpr int kColumnIndex = 3;
  SQLite::Statement head(database, "SELECT * FROM head");
  if (!head.executeStep()) return {};
  if (head.getColumnCount() <= kColumnIndex + 1) return 0;
  const int64_t id = head.getColumn(kColumnIndex).getInt64();
  return id == head.getColumn(kColumnIndex + 1).getInt64() ? std::optional(id) : std::nullopt;
}

struct FileIdentity {
  std::optional<int64_t> creation_id;
  // Only of a file whose creation id is 0.
  std::string node_record;
};

// Empty without a log, and if the file is missing, is damaged or has had no checkpoint.
FileIdentity read_identity_without_log(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path) || !std::filesystem::exists(get_log_path(path))) return {};
  try {
    const std::unique_ptr<SQLite::Database> database = open_without_log(path);
    FileIdentity identity{read_creation_id(*database)};
    if (identity.creation_id != 0) return identity;
    SQLite::Statement record(*database,
                             "SELECT value, checksum FROM records WHERE key = CAST(? AS BLOB)");
    record.bind(1, kNodeKey);
    if (record.executeStep() && compute_checksum(kNodeKey, record.getColumn(0).getString()) ==
                                    record.getColumn(1).getUInt()) {
      identity.node_record = record.getColumn(0).getString();
    }
    return identity;
  } catch (const SQLite::Exception& error) {
    if (!is_corruption(error)) throw;
    return {};
  }
}

void execute_statement(SQLite::Statement& statement) {
  statement.exec();
  statement.reset();
}

// Renames the database in `data_directory`, and returns its new path.
std::filesystem::path archive_database(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kFileName;
  std::filesystem::path archive_path;
  for (int index = 1; archive_path.empty() || std::filesystem::exists(archive_path); ++index)
    archive_path = data_directory / fmt::format("foreign-{}.sqlite", index);
  if (std::filesystem::exists(get_log_path(path)))
    std::filesystem::rename(get_log_path(path), get_log_path(archive_path));
  std::filesystem::rename(path, archive_path);
  io::sync_directory(data_directory);
  return archive_path;
}

}  // namespace

struct RecordDatabase::WriteStatements {
  SQLite::Database& database;
  SQLite::Statement begin{database, "BEGIN"};
  SQLite::Statement replace{database, "INSERT OR REPLACE INTO records VALUES (?, ?, ?, ?)"};
  SQLite::Statement erase{database, "DELETE FROM records WHERE id = ?"};
  SQLite::Statement head{database,
                         "UPDATE head SET transaction_id = ?, previous_id = ?, checksum_sum = ?"};
  SQLite::Statement commit{database, "COMMIT"};
};

bool RecordDatabase::exists(const std::filesystem::path& data_directory) {
  std::error_code error;
  return std::filesystem::exists(data_directory / kFileName, error);
}

RecordDatabase::RecordDatabase(const std::filesystem::path& data_directory,
                               const std::string& marker_name, StoredState& state)
    : path_(data_directory / kFileName), marker_(marker_name, data_directory) {
  try {
    create_data_directory(data_directory);
    open_database(state);
  } catch (const SQLite::Exception& error) {
    const int code = error.getErrorCode() & 0xff;
    if (code == SQLITE_BUSY)
      throw UnusableDatabaseError(fmt::format("another process is using {}", path_.string()));
    if (code == SQLITE_FULL || code == SQLITE_IOERR) throw DiskError(error.what());
    throw;
  } catch (const std::system_error& error) {
    if (is_disk_error(error.code().value())) throw DiskError(error.what());
    throw;
  }
  file_ids_ = read_file_ids();
}

RecordDatabase::~RecordDatabase() = default;

void RecordDatabase::open_database(StoredState& state) {
  state = {};
  bool is_complete = false;
  try {
    const auto [creation_id, node_record] = read_identity_without_log(path_);
    open_file(path_);
    check_format();
    read_records(state);
    // The log of another database can hold all of its pages.
    is_complete =
        has_read_all_records() && (!creation_id || creation_id == read_creation_id(*database_));
    if (is_complete && !node_record.empty()) check_log(node_record, state);
    if (!is_complete && damage_.empty()) damage_ = "records are missing or outdated";
    state.is_current = check_records();
  } catch (const SQLite::Exception& error) {
    if (!is_corruption(error)) throw;
    damage_ = error.what();
  }
  if (state.is_current) return add_creation_id(state);
  marker_.clear();
  if (!damage_.empty() && !is_complete && !read_without_log(state))
    state.entries.try_emplace(kDamageKey);
  if (const proto::StoredNode node = parse_stored_node(state);
      marker_.has_later_position(node.disk_id(), node.position())) {
    if (damage_.empty())
      damage_ = "it is a copy, or lacks changes that this machine has saved in it";
    state.entries.try_emplace(kDamageKey);
  }
  if (!damage_.empty()) {
    recreate_file(state);
  } else if (!state.entries.empty()) {
    // After a failed fsync, pages may be readable from the cache and yet missing on the disk. The
    // first checkpoint keeps the log from growing with each attempt while checkpoints fail.
    database_->exec("PRAGMA wal_checkpoint(TRUNCATE); VACUUM; PRAGMA wal_checkpoint(TRUNCATE)");
  }
  add_creation_id(state);
}

// Adding a column would leave a log with an id beside a file without one.
void RecordDatabase::add_creation_id(const StoredState& state) {
  if (read_creation_id(*database_) != 0) return;
  database_->exec("PRAGMA wal_checkpoint(TRUNCATE)");
  recreate_file(state);
  if (state.is_current) marker_.write_transaction_id(transaction_id_);
}

void RecordDatabase::open_file(const std::filesystem::path& path) {
  statements_.reset();
  database_.reset();
  database_ = std::make_unique<SQLite::Database>(path.string(),
                                                 SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE);
  // The exclusive lock keeps a second process out, and lets the log work without shared memory.
  database_->exec(
      "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
      "PRAGMA cache_size = -65536; PRAGMA temp_store = MEMORY;"
      "PRAGMA journal_size_limit = 33554432");
  sqlite3_wal_hook(database_->getHandle(), checkpoint_full_log, nullptr);
}

void RecordDatabase::check_format() {
  const int version = database_->execAndGet("PRAGMA user_version").getInt();
  if (version == kFormatVersion) return;
  if (is_later_format(version)) {
    throw UnusableDatabaseError(
        fmt::format("{} has format version {}; this program reads version {}", path_.string(),
                    version, kFormatVersion));
  }
  if (version != 0 || database_->tableExists("records")) {
    damage_ = fmt::format("the format version is {}", version);
    return;
  }
  database_->exec(fmt::format(
      "BEGIN;"
      "CREATE TABLE records (id INTEGER PRIMARY KEY, key BLOB, value BLOB, checksum INTEGER);"
      "CREATE TABLE head (transaction_id INTEGER, previous_id INTEGER, checksum_sum INTEGER,"
      " creation_id INTEGER, creation_id_copy INTEGER);"
      "INSERT INTO head VALUES (0, 0, 0, random(), 0);"
      "UPDATE head SET creation_id_copy = creation_id; PRAGMA user_version = {}; COMMIT",
      kFormatVersion));
}

void RecordDatabase::read_records(StoredState& state) {
  rows_.clear();
  checksum_sum_ = 0;
  SQLite::Statement records(*database_, "SELECT id, key, value, checksum FROM records");
  while (records.executeStep()) {
    const Row row{records.getColumn(0).getInt64(), records.getColumn(3).getUInt()};
    std::string key = records.getColumn(1).getString();
    std::string value = records.getColumn(2).getString();
    if (compute_checksum(key, value) != row.checksum || !rows_.emplace(key, row).second) {
      damage_ = fmt::format("record {} has a wrong checksum or a duplicate key", row.id);
      continue;
    }
    last_row_id_ = std::max(last_row_id_, row.id);
    checksum_sum_ += row.checksum;
    state.entries.emplace(std::move(key), std::move(value));
  }
}

void RecordDatabase::check_log(const std::string& file_record, const StoredState& state) {
  if (!is_unrelated_record(parse_stored_node({{{kNodeKey, file_record}}}),
                           parse_stored_node(state)))
    return;
  sqlite3_db_config(database_->getHandle(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
  throw UnusableDatabaseError(fmt::format(
      "{} was not written for {}; delete it if that file is a restored copy, and otherwise empty "
      "the data directory",
      get_log_path(path_).string(), path_.string()));
}

bool RecordDatabase::has_read_all_records() const {
  SQLite::Statement head(*database_, "SELECT checksum_sum FROM head");
  return head.executeStep() && static_cast<uint64_t>(head.getColumn(0).getInt64()) == checksum_sum_;
}

// SQLite applies any valid log, also one that is later or earlier than a restored file.
bool RecordDatabase::read_without_log(StoredState& state) {
  // Closing it applies the log to the file.
  std::unique_ptr<SQLite::Database> database_with_log = std::move(database_);
  try {
    database_ = open_without_log(path_);
    StoredState file_state;
    read_records(file_state);
    if (!has_read_all_records()) return false;
    state = std::move(file_state);
    damage_ = "the write-ahead log does not belong to the file, and is discarded";
    sqlite3_db_config(database_with_log->getHandle(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
    return true;
  } catch (const SQLite::Exception& error) {
    if (!is_corruption(error)) throw;
    return false;
  }
}

bool RecordDatabase::check_records() {
  if (sqlite3_db_readonly(database_->getHandle(), "main") == 1 &&
      ::access(path_.c_str(), W_OK) == 0)
    damage_ = "the header forbids writes";
  if (damage_.empty()) {
    // Damage that a scan does not meet, such as to the free list, would fail later writes.
    const std::string verdict = database_->execAndGet("PRAGMA quick_check(1)").getString();
    if (verdict != "ok") damage_ = verdict;
  }
  if (!damage_.empty()) return false;

  // A process that died between a commit and its marker left the disk one transaction ahead.
  SQLite::Statement head(*database_, "SELECT transaction_id, previous_id FROM head");
  head.executeStep();
  transaction_id_ = head.getColumn(0).getInt64();
  const uint64_t previous_id = head.getColumn(1).getInt64();
  const std::optional<uint64_t> marked_id = marker_.read_transaction_id();
  if (!marked_id || (*marked_id != transaction_id_ && *marked_id != previous_id)) return false;
  // The next transaction descends from the marker, which it has yet to replace.
  transaction_id_ = *marked_id;
  return true;
}

void RecordDatabase::recreate_file(const StoredState& state) {
  const std::filesystem::path next_path = path_.string() + ".next";
  std::filesystem::remove(get_log_path(next_path));
  std::filesystem::remove(next_path);
  rows_.clear();
  last_row_id_ = 0;
  checksum_sum_ = 0;
  open_file(next_path);
  check_format();
  std::vector<StorageWrite> writes;
  writes.reserve(state.entries.size());
  for (const auto& [key, value] : state.entries) writes.push_back({key, value});
  write_rows(writes);
  database_->exec("PRAGMA wal_checkpoint(TRUNCATE)");
  statements_.reset();
  database_.reset();
  std::filesystem::remove(get_log_path(path_));
  std::filesystem::rename(next_path, path_);
  io::sync_directory(path_.parent_path());
  open_file(path_);
  check_format();
}

std::array<RecordDatabase::FileId, 2> RecordDatabase::read_file_ids() const {
  const auto read_file_id = [](const std::filesystem::path& path) {
    struct stat status {};
    return ::stat(path.c_str(), &status) == 0 ? FileId(status.st_dev, status.st_ino) : FileId();
  };
  return {read_file_id(path_), read_file_id(get_log_path(path_))};
}

// The open descriptors still hold every record, and no restart would find them.
void RecordDatabase::restore_files() {
  spdlog::error("{} or its write-ahead log was deleted or replaced, and is written again",
                path_.string());
  StoredState state;
  const uint64_t checksum_sum = checksum_sum_;
  read_records(state);
  if (checksum_sum_ != checksum_sum)
    throw DiskError(fmt::format("{} was deleted or replaced, and is damaged", path_.string()));
  create_data_directory(path_.parent_path());
  if (const FileId id = read_file_ids()[0]; id != FileId() && id != file_ids_[0])
    spdlog::error("the file in its place is now {}",
                  archive_database(path_.parent_path()).string());
  recreate_file(state);
  file_ids_ = read_file_ids();
}

void RecordDatabase::write_transaction(const std::vector<StorageWrite>& writes) {
  try {
    write_rows(writes);
    if (read_file_ids() != file_ids_) restore_files();
    marker_.write_transaction_id(transaction_id_);
    const auto write = std::ranges::find(writes, kNodeKey, &StorageWrite::key);
    if (proto::StoredNode node;
        write != writes.end() && write->value && node.ParseFromString(*write->value)) {
      marker_.write_position(node.disk_id(), node.position());
    }
  } catch (const std::exception&) {
    marker_.clear();
    throw;
  }
}

void RecordDatabase::write_rows(const std::vector<StorageWrite>& writes) {
  if (!statements_) statements_.reset(new WriteStatements{*database_});
  auto& [database, begin, replace, erase, head, commit] = *statements_;
  // After an exception, closing the database rolls the transaction back.
  execute_statement(begin);
  for (const auto& [key, value] : writes) {
    Row& row = rows_[key];
    checksum_sum_ -= row.checksum;
    if (!value) {
      erase.bind(1, row.id);
      execute_statement(erase);
      rows_.erase(key);
      continue;
    }
    row = {row.id != 0 ? row.id : ++last_row_id_, compute_checksum(key, *value)};
    checksum_sum_ += row.checksum;
    replace.bind(1, row.id);
    replace.bindNoCopy(2, key.data(), key.size());
    replace.bindNoCopy(3, value->data(), value->size());
    replace.bind(4, row.checksum);
    execute_statement(replace);
  }
  const uint64_t previous_id = std::exchange(transaction_id_, random_() | 1);
  head.bind(1, static_cast<int64_t>(transaction_id_));
  head.bind(2, static_cast<int64_t>(previous_id));
  head.bind(3, static_cast<int64_t>(checksum_sum_));
  execute_statement(head);
  execute_statement(commit);
}

}  // namespace listcast::directory
