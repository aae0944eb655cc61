#include "link/handshake.h"

#include <fmt/core.h>

#include <stdexcept>

namespace listcast::link {
namespace {

// Holds a session id and the parameters. A request's payload is padded to at least this size, so
// that the response is not the larger datagram.
using HandshakePayload = std::array<uint8_t, 16>;

// A parameter is its id (varint) and its value (varint).
enum ParameterId : uint8_t {
  kEndOfParameters,
  kMaxRecordSizeId,
  kRequestsArrivalTimesId,
  kResponderId,
  kIsSharedId
};

void write_parameters(const HandshakeParameters& parameters, ByteWriter& writer) {
  writer.write_varint(kMaxRecordSizeId);
  writer.write_varint(std::min(parameters.max_record_size, kMaxRecordSize));
  writer.write_varint(kRequestsArrivalTimesId);
  writer.write_varint(parameters.requests_arrival_times ? 1 : 0);
  if (parameters.is_shared) {
    writer.write_varint(kIsSharedId);
    writer.write_varint(1);
  }
  if (parameters.responder_id == 0) return;
  writer.write_varint(kResponderId);
  writer.write_varint(parameters.responder_id);
}

std::optional<HandshakeParameters> parse_parameters(ByteReader& reader) {
  HandshakeParameters parameters;
  while (reader.get_remaining_size() > 0) {
    const uint64_t id = reader.read_varint();
    if (id == kEndOfParameters) break;
    const uint64_t value = reader.read_varint();
    if (id == kMaxRecordSizeId) parameters.max_record_size = value;
    if (id == kRequestsArrivalTimesId) parameters.requests_arrival_times = value != 0;
    if (id == kResponderId) parameters.responder_id = value;
    if (id == kIsSharedId) parameters.is_shared = value != 0;
  }
  return reader.is_valid() ? std::optional(parameters) : std::nullopt;
}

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
                                       Random& random, const HandshakeParameters& parameters)
    : request_(encode_prologue(channel, credential, session_id)),
      noise_(crypto::NoiseHandshake::create_initiator(to_noise_pattern(pattern), request_, key)) {
  HandshakePayload payload{};
  ByteWriter writer(payload);
  write_parameters(parameters, writer);
  const auto message = noise_.write_request(random, payload);
  if (!message) throw std::invalid_argument("the server's X25519 public key has low order");
  request_.insert(request_.end(), message->begin(), message->end());
}

std::optional<HandshakeResult> HandshakeInitiator::read_response(ByteView datagram) const {
  if (!parse_response_session_id(datagram)) return std::nullopt;
  crypto::NoiseHandshake noise = noise_;
  const std::optional<Bytes> payload = noise.read_response(datagram.subspan(kDataHeaderSize));
  if (!payload) return std::nullopt;
  ByteReader reader(*payload);
  const auto session_id = reader.read<uint32_t>();
  const std::optional<HandshakeParameters> parameters = parse_parameters(reader);
  if (!parameters) return std::nullopt;
  const crypto::TransportKeys keys = noise.split_keys();
  return HandshakeResult{keys.initiator_to_responder, keys.responder_to_initiator, session_id,
                         *parameters};
}

std::optional<HandshakeRequest> parse_handshake_request(ByteView datagram) {
  ByteReader reader(datagram);
  const uint32_t session_id = reader.read<DataHeader>().session_id;
  const ByteView credential = reader.read_bytes(reader.read<uint8_t>());
  const ByteView message = reader.read_remainder();
  if (message.size() < crypto::kNoiseMessageOverhead + sizeof(HandshakePayload) ||
      credential.size() > kMaxCredentialSize)
    return {};
  return HandshakeRequest{datagram.first(datagram.size() - message.size()), credential, message,
                          ByteReader(message).read<Key>(), session_id};
}

std::optional<uint32_t> parse_response_session_id(ByteView datagram) {
  if (datagram.size() < kDataHeaderSize + crypto::kNoiseMessageOverhead) return std::nullopt;
  return uint32_t{ByteReader(datagram).read<DataHeader>().session_id};
}

std::optional<HandshakeResponder> HandshakeResponder::authenticate(HandshakePattern pattern,
                                                                   const HandshakeRequest& request,
                                                                   const Key& key) {
  auto noise =
      crypto::NoiseHandshake::create_responder(to_noise_pattern(pattern), request.prologue, key);
  const std::optional<Bytes> payload = noise.read_request(request.noise_message);
  if (!payload) return std::nullopt;
  ByteReader reader(*payload);
  const std::optional<HandshakeParameters> parameters = parse_parameters(reader);
  if (!parameters) return std::nullopt;
  return HandshakeResponder(noise, request.session_id, *parameters);
}

std::optional<HandshakeResult> HandshakeResponder::write_response(
    Channel channel, uint32_t session_id, Random& random, Bytes& response,
    const HandshakeParameters& parameters) {
  HandshakePayload payload{};
  ByteWriter payload_writer(payload);
  payload_writer.write(session_id);
  write_parameters(parameters, payload_writer);
  const std::optional<Bytes> message = noise_.write_response(random, payload_writer.get_written());
  if (!message) return std::nullopt;
  response.resize(kDataHeaderSize + message->size());
  ByteWriter writer(response);
  writer.write(DataHeader{encode_first_byte(channel, DatagramType::kHandshakeResponse), 0,
                          peer_session_id_});
  writer.write_bytes(*message);
  const crypto::TransportKeys keys = noise_.split_keys();
  return HandshakeResult{keys.responder_to_initiator, keys.initiator_to_responder, peer_session_id_,
                         peer_parameters_};
}

}  // namespace listcast::link
