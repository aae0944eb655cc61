#include "monitor/outage_log.h"

#include <gmock/gmock.h>

namespace listcast::monitor {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr CallId kCall{7};

// Polls once per second. The relay has answered from second 90 to 99. Its neighbors are a and b.
class OutageLogTest : public ::testing::Test {
 protected:
  OutageLogTest() { answer_polls(10); }

  void poll_neighbors() {
    for (const char* neighbor : {"a", "b"}) {
      links.record_links(neighbor, {0, now}, {{.neighbor = "relay", .is_responsive = true}});
    }
  }

  void answer_polls(int count, bool is_draining = false) {
    for (; count > 0; --count, ++now) {
      poll_neighbors();
      log.record_answer(
          {{now, now + 0.01}, process_started_at, process_started_at, is_draining, {kCall}});
    }
  }

  void fail_polls(int count, bool is_port_closed = false) {
    for (; count > 0; --count) {
      poll_neighbors();
      log.record_failure(now++, "error", is_port_closed);
    }
  }

  void silence_all_links(const Period& silence) {
    for (const char* neighbor : {"a", "b"}) links.record_silence(neighbor, "relay", silence);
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
  LinkLog links;
  OutageLog log{"relay", links};
};

TEST_F(OutageLogTest, NamesTheLinkOnceTheRelayHasKeptAnswering) {
  EXPECT_EQ(explain_silence({99.5, 100.5}), Cause::kUndecided);
  EXPECT_EQ(log.explain_failover(99.5), Cause::kUndecided);
  answer_polls(4);
  EXPECT_EQ(explain_silence({99.5, 103}), Cause::kOther);
  EXPECT_EQ(log.explain_failover(99.5), Cause::kOther);
  EXPECT_THAT(log.take_outages(), IsEmpty());
}

TEST_F(OutageLogTest, ListsCallsOnlyOnceAllNeighborsConfirmASilentFailure) {
  fail_polls(2);
  EXPECT_NE(log.find_current_outage(), nullptr);
  EXPECT_THAT(take_interrupted_calls(), IsEmpty());
  links.record_silence("a", "relay", {99.5, 101});
  EXPECT_THAT(take_interrupted_calls(), IsEmpty());
  links.record_silence("b", "relay", {99.5, 101});
  EXPECT_THAT(take_interrupted_calls(), ElementsAre(kCall));
  EXPECT_EQ(log.explain_failover(99.6), Cause::kRelay);
  EXPECT_NE(explain_silence({99.5, 101}), Cause::kOther);
  process_started_at = 101.5;
  answer_polls(1);
  EXPECT_EQ(explain_silence({99.5, 102}), Cause::kRelay);
}

TEST_F(OutageLogTest, NamesALinkThatFailedWhileOnlyTheMonitorWasCutOff) {
  fail_polls(56);
  links.record_silence("a", "relay", {150, 155});
  EXPECT_EQ(explain_silence({150, 155}), Cause::kUndecided);
  fail_polls(44);
  EXPECT_EQ(explain_silence({150, 155}), Cause::kOther);
  answer_polls(2);
  EXPECT_EQ(explain_silence({150, 155}), Cause::kOther);
  EXPECT_THAT(take_interrupted_calls(), IsEmpty());
}

TEST_F(OutageLogTest, DrainThatOnlyANeighborReportsListsNoCall) {
  links.record_drain("relay", 99.5);
  fail_polls(4, /*is_port_closed=*/true);
  silence_all_links({101, 104});
  EXPECT_THAT(take_interrupted_calls(), IsEmpty());
  process_started_at = 103.5;
  answer_polls(5);
  EXPECT_THAT(take_interrupted_calls(), IsEmpty());
  EXPECT_EQ(log.explain_failover(101), Cause::kOther);
  EXPECT_EQ(explain_silence({101, 104}), Cause::kRelay);
}

TEST_F(OutageLogTest, LateReportOfADrainRefutesTheFailure) {
  fail_polls(4);
  silence_all_links({101, 104});
  ASSERT_THAT(take_interrupted_calls(), ElementsAre(kCall));
  links.record_drain("relay", 99.5);
  const Outage outage = log.take_outages().at(0);
  EXPECT_TRUE(outage.is_refuted);
  EXPECT_FALSE(outage.interrupts_calls());
}

TEST_F(OutageLogTest, DrainsOfThePreviousAndTheNextProcessHideNoCrash) {
  links.record_drain("relay", 98.5);
  fail_polls(5);
  silence_all_links({99.5, 102});
  links.record_drain("relay", 103);
  EXPECT_THAT(take_interrupted_calls(), ElementsAre(kCall));
}

TEST_F(OutageLogTest, OneTimeoutAtARemovalIsAFailureOnlyWithASilentLink) {
  fail_polls(1);
  log.record_removal(102);
  EXPECT_THAT(log.take_outages(), IsEmpty());
  silence_all_links({99.5, 101});
  EXPECT_THAT(take_interrupted_calls(), ElementsAre(kCall));
}

TEST_F(OutageLogTest, TwoTimeoutsAtARemovalAreAFailureWithoutASilentLink) {
  fail_polls(2);
  log.record_removal(104);
  EXPECT_THAT(take_interrupted_calls(), ElementsAre(kCall));
}

TEST_F(OutageLogTest, NoticesARestartBetweenTwoPolls) {
  process_started_at = 99.8;
  answer_polls(1);
  EXPECT_THAT(take_interrupted_calls(), ElementsAre(kCall));
  EXPECT_THAT(log.take_outages(), IsEmpty());
}

TEST_F(OutageLogTest, NamesALinkThatStaysDeadAfterTheRelayReturns) {
  silence_all_links({99.5, 109});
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
  silence_all_links({100.5, 105});
  fail_polls(5, /*is_port_closed=*/true);
  process_started_at = 105.5;
  answer_polls(1);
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

TEST_F(OutageLogTest, OnlyALongStallOrKernelDropsExplainLossOnALink) {
  log.record_slowdown({80, 82}, 0.15);
  log.record_slowdown({86, 88}, 0.8);
  log.record_slowdown({92, 94}, 0, /*has_kernel_drops=*/true);
  log.record_slowdown({92, 94}, 0.15);
  EXPECT_EQ(log.explain_failover(81), Cause::kRelay);
  EXPECT_EQ(log.explain_loss(81), Cause::kOther);
  EXPECT_EQ(log.explain_loss(87), Cause::kRelay);
  EXPECT_EQ(log.explain_loss(93), Cause::kRelay);
}

TEST_F(OutageLogTest, LossOnALinkAwaitsTheVerdictOnABurstOfInterfaceDrops) {
  const double loss_at = now;
  answer_polls(6);
  EXPECT_EQ(log.explain_loss(loss_at), Cause::kUndecided);
  answer_polls(4);
  EXPECT_EQ(log.explain_loss(loss_at), Cause::kOther);
}

TEST_F(OutageLogTest, LossOnALinkIsDecidedWhileThePollsFail) {
  fail_polls(2);
  const double loss_at = now;
  fail_polls(6);
  EXPECT_EQ(log.explain_loss(loss_at), Cause::kUndecided);
  fail_polls(4);
  EXPECT_EQ(log.explain_loss(loss_at), Cause::kOther);
}

TEST_F(OutageLogTest, LossOnALinkIsDecidedAfterADrain) {
  const double loss_at = now;
  answer_polls(3);
  answer_polls(1, /*is_draining=*/true);
  fail_polls(6, /*is_port_closed=*/true);
  EXPECT_EQ(log.explain_loss(loss_at), Cause::kOther);
}

TEST_F(OutageLogTest, LossOnALinkIsDecidedAtARemoval) {
  const double loss_at = now;
  answer_polls(4);
  log.record_removal(now);
  EXPECT_EQ(log.explain_loss(loss_at), Cause::kOther);
}

TEST_F(OutageLogTest, LossInASilenceAwaitsTheReportOfAStall) {
  const double loss_at = now;
  links.record_silence("a", "relay", {loss_at, loss_at + 10});
  for (; now < loss_at + 10; ++now) log.record_failure(now, "error", /*is_port_closed=*/false);
  EXPECT_NE(log.explain_loss(loss_at), Cause::kOther);
}

TEST_F(OutageLogTest, OneLongStallExplainsNoLaterLoss) {
  const double stall_at = now;
  // Short delays extend the `slow` verdict.
  while (now < stall_at + 60) {
    answer_polls(1);
    log.record_slowdown({stall_at - 1, now}, 0.7, /*has_kernel_drops=*/false, stall_at);
  }
  EXPECT_EQ(log.explain_loss(stall_at), Cause::kRelay);
  EXPECT_EQ(log.explain_loss(stall_at + 40), Cause::kOther);
}

TEST_F(OutageLogTest, KillWithinThePromisedDelayOfADrainInterruptsCalls) {
  links.record_drain("relay", now);
  log.record_answer({{now, now},
                     process_started_at,
                     process_started_at,
                     /*is_draining=*/true,
                     {kCall},
                     /*has_neighbors=*/true,
                     /*exit_delay_s=*/2});
  ++now;
  fail_polls(3, /*is_port_closed=*/true);
  silence_all_links({now - 3.5, now});
  fail_polls(3, /*is_port_closed=*/true);
  EXPECT_THAT(take_interrupted_calls(), ElementsAre(kCall));
}

TEST_F(OutageLogTest, RelayHasRunOnlyOutsideItsOutages) {
  fail_polls(10, /*is_port_closed=*/true);
  process_started_at = now;
  answer_polls(5);
  EXPECT_TRUE(log.was_running(95));
  EXPECT_FALSE(log.was_running(105));
  EXPECT_TRUE(log.was_running(112));
  EXPECT_FALSE(log.was_running(120));
}

TEST(StartingNodeTest, FailedPollsBeforeTheFirstAnswerAreNoRestart) {
  for (const int failed_poll_count : {1, 3}) {
    const LinkLog links;
    OutageLog log("relay", links);
    double now = 100;
    for (; now < 100 + failed_poll_count; ++now)
      log.record_failure(now, "connection refused", /*is_port_closed=*/true);
    const double process_started_at = now - 0.9;
    for (; now < 110; ++now) log.record_answer({{now, now + 0.01}, 1, process_started_at});
    const std::vector<Outage> outages = log.take_outages();
    ASSERT_EQ(outages.size(), failed_poll_count >= 2 ? 1 : 0);
    for (const Outage& outage : outages) EXPECT_EQ(outage.error, "connection refused");
  }
}

TEST_F(OutageLogTest, LearnsFromANeighborOfACrashBeforeTheFirstPoll) {
  silence_all_links({30, 50.5});
  EXPECT_EQ(explain_silence({30, 50.5}), Cause::kRelay);
  EXPECT_EQ(log.explain_failover(30.2), Cause::kRelay);
  EXPECT_EQ(log.explain_failover(10), Cause::kOther);
  const std::vector<Outage> outages = log.take_outages();
  ASSERT_EQ(outages.size(), 1);
  EXPECT_EQ(outages[0].started_at, 30);
  EXPECT_EQ(outages[0].ended_at, 50);
}

TEST_F(OutageLogTest, CutThatOneNeighborDoesNotShareIsADeadLink) {
  links.record_silence("a", "relay", {99.5, 115});
  fail_polls(15);
  EXPECT_EQ(explain_silence({99.5, 115}), Cause::kOther);
  answer_polls(5);
  EXPECT_EQ(log.explain_failover(99.6), Cause::kOther);
  EXPECT_THAT(take_interrupted_calls(), IsEmpty());
}

TEST_F(OutageLogTest, RejectedPollsInterruptNoCall) {
  fail_polls(6, /*is_port_closed=*/true);
  EXPECT_THAT(take_interrupted_calls(), IsEmpty());
  answer_polls(10);
  EXPECT_THAT(take_interrupted_calls(), IsEmpty());
}

TEST_F(OutageLogTest, ReturnOfAnIsolatedSiteRefutesItsFailure) {
  links.record_silence("a", "relay", {99.5, 120});
  for (; now < 120; ++now) {
    links.record_failure("b");
    log.record_failure(now, "error", /*is_port_closed=*/false);
  }
  EXPECT_THAT(take_interrupted_calls(), ElementsAre(kCall));
  EXPECT_EQ(explain_silence({99.5, 120}), Cause::kUndecided);
  answer_polls(3);
  EXPECT_THAT(log.take_outages(), ElementsAre(::testing::Field(&Outage::is_refuted, true)));
  EXPECT_EQ(explain_silence({99.5, 120}), Cause::kOther);
}

TEST_F(OutageLogTest, RestartDuringAPauseOfTheMonitorListsNoCall) {
  now = 113;
  process_started_at = 111;
  answer_polls(5);
  const std::vector<Outage> outages = log.take_outages();
  ASSERT_EQ(outages.size(), 1);
  EXPECT_EQ(outages[0].started_at, 111);
  EXPECT_FALSE(outages[0].interrupts_calls());
}

TEST_F(OutageLogTest, FindsTheCrashOfAnEarlierProcess) {
  silence_all_links({20, 23});
  EXPECT_EQ(log.explain_failover(20.1), Cause::kRelay);
  EXPECT_THAT(log.take_outages(), ElementsAre(::testing::Field(&Outage::ended_at, 23)));
}

TEST_F(OutageLogTest, FindsARestartThatWasShorterThanASilence) {
  EXPECT_EQ(log.explain_failover(49.7), Cause::kRelay);
}

TEST_F(OutageLogTest, DeadLinkBeforeARestartIsNoCrash) {
  links.record_silence("a", "relay", {30, 50.5});
  EXPECT_EQ(explain_silence({30, 50.5}), Cause::kOther);
  EXPECT_EQ(log.explain_failover(30.2), Cause::kOther);
  EXPECT_THAT(log.take_outages(), IsEmpty());
}

class MonitorCutTest : public OutageLogTest {
 protected:
  static constexpr CallId kLaterCall{8};

  // The relay is down for 5 s, and the polls fail for 20 s more.
  void crash_relay() {
    const double crash_at = now;
    for (int second = 1; second <= 5; ++second) {
      fail_polls(1);
      for (const char* neighbor : {"a", "b"}) {
        links.record_silence(neighbor, "relay", {crash_at, now}, {kLaterCall});
      }
      explain_silence({crash_at, now});
    }
    EXPECT_EQ(log.explain_failover(crash_at), Cause::kRelay);
    fail_polls(20);
  }

  void expect_failure(double started_at, CallId call) {
    const std::vector<Outage> outages = log.take_outages();
    ASSERT_EQ(outages.size(), 2);
    EXPECT_TRUE(outages[0].is_nested && outages[0].interrupts_calls());
    EXPECT_EQ(outages[0].started_at, started_at);
    EXPECT_EQ(outages[0].ended_at, started_at + 5);
    EXPECT_THAT(outages[0].calls, ElementsAre(call));
    EXPECT_FALSE(outages[1].interrupts_calls());
  }
};

TEST_F(MonitorCutTest, CrashAtItsStartEndsWhenTheNeighborsHearTheRelay) {
  crash_relay();
  expect_failure(100, kCall);
}

TEST_F(MonitorCutTest, LaterCrashListsTheCallsOfItsOwnTime) {
  fail_polls(9);
  crash_relay();
  expect_failure(109, kLaterCall);
}

TEST_F(MonitorCutTest, DrainHidesNoLaterCrash) {
  links.record_drain("relay", 100);
  fail_polls(30);
  crash_relay();
  expect_failure(130, kLaterCall);
}

TEST_F(MonitorCutTest, LateReportOfANeighborThatHeardTheRelayRefutesOnlyAFalseFailure) {
  for (const bool has_restarted : {false, true}) {
    fail_polls(20);
    for (int index = 0; index < 2; ++index) links.record_failure("b");
    const Period silence{now - 1, now + 5};
    links.record_silence("a", "relay", silence, {kLaterCall});
    ASSERT_EQ(log.explain_failover(silence.start), Cause::kRelay);
    ASSERT_THAT(take_interrupted_calls(), ElementsAre(kLaterCall));
    now = silence.end;
    fail_polls(40);
    if (has_restarted) process_started_at = silence.end;
    answer_polls(8);
    EXPECT_EQ(std::ranges::count_if(
                  log.take_outages(),
                  [](const Outage& outage) { return outage.is_nested && outage.is_refuted; }),
              has_restarted ? 0 : 1);
    EXPECT_EQ(log.explain_failover(silence.start), has_restarted ? Cause::kRelay : Cause::kOther);
  }
}

TEST_F(OutageLogTest, KeepsDecidingAfterItsClockHasSteppedBack) {
  now = 70;
  answer_polls(1);
  EXPECT_EQ(explain_silence({70.5, 71}), Cause::kUndecided);
  answer_polls(4);
  EXPECT_EQ(explain_silence({70.5, 74}), Cause::kOther);
}

}  // namespace
}  // namespace listcast::monitor
