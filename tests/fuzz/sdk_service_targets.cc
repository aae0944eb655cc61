// The node list, its datagrams, and the messages of a tunnel.
#include "discovery/list_poller.h"
#include "discovery/list_responder.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/unit/discovery/test_cluster.h"
#include "tests/unit/tunnel/simulated_socket.h"
#include "tunnel/channel.h"

namespace listcast::fuzz {
namespace {

const cluster::GeneratedCluster& get_cluster() {
  static const cluster::GeneratedCluster cluster = discovery::make_cluster(3, 2);
  return cluster;
}

const discovery::SignedList& get_list() {
  static const discovery::SignedList list =
      discovery::sign_node_list(get_cluster().config, {}, get_cluster().keys.directory);
  return list;
}

// Without trusted keys the nodes are decoded first, so mutations reach the decoder.
void open_list(ByteView input) {
  std::optional<discovery::NodeList> list;
  try {
    list = discovery::open_node_list(as_text(input), {});
  } catch (const std::runtime_error&) {
    return;
  }
  check_property(list->version == get_list().version, "only the signed content is accepted");
}

class LastDatagramSink final : public DatagramSink {
 public:
  void send_datagram_batch(const SocketAddress&, ByteView batch, size_t) override {
    datagram = copy_bytes(batch);
  }

  Bytes datagram;
};

std::vector<Bytes> make_datagram_seeds() {
  const Bytes part(50);
  Bytes input;
  append_part(input, discovery::encode_request({.offset = 10, .part_size = 100}), "");
  append_part(input, discovery::encode_response({.list_size = 100}), "");
  for (int count = 0; count < 2; ++count)
    append_part(input, discovery::encode_response({.list_size = 100, .part = part}), "");
  return {input};
}

void handle_list_datagrams(ByteView input) {
  LastDatagramSink requests;
  LastDatagramSink responses;
  SeededRandom random(1);
  discovery::ListPoller poller(requests, random);
  poller.set_list(get_cluster().config, std::nullopt);
  discovery::ListResponder responder(responses);
  responder.set_list(get_list());
  TimePoint now(1h);
  split_parts(input, [&](ByteView part) {
    poller.handle_timeout(now += 300ms);
    responses.datagram.clear();
    responder.handle_datagram(now, {}, part);
    check_property(responses.datagram.size() <= part.size(), "no response exceeds its request");
    // The input cannot know the nonce.
    Bytes datagram = copy_bytes(part);
    if (datagram.size() > sizeof(uint64_t))
      std::copy_n(requests.datagram.begin() + 1, sizeof(uint64_t), datagram.begin() + 1);
    poller.handle_datagram(now, datagram);
    check_property(poller.get_next_deadline() <= now + 2 * discovery::kMaxPollDelay,
                   "no response stops the polls");
  });
}

std::vector<Bytes> make_message_seeds() {
  Bytes input;
  for (uint64_t count = 0; count < 4; ++count) {
    std::string message = tunnel::begin_message({count, 30ms * count});
    tunnel::append_datagram(message, SocketAddress::from_ipv4(1, 2), Bytes(20));
    tunnel::append_datagram(message, {}, Bytes(1));
    append_part(input, {}, message);
  }
  append_part(input, {}, tunnel::encode_notice("full"));
  return {input};
}

void receive_tunnel_messages(ByteView input) {
  TimePoint now(1h);
  tunnel::Channel channel(std::make_shared<tunnel::SimulatedSocket>(now, 0s));
  const Bytes batch(9000);
  split_parts(input, [&](ByteView part) {
    channel.send_batch(now += 20ms, {}, batch, 1400);
    std::string bytes(as_text(part));
    const tunnel::Message message = channel.receive_message(now, bytes).value_or(tunnel::Message());
    for (const tunnel::Datagram& datagram : message.datagrams) {
      check_property(!datagram.bytes.empty() &&
                         as_text(part).find(as_text(datagram.bytes)) != std::string_view::npos,
                     "a datagram is a part of its message");
    }
    check_property(channel.get_next_deadline() > now, "a message leaves no work that is due");
  });
}

[[maybe_unused]] const bool kAreRegistered =
    register_target("node_list",
                    {[] { return std::vector<Bytes>{copy_bytes(get_list().bytes)}; }, open_list}) &&
    register_target("list_datagrams", {make_datagram_seeds, handle_list_datagrams}) &&
    register_target("tunnel_messages", {make_message_seeds, receive_tunnel_messages});

}  // namespace
}  // namespace listcast::fuzz
