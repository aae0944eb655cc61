// The WebSocket messages of a tunnel (docs/tunnel.md).
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/socket_address.h"
#include "base/time.h"

namespace listcast::tunnel {

// Where a gateway accepts tunnels, below its URL.
inline constexpr const char* kTunnelPath = "/v1/tunnel";
inline constexpr size_t kMaxDatagramSize = 1500;

struct Acknowledgement {
  // How many messages with datagrams have arrived.
  uint64_t message_count = 0;
  // When the last of them did, on the receiver's clock.
  Duration arrival_time{};
};

struct Datagram {
  // The node that it goes to or comes from.
  SocketAddress address;
  MutableBytes bytes;
};

struct Message {
  Acknowledgement acknowledgement;
  std::vector<Datagram> datagrams;
  // A message with a notice has nothing else. It says why the client should use another gateway.
  std::optional<std::string_view> notice;
};

// Returns a message to which datagrams can be appended.
std::string begin_message(const Acknowledgement& acknowledgement);
void append_datagram(std::string& message, const SocketAddress& address, ByteView datagram);
std::string encode_notice(std::string_view text);

// The result refers to `bytes`. Returns nothing if they are malformed.
std::optional<Message> parse_message(std::string& bytes);

}  // namespace listcast::tunnel
