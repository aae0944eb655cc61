#include "telemetry/stream_table.h"

#include <utility>

namespace listcast::telemetry {

StreamCounters* StreamTable::insert_stream(const StreamId& id) {
  if (streams_.size() >= capacity_) return nullptr;
  return &streams_.emplace(id, StreamCounters{.generation = next_generation_++}).first->second;
}

void StreamTable::transfer_streams(const std::function<bool(CallId)>& is_moved,
                                   StreamTable& target) {
  absl::erase_if(streams_, [&](const auto& entry) {
    if (!is_moved(entry.first.call)) return false;
    if (StreamCounters* stream = target.find_or_insert(entry.first)) *stream = entry.second;
    return true;
  });
}

std::vector<CallId> StreamTable::take_dropped_calls() {
  std::vector<CallId> calls;
  for (auto& [id, stream] : streams_) {
    if (std::exchange(stream.has_unreported_drops, false)) calls.push_back(id.call);
  }
  return calls;
}

void StreamTable::remove_idle_streams() {
  absl::erase_if(streams_, [](const auto& entry) { return !entry.second.is_used; });
  for (auto& [id, stream] : streams_) stream.is_used = false;
}

}  // namespace listcast::telemetry
