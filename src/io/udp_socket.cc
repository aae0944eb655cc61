#include "io/udp_socket.h"

#include <linux/errqueue.h>
#include <linux/net_tstamp.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <utility>

#include "base/thread_instance.h"
#include "io/clock.h"
#include "io/udp_checksum_errors.h"

namespace listcast::io {
namespace {

constexpr size_t kMaxReceivedBatchSize = 65536;
// Keeps the buffers' first lines out of the same cache sets.
constexpr size_t kReceiveBufferStride = kMaxReceivedBatchSize + 1536;

// The kernel charges an unfragmented datagram at most about one page of receive buffer.
constexpr size_t kMaxDatagramCharge = 4096;
// The kernel releases the charges of read datagrams late, by up to a quarter of the buffer.
constexpr double kOverflowFill = 0.5;
// These two bound the work that a flood of ICMP messages adds to one system call.
constexpr int kMaxAttemptCount = 4;
constexpr int kMaxDiscardedErrorCount = 256;
// A socket that always has batches in the host counts those as unconfirmed at this interval.
constexpr Duration kConfirmationTimeout = 100ms;

// One thread's recvmmsg arguments. Pages of `data` that no batch has reached stay unmapped.
struct ReceiveBuffers {
  struct Slot {
    sockaddr_storage source;
    iovec vector;
    alignas(cmsghdr) ControlBuffer control;
  };

  ReceiveBuffers() {
    for (size_t index = 0; index < slots.size(); ++index) reset_slot(index);
  }

  void reset_slot(size_t index) {
    Slot& slot = slots[index];
    slot.vector = {&data[index * kReceiveBufferStride], kMaxReceivedBatchSize};
    messages[index].msg_hdr = {.msg_name = &slot.source,
                               .msg_namelen = sizeof(slot.source),
                               .msg_iov = &slot.vector,
                               .msg_iovlen = 1,
                               .msg_control = slot.control.data(),
                               .msg_controllen = slot.control.size()};
  }

  std::array<Slot, UdpSocket::kReceiveBatchSize> slots;
  std::array<mmsghdr, UdpSocket::kReceiveBatchSize> messages;
  std::array<ReceivedBatch, UdpSocket::kReceiveBatchSize> batches;
  std::array<uint8_t, UdpSocket::kReceiveBatchSize * kReceiveBufferStride> data;
};

// Returns whether Linux reports some ICMP or ICMPv6 message as `error`.
bool is_icmp_error(int error) {
  constexpr std::array kIcmpErrors{ECONNREFUSED, EHOSTUNREACH, ENETUNREACH, EHOSTDOWN, ENONET,
                                   ENOPROTOOPT,  EOPNOTSUPP,   EMSGSIZE,    EPROTO,    EACCES};
  return std::ranges::find(kIcmpErrors, error) != kIcmpErrors.end();
}

ReceivedBatch parse_message(mmsghdr& message) {
  msghdr& header = message.msg_hdr;
  ReceivedBatch batch{from_native_address(*static_cast<sockaddr_storage*>(header.msg_name)),
                      {static_cast<uint8_t*>(header.msg_iov->iov_base), message.msg_len},
                      std::max(message.msg_len, 1U)};
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      batch.datagram_size = read_control_value<int>(*control);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      const auto time = read_control_value<timespec>(*control);
      batch.arrival_time = WallTime(time.tv_sec * 1s + time.tv_nsec * 1ns);
    } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_PKTINFO) {
      const in_addr local = read_control_value<in_pktinfo>(*control).ipi_spec_dst;
      batch.source.local_ip = SocketAddress::from_ipv4(ntohl(local.s_addr), 0).ip;
    } else if (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_PKTINFO) {
      batch.source.local_ip = read_control_value<decltype(SocketAddress::ip)>(*control);
    }
  }
  return batch;
}

int set_option(int descriptor, int level, int name, int value) {
  return setsockopt(descriptor, level, name, &value, sizeof(value));
}

// The privileged option may exceed the system's maximum, to which the plain one is clamped.
void set_buffer_size(int descriptor, int privileged_name, int name, int size) {
  if (set_option(descriptor, SOL_SOCKET, privileged_name, size) == 0) return;
  check_system_call(set_option(descriptor, SOL_SOCKET, name, size), "set socket buffer size");
}

