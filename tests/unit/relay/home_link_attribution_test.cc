// Loss on a home link counts however sparse the media is, and however it is distributed.
#include "cluster/key_roles.h"
#include "telemetry/gateway_credential.h"
#include "tests/unit/relay/attribution_fixture.h"

namespace listcast::relay {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class GatewayLinkTest : public AttributionTest {
 protected:
  // Returns the gateway that the verdict on the sender's lossy uplink names.
  std::string get_blamed_gateway(const Bytes& credential) {
    sender->primary_session->send_record(network.now, wire::kGatewayCredentialRecord, {},
                                         Payload(credential),
                                         {.reliability = link::Reliability::kLatestValue});
    network.filter = [this, count = 0](const Datagram& datagram) mutable {
      return datagram.source != sender->port.address || count++ % 10 > 0;
    };
    send_audio(5s);
    return get_relay(1).core->get_telemetry().list_verdicts(network.now).at(0).detail.gateway_name;
  }
};

TEST_F(GatewayLinkTest, VerdictNamesTheGateway) {
  const std::string key = cluster::list_gateway_keys(config.keys).at(0);
  EXPECT_EQ(get_blamed_gateway(telemetry::make_gateway_credential(key, "gateway")), "gateway");
}

TEST_F(GatewayLinkTest, ClientWithoutTheGatewayKeyKeepsItsHomeLink) {
  EXPECT_EQ(get_blamed_gateway(telemetry::make_gateway_credential("other key", "gateway")), "");
  EXPECT_EQ(get_blamed_gateway(Bytes(3)), "");
  EXPECT_EQ(get_relay(1).get_drop_count(telemetry::DropReason::kUnauthenticated), 2);
}

class SparseMediaTest : public AttributionTest, public ::testing::WithParamInterface<int> {};

// The parameter is the period in ms. Each burst loses its first three datagrams.
TEST_P(SparseMediaTest, CountsTheLossAtTheStartOfEachBurst) {
  int remaining_drop_count = 0;
  network.filter = [&](const Datagram& datagram) {
    return datagram.destination != receiver->port.address || remaining_drop_count-- <= 0;
  };
  for (int burst = 0; burst < 4; ++burst) {
    remaining_drop_count = burst == 0 ? 0 : 3;
    for (int index = 0; index < 10; ++index) {
      sender->send({receiver});
      network.run_for(5ms);
    }
    network.run_for(GetParam() * 1ms);
  }
  EXPECT_THAT(list_hops(), ElementsAre(get_home_hop(HopType::kDownlink, *receiver)));
  EXPECT_EQ(get_relay(2).get_counters().downlink_total.lost, 9);
}

TEST_P(SparseMediaTest, UplinkLossAtTheStartOfABurstIsRecent) {
  send_audio(2s);
  network.run_for(GetParam() * 1ms + 1s);
  int remaining_drop_count = 3;
  network.filter = [&](const Datagram& datagram) {
    return datagram.source != sender->port.address || remaining_drop_count-- <= 0;
  };
  const TimePoint start_time = network.now;
  send_audio(3s);
  const auto verdicts = get_relay(1).core->get_telemetry().list_verdicts(network.now);
  ASSERT_EQ(verdicts.size(), 1);
  EXPECT_GE(verdicts[0].period.start, start_time - 1s);
  send_audio(9s);
  EXPECT_EQ(get_relay(1).core->get_telemetry().list_verdicts(network.now).size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Periods, SparseMediaTest, ::testing::Values(3000, 5100, 30'200));

TEST_F(AttributionTest, OldLossOfKeepalivesIsNoLossOfTheNextCall) {
  send_audio(2s);
  network.run_for(20s);
  int datagram_count = 0;
  network.filter = [&](const Datagram& datagram) {
    return datagram.source != sender->port.address || ++datagram_count % 2 == 0;
  };
  network.run_for(60s);
  network.filter = {};
  network.run_for(11s);
  send_audio(5s);
  EXPECT_THAT(list_hops(), IsEmpty());
}

TEST_F(AttributionTest, LossBeforeAPauseIsNotDatedAtTheNextKeepalive) {
  send_audio(2s);
  int datagram_count = 0;
  network.run_for(200ms);
  network.filter = [&](const Datagram& datagram) {
    return datagram.source != sender->port.address || ++datagram_count % 2 == 0;
  };
  network.run_for(3s);
  network.filter = {};
  ASSERT_GE(datagram_count, 4);
  const TimePoint end_time = network.now;
  const uint64_t lost_count = get_relay(1).get_counters().uplink_total.lost;
  network.run_for(20s);
  ASSERT_GT(get_relay(1).get_counters().uplink_total.lost, lost_count);
  const auto verdicts = get_relay(1).core->get_telemetry().list_verdicts(network.now, {});
  ASSERT_EQ(verdicts.size(), 1);
  EXPECT_LE(verdicts[0].period.end, end_time);
  EXPECT_LE(verdicts[0].last_seen_time, end_time + 12s);
}

TEST(LinkMeterTest, GapThatSettlesAtAStandbysNextCheckKeepsItsDate) {
  telemetry::LinkMeter meter;
  link::SessionStatistics statistics;
  const TimePoint gap_time(100s);
  meter.add_sample(gap_time - 500ms, {statistics}, {}, gap_time - 500ms);
  statistics.sent_datagram_count = statistics.outbound.expected_count = 100;
  statistics.outbound.received_count = 10;
  for (TimePoint now = gap_time; now <= gap_time + 3s; now += telemetry::kSampleInterval) {
    if (now == gap_time + 3s) statistics.outbound.lost_count = 90;
    meter.add_sample(now, {statistics}, {}, now);
  }
  const telemetry::LinkLoss& loss = meter.get_outbound();
  EXPECT_EQ(loss.periods.get_latest().count.lost, 90);
  EXPECT_LE(loss.periods.get_latest().period.start, gap_time);
  EXPECT_GE(loss.raw.get_loss_age(gap_time + 3s), 2s);
}

TEST(LinkMeterTest, GapThatIsReportedAfterAPauseIsDatedBeforeIt) {
  telemetry::LinkMeter meter;
  link::SessionStatistics statistics;
  const TimePoint pause_time(100s);
  meter.add_sample(pause_time - 500ms, {statistics}, {}, pause_time - 500ms);
  statistics.sent_datagram_count = 100;
  statistics.outbound.expected_count = statistics.outbound.received_count = 99;
  for (TimePoint now = pause_time; now <= pause_time + 9s; now += telemetry::kSampleInterval) {
    if (now == pause_time + 8s) {
      statistics.sent_datagram_count = statistics.outbound.expected_count = 101;
      statistics.outbound.received_count = 100;
    }
    if (now == pause_time + 9s) statistics.outbound.lost_count = 1;
    meter.add_sample(now, {statistics}, {}, now);
  }
  EXPECT_EQ(meter.get_outbound().raw.get_loss_age(pause_time + 9s), 9s);
}

TEST(LinkOutageDetectorTest, OutageBeginsAfterTheLastTwoWayTraffic) {
  telemetry::LinkOutageDetector detector;
  TimePoint now(100s);
  detector.add_sample(now, {.is_responsive = true});
  for (const bool has_traffic : {true, true, true, false}) {
    detector.add_sample(now += telemetry::kSampleInterval, {.has_two_way_traffic = has_traffic});
    EXPECT_FALSE(detector.get_outage(now));
  }
  detector.add_sample(now += telemetry::kSampleInterval, {});
  EXPECT_TRUE(detector.get_outage(now));
}

// No verdict can precede the second drop, so this is the earliest time for bursty loss.
TEST_F(AttributionTest, NamesAnAudioUplinkWithinTwoSecondsOfItsFirstBurst) {
  send_audio(14s);
  int remaining_drop_count = 8;
  network.filter = [&](const Datagram& datagram) {
    return datagram.source != sender->port.address || remaining_drop_count-- <= 0;
  };
  send_audio(2s);
  EXPECT_THAT(list_hops(), ElementsAre(get_home_hop(HopType::kUplink, *sender)));
}

class UplinkBlackoutTest : public AttributionTest, public ::testing::WithParamInterface<int> {};

// The parameter is the length in ms.
TEST_P(UplinkBlackoutTest, CountsEveryDropOfABlackoutUnderTwoSeconds) {
  bool is_down = false;
  uint64_t drop_count = 0;
  network.filter = [&](const Datagram& datagram) {
    const bool is_dropped = is_down && datagram.source == sender->port.address;
    drop_count += is_dropped ? 1 : 0;
    return !is_dropped;
  };
  send_audio(2s);
  for (int blackout = 0; blackout < 5; ++blackout) {
    send_audio(5100ms, [&](Duration elapsed) { is_down = elapsed < GetParam() * 1ms; });
  }
  EXPECT_THAT(list_hops(), ElementsAre(get_home_hop(HopType::kUplink, *sender)));
  EXPECT_EQ(get_relay(1).get_counters().uplink_total.lost, drop_count);
}

INSTANTIATE_TEST_SUITE_P(Lengths, UplinkBlackoutTest, ::testing::Values(900, 1400, 1980));

}  // namespace
}  // namespace listcast::relay
