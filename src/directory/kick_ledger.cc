#include "directory/kick_ledger.h"

#include <fmt/format.h>

#include "base/mix_bits.h"
#include "crypto/keys.h"
#include "directory/call_events.h"
#include "membership/placement.h"

namespace listcast::directory {
namespace {

// All three are part of the stored format. A shard holds 262,144 kicks.
constexpr size_t kHashSize = 8;
constexpr size_t kRegisterCount = 64;
constexpr size_t kMaxRegisterSize = 32 * 1024;

// The registers are the blobs of the first name of a fixed sequence that is in the shard.
const std::string& get_register_prefix(const cluster::ClusterConfig& cluster, Shard& shard) {
  for (uint64_t index = 0; shard.ledger_prefix.empty(); ++index) {
    const std::string name = fmt::format("kicks {}", index);
    if (membership::get_shard_index(cluster, name) == shard.index)
      shard.ledger_prefix = make_blob_name(name, "");
  }
  return shard.ledger_prefix;
}

}  // namespace

LedgerEntry make_ledger_entry(const cluster::ClusterConfig& cluster, Shard& shard,
                              std::string_view call_name, uint64_t identity_hash) {
  const Key hash = crypto::derive_key({}, "listcast kick 1",
                                      as_bytes(fmt::format("{} {}", identity_hash, call_name)));
  return {get_register_prefix(cluster, shard) + std::to_string(hash.back() % kRegisterCount),
          std::string(as_text(hash).substr(0, kHashSize))};
}

uint64_t compute_ledger_digest(const cluster::ClusterConfig& cluster, Shard& shard) {
  const std::string& prefix = get_register_prefix(cluster, shard);
  uint64_t digest = 0;
  for (auto entry = shard.registers.lower_bound(prefix);
       entry != shard.registers.end() && entry->first.starts_with(prefix); ++entry) {
    const Register& ledger = entry->second;
    if (ledger.value && !ledger.value->blob().empty())
      digest = mix_bits(mix_bits(digest + ledger.accepted.counter) + ledger.accepted.boot_id);
  }
  return digest | 1;
}

bool has_ledger_hash(const proto::CallValue& ledger, std::string_view hash) {
  const std::string_view hashes = ledger.blob();
  for (size_t offset = 0; offset < hashes.size(); offset += kHashSize) {
    if (hashes.substr(offset, kHashSize) == hash) return true;
  }
  return false;
}

bool has_ledger_space(const proto::CallValue& ledger) {
  return ledger.blob().size() + kHashSize <= kMaxRegisterSize;
}

}  // namespace listcast::directory
