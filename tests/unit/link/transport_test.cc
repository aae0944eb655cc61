#include <set>

#include "tests/unit/link/link_fixture.h"

namespace listcast::link {
namespace {

TEST_F(LinkTest, DeliversRecordsOfEverySizeInOrder) {
  connect();
  SeededRandom random(1);
  std::vector<Bytes> expected;
  for (size_t size = 0; size <= 2560; ++size) {
    ASSERT_TRUE(client.send(expected.emplace_back(draw_record(random, size))));
    if (random.draw_below(20) == 0) network.run_for(1ms);
  }
  network.run_for(100ms);
  EXPECT_EQ(server.records, expected);
  EXPECT_FALSE(client.send(Bytes(2561)));
}

TEST_F(LinkTest, NeverCorruptsOrDuplicatesUnderLossReorderingAndDuplication) {
  connect();
  SeededRandom random(2);
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    if (random.draw_below(10) == 0)
      network.deliver_after(random.draw_duration(0ms, 30ms), datagram);
    return random.draw_below(10) != 0;
  };
  std::set<Bytes> undelivered;
  for (int index = 0; index < 5000; ++index) {
    client.send(*undelivered.insert(draw_record(random, 16 + random.draw_below(2000))).first);
    network.run_for(random.draw_below(3) * 1ms);
  }
  network.run_for(1s);
  for (const Bytes& record : server.records) ASSERT_EQ(undelivered.erase(record), 1);
  EXPECT_GT(server.records.size(), 4000);
  EXPECT_GT(server.endpoint->get_statistics().replayed_count, 0);
}

TEST_F(LinkTest, CountsLossExactlyAndIgnoresReordering) {
  connect();
  int index = 0;
  uint64_t dropped_count = 0;
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    if (datagram.source != client.port.address || datagram.bytes.size() > 1000) return true;
    if (++index % 7 == 0) {
      network.deliver_after(200ms, datagram);
    } else if (index % 10 == 0 && index < 200) {
      ++dropped_count;
    } else {
      return true;
    }
    return false;
  };
  run_stream(client, 8s);
  EXPECT_GT(dropped_count, 10);
  EXPECT_EQ(server.session->get_statistics().inbound.lost_count, dropped_count);
  EXPECT_EQ(client.session->get_statistics().outbound.lost_count, dropped_count);
}

TEST_F(LinkTest, SendsHeldRecordsAsOneBatchAtTheEarliestDeadline) {
  connect();
  run_stream(client, 200ms);
  const size_t batch_count = client.port.batch_count;
  for (const size_t size : {1200, 90, 700, 1200, 160, 1100}) {
    client.send(Bytes(size), {.is_media = true, .deadline = network.now + size * 10us});
  }
  network.run_for(899us);
  EXPECT_EQ(client.port.batch_count, batch_count);
  network.run_for(1us);
  EXPECT_EQ(client.port.batch_count, batch_count + 1);
}

TEST_F(LinkTest, FollowsThePathMtuWithoutCountingProbesAsLoss) {
  size_t mtu = 1400;
  network.filter = [&](const auto& datagram) { return datagram.bytes.size() + 28 <= mtu; };
  connect();
  run_stream(client, 2s, 2048);
  EXPECT_EQ(client.session->get_statistics().max_datagram_size, 1372);
  EXPECT_EQ(server.records.size(), 100);
  EXPECT_EQ(server.session->get_statistics().inbound.lost_count, 0);

  mtu = 1280;
  run_stream(client, 1s, 2048);
  server.records.clear();
  run_stream(client, 1s, 2048);
  EXPECT_EQ(server.records.size(), 50);
}

TEST_F(LinkTest, MtuSearchWaitsForTheMeanRateLimit) {
  connect();
  const size_t base_size = client.session->get_statistics().max_datagram_size;
  client.endpoint->set_mean_rate_limit(network.now, 1e3, 0);
  run_stream(client, 1s, 2048);
  EXPECT_EQ(client.session->get_statistics().max_datagram_size, base_size);
  client.endpoint->set_mean_rate_limit(network.now, 0, 0);
  network.run_for(1s);
  EXPECT_EQ(client.session->get_statistics().max_datagram_size, 1472);
}

TEST_F(LinkTest, PacesBulkRecordsButNotPriorityRecords) {
  connect();
  client.session->set_pacing_rate(network.now, 1e6);
  for (int index = 0; index < 100; ++index) client.send(Bytes(1000), {.is_priority = false});
  network.run_for(100ms);
  client.send(Bytes(50));
  network.run_for(network.delay);
  EXPECT_EQ(server.records.back().size(), 50);
  network.run_for(1s);
  // 400 ms at 1 Mbit/s carry 50,000 bytes. The rest waited too long.
  EXPECT_NEAR(server.records.size(), 48, 3);
  EXPECT_EQ(server.records.size() + client.session->get_statistics().dropped_record_count, 101);
}

TEST_F(LinkTest, ReportsItsBacklogToThePeer) {
  connect();
  server.endpoint->report_backlog(network.now + 300ms);
  run_stream(client, 200ms);
  EXPECT_TRUE(client.samples.back().is_peer_backlogged);
  run_stream(client, 200ms);
  EXPECT_FALSE(client.samples.back().is_peer_backlogged);
}

TEST(SequenceSetTest, MatchesASetAcrossCounterWraparound) {
  SeededRandom random(3);
  SequenceSet numbers(100);
  std::set<uint64_t> received;
  uint64_t highest = 0;
  while (highest < uint64_t{3} << kCounterBits) {
    const uint64_t step = random.draw_below(random.draw_below(2) == 0 ? 10 : 10'000);
    const uint64_t number =
        random.draw_below(2) == 0 ? highest + step : highest - std::min(step, highest);
    highest = std::max(highest, number);
    ASSERT_EQ(numbers.expand_number(number % (1 << kCounterBits)), number);
    const bool is_new = number >= numbers.get_forgotten_end() && received.insert(number).second;
    ASSERT_EQ(numbers.contains(number), !is_new) << "number " << number;
    if (is_new) numbers.insert({}, number);
    ASSERT_LE(numbers.get_gaps().size(), 100);
  }
}

}  // namespace
}  // namespace listcast::link
