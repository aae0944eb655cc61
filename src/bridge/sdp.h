#pragma once

#include <span>
#include <string>

#include "base/socket_address.h"
#include "rtp/codec.h"

namespace listcast::bridge {

struct SdpStream {
  const rtp::Codec* codec;
  SocketAddress address;
};

// Returns a name made of letters, digits, '_', '-', '.', '%' and '+' that starts with neither '.'
// nor '-'. Other bytes of `identity` are percent-encoded. The members of one call get distinct
// names: a name that is too long is cut and ends in "+<member_id>".
std::string encode_file_stem(std::string_view identity, uint32_t member_id);

// Returns the session description (RFC 8866) of a nonempty list of streams.
std::string format_sdp(std::string_view session_name, std::span<const SdpStream> streams);

}  // namespace listcast::bridge
