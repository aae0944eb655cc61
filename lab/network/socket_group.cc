#include "lab/network/socket_group.h"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include "base/datagram_sink.h"
#include "io/clock.h"
#include "io/udp_socket.h"

namespace listcast::lab {
namespace {

constexpr size_t kBatchSize = 64;
// Bounds the time spent on one socket, so that a flood does not stall the delay line.
constexpr size_t kMaxBatchCount = 8;
// Up to this many sockets are read in turn. More need epoll, whose callback costs the sender time.
constexpr size_t kMaxDirectlyPolledCount = 24;
constexpr int kSocketBufferSize = 16 * 1024 * 1024;
constexpr size_t kTrainBufferSize = 65536;
constexpr size_t kDatagramBufferSize = 2048;

void enable_option(int descriptor, int level, int option) {
  const int value = 1;
  io::check_system_call(setsockopt(descriptor, level, option, &value, sizeof(value)),
                        "setsockopt " + std::to_string(option));
}

// Without CAP_NET_ADMIN the kernel limits the size to net.core.rmem_max or wmem_max.
void set_buffer_size(int descriptor, int privileged_option, int option) {
  if (setsockopt(descriptor, SOL_SOCKET, privileged_option, &kSocketBufferSize, sizeof(int)) < 0) {
    setsockopt(descriptor, SOL_SOCKET, option, &kSocketBufferSize, sizeof(int));
  }
}

template <typename Value>
Value read_control_value(const cmsghdr* control) {
  Value value;
  std::memcpy(&value, CMSG_DATA(control), sizeof(value));
  return value;
}

}  // namespace

struct SocketGroup::ReceiveBuffers {
  explicit ReceiveBuffers(size_t buffer_size) : storage(kBatchSize * buffer_size) {
    for (size_t i = 0; i < kBatchSize; ++i) {
      vectors[i] = {&storage[i * buffer_size], buffer_size};
      reset_message(i);
    }
  }

  void reset_message(size_t index) {
    messages[index].msg_hdr = {&sources[index],
                               sizeof(sockaddr_in),
                               &vectors[index],
                               1,
                               controls[index],
                               sizeof(controls[index]),
                               0};
  }

  Bytes storage;
  mmsghdr messages[kBatchSize];
  iovec vectors[kBatchSize];
  sockaddr_in sources[kBatchSize];
  alignas(cmsghdr) uint8_t controls[kBatchSize][96];
};

SocketGroup::SocketGroup(bool uses_gro)
    : uses_gro_(uses_gro),
      epoll_(io::check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      buffers_(
          std::make_unique<ReceiveBuffers>(uses_gro ? kTrainBufferSize : kDatagramBufferSize)) {}

SocketGroup::~SocketGroup() = default;

OpenSocket SocketGroup::open_socket(const SocketAddress& address, uint32_t tag) {
  const int descriptor = io::check_system_call(
      socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "create a UDP socket");
  io::FileDescriptor owner(descriptor);
  enable_option(descriptor, IPPROTO_IP, IP_PKTINFO);
  enable_option(descriptor, SOL_SOCKET, SO_TIMESTAMPNS);
  if (uses_gro_) enable_option(descriptor, IPPROTO_UDP, UDP_GRO);
  set_buffer_size(descriptor, SO_RCVBUFFORCE, SO_RCVBUF);
  set_buffer_size(descriptor, SO_SNDBUFFORCE, SO_SNDBUF);
  if (address.get_ipv4() == INADDR_ANY) {
    io::check_system_call(setsockopt(descriptor, SOL_SOCKET, SO_BINDTODEVICE, "lo", 2),
                          "bind to the loopback interface");
  }
  sockaddr_storage native;
  socklen_t length = io::to_native_address(address, AF_INET, native);
  auto* generic = reinterpret_cast<sockaddr*>(&native);
  io::check_system_call(bind(descriptor, generic, length), "bind " + address.to_string());
  io::check_system_call(getsockname(descriptor, generic, &length), "getsockname");
  sockets_.push_back({std::move(owner), io::from_native_address(native).port, tag});

  for (; sockets_.size() > kMaxDirectlyPolledCount && registered_count_ < sockets_.size();
       ++registered_count_) {
    epoll_event event{EPOLLIN, {.u64 = registered_count_}};
    io::check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD,
                                    sockets_[registered_count_].descriptor.get(), &event),
                          "epoll_ctl");
  }
  return {descriptor, sockets_.back().port};
}

bool SocketGroup::poll_sockets(const Handler& handle_datagram) {
  bool is_drained = true;
  if (registered_count_ == 0) {
    for (const Socket& socket : sockets_) is_drained &= read_socket(socket, handle_datagram);
    return is_drained;
  }
  std::array<epoll_event, 256> events;
  const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  for (int i = 0; i < event_count; ++i) {
    is_drained &= read_socket(sockets_[events[i].data.u64], handle_datagram);
  }
  return is_drained && event_count < static_cast<int>(events.size());
}

bool SocketGroup::read_socket(const Socket& socket, const Handler& handle_datagram) {
  for (size_t batch = 0; batch < kMaxBatchCount; ++batch) {
    const int count = recvmmsg(socket.descriptor.get(), buffers_->messages, kBatchSize, 0, nullptr);
    if (count <= 0) return true;
    // Kernel timestamps are on the wall clock. Only their age is used. The order of the two reads
    // makes a preemption between them shift an arrival later, never earlier.
    const Duration wall_time = io::read_wall_clock().time_since_epoch();
    const TimePoint now = io::read_clock();
    for (int i = 0; i < count; ++i) {
      msghdr& header = buffers_->messages[i].msg_hdr;
      const sockaddr_in& source = buffers_->sources[i];
      const ByteView train(static_cast<uint8_t*>(header.msg_iov->iov_base),
                           buffers_->messages[i].msg_len);
      size_t datagram_size = train.size();
      ReceivedDatagram datagram{
          .socket_tag = socket.tag,
          .source = SocketAddress::from_ipv4(ntohl(source.sin_addr.s_addr), ntohs(source.sin_port)),
          .arrival_time = now};
      for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
           control = CMSG_NXTHDR(&header, control)) {
        if (control->cmsg_level == IPPROTO_IP) {
          datagram.destination = SocketAddress::from_ipv4(
              ntohl(read_control_value<in_pktinfo>(control).ipi_addr.s_addr), socket.port);
        } else if (control->cmsg_level == IPPROTO_UDP) {
          datagram_size = read_control_value<int>(control);
        } else {
          const auto [seconds, nanoseconds] = read_control_value<timespec>(control);
          const Duration age = wall_time - std::chrono::seconds(seconds) - Duration(nanoseconds);
          datagram.arrival_time -= std::max(age, 0ns);
        }
      }
      split_train(train, datagram_size, [&](ByteView bytes) {
        datagram.bytes = bytes;
        handle_datagram(datagram);
      });
      buffers_->reset_message(i);
    }
    if (count < static_cast<int>(kBatchSize)) return true;
  }
  return false;
}

uint64_t SocketGroup::read_overflow_count() const {
  uint64_t overflow_count = 0;
  for (const Socket& socket : sockets_) {
    std::array<uint32_t, SK_MEMINFO_VARS> values{};
    socklen_t length = sizeof(values);
    io::check_system_call(
        getsockopt(socket.descriptor.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &length),
        "getsockopt SO_MEMINFO");
    overflow_count += values[SK_MEMINFO_DROPS];
  }
  return overflow_count;
}

}  // namespace listcast::lab
