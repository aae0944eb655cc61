// Heavy loss in one direction of a relay link says nothing of the other.
#include "tests/support/known_issue.h"
#include "tests/unit/relay/attribution_fixture.h"

namespace listcast::relay {
namespace {

TEST_F(AttributionTest, HeavyOneWayLossDoesNotListTheCleanDirection) {
  SeededRandom random(1);
  for (const uint64_t loss_percent : {85, 93, 97}) {
    network.filter = {};
    send_audio(15s);
    network.filter = [&, loss_percent](const Datagram& datagram) {
      return !crosses_link(datagram, 1, 2) || random.draw_below(100) >= loss_percent;
    };
    send_audio(60s);
  }
  EXPECT_TRUE(list_hops(VerdictKind::kUnreachable).contains(get_link_hop(1, 2)));
  testing::expect_known_issue(
      [&] { EXPECT_FALSE(list_hops(VerdictKind::kUnreachable).contains(get_link_hop(2, 1))); });
}

}  // namespace
}  // namespace listcast::relay
