#include "bench/directory/flood.h"

#include <fmt/format.h>

#include "auth/token.h"
#include "io/clock.h"
#include "io/udp_socket.h"
#include "membership/messages.pb.h"
#include "membership/placement.h"
#include "membership/protocol.h"

namespace listcast::bench {
namespace {

using membership::proto::Request;

constexpr size_t kBatchLength = 60;
constexpr size_t kGarbageSize = 200;
// More requests than a node keeps pending, so that a repeated one costs it a key exchange again.
constexpr size_t kHandshakeBatchCount = 400;
constexpr size_t kSessionCount = 1000;

class Flood final : link::EndpointHandler {
 public:
  Flood(const cluster::GeneratedCluster& cluster, size_t node_index)
      : node_(cluster.config.directories[node_index]), key_(cluster.config.directory_keys.front()) {
    do {
      request_.set_call_name(fmt::format("flood-{}", random_()));
    } while (membership::get_call_nodes(cluster.config, request_.call_name())[0] != node_index);
    token_ = auth::create_token(cluster.keys.token.front(),
                                {request_.call_name(), "flooder", {}, io::read_wall_clock() + 1h});
    request_.set_protocol_version(membership::kProtocolVersion);
    request_.set_roster_version(1);
    request_.set_public_key(std::string(sizeof(Key), 'k'));
  }

  uint64_t get_datagram_count() const { return socket_.get_statistics().sent_datagram_count; }

  void send_garbage() {
    Bytes batch(kBatchLength * kGarbageSize);
    random_.fill(batch);
    socket_.send_datagram_batch(node_.client_address.get_listen_address(), batch, kGarbageSize);
    socket_.send_datagram_batch(node_.peer_address.get_listen_address(), batch, kGarbageSize);
  }

  void send_handshakes() {
    Bytes& batch = handshake_batches_[sequence_++ % kHandshakeBatchCount];
    for (size_t count = batch.empty() ? kBatchLength : 0; count > 0; --count) {
      const link::HandshakeInitiator initiator(link::Channel::kDirectory,
                                               link::HandshakePattern::kServerKey, {&key_.id, 1},
                                               key_.exchange_key, 1, random_);
      std::ranges::copy(initiator.get_request(), std::back_inserter(batch));
    }
    socket_.send_datagram_batch(node_.client_address.get_listen_address(), batch,
                                batch.size() / kBatchLength);
  }

  void send_requests() {
    const TimePoint now = io::read_clock();
    const size_t index = sequence_++ % kSessionCount;
    link::Session*& session = sessions_[index];
    if (session == nullptr) {
      session = &endpoint_.connect(now, node_.client_address.get_listen_address(), {&key_.id, 1},
                                   key_.exchange_key);
    }
    request_.set_incarnation(index + 1);
    request_.set_attempt(sequence_);
    request_.set_sequence(sequence_);
    for (const auto kind : {Request::JOIN, Request::POLL, Request::READ, Request::SET_FILTER}) {
      request_.set_kind(kind);
      request_.set_token(kind == Request::JOIN ? token_ : "");
      request_.set_request_id(request_.request_id() + 1);
      session->send_record(now, membership::kMessageRecordType,
                           as_bytes(request_.SerializeAsString()));
    }
    endpoint_.handle_timeout(now);
    for (const ReceivedBatch& batch : socket_.receive_batch()) {
      endpoint_.handle_datagram(now, batch.source, batch.bytes);
    }
  }

 private:
  void handle_established(TimePoint /*now*/, link::Session& /*session*/) override {}
  void handle_record(TimePoint /*now*/, link::Session& /*session*/, uint8_t /*type*/,
                     ByteView /*record*/) override {}

  const cluster::DirectoryNode& node_;
  const cluster::DirectoryPublicKey& key_;
  SeededRandom random_{1};
  io::UdpSocket socket_{node_.client_address.get_listen_address().with_port(0)};
  link::Endpoint endpoint_{membership::make_endpoint_options(), *this, socket_, random_};
  std::array<link::Session*, kSessionCount> sessions_{};
  std::array<Bytes, kHandshakeBatchCount> handshake_batches_;
  Request request_;
  std::string token_;
  uint32_t sequence_ = 0;
};

}  // namespace

uint64_t send_flood(const std::stop_token& stop_token, FloodKind kind,
                    const cluster::GeneratedCluster& cluster, size_t node_index) {
  Flood flood(cluster, node_index);
  constexpr std::array kSenders{&Flood::send_garbage, &Flood::send_handshakes,
                                &Flood::send_requests};
  while (!stop_token.stop_requested()) (flood.*kSenders[static_cast<size_t>(kind)])();
  return flood.get_datagram_count();
}

}  // namespace listcast::bench
