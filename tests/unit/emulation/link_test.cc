#include "emulation/link.h"

#include <gtest/gtest.h>

#include <map>

#include "tests/support/memory_network.h"

namespace listcast::emulation {
namespace {

constexpr TimePoint kStart{1h};
// 1,000 bytes with headers, which take 1 ms at 8 Mbps.
constexpr size_t kSize = 1000 - kIpAndUdpHeaderSize;

std::optional<TimePoint> send_packet(Link& link, TimePoint now, size_t size = kSize) {
  std::optional<TimePoint> result = kNever;
  link.send_packet(now, {.bytes = Bytes(size)},
                   [&](const Packet&, std::optional<TimePoint> time) { result = time; });
  return result;
}

TEST(LossModelTest, MatchesTheRateAndTheMeanBurstLength) {
  for (const auto& [percent, burst] : {std::pair(2.0, 4.0), {30.0, 2.0}, {5.0, 10.0}}) {
    LossModel model(percent, burst);
    FastRandom random(1, 0);
    double lost_count = 0;
    double burst_count = 0;
    bool was_lost = false;
    for (int i = 0; i < 1'000'000; ++i) {
      const bool is_lost = model.draw_loss(random);
      lost_count += is_lost;
      burst_count += is_lost && !was_lost;
      was_lost = is_lost;
    }
    EXPECT_NEAR(lost_count / 10'000, percent, percent * 0.05);
    EXPECT_NEAR(lost_count / burst_count, burst, burst * 0.05);
  }
}

TEST(LinkTest, FifoQueueSendsAtTheRateAndDropsTheTail) {
  Link link({.bits_per_second = 8e6, .queue_limit = 10ms, .delay = 5ms, .mtu_bytes = 1000}, 1);
  for (int i = 0; i <= 10; ++i) EXPECT_EQ(send_packet(link, kStart), kStart + 5ms + i * 1ms);
  EXPECT_FALSE(send_packet(link, kStart));
  EXPECT_EQ(link.get_queue_delay(kStart), 10ms);
  EXPECT_EQ(send_packet(link, kStart + 1ms), kStart + 16ms);
}

TEST(LinkTest, PolicerPassesOneBurstAndNeverQueues) {
  Link link({.bits_per_second = 8e6, .burst_bytes = 4000, .queue = QueueDiscipline::kPolicer}, 1);
  for (const TimePoint time : {kStart, kStart + 1s}) {
    for (int i = 0; i < 4; ++i) EXPECT_EQ(send_packet(link, time), time);
    EXPECT_FALSE(send_packet(link, time + 999us));
    EXPECT_EQ(send_packet(link, time + 1ms), time + 1ms);
  }
}

TEST(LinkTest, RateChangeKeepsTheTokenBalance) {
  Link link({.bits_per_second = 8e6, .burst_bytes = 2000}, 1);
  for (int i = 0; i < 2; ++i) EXPECT_EQ(send_packet(link, kStart), kStart);
  link.set_rate(kStart, 0.8e6);
  EXPECT_EQ(send_packet(link, kStart), kStart + 10ms);
  link.set_rate(kStart, 8e6);
  EXPECT_EQ(send_packet(link, kStart), kStart + 11ms);
}

TEST(LinkTest, FairQueueSharesBytesAndDoesNotDelayASparseFlow) {
  Link link({.bits_per_second = 8e6, .queue = QueueDiscipline::kFair}, 1);
  std::map<uint16_t, double> delivered_sizes;
  std::map<uint16_t, Duration> max_delays;
  const auto record_arrival = [&](const Packet& packet, std::optional<TimePoint> time) {
    if (!time) return;
    const uint16_t port = packet.destination.port;
    delivered_sizes[port] += packet.get_wire_size();
    max_delays[port] = std::max<Duration>(max_delays[port], *time - kStart - packet.tag * 1ms);
  };
  for (uint64_t i = 0; i < 5000; ++i) {
    for (const auto& [port, size] : {std::pair(1, 1400), {2, 700}, {3, 100}}) {
      if (port == 3 && i % 20 != 0) continue;
      link.send_packet(
          kStart + i * 1ms,
          {{}, SocketAddress::from_ipv4(1, port), Bytes(size - kIpAndUdpHeaderSize), i},
          record_arrival);
    }
  }
  EXPECT_NEAR(delivered_sizes[1], 2'487'500, 5000);
  EXPECT_NEAR(delivered_sizes[2], 2'487'500, 5000);
  EXPECT_EQ(delivered_sizes[3], 25'000);
  // Half of the shared limit, served at half of the rate.
  EXPECT_NEAR(to_milliseconds(max_delays[2]), 200, 10);
  EXPECT_LT(max_delays[3], 2ms);
}

TEST(LinkTest, CountsHeadersAgainstTheMtu) {
  Link link({.mtu_bytes = 1000}, 1);
  EXPECT_EQ(send_packet(link, kStart), kStart);
  EXPECT_FALSE(send_packet(link, kStart, kSize + 1));
}

TEST(LinkTest, JitterKeepsOrderAndReorderingDoesNot) {
  for (const double reorder_percent : {0.0, 5.0}) {
    Link link({.jitter = 3ms, .reorder_percent = reorder_percent}, 1);
    int overtaken_count = 0;
    TimePoint previous_time;
    for (int i = 0; i < 10'000; ++i) {
      const TimePoint arrival_time = send_packet(link, kStart + i * 1ms).value_or(kNever);
      ASSERT_LT(arrival_time, kStart + i * 1ms + (reorder_percent > 0 ? 13ms : 3ms));
      overtaken_count += arrival_time < previous_time;
      previous_time = arrival_time;
    }
    EXPECT_NEAR(overtaken_count, reorder_percent * 100, reorder_percent * 20);
  }
}

TEST(MemoryNetworkTest, DatagramsCrossTheUplinkAndTheDownlink) {
  listcast::testing::MemoryNetwork network;
  auto& sender = network.bind(1);
  auto& receiver = network.bind(2);
  sender.uplink =
      Link({.bits_per_second = 8e6, .queue = QueueDiscipline::kFair, .mtu_bytes = 1000}, 1);
  receiver.downlink = Link({.delay = 5ms}, 1);
  const TimePoint start_time = network.now;
  std::vector<Duration> delays;
  receiver.handle_datagram = [&](auto&&...) { delays.push_back(network.now - start_time); };
  for (int i = 0; i < 3; ++i) sender.send_datagram(receiver.address, Bytes(kSize));
  network.run_for(1s);
  EXPECT_EQ(delays, (std::vector<Duration>{15ms, 16ms, 17ms}));
}

}  // namespace
}  // namespace listcast::emulation
