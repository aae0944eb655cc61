// Drops in a relay's host are the relay's, and hide no loss of a link.
#include "tests/unit/relay/attribution_fixture.h"

namespace listcast::relay {
namespace {

using telemetry::DropReason;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;

class HostDropTest : public AttributionTest {
 protected:
  // Does what the socket of `relay` does when the kernel refuses `datagram`. Returns false, for
  // MemoryNetwork::filter.
  bool fail_send(int relay, const Datagram& datagram) {
    if (!link::is_session_datagram(datagram.bytes)) return false;
    get_relay(relay).get_attribution().send_drops.add_batch(network.now, datagram.destination,
                                                            datagram.bytes, datagram.bytes.size());
    get_relay(relay).core->get_telemetry().count_kernel_drops(network.now, DropReason::kSendFailure,
                                                              1);
    return false;
  }

  bool is_sent_by(const Datagram& datagram, int relay) {
    return datagram.source == get_relay(relay).peer_port.address ||
           datagram.source == get_relay(relay).client_port.address;
  }

  SeededRandom random{1};
};

TEST_F(HostDropTest, FailedSendsBlameNeitherBusyNorIdleLinks) {
  network.filter = [&](const Datagram& datagram) {
    return !is_sent_by(datagram, 1) || random.draw_below(4) > 0 || fail_send(1, datagram);
  };
  send_audio(40s);
  EXPECT_THAT(list_hops(), ElementsAre(get_relay_hop(1)));
}

TEST_F(HostDropTest, InterfaceQueueDropsBlameNeitherBusyNorIdleLinks) {
  uint64_t drop_count = 0;
  network.filter = [&](const Datagram& datagram) {
    const bool is_dropped = is_sent_by(datagram, 1) && random.draw_below(4) == 0;
    drop_count += is_dropped ? 1 : 0;
    return !is_dropped;
  };
  send_audio(40s, [&](Duration elapsed) {
    if (elapsed % 200ms != 0s) return;
    get_relay(1).get_attribution().add_interface_drops(network.now, 0,
                                                       std::exchange(drop_count, 0));
  });
  EXPECT_THAT(list_hops(), ElementsAre(get_relay_hop(1)));
}

TEST_F(HostDropTest, ShortOutagesOfTheHostBlameNoLink) {
  bool is_down = false;
  network.filter = [&](const Datagram& datagram) {
    return !is_down || !is_sent_by(datagram, 1) || fail_send(1, datagram);
  };
  send_audio(30s, [&](Duration elapsed) { is_down = elapsed % 7100ms > 5800ms; });
  EXPECT_THAT(list_hops(), ElementsAre(get_relay_hop(1)));
}

TEST_F(HostDropTest, FailedSendsToADeadNeighborExplainNoLossOfAHomeLink) {
  get_relay(3).set_stopped(true);
  network.filter = [&](const Datagram& datagram) {
    if (crosses_link(datagram, 2, 3)) return fail_send(2, datagram);
    return datagram.destination != receiver->port.address || random.draw_below(33) > 0;
  };
  send_audio(kAttributionTimeout);
  EXPECT_THAT(list_hops(), ElementsAre(get_home_hop(HopType::kDownlink, *receiver)));
}

TEST_F(HostDropTest, FailedSendsAndLossOnTheSameLinkAreBothNamed) {
  network.filter = [&](const Datagram& datagram) {
    if (!crosses_link(datagram, 1, 2)) return true;
    return random.draw_below(20) == 0 ? fail_send(1, datagram) : random.draw_below(50) > 0;
  };
  send_audio(kAttributionTimeout);
  EXPECT_THAT(list_hops(), UnorderedElementsAre(get_relay_hop(1), get_link_hop(1, 2)));
}

TEST_F(HostDropTest, RecurringSocketOverflowsAreTheRelaysAndHideNoLossOfItsLink) {
  bool is_overflowing = false;
  bool is_lossy = false;
  network.filter = [&](const Datagram& datagram) {
    if (!crosses_link(datagram, 1, 2)) return true;
    if (!is_overflowing) return !is_lossy || random.draw_below(33) > 0;
    get_relay(2).core->get_telemetry().count_kernel_drops(network.now,
                                                          DropReason::kPeerSocketOverflow, 1);
    return false;
  };
  const auto set_overflow = [&](Duration elapsed) { is_overflowing = elapsed % 3s > 2940ms; };
  send_audio(21s, set_overflow);
  EXPECT_THAT(list_hops(), ElementsAre(get_relay_hop(2)));
  is_lossy = true;
  send_audio(kAttributionTimeout, set_overflow);
  EXPECT_THAT(list_hops(), UnorderedElementsAre(get_relay_hop(2), get_link_hop(1, 2)));
}

TEST_F(HostDropTest, RecurringDropsOfAnotherProcessHideNoLossOfALink) {
  network.filter = [&](const Datagram& datagram) {
    return !crosses_link(datagram, 1, 2) || random.draw_below(33) > 0;
  };
  send_audio(kAttributionTimeout, [&](Duration elapsed) {
    if (elapsed % 3s == 0s) get_relay(1).get_attribution().add_interface_drops(network.now, 0, 250);
  });
  EXPECT_THAT(list_hops(), Contains(get_link_hop(1, 2)));
}

TEST_F(HostDropTest, FirstSilentDropsOfAnotherProcessBlameNoRelayForTheLossOfItsLink) {
  network.filter = [&](const Datagram& datagram) {
    return datagram.destination != receiver->port.address || random.draw_below(10) > 0;
  };
  send_audio(kAttributionTimeout, [&](Duration elapsed) {
    if (elapsed == 3s) get_relay(2).get_attribution().add_interface_drops(network.now, 0, 250);
  });
  EXPECT_THAT(list_hops(), ElementsAre(get_home_hop(HopType::kDownlink, *receiver)));
}

class LossyDownlinkTest : public HostDropTest, public ::testing::WithParamInterface<uint64_t> {};

// The parameter is the percentage that the relay's queue drops.
TEST_P(LossyDownlinkTest, HidesNoSustainedSilentDropsOfItsRelay) {
  uint64_t drop_percent = 0;
  uint64_t drop_count = 0;
  network.filter = [&](const Datagram& datagram) {
    if (datagram.destination != receiver->port.address) return true;
    const bool is_dropped = random.draw_below(100) < drop_percent;
    drop_count += is_dropped ? 1 : 0;
    return !is_dropped && random.draw_below(10) > 0;
  };
  send_audio(kAttributionTimeout);
  drop_percent = GetParam();
  send_audio(kAttributionTimeout, [&](Duration elapsed) {
    if (elapsed % 200ms != 0s) return;
    get_relay(2).get_attribution().add_interface_drops(network.now, 0,
                                                       std::exchange(drop_count, 0));
  });
  EXPECT_THAT(list_hops(), Contains(get_relay_hop(2)));
}

INSTANTIATE_TEST_SUITE_P(Percentages, LossyDownlinkTest, ::testing::Values(2, 5, 25));

TEST_F(HostDropTest, LossThatBeginsWithTheSilentDropsOfAnotherProcessBlamesNoRelay) {
  send_audio(3s);
  network.filter = [&](const Datagram& datagram) {
    return datagram.destination != receiver->port.address || random.draw_below(10) > 0;
  };
  send_audio(kAttributionTimeout, [&](Duration elapsed) {
    if (elapsed == 500ms) get_relay(2).get_attribution().add_interface_drops(network.now, 0, 250);
  });
  ASSERT_THAT(list_hops(), Contains(get_home_hop(HopType::kDownlink, *receiver)));
  EXPECT_EQ(list_hops().size(), 1);
}

TEST_F(HostDropTest, SingleBurstOfSilentDropsIsTheRelays) {
  bool is_dropping = false;
  network.filter = [&](const Datagram& datagram) {
    if (!is_dropping || datagram.destination != receiver->port.address) return true;
    get_relay(2).get_attribution().add_interface_drops(network.now, 0, 1);
    return false;
  };
  const TimePoint burst_time = network.now + 3s;
  send_audio(10s, [&](Duration elapsed) { is_dropping = elapsed >= 3s && elapsed < 3100ms; });
  ASSERT_THAT(list_hops(), ElementsAre(get_relay_hop(2)));
  const auto verdict = get_relay(2).core->get_telemetry().list_verdicts(network.now).at(0);
  EXPECT_LE(abs(verdict.period.start - burst_time), 1s);
  EXPECT_THAT(verdict.detail.calls, ElementsAre(kCall));
}

TEST_F(AttributionTest, StallListsACallThatHasHadNoProbeYet) {
  TestRelay& relay = get_relay(1);
  telemetry::RelayTelemetry& telemetry = relay.core->get_telemetry();
  telemetry.count_dropped(telemetry.count_received({kCall}, telemetry::Hop::for_client(kCall, {})),
                          DropReason::kExpired);
  telemetry.note_delay(700ms);
  network.run_for(1s);
  const std::vector<telemetry::Verdict> verdicts = telemetry.list_verdicts(network.now);
  ASSERT_EQ(verdicts.size(), 1);
  EXPECT_EQ(verdicts[0].key.kind, VerdictKind::kSlow);
  EXPECT_THAT(verdicts[0].detail.calls, ElementsAre(kCall));
}

TEST_F(AttributionTest, CountsEveryDropOfBurstsOnALinkBetweenTwoThreads) {
  for (const int relay : {1, 2}) get_relay(relay).assign_slots([](uint8_t) { return 1; });
  bool is_down = false;
  uint64_t drop_count = 0;
  network.filter = [&](const Datagram& datagram) {
    const bool is_dropped =
        is_down && crosses_link(datagram, 1, 2) && link::is_session_datagram(datagram.bytes);
    drop_count += is_dropped ? 1 : 0;
    return !is_dropped;
  };
  send_audio(20s, [&](Duration elapsed) { is_down = elapsed % 4s >= 3700ms; });
  is_down = false;
  send_audio(8s);
  const auto links = get_relay(2).core->get_telemetry().take_snapshot(network.now).links;
  EXPECT_EQ(links.at(0).inbound_total.lost, drop_count);
}

}  // namespace
}  // namespace listcast::relay
