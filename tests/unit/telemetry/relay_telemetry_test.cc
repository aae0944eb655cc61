#include "telemetry/relay_telemetry.h"

#include <gmock/gmock.h>
#include <malloc.h>

#include <future>
#include <random>

#include "telemetry/snapshot_limit.h"
#include "telemetry/snapshot_merge.h"
#include "tests/support/loss_report.h"

namespace listcast::telemetry {
namespace {

using ::testing::IsEmpty;

constexpr RelayId kRelay{1};
constexpr RelayId kNeighbor{2};
const Hop kClient = Hop::for_client(CallId{7}, MemberId{1});

class RelayTelemetryTest : public ::testing::Test {
 protected:
  // Runs sampling rounds of 100 records each. `sample_links` supplies the links' counters.
  void run_rounds(int round_count, const std::function<void()>& sample_links) {
    for (int round = 0; round < round_count; ++round) {
      now += kSampleInterval;
      for (int index = 0; index < 100; ++index) telemetry.count_received({CallId{7}}, kClient);
      sample_links();
      telemetry.handle_timeout(now);
    }
  }

  // Advances `statistics` by 100 datagrams each way and samples it.
  void sample_traffic(const Hop& hop, uint64_t inbound_lost_count, uint64_t outbound_lost_count,
                      bool is_responsive = true) {
    statistics.sent_datagram_count += 100;
    for (const auto& [counters, lost_count] :
         {std::pair(&statistics.inbound, inbound_lost_count),
          std::pair(&statistics.outbound, outbound_lost_count)}) {
      counters->expected_count += 100;
      counters->received_count += 100 - lost_count;
      counters->lost_count += lost_count;
    }
    telemetry.sample_link(now, hop, statistics, is_responsive, {});
  }

  std::vector<VerdictKey> list_verdict_keys() const {
    std::vector<VerdictKey> keys;
    for (const Verdict& verdict : telemetry.take_snapshot(now, {}).verdicts)
      keys.push_back(verdict.key);
    return keys;
  }

