#include "link/handshake.h"

#include <fmt/core.h>

#include <stdexcept>

namespace listcast::link {
namespace {

// The request's payload is the session id, padded so that the response is not the larger datagram.
using RequestPayload = uint64_t;
constexpr size_t kRequestMessageSize = crypto::kNoiseMessageOverhead + sizeof(RequestPayload);
constexpr size_t kResponseHeaderSize = kDataHeaderSize;
constexpr size_t kResponseSize =
    kResponseHeaderSize + crypto::kNoiseMessageOverhead + sizeof(uint32_t);
static_assert(kResponseSize <= kDataHeaderSize + kRequestMessageSize);

crypto::NoisePattern to_noise_pattern(HandshakePattern pattern) {
  return pattern == HandshakePattern::kServerKey ? crypto::NoisePattern::kNK
                                                 : crypto::NoisePattern::kNNpsk0;
}

Bytes encode_prologue(Channel channel, ByteView credential, uint32_t session_id) {
  if (credential.size() > kMaxCredentialSize) {
    throw std::invalid_argument(fmt::format("credential has {} bytes, the limit is {}",
                                            credential.size(), kMaxCredentialSize));
  }
  Bytes prologue(kDataHeaderSize + 1 + credential.size());
  ByteWriter writer(prologue);
  writer.write(
      DataHeader{encode_first_byte(channel, DatagramType::kHandshakeRequest), 0, session_id});
  writer.write<uint8_t>(credential.size());
  writer.write_bytes(credential);
  return prologue;
}

}  // namespace

HandshakeInitiator::HandshakeInitiator(Channel channel, HandshakePattern pattern,
                                       ByteView credential, const Key& key, uint32_t session_id,
                                       Random& random)
    : request_(encode_prologue(channel, credential, session_id)),
      noise_(crypto::NoiseHandshake::create_initiator(to_noise_pattern(pattern), request_, key)) {
  const auto message = noise_.write_request(random, as_frame_bytes(RequestPayload{session_id}));
  if (!message) throw std::invalid_argument("the server's X25519 public key has low order");
  request_.insert(request_.end(), message->begin(), message->end());
}

std::optional<HandshakeResult> HandshakeInitiator::read_response(ByteView datagram) const {
  if (datagram.size() != kResponseSize) return std::nullopt;
  crypto::NoiseHandshake noise = noise_;
  const std::optional<Bytes> payload = noise.read_response(datagram.subspan(kResponseHeaderSize));
  if (!payload) return std::nullopt;
  const crypto::TransportKeys keys = noise.split_keys();
  return HandshakeResult{keys.initiator_to_responder, keys.responder_to_initiator,
                         ByteReader(*payload).read<uint32_t>()};
}

std::optional<HandshakeRequest> parse_handshake_request(ByteView datagram) {
  ByteReader reader(datagram);
  const uint32_t session_id = reader.read<DataHeader>().session_id;
  const ByteView credential = reader.read_bytes(reader.read<uint8_t>());
  const ByteView message = reader.read_remainder();
  if (message.size() != kRequestMessageSize || credential.size() > kMaxCredentialSize) return {};
  return HandshakeRequest{datagram.first(datagram.size() - message.size()), credential, message,
                          ByteReader(message).read<Key>(), session_id};
}

std::optional<uint32_t> parse_response_session_id(ByteView datagram) {
  if (datagram.size() != kResponseSize) return std::nullopt;
  return uint32_t{ByteReader(datagram).read<DataHeader>().session_id};
}

std::optional<HandshakeResponder> HandshakeResponder::authenticate(HandshakePattern pattern,
                                                                   const HandshakeRequest& request,
                                                                   const Key& key) {
  auto noise =
      crypto::NoiseHandshake::create_responder(to_noise_pattern(pattern), request.prologue, key);
  const std::optional<Bytes> payload = noise.read_request(request.noise_message);
  if (!payload) return std::nullopt;
  return HandshakeResponder(noise, ByteReader(*payload).read<uint32_t>());
}

std::optional<HandshakeResult> HandshakeResponder::write_response(Channel channel,
                                                                  uint32_t session_id,
                                                                  Random& random, Bytes& response) {
  const std::optional<Bytes> message = noise_.write_response(random, as_frame_bytes(session_id));
  if (!message) return std::nullopt;
  response.resize(kResponseSize);
  ByteWriter writer(response);
  writer.write(DataHeader{encode_first_byte(channel, DatagramType::kHandshakeResponse), 0,
                          peer_session_id_});
  writer.write_bytes(*message);
  const crypto::TransportKeys keys = noise_.split_keys();
  return HandshakeResult{keys.responder_to_initiator, keys.initiator_to_responder,
                         peer_session_id_};
}

}  // namespace listcast::link
