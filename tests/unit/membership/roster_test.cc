#include <gtest/gtest.h>

#include <set>

#include "membership/placement.h"
#include "membership/protocol.h"
#include "membership/roster_codec.h"

namespace listcast::membership {
namespace {

Roster draw_roster(Random& random) {
  Roster roster{"call", CallId{random()}, random()};
  for (uint32_t index = random.draw_below(kMaxVisibleMemberCount + 1);
       index < kMaxVisibleMemberCount; ++index) {
    Member& member =
        roster.members.emplace_back(Member{MemberId{index + 1}, std::to_string(random())});
    member.locators = {static_cast<uint32_t>(random()),
                       {RelayId(random.draw_below(kMaxRelayId + 1))}};
    member.locators.reflexive_address = SocketAddress::parse(
        std::array{"192.0.2.1:9", "[2001:db8::1]:9", "none"}[random.draw_below(3)]);
    member.public_key = random.generate_key();
    member.grants = {random() % 2 == 0, random() % 2 == 0, random() % 2 == 0};
    member.filter.mode = SourceFilter::Mode(random() % 2);
    member.filter.set_sender_accepted("ann", random() % 2 == 0);
    member.filter_version = random();
  }
  roster.removals.resize(random() % 2, {MemberId{20}, RemovalReason::kKicked});
  return roster;
}

TEST(RosterTest, CodecRoundTripsAndDecodesOnlyValidRosters) {
  SeededRandom random(1);
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const Roster roster = draw_roster(random);
    std::string bytes = encode_roster(roster);
    EXPECT_EQ(decode_roster(bytes), roster);
    bytes[random.draw_below(bytes.size())] = static_cast<char>(random());
    if (const std::optional<Roster> altered = decode_roster(bytes)) {
      EXPECT_EQ(decode_roster(encode_roster(*altered)), altered);
      EXPECT_TRUE(std::ranges::is_sorted(altered->members, {}, &Member::id));
    }
  }
}

TEST(RosterTest, FilterModesDifferOnlyForUnlistedSenders) {
  for (const auto mode : {SourceFilter::Mode::kExclude, SourceFilter::Mode::kInclude}) {
    SourceFilter filter{mode};
    filter.set_sender_accepted("ann", true);
    filter.set_sender_accepted("bob", true);
    filter.set_sender_accepted("bob", false);
    EXPECT_TRUE(filter.accepts_sender("ann"));
    EXPECT_FALSE(filter.accepts_sender("bob"));
    EXPECT_EQ(filter.accepts_sender("eve"), mode == SourceFilter::Mode::kExclude);
  }
}

TEST(PlacementTest, ShardsSpanSitesSpreadOverNodesAndIgnoreFileOrder) {
  cluster::ClusterConfig config{.directory = {256, 5}};
  for (int index = 0; index < 20; ++index) {
    config.directories.push_back({"node" + std::to_string(index), 0, std::to_string(index % 10)});
  }
  cluster::ClusterConfig reversed = config;
  std::ranges::reverse(reversed.directories);
  std::vector<int> shard_counts(20);
  for (uint32_t shard = 0; shard < 256; ++shard) {
    std::set<std::string> sites;
    std::vector<size_t> nodes = get_shard_nodes(config, shard);
    for (size_t& index : nodes) {
      sites.insert(config.directories[index].site);
      ++shard_counts[index];
      index = 19 - index;
    }
    EXPECT_EQ(sites.size(), 5);
    EXPECT_EQ(get_shard_nodes(reversed, shard), nodes);
  }
  for (const int count : shard_counts) EXPECT_NEAR(count, 64, 24);
}

TEST(ProtocolTest, ReconnectDatagramReachesTheDirectoryChannel) {
  EXPECT_EQ(link::get_channel(make_reconnect_datagram(1)), link::Channel::kDirectory);
  EXPECT_NE(make_reconnect_datagram(1), make_reconnect_datagram(3));
}

}  // namespace
}  // namespace listcast::membership
