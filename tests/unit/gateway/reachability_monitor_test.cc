#include "gateway/reachability_monitor.h"

#include "tests/unit/client/call_fixture.h"

namespace listcast::gateway {
namespace {

using ReachabilityMonitorTest = client::CallFixture;

TEST_P(ReachabilityMonitorTest, SilenceUnderTwoSecondsLosesNoMemberInAPartition) {
  add_participants(2, 1);
  start_call({});
  ReachabilityMonitor monitor(participants_[0].core);
  const uint32_t peer_id = participants_[1].core.get_member_id().value_or(0);
  const auto is_reachable_for = [&](Duration duration) {
    for (const TimePoint end_time = now() + duration; now() < end_time; run_for(100ms)) {
      monitor.update_status(now());
      if (monitor.get_member_status(peer_id) != ReachabilityMonitor::Status::kReachable)
        return false;
    }
    return true;
  };
  directory_port_->is_stopped = true;
  kill_site(1);
  kill_site(2);
  ASSERT_TRUE(is_reachable_for(10s));
  // Each stall starts at another phase of the probes.
  for (int index = 0; index < 10; ++index) {
    ASSERT_TRUE(monitor.is_partitioned());
    participants_[1].port.is_stopped = true;
    ASSERT_TRUE(is_reachable_for(1600ms));
    participants_[1].port.is_stopped = false;
    ASSERT_TRUE(is_reachable_for(3700ms));
  }
  participants_[1].port.is_stopped = true;
  EXPECT_FALSE(is_reachable_for(2300ms));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReachabilityMonitorTest, ::testing::Values(1));

}  // namespace
}  // namespace listcast::gateway
