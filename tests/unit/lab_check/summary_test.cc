#include <gmock/gmock.h>

#include "io/temporary_directory.h"
#include "lab/summary/merge.h"
#include "recorded_run.h"

namespace listcast::lab::check {
namespace {

using enum Metric;
using history::Hop;
using history::HopKind;

class SummaryTest : public RecordedRun {
 protected:
  SummaryTest() { scenario.environment.machine_count = 2; }

  // Merges two summaries after a round trip through their files.
  MergedReport merge_machines(const MachineSummary& first, const MachineSummary& second) const {
    const io::TemporaryDirectory directory;
    save_summary(first, directory.get_path() / "a.summary.gz");
    save_summary(second, directory.get_path() / "b.summary.gz");
    return merge_summaries(scenario, load_summaries(directory.get_path()));
  }

  const history::Validity punctual{"generator", 1};
};

TEST_F(SummaryTest, AggregatesEachKindOfMetric) {
  scenario.expect = {{"", kDeliveryRatio, Comparison::kAtLeast, 0.99},
                     {"", kDuplicateCount},
                     {"", kMembershipApplyMaxMs},
                     {"", kFlowDeliveryRatioP1},
                     {"", kAcknowledgedChangeLossCount}};
  const MergedReport merged = merge_machines(
      {0, {{.value = 1, .weight = 300}, {2}, {20}, {1}, {0}}, {punctual}},
      {1,
       {{.value = 0.6, .weight = 100}, {3}, {kInfinity}, {0.5}, {}},
       {history::Validity{"generator", 9}, history::Stall{3 * kSecond, 2 * kSecond, 1}}});
  const std::vector<CheckResult>& checks = merged.report.checks;
  EXPECT_EQ(checks[0].value, 0.9);
  EXPECT_EQ(checks[0].status, Status::kFail);
  EXPECT_EQ(checks[1].value, 5);
  EXPECT_EQ(checks[2].value, kInfinity);
  EXPECT_EQ(checks[3].value, 0.5);
  EXPECT_EQ(checks[4].status, Status::kNotExercised);
  EXPECT_EQ(merged.report.invalidity_reasons.size(), 1);
  EXPECT_THAT(merged.notes, testing::HasSubstr("at 3 s, 1 machines stalled: 1\n"));
}

TEST_F(SummaryTest, ALateRelayMachineQualifiesOnlyTheCallsThatUsedIt) {
  drop_packets(0, 1, 0, 15);
  const double ratio = measure_metric(kDeliveryRatio);
  const history::History history = build_history();
  MachineSummary participants = summarize_history(scenario, 0, history, 1);
  ASSERT_EQ(participants.calls.size(), 1);
  EXPECT_EQ(participants.calls[0].measurements[0].value, ratio);
  participants.calls.push_back({{"r0"}, {{.value = 1, .weight = 10}}});
  const auto get_notes = [&](const std::string& late_relay) {
    return merge_machines(
               participants,
               {1, {}, {history::Validity{"proxy", 9}, history::CpuSample{0, late_relay}}})
        .notes;
  };
  EXPECT_THAT(get_notes("r1"), testing::ContainsRegex("1 of 2 calls.*delivery_ratio +1 "));
  EXPECT_THAT(get_notes("r9"), testing::ContainsRegex("2 of 2 calls.*delivery_ratio +0.9"));
}

TEST_F(SummaryTest, AVerdictOnLossThatAnotherMachineObservedIsNotFalseBlame) {
  scenario.expect = {{"P7", kFalseBlameCount}};
  const Hop link{HopKind::kRelayLink, 0, "r0", "r1"};
  history::History monitor;
  monitor.add_event(history::VerdictPoll{});
  monitor.add_event(history::Verdict{8 * kSecond, link});
  history::History relay;
  const auto count_false_blame = [&] {
    return merge_machines(summarize_history(scenario, 0, monitor, 1),
                          summarize_history(scenario, 1, relay, 1))
        .report.checks[0]
        .value;
  };
  relay.add_event(history::ObservedLoss{12 * kSecond, 11 * kSecond, {link}});
  relay.add_event(
      history::ObservedLoss{7 * kSecond, 6 * kSecond, {{HopKind::kRelayLink, 0, "r1", "r0"}}});
  EXPECT_EQ(count_false_blame(), 1);
  relay.add_event(history::ObservedLoss{7 * kSecond, 6 * kSecond, {link}});
  EXPECT_EQ(count_false_blame(), 0);
}

TEST_F(SummaryTest, RefusesARepeatedMachineAndATruncatedFile) {
  EXPECT_THROW(merge_machines({1}, {1}), std::runtime_error);
  const io::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "a.summary.gz";
  save_summary({0, {}, {punctual}}, path);
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 4);
  EXPECT_THROW(load_summary(path), std::runtime_error);
}

}  // namespace
}  // namespace listcast::lab::check
