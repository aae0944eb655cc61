#include "io/source_steering.h"

#include <poll.h>

#include <deque>

#include "tests/support/private_network.h"

namespace listcast::io {
namespace {

class SourceSteeringTest : public testing::PrivateNetworkTest {
 protected:
  // Both are hosts of this machine.
  static void expect_steering(const char* listen_host, const char* source_host) {
    const SocketAddress address = SocketAddress::parse_host(listen_host, 1000).value();
    std::deque<UdpSocket> sockets;
    std::vector<const UdpSocket*> pointers;
    for (const PortSharing sharing :
         {PortSharing::kFirst, PortSharing::kAdditional, PortSharing::kAdditional}) {
      pointers.push_back(&sockets.emplace_back(address, UdpSocketOptions{.sharing = sharing}));
    }
    const SourceSteering steering(pointers, /*max_route_count=*/1);
    for (uint16_t port = 2000; port < 2030; ++port) {
      const SocketAddress source = SocketAddress::parse_host(source_host, port).value();
      UdpSocket& socket = sockets[port % sockets.size()];
      ASSERT_TRUE(steering.add_route(source, port % sockets.size()));
      UdpSocket(source).send_datagram(source.with_port(address.port), Bytes(1));
      pollfd descriptor{socket.get_descriptor(), POLLIN};
      ASSERT_EQ(poll(&descriptor, 1, 10'000), 1) << port;
      EXPECT_EQ(socket.receive_batch().size(), 1);
      steering.remove_route(source);
    }
  }
};

TEST_F(SourceSteeringTest, DeliversIpv4BySource) {
  expect_steering("127.0.0.1", "127.0.0.1");
}

TEST_F(SourceSteeringTest, DeliversBothFamiliesToADualStackPort) {
  if (get_wildcard_address().is_ipv4()) GTEST_SKIP() << "the kernel has no IPv6";
  expect_steering("::", "10.0.0.1");
  expect_steering("::", "::1");
}

}  // namespace
}  // namespace listcast::io
