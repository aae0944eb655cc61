#include "monitor/history.h"

#include <SQLiteCpp/SQLiteCpp.h>
#include <SQLiteCpp/VariadicBind.h>
#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "admin/http.h"
#include "monitor/event_key.h"
#include "monitor/member_names.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

constexpr int kSchemaVersion = 1;
// Reports this close together belong to one episode. It absorbs the error of clock alignment.
constexpr double kEpisodeGapSeconds = 2;
constexpr size_t kMaxMembersPerCall = 256;
constexpr uint64_t kMaxLogSizeBytes = 4 * 1024 * 1024;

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
  CREATE TABLE IF NOT EXISTS call_names (
    name TEXT PRIMARY KEY, last_seen_at REAL NOT NULL) WITHOUT ROWID;
  CREATE INDEX IF NOT EXISTS call_names_by_time ON call_names (last_seen_at);
)sql";

// The write-ahead log's share of the size limit.
uint64_t get_log_limit(const Retention& retention) {
  return std::min(kMaxLogSizeBytes, retention.max_size_bytes / 8);
}

template <typename... Values>
void execute_statement(SQLite::Database& database, const char* sql, const Values&... values) {
  SQLite::Statement statement(database, sql);
  SQLite::bind(statement, values...);
  statement.exec();
}

std::optional<CallNames> find_call(SQLite::Database& database, const std::string& call_id) {
  SQLite::Statement select(database, "SELECT name, identities FROM calls WHERE call_id = ?");
  select.bind(1, call_id);
  if (!select.executeStep()) return std::nullopt;
  return CallNames{select.getColumn(0).getString(),
                   json::parse(select.getColumn(1).getString()).get<IdentityMap>()};
}

// Adds the calls that only other reports of the event listed.
void complete_calls(SQLite::Database& database, int64_t event_id, json& calls) {
  std::set<std::string> listed_ids;
  for (const json& call : calls) listed_ids.emplace(call.at("call_id"));
  SQLite::Statement select(database, "SELECT call_id FROM event_calls WHERE event = ?");
  select.bind(1, event_id);
  while (select.executeStep()) {
    const std::string call_id = select.getColumn(0).getString();
    if (!listed_ids.contains(call_id)) calls.push_back({{"call_id", call_id}});
  }
}

}  // namespace

History::History(const std::filesystem::path& file, const Retention& retention)
    : retention_(retention) {
  try {
    database_ = std::make_unique<SQLite::Database>(
        file.string(), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE, /*busy_timeout_ms=*/1000);
    const int version = database_->execAndGet("PRAGMA user_version");
    if (version != 0 && version != kSchemaVersion) {
      throw std::runtime_error(fmt::format(
          "its format version is {}, and this program reads only {}", version, kSchemaVersion));
    }
    database_->exec(fmt::format("{} PRAGMA user_version = {};", kSchema, kSchemaVersion));
    const int page_size = database_->execAndGet("PRAGMA page_size");
    database_->exec(fmt::format("PRAGMA journal_size_limit = {}; PRAGMA wal_autocheckpoint = {}",
                                get_log_limit(retention), get_log_limit(retention) / page_size));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("cannot open the history file {}: {}", file.string(), error.what()));
  }
}

History::~History() = default;

void History::record_events(const json& events) {
  if (events.empty()) return;
  const std::lock_guard lock(mutex_);
  SQLite::Transaction transaction(*database_);
  for (const json& event : events) record_event(event);
  transaction.commit();
}

void History::record_event(const json& event) {
  const std::string key = make_event_key(event);
  const double started_at = event.at("started_at");
  const double last_seen_at = event.at("last_seen_at");
  const double loss_percent = event.value("loss_percent", 0.0);
  const std::string body = admin::serialize_json(event);

  SQLite::Statement select(*database_,
                           "SELECT id FROM events WHERE key = ? AND last_seen_at >= ? "
                           "AND started_at <= ? ORDER BY last_seen_at LIMIT 1");
  SQLite::bind(select, key, started_at - kEpisodeGapSeconds, last_seen_at + kEpisodeGapSeconds);
  int64_t id = 0;
  if (select.executeStep()) {
    id = select.getColumn(0).getInt64();
    // A verdict's counts are cumulative, whereas a degraded flow's are those of its worst window.
    execute_statement(
        *database_,
        "UPDATE events SET started_at = min(started_at, ?2), "
        "last_seen_at = max(last_seen_at, ?3), loss_percent = max(loss_percent, ?4), "
        "body = iif(ifnull(?5 ->> '$.evidence.lost' >= body ->> '$.evidence.lost', 1) "
        "OR (?6 AND ?4 > loss_percent), ?5, body) WHERE id = ?1",
        id, started_at, last_seen_at, loss_percent, body, int{event.contains("flow")});
  } else {
    execute_statement(*database_, "INSERT INTO events VALUES (NULL, ?, ?, ?, ?, ?)", key,
                      started_at, last_seen_at, loss_percent, body);
    id = database_->getLastInsertRowid();
  }
  for (const json& call : event.at("calls")) {
    execute_statement(*database_, "INSERT OR IGNORE INTO event_calls VALUES (?, ?)", id,
                      call.at("call_id").get<std::string>());
  }
}

