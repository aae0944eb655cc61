#include "monitor/history.h"

#include <SQLiteCpp/SQLiteCpp.h>
#include <SQLiteCpp/VariadicBind.h>
#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sqlite3.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "admin/http.h"
#include "monitor/degraded_event.h"
#include "monitor/link_log.h"
#include "monitor/member_names.h"
#include "monitor/wall_clock.h"
#include "telemetry/snapshot.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

constexpr int kSchemaVersion = 1;
// Reports this close together belong to one episode. It absorbs the error of clock alignment.
constexpr double kEpisodeGapSeconds = 2;
// An event that was last seen longer ago is not extended any more.
constexpr double kRecentSeconds = 20;
constexpr uint64_t kMaxLogSizeBytes = 4 * 1024 * 1024;
constexpr int kRetentionStepRowCount = 1000;
// Locks other processes out, and keeps the log's index on the heap. The default VFS maps that index
// from a file, whose truncation raises SIGBUS.
constexpr auto kVfs = "unix-excl";

constexpr auto kSchema = R"sql(
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = NORMAL;
  PRAGMA foreign_keys = ON;
  CREATE TABLE IF NOT EXISTS events (
    id INTEGER PRIMARY KEY, key TEXT NOT NULL, started_at REAL NOT NULL,
    last_seen_at REAL NOT NULL, loss_percent REAL NOT NULL, body TEXT NOT NULL);
  CREATE INDEX IF NOT EXISTS events_by_key ON events (key, last_seen_at);
  CREATE INDEX IF NOT EXISTS events_by_time ON events (last_seen_at);
  CREATE TABLE IF NOT EXISTS event_calls (
    event INTEGER REFERENCES events ON DELETE CASCADE, call_id TEXT,
    PRIMARY KEY (event, call_id)) WITHOUT ROWID;
  CREATE INDEX IF NOT EXISTS event_calls_by_call ON event_calls (call_id);
  CREATE TABLE IF NOT EXISTS calls (
    call_id TEXT PRIMARY KEY, name TEXT NOT NULL, identities TEXT NOT NULL,
    updated_at REAL NOT NULL) WITHOUT ROWID;
  CREATE INDEX IF NOT EXISTS calls_by_name ON calls (name);
  CREATE INDEX IF NOT EXISTS calls_by_time ON calls (updated_at);
  CREATE TABLE IF NOT EXISTS call_departures (
    call_id TEXT PRIMARY KEY REFERENCES calls ON DELETE CASCADE, times TEXT NOT NULL) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS call_names (
    name TEXT PRIMARY KEY, last_seen_at REAL NOT NULL) WITHOUT ROWID;
  CREATE INDEX IF NOT EXISTS call_names_by_time ON call_names (last_seen_at);
  CREATE TABLE IF NOT EXISTS read_positions (
    node TEXT PRIMARY KEY, read_at REAL NOT NULL) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS gaps (
    started_at REAL NOT NULL, ended_at REAL NOT NULL, reason TEXT NOT NULL);
)sql";

// Adds the tables that releases up to 0.5.0 lack, and derives their rows. They stored a gap for
// the calls that they could not look up.
constexpr auto kSchemaExtension = R"sql(
  CREATE TABLE recording_periods (started_at REAL PRIMARY KEY, ended_at REAL NOT NULL) WITHOUT ROWID;
  INSERT INTO recording_periods
    SELECT 0, max(read_at, (SELECT ifnull(max(last_seen_at), 0) FROM events))
    FROM read_positions ORDER BY read_at DESC LIMIT 1;
  CREATE TABLE unnamed_calls (call_id TEXT PRIMARY KEY, added_at REAL NOT NULL) WITHOUT ROWID;
  INSERT INTO unnamed_calls
    SELECT DISTINCT call_id, 0 FROM event_calls WHERE call_id NOT IN (SELECT call_id FROM calls);
  DELETE FROM gaps WHERE reason LIKE '%could not look up%';
)sql";