// `message.msg_control` is a ControlBuffer.
void append_control_value(msghdr& message, int level, int type, const auto& value) {
  auto* header =
      reinterpret_cast<cmsghdr*>(static_cast<char*>(message.msg_control) + message.msg_controllen);
  header->cmsg_len = CMSG_LEN(sizeof(value));
  header->cmsg_level = level;
  header->cmsg_type = type;
  std::memcpy(CMSG_DATA(header), &value, sizeof(value));
  message.msg_controllen += CMSG_SPACE(sizeof(value));
}

void append_source_address(msghdr& message, const SocketAddress& source) {
  if (source.is_ipv4()) {
    append_control_value(message, IPPROTO_IP, IP_PKTINFO,
                         in_pktinfo{.ipi_spec_dst = {htonl(source.get_ipv4())}});
  } else {
    append_control_value(message, IPPROTO_IPV6, IPV6_PKTINFO,
                         in6_pktinfo{std::bit_cast<in6_addr>(source.ip)});
  }
}

// bind alone accepts any address if net.ipv4.ip_nonlocal_bind is set. Nothing is sent.
bool is_local_address(const SocketAddress& address) {
  const int family = address.is_ipv4() ? AF_INET : AF_INET6;
  const FileDescriptor descriptor(socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_storage native;
  const socklen_t size = to_native_address(address.with_port(0), family, native);
  return bind(descriptor.get(), reinterpret_cast<sockaddr*>(&native), size) == 0 &&
         connect(descriptor.get(), reinterpret_cast<sockaddr*>(&native), size) == 0;
}

// `message` is from the error queue. Returns nothing for an ICMP error.
std::optional<uint32_t> parse_confirmation_id(msghdr& message) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if ((control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_RECVERR) ||
        (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_RECVERR)) {
      const auto error = read_control_value<sock_extended_err>(*control);
      if (error.ee_origin == SO_EE_ORIGIN_TIMESTAMPING) return error.ee_data;
    }
  }
  return std::nullopt;
}

}  // namespace

socklen_t to_native_address(const SocketAddress& address, int family, sockaddr_storage& native) {
  if (family == AF_INET && address.is_ipv4()) {
    const sockaddr_in ipv4{AF_INET, htons(address.port), {htonl(address.get_ipv4())}};
    std::memcpy(&native, &ipv4, sizeof(ipv4));
    return sizeof(ipv4);
  }
  sockaddr_in6 ipv6{AF_INET6, htons(address.port)};
  std::memcpy(&ipv6.sin6_addr, address.ip.data(), address.ip.size());
  std::memcpy(&native, &ipv6, sizeof(ipv6));
  return sizeof(ipv6);
}

SocketAddress from_native_address(const sockaddr_storage& native) {
  if (native.ss_family == AF_INET) {
    sockaddr_in ipv4;
    std::memcpy(&ipv4, &native, sizeof(ipv4));
    return SocketAddress::from_ipv4(ntohl(ipv4.sin_addr.s_addr), ntohs(ipv4.sin_port));
  }
  sockaddr_in6 ipv6;
  std::memcpy(&ipv6, &native, sizeof(ipv6));
  SocketAddress address{.port = ntohs(ipv6.sin6_port)};
  std::memcpy(address.ip.data(), &ipv6.sin6_addr, address.ip.size());
  return address;
}

