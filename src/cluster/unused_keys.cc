#include "cluster/unused_keys.h"

#include <algorithm>

#include "cluster/text_file.h"
#include "crypto/keys.h"

namespace listcast::cluster {
namespace {

std::string compute_proof(const TokenKey& key) {
  const Key hash = crypto::derive_key({}, "listcast unused key 1", as_bytes(key.secret));
  return std::to_string(ByteReader(hash).read<uint64_t>());
}

std::filesystem::path get_proof_file(const std::filesystem::path& cluster_file) {
  return cluster_file.string() + ".uninitialized";
}

}  // namespace

std::string compute_unused_key_proof(const ClusterKeys& keys) {
  return keys.token.empty() ? "" : compute_proof(keys.token.front());
}

bool is_unused_key_proof(const ClusterKeys& keys, const std::string& proof) {
  return std::ranges::count(keys.token, proof, compute_proof) > 0;
}

void save_unused_key_proof(const std::filesystem::path& cluster_file, const ClusterKeys& keys) {
  using enum std::filesystem::perms;
  write_text_file(get_proof_file(cluster_file), compute_unused_key_proof(keys),
                  owner_read | owner_write);
}

std::string take_unused_key_proof(const std::filesystem::path& cluster_file) {
  const std::filesystem::path file = get_proof_file(cluster_file);
  if (!std::filesystem::exists(file)) return "";
  const std::string proof = read_text_file(file);
  std::error_code error;
  return std::filesystem::remove(file, error) ? proof : "";
}

}  // namespace listcast::cluster
