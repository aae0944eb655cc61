// Saturates one relay of a loopback test cluster until it is killed (tests/e2e/test_flood.py).
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "auth/ticket.h"
#include "cluster/cluster_file.h"
#include "cluster/find_node.h"
#include "cluster/keys_file.h"
#include "io/clock.h"
#include "io/udp_socket.h"
#include "link/endpoint.h"
#include "topology/topology.h"
#include "wire/records.h"

namespace listcast {
namespace {

constexpr size_t kCallCount = 16;
constexpr size_t kGarbageSize = 64;
// More than the relay accepts while it remembers one, so that each costs it a key exchange.
constexpr size_t kRequestCount = 200 * kMaxBatchDatagramCount;

class Flooder final : private link::EndpointHandler {
 public:
  Flooder(const std::filesystem::path& directory, const std::string& relay_name)
      : ticket_key_(cluster::load_cluster_keys(directory / "keys.toml").ticket.at(0)) {
    const cluster::ClusterConfig config = cluster::load_cluster_config(directory / "cluster.toml");
    const cluster::RelayNode* relay = cluster::find_node(config.relays, relay_name);
    if (relay == nullptr) throw std::invalid_argument("no relay is named " + relay_name);
    relay_ = relay->id;
    client_address_ = require_loopback(relay->client_address.advertised);
    peer_address_ = require_loopback(relay->peer_address.advertised);
  }

  // Random bytes behind every valid first byte, to the client and peer ports.
  [[noreturn]] void send_garbage() {
    Bytes datagrams(kMaxBatchDatagramCount * kGarbageSize);
    random_.fill(datagrams);
    for (size_t index = 0; index < kMaxBatchDatagramCount; ++index) {
      datagrams[index * kGarbageSize] =
          link::encode_first_byte(link::Channel::kMedia, link::DatagramType(index % 8));
    }
    repeat_datagrams(datagrams, kGarbageSize, {client_address_, peer_address_});
  }

  // Distinct requests with one ticket, made with its secret if `is_authentic`.
  [[noreturn]] void send_handshakes(bool is_authentic) {
    const auth::Ticket ticket = issue_ticket(1, 1);
    Bytes requests;
    for (uint32_t index = 0; index < kRequestCount; ++index) {
      const link::HandshakeInitiator handshake(
          link::Channel::kMedia, link::HandshakePattern::kPreSharedKey, ticket.credential,
          is_authentic ? ticket.secret : Key{}, index, random_);
      std::ranges::copy(handshake.get_request(), std::back_inserter(requests));
    }
    repeat_datagrams(requests, requests.size() / kRequestCount, {client_address_});
  }

  // Full calls whose members are all attached to the relay, and never read what it delivers.
  [[noreturn]] void send_media(wire::MediaClass media_class, size_t payload_size) {
    const std::vector<link::Session*> sessions = connect_calls();
    wire::MediaHeader header{media_class};
    for (uint32_t member = 1; member <= wire::kMaxReceiverCount; ++member) {
      header.receivers.push_back({MemberId{member}, relay_, kNoRelay});
    }
    wire::MediaHeaderBuffer buffer;
    const Payload record(wire::encode_media_header(wire::kUplinkMediaRecord, header, buffer),
                         Bytes(payload_size));
    while (true) {
      for (link::Session* session : sessions) {
        const TimePoint now = io::read_clock();
        for (size_t size = 0; size < kMaxBatchSize / 2; size += record.get_bytes().size()) {
          session->send_record(now, wire::kUplinkMediaRecord, {}, record, {.is_media = true});
        }
        endpoint_.handle_timeout(now);
      }
    }
  }

 private:
  static SocketAddress require_loopback(const SocketAddress& address) {
    if (!address.is_ipv4() || address.get_ipv4() >> 24 != 127) {
      throw std::invalid_argument(address.to_string() + " is not a loopback address");
    }
    return address;
  }

  auth::Ticket issue_ticket(uint64_t call, uint32_t member) const {
    return auth::issue_ticket(ticket_key_,
                              {CallId{call}, MemberId{member}, io::read_wall_clock() + 1h});
  }

  [[noreturn]] void repeat_datagrams(ByteView datagrams, size_t datagram_size,
                                     const std::vector<SocketAddress>& addresses) {
    while (true) {
      split_datagram_batch(datagrams, kMaxBatchDatagramCount * datagram_size, [&](ByteView batch) {
        for (const SocketAddress& address : addresses)
          socket_.send_datagram_batch(address, batch, datagram_size);
      });
    }
  }

  std::vector<link::Session*> connect_calls() {
    std::vector<link::Session*> sessions;
    for (size_t call = 0; call < kCallCount; ++call) {
      for (uint32_t member = 1; member <= kMaxCallSize; ++member) {
        const auth::Ticket ticket = issue_ticket(call, member);
        sessions.push_back(&endpoint_.connect(io::read_clock(), client_address_, ticket.credential,
                                              ticket.secret,
                                              topology::get_call_slot(CallId{call})));
      }
    }
    while (!std::ranges::all_of(sessions, &link::Session::is_established)) {
      endpoint_.handle_timeout(io::read_clock());
      for (const auto& batch : socket_.receive_batch()) {
        endpoint_.handle_datagram(io::read_clock(), batch.source, batch.bytes);
      }
    }
    return sessions;
  }

  void handle_established(TimePoint /*now*/, link::Session& /*session*/) override {}
  void handle_record(TimePoint /*now*/, link::Session& /*session*/, uint8_t /*type*/,
                     ByteView /*record*/) override {}

  cluster::SecretKey ticket_key_;
  RelayId relay_{};
  SocketAddress client_address_;
  SocketAddress peer_address_;
  SystemRandom random_;
  io::UdpSocket socket_{SocketAddress::from_ipv4(0x7f000001, 0)};
  link::Endpoint endpoint_{{}, *this, socket_, random_};
};

}  // namespace
}  // namespace listcast

int main(int argc, char** argv) try {
  using listcast::wire::MediaClass;
  std::string directory;
  std::string relay_name;
  std::string kind;
  CLI::App app("Saturates one relay of a loopback test cluster.");
  app.add_option("directory", directory, "Has cluster.toml and keys.toml")->required();
  app.add_option("relay", relay_name, "The relay's name")->required();
  app.add_option("kind", kind)
      ->required()
      ->check(CLI::IsMember({"garbage", "forged_handshakes", "handshakes", "audio", "video"}));
  CLI11_PARSE(app, argc, argv);
  listcast::Flooder flooder(directory, relay_name);
  if (kind == "garbage") flooder.send_garbage();
  if (kind == "audio") flooder.send_media(MediaClass::kAudio, 160);
  if (kind == "video") flooder.send_media(MediaClass::kVideo, 1100);
  flooder.send_handshakes(kind == "handshakes");
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
