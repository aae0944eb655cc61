#include "directory/shard_copy.h"

#include <absl/container/flat_hash_set.h>

#include "base/mix_bits.h"
#include "topology/topology.h"

namespace listcast::directory {
namespace {

// A chunk holds at least one register, which fits a link record by itself.
constexpr size_t kChunkSize = 24 * 1024;
constexpr size_t kEntryOverhead = 40;

}  // namespace

uint64_t compute_fingerprint(const std::string& call_name, const Register& entry) {
  return topology::hash_call_name(call_name) ^
         mix_bits(entry.accepted.counter + entry.accepted.boot_id);
}

proto::CopyChunk build_copy_chunk(const Shard& shard, const proto::CopyRequest& request,
                                  uint64_t counter) {
  proto::CopyChunk chunk;
  chunk.set_shard(shard.index);
  chunk.set_nonce(request.nonce());
  chunk.set_after_name(request.after_name());
  chunk.set_is_recovered(shard.is_recovered);
  chunk.set_purge_floor(shard.purge_floor);
  chunk.set_restore_counter(shard.restore_counter);
  chunk.set_min_issue_time_ms(shard.min_issue_time_ms);
  chunk.set_counter(counter);
  const absl::flat_hash_set<uint64_t> known_fingerprints(request.known_fingerprints().begin(),
                                                         request.known_fingerprints().end());
  size_t size = 0;
  for (auto iterator = shard.registers.upper_bound(request.after_name());
       iterator != shard.registers.end(); ++iterator) {
    const auto& [call_name, entry] = *iterator;
    if (!request.last_name().empty() && call_name > request.last_name()) break;
    if (!entry.value || known_fingerprints.contains(compute_fingerprint(call_name, entry)))
      continue;
    std::string value = entry.value->SerializeAsString();
    size += call_name.size() + value.size() + kEntryOverhead;
    if (size > kChunkSize && chunk.entries_size() > 0) return chunk;
    proto::CopyChunk::Entry& copy = *chunk.add_entries();
    copy.set_call_name(call_name);
    entry.accepted.encode(*copy.mutable_accepted());
    copy.set_value(std::move(value));
  }
  chunk.set_is_last(true);
  return chunk;
}

void adopt_copy_chunk(RegisterStore& store, Shard& shard, const proto::CopyChunk& chunk) {
  store.raise_purge_floor(shard, chunk.purge_floor());
  store.raise_restore_counter(shard, chunk.restore_counter());
  for (const proto::CopyChunk::Entry& entry : chunk.entries()) {
    const Ballot ballot = Ballot::decode(entry.accepted());
    const Register* known = shard.find_register(entry.call_name());
    if (known != nullptr && known->accepted >= ballot) continue;
    if (ValuePointer value = parse_value(entry.value())) {
      store.adopt_value(shard, entry.call_name(), ballot, std::move(value));
    }
  }
}

void stage_copy_chunk(ShardContent& content, const proto::CopyChunk& chunk,
                      const std::function<ValuePointer(const std::string&, Ballot)>& find_value) {
  content.purge_floor = chunk.purge_floor();
  content.min_issue_time_ms = chunk.min_issue_time_ms();
  content.restore_counter = chunk.restore_counter();
  for (const proto::CopyChunk::Entry& entry : chunk.entries()) {
    const Ballot ballot = Ballot::decode(entry.accepted());
    ValuePointer value = find_value(entry.call_name(), ballot);
    if (!value) value = parse_value(entry.value());
    if (value) content.values.try_emplace(content.values.end(), entry.call_name(), ballot, value);
  }
}

}  // namespace listcast::directory