// The lookup of a new event's call normally ends within this time.
constexpr double kLookupSeconds = 3;
constexpr int kMaxUnnamedEventCount = 10'000;

// The write-ahead log's share of the size limit.
uint64_t get_log_limit(const Retention& retention) {
  return std::min(kMaxLogSizeBytes, retention.max_size_bytes / 8);
}

std::optional<CallNames> find_call(SQLite::Database& database, const std::string& call_id) {
  SQLite::Statement select(database,
                           "SELECT name, identities, ifnull(times, '[]') FROM calls "
                           "LEFT JOIN call_departures USING (call_id) WHERE call_id = ?");
  select.bind(1, call_id);
  if (!select.executeStep()) return std::nullopt;
  return CallNames{select.getColumn(0).getString(),
                   json::parse(select.getColumn(1).getString()).get<IdentityMap>(),
                   json::parse(select.getColumn(2).getString()).get<std::map<uint32_t, double>>()};
}

NameFinder make_name_finder(SQLite::Database& database) {
  return [&database, cache = std::map<std::string, std::optional<CallNames>>()](
             const std::string& call_id) mutable {
    const auto [entry, is_new] = cache.try_emplace(call_id);
    if (is_new) entry->second = find_call(database, call_id);
    return entry->second ? &*entry->second : nullptr;
  };
}

// Makes `event` null if it is a silence that began with its member's leave.
void end_silence_at_departure(json& event, const NameFinder& find_names) {
  const std::optional<double> left_at = find_silent_member_departure(event, find_names);
  if (!left_at) return;
  event["last_seen_at"] = std::min(event["last_seen_at"].get<double>(), *left_at);
  if (*left_at < event["started_at"].get<double>() + kToleranceSeconds) event = nullptr;
}

// Adds the calls that only other reports of the event listed. A verdict can last for days, so they
// are limited, apart from those named `call_name`.
void complete_calls(SQLite::Database& database, int64_t event_id, const std::string& call_name,
                    json& calls) {
  std::set<std::string> listed_ids;
  for (const json& call : calls) listed_ids.emplace(call.at("call_id"));
  SQLite::Statement select(
      database,
      "SELECT call_id FROM calls CROSS JOIN event_calls USING (call_id) WHERE name = ?2 AND event "
      "= ?1 "
      "UNION SELECT * FROM (SELECT call_id FROM event_calls WHERE event = ?1 LIMIT ?3)");
  SQLite::bind(select, event_id, call_name, int64_t{telemetry::kMaxListedCallCount});
  while (select.executeStep()) {
    const std::string call_id = select.getColumn(0).getString();
    if (!listed_ids.contains(call_id)) calls.push_back({{"call_id", call_id}});
  }
}

// Makes `event` the more informative of two reports of one episode.
void merge_reports(json stored, json& event) {
  if (is_receiver_report(event)) return merge_receiver_reports(std::move(stored), event);
  // A poll has given a more exact cause.
  if (event.value("error", "") == kInferredOutageError) event["error"] = stored.value("error", "");
  const auto get_lost_count = [](const json& report) {
    return report.value("/evidence/lost"_json_pointer, 0.0);
  };
  // A verdict's counts are cumulative, whereas a relay's estimate of a flow is of its worst window.
  const bool is_worse_window =
      event.contains("flow") && event.at("loss_percent") > stored.at("loss_percent");
  if (event.contains("evidence") && get_lost_count(event) < get_lost_count(stored) &&
      !is_worse_window) {
    event.swap(stored);
  }
}

// Returns the events of the only call of `event` that overlap it.
json list_concurrent_events(SQLite::Database& database, const json& event) {
  SQLite::Statement select(
      database,
      "SELECT body FROM event_calls JOIN events ON id = event "
      "WHERE call_id = ? AND last_seen_at >= ? AND started_at <= ? ORDER BY id");
  SQLite::bind(select, event.at("calls").at(0).at("call_id").get<std::string>(),
               event.at("started_at").get<double>() - kToleranceSeconds,
               event.at("last_seen_at").get<double>() + kToleranceSeconds);
  json events = json::array();
  while (select.executeStep()) events.push_back(json::parse(select.getColumn(0).getString()));
  return events;
}

