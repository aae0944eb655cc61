#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstring>
#include <optional>
#include <span>
#include <vector>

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

enum class SendResult : uint8_t { kSent, kBufferFull, kOversized, kQueueFull, kFailed };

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
  // The part of send_failure_count for which the send buffer or the interface's queue was full.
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

// The batches that the kernel has dropped on receipt, cumulative.
struct ReceiveDropCounts {
  // While the receive buffer was filling up, or the host was short of memory for sockets.
  uint64_t overflow_count = 0;
  // At other times, while the host counted wrong checksums.
  uint64_t corrupt_count = 0;
};

using ControlBuffer = std::array<char, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec)) +
                                           CMSG_SPACE(sizeof(in6_pktinfo))>;

// What the msghdr of one send points to.
struct SendArguments {
  iovec vector;
  alignas(cmsghdr) ControlBuffer control;
  sockaddr_storage destination;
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
  // For a caller that makes the system call itself. It passes a batch that fails to try_send_batch,
  // after discard_icmp_errors.
  void describe_batch(const SocketAddress& destination, ByteView batch, size_t datagram_size,
                      SendArguments& arguments, msghdr& message);
  void count_sent_batch(ByteView batch, size_t datagram_size);
  void discard_icmp_errors() {
    if (reported_batch_size_ > 0) read_error_queue();
  }
  void set_send_buffer_size(int size);
  // Unless `max_batch_size` is 0, a send that the interface's queue refuses is kQueueFull instead
  // of kSent, and send_datagram_batch splits batches above that size.
  void set_queue_drop_reporting(size_t max_batch_size);
  // Unless `max_batch_size` is 0, the kernel confirms each batch that reaches a device's driver,
  // and send_datagram_batch splits batches above that size. A confirmation makes the socket
  // report POLLERR until the next receive_batch.
  void set_transmit_confirmation(size_t max_batch_size);
  // Returns an upper bound of the batches that a queue has dropped without failing their send,
  // since the previous call. A drop may count up to 100 ms late.
  uint64_t take_unconfirmed_batch_count(TimePoint now);
  // The largest batch that those two allow.
  size_t get_max_batch_size() const {
    return std::min(reported_batch_size_ > 0 ? reported_batch_size_ : SIZE_MAX,
                    confirmed_batch_size_ > 0 ? confirmed_batch_size_ : SIZE_MAX);
  }
  // Calls `send_part` with each part of `batch` that fits that size and `max_size`.
  void split_batch(ByteView batch, size_t datagram_size, size_t max_size,
                   const auto& send_part) const {
    max_size = std::min(max_size, get_max_batch_size());
    if (batch.size() <= max_size) return send_part(batch);
    split_datagram_batch(batch, std::max<size_t>(1, max_size / datagram_size) * datagram_size,
                         send_part);
  }

  // Returns up to kReceiveBatchSize waiting batches; fewer means that the socket is empty. They
  // stay valid until this thread calls receive_batch again, on any socket.
  std::span<const ReceivedBatch> receive_batch();

  ReceiveBufferState read_receive_buffer() const;
  // Returns the bytes that are charged for sent datagrams which are still in the host.
  int read_send_charge() const;
  // The used fraction of the receive buffer after the last receive_batch.
  double get_buffer_fill() const { return buffer_fill_; }
  int get_receive_buffer_size() const { return receive_buffer_size_; }
  ReceiveDropCounts read_drop_counts();
  TimePoint find_receive_drop_time() override;

  int get_descriptor() const { return descriptor_.get(); }
  SocketAddress get_local_address() const;
  const UdpSocketStatistics& get_statistics() const { return statistics_; }

 private:
  // Returns 0 or an errno value.
  int send_message(const SocketAddress& destination, ByteView batch, size_t datagram_size);
  // Collects the confirmations, discards ICMP errors and clears the socket's pending error.
  void read_error_queue();
  // Repeats `call`, which returns -1 on failure, while it fails with an earlier datagram's error.
  ssize_t call_despite_icmp_errors(const auto& call);

  int family_;
  FileDescriptor descriptor_;
  // For a socket that selects its source address: the default, where :: lets the kernel choose.
  std::optional<SocketAddress> default_source_;
  bool records_arrival_time_;
  // Bounds read_delay, which a step of the wall clock would otherwise falsify.
  TimePoint last_empty_time_;
  size_t reported_batch_size_ = 0;
  size_t confirmed_batch_size_ = 0;
  // Stays true until the last batch with a request for one has left the host.
  bool may_get_confirmations_ = false;
  // The batches that were sent without a confirmation that covers all their datagrams.
  uint64_t untracked_batch_count_ = 0;
  // Since `confirmation_check_time_`: the batches that await a confirmation, and the ids of the
  // confirmations. Each device of a stack may confirm the same id.
  uint64_t tracked_batch_count_ = 0;
  std::vector<uint32_t> confirmed_ids_;
  TimePoint confirmation_check_time_;
  int receive_buffer_size_ = 0;
  double buffer_fill_ = 0;
  // Since the last read_drop_counts.
  bool may_have_overflowed_ = false;
  uint32_t kernel_drop_count_ = 0;
  ReceiveDropCounts drop_counts_;
  // The host's count at the last two drops without a full buffer, the older first.
  std::pair<uint64_t, uint64_t> checksum_error_counts_;
  // When read_drop_counts last found an overflow.
  TimePoint overflow_time_ = TimePoint::min();
  UdpSocketStatistics statistics_;
};

}  // namespace listcast::io
