#include "io/port_steering.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <deque>

namespace listcast::io {
namespace {

const SocketAddress kLoopback = SocketAddress::from_ipv4(0x7f000001, 0);

TEST(PortSteeringTest, DeliversEveryByteValueToItsSocket) {
  std::deque<UdpSocket> sockets;
  const SocketAddress address =
      sockets.emplace_back(kLoopback, UdpSocketOptions{.sharing = PortSharing::kFirst})
          .get_local_address();
  while (sockets.size() < 3) {
    sockets.emplace_back(address, UdpSocketOptions{.sharing = PortSharing::kAdditional});
  }
  SteeringTable table{};
  for (size_t value = 0; value < table.size(); ++value) table[value] = value % sockets.size();
  ASSERT_TRUE(steer_by_payload_byte(sockets[0], 1, table));

  UdpSocket sender(kLoopback);
  for (size_t value = 0; value < table.size(); ++value) {
    sender.send_datagram(address, Bytes{0, static_cast<uint8_t>(value)});
    UdpSocket& socket = sockets[table[value]];
    pollfd descriptor{socket.get_descriptor(), POLLIN};
    ASSERT_EQ(poll(&descriptor, 1, 10'000), 1) << value;
    EXPECT_EQ(socket.receive_batch().size(), 1);
  }
}

TEST(PortSteeringTest, SecondNodeCannotBindASharedPort) {
  const UdpSocket first(kLoopback, {.sharing = PortSharing::kFirst});
  EXPECT_THROW(UdpSocket(first.get_local_address(), {.sharing = PortSharing::kFirst}),
               std::system_error);
}

}  // namespace
}  // namespace listcast::io