// Inserts the rows of `source` into `target` in the direction `order`, up to the first damaged one.
void copy_table(SQLite::Database& source, SQLite::Database& target, const char* table,
                const char* order) {
  std::optional<SQLite::Statement> select;
  const auto read_row = [&] {
    try {
      if (!select)
        select.emplace(source, fmt::format("SELECT * FROM {} ORDER BY 1 {}", table, order));
      return select->executeStep();
    } catch (const SQLite::Exception& error) {
      // An older file lacks some tables.
      if (!is_damage(error) && error.getErrorCode() != SQLITE_ERROR) throw;
      return false;
    }
  };
  if (!read_row()) return;
  const std::vector<std::string> placeholders(select->getColumnCount(), "?");
  SQLite::Statement insert(target, fmt::format("INSERT OR IGNORE INTO {} VALUES ({})", table,
                                               fmt::join(placeholders, ", ")));
  do {
    for (int index = 0; index < select->getColumnCount(); ++index) {
      const SQLite::Column column = select->getColumn(index);
      column.isFloat() ? insert.bind(index + 1, column.getDouble())
                       : insert.bind(index + 1, column.getString());
    }
    insert.exec();
    insert.reset();
  } while (read_row());
}

}  // namespace

std::string format_cursor(const HistoryCursor& cursor) {
  return fmt::format("{}_{}{}", cursor.last_seen_at, cursor.event_id,
                     cursor.is_recent ? "_recent" : "");
}

std::optional<HistoryCursor> parse_cursor(const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, '_');
  HistoryCursor cursor{.is_recent = fields.size() == 3 && fields[2] == "recent"};
  if ((fields.size() == 2 || cursor.is_recent) &&
      absl::SimpleAtod(fields[0], &cursor.last_seen_at) &&
      absl::SimpleAtoi(fields[1], &cursor.event_id)) {
    return cursor;
  }
  return std::nullopt;
}

HistoryCursor make_first_cursor(double now) {
  return {.last_seen_at = now - kRecentSeconds, .is_recent = true};
}

void extend_gap(std::optional<HistoryGap>& gap, const HistoryGap& other) {
  if (!gap) gap = other;
  gap->started_at = std::min(gap->started_at, other.started_at);
  gap->ended_at = std::max(gap->ended_at, other.ended_at);
}

bool is_damage(const std::exception& error) {
  if (const auto* failure = dynamic_cast<const SQLite::Exception*>(&error)) {
    return failure->getErrorCode() == SQLITE_CORRUPT || failure->getErrorCode() == SQLITE_NOTADB;
  }
  return dynamic_cast<const json::parse_error*>(&error) != nullptr;
}

bool is_read_only_error(const std::exception& error) {
  const auto* failure = dynamic_cast<const SQLite::Exception*>(&error);
  return failure != nullptr && failure->getErrorCode() == SQLITE_READONLY;
}

History::History(const std::filesystem::path& file, const Retention& retention)
    : retention_(retention) {
  database_ = std::make_unique<SQLite::Database>(
      file.string(), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE, /*busy_timeout_ms=*/1000, kVfs);
  const int version = database_->execAndGet("PRAGMA user_version");
  if (version != 0 && version != kSchemaVersion) {
    throw std::runtime_error(fmt::format("its format version is {}, and this program reads only {}",
                                         version, kSchemaVersion));
  }
  database_->exec(kSchema);
  if (!database_->tableExists("unnamed_calls")) {
    SQLite::Transaction transaction(*database_);
    database_->exec(kSchemaExtension);
    transaction.commit();
  }
  // A complete file opens without a write, so that it can be read on a full disk.
  if (version == 0) database_->exec(fmt::format("PRAGMA user_version = {}", kSchemaVersion));
  const int page_size = database_->execAndGet("PRAGMA page_size");
  database_->exec(fmt::format("PRAGMA journal_size_limit = {}; PRAGMA wal_autocheckpoint = {}",
                              get_log_limit(retention), get_log_limit(retention) / page_size));
}

