// The connectivity checks of ICE (RFC 8445), as an ICE-lite endpoint answers them.
#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/socket_address.h"

struct stun_msg;

namespace listcast::webrtc {

// RFC 7983. `datagram` is not empty.
inline bool is_stun(ByteView datagram) {
  return datagram[0] < 4;
}

class BindingRequest {
 public:
  // Returns nothing for any other datagram.
  static std::optional<BindingRequest> parse(ByteView datagram);

  // The receiver's part of the username.
  std::string_view get_username_fragment() const;
  bool has_valid_integrity(std::string_view password) const;
  Bytes encode_response(const SocketAddress& source, std::string_view password) const;

 private:
  std::shared_ptr<stun_msg> message_;
};

}  // namespace listcast::webrtc
