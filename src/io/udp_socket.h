#pragma once

#include <sys/socket.h>

#include <cstring>
#include <optional>
#include <span>

#include "base/datagram_sink.h"
#include "base/time.h"
#include "io/file_descriptor.h"

namespace listcast::io {

// Converts for a socket of `family`. An AF_INET6 socket takes IPv4 addresses in mapped form.
socklen_t to_native_address(const SocketAddress& address, int family, sockaddr_storage& native);
SocketAddress from_native_address(const sockaddr_storage& native);

// Returns the address that reaches the most peers: [::]:0, or 0.0.0.0:0 on a kernel without IPv6.
SocketAddress get_wildcard_address();

// Returns the payload of an ancillary message, which may be unaligned for `Value`.
template <typename Value>
Value read_control_value(const cmsghdr& control) {
  Value value;
  std::memcpy(&value, CMSG_DATA(&control), sizeof(value));
  return value;
}

// Sockets of one process can share a port (SO_REUSEPORT). The first fails if the port is in use.
enum class PortSharing : uint8_t { kNone, kFirst, kAdditional };

enum class SendResult : uint8_t { kSent, kBufferFull, kOversized, kFailed };

struct UdpSocketOptions {
  // Requested size of each kernel buffer. Above net.core.rmem_max it needs CAP_NET_ADMIN.
  int buffer_size = 4 * 1024 * 1024;
  // Lets the kernel deliver consecutive datagrams of one sender as one batch (UDP GRO).
  bool receives_batches = false;
  // Fills ReceivedBatch::arrival_time and read_delay.
  bool records_arrival_time = false;
  // For a node. If it binds a wildcard address, replies leave from the address that the request
  // reached (SocketAddress::local_ip), and other datagrams from this one if the host has it.
  std::optional<SocketAddress> advertised_address;
  PortSharing sharing = PortSharing::kNone;
};

struct UdpSocketStatistics {
  uint64_t send_call_count = 0;
  uint64_t sent_datagram_count = 0;
  // Datagrams that the kernel refused, for example for lack of buffer space or of a route.
  uint64_t send_failure_count = 0;
  // The part of send_failure_count for which the send buffer was full.
  uint64_t send_overflow_count = 0;
  // Datagrams larger than the local MTU. Path MTU probes cause these.
  uint64_t oversized_datagram_count = 0;
  // Batches resent datagram by datagram because the kernel refused segmentation (UDP GSO).
  uint64_t segmentation_fallback_count = 0;
  uint64_t received_datagram_count = 0;
};

struct ReceiveBufferState {
  // The used fraction.
  double fill = 0;
  // How many batches the kernel has dropped because the buffer was full or a checksum wrong.
  uint32_t overflow_count = 0;
  // What the kernel granted of UdpSocketOptions::buffer_size.
  int size = 0;
};

// A bound, non-blocking UDP socket that never fragments. "[::]" binds IPv4 and IPv6.
class UdpSocket final : public DatagramSink {
 public:
  static constexpr size_t kReceiveBatchSize = 32;

  // Throws std::system_error that names `address`.
  explicit UdpSocket(const SocketAddress& address, const UdpSocketOptions& options = {});

  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override;
  // After kBufferFull, nothing has been sent or counted as a failure.
  SendResult try_send_batch(const SocketAddress& destination, ByteView batch, size_t datagram_size);
  void set_send_buffer_size(int size);

  // Returns up to kReceiveBatchSize waiting batches; fewer means that the socket is empty. They
  // stay valid until this thread calls receive_batch again, on any socket.
  std::span<const ReceivedBatch> receive_batch();

  ReceiveBufferState read_receive_buffer() const;

  int get_descriptor() const { return descriptor_.get(); }
  SocketAddress get_local_address() const;
  const UdpSocketStatistics& get_statistics() const { return statistics_; }

 private:
  // Returns 0 or an errno value.
  int send_message(const SocketAddress& destination, ByteView batch, size_t datagram_size);

  int family_;
  FileDescriptor descriptor_;
  // For a socket that selects its source address: the default, where :: lets the kernel choose.
  std::optional<SocketAddress> default_source_;
  bool records_arrival_time_;
  // Bounds read_delay, which a step of the wall clock would otherwise falsify.
  TimePoint last_empty_time_;
  UdpSocketStatistics statistics_;
};

}  // namespace listcast::io
