// The connectivity checks of ICE (RFC 8445), as an ICE-lite endpoint answers them.
#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/random.h"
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

// The check of a controlling agent, which nominates the route. `username` is the receiver's
// fragment, a colon and the sender's, and `password` is the receiver's.
Bytes encode_binding_request(const std::string& username, std::string_view password,
                             Random& random);

}  // namespace listcast::webrtc
