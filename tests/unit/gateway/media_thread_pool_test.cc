#include "gateway/media_thread_pool.h"

#include <netinet/in.h>

#include "cluster/generate.h"
#include "gateway/signaling_dispatcher.h"
#include "tests/support/private_network.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace listcast::gateway {
namespace {

using MediaThreadPoolTest = testing::PrivateNetworkTest;

std::shared_ptr<GatewayConfig> create_config(const SocketAddress& address) {
  SeededRandom random(1);
  auto config = std::make_shared<GatewayConfig>();
  config->topology = std::make_shared<topology::Topology>(
      cluster::generate_cluster({.sites = {{"a", "", 1, 1}}},
                                cluster::make_host_per_node_allocator(0x0a000001), random)
          .config);
  config->node.media_address.advertised = address;
  return config;
}

TEST_F(MediaThreadPoolTest, BoundsTheMessagesThatWaitForABusyThread) {
  auto config = create_config(SocketAddress::from_ipv4(INADDR_LOOPBACK, 1000));
  MediaThreadPool pool({config}, 1);
  SignalingDispatcher dispatcher(pool, [&] { return config; });
  const http::WebSocketCallbacks callbacks =
      dispatcher.accept_json_websocket(std::make_shared<testing::MemoryWebSocket>());
  const auto send_messages = [&](int count) {
    for (; count > 0; --count) callbacks.handle_message(std::string(100'000, ' '));
  };
  for (int round = 0; round < 10; ++round)
    pool.visit_threads([&](MediaThread&) { EXPECT_NO_THROW(send_messages(10)); });
  pool.visit_threads([&](MediaThread&) { EXPECT_THROW(send_messages(100), std::length_error); });
}

TEST_F(MediaThreadPoolTest, RoundsContinueDuringABurstOfMessages) {
  constexpr size_t kTaskCount = 50;
  MediaThreadPool pool({create_config(SocketAddress::from_ipv4(INADDR_LOOPBACK, 1000))}, 1);
  std::vector<size_t> indexes;
  size_t first_round_count = 0;
  pool.visit_threads([&](MediaThread& thread) {
    for (size_t index = 0; index < kTaskCount; ++index) {
      thread.post_task([&, index](GatewayCore&) {
        if (index == 0) thread.get_loop().post([&] { first_round_count = indexes.size(); });
        std::this_thread::sleep_for(5ms);
        indexes.push_back(index);
      });
    }
  });
  pool.visit_threads([](MediaThread&) {});
  EXPECT_EQ(indexes.size(), kTaskCount);
  EXPECT_TRUE(std::ranges::is_sorted(indexes));
  pool.visit_threads([](MediaThread&) {});
  EXPECT_LT(first_round_count, kTaskCount);
}

TEST_F(MediaThreadPoolTest, CountsOverflowsButNotWrongChecksums) {
  const SocketAddress address = SocketAddress::from_ipv4(INADDR_LOOPBACK, 1000);
  const MediaThreadPool pool({create_config(address)}, 1);
  // Runs `send_datagrams` while the thread does not read.
  const auto count_overflows = [&](const std::function<void()>& send_datagrams) {
    pool.visit_threads([&](MediaThread&) { send_datagrams(); });
    // The first call can still precede the read in its round.
    pool.visit_threads([](MediaThread&) {});
    pool.visit_threads(&MediaThread::update_status);
    return pool.get_status().socket_overflow_count;
  };

  // The kernel checks a datagram this short on its arrival, and a longer one when it is read.
  const io::FileDescriptor raw_socket(socket(AF_INET, SOCK_RAW, IPPROTO_UDP));
  sockaddr_storage destination;
  const socklen_t destination_size = io::to_native_address(address, AF_INET, destination);
  const auto send_corrupt_datagrams = [&] {
    for (const uint16_t size : {20, 200}) {
      Bytes datagram(size);
      ByteWriter(datagram).write(std::array{htons(9), htons(address.port), htons(size), htons(1)});
      ASSERT_EQ(sendto(raw_socket.get(), datagram.data(), size, 0,
                       reinterpret_cast<sockaddr*>(&destination), destination_size),
                size);
    }
  };
  EXPECT_EQ(count_overflows(send_corrupt_datagrams), 0);

  io::UdpSocket sender(address.with_port(0));
  const auto fill_buffer = [&] {
    for (int index = 0; index < 800; ++index) sender.send_datagram(address, Bytes(60'000));
  };
  EXPECT_GT(count_overflows(fill_buffer), 0);
}

TEST(CallPlacementTest, KeepsACallOnOneThreadUntilItsLastSessionEnds) {
  CallPlacement placement(2);
  EXPECT_EQ(placement.add_session(1, "first"), 0);
  EXPECT_EQ(placement.add_session(2, "second"), 1);
  placement.set_load(0, 0.9, /*admits_joins=*/false);
  EXPECT_EQ(placement.add_session(3, "first"), 0);
  placement.remove_session(1);
  EXPECT_EQ(placement.add_session(4, "first"), 0);
  for (const uint64_t id : {3, 4, 99}) placement.remove_session(id);
  EXPECT_EQ(placement.add_session(5, "first"), 1);
}

TEST(CallPlacementTest, SpreadsABurstOfCallsAndAvoidsBusyThreads) {
  CallPlacement placement(4);
  placement.set_load(2, 0.7, /*admits_joins=*/true);
  placement.set_load(3, 0, /*admits_joins=*/false);
  std::array<size_t, 4> call_counts{};
  for (uint64_t id = 0; id < 20; ++id) ++call_counts[placement.add_session(id, std::to_string(id))];
  EXPECT_EQ(call_counts, (std::array<size_t, 4>{10, 10, 0, 0}));
}

TEST(RouteTableTest, ARouteHasOneThreadAndCachesFollowItsChange) {
  RouteTable table;
  RouteTable::Cache cache(table);
  const SocketAddress source = SocketAddress::from_ipv4(1, 2);
  EXPECT_EQ(cache.find_thread(source), std::nullopt);
  EXPECT_TRUE(table.add_route(source, 3));
  EXPECT_FALSE(table.add_route(source, 4));
  EXPECT_EQ(cache.find_thread(source), 3);
  table.remove_route(source);
  EXPECT_TRUE(table.add_route(source, 4));
  EXPECT_EQ(cache.find_thread(source), 4);
}

}  // namespace
}  // namespace listcast::gateway
