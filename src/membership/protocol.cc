#include "membership/protocol.h"

#include "base/ids.h"
#include "base/sessionless_datagram.h"
#include "crypto/keys.h"

namespace listcast::membership {

link::EndpointOptions make_endpoint_options() {
  return {.channel = link::Channel::kDirectory,
          .pattern = link::HandshakePattern::kServerKey,
          // Polls are the keepalive, and the replica closes silent sessions itself.
          .idle_interval = 24h,
          .max_record_size = link::kMaxRecordSize,
          .max_queue_size = 128 * 1024,
          .max_session_count = 500'000,
          // Leaves about a third of a core for established sessions.
          .max_handshakes_per_second = 4000,
          // Covers the largest roster at the lowest pacing rate.
          .max_queue_delay = 1500ms};
}

link::EndpointOptions make_initiator_options() {
  link::EndpointOptions options = make_endpoint_options();
  options.max_session_count = 0;
  return options;
}

static_assert(kUnknownKeyDatagram[0] == to_integer(SessionlessDatagram::kReplicaNotice));

Bytes make_reconnect_datagram(uint64_t incarnation) {
  constexpr size_t kTagSize = 16;
  Key secret{};
  ByteWriter(secret).write(incarnation);
  const Key tag = crypto::derive_key(secret, "listcast reconnect 1", {});
  // All bits of the first byte are set, so that link::get_channel selects the directory channel.
  Bytes datagram(1 + kTagSize, to_integer(SessionlessDatagram::kReplicaNotice));
  std::copy_n(tag.begin(), kTagSize, datagram.begin() + 1);
  return datagram;
}

}  // namespace listcast::membership
