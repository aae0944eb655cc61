#include "cluster/key_roles.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>

#include "cluster/key_lists.h"
#include "crypto/keys.h"

namespace listcast::cluster {
namespace {

bool needs_list(KeyRole role, std::string_view name) {
  switch (role) {
    case KeyRole::kRelay:
      return name == "ticket" || name == "relay_link" || name == "admin";
    case KeyRole::kDirectory:
      return name != "relay_link";
    case KeyRole::kGateway:
      return false;
    case KeyRole::kMonitor:
      return name == "admin";
    case KeyRole::kBackend:
      return name == "token";
  }
  return false;
}

bool is_key_pair(const DirectoryPublicKey* public_key, const DirectoryKey* key) {
  if (public_key == nullptr || key == nullptr) return false;
  const DirectoryPublicKey derived = derive_public_key(*key);
  return derived.exchange_key == public_key->exchange_key &&
         derived.signing_key == public_key->signing_key;
}

}  // namespace

void require_keys(const ClusterKeys& keys, KeyRole role) {
  if (role == KeyRole::kGateway && list_gateway_keys(keys).empty()) {
    throw ConfigError("the keys file has no [[gateway]] or [[admin]] key");
  }
  visit_key_lists(
      [&](std::string_view name, const auto& list) {
        if (!list.empty() || !needs_list(role, name)) return;
        throw ConfigError(fmt::format("the keys file has no [[{}]] key", name));
      },
      keys);
}

ClusterKeys select_keys(const ClusterKeys& keys, KeyRole role) {
  ClusterKeys selected;
  visit_key_lists(
      [&](std::string_view name, const auto& list, auto& selected_list) {
        if (needs_list(role, name)) selected_list = list;
      },
      keys, selected);
  if (role == KeyRole::kGateway) selected.gateway = list_gateway_keys(keys);
  return selected;
}

std::string derive_gateway_key(std::string_view admin_token) {
  const Key key = crypto::derive_key({}, "listcast gateway key 1", as_bytes(admin_token));
  return fmt::format("{}{:02x}",
                     admin_token.starts_with(kSignOnlyTokenPrefix) ? kSignOnlyTokenPrefix : "",
                     fmt::join(key, ""));
}

std::vector<std::string> list_gateway_keys(const ClusterKeys& keys) {
  if (keys.admin.empty()) return keys.gateway;
  std::vector<std::string> derived_keys(keys.admin.size());
  std::ranges::transform(keys.admin, derived_keys.begin(), derive_gateway_key);
  return derived_keys;
}

std::string derive_peer_token(const SecretKey& directory_link_key) {
  const Key key = crypto::derive_key(directory_link_key.secret, "listcast peer token 1", {});
  return fmt::format("{}{:02x}", kSignOnlyTokenPrefix, fmt::join(key, ""));
}

std::vector<std::string> list_peer_tokens(const ClusterKeys& keys) {
  std::vector<std::string> tokens;
  std::ranges::transform(keys.directory_link, std::back_inserter(tokens), derive_peer_token);
  return tokens;
}

std::vector<std::string> list_directory_tokens(const ClusterKeys& keys) {
  std::vector<std::string> tokens = keys.admin;
  std::ranges::copy(list_peer_tokens(keys), std::back_inserter(tokens));
  return tokens;
}

DirectoryPublicKey derive_public_key(const DirectoryKey& key) {
  DirectoryPublicKey public_key{key.id};
  crypto_scalarmult_base(public_key.exchange_key.data(), key.exchange_secret.data());
  std::array<uint8_t, crypto_sign_SECRETKEYBYTES> signing_secret{};
  crypto_sign_seed_keypair(public_key.signing_key.data(), signing_secret.data(),
                           key.signing_seed.data());
  return public_key;
}

void check_directory_keys(const ClusterConfig& config, const ClusterKeys& keys) {
  require_keys(keys, KeyRole::kDirectory);
  // Only the keys in use have to be in both files, which may be one rotation stage apart.
  for (const uint8_t id : {config.directory_keys.at(0).id, keys.directory.front().id}) {
    if (is_key_pair(find_key(config.directory_keys, id), find_key(keys.directory, id))) continue;
    throw ConfigError(fmt::format(
        "[[directory_keys]] of the cluster file and [[directory]] of the keys file do not match "
        "for id {}: the files belong to different clusters or rotations",
        id));
  }
}

}  // namespace listcast::cluster
