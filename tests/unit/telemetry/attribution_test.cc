#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "telemetry/api_format.h"
#include "tests/support/loss_report.h"
#include "tests/unit/telemetry/simulated_path.h"

namespace listcast::telemetry {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::IsSubsetOf;
using Path = SimulatedPath;

constexpr int kAudioRate = 50;
constexpr int kVideoRate = 165;
// The 15 s of P6, less one poll of the monitor.
constexpr Duration kAttributionTimeout = 14s;
// Fills the loss window with clean traffic, which dilutes new loss the most.
constexpr Duration kWarmUp = 14s;

TEST(AttributionTest, NamesOnlyTheLossyHop) {
  constexpr std::array kRatios{0.02, 0.05, 0.2, 0.5};
  for (uint64_t seed = 0; seed < 192; ++seed) {
    SCOPED_TRACE(seed);
    Path path(seed, {seed % 2 == 0 ? kAudioRate : kVideoRate, kAudioRate});
    path.run_for(kWarmUp);
    const double ratio = kRatios[seed / 2 % 4];
    const std::array<std::pair<PathHop, double*>, 4> faults{
        {{Path::get_uplink_hop(0), &path.uplink.loss_ratio},
         {Path::get_link_hop(), &path.relay_link.loss_ratio},
         {Path::get_relay_hop(Path::kEgress), &path.egress_shed_ratio},
         {Path::get_downlink_hop(0), &path.downlink.loss_ratio}}};
    const auto& [hop, injected_ratio] = faults[seed / 8 % 4];
    *injected_ratio = ratio;
    path.run_for(kAttributionTimeout);
    EXPECT_THAT(path.get_blamed_hops(), ElementsAre(hop));
  }
}

TEST(AttributionTest, VideoThatIsShedForALinkIsItsCongestionAndNoBlame) {
  Path path(1, {kVideoRate, kVideoRate});
  path.run_for(kWarmUp);
  RelayTelemetry& ingress = path.get_relay(Path::kIngress);
  for (int round = 0; round < 30; ++round) {
    ingress.count_link_congestion(Path::get_stream_id(1), Path::kEgress, 10);
    path.run_for(100ms);
  }
  const std::vector<Verdict> verdicts = ingress.list_verdicts(path.get_time());
  ASSERT_EQ(verdicts.size(), 1);
  EXPECT_EQ(verdicts[0].key, (VerdictKey{VerdictKind::kCongestion, Path::get_link_hop()}));
  EXPECT_THAT(verdicts[0].detail.calls, ElementsAre(Path::get_stream_id(1).call));
  EXPECT_EQ(ingress.get_drop_count(DropReason::kLinkCongestion), 300);
  EXPECT_TRUE(path.get_blamed_hops().empty());
}

TEST(AttributionTest, FindsTwoPercentVideoLossWithinFourSeconds) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Path path(seed, {kVideoRate});
    path.run_for(kWarmUp);
    path.relay_link.loss_ratio = 0.02;
    EXPECT_LE(path.run_until_blamed(Path::get_link_hop(), kAttributionTimeout), 4s) << seed;
  }
}

TEST(AttributionTest, FindsOneStreamsLossThatTheLinkAverageHides) {
  for (const bool is_repaired : {false, true}) {
    SCOPED_TRACE(is_repaired);
    std::vector<int> rates(40, kVideoRate);
    rates[0] = kAudioRate;
    Path path(1, rates);
    path.run_for(kWarmUp);
    path.relay_link = {.loss_ratio = 0.02, .stream_index = 0, .is_repaired = is_repaired};
    path.run_for(kAttributionTimeout);
    const std::vector<Verdict> verdicts = path.list_loss_verdicts();
    ASSERT_EQ(verdicts.size(), 1);
    EXPECT_EQ(verdicts[0].key.hop, Path::get_link_hop());
    const Evidence& evidence = verdicts[0].detail.current;
    EXPECT_LT(evidence.count.get_ratio(), 0.0005);
    EXPECT_EQ(evidence.worst_stream.value_or(StreamLoss{}).stream, Path::get_stream_id(0));
    EXPECT_THAT(verdicts[0].detail.calls, ElementsAre(Path::get_stream_id(0).call));
  }
}

TEST(AttributionTest, NamesAHopOfAPathWhoseSmallLossesAddUp) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    Path path(seed, {kAudioRate});
    path.run_for(kWarmUp);
    path.uplink.loss_ratio = path.relay_link.loss_ratio = path.downlink.loss_ratio = 0.006;
    path.run_for(kAttributionTimeout);
    EXPECT_FALSE(path.get_blamed_hops().empty()) << seed;
    EXPECT_THAT(path.get_blamed_hops(), IsSubsetOf({Path::get_uplink_hop(0), Path::get_link_hop(),
                                                    Path::get_downlink_hop(0)}));
  }
}

