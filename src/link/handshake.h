// The two handshake datagrams (docs/protocol.md).
#pragma once

#include "crypto/noise.h"
#include "link/format.h"

namespace listcast::link {

// What one end tells the other in its handshake message. Unknown parameters are ignored.
struct HandshakeParameters {
  size_t max_record_size = kMaxRecordSize;
  bool requests_arrival_times = false;
  // In a request, the only responder that may answer it, or 0 for any.
  uint16_t responder_id = 0;
  // See Session::is_shared. A response has it only if the request has.
  bool is_shared = false;
};

struct HandshakeResult {
  Key send_key{};
  Key receive_key{};
  uint32_t peer_session_id = 0;
  HandshakeParameters peer_parameters;
};

// One attempt of an initiator. Its request may be sent any number of times.
class HandshakeInitiator {
 public:
  // Throws std::invalid_argument if `credential` is too long or `key` is no valid public key.
  HandshakeInitiator(Channel channel, HandshakePattern pattern, ByteView credential, const Key& key,
                     uint32_t session_id, Random& random,
                     const HandshakeParameters& parameters = {});

  ByteView get_request() const { return request_; }
  std::optional<HandshakeResult> read_response(ByteView datagram) const;

 private:
  Bytes request_;
  crypto::NoiseHandshake noise_;
};

// The fields of a request, which is not authenticated yet.
struct HandshakeRequest {
  ByteView prologue;
  ByteView credential;
  ByteView noise_message;
  Key ephemeral_key{};
  uint32_t session_id = 0;
};

std::optional<HandshakeRequest> parse_handshake_request(ByteView datagram);
// Returns the initiator's session id in a response.
std::optional<uint32_t> parse_response_session_id(ByteView datagram);

// Answers one request in two steps. With a pre-shared key only the second is expensive.
class HandshakeResponder {
 public:
  // Returns nothing if `request` was not made with `key`.
  static std::optional<HandshakeResponder> authenticate(HandshakePattern pattern,
                                                        const HandshakeRequest& request,
                                                        const Key& key);

  const HandshakeParameters& get_peer_parameters() const { return peer_parameters_; }

  // Fills `response`, which is no larger than the request.
  std::optional<HandshakeResult> write_response(Channel channel, uint32_t session_id,
                                                Random& random, Bytes& response,
                                                const HandshakeParameters& parameters = {});

 private:
  HandshakeResponder(const crypto::NoiseHandshake& noise, uint32_t peer_session_id,
                     const HandshakeParameters& peer_parameters)
      : noise_(noise), peer_session_id_(peer_session_id), peer_parameters_(peer_parameters) {}

  crypto::NoiseHandshake noise_;
  uint32_t peer_session_id_;
  HandshakeParameters peer_parameters_;
};

}  // namespace listcast::link
