// Heavy loss in one direction of a relay link says nothing of the other.
#include "tests/unit/relay/attribution_fixture.h"

namespace listcast::relay {
namespace {

// The parameter is the seed. An even one makes the direction from the link's initiator lossy.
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
    send_audio(60s);
  }
  EXPECT_TRUE(list_hops(VerdictKind::kUnreachable).contains(get_link_hop(from, to)));
  EXPECT_FALSE(list_hops(VerdictKind::kUnreachable).contains(get_link_hop(to, from)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OneWayLossTest, ::testing::Range(0, 6));

}  // namespace
}  // namespace listcast::relay
