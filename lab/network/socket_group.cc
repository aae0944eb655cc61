#include "lab/network/socket_group.h"

#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include "base/datagram_sink.h"
#include "io/clock.h"
#include "lab/network/batch_sender.h"

namespace listcast::lab {
namespace {

constexpr size_t kBatchSize = 64;
// Bounds the time spent on one socket, so that a flood does not stall the delay line.
constexpr size_t kMaxBatchCount = 8;
// Up to this many sockets are read in turn. More need epoll, whose callback costs the sender time.
constexpr size_t kMaxDirectlyPolledCount = 24;
constexpr int kSocketBufferSize = 16 * 1024 * 1024;
constexpr size_t kBatchBufferSize = 65536;
constexpr size_t kDatagramBufferSize = 2048;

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
          std::make_unique<ReceiveBuffers>(uses_gro ? kBatchBufferSize : kDatagramBufferSize)) {}

SocketGroup::~SocketGroup() = default;

OpenSocket SocketGroup::open_socket(const SocketAddress& address, uint32_t tag) {
  auto socket = std::make_unique<io::UdpSocket>(
      address, io::UdpSocketOptions{.buffer_size = kSocketBufferSize,
                                    .receives_batches = uses_gro_,
                                    .records_arrival_time = true});
  const int descriptor = socket->get_descriptor();
  const int enabled = 1;
  io::check_system_call(setsockopt(descriptor, IPPROTO_IP, IP_PKTINFO, &enabled, sizeof(enabled)),
                        "IP_PKTINFO");
  if (address.get_ipv4() == INADDR_ANY) {
    io::check_system_call(setsockopt(descriptor, SOL_SOCKET, SO_BINDTODEVICE, "lo", 2),
                          "bind to the loopback interface");
  }
  const uint16_t port = socket->get_local_address().port;
  sockets_.push_back({std::move(socket), descriptor, port, tag});

  for (; sockets_.size() > kMaxDirectlyPolledCount && registered_count_ < sockets_.size();
       ++registered_count_) {
    epoll_event event{EPOLLIN, {.u64 = registered_count_}};
    io::check_system_call(
        epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, sockets_[registered_count_].descriptor, &event),
        "epoll_ctl");
  }
  return {descriptor, sockets_.back().port};
}

bool SocketGroup::poll_sockets(const Handler& handle_datagram) {
  bool is_drained = true;
  if (registered_count_ == 0) {
    for (size_t i = 0, count = sockets_.size(); i < count; ++i)
      is_drained &= read_socket(sockets_[i], handle_datagram);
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
  for (size_t read_count = 0; read_count < kMaxBatchCount; ++read_count) {
    const int count = recvmmsg(socket.descriptor, buffers_->messages, kBatchSize, 0, nullptr);
    if (count <= 0) return true;
    // Kernel timestamps are on the wall clock. Only their age is used. The order of the two reads
    // makes a preemption between them shift an arrival later, never earlier.
    const Duration wall_time = io::read_wall_clock().time_since_epoch();
    const TimePoint now = io::read_clock();
    for (int i = 0; i < count; ++i) {
      msghdr& header = buffers_->messages[i].msg_hdr;
      const sockaddr_in& source = buffers_->sources[i];
      const ByteView batch(static_cast<uint8_t*>(header.msg_iov->iov_base),
                           buffers_->messages[i].msg_len);
      size_t datagram_size = batch.size();
      ReceivedDatagram datagram{
          .socket_tag = socket.tag,
          .source = SocketAddress::from_ipv4(ntohl(source.sin_addr.s_addr), ntohs(source.sin_port)),
          .arrival_time = now};
      for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
           control = CMSG_NXTHDR(&header, control)) {
        if (control->cmsg_level == IPPROTO_IP) {
          datagram.destination = SocketAddress::from_ipv4(
              ntohl(io::read_control_value<in_pktinfo>(*control).ipi_addr.s_addr), socket.port);
        } else if (control->cmsg_level == IPPROTO_UDP) {
          datagram_size = io::read_control_value<int>(*control);
        } else {
          const auto [seconds, nanoseconds] = io::read_control_value<timespec>(*control);
          const Duration age = wall_time - std::chrono::seconds(seconds) - Duration(nanoseconds);
          datagram.arrival_time -= std::max(age, 0ns);
        }
      }
      split_datagram_batch(batch, datagram_size, [&](ByteView bytes) {
        datagram.bytes = bytes;
        handle_datagram(datagram);
      });
      buffers_->reset_message(i);
    }
    if (count < static_cast<int>(kBatchSize)) return true;
  }
  return false;
}

void SocketGroup::send_datagrams(std::span<Datagram* const> datagrams,
                                 EmulatorStatistics& statistics) {
  send_as_batches(datagrams, statistics);
}

uint64_t SocketGroup::read_overflow_count() const {
  uint64_t overflow_count = 0;
  for (const Socket& socket : sockets_) {
    overflow_count += socket.owner->read_receive_buffer().overflow_count;
  }
  return overflow_count;
}

}  // namespace listcast::lab
