// A directory replica asks a relay to pass a payload to attached members, which have not confirmed
// a change on their own sessions. The datagram travels outside any session, encrypted with a ticket
// key.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/random.h"
#include "base/time.h"
#include "cluster/cluster_keys.h"

namespace listcast::auth {

struct MemberNotice {
  // The link slot of the call, by which the relay steers the notice to its thread.
  uint8_t slot = 0;
  CallId call{};
  // Limits replays.
  WallTime expiry;
  // At most kMaxCallSize.
  std::vector<MemberId> members;
  Bytes payload;
  // The payload is a part of a burst that could overflow a home link.
  bool is_only_for_gateways = false;
};

Bytes encode_member_notice(const cluster::SecretKey& key, const MemberNotice& notice,
                           Random& random);
// Returns nothing unless one of `keys` has encrypted `datagram`.
std::optional<MemberNotice> decode_member_notice(const std::vector<cluster::SecretKey>& keys,
                                                 ByteView datagram);

}  // namespace listcast::auth