  TimePoint now{100s};
  const std::shared_ptr<SharedAttribution> shared = std::make_shared<SharedAttribution>(kRelay);
  RelayTelemetry telemetry{{.relay = kRelay, .shared = shared}};
  link::SessionStatistics statistics{.epoch = 1};
};

TEST_F(RelayTelemetryTest, LyingClientCanOnlyGetItsOwnHomeLinkBlamed) {
  RelayTelemetry egress({.relay = kNeighbor});
  std::mt19937_64 random(1);
  ProbeBuffer buffer;
  const std::array forged_blocks{ProbeBlock{RelayId{9}, {1000, 900}, 1s, {1000, 900}}};
  run_rounds(200, [&] {
    const auto draw_count = [&] { return random() >> random() % 64; };
    for (link::DirectionCounters* counters : {&statistics.inbound, &statistics.outbound}) {
      *counters = {draw_count(), draw_count(), draw_count(), draw_count()};
    }
    statistics.sent_datagram_count += 100;
    statistics.dropped_record_count += 50;
    statistics.peer_send_drops = {draw_count(), draw_count()};
    telemetry.sample_link(now, kClient, statistics, true, {});
    for (size_t reason = kRelayFaultCount; reason < kDropReasonCount; ++reason) {
      telemetry.count_dropped(telemetry.count_received({CallId{7}}, kClient), DropReason(reason));
    }
    const ByteView forged =
        encode_probe({uint32_t(random()), 0, true, true}, forged_blocks, buffer);
    const auto probe = telemetry.receive_probe(now, {CallId{7}}, kClient, forged);
    const ByteView payload = probe ? telemetry.extend_probe(*probe, kNeighbor) : ByteView();
    const ProbePayload parsed = parse_probe(payload).value_or(ProbePayload{});
    ASSERT_EQ(parsed.block_count, 1);
    EXPECT_EQ(parsed.blocks[0].relay, kRelay);
    EXPECT_EQ(parsed.blocks[0].inside_relay.lost, 0);
    EXPECT_FALSE(parsed.branch.is_congested);
    egress.receive_probe(now, {CallId{7}}, Hop::for_relay(kRelay), payload);
    egress.handle_timeout(now);
  });
  ASSERT_FALSE(list_verdict_keys().empty());
  for (const VerdictKey& key : list_verdict_keys()) EXPECT_EQ(key.hop.peer, kClient);
  EXPECT_THAT(egress.take_snapshot(now, {}).verdicts, IsEmpty());
}

TEST_F(RelayTelemetryTest, ChargesClientSocketOverflowAndSendFailuresToTheRelay) {
  run_rounds(20, [&] {
    telemetry.count_dropped(DropReason::kClientSocketOverflow, 5);
    telemetry.count_dropped(DropReason::kSendFailure, 5);
    statistics.own_send_drops.datagram_count += 5;
    sample_traffic(kClient, 5, 5);
  });
  EXPECT_THAT(list_verdict_keys(),
              ::testing::ElementsAre(VerdictKey{VerdictKind::kLoss, {HopType::kRelay, kRelay}}));
}

// A relay that samples right after each stall finds its sessions failed every time.
TEST_F(RelayTelemetryTest, SlowRelayHidesNoLossOfItsLinks) {
  for (const Hop& hop : {kClient, Hop::for_relay(kNeighbor)}) {
    run_rounds(2, [&] { sample_traffic(hop, 0, 0); });
    for (const uint64_t lost_count : {0, 3}) {
      run_rounds(20, [&] {
        telemetry.note_delay(600ms);
        sample_traffic(hop, lost_count, lost_count, /*is_responsive=*/false);
      });
    }
  }
  EXPECT_THAT(list_verdict_keys(),
              ::testing::IsSupersetOf(
                  {VerdictKey{VerdictKind::kLoss, {HopType::kUplink, kRelay, kClient}},
                   VerdictKey{VerdictKind::kLoss, {HopType::kDownlink, kRelay, kClient}},
                   VerdictKey{VerdictKind::kLoss,
                              {HopType::kRelayLink, kRelay, Hop::for_relay(kNeighbor)}}}));
}

TEST_F(RelayTelemetryTest, OverflowBehindABacklogExplainsAGapThatOpensMuchLater) {
  run_rounds(2, [&] { sample_traffic(kClient, 0, 0); });
  telemetry.count_dropped(DropReason::kClientSocketOverflow, 20);
  // These datagrams arrived before the overflow. The client then fails over, and pauses.
  run_rounds(2, [&] {
    telemetry.note_delay(800ms);
    sample_traffic(kClient, 0, 0);
  });
  run_rounds(4, [&] { telemetry.sample_link(now, kClient, statistics, true, {}); });
  run_rounds(1, [&] { sample_traffic(kClient, 20, 0); });
  const auto uplink_loss =
      ::testing::Contains(VerdictKey{VerdictKind::kLoss, {HopType::kUplink, kRelay, kClient}});
  EXPECT_THAT(list_verdict_keys(), ::testing::Not(uplink_loss));
  run_rounds(1, [&] { sample_traffic(kClient, 3, 0); });
  EXPECT_THAT(list_verdict_keys(), uplink_loss);
}

TEST_F(RelayTelemetryTest, DoesNotBlameALinkForItsSendersFailedSends) {
  run_rounds(20, [&] {
    statistics.peer_send_drops.datagram_count += 5;
    sample_traffic(Hop::for_relay(kNeighbor), 5, 0);
  });
  EXPECT_THAT(list_verdict_keys(), IsEmpty());
}

TEST_F(RelayTelemetryTest, VideoThatIsShedForALinkDegradesItsFlowOnThatLink) {
  RelayTelemetry egress({.relay = kNeighbor});
  const StreamId stream{kClient.call, kClient.member};
  const Hop neighbor = Hop::for_relay(kNeighbor);
  const Hop ingress = Hop::for_relay(kRelay);
  run_rounds(10, [&] {
    telemetry.count_sent(telemetry.count_received(stream, kClient, 100), neighbor, 60);
    telemetry.count_link_congestion(stream, kNeighbor, 40);
    egress.count_received(stream, ingress, 60);
    sample_traffic(neighbor, 0, 0);
    egress.sample_link(now, ingress, statistics, true, {});
    const auto sent_probe = telemetry.receive_probe(now, stream, kClient, {});
    ASSERT_TRUE(sent_probe);
    const auto probe = egress.receive_probe(
        now, stream, ingress,
        telemetry.extend_probe(sent_probe.value_or(ReceivedProbe{}), kNeighbor));
    egress.receive_loss_report(now, Hop::for_client(stream.call, MemberId{2}),
                               listcast::testing::encode_flow_loss(stream, {100, 40}));
    if (probe) egress.consume_probe(*probe, MemberId{2});
    egress.handle_timeout(now);
  });
  const Snapshot snapshot = egress.take_snapshot(now);
  EXPECT_EQ(snapshot.degradations.at(0).detail.find_lossy_hop(),
            (PathHop{HopType::kRelayLink, kNeighbor, ingress}));
  EXPECT_THAT(snapshot.verdicts, IsEmpty());
  EXPECT_EQ(egress.list_traces(now, stream.call).at(0).hops.at(1).count.lost, 0);
}

// Forwarding holds the pointer while a link's queue sheds the video of calls that have moved away.
TEST_F(RelayTelemetryTest, SheddingOtherStreamsKeepsAStreamsCountersInPlace) {
  const StreamCounters* stream = telemetry.count_received({kClient.call}, kClient);
  for (uint64_t call = 100; call < 1000; ++call) {
    telemetry.count_link_congestion({CallId{call}}, kNeighbor, 1);
  }
  EXPECT_EQ(telemetry.find_stream({kClient.call}), stream);
}

TEST_F(RelayTelemetryTest, ReportsASilentNeighborAsUnreachableAndNotAsLossy) {
  const Hop neighbor = Hop::for_relay(kNeighbor);
  run_rounds(4, [&] { sample_traffic(neighbor, 0, 0); });
  run_rounds(10, [&] {
    statistics.sent_datagram_count += 100;
    statistics.dropped_record_count += 100;
    telemetry.sample_link(now, neighbor, statistics, false, {});
  });
  EXPECT_THAT(list_verdict_keys(),
              ::testing::ElementsAre(
                  VerdictKey{VerdictKind::kUnreachable, {HopType::kRelayLink, kRelay, neighbor}}));
}

TEST_F(RelayTelemetryTest, DoesNotBlameAHomeLinkForAnOutageOrForLossWhileIdle) {
  run_rounds(4, [&] { sample_traffic(kClient, 0, 0); });
  run_rounds(7, [&] { telemetry.sample_link(now, kClient, statistics, false, {}); });
  run_rounds(1, [&] { sample_traffic(kClient, 90, 0); });
  run_rounds(1, [&] { sample_traffic(kClient, 0, 90); });
  run_rounds(4, [&] { sample_traffic(kClient, 0, 0); });
  run_rounds(60, [] {});
  run_rounds(1, [&] { sample_traffic(kClient, 5, 5); });
  run_rounds(4, [&] { sample_traffic(kClient, 0, 0); });
  EXPECT_THAT(list_verdict_keys(), IsEmpty());
  run_rounds(1, [&] { sample_traffic(kClient, 5, 0); });
  EXPECT_EQ(list_verdict_keys().size(), 1);
}

TEST_F(RelayTelemetryTest, VerdictCountsAllOfBurstsThatAreAWindowApart) {
  run_rounds(2, [&] { sample_traffic(kClient, 0, 0); });
  int round = 0;
  run_rounds(126, [&] { sample_traffic(kClient, round++ % 25 == 0 ? 40 : 0, 0); });
  run_rounds(1, [&] { sample_traffic(kClient, 0, 0); });
  const std::vector<Verdict> verdicts = telemetry.list_verdicts(now, {});
  ASSERT_EQ(verdicts.size(), 1);
  EXPECT_EQ(verdicts[0].detail.total.count, (LossCount{126 * 100, 6 * 40}));
}

TEST_F(RelayTelemetryTest, CountsLossOfANewSessionWithItsPredecessorsEpoch) {
  const Hop neighbor = Hop::for_relay(kNeighbor);
  run_rounds(20, [&] { sample_traffic(neighbor, 50, 50); });
  run_rounds(30, [&] { sample_traffic(neighbor, 0, 0); });
  statistics = {.epoch = 1};
  run_rounds(4, [&] { sample_traffic(neighbor, 2, 2); });
  const Snapshot snapshot = telemetry.take_snapshot(now);
  EXPECT_EQ(snapshot.verdicts.size(), 1);
  EXPECT_EQ(snapshot.links.at(0).inbound_window.lost, 6);
  EXPECT_EQ(snapshot.links.at(0).outbound_window.lost, 6);
}

// A link's counters include data sessions that closed before their gaps had settled.
TEST_F(RelayTelemetryTest, GapsThatNeverSettleHideNoLaterLoss) {
  statistics.inbound.expected_count = 1000;
  run_rounds(10, [&] { sample_traffic(Hop::for_relay(kNeighbor), 2, 0); });
  EXPECT_EQ(list_verdict_keys().size(), 1);
}

TEST_F(RelayTelemetryTest, CountsASilenceThatIsTooShortForAnOutageAsLoss) {
  run_rounds(4, [&] { sample_traffic(kClient, 0, 0); });
  run_rounds(1, [&] { telemetry.sample_link(now, kClient, statistics, false, {}); });
  run_rounds(1, [&] { sample_traffic(kClient, 60, 0); });
  EXPECT_THAT(list_verdict_keys(), ::testing::ElementsAre(VerdictKey{
                                       VerdictKind::kLoss, {HopType::kUplink, kRelay, kClient}}));
}

// Each round, the queue to kClient drops records.
class CongestionTest : public RelayTelemetryTest {
 protected:
  void run_congested_rounds(
      int round_count, const std::function<void()>& disturb_relay = [] {}) {
    run_rounds(round_count, [&] {
      disturb_relay();
      statistics.dropped_record_count += 20;
      sample_traffic(kClient, 0, 0);
    });
  }

