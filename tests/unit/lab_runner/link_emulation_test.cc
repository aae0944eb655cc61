#include <gtest/gtest.h>

#include "lab/network/home_link.h"
#include "lab/network/link_faults.h"
#include "lab/network/nat.h"

namespace listcast::lab {
namespace {

constexpr TimePoint kStart{1h};
// 1,000 bytes with headers, which take 1 ms at 8 Mbps.
constexpr size_t kSize = 1000 - kIpAndUdpHeaderSize;

TEST(LossModelTest, MatchesTheRateAndTheMeanBurstLength) {
  for (const auto& [percent, burst] : {std::pair(2.0, 4.0), {30.0, 2.0}, {5.0, 10.0}}) {
    LossModel model(percent, burst);
    FastRandom random(1, 0);
    double lost_count = 0;
    double burst_count = 0;
    bool was_lost = false;
    for (int i = 0; i < 1'000'000; ++i) {
      const bool is_lost = model.draw_loss(random);
      lost_count += is_lost;
      burst_count += is_lost && !was_lost;
      was_lost = is_lost;
    }
    EXPECT_NEAR(lost_count / 10'000, percent, percent * 0.05);
    EXPECT_NEAR(lost_count / burst_count, burst, burst * 0.05);
  }
}

TEST(HomeLinkTest, SerializesAtTheRateAndDropsTheTail) {
  HomeLink link({.up_mbps = 8, .down_mbps = 80, .delay_ms = 5}, Direction::kUp, 10, 1);
  for (int i = 1; i <= 11; ++i) {
    EXPECT_EQ(link.transmit_datagram(kStart, kSize), kStart + 5ms + i * 1ms);
  }
  EXPECT_FALSE(link.transmit_datagram(kStart, kSize));
  EXPECT_EQ(link.transmit_datagram(kStart + 1ms, kSize), kStart + 17ms);
}

TEST(HomeLinkTest, CountsHeadersAgainstTheMtu) {
  HomeLink link({.down_mbps = 8, .mtu_bytes = 1000}, Direction::kDown, 200, 1);
  EXPECT_TRUE(link.transmit_datagram(kStart, kSize));
  EXPECT_FALSE(link.transmit_datagram(kStart, kSize + 1));
}

TEST(HomeLinkTest, JitterKeepsOrderAndReorderingDoesNot) {
  for (const double reorder_percent : {0.0, 5.0}) {
    HomeLink link({.up_mbps = 800, .jitter_ms = 3, .reorder_percent = reorder_percent},
                  Direction::kUp, 200, 1);
    int overtaken_count = 0;
    TimePoint previous_time;
    for (int i = 0; i < 10'000; ++i) {
      const TimePoint exit_time = link.transmit_datagram(kStart + i * 1ms, kSize).value_or(kNever);
      ASSERT_LT(exit_time, kStart + i * 1ms + (reorder_percent > 0 ? 14ms : 4ms));
      overtaken_count += exit_time < previous_time;
      previous_time = exit_time;
    }
    EXPECT_NEAR(overtaken_count, reorder_percent * 100, reorder_percent * 20);
  }
}

TEST(NatTest, FiltersByRemoteAddressAndExpires) {
  const SocketAddress contacted = SocketAddress::from_ipv4(1, 1);
  for (const NatFiltering filtering :
       {NatFiltering::kAddressAndPortDependent, NatFiltering::kEndpointIndependent}) {
    Nat nat(filtering, 30s);
    EXPECT_FALSE(nat.admits_inbound(kStart, contacted));
    nat.record_outbound(kStart, contacted);
    EXPECT_TRUE(nat.admits_inbound(kStart + 30s, contacted));
    EXPECT_EQ(nat.admits_inbound(kStart, contacted.with_port(2)),
              filtering == NatFiltering::kEndpointIndependent);
    EXPECT_FALSE(nat.admits_inbound(kStart + 31s, contacted));
    EXPECT_TRUE(nat.has_expired(kStart + 31s));
  }
}

TEST(LinkFaultsTest, RulesAreDirectedAccumulateAndHeal) {
  const auto create_rule = [](LinkRule rule) {
    rule.sources.insert(1);
    rule.destinations = EndpointSet::create_universal_set();
    return std::make_shared<LinkRule>(rule);
  };
  LinkFaults faults(FastRandom(1, 0));
  faults.add_rule(create_rule({.fault_index = 0, .added_delay = 7ms}));
  faults.add_rule(create_rule({.fault_index = 1, .loss_percent = 100, .min_packet_bytes = 1000}));
  EXPECT_EQ(faults.apply_rules(1, 2, kSize - 1), 7ms);
  EXPECT_FALSE(faults.apply_rules(1, 2, kSize));
  EXPECT_EQ(faults.apply_rules(2, 1, kSize), 0ms);
  faults.remove_rules(1);
  EXPECT_EQ(faults.apply_rules(1, 2, kSize), 7ms);
}

}  // namespace
}  // namespace listcast::lab
