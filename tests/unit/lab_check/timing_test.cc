#include <gmock/gmock.h>

#include "io/temporary_directory.h"
#include "lab/summary/merge.h"
#include "recorded_run.h"

namespace listcast::lab::check {
namespace {

using testing::HasSubstr;
using timing::TaskKind;

class TimingTest : public RecordedRun {
 protected:
  TimingTest() : RecordedRun({0, 1}) {
    scenario.phases = {{"before", {0, 9}}, {"loss", {9, 20}}};
    events.add_event(history::GatewayConnection{-4 * kSecond, 0, "g0"});
    events.add_event(history::GatewayConnection{-4 * kSecond, 1, "g1"});
  }

  timing::PhaseTimes measure_times() const {
    return timing::measure_task_times(scenario, build_history(), 1);
  }

  void move_browser(int64_t time_ms, uint32_t participant, const std::string& gateway) {
    events.add_event(history::GatewayUse{time_ms * kMillisecond, participant});
    events.add_event(history::GatewayUse{(time_ms + 1) * kMillisecond, participant, gateway});
    events.add_event(
        history::GatewayConnection{(time_ms + 200) * kMillisecond, participant, gateway});
  }
};

TEST_F(TimingTest, AFailoverCountsFromTheFaultAndAnotherMoveFromItsStart) {
  move_browser(3000, 1, "g0");
  move_browser(5000, 1, "g1");
  add_fault(10, {.action = FaultAction::kKill}, {.target = {{"g0"}}});
  move_browser(10'500, 0, "g1");
  drop_packets(0, 1, 10, 11);
  const timing::PhaseTimes times = measure_times();

  EXPECT_THAT(times.at({1, TaskKind::kOtherMove}).durations.counts,
              testing::ElementsAre(std::pair(200 * kMillisecond, 2)));
  EXPECT_THAT(times.at({2, TaskKind::kFailover}).durations.counts,
              testing::ElementsAre(std::pair(700 * kMillisecond, 1)));
  EXPECT_FALSE(times.contains({1, TaskKind::kFailover}));
  EXPECT_FALSE(times.contains({2, TaskKind::kOtherMove}));
  EXPECT_EQ(times.at({2, TaskKind::kFaultedAudioGap}).durations.get_percentile_ns(100),
            1020 * kMillisecond);
  EXPECT_EQ(times.at({2, TaskKind::kOtherAudioGap}).durations.get_percentile_ns(100),
            20 * kMillisecond);
  EXPECT_EQ(times.at({1, TaskKind::kAddedDelay}).durations.count_durations(), 6 * 9 * 50);
}

TEST_F(TimingTest, ABrowserThatNeverReconnectsNeverFinishes) {
  add_fault(10, {.action = FaultAction::kKill}, {.target = {{"g0"}}});
  const timing::TaskTimes times = measure_times().at({2, TaskKind::kFailover});
  EXPECT_EQ(times.durations.get_percentile_ns(50), kNever);
  EXPECT_EQ(times.last_end_ns, kNever);
}

TEST_F(TimingTest, AMergeRanksTheMachinesAndDescribesTheLast) {
  scenario.environment.machine_count = 10;
  const io::TemporaryDirectory directory;
  for (size_t machine = 0; machine < 10; ++machine) {
    const auto index = static_cast<int64_t>(machine);
    history::History history;
    history.add_event(
        history::NodeStart{(2 + index) * kSecond, kSecond, "n" + std::to_string(machine), machine});
    // Half of this sample lies in the first phase.
    history.add_event(history::MachineLoad{.time_ns = 18 * kSecond,
                                           .machine = machine,
                                           .role = "servers",
                                           .cpu_count = 2,
                                           .user_ns = 18 * kSecond,
                                           .steal_ns = machine == 9 ? 9 * kSecond : 0});
    history.add_event(
        history::ProcessLoad{18 * kSecond, 0, machine, "relay", 9 * kSecond, 0, 36 * kSecond});
    save_summary(summarize_history(scenario, machine, history, 1),
                 directory.get_path() / (std::to_string(machine) + std::string(kSummarySuffix)));
  }
  const std::string notes = merge_summaries(scenario, load_summaries(directory.get_path())).notes;

  EXPECT_THAT(notes, HasSubstr("| before | node start | 10 | 5000 | 10000 | 10000 |  | 10 | "
                               "5.00 | 9.00 | 10.00 |"));
  EXPECT_THAT(notes, HasSubstr("| before | relay | 5.00 | 0.00 | 20.00 | 0.50 |"));
  EXPECT_THAT(notes, HasSubstr("| before | servers | 10 | 20 | 50.0 | 0.0 | 0.0 | 0.0 | 2.5 | "
                               "47.5 | 25.0 | 50 |"));
  EXPECT_THAT(notes, HasSubstr("| machine 9 (50% busy, 25% steal) | 1; 1 | n9, from 1.00 s |"));
}

}  // namespace
}  // namespace listcast::lab::check
