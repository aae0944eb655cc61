#include "client/receive/loss_reporter.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace listcast::client {
namespace {

TEST(LossReporterTest, EpisodesCountEachLossOfADegradedWindowOnce) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SeededRandom random(seed);
    LossReporter reporter;
    TimePoint now(100s);
    uint64_t lost_count = 0;
    std::map<uint64_t, uint64_t> episode_counts;
    for (uint64_t round = 0; round < 300; ++round) {
      now += 1s + random.draw_below(100) * 1ms;
      // Each burst makes its window degraded.
      const uint64_t burst =
          round < 250 && random.draw_below(12) == 0 ? 10 + random.draw_below(40) : 0;
      lost_count += burst;
      reporter.add_sample(now, MemberId{1}, TrackId{0}, {{50, burst}, {now - 1s, now}});
      const bool has_relay = round / 20 % 3 != seed % 3;
      const telemetry::LossReport report = reporter.finish_round(now, has_relay);
      if (!has_relay || report.flows.empty() || random.draw_below(4) == 0) continue;
      ASSERT_EQ(report.flows[0].total.lost, report.lost_count);
      episode_counts[report.episode] = report.lost_count;
    }
    for (const auto& [episode, count] : episode_counts) lost_count -= count;
    EXPECT_EQ(lost_count, 0) << seed;
    EXPECT_TRUE(reporter.finish_round(now, /*has_relay=*/true).flows.empty()) << seed;
  }
}

TEST(LossReporterTest, ReportListsTheWorstFlowsAndCountsAll) {
  LossReporter reporter;
  const TimePoint now(100s);
  for (uint32_t sender = 1; sender <= 100; ++sender) {
    reporter.add_sample(now, MemberId{sender}, TrackId{0}, {{200, sender + 1}, {now, now}});
  }
  const telemetry::LossReport report = reporter.finish_round(now, /*has_relay=*/true);
  ASSERT_EQ(report.flows.size(), telemetry::kMaxReportedFlowCount);
  EXPECT_EQ(report.flows[0].sender, MemberId{100});
  EXPECT_EQ(report.lost_count, 5150);
  EXPECT_EQ(telemetry::parse_loss_report(telemetry::encode_loss_report(report)), report);
}

}  // namespace
}  // namespace listcast::client
