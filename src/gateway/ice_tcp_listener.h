// ICE-TCP (RFC 6544), whose frames carry the datagrams of browsers without UDP.
#pragma once

#include <list>
#include <map>

#include "base/datagram_sink.h"
#include "io/event_loop.h"

namespace listcast::gateway {

// Removes the complete frames (RFC 4571) from the start of `input`. Returns false at the first that
// `handle_frame` refuses, and then removes nothing.
bool consume_frames(Bytes& input, const std::function<bool(ByteView)>& handle_frame);

struct IceTcpConnection {
  // Appends to `input`. Returns false if the connection has ended.
  bool read_input();

  SocketAddress source;
  io::FileDescriptor socket;
  Bytes input;
  // What the kernel has not taken yet: the frames of each batch, with its time.
  std::list<std::pair<TimePoint, Bytes>> output;
  size_t output_size = 0;
};

// Accepts connections, and keeps each until its first frame has arrived.
class IceTcpListener {
 public:
  // `first_frame` is still in the input of `connection`.
  using ConnectionHandler = std::function<void(ByteView first_frame, IceTcpConnection connection)>;

  // A further one closes the oldest.
  static constexpr size_t kMaxPendingCount = 256;

  // Throws std::system_error that names `address`.
  IceTcpListener(io::EventLoop& loop, const SocketAddress& address,
                 ConnectionHandler handle_connection);
  IceTcpListener(const IceTcpListener&) = delete;
  IceTcpListener& operator=(const IceTcpListener&) = delete;
  ~IceTcpListener();

 private:
  using Connections = std::list<IceTcpConnection>;

  void accept_connection();
  void read_first_frame(Connections::iterator entry);
  IceTcpConnection take_connection(Connections::iterator entry);

  io::EventLoop& loop_;
  ConnectionHandler handle_connection_;
  io::FileDescriptor listener_;
  Connections connections_;  // Oldest first
};

// One thread's connections. It presents their frames as datagrams.
class IceTcpConnections final : public DatagramSink {
 public:
  // Returns false for a datagram that belongs to no session, which closes the connection.
  using DatagramHandler = std::function<bool(const SocketAddress& source, ByteView datagram)>;

  // A link that has not taken a datagram for this long is congested.
  static constexpr Duration kMaxOutputAge = 1s;

  IceTcpConnections(io::EventLoop& loop, DatagramHandler handle_datagram)
      : loop_(loop), handle_datagram_(std::move(handle_datagram)) {}
  IceTcpConnections(const IceTcpConnections&) = delete;
  IceTcpConnections& operator=(const IceTcpConnections&) = delete;
  ~IceTcpConnections() override;

  // Also handles its input.
  void add_connection(IceTcpConnection connection);
  // Drops the datagrams that a congested connection cannot take.
  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override;
  void close_connection(SocketAddress address);

 private:
  void handle_frames(IceTcpConnection& connection);
  // Returns whether some output remains.
  static bool write_output(IceTcpConnection& connection);

  io::EventLoop& loop_;
  DatagramHandler handle_datagram_;
  std::map<SocketAddress, IceTcpConnection> connections_;
};

}  // namespace listcast::gateway
