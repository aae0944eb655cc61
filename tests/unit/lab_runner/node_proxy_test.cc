#include "lab/network/node_proxy.h"

#include <gtest/gtest.h>

#include "io/clock.h"
#include "io/udp_socket.h"
#include "lab/layout/loopback_block.h"
#include "lab/network/system_platform.h"
#include "reference_scenario.h"

namespace listcast::lab {
namespace {

// Only bounds a failing test.
constexpr Duration kReceiveTimeout = 10s;

TEST(NodeProxyTest, DelaysABatchAndForwardsItFromTheAdvertisedAddress) {
  const LoopbackBlock block;
  const ClusterLayout layout =
      create_cluster_layout(load_reference_scenario(), {}, block.get_first_address(), 1);
  const NodeLayout& source = layout.nodes[0];
  const NodeLayout& destination = layout.nodes[4];
  SystemPlatform platform;
  NodeProxy proxy(platform, layout, 2, 1);
  io::UdpSocket sender(source.peer_listen_address);
  io::UdpSocket receiver(destination.peer_listen_address);

  Bytes batch(100 * 10 + 30);
  std::iota(batch.begin(), batch.end(), 0);
  const TimePoint send_time = io::read_clock();
  sender.send_datagram_batch(destination.peer_advertised_address, batch, 100);
  Bytes received;
  size_t datagram_count = 0;
  while (received.size() < batch.size() && io::read_clock() < send_time + kReceiveTimeout) {
    for (const ReceivedBatch& datagram : receiver.receive_batch()) {
      EXPECT_GE(io::read_clock() - send_time, 46ms);
      EXPECT_EQ(datagram.source, source.peer_advertised_address);
      received.insert(received.end(), datagram.bytes.begin(), datagram.bytes.end());
      ++datagram_count;
    }
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(received, batch);
  EXPECT_EQ(datagram_count, 11);
  EXPECT_EQ(proxy.get_counters(0, 4).packet_count.get_value(), 11);
  EXPECT_EQ(proxy.get_counters(4, 0).packet_count.get_value(), 0);
}

TEST(LoopbackBlockTest, ConcurrentRunsGetDifferentBlocks) {
  const LoopbackBlock first;
  const LoopbackBlock second;
  EXPECT_NE(first.get_first_address(), second.get_first_address());
}

TEST(EmulatorStatisticsTest, ReportsTheLatenessQuantile) {
  EmulatorStatistics statistics;
  for (int i = 0; i < 98; ++i) statistics.record_lateness(90us);
  for (int i = 0; i < 2; ++i) statistics.record_lateness(3010us);
  EXPECT_EQ(statistics.get_lateness(0.5), 100us);
  EXPECT_EQ(statistics.get_lateness(0.99), 3020us);
}

}  // namespace
}  // namespace listcast::lab