  const VerdictKey congestion{VerdictKind::kCongestion, {HopType::kClientQueue, kRelay, kClient}};
};

TEST_F(CongestionTest, OverloadOfTheRelayIsNoCongestionOfADownlink) {
  run_congested_rounds(30, [&] { telemetry.count_dropped(DropReason::kOverload, 10); });
  run_congested_rounds(30, [&] { telemetry.note_delay(150ms); });
  run_congested_rounds(10);
  EXPECT_THAT(list_verdict_keys(), ::testing::Not(::testing::Contains(congestion)));
  EXPECT_EQ(telemetry.get_drop_count(DropReason::kQueueOverflow), 62 * 20);
  EXPECT_EQ(telemetry.get_drop_count(DropReason::kDownlinkCongestion), 7 * 20);
  run_congested_rounds(20);
  EXPECT_THAT(list_verdict_keys(), ::testing::Contains(congestion));
}

TEST_F(CongestionTest, SlowRelayIsBlamedForTheRecordsThatExpireInItsQueues) {
  run_congested_rounds(4, [&] { telemetry.note_delay(150ms); });
  EXPECT_THAT(list_verdict_keys(), ::testing::UnorderedElementsAre(
                                       VerdictKey{VerdictKind::kLoss, {HopType::kRelay, kRelay}},
                                       VerdictKey{VerdictKind::kSlow, {HopType::kRelay, kRelay}}));
}

TEST_F(CongestionTest, RecurringSlowRoundsDoNotHideACongestedDownlink) {
  int round = 0;
  run_congested_rounds(28, [&] { telemetry.note_delay(round++ % 8 == 0 ? 150ms : 0ms); });
  EXPECT_EQ(telemetry.get_drop_count(DropReason::kQueueOverflow), 3 * 20);
  EXPECT_THAT(list_verdict_keys(), ::testing::Contains(congestion));
}

TEST_F(CongestionTest, StallOfAClientIsNeitherCongestionNorTheRelaysLoss) {
  run_congested_rounds(4, [&] { ++statistics.peer_stall_report_count; });
  run_congested_rounds(10);
  EXPECT_THAT(list_verdict_keys(), IsEmpty());
  run_congested_rounds(18);
  EXPECT_THAT(list_verdict_keys(), ::testing::ElementsAre(congestion));
}

// The drops begin before the client can report its pause, and continue while its rate recovers.
TEST_F(CongestionTest, PauseOfAClientIsNoCongestionOfItsDownlink) {
  run_rounds(2, [&] { sample_traffic(kClient, 0, 0); });
  run_rounds(2, [&] {
    statistics.dropped_record_count += 20;
    telemetry.sample_link(now, kClient, statistics, /*is_responsive=*/false, {});
  });
  run_congested_rounds(1, [&] { ++statistics.peer_stall_report_count; });
  run_congested_rounds(10);
  EXPECT_THAT(list_verdict_keys(), IsEmpty());
  run_congested_rounds(18);
  EXPECT_THAT(list_verdict_keys(), ::testing::ElementsAre(congestion));
}

TEST_F(CongestionTest, VideoThatWaitsForASlowRelayIsNoCongestionOfTheirLink) {
  const Hop neighbor = Hop::for_relay(kNeighbor);
  const auto run_shedding_rounds = [&](int round_count, uint64_t stall_count, Duration own_delay) {
    run_rounds(round_count, [&] {
      statistics.peer_stall_report_count += stall_count;
      telemetry.note_delay(own_delay);
      telemetry.count_link_congestion({kClient.call}, kNeighbor, 20);
      sample_traffic(neighbor, 0, 0);
    });
  };
  const auto link_congestion = ::testing::Contains(VerdictKey{
      VerdictKind::kCongestion, {HopType::kRelayLink, kNeighbor, Hop::for_relay(kRelay)}});
  run_shedding_rounds(30, 1, 0ms);
  run_shedding_rounds(30, 0, 150ms);
  EXPECT_THAT(list_verdict_keys(), ::testing::Not(link_congestion));
  run_shedding_rounds(28, 0, 0ms);
  EXPECT_THAT(list_verdict_keys(), link_congestion);
}

TEST_F(CongestionTest, EarlierCongestionOutlastsAnOverload) {
  run_congested_rounds(4);
  run_congested_rounds(40, [&] { telemetry.note_delay(150ms); });
  EXPECT_THAT(telemetry.list_verdicts(now),
              ::testing::Contains(::testing::Field(&Verdict::key, congestion)));
  EXPECT_EQ(telemetry.get_drop_count(DropReason::kQueueOverflow), 0);
}

// kClient sends a stream through the link to kNeighbor.
class OutageTest : public RelayTelemetryTest {
 protected:
  OutageTest() { run_working_rounds(6); }

