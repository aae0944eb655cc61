// Relays with several cores.
#include "tests/unit/relay/overlay_fixture.h"

namespace listcast::relay {
namespace {

// Each call has a sender and a receiver on relay 1, and a receiver on relay 3 in the other site.
class CoreGroupTest : public OverlayTest {
 protected:
  static constexpr size_t kCallCount = 8;

  CoreGroupTest() {
    start_overlay(2, 2);
    for (uint64_t call = 0; call < kCallCount; ++call) {
      for (const int primary : {1, 1, 3}) add_client(primary, primary + 1, CallId{256 + call});
    }
  }

  void spread_slots(int relay, size_t core_count) {
    get_relay(relay).assign_slots([=](uint8_t slot) { return slot % core_count; });
  }

  void send_packets(
      int count, const std::function<void()>& run_between_packets = [] {}) {
    for (int index = 0; index < count; ++index) {
      for (size_t first = 0; first < clients.size(); first += 3) {
        clients[first].send({&clients[first + 1], &clients[first + 2]});
      }
      network.run_for(13ms);
      run_between_packets();
      network.run_for(7ms);
    }
  }

  void expect_delivery_counts(size_t expected_count) {
    network.run_for(500ms);
    for (size_t index = 0; index < clients.size(); ++index) {
      EXPECT_EQ(clients[index].deliveries.size(), index % 3 == 0 ? 0 : expected_count) << index;
    }
  }

  size_t count_peer_datagrams(Duration duration) {
    size_t count = 0;
    network.filter = [&](const MemoryNetwork::Datagram& datagram) {
      count += datagram.source == get_relay(1).peer_port.address ? 1 : 0;
      return true;
    };
    network.run_for(duration);
    network.filter = [](const MemoryNetwork::Datagram&) { return true; };
    return count;
  }

  SeededRandom random{5};
};

TEST_F(CoreGroupTest, MovingSlotsLosesAndDuplicatesNothing) {
  send_packets(300, [&] {
    for (const auto& [relay, core_count] : {std::pair(1, 4), std::pair(3, 3)}) {
      get_relay(relay).assign_slots(
          [&, count = core_count](uint8_t) { return random.draw_below(count); });
      get_relay(relay).steers_datagrams = random.draw_below(4) > 0;
    }
  });
  expect_delivery_counts(300);
  for (TestRelay& relay : relays) {
    EXPECT_TRUE(relay.core->get_telemetry().list_verdicts(network.now, {}).empty());
  }
  for (const TestClient& client : clients) {
    EXPECT_EQ(client.primary_session->get_statistics().epoch, 1);
  }
}

TEST_F(CoreGroupTest, EachCoreSendsOnItsOwnSessionWhileItHasMedia) {
  const size_t idle_count = count_peer_datagrams(20s);
  spread_slots(1, 4);
  std::set<uint8_t> slots;
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    if (datagram.destination == get_relay(3).peer_port.address && datagram.bytes.size() > 1000) {
      slots.insert(datagram.bytes[link::kSlotOffset]);
    }
    return true;
  };
  send_packets(50);
  EXPECT_EQ(slots.size(), 4);
  network.run_for(10s);
  EXPECT_NEAR(count_peer_datagrams(20s), idle_count, 3);
}

TEST_F(CoreGroupTest, LossOfAllSessionsIsRepairedAndGivesOneVerdict) {
  spread_slots(1, 4);
  spread_slots(3, 3);
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    return datagram.source != get_relay(1).peer_port.address ||
           datagram.bytes[link::kSlotOffset] == kControlSlot || random.draw_below(100) >= 3;
  };
  send_packets(250);
  const auto verdicts = get_relay(3).core->get_telemetry().list_verdicts(network.now);
  ASSERT_EQ(verdicts.size(), 1);
  EXPECT_EQ(verdicts[0].key.hop.peer, telemetry::Hop::for_relay(RelayId{1}));
  EXPECT_NEAR(verdicts[0].detail.current.count.get_ratio(), 0.025, 0.012);
  network.run_for(500ms);
  // A suspicion duplicates packets through the backup.
  for (size_t index = 2; index < clients.size(); index += 3) {
    EXPECT_EQ(
        std::ranges::count(clients[index].deliveries, RelayId{3}, &TestClient::Delivery::relay),
        250);
  }
}

TEST_F(CoreGroupTest, EveryCoreFailsOverAndReturnsAfterARestart) {
  spread_slots(1, 4);
  send_packets(50);
  get_relay(3).set_stopped(true);
  send_packets(100);
  get_relay(3).restart();
  get_relay(3).set_stopped(false);
  for (TestClient& client : clients) client.primary_session->probe_peer(network.now);
  send_packets(200);
  network.run_for(500ms);
  for (size_t index = 2; index < clients.size(); index += 3) {
    const std::vector<TestClient::Delivery>& deliveries = clients[index].deliveries;
    ASSERT_GE(deliveries.size(), 350);
    for (size_t next = 1; next < deliveries.size(); ++next) {
      EXPECT_LT(deliveries[next].time - deliveries[next - 1].time, 150ms);
    }
    EXPECT_EQ(deliveries.back().relay, RelayId{3});
  }
}

TEST_F(CoreGroupTest, ClientsOfEveryCoreHearOfIsolation) {
  get_relay(1).assign_slots([](uint8_t slot) { return 1 + slot % 3; });
  send_packets(50);
  cut_links([](int source, int destination) {
    return destination != 0 && (source == 1 || destination == 1);
  });
  send_packets(25);
  for (size_t index = 0; index < clients.size(); index += 3) {
    EXPECT_TRUE(clients[index].primary_status.is_isolated) << index;
  }
}

}  // namespace
}  // namespace listcast::relay