History::~History() = default;

std::filesystem::path History::replace_damaged_file(const std::filesystem::path& file,
                                                    const Retention& retention, double now) {
  const std::string new_file = file.string() + ".new";
  std::string damaged_file = fmt::format("{}.damaged-{:.0f}", file.string(), now);
  std::filesystem::remove(new_file);
  {
    History history(new_file, retention);
    history.copy_readable_rows(file);
    history.record_gap({0, now, "the history file was damaged"});
    // Unlike the checkpoint of the destructor, this reports a failure.
    history.database_->exec("PRAGMA journal_mode = DELETE");
  }
  for (const char* suffix : {"-wal", ""}) {
    if (std::filesystem::exists(file.string() + suffix)) {
      std::filesystem::rename(file.string() + suffix, damaged_file + suffix);
    }
  }
  std::filesystem::rename(new_file, file);
  return damaged_file;
}

void History::copy_readable_rows(const std::filesystem::path& damaged_file) {
  SQLite::Database source(damaged_file.string(), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE,
                          /*busy_timeout_ms=*/0, kVfs);
  // Lets SQLite read a file that is shorter than its header says.
  source.exec("PRAGMA writable_schema = ON");
  database_->exec("PRAGMA foreign_keys = OFF");
  SQLite::Transaction transaction(*database_);
  for (const char* table : {"events", "event_calls", "calls", "call_departures", "call_names",
                            "recording_periods", "unnamed_calls"}) {
    for (const char* order : {"ASC", "DESC"}) copy_table(source, *database_, table, order);
  }
  database_->exec(
      "DELETE FROM events WHERE NOT json_valid(body); "
      "DELETE FROM calls WHERE NOT json_valid(identities); "
      "DELETE FROM call_departures WHERE NOT json_valid(times) "
      "OR call_id NOT IN (SELECT call_id FROM calls); "
      "DELETE FROM event_calls WHERE event NOT IN (SELECT id FROM events)");
  transaction.commit();
}

SQLite::Statement& History::prepare_statement(const char* sql) {
  std::unique_ptr<SQLite::Statement>& statement = statements_[sql];
  if (statement == nullptr) statement = std::make_unique<SQLite::Statement>(*database_, sql);
  return *statement;
}

template <typename... Values>
int History::execute_statement(const char* sql, const Values&... values) {
  SQLite::Statement& statement = prepare_statement(sql);
  const absl::Cleanup reset = [&] { statement.tryReset(); };
  SQLite::bind(statement, values...);
  return statement.exec();
}

void History::record_events(const json& events) {
  if (events.empty()) return;
  const std::lock_guard lock(mutex_);
  SQLite::Transaction transaction(*database_);
  // A refutation deletes failovers, which may be in the same array.
  for (const bool is_refuted : {false, true}) {
    for (const json& event : events) {
      if (event.contains(kRefutedField) == is_refuted) record_event(event);
    }
  }
  transaction.commit();
}

