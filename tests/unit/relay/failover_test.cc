#include "tests/unit/relay/overlay_fixture.h"

namespace listcast::relay {
namespace {

class FailoverTest : public OverlayTest {
 protected:
  // The sender is on relay 1. The receiver is on relay 3, with backup 4.
  void SetUp() override {
    start_overlay(3, 2);
    sender = &add_client(1, 2);
    receiver = &add_client(3, 4);
    run_stream(1s);
  }

  Duration run_stream(Duration duration) {
    return measure_stream_gap(*sender, *receiver, duration);
  }
  int get_delivering_relay() const { return to_integer(receiver->deliveries.back().relay); }

  TestClient* sender = nullptr;
  TestClient* receiver = nullptr;
};

TEST_F(FailoverTest, SilentEgressIsReplacedByTheBackupAndReturns) {
  get_relay(3).set_stopped(true);
  EXPECT_LT(run_stream(5s), 250ms);
  EXPECT_EQ(get_delivering_relay(), 4);
  get_relay(3).set_stopped(false);
  EXPECT_LE(run_stream(5s), 40ms);
  EXPECT_EQ(get_delivering_relay(), 3);
}

TEST_F(FailoverTest, OnlyMediaStartsAFailoverEpisode) {
  const auto count_episodes = [&] {
    return get_relay(1).core->get_telemetry().take_snapshot(network.now).failovers.size();
  };
  network.run_for(2s);
  for (const int relay : {3, 4}) {
    get_relay(relay).set_stopped(true);
    for (int index = 0; index < 30; ++index, network.run_for(100ms))
      sender->send({receiver}, wire::MediaClass::kControl);
    EXPECT_EQ(count_episodes(), 0);
  }
  run_stream(1s);
  EXPECT_GT(count_episodes(), 0);
}

TEST_F(FailoverTest, RestartedEgressLosesLittle) {
  get_relay(3).restart();
  EXPECT_LT(run_stream(3s), 150ms);
  EXPECT_EQ(get_delivering_relay(), 3);
}

TEST_F(FailoverTest, EgressThatCannotReachItsClientUsesTheBackup) {
  network.filter = [&](const MemoryNetwork::Datagram& datagram) {
    return datagram.source != get_relay(3).client_port.address;
  };
  EXPECT_LT(run_stream(5s), 250ms);
  EXPECT_EQ(get_delivering_relay(), 4);
}

TEST_F(FailoverTest, OneWayLinkIsBypassed) {
  cut_links([](int source, int destination) { return source == 1 && destination == 3; });
  EXPECT_LT(run_stream(5s), 250ms);
  EXPECT_EQ(get_delivering_relay(), 3);
}

TEST_F(FailoverTest, CutBetweenTwoSitesIsBypassedThroughAThird) {
  cut_links(
      [](int source, int destination) { return (source + 1) / 2 + (destination + 1) / 2 == 3; });
  EXPECT_LT(run_stream(5s), 450ms);
  EXPECT_GT(get_relay(5).get_counters().forwarded_record_count +
                get_relay(6).get_counters().forwarded_record_count,
            200);
}

TEST_F(FailoverTest, IsolatedRelayTellsItsClients) {
  EXPECT_FALSE(sender->primary_status.is_isolated);
  cut_links([](int source, int destination) { return source == 1 || destination == 1; });
  run_stream(400ms);
  EXPECT_TRUE(sender->primary_status.is_isolated);
  network.filter = nullptr;
  run_stream(2s);
  EXPECT_FALSE(sender->primary_status.is_isolated);
}

TEST_F(OverlayTest, IsolationIsReportedWithoutWaitingForDistantIdleLinks) {
  network.delay = 170ms;
  start_overlay(3, 1);
  TestClient& sender = add_client(1);
  TestClient& receiver = add_client(2);
  measure_stream_gap(sender, receiver, 3s);
  cut_links([](int source, int /*destination*/) { return source == 1; });
  measure_stream_gap(sender, receiver, 3 * network.delay + 220ms);
  EXPECT_TRUE(sender.primary_status.is_isolated);
}

TEST_F(FailoverTest, DrainEndsSoonAfterTheLastMedia) {
  get_relay(3).core->start_drain(network.now);
  run_stream(2s);
  network.run_for(600ms);
  EXPECT_TRUE(get_relay(3).core->is_drained(network.now));
}

TEST_F(FailoverTest, LastWorkingNeighborForwardsDuringItsDrain) {
  cut_links([](int source, int destination) {
    return (source == 1 || destination == 1) && source != 5 && destination != 5;
  });
  run_stream(10s);
  get_relay(5).core->start_drain(network.now);
  const size_t delivery_count = receiver->deliveries.size();
  EXPECT_LE(run_stream(5s), 20ms);
  EXPECT_GT(receiver->deliveries.size() - delivery_count, 240);
}

TEST_F(FailoverTest, DrainTellsClientsForwardsMeanwhileAndMeetsItsDeadline) {
  get_relay(3).core->start_drain(network.now);
  EXPECT_LE(run_stream(9s), 20ms);
  EXPECT_TRUE(receiver->primary_status.is_draining);
  EXPECT_FALSE(get_relay(3).core->is_drained(network.now));
  EXPECT_TRUE(get_relay(3).core->is_drained(network.now + 1s));
}

TEST_F(FailoverTest, ReloadThatRemovesARelayDisturbsNoOtherLink) {
  cluster::ClusterConfig reduced = config.topology->get_config();
  reduced.relays.pop_back();
  config.topology = std::make_shared<topology::Topology>(reduced);
  for (int relay = 1; relay <= 5; ++relay) get_relay(relay).core->apply_config(network.now, config);
  EXPECT_LE(run_stream(2s), 20ms);
}

// Relay 1 has the cluster file from before the last site was added.
class StaleRelayTest : public OverlayTest {
 protected:
  void start_with_stale_relay(uint32_t site_count, uint32_t relays_per_site) {
    start_overlay(site_count, relays_per_site);
    cluster::ClusterConfig stale = config.topology->get_config();
    stale.sites.pop_back();
    stale.relays.resize(stale.relays.size() - relays_per_site);
    get_relay(1).core->apply_config(network.now,
                                    {std::make_shared<topology::Topology>(stale), config.keys});
    network.run_for(5s);
  }
};

TEST_F(StaleRelayTest, ExchangesMediaWithRelaysThatItDoesNotKnow) {
  start_with_stale_relay(3, 2);
  TestClient& old_member = add_client(1, 2);
  TestClient& new_member = add_client(5, 6);
  EXPECT_LT(measure_stream_gap(old_member, new_member, 1s), 100ms);
  EXPECT_LT(measure_stream_gap(new_member, old_member, 1s), 100ms);
  get_relay(5).set_stopped(true);
  EXPECT_LT(measure_stream_gap(old_member, new_member, 3s), 500ms);
}

TEST_F(StaleRelayTest, ReachesAnUnknownRelayThatNoNeighborAdvertises) {
  start_with_stale_relay(3, 8);
  constexpr RelayId kDestination{21};
  for (const RelayId neighbor : config.topology->list_neighbors(RelayId{1})) {
    if (std::ranges::count(config.topology->list_neighbors(neighbor), kDestination) > 0 &&
        to_integer(neighbor) <= 16) {
      get_relay(to_integer(neighbor)).set_stopped(true);
    }
  }
  network.run_for(5s);
  TestClient& sender = add_client(1);
  EXPECT_LT(measure_stream_gap(sender, add_client(to_integer(kDestination)), 1s), 100ms);
}

TEST_F(OverlayTest, ReloadClosesAnObsoleteLinkOnlyAfterItsMedia) {
  start_overlay(2, 6);
  TestClient& sender = add_client(4);
  TestClient& receiver = add_client(10);
  ASSERT_EQ(std::ranges::count(config.topology->list_neighbors(RelayId{4}), RelayId{10}), 1);
  cluster::ClusterConfig changed = config.topology->get_config();
  changed.relays.back().weight = 100;
  config.topology = std::make_shared<topology::Topology>(changed);
  const auto neighbors = config.topology->list_neighbors(RelayId{4});
  ASSERT_EQ(std::ranges::count(neighbors, RelayId{10}), 0);

  // The relays reload one by one, each with packets in flight, and the receiving end first.
  size_t sent_count = 0;
  for (const int id : {10, 4, 1, 2, 3, 5, 6, 7, 8, 9, 11, 12}) {
    for (int index = 0; index < 100; ++index, ++sent_count) {
      sender.send({&receiver});
      network.run_for(network.delay / 2);
    }
    get_relay(id).core->apply_config(network.now, config);
  }
  network.run_for(3s);
  EXPECT_EQ(receiver.deliveries.size(), sent_count);
  EXPECT_EQ(get_relay(4).core->get_telemetry().take_snapshot(network.now).links.size(),
            neighbors.size());
  EXPECT_LE(measure_stream_gap(sender, receiver, 1s), 20ms + 5 * network.delay);
}

}  // namespace
}  // namespace listcast::relay
