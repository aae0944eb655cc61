#pragma once

#include <map>

#include "base/datagram_sink.h"
#include "io/event_loop.h"

namespace listcast::gateway {

// Removes the complete frames (RFC 4571) from the start of `input`. Returns false at the first that
// `handle_frame` refuses.
bool consume_frames(Bytes& input, const std::function<bool(ByteView)>& handle_frame);

// Accepts ICE-TCP connections (RFC 6544), and presents their frames as datagrams.
class IceTcpListener final : public DatagramSink {
 public:
  // Returns false for a datagram that belongs to no session, which closes the connection.
  using DatagramHandler = std::function<bool(const SocketAddress& source, ByteView datagram)>;

  // Of the connections that have sent no valid datagram. A further one closes the oldest.
  static constexpr size_t kMaxUnverifiedCount = 256;

  // Throws std::system_error that names `address`.
  IceTcpListener(io::EventLoop& loop, const SocketAddress& address,
                 DatagramHandler handle_datagram);
  IceTcpListener(const IceTcpListener&) = delete;
  IceTcpListener& operator=(const IceTcpListener&) = delete;
  ~IceTcpListener() override;

  // Drops the datagrams that a congested connection cannot take.
  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override;
  void close_connection(SocketAddress address);

 private:
  struct Connection {
    io::FileDescriptor socket;
    Bytes input;
    Bytes output;
  };

  void accept_connection();
  void read_frames(const SocketAddress& source);

  io::EventLoop& loop_;
  DatagramHandler handle_datagram_;
  io::FileDescriptor listener_;
  std::map<SocketAddress, Connection> connections_;
  std::vector<SocketAddress> unverified_addresses_;  // Oldest first
};

}  // namespace listcast::gateway
