#include "telemetry/stream_table.h"

#include <bit>
#include <new>

namespace listcast::telemetry {

StreamTable::StreamTable(size_t capacity) : index_mask_(std::bit_ceil(capacity) - 1) {
  const size_t table_size = (index_mask_ + kSearchLength) * sizeof(StreamCounters);
  size_t allocated_size = table_size + alignof(StreamCounters);
  memory_.reset(std::calloc(1, allocated_size));
  void* start = memory_.get();
  if (start == nullptr) throw std::bad_alloc();
  entries_ = static_cast<StreamCounters*>(
      std::align(alignof(StreamCounters), table_size, start, allocated_size));
}

StreamCounters* StreamTable::insert(const StreamId& id, size_t first_index) {
  for (size_t index = first_index; index < first_index + kSearchLength; ++index) {
    StreamCounters& entry = entries_[index];
    if (tick_ - entry.last_used_tick >= kIdleTickCount) {
      entry = {.id = id, .last_used_tick = tick_, .generation = next_generation_++};
      return &entry;
    }
  }
  return nullptr;
}

}  // namespace listcast::telemetry
