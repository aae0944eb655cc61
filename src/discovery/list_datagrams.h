// The datagrams by which a directory node hands out its node list (docs/discovery.md). They need no
// session, because the list is signed. A response is never larger than its request.
#pragma once

#include <optional>

#include "discovery/node_list.h"

namespace listcast::discovery {

// A request of this size is a poll. A larger one also asks for a part of the list.
inline constexpr size_t kListHeaderSize = 37;
inline constexpr size_t kMaxListDatagramSize = 1200;
// The range of ListResponse::poll_delay.
inline constexpr Duration kMinPollDelay = 3s;
inline constexpr Duration kMaxPollDelay = 60s;

struct ListRequest {
  uint64_t nonce = 0;
  uint32_t offset = 0;
  // How many bytes of the list the response may carry.
  size_t part_size = 0;
};

struct ListResponse {
  uint64_t nonce = 0;
  ListVersion version;
  uint32_t list_size = 0;
  // When the client should poll next. It is meaningful only in the response to a poll.
  Duration poll_delay{};
  ByteView part;
};

Bytes encode_request(const ListRequest& request);
Bytes encode_response(const ListResponse& response);
// Both return nothing for any other datagram, such as those of the link layer.
std::optional<ListRequest> parse_request(ByteView datagram);
std::optional<ListResponse> parse_response(ByteView datagram);

}  // namespace listcast::discovery