SocketAddress get_wildcard_address() {
  static const bool lacks_ipv6 = [] {
    const FileDescriptor descriptor(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    return descriptor.get() < 0 && errno == EAFNOSUPPORT;
  }();
  return lacks_ipv6 ? SocketAddress::from_ipv4(0, 0) : SocketAddress{};
}

UdpSocket::UdpSocket(const SocketAddress& address, const UdpSocketOptions& options)
    : family_(address.is_ipv4() ? AF_INET : AF_INET6),
      descriptor_(check_system_call(socket(family_, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                    "create UDP socket for " + address.to_string())),
      records_arrival_time_(options.records_arrival_time) {
  const int descriptor = descriptor_.get();
  // PMTUDISC_PROBE sets Don't Fragment and ignores ICMP: the link layer discovers the path MTU.
  check_system_call(set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE),
                    "IP_MTU_DISCOVER");
  if (family_ == AF_INET6) {
    check_system_call(set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0), "IPV6_V6ONLY");
    check_system_call(set_option(descriptor, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE),
                      "IPV6_MTU_DISCOVER");
  }
  set_buffer_size(descriptor, SO_RCVBUFFORCE, SO_RCVBUF, options.buffer_size);
  set_buffer_size(descriptor, SO_SNDBUFFORCE, SO_SNDBUF, options.buffer_size);
  if (options.receives_batches) {
    check_system_call(set_option(descriptor, SOL_UDP, UDP_GRO, 1), "UDP_GRO");
  }
  if (options.records_arrival_time) {
    check_system_call(set_option(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1), "SO_TIMESTAMPNS");
  }
  if (options.advertised_address && address.is_wildcard()) {
    check_system_call(family_ == AF_INET
                          ? set_option(descriptor, IPPROTO_IP, IP_PKTINFO, 1)
                          : set_option(descriptor, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1),
                      "IP_PKTINFO");
    default_source_ = is_local_address(*options.advertised_address) ? *options.advertised_address
                                                                    : SocketAddress();
  }
  const auto share_port = [&] {
    check_system_call(set_option(descriptor, SOL_SOCKET, SO_REUSEPORT, 1), "SO_REUSEPORT");
  };
  if (options.sharing == PortSharing::kAdditional) share_port();
  sockaddr_storage native;
  const socklen_t size = to_native_address(address, family_, native);
  check_system_call(bind(descriptor, reinterpret_cast<sockaddr*>(&native), size),
                    "bind UDP address " + address.to_string());
  if (options.sharing == PortSharing::kFirst) share_port();
  receive_buffer_size_ = read_receive_buffer().size;
}

// Linux hides ENOBUFS from a UDP socket without IP_RECVERR.
void UdpSocket::set_queue_drop_reporting(size_t max_batch_size) {
  const bool is_enabled = max_batch_size > 0;
  if ((std::exchange(reported_batch_size_, max_batch_size) > 0) == is_enabled) return;
  const int descriptor = descriptor_.get();
  set_option(descriptor, IPPROTO_IP, IP_RECVERR, is_enabled);
  if (family_ == AF_INET6) set_option(descriptor, IPPROTO_IPV6, IPV6_RECVERR, is_enabled);
  int pending_error = 0;
  socklen_t size = sizeof(pending_error);
  getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &pending_error, &size);
}

// The confirmation is a software transmit timestamp, which a driver takes after the last queue.
void UdpSocket::set_transmit_confirmation(size_t max_batch_size) {
  const bool is_enabled = max_batch_size > 0;
  if ((std::exchange(confirmed_batch_size_, max_batch_size) > 0) == is_enabled) return;
  may_get_confirmations_ = true;
  constexpr int kFlags =
      SOF_TIMESTAMPING_TX_SOFTWARE | SOF_TIMESTAMPING_OPT_ID | SOF_TIMESTAMPING_OPT_TSONLY;
  set_option(descriptor_.get(), SOL_SOCKET, SO_TIMESTAMPING, is_enabled ? kFlags : 0);
}

uint64_t UdpSocket::take_unconfirmed_batch_count(TimePoint now) {
  const uint64_t untracked_count = std::exchange(untracked_batch_count_, 0);
  if (!may_get_confirmations_) return untracked_count;
  const bool is_in_flight = read_send_charge() > 0;
  if (is_in_flight && now < confirmation_check_time_ + kConfirmationTimeout) return untracked_count;
  read_error_queue();
  std::ranges::sort(confirmed_ids_);
  const size_t confirmed_count =
      std::unique(confirmed_ids_.begin(), confirmed_ids_.end()) - confirmed_ids_.begin();
  const uint64_t count = tracked_batch_count_ - std::min(tracked_batch_count_, confirmed_count);
  tracked_batch_count_ = is_in_flight ? count : 0;
  may_get_confirmations_ = confirmed_batch_size_ > 0 || is_in_flight;
  confirmed_ids_.clear();
  confirmation_check_time_ = now;
  return untracked_count + count;
}

