#include "monitor/history_store.h"

#include <spdlog/spdlog.h>

#include <set>

#include "admin/http.h"
#include "io/clock.h"
#include "monitor/degraded_event.h"
#include "monitor/wall_clock.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

// Of events, and of calls.
constexpr size_t kMaxQueueSize = 100'000;
constexpr Duration kRetentionInterval = 30s;
// Writing the read positions also tests the disk while there are no events.
constexpr Duration kPositionInterval = 5s;
constexpr Duration kDiskTimeout = 1s;
constexpr Duration kStallTimeout = 4s;

// Adds the elements of the array `source` whose `key` no element of `target` has.
void merge_by_key(const json& source, const char* key, json& target) {
  std::set<json> keys;
  for (const json& element : target) keys.insert(element.at(key));
  for (const json& element : source) {
    if (!keys.contains(element.at(key))) target.push_back(element);
  }
}

}  // namespace

void HistoryStore::Batch::add_event(json event) {
  const std::pair key(make_event_key(event), event.at("started_at").get<int64_t>());
  const auto entry = events.find(key);
  if (entry == events.end() && events.size() >= kMaxQueueSize) {
    return extend_gap(gap, {event["started_at"], event.at("last_seen_at"),
                            "events were discarded while the history could not be written"});
  }
  if (entry != events.end() && !event.contains(kRefutedField)) {
    merge_by_key(entry->second.at("calls"), "call_id", event.at("calls"));
    if (entry->second.contains(kRefutedField)) event[kRefutedField] = true;
    if (is_receiver_report(event)) merge_receiver_reports(entry->second, event);
  }
  events[key] = std::move(event);
}

void HistoryStore::Batch::add_call(const json& call) {
  const std::string call_id = call.at("call_id");
  if (const auto entry = calls.find(call_id); entry != calls.end()) {
    merge_by_key(call.at("members"), "id", entry->second.at("members"));
    merge_by_key(call.value("departures", json::array()), "id",
                 entry->second.emplace("departures", json::array()).first.value());
  } else if (calls.size() < kMaxQueueSize) {
    calls[call_id] = call;
  }
}

HistoryStore::HistoryStore(const std::filesystem::path& data_directory, const Retention& retention,
                           Duration write_interval)
    : file_(data_directory / "history.sqlite"), retention_(retention) {
  std::unique_lock lock(mutex_);
  task_.emplace(0s, write_interval, [this] { write_queue(); });
  write_ended_.wait_for(lock, kDiskTimeout, [this] { return size_bytes_ > 0 || problem_; });
}

HistoryStore::~HistoryStore() {
  task_.reset();
  next_position_time_ = retry_time_ = {};
  write_queue();
}

void HistoryStore::add_events(json events, ReadPositions positions) {
  const std::lock_guard lock(mutex_);
  for (json& event : events) {
    unwritten_since_ = std::min(unwritten_since_, event.at("started_at").get<double>());
    queue_.add_event(std::move(event));
  }
  queue_.positions = std::move(positions);
  extend_period();
  if (write_start_time_ < io::read_clock() - kStallTimeout) {
    count_error(fmt::format("a write to {} has not ended", file_.string()));
  }
}

void HistoryStore::add_calls(const json& calls) {
  const std::lock_guard lock(mutex_);
  for (const json& call : calls) queue_.add_call(call);
}

void HistoryStore::extend_period() {
  const TimePoint now = io::read_clock();
  const double wall_time = read_unix_seconds();
  // A step of the wall clock to before the period's start begins another one.
  if (std::exchange(round_time_, now) < now - from_seconds(kMaxRoundIntervalSeconds) ||
      wall_time < period_started_at_) {
    period_started_at_ = wall_time;
  }
  queue_.periods[period_started_at_] =
      std::max(period_started_at_, wall_time - kReportDelaySeconds);
}

void HistoryStore::add_unknown_calls(const std::vector<std::string>& call_ids) {
  const std::lock_guard lock(mutex_);
  if (queue_.unknown_calls.size() < kMaxQueueSize) {
    queue_.unknown_calls.insert(call_ids.begin(), call_ids.end());
  }
}

json HistoryStore::take_unnamed_events() {
  const std::lock_guard lock(mutex_);
  return std::exchange(unnamed_events_, json::array());
}

void HistoryStore::count_error(const std::string& error) {
  ++error_count_;
  if (std::exchange(problem_, error) != error) spdlog::error("cannot write the history: {}", error);
}

std::optional<std::string> HistoryStore::find_problem() const {
  const std::lock_guard lock(mutex_);
  return problem_;
}

auto HistoryStore::read_history(const auto& read) const {
  std::string problem = "its disk does not respond";
  if (const std::unique_lock lock(history_mutex_, kDiskTimeout); lock && history_) {
    try {
      return read(*history_);
    } catch (const std::exception& error) {
      if (is_damage(error)) is_damaged_ = true;
      problem = error.what();
    }
  } else if (lock) {
    problem = find_problem().value_or("it is not open yet");
  }
  throw admin::HttpError(503, "cannot read the history: " + problem);
}

bool HistoryStore::has_call(const std::string& name) const {
  return read_history([&](const History& history) { return history.has_call(name); });
}

std::vector<RecordedCall> HistoryStore::list_calls(const RecordedCall& position,
                                                   size_t limit) const {
  return read_history([&](const History& history) { return history.list_calls(position, limit); });
}

