#include <set>

#include "tests/unit/link/link_fixture.h"

namespace listcast::link {
namespace {

constexpr SendOptions kLatestValue{.reliability = Reliability::kLatestValue};

class RepairTest : public LinkTest {
 protected:
  explicit RepairTest(const EndpointOptions& options = {}) : LinkTest(options) {
    connect();
    run_stream(client, 200ms, 100, /*is_video=*/true);
    server.records.clear();
  }

  // Sends five records, which fill four datagrams.
  void send_frame(const SendOptions& options = kVideo) {
    for (uint8_t index = 0; index < 5; ++index) client.send(Bytes(1100, index), options);
  }
  uint64_t get_repair_bytes() const { return client.session->get_statistics().repair_bytes; }
};

TEST_F(RepairTest, ResendsOnlyTheLostBytesAfterOneRoundTrip) {
  drop_from(client, 0b10);
  send_frame();
  network.run_for(3 * network.delay);
  EXPECT_EQ(server.records.size(), 5);
  network.run_for(1s);
  EXPECT_LT(get_repair_bytes(), 1472);
}

TEST_F(RepairTest, RepairIsPendingUntilThePeerActsOnTheLoss) {
  EXPECT_EQ(server.session->get_pending_repair_time(), kNever);
  drop_from(client, 0b10);
  send_frame();
  const TimePoint arrival_time = network.now + network.delay;
  network.run_for(2 * network.delay);
  EXPECT_EQ(server.session->get_pending_repair_time(), arrival_time);
  network.run_for(network.delay + kMaxFeedbackInterval);
  EXPECT_EQ(server.session->get_pending_repair_time(), kNever);
}

TEST_F(RepairTest, LossBehindAQueueAddsNoFeedbackDatagrams) {
  network.delay += 50ms;
  run_stream(client, 1s);
  const size_t initial_count = server.port.batch_count;
  drop_from(client, 0x1111'1111'1111'1111);
  server.records.clear();
  for (int index = 0; index < 45; ++index) {
    client.send(Bytes(1000), kAudio);
    network.run_for(kMaxFeedbackInterval / 9);
  }
  EXPECT_LE(server.port.batch_count - initial_count, 5 + 2);
  network.run_for(1s);
  EXPECT_EQ(std::ranges::count(server.records, Bytes(1000)), 45);
}

TEST_F(RepairTest, FindsALostTailWithoutFurtherTraffic) {
  drop_from(client, 0b10);
  send_frame();
  network.run_for(100ms);
  for (const uint64_t loss_mask : {0b1000, 0b1110}) {
    server.records.clear();
    drop_from(client, loss_mask);
    send_frame();
    network.run_for(3 * network.delay + 1ms);
    EXPECT_EQ(server.records.size(), 5) << loss_mask;
  }
}

TEST_F(RepairTest, DeliversEachRecordOnceUnderLossReorderingAndDuplication) {
  SeededRandom random(2);
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    if (random.draw_below(10) == 0)
      network.deliver_after(random.draw_duration(0ms, 30ms), datagram);
    return random.draw_below(10) != 0;
  };
  std::set<Bytes> undelivered;
  for (int index = 0; index < 5000; ++index) {
    client.send(*undelivered.insert(draw_record(random, 16 + random.draw_below(2500))).first,
                kAudio);
    network.run_for(random.draw_below(3) * 1ms);
  }
  run_stream(client, 1s, 0);
  std::erase(server.records, Bytes());
  for (const Bytes& record : server.records) ASSERT_EQ(undelivered.erase(record), 1);
  EXPECT_EQ(undelivered.size(), 0);
}

TEST_F(RepairTest, CountsRawAndResidualLossAtBothEnds) {
  drop_from(client, 0b11);
  client.send(Bytes(100), kAudio);
  network.run_for(1ms);
  client.send(Bytes(100));
  run_stream(client, 5s);
  for (const DirectionCounters& counters :
       {client.session->get_statistics().outbound, server.session->get_statistics().inbound}) {
    EXPECT_EQ(counters.lost_count, 2);
    // The second datagram also held the stream's first record.
    EXPECT_EQ(counters.lost_record_count, 2);
  }
  EXPECT_EQ(server.records.size(), 250);
}

TEST_F(RepairTest, ReportsARecordThatExpiresBeforeItsRepair) {
  drop_from(client, 1);
  SendOptions options = kVideo;
  options.expiry_time = network.now + network.delay;
  send_frame(options);
  network.run_for(1s);
  EXPECT_EQ(client.expired_records, (std::vector{Bytes(1100, 0), Bytes(1100, 1)}));
  EXPECT_EQ(get_repair_bytes(), 0);
}

TEST_F(RepairTest, GrowingQueueCausesNoRetransmission) {
  client.port.uplink = emulation::Link({.bits_per_second = 1e6, .queue_limit = 10s}, 1);
  for (int index = 0; index < 40; ++index) {
    send_frame();
    network.run_for(33ms);
  }
  network.run_for(2s);
  EXPECT_EQ(server.records.size(), 200);
  EXPECT_EQ(get_repair_bytes(), 0);
}

TEST_F(RepairTest, LearnsThatGapsAreReordering) {
  client.port.uplink = emulation::Link({.reorder_percent = 5}, 1);
  for (int index = 0; index < 300; ++index) {
    send_frame();
    network.run_for(33ms);
  }
  EXPECT_EQ(server.records.size(), 1500);
  EXPECT_LT(get_repair_bytes(), 10 * 1472);
}

TEST_F(RepairTest, RepairBehindAPolicerIsBoundedAndPrefersAudio) {
  client.port.uplink = emulation::Link(
      {.bits_per_second = 1e6, .burst_bytes = 3000, .queue = emulation::QueueDiscipline::kPolicer},
      1);
  for (int index = 0; index < 500; ++index) {
    send_frame();
    network.run_for(1ms);
    client.send(Bytes(100), kAudio);
    network.run_for(19ms);
  }
  network.run_for(1s);
  EXPECT_LT(get_repair_bytes(), 500 * 5600 * 0.27);
  EXPECT_EQ(std::ranges::count(server.records, Bytes(100)), 500);
}

TEST_F(RepairTest, OverloadAtEitherEndStopsTheRepairOfVideoOnly) {
  for (const Peer* overloaded : {&client, &server}) {
    server.records.clear();
    client.expired_records.clear();
    overloaded->endpoint->suspend_bulk_repair(network.now + 200ms);
    drop_from(client, 1);
    client.send(Bytes(100), kAudio);
    send_frame();
    network.run_for(300ms);
    EXPECT_EQ(server.records.size(), 4);
    EXPECT_EQ(server.records.back(), Bytes(100));
    EXPECT_EQ(client.expired_records.size(), 2);
  }
}

TEST_F(RepairTest, RepairsTheOnlyRecordOfAnIdleSession) {
  network.run_for(3s);
  const size_t initial_count = client.port.datagram_count + server.port.datagram_count;
  server.send(Bytes(10), {.reliability = Reliability::kRetransmit});
  network.run_for(1s);
  EXPECT_EQ(client.port.datagram_count + server.port.datagram_count - initial_count, 2);
  drop_from(server, 0b1011);
  server.send(Bytes(10), {.reliability = Reliability::kRetransmit});
  network.run_for(400ms);
  EXPECT_EQ(client.records.size(), 2);
}

TEST_F(RepairTest, LatestValuesArriveInOrderAndEndWithTheLast) {
  SeededRandom random(4);
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    if (random.draw_below(3) > 0) network.deliver_after(random.draw_duration(0ms, 50ms), datagram);
    return false;
  };
  for (uint8_t value = 0; value < 200; ++value) {
    server.send(Bytes(value % 2 == 0 ? 1 : 2000, value), kLatestValue);
    network.run_for(random.draw_duration(0ms, 40ms));
  }
  network.run_for(20s);
  EXPECT_EQ(std::ranges::adjacent_find(client.records, std::greater_equal()), client.records.end());
  EXPECT_EQ(client.records.back(), Bytes(2000, 199));
}

TEST_F(RepairTest, LatestValueOutlastsAnOutage) {
  block_from(server);
  server.send(Bytes(10), kLatestValue);
  network.run_for(20s);
  network.filter = nullptr;
  network.run_for(3s);
  EXPECT_EQ(client.records.size(), 1);
}

class RetentionTest : public RepairTest {
 protected:
  RetentionTest() : RepairTest({.acknowledged_retention = 30ms}) {}
};

TEST_F(RetentionTest, ListsWhatAFailedPeerMayNotHaveForwarded) {
  for (uint8_t value = 0; value < 3; ++value) {
    server.port.is_stopped = value == 2;
    client.send(Bytes(2000, value), kVideo);
    network.run_for(200ms);
  }
  const std::vector<PendingRecord> records = client.session->select_replay_records(network.now);
  ASSERT_EQ(records.size(), 2);
  EXPECT_TRUE(std::ranges::equal(records[0].payload.get_bytes(), Bytes(2000, 1)));
  EXPECT_TRUE(std::ranges::equal(records[1].payload.get_bytes(), Bytes(2000, 2)));
  EXPECT_TRUE(client.session->select_replay_records(network.now + 1s).empty());
}

}  // namespace
}  // namespace listcast::link