void History::record_event(json event) {
  event.erase(kReporterField);
  const bool is_refuted = event.erase(kRefutedField) > 0;
  const bool has_nested_failure = event.erase(kHasNestedFailureField) > 0;
  const std::string key = make_event_key(event);
  const double started_at = event.at("started_at");
  const double last_seen_at = event.at("last_seen_at");
  const double loss_percent = event.value("loss_percent", 0.0);
  const json calls = event.at("calls");

  SQLite::Statement& select = prepare_statement(
      "SELECT id, body FROM events WHERE key = ? AND last_seen_at >= ? "
      "AND started_at <= ? ORDER BY last_seen_at LIMIT 1");
  const absl::Cleanup reset = [&] { select.tryReset(); };
  SQLite::bind(select, key, started_at - kEpisodeGapSeconds, last_seen_at + kEpisodeGapSeconds);
  const bool is_stored = select.executeStep();
  int64_t id = 0;
  if (is_stored) {
    id = select.getColumn(0).getInt64();
    merge_reports(json::parse(select.getColumn(1).getString()), event);
    execute_statement(
        "UPDATE events SET started_at = min(started_at, ?2), "
        "last_seen_at = max(last_seen_at, ?3), loss_percent = max(loss_percent, ?4), "
        "body = ?5 WHERE id = ?1",
        id, started_at, last_seen_at, loss_percent, admin::serialize_json(event));
  } else {
    execute_statement("INSERT INTO events VALUES (NULL, ?, ?, ?, ?, ?)", key, started_at,
                      last_seen_at, loss_percent, admin::serialize_json(event));
    id = database_->getLastInsertRowid();
  }
  if (is_refuted) {
    execute_statement("DELETE FROM event_calls WHERE event = ?", id);
    // Unlike failed polls, such an outage was never observed.
    execute_statement("DELETE FROM events WHERE id = ? AND body ->> '$.error' = ?", id,
                      kInferredOutageError);
  }
  if (is_refuted && !has_nested_failure) {
    execute_statement(
        "DELETE FROM events WHERE last_seen_at >= ?1 AND started_at BETWEEN ?1 AND ?2 "
        "AND body ->> '$.kind' = 'failover' AND body ->> '$.hop.relay' = ?3",
        started_at - kEpisodeGapSeconds, last_seen_at, event["hop"].value("relay", ""));
  }
  for (const json& call : calls) {
    const std::string call_id = call.at("call_id");
    if (execute_statement(
            "INSERT OR IGNORE INTO event_calls SELECT id, ?2 FROM events WHERE id = ?1", id,
            call_id) == 0)
      continue;
    execute_statement(
        "INSERT OR IGNORE INTO unnamed_calls SELECT ?1, ?2 "
        "WHERE ?1 NOT IN (SELECT call_id FROM calls)",
        call_id, read_unix_seconds());
  }
}

void History::record_calls(const json& calls, double now) {
  if (calls.empty()) return;
  const std::lock_guard lock(mutex_);
  SQLite::Transaction transaction(*database_);
  for (const json& call : calls) {
    const std::string call_id = call.at("call_id");
    CallNames names = parse_call_names(call);
    if (auto stored = find_call(*database_, call_id)) add_former_members(std::move(*stored), names);
    execute_statement("INSERT OR REPLACE INTO calls VALUES (?, ?, ?, ?)", call_id, names.name,
                      admin::serialize_json(names.identities), now);
    if (!names.departure_times.empty()) {
      execute_statement("INSERT OR REPLACE INTO call_departures VALUES (?, ?)", call_id,
                        admin::serialize_json(names.departure_times));
    }
    execute_statement("INSERT OR REPLACE INTO call_names VALUES (?, ?)", names.name, now);
    execute_statement("DELETE FROM unnamed_calls WHERE call_id = ?", call_id);
  }
  transaction.commit();
}

void History::record_unknown_calls(const std::set<std::string>& call_ids) {
  if (call_ids.empty()) return;
  const std::lock_guard lock(mutex_);
  execute_statement("DELETE FROM unnamed_calls WHERE call_id IN (SELECT value FROM json_each(?))",
                    json(call_ids).dump());
}

void History::record_period(const Period& period) {
  const std::lock_guard lock(mutex_);
  execute_statement("INSERT OR REPLACE INTO recording_periods VALUES (?, ?)", period.start,
                    period.end);
}

void History::record_gap(const HistoryGap& gap) {
  const std::lock_guard lock(mutex_);
  execute_statement("INSERT INTO gaps VALUES (?, ?, ?)", gap.started_at, gap.ended_at, gap.reason);
}

