// The records of a shared directory session, at the node and at the gateway.
#include "cluster/generate.h"
#include "cluster/key_roles.h"
#include "directory/replica.h"
#include "membership/directory_client.h"
#include "membership/protocol.h"
#include "membership/response_chunks.h"
#include "membership/shared_sessions.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/memory_network.h"

namespace listcast::fuzz {
namespace {

using membership::SharedHeader;
using membership::proto::Request;
using membership::proto::Response;
using testing::MemoryNetwork;

constexpr WallTime kWallTime{1'800'000'000s};

const cluster::GeneratedCluster& get_cluster() {
  static const cluster::GeneratedCluster generated = [] {
    SeededRandom random(1);
    return cluster::generate_cluster({.sites = {{"a", "", 1, 1}}, .directory = {1, 1}},
                                     cluster::make_host_per_node_allocator(0x0a010001), random);
  }();
  return generated;
}

std::string make_token() {
  return auth::create_token(get_cluster().keys.token.front(), {"c", "a", {}, kWallTime + 1h});
}

// Either end of a shared session, which sends any record.
struct RawPeer final : link::EndpointHandler {
  RawPeer(MemoryNetwork& network, MemoryNetwork::Port& port, Random& random)
      : endpoint(membership::make_endpoint_options(), *this, port, random) {
    endpoint.set_accepts_shared_sessions(true);
    network.connect(port, endpoint);
  }

  std::optional<Key> find_handshake_key(TimePoint /*now*/, ByteView /*credential*/) override {
    return get_cluster().keys.directory.front().exchange_secret;
  }
  void handle_established(TimePoint /*now*/, link::Session& established) override {
    session = &established;
  }
  void handle_record(TimePoint /*now*/, link::Session& /*session*/, uint8_t /*type*/,
                     ByteView /*record*/) override {}
  void handle_closed(TimePoint /*now*/, link::Session& /*session*/) override { session = nullptr; }

  // Each record has a length of two bytes.
  void send_records(MemoryNetwork& network, ByteView input) const {
    for (ByteReader reader(input); reader.get_remaining_size() > 0 && session != nullptr;) {
      session->send_record(network.now, membership::kSharedRecordType,
                           reader.read_bytes(reader.read<uint16_t>()));
      network.run_for(25ms);
    }
  }

  link::Endpoint endpoint;
  link::Session* session = nullptr;
};

void append_record(Bytes& input, SharedHeader header, std::string_view payload = {}) {
  Bytes prefix(sizeof(uint16_t) + sizeof(header));
  ByteWriter writer(prefix);
  writer.write<uint16_t>(sizeof(header) + payload.size());
  writer.write(header);
  input.insert(input.end(), prefix.begin(), prefix.end());
  input.insert(input.end(), payload.begin(), payload.end());
}

std::vector<Bytes> make_gateway_records() {
  Bytes input;
  const Key proof =
      membership::make_gateway_proof(cluster::list_gateway_keys(get_cluster().keys).front());
  append_record(input, {SharedHeader::Type::kHello}, as_text(proof));
  Request request;
  request.set_protocol_version(membership::kProtocolVersion);
  request.set_call_name("c");
  request.set_incarnation(1);
  request.set_attempt(1);
  request.set_public_key(std::string(sizeof(Key), 'k'));
  for (const Request::Kind kind : {Request::JOIN, Request::POLL, Request::LEAVE}) {
    request.set_kind(kind);
    request.set_request_id(kind);
    request.set_token(kind == Request::JOIN ? make_token() : "");
    append_record(input, {SharedHeader::Type::kMessage, 1, 100}, request.SerializeAsString());
  }
  append_record(input, {SharedHeader::Type::kClose, 1});
  append_record(input, {SharedHeader::Type::kMessage, 1}, request.SerializeAsString());
  return {input};
}

struct InstantStorage final : directory::Storage {
  void write_batch(uint64_t batch, std::vector<directory::StorageWrite> /*writes*/) override {
    sequence = batch;
  }
  uint64_t sequence = 0;
};

void receive_at_node(ByteView input) {
  const cluster::DirectoryNode& node = get_cluster().config.directories.front();
  SeededRandom random(1);
  MemoryNetwork network;
  MemoryNetwork::Port& port = network.bind(node.client_address.advertised);
  InstantStorage storage;
  directory::Replica replica(network.now, kWallTime,
                             {std::make_shared<cluster::ClusterConfig>(get_cluster().config),
                              get_cluster().keys, node.name},
                             {}, {port, port, port, storage, random});
  port.handle_datagram = [&](const SocketAddress& source, MutableBytes datagram) {
    replica.handle_client_datagram(network.now, source, datagram);
  };
  port.get_next_deadline = [&] {
    return storage.sequence != 0 ? network.now : replica.get_next_deadline();
  };
  port.handle_timeout = [&] {
    if (storage.sequence != 0)
      replica.handle_write_completion(network.now, std::exchange(storage.sequence, 0));
    replica.handle_timeout(network.now);
  };
  replica.initialize_disk(network.now, [](bool /*is_accepted*/) {});
  RawPeer gateway(network, network.bind(1), random);
  const cluster::DirectoryPublicKey& key = get_cluster().config.directory_keys.front();
  link::Session& session = gateway.endpoint.connect(network.now, port.address, {&key.id, 1},
                                                    key.exchange_key, 0, 0, true);
  network.run_for(300ms);
  gateway.send_records(network, input);
  gateway.endpoint.close(network.now, session);
  network.run_for(100ms);
  check_property(replica.get_status().client_session_count == 0,
                 "the end of a shared session ends its channels");
}

std::vector<Bytes> make_node_records() {
  Bytes input;
  append_record(input, {SharedHeader::Type::kHello, 0, 50});
  Response response;
  append_record(input, {SharedHeader::Type::kMessage, 1}, response.SerializeAsString());
  append_record(input, {SharedHeader::Type::kClose, 1});
  response.set_request_id(1);
  response.set_status(Response::PENDING);
  append_record(input, {SharedHeader::Type::kChunk, 2},
                membership::split_response(response.SerializeAsString())[0].SerializeAsString());
  append_record(input, {SharedHeader::Type::kClose, 0});
  return {input};
}

void receive_at_gateway(ByteView input) {
  const auto config = std::make_shared<cluster::ClusterConfig>(get_cluster().config);
  SeededRandom random(1);
  MemoryNetwork network;
  RawPeer node(network, network.bind(config->directories.front().client_address.advertised),
               random);
  MemoryNetwork::Port& port = network.bind(1);
  membership::SharedSessions sessions(port, random, [] {});
  network.connect(port, sessions);
  sessions.set_cluster(network.now, *config, "key");
  network.run_for(50ms);
  // Its own sessions get no answer.
  MemoryNetwork::Port& own_port = network.bind(2);
  network.filter = [&](const auto& datagram) { return datagram.source != own_port.address; };
  membership::DirectoryClient client(config, own_port, random, {&sessions, 1, [] {}});
  network.connect(own_port, client);
  client.join(network.now, {make_token()});
  node.send_records(network, input);
}

[[maybe_unused]] const bool kAreRegistered[] = {
    register_target("shared_session_node", {make_gateway_records, receive_at_node}),
    register_target("shared_session_gateway", {make_node_records, receive_at_gateway})};

}  // namespace
}  // namespace listcast::fuzz
