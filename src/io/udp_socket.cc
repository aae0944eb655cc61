#include "io/udp_socket.h"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/udp.h>

#include <memory>

namespace listcast::io {
namespace {

constexpr size_t kMaxReceivedBatchSize = 65536;
// Keeps the buffers' first lines out of the same cache sets.
constexpr size_t kReceiveBufferStride = kMaxReceivedBatchSize + 1536;

// One thread's recvmmsg arguments. Pages of `data` that no batch has reached stay unmapped.
struct ReceiveBuffers {
  struct Slot {
    sockaddr_storage source;
    iovec vector;
    alignas(
        cmsghdr) std::array<char, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> control;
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

UdpSocket::UdpSocket(const SocketAddress& address, const UdpSocketOptions& options)
    : family_(address.is_ipv4() ? AF_INET : AF_INET6),
      descriptor_(check_system_call(socket(family_, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                    "create UDP socket for " + address.to_string())) {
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
  sockaddr_storage native;
  const socklen_t size = to_native_address(address, family_, native);
  check_system_call(bind(descriptor, reinterpret_cast<sockaddr*>(&native), size),
                    "bind UDP address " + address.to_string());
}

void UdpSocket::send_datagram_batch(const SocketAddress& destination, ByteView batch,
                                    size_t datagram_size) {
  const size_t datagram_count = (batch.size() + datagram_size - 1) / datagram_size;
  const int error = send_message(destination, batch, datagram_size);
  if (error == 0) {
    statistics_.sent_datagram_count += datagram_count;
  } else if (datagram_count > 1 && (error == EIO || error == EINVAL || error == EMSGSIZE)) {
    // Whether segmentation works depends on the route's device, so it is tried again next time.
    ++statistics_.segmentation_fallback_count;
    split_datagram_batch(batch, datagram_size,
                         [&](ByteView datagram) { send_datagram(destination, datagram); });
  } else if (error == EMSGSIZE) {
    ++statistics_.oversized_datagram_count;
  } else {
    statistics_.send_failure_count += datagram_count;
  }
}

int UdpSocket::send_message(const SocketAddress& destination, ByteView batch,
                            size_t datagram_size) {
  sockaddr_storage native;
  iovec vector{const_cast<uint8_t*>(batch.data()), batch.size()};
  msghdr message{.msg_name = &native,
                 .msg_namelen = to_native_address(destination, family_, native),
                 .msg_iov = &vector,
                 .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(uint16_t))> control{};
  if (batch.size() > datagram_size) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(sizeof(uint16_t));
    header->cmsg_level = SOL_UDP;
    header->cmsg_type = UDP_SEGMENT;
    const auto segment_size = static_cast<uint16_t>(datagram_size);
    std::memcpy(CMSG_DATA(header), &segment_size, sizeof(segment_size));
  }
  ++statistics_.send_call_count;
  return sendmsg(descriptor_.get(), &message, 0) < 0 ? errno : 0;
}

std::span<const ReceivedBatch> UdpSocket::receive_batch() {
  thread_local const auto buffers = std::make_unique_for_overwrite<ReceiveBuffers>();
  const size_t count = std::max(
      0, recvmmsg(descriptor_.get(), buffers->messages.data(), kReceiveBatchSize, 0, nullptr));
  for (size_t index = 0; index < count; ++index) {
    const ReceivedBatch& batch = buffers->batches[index] = parse_message(buffers->messages[index]);
    statistics_.received_datagram_count +=
        (batch.bytes.size() + batch.datagram_size - 1) / batch.datagram_size;
    buffers->reset_slot(index);
  }
  return {buffers->batches.data(), count};
}

ReceiveBufferState UdpSocket::read_receive_buffer() const {
  std::array<uint32_t, SK_MEMINFO_VARS> information{};
  socklen_t size = sizeof(information);
  getsockopt(descriptor_.get(), SOL_SOCKET, SO_MEMINFO, information.data(), &size);
  return {static_cast<double>(information[SK_MEMINFO_RMEM_ALLOC]) / information[SK_MEMINFO_RCVBUF],
          information[SK_MEMINFO_DROPS]};
}

SocketAddress UdpSocket::get_local_address() const {
  sockaddr_storage native{};
  socklen_t size = sizeof(native);
  check_system_call(getsockname(descriptor_.get(), reinterpret_cast<sockaddr*>(&native), &size),
                    "getsockname");
  return from_native_address(native);
}

}  // namespace listcast::io
