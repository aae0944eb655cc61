// The durable key-value store of a replica.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace listcast::directory {

// The entry with the proto::StoredNode.
inline constexpr const char* kNodeKey = "node";
// A storage that has lost entries adds this key, atomically with its repair. The replica erases it.
inline constexpr const char* kDamageKey = "damaged";

struct StorageWrite {
  std::string key;
  // No value erases the key.
  std::optional<std::string> value;
};

// What a replica finds on its disk at start.
struct StoredState {
  std::map<std::string, std::string> entries;
  // Whether `entries` provably holds every write whose completion any earlier process of this
  // replica was told. True after a plain process restart. False after a reboot or power loss, and
  // for an empty, old or damaged disk, in which case the replica recovers from its peers.
  //
  // It becomes provable again with the first completed batch: a process that starts with false
  // and dies before then leaves false.
  bool is_current = false;
};

class Storage {
 public:
  virtual ~Storage() = default;

  // Starts to write `writes` and returns at once. `sequence` counts from 1 in each process. Batches
  // are atomic and become durable in order. The driver then calls Replica::handle_write_completion,
  // never from inside this call, and may skip sequences. If a write fails, the driver reports no
  // further completion and replaces the Replica, as after a crash.
  virtual void write_batch(uint64_t sequence, std::vector<StorageWrite> writes) = 0;
};

}  // namespace listcast::directory