json HistoryStore::list_events(const HistoryQuery& query) const {
  json page = read_history([&](const History& history) {
    std::optional<HistoryCursor> next;
    json result = {{"events", history.list_events(query, &next)}};
    if (next) result["next_cursor"] = format_cursor(*next);
    if (const auto reason = history.find_gap_reason(query)) result["incomplete_reason"] = *reason;
    return result;
  });
  if (const std::lock_guard lock(mutex_);
      problem_ && std::min(unwritten_since_, read_unix_seconds()) <= query.until) {
    page["incomplete_reason"] = "recent events cannot be written: " + *problem_;
  }
  return page;
}

std::vector<Period> HistoryStore::list_periods() const {
  std::vector<Period> periods = read_history(std::mem_fn(&History::list_periods));
  const std::lock_guard lock(mutex_);
  if (round_time_ >= io::read_clock() - from_seconds(kMaxRoundIntervalSeconds)) {
    periods.push_back({period_started_at_, HistoryQuery().until});
  }
  return periods;
}

void HistoryStore::open_history() {
  if (history_ && !std::filesystem::exists(file_)) {
    history_.reset();
    spdlog::error("the history {} was deleted", file_.string());
    const std::lock_guard lock(mutex_);
    extend_gap(queue_.gap, {0, read_unix_seconds(), "the history file was deleted"});
  }
  if (std::exchange(is_read_only_, false) || is_damaged_) history_.reset();
  if (history_) return;
  // The history holds identities and client addresses.
  if (std::filesystem::create_directories(file_.parent_path())) {
    std::filesystem::permissions(file_.parent_path(), std::filesystem::perms::owner_all);
  }
  if (is_damaged_) {
    spdlog::error("the history was damaged: its readable rows are kept, and the file is now {}",
                  History::replace_damaged_file(file_, retention_, read_unix_seconds()).string());
    is_damaged_ = false;
  }
  history_.emplace(file_, retention_);
}

void HistoryStore::apply_retention(std::unique_lock<std::timed_mutex>& history_lock) {
  const TimePoint now = io::read_clock();
  const bool is_due = now >= next_retention_time_;
  if (!is_due && !history_->exceeds_size_limit()) return;
  next_retention_time_ = now + kRetentionInterval;
  history_->apply_retention(read_unix_seconds(), [&] {
    history_lock.unlock();
    // The mutex is not fair, so a waiting reader needs time to take it.
    std::this_thread::sleep_for(1ms);
    history_lock.lock();
    const std::lock_guard lock(mutex_);
    write_start_time_ = io::read_clock();
  });
  if (!is_due) return;
  json events = history_->list_unnamed_events();
  history_->shrink_file();
  const std::lock_guard lock(mutex_);
  unnamed_events_.swap(events);
}

void HistoryStore::write_batch(const Batch& batch) {
  std::unique_lock lock(history_mutex_);
  open_history();
  if (!initial_positions_) initial_positions_ = history_->list_read_positions(read_unix_seconds());
  // Retention comes first, because it frees the pages that a full disk cannot supply.
  apply_retention(lock);
  json calls = json::array();
  for (const auto& [call_id, call] : batch.calls) calls.push_back(call);
  history_->record_calls(calls, read_unix_seconds());
  json events = json::array();
  for (const auto& [key, event] : batch.events) {
    const auto position = initial_positions_->find(event.value(kReporterField, ""));
    if (position == initial_positions_->end() || event.value("active", false) ||
        event.at("last_seen_at") >= position->second) {
      events.push_back(event);
    }
  }
  history_->record_events(events);
  history_->record_unknown_calls(batch.unknown_calls);
  for (const auto& [start, end] : batch.periods) history_->record_period({start, end});
  if (batch.gap) history_->record_gap(*batch.gap);
  if (const TimePoint now = io::read_clock(); now >= next_position_time_ || find_problem()) {
    history_->record_read_positions(batch.positions);
    next_position_time_ = now + kPositionInterval;
  }
  size_bytes_ = history_->get_size_bytes();
}

void HistoryStore::write_queue() {
  std::unique_lock lock(mutex_);
  if (io::read_clock() < retry_time_) return;
  Batch batch = std::exchange(queue_, {.positions = queue_.positions});
  write_start_time_ = io::read_clock();
  lock.unlock();
  try {
    write_batch(batch);
    lock.lock();
    if (std::exchange(problem_, std::nullopt)) spdlog::info("the history is written again");
    if (queue_.events.empty()) unwritten_since_ = HistoryQuery().until;
  } catch (const std::exception& error) {
    if (is_damage(error)) is_damaged_ = true;
    is_read_only_ = is_read_only_error(error);
    if (!lock) lock.lock();
    count_error(fmt::format("{}: {}", file_.string(), error.what()));
    // Writing a report twice changes nothing.
    for (auto& [key, event] : queue_.events) batch.add_event(std::move(event));
    for (const auto& [call_id, call] : queue_.calls) batch.add_call(call);
    if (queue_.gap) extend_gap(batch.gap, *queue_.gap);
    batch.unknown_calls.merge(queue_.unknown_calls);
    for (const auto& [start, end] : queue_.periods) batch.periods[start] = end;
    batch.positions.swap(queue_.positions);
    queue_ = std::move(batch);
    // An attempt to write a long queue, or to replace a large file, takes a while.
    retry_time_ = io::read_clock() + 4 * (io::read_clock() - write_start_time_);
  }
  write_start_time_ = kNever;
  write_ended_.notify_all();
}

}  // namespace listcast::monitor