  void run_working_rounds(int round_count, uint64_t lost_count = 0) {
    run_rounds(round_count, [&] {
      sample_traffic(neighbor, lost_count, 0);
      telemetry.sample_link(now, kClient, statistics, true, {});
      const auto probe = telemetry.receive_probe(now, {kClient.call}, kClient, {});
      if (probe) telemetry.extend_probe(*probe, kNeighbor);
    });
  }

  void run_failed_rounds(int round_count, uint64_t received_count = 0, uint64_t missing_count = 0) {
    run_rounds(round_count, [&] {
      statistics.inbound.expected_count += received_count + missing_count;
      statistics.inbound.received_count += received_count;
      statistics.peer_silence_report_count += received_count > missing_count ? 1 : 0;
      for (const Hop& hop : {neighbor, kClient})
        telemetry.sample_link(now, hop, statistics, false, {});
    });
  }

  const Hop neighbor = Hop::for_relay(kNeighbor);
  const VerdictKey slow_relay{VerdictKind::kSlow, {HopType::kRelay, kRelay}};
  const VerdictKey dead_link{VerdictKind::kUnreachable, {HopType::kRelayLink, kRelay, neighbor}};
};

TEST_F(OutageTest, ReportsDeadLinksOnceWithTheirCallsAndDuration) {
  const TimePoint start_time = now;
  run_failed_rounds(24);
  run_working_rounds(1, 90);
  run_working_rounds(6);
  EXPECT_THAT(list_verdict_keys(), ::testing::UnorderedElementsAre(
                                       dead_link, VerdictKey{VerdictKind::kUnreachable,
                                                             {HopType::kUplink, kRelay, kClient}}));
  for (const Verdict& verdict : telemetry.list_verdicts(now, {})) {
    EXPECT_THAT(verdict.detail.calls, ::testing::ElementsAre(kClient.call));
    EXPECT_EQ(verdict.period.start, start_time);
    EXPECT_EQ(verdict.period.end, start_time + 12s);
  }
}

TEST_F(OutageTest, DoesNotNameADirectionThatStillDelivers) {
  run_failed_rounds(10, 5);
  run_failed_rounds(2);
  EXPECT_THAT(list_verdict_keys(),
              ::testing::ElementsAre(
                  VerdictKey{VerdictKind::kUnreachable, {HopType::kDownlink, kRelay, kClient}}));
  run_failed_rounds(24);
  EXPECT_THAT(list_verdict_keys(),
              ::testing::IsSupersetOf(
                  {dead_link, {VerdictKind::kUnreachable, {HopType::kUplink, kRelay, kClient}}}));
}

TEST_F(OutageTest, NamesADirectionThatDeliversOnlyAFewDatagrams) {
  run_failed_rounds(4, 1, 19);
  EXPECT_THAT(list_verdict_keys(), ::testing::Contains(dead_link));
}

TEST_F(OutageTest, ReportsItsOwnStallInsteadOfItsLinks) {
  now += 10s;
  run_failed_rounds(10);
  ASSERT_THAT(list_verdict_keys(), ::testing::ElementsAre(slow_relay));
  const VerdictDetail detail = telemetry.list_verdicts(now, {})[0].detail;
  EXPECT_EQ(detail.max_delay, 10s);
  EXPECT_THAT(detail.calls, ::testing::ElementsAre(kClient.call));
  run_failed_rounds(20);
  EXPECT_THAT(list_verdict_keys(), ::testing::UnorderedElementsAre(slow_relay, dead_link));
}

TEST_F(OutageTest, ClientThatLeavesASheddingRelayHasNoDeadHomeLink) {
  telemetry.count_dropped(DropReason::kOverload, 50);
  run_working_rounds(1);
  run_failed_rounds(6);
  EXPECT_THAT(list_verdict_keys(),
              ::testing::UnorderedElementsAre(
                  VerdictKey{VerdictKind::kLoss, {HopType::kRelay, kRelay}}, dead_link));
}

TEST_F(OutageTest, ListsTheCallsOfDroppedRecordsWithoutAFurtherProbe) {
  const StreamId stream{CallId{8}};
  telemetry.count_dropped(telemetry.count_received(stream, kClient, 50), DropReason::kExpired, 50);
  run_rounds(1, [] {});
  EXPECT_THAT(telemetry.list_verdicts(now).at(0).detail.calls, ::testing::ElementsAre(stream.call));
  telemetry.count_dropped(DropReason::kOverload);
  run_rounds(1, [] {});
  EXPECT_THAT(telemetry.list_verdicts(now).at(0).detail.calls,
              ::testing::ElementsAre(kClient.call, stream.call));
}

TEST_F(OutageTest, ListsTheCallsOfAnOverflowWhoseLossSettlesAfterTheyHaveLeft) {
  telemetry.count_kernel_drops(now, DropReason::kClientSocketOverflow, 1);
  run_rounds(8, [&] { telemetry.sample_link(now, kClient, statistics, true, {}); });
  run_rounds(1, [&] { sample_traffic(kClient, 50, 0); });
  EXPECT_EQ(telemetry.list_verdicts(now).at(0).key.hop.type, HopType::kRelay);
  EXPECT_THAT(telemetry.list_verdicts(now).at(0).detail.calls,
              ::testing::ElementsAre(kClient.call));
}

TEST_F(OutageTest, ReportsQueueDelayWithoutDropsAsSlow) {
  telemetry.note_delay(30ms);
  run_working_rounds(1);
  EXPECT_THAT(list_verdict_keys(), IsEmpty());
  for (int index = 0; index < 5; ++index) {
    telemetry.note_delay(130ms);
    run_working_rounds(4);
  }
  EXPECT_THAT(list_verdict_keys(), ::testing::ElementsAre(slow_relay));
  run_working_rounds(12);
  EXPECT_THAT(telemetry.list_verdicts(now), IsEmpty());
}

TEST_F(OutageTest, ReportsADelayOfItsLinksOnlyIfAllShareIt) {
  const auto run_with_rtts = [&](Duration first_rtt, Duration second_rtt) {
    run_rounds(4, [&] {
      telemetry.sample_link(now, neighbor, {.smoothed_rtt = first_rtt, .latest_rtt = first_rtt},
                            true, {});
      telemetry.sample_link(now, Hop::for_relay(RelayId{3}),
                            {.smoothed_rtt = second_rtt, .latest_rtt = second_rtt}, true, {});
    });
  };
  run_with_rtts(150ms, 300ms);
  run_with_rtts(150ms, 500ms);
  EXPECT_THAT(list_verdict_keys(), IsEmpty());
  run_with_rtts(350ms, 500ms);
  EXPECT_THAT(list_verdict_keys(), ::testing::ElementsAre(VerdictKey{
                                       VerdictKind::kSlow, {HopType::kAllRelayLinks, kRelay}}));
}

TEST_F(OutageTest, RttEstimatesOfRepeatedHandshakesAreNoDelay) {
  for (const link::SessionStatistics& sample :
       {link::SessionStatistics{.epoch = 1, .smoothed_rtt = 110ms, .latest_rtt = 110ms},
        link::SessionStatistics{.epoch = 2, .smoothed_rtt = 360ms}}) {
    run_rounds(2, [&] {
      for (const Hop& hop : {neighbor, Hop::for_relay(RelayId{3})})
        telemetry.sample_link(now, hop, sample, true, {});
    });
  }
  EXPECT_THAT(list_verdict_keys(), IsEmpty());
}

TEST_F(OutageTest, ShortSilenceIsAnOutageOnlyIfDatagramsAreMissing) {
  for (const uint64_t missing_count : {0, 20}) {
    run_working_rounds(6);
    const TimePoint start_time = now;
    run_rounds(3, [&] {
      for (const Hop& hop : {neighbor, kClient})
        telemetry.sample_link(now, hop, statistics, false, {}, false, start_time + 2s);
    });
    EXPECT_THAT(list_verdict_keys(), IsEmpty());
    statistics.inbound.expected_count += missing_count;
    run_working_rounds(1);
    ASSERT_EQ(list_verdict_keys().size(), missing_count > 0 ? 2 : 0);
    for (const Verdict& verdict : telemetry.list_verdicts(now)) {
      EXPECT_EQ(verdict.key.kind, VerdictKind::kUnreachable);
      EXPECT_EQ(verdict.period.start, start_time);
      EXPECT_EQ(verdict.period.end, start_time + 1500ms);
      EXPECT_THAT(verdict.detail.calls, ::testing::ElementsAre(kClient.call));
    }
  }
}

TEST_F(OutageTest, GapOfAnIdleSessionIsLossOnlyIfItMissesARecord) {
  for (const bool misses_record : {false, true}) {
    run_rounds(1, [&] { telemetry.sample_link(now, kClient, statistics, true, {}, true); });
    run_rounds(16, [] {});
    statistics.inbound.expected_count += 9;
    statistics.skipped_record_count += misses_record ? 1 : 0;
    run_rounds(1, [&] { telemetry.sample_link(now, kClient, statistics, true, {}); });
    statistics.inbound.lost_count += 9;
    run_rounds(8, [&] {
      statistics.inbound.expected_count += 25;
      statistics.inbound.received_count += 25;
      telemetry.sample_link(now, kClient, statistics, true, {});
    });
    EXPECT_EQ(list_verdict_keys().size(), misses_record ? 1 : 0);
  }
}

TEST_F(OutageTest, GapOfAnIdleSessionInAPauseIsNoLoss) {
  run_rounds(1, [&] { telemetry.sample_link(now, kClient, statistics, true, {}, true); });
  now += 7s;
  run_working_rounds(1, 5);
  run_working_rounds(4);
  EXPECT_THAT(list_verdict_keys(), ::testing::ElementsAre(slow_relay));
}

TEST_F(OutageTest, GapThatOpensInTheSecondSampleAfterAPauseIsNoLoss) {
  now += 7s;
  run_working_rounds(1);
  run_working_rounds(1, 5);
  run_working_rounds(4);
  EXPECT_THAT(list_verdict_keys(), ::testing::ElementsAre(slow_relay));
}

TEST_F(OutageTest, GapOfAPauseThatSettlesAfterALongReorderAllowanceIsNoLoss) {
  now += 7s;
  for (link::DirectionCounters* counters : {&statistics.inbound, &statistics.outbound})
    counters->expected_count += 20;
  run_working_rounds(8);
  for (link::DirectionCounters* counters : {&statistics.inbound, &statistics.outbound})
    counters->lost_count += 20;
  run_working_rounds(4);
  EXPECT_THAT(list_verdict_keys(), ::testing::ElementsAre(slow_relay));
}

TEST_F(OutageTest, GapThatSettlesLateProlongsNoVerdictOnARelayLink) {
  const auto sample_link = [&] { telemetry.sample_link(now, neighbor, statistics, true, {}); };
  statistics.inbound.expected_count += 5;
  run_rounds(14, sample_link);
  statistics.inbound.lost_count += 5;
  run_rounds(1, sample_link);
  EXPECT_EQ(telemetry.list_verdicts(now).size(), 1);
  run_rounds(15, sample_link);
  EXPECT_THAT(telemetry.list_verdicts(now), IsEmpty());
}

TEST_F(OutageTest, SettledGapIsLossAlsoIfItsDatagramsArriveLater) {
  statistics.outbound.lost_count += 18;
  run_working_rounds(4);
  EXPECT_EQ(list_verdict_keys().size(), 1);
}

TEST_F(OutageTest, GapThatAKeepaliveOpensIsDatedAtThePreviousDatagram) {
  const auto sample_link = [&] { telemetry.sample_link(now, kClient, statistics, true, {}); };
  run_rounds(20, sample_link);
  statistics.inbound.expected_count += 8;
  ++statistics.inbound.received_count;
  run_rounds(2, sample_link);
  statistics.inbound.lost_count += 7;
  run_rounds(6, sample_link);
  EXPECT_EQ(list_verdict_keys().size(), 1);
  EXPECT_THAT(telemetry.list_verdicts(now), IsEmpty());
}

TEST_F(OutageTest, VerdictOnLostKeepalivesStartsBeforeTheNextMedia) {
  const auto sample_link = [&] { telemetry.sample_link(now, kClient, statistics, true, {}); };
  run_rounds(16, sample_link);
  const TimePoint media_time = now;
  statistics.inbound.expected_count += 9;
  run_rounds(2, sample_link);
  statistics.inbound.lost_count += 9;
  run_rounds(2, sample_link);
  const std::vector<Verdict> verdicts = telemetry.list_verdicts(now, {});
  ASSERT_EQ(verdicts.size(), 1);
  EXPECT_LT(verdicts[0].period.start, media_time - 1s);
}

TEST_F(OutageTest, DistantNeighborGetsTheTimeOfOneRetry) {
  const auto sample_link = [&] { telemetry.sample_link(now, neighbor, statistics, false, {}); };
  statistics.smoothed_rtt = 340ms;
  statistics.latest_rtt_time = now + 300ms;
  run_rounds(2, sample_link);
  EXPECT_THAT(list_verdict_keys(), IsEmpty());
  run_rounds(1, sample_link);
  EXPECT_THAT(list_verdict_keys(), ::testing::ElementsAre(dead_link));
}

TEST(ClientFailoverTest, IsReadBehindTheLossCountsOfAnOlderSender) {
  Bytes payload(9, 1);
  EXPECT_FALSE(parse_client_failover(payload));
  std::ranges::copy(encode_client_failover({kNeighbor, kRelay}), std::back_inserter(payload));
  EXPECT_EQ(parse_client_failover(payload).value_or(ClientFailover{}).from, kNeighbor);
}

TEST_F(RelayTelemetryTest, GapsDuringALongBacklogAreNoEvidenceAgainstAnUplink) {
  run_rounds(6, [&] {
    telemetry.note_misdirected_datagram(800ms);
    sample_traffic(kClient, 40, 0);
  });
  EXPECT_THAT(list_verdict_keys(),
              ::testing::ElementsAre(VerdictKey{VerdictKind::kSlow, {HopType::kRelay, kRelay}}));
  run_rounds(12, [&] { sample_traffic(kClient, 40, 0); });
  EXPECT_THAT(list_verdict_keys(), ::testing::Contains(VerdictKey{
                                       VerdictKind::kLoss, {HopType::kUplink, kRelay, kClient}}));
}

TEST_F(RelayTelemetryTest, RecurringBacklogsThatReorderNothingHideNoLoss) {
  run_rounds(6, [&] {
    telemetry.note_delay(300ms);
    sample_traffic(kClient, 3, 0);
  });
  EXPECT_THAT(list_verdict_keys(), ::testing::Contains(VerdictKey{
                                       VerdictKind::kLoss, {HopType::kUplink, kRelay, kClient}}));
}

TEST_F(RelayTelemetryTest, KernelDropsAreEvidenceOnlyIfSessionsMissDatagrams) {
  const auto run_with_kernel_drops = [&](uint64_t outbound_lost_count) {
    run_rounds(6, [&] {
      using enum DropReason;
      for (const DropReason reason : {kClientSocketOverflow, kPeerSocketOverflow, kSendFailure}) {
        telemetry.count_kernel_drops(now, reason, 5);
      }
      shared->add_interface_drops(now, 5, 5);
      statistics.own_send_drops.unidentified_batch_count += 5;
      sample_traffic(kClient, 0, outbound_lost_count);
    });
  };
  run_with_kernel_drops(0);
  EXPECT_THAT(list_verdict_keys(), IsEmpty());
  run_with_kernel_drops(40);
  EXPECT_THAT(list_verdict_keys(),
              ::testing::ElementsAre(VerdictKey{VerdictKind::kLoss, {HopType::kRelay, kRelay}}));
}

TEST_F(RelayTelemetryTest, InterfaceDropsAreItsOwnAsFarAsSessionsMissDatagrams) {
  const auto run_with_interface_drops = [&](uint64_t lost_count) {
    run_rounds(6, [&] {
      shared->add_interface_drops(now, 50, 50);
      statistics.own_send_drops.unidentified_batch_count += 50;
      sample_traffic(kClient, lost_count, 2 * lost_count);
    });
    return std::pair(telemetry.get_drop_count(DropReason::kInterfaceReceiveOverflow),
                     telemetry.get_drop_count(DropReason::kInterfaceSendOverflow));
  };
  EXPECT_THAT(run_with_interface_drops(0), ::testing::Pair(0, 0));
  EXPECT_THAT(list_verdict_keys(), IsEmpty());
  EXPECT_THAT(run_with_interface_drops(5), ::testing::Pair(30, 60));
  EXPECT_THAT(list_verdict_keys(),
              ::testing::ElementsAre(VerdictKey{VerdictKind::kLoss, {HopType::kRelay, kRelay}}));
}

TEST_F(RelayTelemetryTest, RecordsAFailoverWhileAnotherThreadHoldsTheSharedMutex) {
  run_rounds(1, [&] { sample_traffic(Hop::for_relay(kNeighbor), 0, 0); });
  std::unique_lock lock(shared->mutex);
  std::future<void> failovers = std::async(std::launch::async, [&] {
    for (const RelayId primary : {kNeighbor, RelayId{9}, RelayId{UINT16_MAX}}) {
      telemetry.record_failover(now, kClient.call, primary, kRelay);
    }
  });
  EXPECT_EQ(failovers.wait_for(20s), std::future_status::ready);
  lock.unlock();
  failovers.get();
  EXPECT_EQ(telemetry.take_snapshot(now).failovers.size(), 1);
}

TEST_F(RelayTelemetryTest, ThreadsShareVerdictsAndKernelDrops) {
  const auto state = std::make_shared<SharedAttribution>(kRelay);
  RelayTelemetry primary({.relay = kRelay, .shared = state});
  RelayTelemetry second({.relay = kRelay, .shared = state, .is_primary = false});
  run_rounds(5, [&] {
    sample_traffic(kClient, 5, 0);
    second.count_kernel_drops(now, DropReason::kPeerSocketOverflow, 1);
    second.sample_link(now, kClient, statistics, true, {});
    primary.sample_link(now, Hop::for_relay(kNeighbor), statistics, true, {});
    for (RelayTelemetry* thread : {&primary, &second}) {
      thread->count_sent(thread->count_received({CallId{7}}, kClient), Hop::for_relay(kNeighbor));
      thread->handle_timeout(now);
    }
  });
  Snapshot total;
  merge_snapshot(primary.take_snapshot(now), total);
  merge_snapshot(second.take_snapshot(now), total);
  ASSERT_EQ(total.verdicts.size(), 2);
  EXPECT_THAT((std::array{total.verdicts[0].key.hop.type, total.verdicts[1].key.hop.type}),
              ::testing::UnorderedElementsAre(HopType::kUplink, HopType::kRelay));
  ASSERT_EQ(total.links.size(), 1);
  EXPECT_EQ(total.links[0].inbound_total, (LossCount{400, 0}));
  EXPECT_EQ(total.links[0].sent_record_count, 10);
  EXPECT_EQ(total.counters.received_record_count, 10);
}

TEST(SnapshotLimitTest, KeepsTheWorstHomeLinksAndEveryOverlayVerdict) {
  Snapshot snapshot;
  for (uint64_t lost_count = 1; lost_count <= 10; ++lost_count) {
    const HopType type = lost_count <= 3 ? HopType::kRelayLink : HopType::kUplink;
    snapshot.verdicts.push_back(
        {.key = {.hop = {type}}, .detail = {.current = {{100, lost_count}}}});
  }
  EXPECT_EQ(limit_episodes(2, snapshot), 5);
  std::vector<uint64_t> lost_counts;
  lost_counts.reserve(snapshot.verdicts.size());
  for (const Verdict& verdict : snapshot.verdicts)
    lost_counts.push_back(verdict.detail.current.count.lost);
  EXPECT_THAT(lost_counts, ::testing::UnorderedElementsAre(1, 2, 3, 9, 10));
}

TEST(DisabledTelemetryTest, KeepsTotalsOnly) {
  RelayTelemetry telemetry({.relay = kRelay, .is_enabled = false});
  EXPECT_EQ(telemetry.count_received({CallId{7}}, kClient), nullptr);
  EXPECT_FALSE(telemetry.receive_probe({}, {CallId{7}}, kClient, {}));
  EXPECT_EQ(telemetry.take_snapshot({}).counters.received_record_count, 1);
}

// 7,000 streams are ten times a relay's share of the design target, at two tracks per participant.
// Every flow is lossy, every call fails over, and each call is replaced every 20 s.
TEST_F(RelayTelemetryTest, MemoryStaysFlatUnderChurnWhileEveryFlowIsLossy) {
  const auto get_allocated_size = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  constexpr uint64_t kStreamCount = 7000;
  constexpr uint64_t kReplacedCount = kStreamCount / 40;
  uint64_t first_call = 1;
  const auto forward_streams = [&] {
    statistics.sent_datagram_count += 100;
    statistics.outbound.expected_count += 10;
    statistics.outbound.lost_count += 10;
    for (uint64_t call = first_call; call < first_call + kStreamCount; ++call) {
      const Hop client = Hop::for_client(CallId{call}, MemberId{2});
      telemetry.sample_link(now, client, statistics, true, {});
      telemetry.count_sent(telemetry.count_received({CallId{call}}, client), client);
      telemetry.record_failover(now, CallId{call}, kRelay, kNeighbor);
      telemetry.receive_loss_report(now, client,
                                    listcast::testing::encode_flow_loss({CallId{call}}, {100, 10}));
      const auto probe = telemetry.receive_probe(now, {CallId{call}}, client, {});
      if (probe) telemetry.consume_probe(*probe, client.member);
      if (call < first_call + kReplacedCount) telemetry.remove_link(client);
    }
    first_call += kReplacedCount;
  };
  run_rounds(78, forward_streams);
  const size_t settled_size = get_allocated_size();
  run_rounds(78, forward_streams);
  EXPECT_LE(get_allocated_size(), settled_size * 1.05);
  EXPECT_LT(get_allocated_size(), 32 << 20);
  RecordProperty("allocated_kib", std::to_string(get_allocated_size() >> 10));
  const Snapshot snapshot = telemetry.take_snapshot(now);
  EXPECT_GT(snapshot.verdicts.size(), kStreamCount * 0.9);
  EXPECT_LT(snapshot.counters.uncounted_record_count,
            snapshot.counters.received_record_count / 1000);
}

}  // namespace
}  // namespace listcast::telemetry
