#include "link/loss_counter.h"

#include "tests/unit/link/link_fixture.h"

namespace listcast::link {
namespace {

TEST(LossCounterTest, DatagramsThatArriveAfterTheirGapHasSettledHideNoLaterLoss) {
  LossCounter loss_counter;
  DirectionCounters counters;
  TimePoint now;
  const auto receive_range = [&](uint64_t begin, uint64_t end) {
    for (uint64_t counter = begin; counter < end; ++counter)
      loss_counter.count_datagram(now += 20ms, counter, counters);
  };
  receive_range(50, 150);
  receive_range(0, 50);
  ASSERT_EQ(counters.lost_count, 50);
  receive_range(160, 260);
  EXPECT_EQ(counters.lost_count, 60);
}

using PausedReaderTest = LinkTest;

TEST_F(PausedReaderTest, ReorderedDatagramThatWaitsInTheSocketIsNotLost) {
  connect();
  run_stream(client, 1s);
  std::vector<MemoryNetwork::Datagram> datagrams;
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    if (datagram.source == client.port.address) datagrams.push_back(datagram);
    return false;
  };
  run_stream(client, 600ms);
  ASSERT_GE(datagrams.size(), 4);
  const auto read_datagram = [&](size_t index, Duration read_delay) {
    server.endpoint->handle_datagram(network.now, client.port.address, datagrams[index].bytes,
                                     read_delay);
  };
  read_datagram(1, 0s);
  network.run_for(1s);
  for (const size_t index : {2, 0, 3}) read_datagram(index, 990ms);
  const DirectionCounters& counters = server.session->get_statistics().inbound;
  EXPECT_EQ(counters.lost_count, 0);
  EXPECT_EQ(counters.received_count, counters.expected_count);
}

TEST_F(PausedReaderTest, FirstDatagramsThatTheReaderDiscardsAreNotLost) {
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    if (datagram.source == client.port.address || !is_session_datagram(datagram.bytes)) return true;
    client.port.receive_drop_time = network.now;
    return false;
  };
  connect();
  ASSERT_GT(server.session->get_statistics().sent_datagram_count, 0);
  network.filter = nullptr;
  run_stream(server, 3s);
  EXPECT_GT(client.session->get_statistics().inbound.received_count, 50);
  EXPECT_EQ(client.session->get_statistics().inbound.lost_count, 0);
}

class LateDatagramTest : public LinkTest, public ::testing::WithParamInterface<int> {
 protected:
  // Of every 47 datagrams of the client, one is late if `delay` is set, and another is dropped if
  // `is_lossy`.
  void impair_uplink(std::optional<Duration> delay, bool is_lossy) {
    network.filter = [=, this, count = 0](const MemoryNetwork::Datagram& datagram) mutable {
      if (datagram.source != client.port.address) return true;
      const int index = ++count % 47;
      if (index == 10 && delay) {
        network.deliver_after(*delay, datagram);
        return false;
      }
      const bool is_dropped = is_lossy && index == 30;
      dropped_count += is_dropped ? 1 : 0;
      return !is_dropped;
    };
  }

  uint64_t get_lost_count() const { return server.session->get_statistics().inbound.lost_count; }

  const Duration reorder_delay = GetParam() * 1ms;
  uint64_t dropped_count = 0;
};
INSTANTIATE_TEST_SUITE_P(DelaysMs, LateDatagramTest, ::testing::Values(700, 1200, 2500));

TEST_P(LateDatagramTest, RecurringLateDatagramsAreNotLostAndHideNoDrop) {
  connect();
  impair_uplink(reorder_delay, false);
  run_stream(client, 4s);
  const uint64_t initial_lost_count = get_lost_count();
  run_stream(client, 70s);
  EXPECT_EQ(get_lost_count(), initial_lost_count);

  impair_uplink(reorder_delay, true);
  run_stream(client, 10s);
  impair_uplink(reorder_delay, false);
  run_stream(client, reorder_delay * 5 / 4 + 1s);
  ASSERT_GE(dropped_count, 10);
  EXPECT_EQ(get_lost_count(), initial_lost_count + dropped_count);
}

TEST_P(LateDatagramTest, DropsSettleWithinOneSecondOnceReorderingHasEnded) {
  connect();
  impair_uplink(reorder_delay, false);
  run_stream(client, 5s);
  network.filter = nullptr;
  run_stream(client, 35s);
  const uint64_t initial_lost_count = get_lost_count();
  drop_from(client, 0b111);
  run_stream(client, 1100ms);
  EXPECT_EQ(get_lost_count(), initial_lost_count + 3);
}

}  // namespace
}  // namespace listcast::link
