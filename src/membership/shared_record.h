// The records of a shared session, which carries the requests of all members on one gateway thread
// to one directory node. A member has a channel in it, which behaves like a session of its own.
#pragma once

#include <optional>
#include <string_view>

#include "link/session.h"

namespace listcast::membership {

struct [[gnu::packed]] SharedHeader {
  enum class Type : uint8_t {
    // A Request or a Response. The first request opens the channel.
    kMessage,
    // A ResponseChunk.
    kChunk,
    // Ends the channel for good. On channel 0, it refuses a kHello.
    kClose,
    // On channel 0. From the gateway it has make_gateway_proof, and the node answers it.
    kHello,
  };

  Type type{};
  // The gateway numbers its channels from 1.
  uint32_t channel = 0;
  // When the record was sent, on the node's clock, since the handshake. The gateway extrapolates
  // the node's latest value. It wraps.
  uint32_t time_ms = 0;
};

struct SharedRecord {
  SharedHeader header;
  ByteView payload;
};

// The result points into `record`.
std::optional<SharedRecord> parse_shared_record(ByteView record);
bool send_shared_record(TimePoint now, link::Session& session, const SharedRecord& record,
                        TimePoint deadline = {});

// Only a gateway may open channels, because they cost it no handshake. The proof authorizes no
// request. `gateway_key` is an element of cluster::list_gateway_keys.
Key make_gateway_proof(std::string_view gateway_key);

}  // namespace listcast::membership
