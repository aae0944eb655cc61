// A new directory refuses the tokens that were issued before it, because an earlier directory may
// have revoked them. The first directory of freshly generated keys need not, and gets a proof.
#pragma once

#include <filesystem>

#include "cluster/cluster_keys.h"

namespace listcast::cluster {

// The query parameter of POST /v1/initialize.
inline constexpr const char* kUnusedKeyParameter = "unused_key";

std::string compute_unused_key_proof(const ClusterKeys& keys);
// Whether `proof` is of one of the token keys.
bool is_unused_key_proof(const ClusterKeys& keys, const std::string& proof);

// Writes the proof for the generated `keys` beside their cluster file.
void save_unused_key_proof(const std::filesystem::path& cluster_file, const ClusterKeys& keys);
// Deletes that file, and returns the proof. Returns "" if there is none, or it cannot be deleted.
std::string take_unused_key_proof(const std::filesystem::path& cluster_file);

}  // namespace listcast::cluster
