#include "lab/network/socket_group.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

namespace listcast::lab {
namespace {

// A gateway's NAT does so for each new peer. Only a sanitizer reliably sees a moved socket.
TEST(SocketGroupTest, HandlerMayOpenSockets) {
  const SocketAddress loopback = SocketAddress::from_ipv4(INADDR_LOOPBACK, 0);
  SocketGroup group(/*uses_gro=*/false);
  const OpenSocket socket = group.open_socket(loopback, /*tag=*/7);
  const sockaddr_in address{AF_INET, htons(socket.port), {htonl(INADDR_LOOPBACK)}};
  for (int i = 0; i < 2; ++i) {
    ASSERT_EQ(sendto(socket.descriptor, "x", 1, 0, reinterpret_cast<const sockaddr*>(&address),
                     sizeof(address)),
              1);
  }
  std::vector<uint32_t> tags;
  while (tags.size() < 2) {
    group.poll_sockets([&](const ReceivedDatagram& datagram) {
      tags.push_back(datagram.socket_tag);
      for (int i = 0; i < 8; ++i) group.open_socket(loopback, /*tag=*/0);
    });
  }
  EXPECT_EQ(tags, std::vector<uint32_t>(2, 7));
}

}  // namespace
}  // namespace listcast::lab
