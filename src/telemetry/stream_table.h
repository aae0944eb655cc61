#pragma once

#include <cstdlib>
#include <memory>

#include "telemetry/types.h"

namespace listcast::telemetry {

enum class Direction : uint8_t { kInbound, kOutbound };

// One stream's packet counts at one relay, per neighbor relay and direction. All counts wrap.
struct alignas(64) StreamCounters {
  struct LinkCounter {
    RelayId relay;
    Direction direction;
    uint32_t count;
  };

  // Starts at zero for a new link. With all counters in use, restarts them under a new generation.
  uint32_t& get_link_counter(RelayId relay, Direction direction) {
    for (uint8_t index = 0; index < link_count; ++index) {
      if (links[index].relay == relay && links[index].direction == direction) {
        return links[index].count;
      }
    }
    if (link_count == links.size()) {
      link_count = 0;
      ++generation;
    }
    links[link_count] = {relay, direction, 0};
    return links[link_count++].count;
  }

  StreamId id;
  uint32_t last_used_tick;
  uint32_t received_count;
  uint32_t dropped_count;  // Through the relay's own fault
  // Counts are comparable only within one generation.
  uint16_t generation;
  uint8_t link_count;
  // One inbound link and one branch per receiver.
  std::array<LinkCounter, kMaxCallSize> links;
};
static_assert(sizeof(StreamCounters) == 128);

// A fixed-size hash table of StreamCounters. Forwarding never reads it. An active stream is never
// evicted: when its neighborhood is full, a new stream goes uncounted instead.
class StreamTable {
 public:
  // `capacity` is rounded up to a power of two. Pages stay unallocated until first used.
  explicit StreamTable(size_t capacity);

  // Returns null if there is no room. The pointer is valid until the next advance_tick.
  StreamCounters* find_or_insert(const StreamId& id) {
    const size_t first_index = get_first_index(id);
    for (size_t index = first_index; index < first_index + kSearchLength; ++index) {
      StreamCounters& entry = entries_[index];
      if (entry.last_used_tick == 0) break;
      if (entry.id == id) {
        entry.last_used_tick = tick_;
        return &entry;
      }
    }
    return insert(id, first_index);
  }

  // An entry unused for kIdleTickCount ticks may be replaced.
  void advance_tick() { ++tick_; }

  static constexpr uint32_t kIdleTickCount = 10;

 private:
  static constexpr size_t kSearchLength = 8;

  size_t get_first_index(const StreamId& id) const {
    const uint64_t member = uint64_t{to_integer(id.sender)} << 8 | to_integer(id.track);
    const uint64_t mixed = to_integer(id.call) + member * 0xc2b2ae3d27d4eb4f;
    return ((mixed ^ mixed >> 32) * 0x9e3779b97f4a7c15 >> 32) & index_mask_;
  }
  StreamCounters* insert(const StreamId& id, size_t first_index);

  size_t index_mask_;
  std::unique_ptr<void, decltype(&std::free)> memory_{nullptr, &std::free};
  StreamCounters* entries_ = nullptr;
  // Starts high enough that never-used entries, whose tick is 0, are idle.
  uint32_t tick_ = kIdleTickCount;
  uint16_t next_generation_ = 0;
};

}  // namespace listcast::telemetry
