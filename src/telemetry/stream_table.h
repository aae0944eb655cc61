#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <vector>

#include "telemetry/types.h"

namespace listcast::telemetry {

enum class Direction : uint8_t { kInbound, kOutbound };

// One stream's packet counts at one relay, per neighbor relay and direction. All counts wrap.
struct StreamCounters {
  // Starts at zero for a new link. With all counters in use, restarts them under a new generation.
  uint32_t& get_link_counter(RelayId relay, Direction direction) {
    static_assert(kMaxRelayId <= UINT16_MAX / 2);
    const auto key = static_cast<uint16_t>(2 * to_integer(relay) + to_integer(direction));
    for (uint8_t index = 0; index < link_count; ++index) {
      if (link_keys[index] == key) return link_counts[index];
    }
    if (link_count == link_keys.size()) {
      link_count = 0;
      ++generation;
    }
    link_keys[link_count] = key;
    return link_counts[link_count++] = 0;
  }

  uint32_t received_count = 0;
  uint32_t dropped_count = 0;  // Through the relay's own fault
  // Counts are comparable only within one generation.
  uint16_t generation = 0;
  bool is_used = true;
  bool has_unreported_drops = false;
  uint8_t link_count = 0;
  // One inbound link and one branch per receiver. A key combines the relay and the direction.
  std::array<uint16_t, kMaxCallSize> link_keys{};
  std::array<uint32_t, kMaxCallSize> link_counts{};
};

// The StreamCounters of at most `capacity` streams. Forwarding never reads it. An active stream is
// never evicted: when the table is full, a new stream goes uncounted instead. It allocates only to
// grow, so that its entries stay on few pages (journal/telemetry-cost.md).
class StreamTable {
 public:
  explicit StreamTable(size_t capacity) : capacity_(capacity) {}

  // Returns null for an unknown stream.
  StreamCounters* find_stream(const StreamId& id) {
    const auto entry = streams_.find(id);
    if (entry == streams_.end()) return nullptr;
    entry->second.is_used = true;
    return &entry->second;
  }

  // Returns null if there is no room. An insertion or a removal invalidates every earlier result.
  StreamCounters* find_or_insert(const StreamId& id) {
    StreamCounters* stream = find_stream(id);
    return stream != nullptr ? stream : insert_stream(id);
  }

  void prefetch_stream(const StreamId& id) const { streams_.prefetch(id); }

  // Moves the streams of the calls that satisfy `is_moved` to `target`.
  void transfer_streams(const std::function<bool(CallId)>& is_moved, StreamTable& target);

  // Returns the call of each stream with has_unreported_drops, and clears that field.
  std::vector<CallId> take_dropped_calls();

  // Removes the streams that were not used since the previous call.
  void remove_idle_streams();

 private:
  StreamCounters* insert_stream(const StreamId& id);

  size_t capacity_;
  absl::flat_hash_map<StreamId, StreamCounters> streams_;
  uint16_t next_generation_ = 0;
};

}  // namespace listcast::telemetry
