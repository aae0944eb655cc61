#include "directory/kick_ledger.h"

#include <fmt/format.h>

#include "crypto/keys.h"
#include "directory/call_events.h"
#include "membership/placement.h"

namespace listcast::directory {
namespace {

// All three are part of the stored format. A shard holds 262,144 kicks.
constexpr size_t kHashSize = 8;
constexpr size_t kRegisterCount = 64;
constexpr size_t kMaxRegisterSize = 32 * 1024;

// Returns the first name of a fixed sequence that is in the shard of `call_name`.
std::string find_shard_name(const cluster::ClusterConfig& cluster, std::string_view call_name) {
  const uint32_t shard_index = membership::get_shard_index(cluster, call_name);
  for (uint64_t index = 0;; ++index) {
    std::string name = fmt::format("kicks {}", index);
    if (membership::get_shard_index(cluster, name) == shard_index) return name;
  }
}

}  // namespace

LedgerEntry make_ledger_entry(const cluster::ClusterConfig& cluster, std::string_view call_name,
                              uint64_t identity_hash) {
  const Key hash = crypto::derive_key({}, "listcast kick 1",
                                      as_bytes(fmt::format("{} {}", identity_hash, call_name)));
  return {make_blob_name(find_shard_name(cluster, call_name),
                         std::to_string(hash.back() % kRegisterCount)),
          std::string(as_text(hash).substr(0, kHashSize))};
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
