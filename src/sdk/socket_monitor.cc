#include "sdk/socket_monitor.h"

#include <fmt/format.h>

namespace listcast::sdk {
namespace {

// A check costs a system call.
constexpr Duration kCheckInterval = 1s;

bool update_reported_count(uint64_t count, uint64_t& reported_count) {
  if (count <= 10 * reported_count) return false;
  reported_count = count;
  return true;
}

int read_buffer_size(const io::UdpSocket& socket, int option) {
  int size = 0;
  socklen_t option_size = sizeof(size);
  getsockopt(socket.get_descriptor(), SOL_SOCKET, option, &size, &option_size);
  // Linux reports twice the size that it has granted.
  return size / 2;
}

}  // namespace

std::optional<Diagnostic> SocketMonitor::check_socket(TimePoint now, const io::UdpSocket& socket) {
  if (now < check_time_) return std::nullopt;
  check_time_ = now + kCheckInterval;
  const int requested_size = io::UdpSocketOptions().buffer_size;
  if (update_reported_count(socket.read_receive_buffer().overflow_count,
                            reported_overflow_count_)) {
    return Diagnostic{
        DiagnosticKind::kReceiveBufferOverflow,
        fmt::format(
            "the kernel has dropped {} received datagrams; the socket's buffer has {} bytes. "
            "Keep callbacks short, and set net.core.rmem_max to at least {}",
            reported_overflow_count_, read_buffer_size(socket, SO_RCVBUF), requested_size)};
  }
  const io::UdpSocketStatistics& statistics = socket.get_statistics();
  const io::UdpSocketStatistics previous = std::exchange(previous_statistics_, statistics);
  if (update_reported_count(statistics.send_overflow_count, reported_send_overflow_count_)) {
    return Diagnostic{DiagnosticKind::kSendFailure,
                      fmt::format("the kernel has refused to send {} datagrams; the socket's "
                                  "buffer has {} bytes. Set net.core.wmem_max to at least {}",
                                  statistics.send_overflow_count,
                                  read_buffer_size(socket, SO_SNDBUF), requested_size)};
  }
  // Single destinations, such as another member's address, may be unreachable on a healthy host.
  if (statistics.sent_datagram_count == previous.sent_datagram_count &&
      statistics.send_failure_count > previous.send_failure_count &&
      update_reported_count(statistics.send_failure_count, reported_send_failure_count_)) {
    return Diagnostic{
        DiagnosticKind::kSendFailure,
        fmt::format(
            "the kernel refuses every datagram, {} so far. Check the routes and the firewall",
            statistics.send_failure_count)};
  }
  return std::nullopt;
}

}  // namespace listcast::sdk
