#include <netinet/in.h>

#include "cluster/generate.h"
#include "gateway/media_thread.h"
#include "tests/support/private_network.h"

namespace listcast::gateway {
namespace {

using MediaThreadDropsTest = testing::PrivateNetworkTest;

TEST_F(MediaThreadDropsTest, CountsOverflowsButNotWrongChecksums) {
  const SocketAddress address = SocketAddress::from_ipv4(INADDR_LOOPBACK, 1000);
  SeededRandom random(1);
  const auto config = std::make_shared<GatewayConfig>();
  config->topology = std::make_shared<topology::Topology>(
      cluster::generate_cluster({.sites = {{"a", "", 1, 1}}},
                                cluster::make_host_per_node_allocator(0x0a000001), random)
          .config);
  config->node.media_address.advertised = address;
  MediaThread thread({config});

  // The kernel checks a datagram this short on its arrival, and a longer one when it is read.
  const io::FileDescriptor raw_socket(socket(AF_INET, SOCK_RAW, IPPROTO_UDP));
  sockaddr_storage destination;
  const socklen_t destination_size = io::to_native_address(address, AF_INET, destination);
  for (const uint16_t size : {20, 200}) {
    Bytes datagram(size);
    ByteWriter(datagram).write(std::array{htons(9), htons(address.port), htons(size), htons(1)});
    ASSERT_EQ(sendto(raw_socket.get(), datagram.data(), size, 0,
                     reinterpret_cast<sockaddr*>(&destination), destination_size),
              size);
  }
  thread.run_round({});
  EXPECT_EQ(thread.read_status().socket_overflow_count, 0);

  io::UdpSocket sender(address.with_port(0));
  for (int index = 0; index < 200; ++index) sender.send_datagram(address, Bytes(60'000));
  thread.run_round({});
  EXPECT_GT(thread.read_status().socket_overflow_count, 0);
}

}  // namespace
}  // namespace listcast::gateway
