// Heavy loss in one direction of a relay link says nothing of the other.
#include "tests/unit/relay/attribution_fixture.h"

namespace listcast::relay {
namespace {

// The parameter is the seed. An even one makes the direction from the link's initiator lossy.
// Half of them have media in both directions.
class OneWayLossTest : public AttributionTest, public ::testing::WithParamInterface<int> {};

TEST_P(OneWayLossTest, HeavyOneWayLossDoesNotListTheCleanDirection) {
  SeededRandom random(GetParam() / 2);
  const int from = 1 + GetParam() % 2;
  const int to = 3 - from;
  for (const uint64_t loss_percent : {85, 93, 97}) {
    network.filter = {};
    send_audio(15s);
    network.filter = [&, loss_percent](const Datagram& datagram) {
      return !crosses_link(datagram, from, to) || random.draw_below(100) >= loss_percent;
    };
    send_audio(60s, [&](Duration) {
      if (GetParam() % 4 >= 2) receiver->send({sender});
    });
  }
  EXPECT_TRUE(list_hops(VerdictKind::kUnreachable).contains(get_link_hop(from, to)));
  EXPECT_FALSE(list_hops(VerdictKind::kUnreachable).contains(get_link_hop(to, from)));
}

// Relay 2 sees relay 1 at another address than the advertised one, and only its datagrams to that
// address arrive.
TEST_F(AttributionTest, OneWayOutageBehindANatDoesNotListTheCleanDirection) {
  const SocketAddress inside = get_relay(1).peer_port.address;
  const SocketAddress outside = inside.with_port(50'000);
  bool is_cut = false;
  network.filter = [&](Datagram datagram) {
    if (crosses_link(datagram, 2, 1) || (is_cut && crosses_link(datagram, 1, 2))) return false;
    if (crosses_link(datagram, 1, 2)) datagram.source = outside;
    if (datagram.destination == outside) datagram.destination = inside;
    network.deliver_after(network.delay, datagram);
    return false;
  };
  get_relay(2).restart();
  get_relay(1).restart();
  network.run_for(3s);
  is_cut = true;
  network.run_for(30s);
  network.filter = {};
  EXPECT_THAT(list_hops(VerdictKind::kUnreachable), ::testing::ElementsAre(get_link_hop(1, 2)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OneWayLossTest, ::testing::Range(0, 8));

}  // namespace
}  // namespace listcast::relay