TEST(AttributionTest, ChargesSocketOverflowToTheRelayAndNotToItsInboundLink) {
  for (const double ratio : {0.015, 0.1, 0.6}) {
    Path path(1, std::vector(10, kVideoRate));
    path.run_for(kWarmUp);
    path.egress_overflow_ratio = ratio;
    path.run_for(kAttributionTimeout);
    const Trace trace = path.get_relay(Path::kEgress).list_traces(path.get_time(), CallId{1}).at(0);
    EXPECT_EQ(trace.hops.at(2).count.lost, 0);
    EXPECT_GT(trace.hops.at(3).count.lost, 0);
    path.egress_overflow_ratio = 0;
    path.run_for(20s);
    EXPECT_THAT(path.get_blamed_hops(), ElementsAre(Path::get_relay_hop(Path::kEgress)));
  }
}

TEST(AttributionTest, BlamesNothingForReorderingDelayMuteOmissionOrRestart) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    Path path(seed, {kVideoRate, kAudioRate, kVideoRate});
    path.run_for(3s);
    path.uplink = path.relay_link = path.downlink = {.reorder_ratio = 0.3, .reorder_delay = 150ms};
    path.run_for(8s);
    path.relay_link.delay = 300ms;
    path.run_for(3s);
    path.relay_link.delay = 5ms;
    path.muted_streams = {1};
    path.unlisted_streams = {2};
    path.run_for(8s);
    path.muted_streams = path.unlisted_streams = {};
    path.run_for(4s);
    path.restart_ingress();
    path.run_for(15s);
    EXPECT_THAT(path.get_blamed_hops(), IsEmpty());
    for (const CallId call : {CallId{1}, CallId{2}, CallId{3}}) {
      const auto traces = path.get_relay(Path::kEgress).list_traces(path.get_time(), call);
      EXPECT_EQ(compute_residual_loss_ratio(traces.at(0)), 0);
    }
  }
}

TEST(AttributionTest, ClearsAVerdictAndKeepsItForALateMonitor) {
  Path path(1, {kVideoRate});
  path.relay_link.loss_ratio = 0.1;
  path.run_for(10s);
  path.get_relay(Path::kEgress)
      .receive_loss_report(
          path.get_time(), Path::get_downlink_hop(0).peer,
          listcast::testing::encode_flow_loss(Path::get_stream_id(0), {1650, 165}));
  path.relay_link.loss_ratio = 0;
  path.run_for(15s);
  EXPECT_THAT(path.list_loss_verdicts(), IsEmpty());
  path.run_for(60s);
  const Snapshot snapshot = path.get_relay(Path::kEgress).take_snapshot(path.get_time(), {});
  ASSERT_EQ(snapshot.verdicts.size(), 1);
  EXPECT_FALSE(snapshot.verdicts[0].is_active);
  EXPECT_NEAR(snapshot.verdicts[0].detail.peak.count.get_ratio(), 0.1, 0.03);
  ASSERT_EQ(snapshot.degradations.size(), 1);
  EXPECT_EQ(snapshot.degradations[0].detail.find_lossy_hop(), Path::get_link_hop());
}

// Returns the only verdict of the egress relay as the API shows it, with the path's clock as Unix
// time.
nlohmann::json format_only_verdict(Path& path) {
  const topology::Topology topology(
      {.sites = {{"site"}}, .relays = {{.name = "egress", .id = Path::kEgress, .site = "site"}}});
  const TimePoint now = path.get_time();
  const Snapshot snapshot = path.get_relay(Path::kEgress).take_snapshot(now, {});
  EXPECT_EQ(snapshot.verdicts.size(), 1);
  return ApiFormat(topology, now, WallTime(now.time_since_epoch()))
      .format_event(snapshot.verdicts.at(0));
}

TEST(AttributionTest, ReportsThePeriodAndRatioOfAShortLossAndAllItsCalls) {
  Path path(1, std::vector(40, kAudioRate));
  path.run_for(kWarmUp);
  const double start_s = to_seconds(path.get_time().time_since_epoch());
  path.relay_link.loss_ratio = 0.05;
  path.run_for(5s);
  path.relay_link.loss_ratio = 0;
  path.run_for(30s);
  const nlohmann::json event = format_only_verdict(path);
  EXPECT_NEAR(event["started_at"], start_s, 1);
  EXPECT_NEAR(event["last_seen_at"], start_s + 5, 1);
  EXPECT_NEAR(event["loss_percent"], 5, 0.8);
  EXPECT_EQ(event["calls"].size(), 40);
}

