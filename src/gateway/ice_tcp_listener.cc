#include "gateway/ice_tcp_listener.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "io/clock.h"
#include "io/udp_socket.h"
#include "rtp/byte_order.h"

namespace listcast::gateway {
namespace {

constexpr int kMaxUnsentKernelBytes = 64 * 1024;
// Holds the keyframes of a call, which TCP's window takes several round trips to admit.
constexpr size_t kMaxOutputBytes = 2 * 1024 * 1024;

void set_option(const io::FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof(value));
}

}  // namespace

bool consume_frames(Bytes& input, const std::function<bool(ByteView)>& handle_frame) {
  size_t remaining_size = input.size();
  for (ByteReader reader(input);; remaining_size = reader.get_remaining_size()) {
    const ByteView frame = reader.read_bytes(rtp::read_big_endian_16(reader));
    if (!reader.is_valid()) break;
    if (!handle_frame(frame)) return false;
  }
  input.erase(input.begin(), input.end() - remaining_size);
  return true;
}

bool IceTcpConnection::read_input() {
  std::array<uint8_t, 32 * 1024> buffer;
  const ssize_t size = ::recv(socket.get(), buffer.data(), buffer.size(), 0);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  input.insert(input.end(), buffer.begin(), buffer.begin() + size);
  return true;
}

IceTcpListener::IceTcpListener(io::EventLoop& loop, const SocketAddress& address,
                               ConnectionHandler handle_connection)
    : loop_(loop), handle_connection_(std::move(handle_connection)) {
  const std::string operation = "listen on TCP " + address.to_string();
  const int family = address.is_ipv4() ? AF_INET : AF_INET6;
  listener_ = io::FileDescriptor(io::check_system_call(
      ::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), operation));
  set_option(listener_, SOL_SOCKET, SO_REUSEADDR, 1);
  if (family == AF_INET6) set_option(listener_, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  sockaddr_storage native;
  const socklen_t length = io::to_native_address(address, family, native);
  io::check_system_call(::bind(listener_.get(), reinterpret_cast<sockaddr*>(&native), length),
                        operation);
  io::check_system_call(::listen(listener_.get(), SOMAXCONN), operation);
  loop_.add_reader(listener_.get(), [this] { accept_connection(); });
}

IceTcpListener::~IceTcpListener() {
  loop_.remove_reader(listener_.get());
  while (!connections_.empty()) take_connection(connections_.begin());
}

void IceTcpListener::accept_connection() {
  if (connections_.size() >= kMaxPendingCount) take_connection(connections_.begin());
  sockaddr_storage native{};
  socklen_t length = sizeof(native);
  io::FileDescriptor socket(::accept4(listener_.get(), reinterpret_cast<sockaddr*>(&native),
                                      &length, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket.get() < 0) return;
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentKernelBytes);
  const auto entry =
      connections_.insert(connections_.end(), {io::from_native_address(native), std::move(socket)});
  loop_.add_reader(entry->socket.get(), [this, entry] { read_first_frame(entry); });
}

void IceTcpListener::read_first_frame(Connections::iterator entry) {
  if (!entry->read_input()) return static_cast<void>(take_connection(entry));
  Bytes first_frame;
  const bool is_incomplete = consume_frames(entry->input, [&](ByteView frame) {
    first_frame.assign(frame.begin(), frame.end());
    return false;
  });
  if (!is_incomplete) handle_connection_(first_frame, take_connection(entry));
}

IceTcpConnection IceTcpListener::take_connection(Connections::iterator entry) {
  IceTcpConnection connection = std::move(*entry);
  connections_.erase(entry);
  loop_.remove_reader(connection.socket.get());
  return connection;
}

IceTcpConnections::~IceTcpConnections() {
  while (!connections_.empty()) close_connection(connections_.begin()->first);
}

void IceTcpConnections::add_connection(IceTcpConnection connection) {
  close_connection(connection.source);
  IceTcpConnection& entry = connections_[connection.source];
  entry = std::move(connection);
  loop_.add_reader(entry.socket.get(), [this, &entry] {
    if (!entry.output.empty() && !write_output(entry))
      loop_.set_write_interest(entry.socket.get(), false);
    entry.read_input() ? handle_frames(entry) : close_connection(entry.source);
  });
  handle_frames(entry);
}

void IceTcpConnections::handle_frames(IceTcpConnection& connection) {
  if (!consume_frames(connection.input,
                      std::bind_front(std::cref(handle_datagram_), connection.source)))
    close_connection(connection.source);
}

void IceTcpConnections::send_datagram_batch(const SocketAddress& destination, ByteView batch,
                                            size_t datagram_size) {
  const auto entry = connections_.find(destination);
  if (entry == connections_.end()) return;
  IceTcpConnection& connection = entry->second;
  const TimePoint now = io::read_clock();
  const bool is_waiting = !connection.output.empty();
  if (is_waiting && (now - connection.output.front().first > kMaxOutputAge ||
                     connection.output_size > kMaxOutputBytes)) {
    return;
  }
  Bytes& frames = connection.output.emplace_back(now, Bytes()).second;
  split_datagram_batch(batch, datagram_size, [&](ByteView datagram) {
    frames.push_back(datagram.size() >> 8);
    frames.push_back(datagram.size());
    frames.insert(frames.end(), datagram.begin(), datagram.end());
  });
  connection.output_size += frames.size();
  if (!is_waiting && write_output(connection))
    loop_.set_write_interest(connection.socket.get(), true);
}

// The reader notices an error.
bool IceTcpConnections::write_output(IceTcpConnection& connection) {
  for (; !connection.output.empty(); connection.output.pop_front()) {
    Bytes& frames = connection.output.front().second;
    const ssize_t size = std::max<ssize_t>(
        ::send(connection.socket.get(), frames.data(), frames.size(), MSG_NOSIGNAL), 0);
    frames.erase(frames.begin(), frames.begin() + size);
    connection.output_size -= size;
    if (!frames.empty()) return true;
  }
  return false;
}

void IceTcpConnections::close_connection(SocketAddress address) {
  if (const auto entry = connections_.extract(address))
    loop_.remove_reader(entry.mapped().socket.get());
}

}  // namespace listcast::gateway
