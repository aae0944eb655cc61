#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/time.h"
#include "monitor/event_key.h"
#include "monitor/link_log.h"

namespace SQLite {
class Database;
class Statement;
}  // namespace SQLite

namespace listcast::monitor {

// The oldest events and call names are deleted when either limit is exceeded.
struct Retention {
  Duration max_age = 7 * 24h;
  // Of the database and its write-ahead log together. The last transaction can exceed it.
  uint64_t max_size_bytes = 1024 * 1024 * 1024;
};

// A position in the order of History::list_events.
struct HistoryCursor {
  double last_seen_at = 1e18;
  int64_t event_id = INT64_MAX;
  // The position is among the events seen at or after `last_seen_at`. Those may still grow, so
  // they are ordered by id alone.
  bool is_recent = false;
};

std::string format_cursor(const HistoryCursor& cursor);
std::optional<HistoryCursor> parse_cursor(const std::string& text);
// Returns the position before all events.
HistoryCursor make_first_cursor(double now);

// A period whose events may be missing, in Unix seconds.
struct HistoryGap {
  double started_at = 0;
  double ended_at = 0;
  std::string reason;
};

// Makes `gap` cover `other`, whose reason it takes if it is empty.
void extend_gap(std::optional<HistoryGap>& gap, const HistoryGap& other);

// Whether `error` of a History says that its file is damaged.
bool is_damage(const std::exception& error);
// Whether it says that the file was read-only when it was opened, which lasts until it is reopened.
bool is_read_only_error(const std::exception& error);

// Times are Unix seconds. An event matches if it overlaps [since, until].
struct HistoryQuery {
  std::optional<std::string> call_name;
  double since = 0;
  double until = 1e18;
  uint64_t limit = 1000;
  // Only the events after this position match.
  HistoryCursor cursor;
  // Whether each event keeps the `active` of its last stored report.
  bool keeps_active_field = false;
  // The directory shard of `call_name`, whose outages match too.
  std::optional<uint32_t> shard;
};

// A name, and when a call of that name was last looked up. The default precedes all of them.
struct RecordedCall {
  std::string name;
  double seen_at = 1e18;
};

// Verdicts, degraded flows and failovers on disk, with the names of their calls. Thread-safe.
// Every method throws if SQLite fails.
class History {
 public:
  History(const std::filesystem::path& file, const Retention& retention);
  ~History();

  // Replaces the closed `file` with its readable rows and a gap up to `now`. Returns the path to
  // which it has moved the damaged file.
  static std::filesystem::path replace_damaged_file(const std::filesystem::path& file,
                                                    const Retention& retention, double now);

  // Stores an array of events. Repeated reports of one episode extend one row, which keeps the
  // evidence of the most loss and the calls of all.
  void record_events(const nlohmann::json& events);
  // Stores an array of {call_id, ...} with the fields of parse_call_names. Former members are kept.
  void record_calls(const nlohmann::json& calls, double now);
  // Ends the lookups of these calls, which the directory does not know.
  void record_unknown_calls(const std::set<std::string>& call_ids);
  // Adds the period, or extends the one with the same start.
  void record_period(const Period& period);
  void record_gap(const HistoryGap& gap);
  void record_read_positions(const ReadPositions& positions);

  // Leaves out the positions after `now`, which a wrong clock has written.
  ReadPositions list_read_positions(double now) const;
  // Returns the periods in which events were recorded.
  std::vector<Period> list_periods() const;
  // Returns events whose call has yet to be looked up, each with only that call.
  nlohmann::json list_unnamed_events() const;
  // Returns why events of the period of `query` may be missing from its result.
  std::optional<std::string> find_gap_reason(const HistoryQuery& query) const;
  // Whether a call of this name was recorded within the retention limits, with or without events.
  bool has_call(const std::string& name) const;
  // Returns up to `limit` of those names that follow `position`, the latest first.
  std::vector<RecordedCall> list_calls(const RecordedCall& position, size_t limit) const;
  // Returns the matching events, the most recently seen first. Sets `*next_cursor` if more may
  // match. The silence of a home link ends when its member left.
  nlohmann::json list_events(const HistoryQuery& query,
                             std::optional<HistoryCursor>* next_cursor = nullptr) const;

  // Works in steps of a bounded number of rows. After each it calls `pause`, without a lock.
  void apply_retention(
      double now, const std::function<void()>& pause = [] {});
  // Returns the free pages to the file system if the file exceeds the size limit.
  void shrink_file();
  bool exceeds_size_limit() const;
  // The used pages of the database, without its write-ahead log.
  uint64_t get_size_bytes() const;

 private:
  // Runs `sql`, a string literal, which is compiled only once. Returns the number of changed rows.
  template <typename... Values>
  int execute_statement(const char* sql, const Values&... values);
  SQLite::Statement& prepare_statement(const char* sql);
  void record_event(nlohmann::json event);
  // Deletes up to `max_count` of the oldest rows from before `max_time`, and returns their count.
  int delete_oldest_rows(const char* table, const char* key, double max_time, int max_count,
                         const std::function<void()>& pause);
  void delete_unreferenced_calls(double max_time, const std::function<void()>& pause);
  void copy_readable_rows(const std::filesystem::path& damaged_file);
  // Appends up to one event more than `query.limit` allows, each with its own position.
  void select_events(const HistoryQuery& query, const HistoryCursor& cursor,
                     std::vector<std::pair<HistoryCursor, nlohmann::json>>& rows) const;

  Retention retention_;
  mutable std::recursive_mutex mutex_;
  std::unique_ptr<SQLite::Database> database_;
  std::map<const char*, std::unique_ptr<SQLite::Statement>> statements_;
};

}  // namespace listcast::monitor