void History::record_read_positions(const ReadPositions& positions) {
  const std::lock_guard lock(mutex_);
  SQLite::Transaction transaction(*database_);
  for (const auto& [node, read_at] : positions) {
    // A node that has not answered yet keeps its position.
    if (read_at <= 0) continue;
    execute_statement("INSERT OR REPLACE INTO read_positions VALUES (?, ?)", node, read_at);
  }
  // Writes a page even if no position has changed.
  database_->exec(fmt::format("PRAGMA user_version = {}", kSchemaVersion));
  transaction.commit();
}

ReadPositions History::list_read_positions(double now) const {
  const std::lock_guard lock(mutex_);
  SQLite::Statement select(*database_, "SELECT * FROM read_positions WHERE read_at <= ?");
  select.bind(1, now);
  ReadPositions positions;
  while (select.executeStep()) {
    positions[select.getColumn(0).getString()] = select.getColumn(1).getDouble();
  }
  return positions;
}

std::vector<Period> History::list_periods() const {
  const std::lock_guard lock(mutex_);
  SQLite::Statement select(*database_, "SELECT * FROM recording_periods");
  std::vector<Period> periods;
  while (select.executeStep()) periods.push_back(select.getColumns<Period, 2>());
  return periods;
}

json History::list_unnamed_events() const {
  const std::lock_guard lock(mutex_);
  SQLite::Statement select(
      *database_,
      "SELECT json_remove(body, '$.calls'), call_id FROM unnamed_calls "
      "CROSS JOIN event_calls USING (call_id) JOIN events ON id = event LIMIT ?");
  select.bind(1, kMaxUnnamedEventCount);
  json events = json::array();
  while (select.executeStep()) {
    events.push_back(json::parse(select.getColumn(0).getString()));
    events.back()["calls"].push_back({{"call_id", select.getColumn(1).getString()}});
  }
  return events;
}

std::optional<std::string> History::find_gap_reason(const HistoryQuery& query) const {
  const std::lock_guard lock(mutex_);
  SQLite::Statement select(
      *database_,
      "SELECT reason FROM gaps WHERE ended_at >= ?1 AND started_at <= ?2 UNION ALL "
      "SELECT 'the monitor could not look up the name of a call in the directory' "
      "FROM unnamed_calls CROSS JOIN event_calls USING (call_id) CROSS JOIN events ON id = event "
      "WHERE ?3 AND added_at < ?4 AND last_seen_at >= ?1 AND started_at <= ?2");
  SQLite::bind(select, query.since, query.until, int{query.call_name.has_value()},
               read_unix_seconds() - kLookupSeconds);
  return select.executeStep() ? std::optional(select.getColumn(0).getString()) : std::nullopt;
}

bool History::has_call(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  SQLite::Statement select(*database_,
                           "SELECT 1 FROM call_names WHERE name = ?1 "
                           "UNION ALL SELECT 1 FROM calls WHERE name = ?1");
  select.bind(1, name);
  return select.executeStep();
}

std::vector<RecordedCall> History::list_calls(const RecordedCall& position, size_t limit) const {
  const std::lock_guard lock(mutex_);
  SQLite::Statement select(*database_,
                           "SELECT name, last_seen_at FROM call_names "
                           "WHERE (last_seen_at, name) < (?, ?) "
                           "ORDER BY last_seen_at DESC, name DESC LIMIT ?");
  SQLite::bind(select, position.seen_at, position.name, static_cast<int64_t>(limit));
  std::vector<RecordedCall> calls;
  while (select.executeStep())
    calls.push_back({select.getColumn(0).getString(), select.getColumn(1).getDouble()});
  return calls;
}

