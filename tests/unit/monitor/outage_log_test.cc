#include "monitor/outage_log.h"

#include <gmock/gmock.h>

namespace listcast::monitor {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr CallId kCall{7};

// Polls once per second. The relay has answered from second 90 to 99.
class OutageLogTest : public testing::Test {
 protected:
  OutageLogTest() { answer_polls(10); }

  void answer_polls(int count, bool is_draining = false) {
    for (; count > 0; --count, ++now) {
      log.record_answer(
          {{now, now + 0.01}, process_started_at, process_started_at, is_draining, {kCall}});
    }
  }

  void fail_polls(int count, bool is_port_closed = false) {
    for (; count > 0; --count) log.record_failure(now++, "error", is_port_closed);
  }

  Cause explain_silence(Period silence) { return log.explain_silence(silence); }

  std::vector<CallId> take_interrupted_calls() {
    std::vector<CallId> calls;
    for (const Outage& outage : log.take_outages()) {
      if (outage.interrupts_calls()) std::ranges::copy(outage.calls, std::back_inserter(calls));
    }
    return calls;
  }

  double now = 90;
  double process_started_at = 50;
  OutageLog log;
};

TEST_F(OutageLogTest, NamesTheLinkOnceTheRelayHasKeptAnswering) {
  EXPECT_EQ(explain_silence({99.5, 100.5}), Cause::kUndecided);
  EXPECT_EQ(log.explain_failover(99.5), Cause::kUndecided);
  answer_polls(4);
  EXPECT_EQ(explain_silence({99.5, 103}), Cause::kOther);
  EXPECT_EQ(log.explain_failover(99.5), Cause::kOther);
  EXPECT_THAT(log.take_outages(), IsEmpty());
}

TEST_F(OutageLogTest, ListsCallsOnlyOnceANeighborConfirmsASilentFailure) {
  fail_polls(2);
  EXPECT_NE(log.find_current_outage(), nullptr);
  EXPECT_THAT(take_interrupted_calls(), IsEmpty());
  EXPECT_EQ(explain_silence({99.5, 101}), Cause::kRelay);
  EXPECT_EQ(log.explain_failover(99.6), Cause::kRelay);
  EXPECT_THAT(take_interrupted_calls(), ElementsAre(kCall));
}

TEST_F(OutageLogTest, NamesALinkThatFailedWhileOnlyTheMonitorWasCutOff) {
  fail_polls(100);
  EXPECT_EQ(explain_silence({150, 155}), Cause::kUndecided);
  answer_polls(2);
  EXPECT_EQ(explain_silence({150, 155}), Cause::kOther);
  EXPECT_THAT(take_interrupted_calls(), IsEmpty());
}

TEST_F(OutageLogTest, NoticesARestartBetweenTwoPolls) {
  process_started_at = 99.8;
  answer_polls(1);
  EXPECT_THAT(take_interrupted_calls(), ElementsAre(kCall));
  EXPECT_THAT(log.take_outages(), IsEmpty());
}

TEST_F(OutageLogTest, NamesALinkThatStaysDeadAfterTheRelayReturns) {
  fail_polls(10, /*is_port_closed=*/true);
  process_started_at = 109.5;
  answer_polls(30);
  EXPECT_EQ(explain_silence({99.5, 114}), Cause::kRelay);
  Period silence{99.5, 139};
  EXPECT_EQ(log.explain_silence(silence), Cause::kOther);
  EXPECT_EQ(silence.start, 109.5);
}

TEST_F(OutageLogTest, DrainInterruptsNoCall) {
  answer_polls(1, /*is_draining=*/true);
  fail_polls(5, /*is_port_closed=*/true);
  EXPECT_EQ(explain_silence({100.5, 105}), Cause::kRelay);
  EXPECT_NE(log.explain_failover(100.5), Cause::kRelay);
  EXPECT_THAT(take_interrupted_calls(), IsEmpty());
}

TEST_F(OutageLogTest, WaitsForTheReportOfAStallThatNoPollNoticed) {
  log.record_answer({{100, 101.5}, process_started_at, process_started_at});
  log.record_answer({{101.5, 101.51}, process_started_at, process_started_at});
  EXPECT_EQ(explain_silence({99.7, 101.5}), Cause::kUndecided);
  log.record_slowdown({99.9, 101.5}, 1.6);
  now = 102.5;
  answer_polls(3);
  EXPECT_EQ(explain_silence({99.7, 101.5}), Cause::kRelay);
  EXPECT_EQ(log.explain_failover(99.8), Cause::kRelay);
}

TEST_F(OutageLogTest, LearnsFromANeighborOfACrashBeforeTheFirstPoll) {
  EXPECT_EQ(explain_silence({30, 50.5}), Cause::kRelay);
  EXPECT_EQ(log.explain_failover(30.2), Cause::kRelay);
  EXPECT_EQ(log.explain_failover(10), Cause::kOther);
  const std::vector<Outage> outages = log.take_outages();
  ASSERT_EQ(outages.size(), 1);
  EXPECT_EQ(outages[0].started_at, 30);
  EXPECT_EQ(outages[0].ended_at, 50);
}

}  // namespace
}  // namespace listcast::monitor
