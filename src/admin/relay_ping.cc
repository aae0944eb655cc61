#include "admin/relay_ping.h"

#include <fmt/format.h>
#include <poll.h>

#include <nlohmann/json.hpp>

#include "io/udp_socket.h"
#include "link/format.h"

namespace listcast::admin {

bool ping_relay(const SocketAddress& address) {
  constexpr int kAttemptCount = 5;
  constexpr int kAttemptTimeoutMs = 100;
  io::UdpSocket socket(io::get_wildcard_address(), {.buffer_size = 4096});
  // A relay answers a datagram for an unknown session with a reset.
  Bytes request(link::kDatagramOverhead);
  ByteWriter(request).write(
      link::DataHeader{link::encode_first_byte(link::Channel::kMedia, link::DatagramType::kData)});
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    socket.send_datagram(address, request);
    pollfd descriptor{.fd = socket.get_descriptor(), .events = POLLIN};
    if (poll(&descriptor, 1, kAttemptTimeoutMs) > 0 && !socket.receive_batch().empty()) return true;
  }
  return false;
}

bool request_ping(const AdminClient& witness, const SocketAddress& address) {
  try {
    return witness.request_json(Method::kPost, kPingPath, {{"address", address.to_string()}})
        .value("answered", false);
  } catch (const HttpError&) {
    return false;
  }
}

HttpResponse answer_ping_request(const HttpRequest& request) {
  const std::string text = request.get_parameter("address");
  const std::optional<SocketAddress> address = SocketAddress::parse(text);
  if (!address) throw HttpError(400, fmt::format("expected IP:PORT as address, found {:?}", text));
  return make_json_response({{"answered", ping_relay(*address)}});
}

}  // namespace listcast::admin
