// A history in memory, read from files or built by the simulator.
#pragma once

#include <filesystem>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "lab/history/events.h"
#include "lab/history/media_record.h"

namespace listcast::lab::history {

// Of the event file that each machine of a run has a copy of: the nodes, calls and faults.
inline constexpr std::string_view kSharedFileStem = "shared";

class History {
 public:
  using RecordsByOwner = std::unordered_map<uint32_t, std::vector<MediaRecord>>;

  // Reads every history file below `directory`. Throws std::runtime_error, naming the file, when
  // one is malformed or there is none.
  static History read_directory(const std::filesystem::path& directory, size_t thread_count);

  void add_event(Event event);
  void add_record(const MediaRecord& record);
  // Orders each list of events by time_ns, keeping the order of equal times.
  void sort_events();

  template <typename Type>
  const std::vector<Type>& get_events() const {
    return std::get<std::vector<Type>>(events_);
  }
  // Sends, deliveries and gaps, by incarnation.
  const RecordsByOwner& get_media_records() const { return media_records_; }
  // kUplinkBytes and kDownlinkBytes records, by participant.
  const RecordsByOwner& get_uplink_records() const { return uplink_records_; }
  const RecordsByOwner& get_downlink_records() const { return downlink_records_; }

 private:
  template <typename... Types>
  static std::tuple<std::vector<Types>...> make_event_lists(const std::variant<Types...>&);

  void read_events(const std::filesystem::path& path, size_t thread_count);
  void read_records(const std::filesystem::path& path);

  decltype(make_event_lists(Event())) events_;
  RecordsByOwner media_records_;
  RecordsByOwner uplink_records_;
  RecordsByOwner downlink_records_;
};

}  // namespace listcast::lab::history
