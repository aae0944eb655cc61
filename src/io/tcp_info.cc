#include "io/tcp_info.h"

// The tcp_info of <netinet/tcp.h> lacks the field, and the two headers conflict.
#include <linux/tcp.h>
#include <netinet/in.h>

namespace listcast::io {
namespace {

tcp_info read_tcp_info(int descriptor) {
  tcp_info information{};
  socklen_t size = sizeof(information);
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &information, &size);
  return information;
}

}  // namespace

std::chrono::milliseconds read_input_age(int descriptor) {
  return std::chrono::milliseconds(read_tcp_info(descriptor).tcpi_last_data_recv);
}

uint64_t read_received_size(int descriptor) {
  return read_tcp_info(descriptor).tcpi_bytes_received;
}

std::chrono::microseconds read_min_round_trip_time(int descriptor) {
  const uint32_t microseconds = read_tcp_info(descriptor).tcpi_min_rtt;
  return std::chrono::microseconds(microseconds == UINT32_MAX ? 0 : microseconds);
}

}  // namespace listcast::io
