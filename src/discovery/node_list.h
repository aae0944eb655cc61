// The signed list of the nodes that a client needs: the cluster file without peer, admin and listen
// addresses, relay names and monitors.
#pragma once

#include <stdexcept>
#include <tuple>

#include "cluster/cluster_config.h"
#include "cluster/cluster_keys.h"

namespace listcast::discovery {

inline constexpr size_t kMaxListSize = 512 * 1024;
// Where a gateway serves the list, below its URL.
inline constexpr const char* kListPath = "/v1/nodes";

struct ListVersion {
  // The cluster file's `revision`.
  uint32_t revision = 0;
  // When the signer's cluster file was modified. It orders the edits that leave `revision` alone.
  int64_t edit_time_ms = 0;
  // Of the nodes and keys.
  uint64_t digest = 0;

  // Whether a holder of `other` gains by this version.
  bool supersedes(const ListVersion& other) const {
    return std::tie(revision, edit_time_ms) > std::tie(other.revision, other.edit_time_ms) &&
           (revision != other.revision || digest != other.digest);
  }
  friend bool operator==(const ListVersion&, const ListVersion&) = default;
};

struct SignedList {
  ListVersion version;
  std::string bytes;
};

struct NodeList {
  ListVersion version;
  cluster::ClusterConfig config;
};

// Signs with every key, so that clients in any stage of a key rotation can verify the list.
SignedList sign_node_list(const cluster::ClusterConfig& config, WallTime edit_time,
                          const std::vector<cluster::DirectoryKey>& keys);

std::vector<Key> list_signing_keys(const cluster::ClusterConfig& config);

// Verifies that one of `trusted_keys` has signed `bytes`; without any, one of the list's own keys.
// Throws std::runtime_error otherwise, and if the list is malformed or invalid.
NodeList open_node_list(std::string_view bytes, const std::vector<Key>& trusted_keys);

}  // namespace listcast::discovery
