#include "recorded_run.h"
#include "tests/support/known_issue.h"

namespace listcast::lab::check {
namespace {

using enum Metric;
using enum history::RequestKind;
using enum history::Result;

class MembershipMetricsTest : public RecordedRun {
 protected:
  MembershipMetricsTest() { add_newcomer(); }

  // The newcomer's join is saved as version 4 at 10 s. Participant 2 has yet to apply it.
  void save_join() {
    add_outcome(10, 3, add_request(9.75, 3, kJoin), kSaved, 4);
    for (const uint32_t incarnation : {0, 1, 3}) add_roster(10, incarnation, 4, {0, 1, 2, 3});
    set_final_call(4, {0, 1, 2, 3});
  }
};

TEST_F(MembershipMetricsTest, MeasuresSlowestMemberToApplyChange) {
  save_join();
  EXPECT_TRUE(std::isinf(measure_metric(kMembershipApplyMaxMs)));
  add_roster(12.5, 2, 5, {0, 1, 2, 3});
  EXPECT_DOUBLE_EQ(measure_metric(kMembershipApplyMaxMs), 2500);
  EXPECT_TRUE(std::isnan(measure_metric(kMembershipApplyMaxMs, Window{11, 30})));
}

TEST_F(MembershipMetricsTest, ExemptsMemberWithoutMajority) {
  save_join();
  const size_t cut = add_fault(8, {.action = FaultAction::kPartition},
                               {.target = {.participants = {2}}, .side_b = {.nodes = {"d0"}}});
  add_roster(19, 2, 4, {0, 1, 2, 3});
  EXPECT_DOUBLE_EQ(measure_metric(kMembershipApplyMaxMs), 9000);
  add_fault(9, {.action = FaultAction::kKill}, {.target = {.nodes = {"d1"}}});
  EXPECT_EQ(measure_metric(kMembershipApplyMaxMs), 0);
  add_fault(18, {.action = FaultAction::kRestart}, {.target = {.nodes = {"d1"}}});
  EXPECT_EQ(measure_metric(kMembershipApplyMaxMs), 0);
  add_fault(16, {.action = FaultAction::kHeal, .healed_fault = cut}, {});
  EXPECT_NEAR(measure_metric(kMembershipApplyMaxMs), 3000, 0.001);
}

TEST_F(MembershipMetricsTest, MeasuresMemberThatReachesOnlyAnUpdatedMember) {
  const auto measure_promise = [&] {
    const Expectation promise{.metric = kMembershipApplyMaxMs, .has_format_exemptions = false};
    return check_run(promise).checks.back().value.value_or(-1);
  };
  save_join();
  add_roster(19, 2, 4, {0, 1, 2, 3});
  add_fault(8, {.action = FaultAction::kPartition},
            {.target = {.participants = {2}}, .side_b = {.nodes = {"d0", "d1", "d2"}}});
  EXPECT_EQ(measure_metric(kMembershipApplyMaxMs), 0);
  EXPECT_NEAR(measure_promise(), 9000, 0.001);
  add_fault(9, {.action = FaultAction::kKill}, {.target = {.nodes = {"r2"}}});
  EXPECT_EQ(measure_promise(), 0);
}

TEST_F(MembershipMetricsTest, MeasuresJoinsAndReadsAcrossRetries) {
  const uint64_t first = add_request(5, 3, kJoin);
  EXPECT_TRUE(std::isinf(measure_metric(kJoinResponseMaxMs)));
  add_outcome(5.5, 3, first, kRefused);
  EXPECT_TRUE(std::isinf(measure_metric(kJoinAckP99Ms)));
  save_join();
  EXPECT_DOUBLE_EQ(measure_metric(kJoinAckP99Ms), 5000);
  EXPECT_DOUBLE_EQ(measure_metric(kJoinResponseMaxMs), 500);
  EXPECT_EQ(measure_metric(kJoinAckWithoutMajorityCount, Window{9, 11}), 1);
  EXPECT_EQ(measure_metric(kJoinAckWithoutMajorityCount, Window{9.9, 11}), 0);
  EXPECT_EQ(measure_metric(kRefusedJoinAppliedCount), 0);

  const uint64_t read = add_request(20, 0, kRead);
  add_outcome(21, 0, read, kRefused);
  events.add_event(history::Request{21 * kSecond, read, 0, kRead});
  add_outcome(22, 0, read, kSaved, 4);
  EXPECT_DOUBLE_EQ(measure_metric(kMembershipReadP99Ms), 2000);
}

TEST_F(MembershipMetricsTest, CountsRefusedJoinThatTakesEffect) {
  add_outcome(5.5, 3, add_request(5, 3, kJoin), kRefused);
  EXPECT_EQ(measure_metric(kRefusedJoinAppliedCount), 0);
  add_roster(7, 0, 4, {0, 1, 2, 3});
  EXPECT_EQ(measure_metric(kRefusedJoinAppliedCount), 1);
  save_join();
  EXPECT_EQ(measure_metric(kRefusedJoinAppliedCount), 1);
}

TEST_F(MembershipMetricsTest, AcceptsJoinThatIsRequestedAfterTheDrain) {
  add_outcome(32.7, 3, add_request(30, 3, kJoin), kRefused);
  set_final_call(4, {0, 1, 2, 3});
  EXPECT_EQ(measure_metric(kRefusedJoinAppliedCount), 1);
  add_request(33.01, 3, kJoin);
  EXPECT_EQ(measure_metric(kRefusedJoinAppliedCount), 0);
}

TEST_F(MembershipMetricsTest, TreatsRepeatAfterRefusalAsNewJoin) {
  add_outcome(5.5, 3, add_request(5, 3, kJoin), kRefused);
  add_outcome(10, 3, add_request(9, 3, kRepeatJoin), kSaved, 4);
  add_roster(10, 3, 4, {0, 1, 2, 3});
  EXPECT_EQ(measure_metric(kRefusedJoinAppliedCount), 0);
}

TEST_F(MembershipMetricsTest, CountsOlderVersionAndResurrectedMember) {
  add_roster(5, 0, 5, {0, 1});
  add_roster(6, 0, 4, {0, 1});
  EXPECT_EQ(measure_metric(kMembershipRegressionCount), 1);
  add_roster(7, 0, 6, {0, 1, 2});
  EXPECT_EQ(measure_metric(kMembershipRegressionCount), 2);
}

TEST_F(MembershipMetricsTest, CountsLostJoinAndLostLeave) {
  save_join();
  EXPECT_EQ(measure_metric(kAcknowledgedChangeLossCount), 0);
  set_final_call(5, {0, 1, 2});
  EXPECT_EQ(measure_metric(kAcknowledgedChangeLossCount), 1);
  add_outcome(21, 3, add_request(20, 3, kLeave), kSaved, 5);
  EXPECT_EQ(measure_metric(kAcknowledgedChangeLossCount), 0);
  set_final_call(6, {0, 1, 2, 3});
  EXPECT_EQ(measure_metric(kAcknowledgedChangeLossCount), 1);
}

TEST_F(MembershipMetricsTest, DistinguishesUnreadCallFromLostChange) {
  events.add_event(history::Call{1, "unread", 0});
  events.add_event(history::Participant{4, 0, 0, 0});
  events.add_event(history::Incarnation{4, 4, 1});
  add_outcome(2, 4, add_request(1, 4, kJoin), kSaved, 1);
  EXPECT_TRUE(std::isnan(measure_metric(kAcknowledgedChangeLossCount)));
  set_final_call(4, {0, 1});
  EXPECT_EQ(measure_metric(kAcknowledgedChangeLossCount), 1);
}

TEST_F(MembershipMetricsTest, CountsLostSourceLeaveUnlessSuperseded) {
  add_outcome(6, 0, add_request(5, 0, kSourceLeave, 1), kSaved, 4);
  set_final_call(4, {0, 1, 2});
  EXPECT_EQ(measure_metric(kAcknowledgedChangeLossCount), 1);
  final_call.members[0].excluded_sources = {1};
  EXPECT_EQ(measure_metric(kAcknowledgedChangeLossCount), 0);
  final_call.members[0].excluded_sources.clear();
  add_request(7, 0, kSourceJoin, 1);
  EXPECT_EQ(measure_metric(kAcknowledgedChangeLossCount), 0);
}

TEST_F(MembershipMetricsTest, CountsRemovalOfRunningMemberOnly) {
  add_roster(20, 0, 4, {0, 1});
  set_final_call(4, {0, 1});
  EXPECT_EQ(measure_metric(kUnrequestedRemovalCount), 1);
  add_fault(5, {.action = FaultAction::kKill}, {.target = {.participants = {2}}});
  EXPECT_EQ(measure_metric(kUnrequestedRemovalCount), 0);
  EXPECT_EQ(measure_metric(kAcknowledgedChangeLossCount), 0);
  events.add_event(history::Removal{25 * kSecond, 1});
  EXPECT_EQ(measure_metric(kUnrequestedRemovalCount), 1);
}

TEST_F(MembershipMetricsTest, LeaveThatALateGeneratorRequestsAfterTheEndIsNoRemoval) {
  const double leave_s = scenario.duration_s + kDrainDurationS + 1;
  add_outcome(leave_s + 0.1, 2, add_request(leave_s, 2, history::RequestKind::kLeave),
              history::Result::kSaved, 4);
  set_final_call(4, {0, 1});
  EXPECT_EQ(measure_metric(kUnrequestedRemovalCount), 0);
  add_roster(20, 0, 4, {0, 1});
  EXPECT_EQ(measure_metric(kUnrequestedRemovalCount), 1);
}

// A browser repeats a join whose outcome is unknown at another gateway, within one request.
TEST_F(RecordedRun, KnownIssueRepeatedAttemptOfABrowserIsNotChargedToAnEarlierRefusal) {
  events.add_event(history::Participant{.participant = 3, .uses_webrtc = true});
  events.add_event(history::Incarnation{3, 3, 0});
  add_outcome(5.5, 3, add_request(5, 3, kJoin), kRefused);
  const uint64_t request = add_request(6, 3, kJoin);
  add_roster(7, 0, 4, {0, 1, 2, 3});
  ASSERT_EQ(measure_metric(kRefusedJoinAppliedCount), 0);
  add_outcome(9, 3, request, kSaved, 5);
  events.add_event(history::Roster{convert_seconds(9), 3, kCallId, 5, {{3, 14}}});
  testing::expect_known_issue([&] { EXPECT_EQ(measure_metric(kRefusedJoinAppliedCount), 0); });
}

}  // namespace
}  // namespace listcast::lab::check