void History::select_events(const HistoryQuery& query, const HistoryCursor& cursor,
                            std::vector<std::pair<HistoryCursor, json>>& rows) const {
  // The keys of the directory's outages are those from ?8 to ?9.
  const char* call_filter =
      query.call_name ? "AND id IN (SELECT event FROM calls JOIN event_calls USING (call_id) "
                        "WHERE name = ?4 UNION ALL SELECT events.id "
                        "FROM events, json_each(body, '$.shards') "
                        "WHERE events.key BETWEEN ?8 AND ?9 AND value = ?7)"
                      : "";
  // The unary plus keeps SQLite from scanning all events by id.
  const char* range = cursor.is_recent
                          ? "last_seen_at >= ?5 AND +id < ?6 ORDER BY +id DESC"
                          : "(last_seen_at, id) < (?5, ?6) ORDER BY last_seen_at DESC, id DESC";
  SQLite::Statement select(*database_,
                           fmt::format("SELECT body, started_at, last_seen_at, id FROM events "
                                       "WHERE last_seen_at >= ?1 AND started_at <= ?2 {} "
                                       "AND {} LIMIT ?3",
                                       call_filter, range));
  SQLite::bind(select, query.since, query.until,
               static_cast<int64_t>(query.limit + 1 - rows.size()));
  select.bind(5, cursor.last_seen_at);
  select.bind(6, cursor.event_id);
  if (query.call_name) {
    select.bind(4, *query.call_name);
    if (query.shard) select.bind(7, *query.shard);
    select.bind(8, fmt::format("[\"{}", kDirectoryOutageKind));
    select.bind(9, fmt::format("[\"{}~", kDirectoryOutageKind));
  }
  while (select.executeStep()) {
    HistoryCursor position = cursor;
    if (!cursor.is_recent) position.last_seen_at = select.getColumn(2).getDouble();
    position.event_id = select.getColumn(3).getInt64();
    json event = json::parse(select.getColumn(0).getString());
    event["started_at"] = select.getColumn(1).getDouble();
    event["last_seen_at"] = select.getColumn(2).getDouble();
    if (!query.keeps_active_field) event.erase("active");
    event.erase("recent");
    complete_calls(*database_, position.event_id, query.call_name.value_or(""), event["calls"]);
    if (has_unknown_hop(event))
      name_hop_from_verdicts(list_concurrent_events(*database_, event), event);
    rows.emplace_back(position, std::move(event));
  }
}

json History::list_events(const HistoryQuery& query,
                          std::optional<HistoryCursor>* next_cursor) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::pair<HistoryCursor, json>> rows;
  select_events(query, query.cursor, rows);
  if (query.cursor.is_recent) select_events(query, {query.cursor.last_seen_at, 0}, rows);
  if (rows.size() > query.limit) {
    rows.pop_back();
    if (next_cursor != nullptr) *next_cursor = rows.empty() ? query.cursor : rows.back().first;
  }
  const NameFinder find_names = make_name_finder(*database_);
  for (auto& [position, event] : rows) end_silence_at_departure(event, find_names);
  std::erase_if(rows, [](const auto& row) { return row.second.is_null(); });
  std::ranges::stable_sort(rows, std::greater(), [](const auto& row) {
    return row.second["last_seen_at"].template get<double>();
  });
  json events = json::array();
  for (auto& [position, event] : rows) events.push_back(std::move(event));
  add_names_recursively(events, find_names);
  return events;
}

int History::delete_oldest_rows(const char* table, const char* key, double max_time, int max_count,
                                const std::function<void()>& pause) {
  const std::string sql = fmt::format(
      "DELETE FROM {0} WHERE {1} IN "
      "(SELECT {1} FROM {0} WHERE last_seen_at < ? ORDER BY last_seen_at LIMIT ?)",
      table, key);
  for (int deleted_count = 0;; pause()) {
    const std::lock_guard lock(mutex_);
    SQLite::Statement statement(*database_, sql);
    SQLite::bind(statement, max_time, std::min(max_count - deleted_count, kRetentionStepRowCount));
    statement.exec();
    deleted_count += database_->getChanges();
    if (database_->getChanges() < kRetentionStepRowCount) return deleted_count;
  }
}

