// A token without an issue time may have been minted any time before its expiry, so no revocation
// that ends can cover it. Each shard therefore keeps a hash of every kick, in a few blob registers.
#pragma once

#include "cluster/cluster_config.h"
#include "directory/shard.h"

namespace listcast::directory {

struct LedgerEntry {
  // In the shard of the call.
  std::string register_name;
  std::string hash;
};

// See hash_identity for `identity_hash`.
LedgerEntry make_ledger_entry(const cluster::ClusterConfig& cluster, Shard& shard,
                              std::string_view call_name, uint64_t identity_hash);
// Identifies the values that this replica has accepted for the shard's ledger. Never 0. A replica
// whose digest equals that of each member of a quorum has every kick that was saved in the ledger.
uint64_t compute_ledger_digest(const cluster::ClusterConfig& cluster, Shard& shard);
bool has_ledger_hash(const proto::CallValue& ledger, std::string_view hash);
bool has_ledger_space(const proto::CallValue& ledger);

}  // namespace listcast::directory