TEST(AttributionTest, NamesARepairedLinkButNoDegradedFlow) {
  Path path(1, std::vector(6, kVideoRate));
  path.run_for(kWarmUp);
  path.relay_link = {.loss_ratio = 0.05, .delay = 20ms, .is_repaired = true};
  path.run_for(kAttributionTimeout);
  const nlohmann::json event = format_only_verdict(path);
  EXPECT_NEAR(event["loss_percent"], 5, 0.5);
  EXPECT_GT(event["evidence"]["residual"]["sent"], 10'000);
  EXPECT_EQ(event["evidence"]["residual"]["lost"], 0);
  EXPECT_EQ(event["calls"].size(), 6);

  const RelayTelemetry& egress = path.get_relay(Path::kEgress);
  const HopMeasurement link = egress.list_traces(path.get_time(), CallId{1}).at(0).hops.at(2);
  EXPECT_NEAR(link.count.get_ratio(), 0.05, 0.005);
  EXPECT_LT(link.residual.get_ratio(), 0.001);
  EXPECT_LT(compute_residual_loss_ratio(egress.list_traces(path.get_time(), CallId{1}).at(0)),
            0.001);
}

TEST(AttributionTest, TracesEachHopsLoss) {
  Path path(1, {kVideoRate});
  path.uplink.loss_ratio = 0.03;
  path.relay_link.loss_ratio = 0.1;
  path.downlink.loss_ratio = 0.2;
  path.run_for(kWarmUp);
  const std::vector<Trace> traces =
      path.get_relay(Path::kEgress).list_traces(path.get_time(), CallId{1});
  ASSERT_EQ(traces.size(), 1);
  const std::vector<std::pair<PathHop, double>> expected = {
      {Path::get_uplink_hop(0), 0.03},
      {Path::get_relay_hop(Path::kIngress), 0},
      {Path::get_link_hop(), 0.1},
      {Path::get_relay_hop(Path::kEgress), 0},
      {Path::get_downlink_hop(0), 0.2}};
  ASSERT_EQ(traces[0].hops.size(), expected.size());
  for (size_t index = 0; index < expected.size(); ++index) {
    const auto& [hop, ratio] = expected[index];
    EXPECT_EQ(traces[0].hops[index].hop, hop);
    EXPECT_NEAR(traces[0].hops[index].count.get_ratio(), ratio, ratio * 0.3);
  }
  EXPECT_EQ(traces[0].hops[2].delay, 5ms);
}

TEST(LinkAvoidanceTest, IgnoresOneBurst) {
  Path path(1, {kVideoRate});
  path.run_for(kWarmUp);
  path.relay_link.loss_ratio = 0.5;
  path.run_for(500ms);
  path.relay_link.loss_ratio = 0;
  for (int step = 0; step < 40; ++step) {
    path.run_for(kSampleInterval);
    ASSERT_FALSE(path.get_relay(Path::kIngress).is_link_lossy(Path::kEgress));
  }
}

TEST(LinkAvoidanceTest, RetriesALossyLinkEverMoreRarelyAndReturnsOnceItIsClean) {
  Path path(1, {kVideoRate});
  std::vector<Duration> hold_times;
  const auto run_while_lossy_is = [&](bool is_lossy) {
    const TimePoint start_time = path.get_time();
    while (path.get_relay(Path::kIngress).is_link_lossy(Path::kEgress) == is_lossy &&
           path.get_time() - start_time < 10min) {
      path.run_for(kSampleInterval);
    }
    return path.get_time() - start_time;
  };
  for (int attempt = 0; attempt < 3; ++attempt) {
    path.relay_link.loss_ratio = 0.02;
    EXPECT_LT(run_while_lossy_is(false), 15s);
    // Without media, the link shows no loss.
    path.relay_link.loss_ratio = 0;
    hold_times.push_back(run_while_lossy_is(true));
  }
  EXPECT_NEAR(to_seconds(hold_times[0]), 30, 4);
  EXPECT_NEAR(to_seconds(hold_times[1]), 60, 4);
  EXPECT_NEAR(to_seconds(hold_times[2]), 120, 4);
  EXPECT_GE(run_while_lossy_is(false), 10min);
}

}  // namespace
}  // namespace listcast::telemetry
