#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "admin/periodic_task.h"
#include "monitor/history.h"

namespace listcast::monitor {

// A History behind a bounded queue and its own thread, so that no caller waits for the disk. A
// write that fails is retried, and a damaged file is replaced. Thread-safe.
class HistoryStore {
 public:
  // Waits up to a second for the file to open.
  HistoryStore(const std::filesystem::path& data_directory, const Retention& retention,
               Duration write_interval);
  // Makes a last attempt to write the queue.
  ~HistoryStore();

  // Takes the results of Fleet::take_events and Fleet::list_read_positions. The history counts as
  // recorded while the calls are at most kMaxRoundIntervalSeconds apart.
  void add_events(nlohmann::json events, ReadPositions positions);
  // Takes the argument of History::record_calls.
  void add_calls(const nlohmann::json& calls);
  void add_unknown_calls(const std::vector<std::string>& call_ids);
  // Returns a recent result of History::list_unnamed_events once, and otherwise no events.
  nlohmann::json take_unnamed_events();

  // These four throw admin::HttpError 503 if the file cannot be read within a second.
  bool has_call(const std::string& name) const;
  std::vector<RecordedCall> list_calls(const RecordedCall& position, size_t limit) const;
  // Returns the response to GET /v1/history.
  nlohmann::json list_events(const HistoryQuery& query) const;
  // Returns the periods in which events were recorded. The current one has no end.
  std::vector<Period> list_periods() const;

  // Returns why the history cannot be written at present.
  std::optional<std::string> find_problem() const;
  // Counts failed writes, and stalled ones once per add_events.
  uint64_t get_error_count() const { return error_count_; }
  uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  struct Batch {
    // By key and start, in units of a second.
    std::map<std::pair<std::string, int64_t>, nlohmann::json> events;
    std::map<std::string, nlohmann::json> calls;  // By call_id
    ReadPositions positions;
    std::set<std::string> unknown_calls;
    // The end of each recording period, by its start.
    std::map<double, double> periods;
    // Covers the events that exceeded the queue's limit.
    std::optional<HistoryGap> gap;

    void add_event(nlohmann::json event);
    void add_call(const nlohmann::json& call);
  };

  // Calls `read` with the history.
  auto read_history(const auto& read) const;
  void extend_period();
  void open_history();
  void write_batch(const Batch& batch);
  void apply_retention(std::unique_lock<std::timed_mutex>& history_lock);
  void write_queue();
  void count_error(const std::string& error);

  const std::filesystem::path file_;
  const Retention retention_;
  std::atomic<uint64_t> error_count_ = 0;
  std::atomic<uint64_t> size_bytes_ = 0;
  mutable std::atomic<bool> is_damaged_ = false;
  bool is_read_only_ = false;  // Only the writing thread uses it.

  mutable std::timed_mutex history_mutex_;  // Held during disk I/O. Guards the next four.
  std::optional<History> history_;
  // What earlier processes of this monitor had decided. Nodes report it again, without its context.
  std::optional<ReadPositions> initial_positions_;
  TimePoint next_retention_time_;
  TimePoint next_position_time_;

  mutable std::mutex mutex_;  // Guards the next eight.
  Batch queue_;
  // Of the current recording period, and of its latest add_events.
  double period_started_at_ = 0;
  TimePoint round_time_ = TimePoint::min();
  nlohmann::json unnamed_events_ = nlohmann::json::array();
  TimePoint retry_time_;
  std::optional<std::string> problem_;
  TimePoint write_start_time_ = kNever;
  // The earliest start of an event that is queued or being written.
  double unwritten_since_ = HistoryQuery().until;

  std::condition_variable write_ended_;
  std::optional<admin::PeriodicTask> task_;
};

}  // namespace listcast::monitor