void UdpSocket::read_error_queue() {
  for (int error_count = 0; error_count < kMaxDiscardedErrorCount;) {
    alignas(cmsghdr) std::array<char, 256> control{};
    msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
    if (recvmsg(descriptor_.get(), &message, MSG_ERRQUEUE) < 0) return;
    const std::optional<uint32_t> id = parse_confirmation_id(message);
    error_count += id ? 0 : 1;
    if (id) confirmed_ids_.push_back(*id);
  }
}

// With IP_RECVERR, an ICMP message about any destination fails the socket's next call.
ssize_t UdpSocket::call_despite_icmp_errors(const auto& call) {
  for (int attempt_count = 1;; ++attempt_count) {
    const ssize_t result = call();
    const int error = errno;
    if (result >= 0 || reported_batch_size_ == 0 || !is_icmp_error(error)) return result;
    read_error_queue();
    errno = error;
    if (attempt_count == kMaxAttemptCount) return result;
  }
}

void UdpSocket::set_send_buffer_size(int size) {
  set_buffer_size(descriptor_.get(), SO_SNDBUFFORCE, SO_SNDBUF, size);
}

void UdpSocket::send_datagram_batch(const SocketAddress& destination, ByteView batch,
                                    size_t datagram_size) {
  split_batch(batch, datagram_size, SIZE_MAX, [&](ByteView part) {
    if (try_send_batch(destination, part, datagram_size) != SendResult::kBufferFull) return;
    statistics_.send_failure_count += count_datagrams(part, datagram_size);
    statistics_.send_overflow_count += count_datagrams(part, datagram_size);
  });
}

SendResult UdpSocket::try_send_batch(const SocketAddress& destination, ByteView batch,
                                     size_t datagram_size) {
  const size_t datagram_count = count_datagrams(batch, datagram_size);
  const int error = send_message(destination, batch, datagram_size);
  if (error == EAGAIN) return SendResult::kBufferFull;
  if (error == 0) {
    count_sent_batch(batch, datagram_size);
    return SendResult::kSent;
  }
  if (datagram_count > 1 && (error == EIO || error == EINVAL || error == EMSGSIZE)) {
    // Whether segmentation works depends on the route's device, so it is tried again next time.
    ++statistics_.segmentation_fallback_count;
    const auto count_failures = [&] {
      return statistics_.send_failure_count + statistics_.oversized_datagram_count;
    };
    const uint64_t failure_count = count_failures();
    split_datagram_batch(batch, datagram_size,
                         [&](ByteView datagram) { send_datagram(destination, datagram); });
    return count_failures() == failure_count ? SendResult::kSent : SendResult::kFailed;
  }
  if (error == EMSGSIZE) {
    ++statistics_.oversized_datagram_count;
    return SendResult::kOversized;
  }
  statistics_.send_failure_count += datagram_count;
  if (error != ENOBUFS) return SendResult::kFailed;
  statistics_.send_overflow_count += datagram_count;
  return SendResult::kQueueFull;
}

void UdpSocket::count_sent_batch(ByteView batch, size_t datagram_size) {
  const size_t datagram_count = count_datagrams(batch, datagram_size);
  statistics_.sent_datagram_count += datagram_count;
  tracked_batch_count_ += confirmed_batch_size_ > 0 ? 1 : 0;
  const bool is_tracked = confirmed_batch_size_ >= (datagram_count > 1 ? batch.size() : 1);
  untracked_batch_count_ += is_tracked ? 0 : 1;
}

void UdpSocket::describe_batch(const SocketAddress& destination, ByteView batch,
                               size_t datagram_size, SendArguments& arguments, msghdr& message) {
  arguments.vector = {const_cast<uint8_t*>(batch.data()), batch.size()};
  arguments.control = {};
  message = {.msg_name = &arguments.destination,
             .msg_namelen = to_native_address(destination, family_, arguments.destination),
             .msg_iov = &arguments.vector,
             .msg_iovlen = 1,
             .msg_control = arguments.control.data()};
  if (batch.size() > datagram_size) {
    append_control_value(message, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(datagram_size));
  }
  if (default_source_) {
    const SocketAddress reached{destination.local_ip};
    const SocketAddress& source = reached.is_wildcard() ? *default_source_ : reached;
    if (!source.is_wildcard() && source.is_ipv4() == destination.is_ipv4()) {
      append_source_address(message, source);
    }
  }
  ++statistics_.send_call_count;
}

