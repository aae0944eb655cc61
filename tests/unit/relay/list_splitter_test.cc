#include "relay/list_splitter.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/random.h"

namespace listcast::relay {
namespace {

constexpr RelayId kSelf{1};
constexpr uint64_t kRelayCount = 8;

// Arbitrary routes and attachments.
struct RandomNetwork {
  explicit RandomNetwork(Random& random) {
    for (Route& route : routes) {
      const auto next_hop = RelayId(1 + random.draw_below(kRelayCount));
      if (next_hop != kSelf) route = {next_hop, random.draw_below(3) > 0};
    }
    for (LocalDelivery& delivery : deliveries) delivery = LocalDelivery(random.draw_below(3));
  }

  Route find_route(RelayId relay) const { return routes[to_integer(relay)]; }
  LocalDelivery check_attachment(MemberId member) const { return deliveries[to_integer(member)]; }
  void handle_failover(RelayId /*primary*/, RelayId /*backup*/) { ++failover_count; }

  RelayId get_next_hop(MemberId member, RelayId relay) const {
    if (relay == kNoRelay) return kNoRelay;
    const Route route = relay != kSelf ? find_route(relay) : Route{};
    if (route.is_confirmed) return route.next_hop;
    if (check_attachment(member) == LocalDelivery::kConfirmed) return kSelf;
    if (route.next_hop != kNoRelay) return route.next_hop;
    return check_attachment(member) == LocalDelivery::kImpossible ? kNoRelay : kSelf;
  }

  std::array<Route, kRelayCount + 1> routes;
  std::array<LocalDelivery, wire::kMaxReceiverCount> deliveries{};
  int failover_count = 0;
};

TEST(ListSplitTest, SublistsAreDisjointCompleteAndOnePerNextHop) {
  SeededRandom random(1);
  for (int round = 0; round < 20'000; ++round) {
    RandomNetwork network(random);
    wire::ReceiverList receivers;
    std::map<MemberId, wire::Receiver> unassigned;
    for (uint64_t member = random.draw_below(wire::kMaxReceiverCount) + 1; member-- > 0;) {
      receivers.push_back(unassigned[MemberId(member)] = {
                              MemberId(member), RelayId(1 + random.draw_below(kRelayCount)),
                              RelayId(random.draw_below(kRelayCount + 1))});
    }
    const ListSplit split(receivers, kSelf, network);

    std::set<RelayId> next_hops;
    const auto check_sublist = [&](RelayId next_hop, const wire::ReceiverList& sublist) {
      ASSERT_TRUE(next_hops.insert(next_hop).second);
      for (const wire::Receiver& entry : sublist) {
        ASSERT_TRUE(unassigned.contains(entry.member));
        const wire::Receiver original = unassigned.extract(entry.member).mapped();
        ASSERT_TRUE(entry == original ||
                    (entry.primary == original.backup &&
                     (entry.backup == kNoRelay || entry.backup == original.primary)));
        ASSERT_EQ(network.get_next_hop(entry.member, entry.primary), next_hop);
        if (next_hop == kNoRelay) {
          ASSERT_EQ(network.get_next_hop(entry.member, original.backup), kNoRelay);
        }
      }
    };
    check_sublist(kSelf, split.get_local());
    check_sublist(kNoRelay, split.get_undeliverable());
    for (const Branch& branch : split.get_branches())
      check_sublist(branch.next_hop, branch.receivers);
    ASSERT_FALSE(HasFatalFailure()) << "round " << round;
    ASSERT_TRUE(unassigned.empty()) << "round " << round;
  }
}

TEST(ListSplitTest, ReplayUsesTheLocalAttachmentIfBothRelaysOfTheEntryFail) {
  SeededRandom random(1);
  RandomNetwork network(random);
  network.routes[2] = {RelayId{2}, /*is_confirmed=*/true, /*is_suspect=*/true};
  network.routes[3] = {};
  network.deliveries = {LocalDelivery::kConfirmed, LocalDelivery::kImpossible};
  wire::ReceiverList receivers;
  for (const uint32_t member : {0, 1})
    receivers.push_back({MemberId{member}, RelayId{2}, RelayId{3}});

  const ListSplit split(receivers, kSelf, network, SuspectPolicy::kReplay);

  ASSERT_EQ(split.get_local().size(), 1);
  EXPECT_EQ(split.get_local().begin()->member, MemberId{0});
  EXPECT_TRUE(split.get_branches().empty());
  EXPECT_TRUE(split.get_undeliverable().empty());
}

}  // namespace
}  // namespace listcast::relay
