// The pacer, and the packet results from which its rate is chosen.
#include "tests/unit/link/link_fixture.h"

namespace listcast::link {
namespace {

Duration get_delay(const PacketResult& result) {
  return result.arrival_time.value() - result.send_time;
}

class PacingTest : public LinkTest {
 protected:
  PacingTest() : LinkTest({.reports_packet_results = true}) {
    connect();
    run_stream(client, 200ms);
    server.records.clear();
  }

  double measure_bits_per_second(Duration duration) {
    const uint64_t initial_size = client.session->get_statistics().sent_bytes;
    network.run_for(duration);
    return 8.0 * static_cast<double>(client.session->get_statistics().sent_bytes - initial_size) /
           to_seconds(duration);
  }
};

TEST_F(PacingTest, PriorityFloodDelaysLaterVideoOnlyBriefly) {
  client.session->set_pacing_rate(network.now, 500e3);
  run_stream(client, 10s, 2500);
  client.send(Bytes(1000), {.is_priority = false});
  network.run_for(120ms);
  EXPECT_EQ(server.records.back().size(), 1000);
}

TEST_F(PacingTest, RepairsCountAgainstTheRate) {
  client.port.uplink = emulation::Link({.loss_percent = 15}, 1);
  client.session->set_pacing_rate(network.now, 4e6);
  for (int index = 0; index < 300; ++index) client.send(Bytes(1000), kVideo);
  network.run_for(50ms);
  EXPECT_EQ(client.session->get_queue_delay(network.now), 50ms);
  EXPECT_NEAR(measure_bits_per_second(300ms), 4e6, 50e3);
  EXPECT_GT(client.session->get_statistics().repair_bytes, 10'000);
}

TEST_F(PacingTest, SessionsShareTheEndpointsRateEqually) {
  Peer other(network, 3);
  Session* first = client.session;
  Session* second = &client.endpoint->connect(network.now, other.port.address, {}, kKey);
  network.run_for(100ms);
  client.endpoint->set_pacing_rate(network.now, 2e6);
  for (Session* session : {first, second}) {
    client.session = session;
    for (int index = 0; index < 100; ++index) client.send(Bytes(1000), kVideo);
  }
  network.run_for(1s);
  // 400 ms at 2 Mbit/s carry 100,000 bytes.
  EXPECT_NEAR(server.records.size(), 47, 3);
  EXPECT_NEAR(other.records.size(), 47, 3);
  EXPECT_EQ(server.records.size() + other.records.size() + client.expired_records.size(), 200);
}

TEST_F(PacingTest, CapacityProbeFillsItsRateAndEnds) {
  for (const double shared_rate : {0.0, 300e3}) {
    client.endpoint->set_pacing_rate(network.now, shared_rate);
    client.session->start_capacity_probe(network.now, 3e6, 500ms);
    for (int index = 0; index < 20; ++index) client.send(Bytes(1000), kVideo);
    network.run_for(70ms);
    EXPECT_EQ(std::exchange(server.records, {}).size(), 20);
    EXPECT_NEAR(measure_bits_per_second(430ms), 3e6, 60e3);
    EXPECT_TRUE(client.acknowledgements.end()[-1].is_padding ||
                client.acknowledgements.end()[-2].is_padding);
    EXPECT_LT(measure_bits_per_second(500ms), 30e3);
  }
}

TEST_F(PacingTest, MeasuresAOneWayDelayChangeInItsOwnDirection) {
  const Duration outbound_delay = get_delay(client.acknowledgements.back());
  const Duration inbound_delay = get_delay(client.arrivals.back());
  EXPECT_EQ(client.session->get_statistics().smoothed_rtt, 20ms);
  client.port.uplink = emulation::Link({.delay = 50ms}, 1);
  run_stream(client, 500ms);
  EXPECT_LT(std::chrono::abs(get_delay(client.acknowledgements.back()) - outbound_delay - 50ms),
            20us);
  EXPECT_EQ(get_delay(client.arrivals.back()), inbound_delay);
  EXPECT_EQ(client.session->get_health(network.now).min_rtt, 20ms);
}

TEST_F(PacingTest, BothEndsGetEachDatagramsResultOnce) {
  std::vector<std::optional<Duration>> delays;
  SeededRandom random(1);
  TimePoint arrival_time;
  int feedback_count = 0;
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    if (!is_session_datagram(datagram.bytes)) return true;
    // Every second acknowledgement is lost.
    if (datagram.source == server.port.address)
      return datagram.bytes.size() < 45 || ++feedback_count % 2 == 0;
    if (delays.emplace_back(); random.draw_below(10) > 0) {
      arrival_time = std::max(arrival_time, network.now + random.draw_duration(10ms, 14ms));
      network.deliver_after(delays.back().emplace(arrival_time - network.now), datagram);
    }
    return false;
  };
  const size_t first_index = client.session->get_statistics().sent_datagram_count;
  for (int index = 0; index < 400; ++index) {
    client.send(Bytes(500));
    network.run_for(5ms);
  }
  const auto is_lost = [](const PacketResult& result) { return !result.arrival_time; };
  const Duration offset = get_delay(client.acknowledgements.at(0)) - network.delay;
  for (size_t index = 0; index < 350; ++index) {
    const PacketResult& result = client.acknowledgements.at(first_index + index);
    ASSERT_EQ(is_lost(result), !delays[index]) << index;
    if (is_lost(result)) continue;
    ASSERT_LT(std::chrono::abs(get_delay(result) - offset - delays[index].value()), 20us) << index;
  }
  network.filter = nullptr;
  network.run_for(3s);
  EXPECT_EQ(server.arrivals.size(), client.acknowledgements.size());
  EXPECT_EQ(std::ranges::count_if(server.arrivals, is_lost),
            std::ranges::count(delays, std::optional<Duration>()));
}

}  // namespace
}  // namespace listcast::link
