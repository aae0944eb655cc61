// The frames of an authenticated link peer.
#include "link/endpoint.h"
#include "tests/fuzz/fuzz_target.h"

namespace listcast::fuzz {
namespace {

constexpr Key kKey{1};
constexpr size_t kMaxRecordSize = 600;

// Echoes each record with repair, so that acknowledgements have something to act on.
class EchoServer final : public link::EndpointHandler, public DatagramSink {
 public:
  Bytes last_datagram;

 private:
  void send_datagram_batch(const SocketAddress& /*destination*/, ByteView batch,
                           size_t /*datagram_size*/) override {
    last_datagram = copy_bytes(batch);
  }
  std::optional<Key> find_handshake_key(TimePoint /*now*/, ByteView /*credential*/) override {
    return kKey;
  }
  void handle_established(TimePoint /*now*/, link::Session& /*session*/) override {}
  void handle_record(TimePoint now, link::Session& session, uint8_t type,
                     ByteView record) override {
    check_property(record.size() <= kMaxRecordSize, "records obey the limit");
    session.send_record(now, type, {}, Payload(record),
                        {.is_media = true, .reliability = link::Reliability(type % 3)});
  }
};

// Each datagram is a length byte and its plaintext.
void append_datagram(ByteWriter& input, link::FrameType type, ByteView body) {
  input.write<uint8_t>(sizeof(link::DataPrefix) + link::kFrameHeaderSize + body.size());
  input.write(link::DataPrefix{1000, 1, 0});
  input.write(type);
  input.write<uint16_t>(body.size());
  input.write_bytes(body);
}

std::vector<Bytes> make_datagrams() {
  Bytes buffer(1000);
  ByteWriter input(buffer);
  Bytes body(200);
  for (const uint16_t offset : {4, 0}) {
    ByteWriter writer(body);
    writer.write(link::RecordHeader{4, 1});
    writer.write(link::FragmentHeader{8, offset});
    writer.write_bytes(as_bytes("abcd"));
    append_datagram(input, link::FrameType::kRecordFragment, writer.get_written());
  }
  append_datagram(input, link::encode_record_frame_type(link::Reliability::kLatestValue, true),
                  link::as_frame_bytes(link::RecordHeader{5, 2}));
  ByteWriter writer(body);
  link::write_feedback_frame({.flags = link::kActiveFlag | link::kEchoFlag}, writer);
  append_datagram(input, link::FrameType::kFeedback, writer.get_written());
  writer = ByteWriter(body);
  link::write_acknowledgement({0, 3, true, {{1, 2}}, {1ms, 2ms}}, writer);
  append_datagram(input, link::FrameType::kAcknowledgement, writer.get_written());
  append_datagram(input, link::FrameType::kControl,
                  link::as_frame_bytes(link::ControlFrame{link::ControlType::kPathChallenge, 1}));
  return {copy_bytes(input.get_written())};
}

void receive_datagrams(ByteView input) {
  SeededRandom random(1);
  EchoServer server;
  link::Endpoint endpoint({.max_record_size = kMaxRecordSize, .reports_packet_results = true},
                          server, server, random);
  const SocketAddress source = SocketAddress::from_ipv4(1, 1);
  TimePoint now{1000s};
  const link::HandshakeInitiator handshake(link::Channel::kMedia,
                                           link::HandshakePattern::kPreSharedKey, {}, kKey, 1,
                                           random, {.requests_arrival_times = true});
  Bytes request = copy_bytes(handshake.get_request());
  endpoint.handle_datagram(now, source, request);
  const link::HandshakeResult keys = handshake.read_response(server.last_datagram).value();
  link::DatagramCipher cipher(keys.send_key);
  const link::DataHeader header{
      link::encode_first_byte(link::Channel::kMedia, link::DatagramType::kData), 0,
      keys.peer_session_id};

  ByteReader reader(input);
  for (uint64_t counter = 0; reader.get_remaining_size() > 0; ++counter, now += 20ms) {
    const ByteView plaintext = reader.read_bytes(reader.read<uint8_t>());
    Bytes datagram(link::kDataHeaderSize + plaintext.size() + crypto::kTagSize);
    ByteWriter(MutableBytes(datagram).subspan(link::kDataHeaderSize)).write_bytes(plaintext);
    cipher.seal_datagram(header, counter, datagram);
    endpoint.handle_datagram(now, source, datagram);
    endpoint.handle_timeout(now);
  }
  check_property(endpoint.get_statistics().authentication_failure_count == 0,
                 "every datagram reaches the parser");
}

[[maybe_unused]] const bool kIsRegistered =
    register_target("link_frames", {make_datagrams, receive_datagrams});

}  // namespace
}  // namespace listcast::fuzz
