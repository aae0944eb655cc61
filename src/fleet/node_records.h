// What the directory remembers of relays and gateways, beside the cluster file.
#pragma once

#include <map>

#include "cluster/versioned_config.h"
#include "fleet/registration.h"

namespace listcast::fleet {

// Nodes are named by digests, which keep 4,095 of them small.
struct NodeRecords {
  // By node: the Caller::owner that has registered it.
  std::map<uint64_t, uint64_t> owners;
  // The ids of removed relays, the oldest first. Each is reserved for its name and site.
  std::vector<std::pair<uint64_t, RelayId>> former_relays;

  bool operator==(const NodeRecords&) const = default;
};

struct StoredState {
  cluster::VersionedConfig file;
  NodeRecords records;

  bool operator==(const StoredState&) const = default;
};

// Who sends a registration or a deregistration.
struct Caller {
  // The digest of the process's secret, if it has one.
  std::optional<uint64_t> owner;
  // Where the request comes from.
  std::string host;
  // Whether a gateway answers at the entry that a registration would replace.
  bool is_entry_running = false;
};

// Every gateway has the key that registers one, so these check whose entry a request changes. They
// throw cluster::ConfigError.
void apply_registration(StoredState& state, const Registration& registration, const Caller& caller);
void apply_deregistration(StoredState& state, const Registration& registration,
                          const Caller& caller);

// `state` has the records of the file `earlier`. Marks the gateways that were added since as
// registered, except those that the operator may have listed.
void recover_owners(const cluster::VersionedConfig& earlier,
                    const cluster::ClusterConfig& operator_config, StoredState& state);

// Call it after each change from `previous`. It reserves the ids of the removed relays, and gives
// an added relay another id if its own is reserved for another name.
void update_records(const cluster::ClusterConfig& previous, StoredState& state);

}  // namespace listcast::fleet