void History::delete_unreferenced_calls(double max_time, const std::function<void()>& pause) {
  for (double start_time = 0; start_time < max_time; pause()) {
    const std::lock_guard lock(mutex_);
    SQLite::Statement select(*database_,
                             "SELECT updated_at FROM calls WHERE updated_at > ? AND updated_at < ? "
                             "ORDER BY updated_at LIMIT 1 OFFSET ?");
    SQLite::bind(select, start_time, max_time, kRetentionStepRowCount);
    const double end_time = select.executeStep() ? select.getColumn(0).getDouble() : max_time;
    select.reset();
    execute_statement(
        "DELETE FROM calls WHERE updated_at >= ? AND updated_at < ? AND NOT EXISTS "
        "(SELECT 1 FROM event_calls WHERE event_calls.call_id = calls.call_id)",
        std::exchange(start_time, end_time), end_time);
  }
}

void History::apply_retention(double now, const std::function<void()>& pause) {
  const auto tables = {std::pair("events", "id"), std::pair("call_names", "name")};
  const double expiry_time = now - to_seconds(retention_.max_age);
  for (const auto& [table, key] : tables)
    delete_oldest_rows(table, key, expiry_time, INT_MAX, pause);
  std::unique_lock lock(mutex_);
  execute_statement("DELETE FROM gaps WHERE ended_at < ?", expiry_time);
  // The last expired period is the start of a gap.
  execute_statement(
      "DELETE FROM recording_periods WHERE ended_at < "
      "(SELECT max(ended_at) FROM recording_periods WHERE ended_at < ?)",
      expiry_time);
  database_->exec(
      "DELETE FROM unnamed_calls WHERE NOT EXISTS "
      "(SELECT 1 FROM event_calls WHERE event_calls.call_id = unnamed_calls.call_id)");
  lock.unlock();
  const auto count_rows = [&](const char* table) {
    const std::lock_guard count_lock(mutex_);
    return database_->execAndGet(fmt::format("SELECT count(*) FROM {}", table)).getInt();
  };
  // A call may get its first event at its end, after which the directory may no longer know its id.
  constexpr Duration kMaxCallDuration = 24h;
  // Names may arrive just before their call's first event is stored.
  constexpr Duration kMinNameAge = 60s;
  delete_unreferenced_calls(
      now - to_seconds(std::clamp<Duration>(retention_.max_age, kMinNameAge, kMaxCallDuration)),
      pause);
  if (exceeds_size_limit()) delete_unreferenced_calls(now - to_seconds(kMinNameAge), pause);
  while (exceeds_size_limit()) {
    int deleted_count = 0;
    for (const auto& [table, key] : tables) {
      deleted_count += delete_oldest_rows(table, key, HistoryQuery().until,
                                          (count_rows(table) + 19) / 20, pause);
    }
    delete_unreferenced_calls(now - to_seconds(kMinNameAge), pause);
    if (deleted_count == 0) break;
  }
}

void History::shrink_file() {
  const std::lock_guard lock(mutex_);
  const uint64_t file_size =
      database_
          ->execAndGet("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size")
          .getInt64();
  // The pages that the last transaction has added are used again.
  if (file_size <= retention_.max_size_bytes + retention_.max_size_bytes / 16) return;
  database_->exec("VACUUM; PRAGMA wal_checkpoint(TRUNCATE)");
}

bool History::exceeds_size_limit() const {
  return get_size_bytes() + get_log_limit(retention_) > retention_.max_size_bytes;
}

uint64_t History::get_size_bytes() const {
  const std::lock_guard lock(mutex_);
  return database_
      ->execAndGet(
          "SELECT (page_count - freelist_count) * page_size "
          "FROM pragma_page_count, pragma_freelist_count, pragma_page_size")
      .getInt64();
}

}  // namespace listcast::monitor
