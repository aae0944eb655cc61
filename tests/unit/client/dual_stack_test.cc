// Members with IPv4 and IPv6, in a cluster where only the first site's relays have IPv4.
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class DualStackTest : public CallFixture {
 protected:
  DualStackTest() : CallFixture(/*site_count=*/5, 2, /*first_ipv6_relay=*/2) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, DualStackTest, ::testing::Range(1, get_seed_count() + 1));

TEST_P(DualStackTest, MembersWhoseRelaysHaveDifferentIpVersionsFallBack) {
  for (const size_t site : {1, 0, 4, 0, 1}) add_participant(site);
  start_call({});
  run_for(40s);
  kill_all_relays();
  measure_for(5s);
  EXPECT_LT(summarize_worst(kAudio).longest_gap, 1s);
  for (Participant& participant : participants_) {
    rebind_nat(participant);
    measure_for(3s);
    EXPECT_LT(summarize_worst(kAudio).longest_gap, 1400ms);
  }
}

}  // namespace
}  // namespace listcast::client
