// The handshake credential and key of a link between two relays.
#pragma once

#include "base/ids.h"
#include "cluster/cluster_keys.h"
#include "crypto/keys.h"
#include "link/format.h"

namespace listcast::relay {

struct [[gnu::packed]] LinkCredential {
  uint8_t key_id;
  RelayId initiator;
  RelayId responder;
};

inline Key derive_link_key(const cluster::SecretKey& key, ByteView credential) {
  return crypto::derive_key(key.secret, "listcast relay link 1", credential);
}

inline std::pair<LinkCredential, Key> issue_link_credential(const cluster::ClusterKeys& keys,
                                                            RelayId initiator, RelayId responder) {
  const cluster::SecretKey& key = keys.relay_link.front();
  const LinkCredential credential{key.id, initiator, responder};
  return {credential, derive_link_key(key, link::as_frame_bytes(credential))};
}

}  // namespace listcast::relay
