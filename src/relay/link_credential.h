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

inline Key derive_link_key(const cluster::SecretKey& key, ByteView credential,
                           uint16_t worker_index) {
  return crypto::derive_key(crypto::derive_key(key.secret, "listcast relay link 1", credential),
                            "worker", link::as_frame_bytes(worker_index));
}

}  // namespace listcast::relay