void History::record_calls(const json& calls, double now) {
  const std::lock_guard lock(mutex_);
  SQLite::Transaction transaction(*database_);
  for (const json& call : calls) {
    const std::string call_id = call.at("call_id");
    CallNames names = parse_call_names(call);
    if (auto stored = find_call(*database_, call_id)) names.identities.merge(stored->identities);
    while (names.identities.size() > kMaxMembersPerCall) {
      names.identities.erase(names.identities.begin());
    }
    execute_statement(*database_, "INSERT OR REPLACE INTO calls VALUES (?, ?, ?, ?)", call_id,
                      names.name, admin::serialize_json(names.identities), now);
    execute_statement(*database_, "INSERT OR REPLACE INTO call_names VALUES (?, ?)", names.name,
                      now);
  }
  transaction.commit();
}

bool History::has_call(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  SQLite::Statement select(*database_,
                           "SELECT 1 FROM call_names WHERE name = ?1 "
                           "UNION ALL SELECT 1 FROM calls WHERE name = ?1");
  select.bind(1, name);
  return select.executeStep();
}

json History::list_events(const HistoryQuery& query,
                          std::optional<HistoryCursor>* next_cursor) const {
  const std::lock_guard lock(mutex_);
  const char* call_filter =
      query.call_name ? "AND id IN (SELECT event FROM calls JOIN event_calls USING (call_id) "
                        "WHERE name = ?4)"
                      : "";
  SQLite::Statement select(*database_,
                           fmt::format("SELECT body, started_at, last_seen_at, id FROM events "
                                       "WHERE last_seen_at >= ?1 AND started_at <= ?2 {} "
                                       "AND (last_seen_at, id) < (?5, ?6) "
                                       "ORDER BY last_seen_at DESC, id DESC LIMIT ?3",
                                       call_filter));
  SQLite::bind(select, query.since, query.until, static_cast<int64_t>(query.limit) + 1);
  select.bind(5, query.cursor.last_seen_at);
  select.bind(6, query.cursor.event_id);
  if (query.call_name) select.bind(4, *query.call_name);
  json events = json::array();
  for (HistoryCursor cursor = query.cursor; select.executeStep();) {
    if (events.size() == query.limit) {
      if (next_cursor != nullptr) *next_cursor = cursor;
      break;
    }
    cursor = {select.getColumn(2).getDouble(), select.getColumn(3).getInt64()};
    json event = json::parse(select.getColumn(0).getString());
    event["started_at"] = select.getColumn(1).getDouble();
    event["last_seen_at"] = select.getColumn(2).getDouble();
    event.erase("active");
    event.erase("recent");
    complete_calls(*database_, select.getColumn(3).getInt64(), event["calls"]);
    events.push_back(std::move(event));
  }
  add_names(events);
  return events;
}

void History::add_names(json& events) const {
  const std::lock_guard lock(mutex_);
  std::map<std::string, std::optional<CallNames>> cache;
  add_names_recursively(events, [&](const std::string& call_id) {
    const auto [entry, is_new] = cache.try_emplace(call_id);
    if (is_new) entry->second = find_call(*database_, call_id);
    return entry->second ? &*entry->second : nullptr;
  });
}

void History::apply_retention(double now) {
  const std::lock_guard lock(mutex_);
  // Names may arrive just before their call's first event is stored.
  const auto delete_unreferenced_calls = [&] {
    execute_statement(*database_,
                      "DELETE FROM calls WHERE updated_at < ? AND NOT EXISTS "
                      "(SELECT 1 FROM event_calls WHERE event_calls.call_id = calls.call_id)",
                      now - 60);
  };
  execute_statement(*database_, "DELETE FROM events WHERE last_seen_at < ?",
                    now - to_seconds(retention_.max_age));
  execute_statement(*database_, "DELETE FROM call_names WHERE last_seen_at < ?",
                    now - to_seconds(retention_.max_age));
  delete_unreferenced_calls();
  while (exceeds_size_limit()) {
    int deleted_count = database_->exec(
        "DELETE FROM events WHERE id IN (SELECT id FROM events ORDER BY last_seen_at "
        "LIMIT (SELECT (count(*) + 19) / 20 FROM events))");
    deleted_count += database_->exec(
        "DELETE FROM call_names WHERE name IN (SELECT name FROM call_names ORDER BY last_seen_at "
        "LIMIT (SELECT (count(*) + 19) / 20 FROM call_names))");
    delete_unreferenced_calls();
    if (deleted_count == 0) break;
  }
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
