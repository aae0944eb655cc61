// Echoes link records on a loopback port, which it prints, until its standard input closes.
// Usage: link_echo_server psk|server-key. The key is 32 bytes of value 7.
#include <iostream>

#include "io/clock.h"
#include "io/event_loop.h"
#include "io/udp_socket.h"
#include "link/endpoint.h"

namespace listcast {
namespace {

class EchoHandler final : public link::EndpointHandler {
  std::optional<Key> find_handshake_key(TimePoint /*now*/, ByteView /*credential*/) override {
    Key key;
    key.fill(7);
    return key;
  }
  void handle_established(TimePoint /*now*/, link::Session& /*session*/) override {}
  void handle_record(TimePoint now, link::Session& session, uint8_t type,
                     ByteView record) override {
    session.send_record(now, type, record);
  }
};

void run_server(link::HandshakePattern pattern) {
  io::UdpSocket socket(SocketAddress::from_ipv4(0x7f000001, 0));
  SystemRandom random;
  EchoHandler handler;
  link::Endpoint endpoint({.pattern = pattern}, handler, socket, random);
  io::EventLoop loop;
  bool is_running = true;
  loop.add_reader(STDIN_FILENO, [&] { is_running = false; });
  loop.add_reader(socket.get_descriptor(), [&] {
    for (const ReceivedBatch& batch : socket.receive_batch()) {
      endpoint.handle_datagram(io::read_clock(), batch.source, batch.bytes);
    }
  });
  std::cout << socket.get_local_address().port << std::endl;
  while (is_running) {
    loop.run_once(endpoint.get_next_deadline());
    endpoint.handle_timeout(io::read_clock());
  }
}

}  // namespace
}  // namespace listcast

int main(int argument_count, char** arguments) {
  using listcast::link::HandshakePattern;
  const bool uses_psk = argument_count == 2 && std::string_view(arguments[1]) == "psk";
  listcast::run_server(uses_psk ? HandshakePattern::kPreSharedKey : HandshakePattern::kServerKey);
}
