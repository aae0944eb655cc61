#include "tests/support/known_issue.h"

#include "telemetry/link_meter.h"

namespace listcast::telemetry {
namespace {

TEST(LinkMeterKnownIssueTest, LossThatSettlesAfterALongReorderAllowanceIsDatedAtItsFirstDrop) {
  LinkMeter meter;
  link::SessionStatistics statistics;
  TimePoint now{100s};
  const auto add_samples = [&](int sample_count, uint64_t gap_count, uint64_t settled_count) {
    while (sample_count-- > 0) {
      now += kSampleInterval;
      statistics.inbound.expected_count += 100;
      statistics.inbound.received_count += 100 - gap_count;
      statistics.inbound.lost_count += settled_count;
      meter.add_sample(now, {statistics, true}, {}, now);
    }
  };
  add_samples(20, 0, 0);
  const TimePoint start_time = now;
  add_samples(6, 20, 0);
  add_samples(4, 20, 20);
  const LossPeriod& loss = meter.get_inbound().periods.get_latest();
  ASSERT_EQ(loss.count.lost, 80);
  testing::expect_known_issue([&] { EXPECT_LE(loss.period.start, start_time + 1s); });
}

}  // namespace
}  // namespace listcast::telemetry