int UdpSocket::send_message(const SocketAddress& destination, ByteView batch,
                            size_t datagram_size) {
  SendArguments arguments;
  msghdr message;
  describe_batch(destination, batch, datagram_size, arguments, message);
  return call_despite_icmp_errors([&] { return sendmsg(descriptor_.get(), &message, 0); }) < 0
             ? errno
             : 0;
}

std::span<const ReceivedBatch> UdpSocket::receive_batch() {
  auto* const buffers = &get_thread_instance<ReceiveBuffers>();
  if (may_get_confirmations_) read_error_queue();
  const TimePoint now = records_arrival_time_ ? read_clock() : TimePoint();
  const WallTime wall_time = records_arrival_time_ ? read_wall_clock() : WallTime();
  const size_t count = std::max<ssize_t>(
      0, call_despite_icmp_errors([&] {
        return recvmmsg(descriptor_.get(), buffers->messages.data(), kReceiveBatchSize, 0, nullptr);
      }));
  size_t read_charge = 0;
  for (size_t index = 0; index < count; ++index) {
    ReceivedBatch& batch = buffers->batches[index] = parse_message(buffers->messages[index]);
    batch.read_delay = std::clamp(wall_time - batch.arrival_time, 0ns, now - last_empty_time_);
    const size_t datagram_count = count_datagrams(batch.bytes, batch.datagram_size);
    statistics_.received_datagram_count += datagram_count;
    read_charge += std::max(datagram_count * kMaxDatagramCharge, 2 * batch.bytes.size());
    buffers->reset_slot(index);
  }
  if (count < kReceiveBatchSize) last_empty_time_ = now;
  buffer_fill_ = count == kReceiveBatchSize ? read_receive_buffer().fill : 0;
  const double read_fill = static_cast<double>(read_charge) / (2.0 * receive_buffer_size_);
  may_have_overflowed_ |= buffer_fill_ + read_fill > kOverflowFill;
  return {buffers->batches.data(), count};
}

// The socket has one counter for overflows, memory pressure and wrong checksums. Only reading
// empties the buffer, so after an overflow either it is still full or a read has found it so.
ReceiveDropCounts UdpSocket::read_drop_counts() {
  const ReceiveBufferState state = read_receive_buffer();
  bool is_overflow = std::exchange(may_have_overflowed_, false) || state.fill > kOverflowFill;
  const uint32_t count =
      state.overflow_count - std::exchange(kernel_drop_count_, state.overflow_count);
  if (!is_overflow && count > 0) {
    // The previous reading may already include these drops, which happened while it was taken.
    auto& [older_count, newer_count] = checksum_error_counts_;
    const uint64_t error_count = read_udp_checksum_error_count();
    is_overflow =
        std::exchange(older_count, std::exchange(newer_count, error_count)) == error_count;
  }
  (is_overflow ? drop_counts_.overflow_count : drop_counts_.corrupt_count) += count;
  if (is_overflow && count > 0) overflow_time_ = read_clock();
  return drop_counts_;
}

TimePoint UdpSocket::find_receive_drop_time() {
  read_drop_counts();
  return overflow_time_;
}

ReceiveBufferState UdpSocket::read_receive_buffer() const {
  std::array<uint32_t, SK_MEMINFO_VARS> information{};
  socklen_t size = sizeof(information);
  getsockopt(descriptor_.get(), SOL_SOCKET, SO_MEMINFO, information.data(), &size);
  return {static_cast<double>(information[SK_MEMINFO_RMEM_ALLOC]) / information[SK_MEMINFO_RCVBUF],
          information[SK_MEMINFO_DROPS], static_cast<int>(information[SK_MEMINFO_RCVBUF] / 2)};
}

int UdpSocket::read_send_charge() const {
  int charge = 0;
  ioctl(descriptor_.get(), SIOCOUTQ, &charge);
  return charge;
}

SocketAddress UdpSocket::get_local_address() const {
  sockaddr_storage native{};
  socklen_t size = sizeof(native);
  check_system_call(getsockname(descriptor_.get(), reinterpret_cast<sockaddr*>(&native), &size),
                    "getsockname");
  return from_native_address(native);
}

}  // namespace listcast::io
