#include <gtest/gtest.h>

#include "emulation/packet.h"
#include "lab/network/link_faults.h"
#include "lab/network/loss_detector.h"
#include "lab/network/nat.h"

namespace listcast::lab {
namespace {

constexpr TimePoint kStart{1h};
// 1,000 bytes with headers.
constexpr size_t kSize = 1000 - emulation::kIpAndUdpHeaderSize;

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
  LinkFaults faults(emulation::FastRandom(1, 0));
  faults.add_rule(create_rule({.fault_index = 0, .added_delay = 7ms}));
  faults.add_rule(create_rule({.fault_index = 1, .loss_percent = 100, .min_packet_bytes = 1000}));
  EXPECT_EQ(faults.apply_rules(1, 2, kSize - 1), 7ms);
  EXPECT_FALSE(faults.apply_rules(1, 2, kSize));
  EXPECT_EQ(faults.apply_rules(2, 1, kSize), 0ms);
  faults.remove_rules(1);
  EXPECT_EQ(faults.apply_rules(1, 2, kSize), 7ms);
}

TEST(LinkFaultsTest, LinksOfAllThreadsShareABottleneckAndKeepTheirOrderAfterItsHeal) {
  // One datagram per millisecond. The bucket holds one and a half.
  const auto rule =
      std::make_shared<LinkRule>(LinkRule{.destinations = EndpointSet::create_universal_set(),
                                          .bottleneck = std::make_shared<Bottleneck>(8e6, 2ms)});
  rule->sources.insert(1);
  LinkFaults first(emulation::FastRandom(1, 0));
  LinkFaults second(emulation::FastRandom(1, 1));
  first.add_rule(rule);
  second.add_rule(rule);
  const Bytes bytes(kSize);
  EXPECT_EQ(first.apply_bottleneck(kStart, 1, 2, bytes), kStart);
  EXPECT_EQ(second.apply_bottleneck(kStart, 1, 3, bytes), kStart + 500us);
  EXPECT_EQ(first.apply_bottleneck(kStart, 1, 2, bytes), kStart + 1500us);
  EXPECT_FALSE(second.apply_bottleneck(kStart, 1, 3, bytes));
  EXPECT_EQ(first.apply_bottleneck(kStart, 2, 1, bytes), kStart);
  EXPECT_EQ(rule->bottleneck->take_offered_bytes(), 4000);
  first.remove_rules(0);
  EXPECT_EQ(first.apply_bottleneck(kStart, 1, 2, bytes), kStart + 1500us);
  EXPECT_EQ(first.apply_bottleneck(kStart + 2ms, 1, 2, bytes), kStart + 2ms);
}

TEST(LossDetectorTest, FindsSkippedCountersOfEachSession) {
  LossDetector detector;
  const auto receive = [&](uint32_t session_id, uint32_t counter,
                           link::DatagramType type = link::DatagramType::kData) {
    const link::DataHeader header{link::encode_first_byte(link::Channel::kMedia, type), counter,
                                  session_id};
    Bytes datagram(100);
    std::memcpy(datagram.data(), &header, sizeof(header));
    return detector.detect_loss(1, datagram);
  };
  EXPECT_FALSE(receive(7, 0xffffff));
  EXPECT_FALSE(receive(8, 500));
  EXPECT_FALSE(receive(7, 0));
  EXPECT_FALSE(receive(7, 9, link::DatagramType::kMtuProbe));
  EXPECT_TRUE(receive(7, 2));
  EXPECT_FALSE(receive(7, 1));
  EXPECT_FALSE(receive(7, 3));
  EXPECT_FALSE(receive(8, 501));
}

}  // namespace
}  // namespace listcast::lab
