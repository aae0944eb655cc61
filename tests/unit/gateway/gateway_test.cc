#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "gateway/connection_table.h"
#include "gateway/json_signaling.h"
#include "gateway/quality_meter.h"
#include "webrtc/receive_stream.h"

namespace listcast::gateway {
namespace {

using Keys = std::vector<std::string>;

TEST(ResumptionRecordTest, OpensWithAnyListedKeyUntilItExpires) {
  SeededRandom random(1);
  const WallTime expiry{1'800'000'000s};
  const std::string text = seal_record("old", {expiry, {7, 9}, "state"}, random);
  const ResumptionRecord record =
      open_record(Keys{"new", "old"}, expiry, text).value_or(ResumptionRecord{});
  EXPECT_EQ(record.state, "state");
  EXPECT_EQ(record.incarnation.member_id, 7);
  EXPECT_EQ(record.incarnation.roster_version, 9);
  EXPECT_FALSE(open_record(Keys{"old"}, expiry + 1s, text));
  EXPECT_FALSE(open_record(Keys{"new"}, expiry, text));
  EXPECT_FALSE(open_record(Keys{"old"}, expiry, text.substr(0, 32)));
}

struct TestConnection final : ConnectionTable::Connection {
  void handle_replacement(TimePoint /*now*/, bool /*is_same_incarnation*/) override {
    is_replaced = true;
  }

  bool is_replaced = false;
};

TEST(ConnectionTableTest, AnIdentityHoldsOneEntryPerRoleAndItsLatestIncarnationWins) {
  ConnectionTable table(2);
  const ConnectionTable::Key standby_key{"call", "ann", true};
  std::array<TestConnection, 5> connections;
  table.admit_connection({}, connections[0], standby_key, {1, 10});
  table.admit_connection({}, connections[1], {"call", "bob"}, {2, 11});
  table.admit_connection({}, connections[2], standby_key, {1, 9});
  EXPECT_TRUE(connections[0].is_replaced);
  table.admit_connection({}, connections[3], standby_key, {3, 12});
  EXPECT_TRUE(connections[2].is_replaced);
  EXPECT_THROW(table.admit_connection({}, connections[4], standby_key, {1, 11}), SignalingError);
  EXPECT_THROW(table.admit_connection({}, connections[4], {"call", "cat"}, {4, 13}),
               SignalingError);
  // A standby becomes active in a full table.
  table.admit_connection({}, connections[3], {"call", "ann"}, {3, 12});
  EXPECT_FALSE(connections[1].is_replaced || connections[3].is_replaced);
  table.remove_connection(connections[1]);
  table.admit_connection({}, connections[4], {"call", "cat"}, {4, 13});
}

TEST(ConnectionTableTest, AMemberIdOfAnotherCallInstanceIsAnotherIncarnation) {
  ConnectionTable table(2);
  std::array<TestConnection, 2> connections;
  table.admit_connection({}, connections[0], {"call", "ann"}, {1, 20, 200});
  EXPECT_THROW(table.admit_connection({}, connections[1], {"call", "ann"}, {1, 10, 100}),
               SignalingError);
  EXPECT_FALSE(connections[0].is_replaced);
}

TEST(ConnectionTableTest, AJoinIsRefusedOnlyBeforeItStarts) {
  ConnectionTable table(1);
  std::array<TestConnection, 3> connections;
  EXPECT_TRUE(table.try_reserve_entry(connections[0], {"call", "eve"}));
  EXPECT_FALSE(table.try_reserve_entry(connections[1], {"call", "ann"}));
  table.cancel_reservation(connections[0]);
  EXPECT_TRUE(table.try_reserve_entry(connections[1], {"call", "ann"}));
  table.admit_connection({}, connections[2], {"call", "bob", true}, {1, 10});
  table.admit_connection({}, connections[1], {"call", "ann"}, {2, 11});
  EXPECT_THROW(table.try_reserve_entry(connections[0], {"call", "eve"}), SignalingError);
}

TEST(ConnectionTableTest, PendingLeavesTakeNoEntryFromMembers) {
  ConnectionTable table(2);
  std::array<TestConnection, 6> connections;
  table.admit_connection({}, connections[0], {"call", "ann", true}, {1, 10});
  table.admit_connection({}, connections[1], {"call", "bob"}, {2, 11}, /*is_leave=*/true);
  table.admit_connection({}, connections[2], {"call", "cat"}, {3, 12}, /*is_leave=*/true);
  table.admit_connection({}, connections[0], {"call", "ann"}, {1, 10});
  table.admit_connection({}, connections[3], {"call", "dan"}, {4, 13});
  EXPECT_THROW(table.try_reserve_entry(connections[4], {"call", "bob"}), SignalingError);
  EXPECT_THROW(table.admit_connection({}, connections[4], {"call", "bob"}, {2, 11}),
               SignalingError);
  table.mark_leaving(connections[3]);
  EXPECT_TRUE(table.try_reserve_entry(connections[5], {"call", "eve"}));
}

TEST(ConnectionTableTest, StandbyBecomesActiveAlthoughASavedJoinExceedsTheLimit) {
  ConnectionTable table(1);
  std::array<TestConnection, 2> connections;
  ASSERT_TRUE(table.try_reserve_entry(connections[0], {"call", "ann"}));
  table.admit_connection({}, connections[1], {"call", "bob", true}, {1, 10});
  table.admit_connection({}, connections[0], {"call", "ann"}, {2, 11});
  EXPECT_NO_THROW(table.admit_connection({}, connections[1], {"call", "bob"}, {1, 10}));
}

TEST(ConnectionTableTest, TheTablesOfAllThreadsShareOneLimit) {
  const auto counts = std::make_shared<ConnectionCounts>();
  ConnectionTable first(2, counts);
  ConnectionTable second(2, counts);
  std::array<TestConnection, 3> connections;
  first.admit_connection({}, connections[0], {"a", "ann"}, {1, 10});
  EXPECT_TRUE(first.try_reserve_entry(connections[1], {"a", "bob"}));
  EXPECT_FALSE(second.try_reserve_entry(connections[2], {"b", "cat"}));
  first.admit_connection({}, connections[1], {"a", "bob"}, {2, 11});
  EXPECT_THROW(second.try_reserve_entry(connections[2], {"b", "cat"}), SignalingError);
  first.remove_connection(connections[0]);
  EXPECT_TRUE(second.try_reserve_entry(connections[2], {"b", "cat"}));
}

nlohmann::json format_members(std::vector<MemberQuality> members) {
  return nlohmann::json::parse(format_event(QualityEvent{std::move(members)}))["members"];
}

TEST(QualityMeterTest, NamesTheWorstHopOfEachMember) {
  QualityMeter meter;
  webrtc::ReceiveStream stream(
      {rtp::find_codec("opus"), 111}, {}, [&](ByteView payload, PacketFlags) {
        meter.count_packet(rtp::SourcePacket({.sender_id = 2, .payload = payload}), 0);
        return true;
      });
  stream.set_uplink_loss(25);
  stream.handle_packet({}, {.payload_type = 111, .payload = as_bytes("audio")});
  meter.count_loss(3, 10);
  const nlohmann::json members = format_members(
      meter.describe_members({{2, "bob"}, {3, "cat"}, {4, "dan"}}, 1, {1000, 0}, {1000, 20}));
  EXPECT_EQ(members[0]["quality"], "good");
  EXPECT_EQ(members[0]["lossy_hop"]["kind"], "downlink");
  EXPECT_EQ(members[1]["quality"], "poor");
  EXPECT_EQ(members[1]["lossy_hop"]["name"], "the uplink of bob");
  EXPECT_EQ(members[2]["lossy_hop"]["kind"], "upstream");
  EXPECT_EQ(members[3]["quality"], "excellent");
  EXPECT_TRUE(members[3]["lossy_hop"].is_null());
}

TEST(QualityMeterTest, ReportsSilentTracksAndDisconnectedMembers) {
  QualityMeter meter;
  const Bytes packet = rtp::encode_packet({.payload_type = 111, .payload = as_bytes("audio")});
  const std::vector<QualityMeter::Expectation> others = {
      {2, "bob", false, {0, 1}}, {3, "cat", false, {0}}, {4, "dan", true}, {5, "eve"}};
  const auto list_qualities = [&] {
    meter.count_packet(rtp::SourcePacket({.sender_id = 2, .payload = packet}), 0);
    std::vector<std::string> qualities;
    for (const nlohmann::json& member : format_members(meter.describe_members(others, 1, {}, {}))) {
      qualities.push_back(member["quality"].get<std::string>() +
                          member["stalled_track_ids"].dump());
    }
    return qualities;
  };
  EXPECT_THAT(list_qualities(), ::testing::ElementsAre("excellent[]", "excellent[]", "unknown[]",
                                                       "unknown[]", "excellent[]"));
  list_qualities();
  EXPECT_THAT(list_qualities(),
              ::testing::ElementsAre("excellent[]", "poor[1]", "lost[0]", "lost[]", "excellent[]"));
  meter.count_packet(rtp::SourcePacket({.sender_id = 3, .payload = packet}), 0);
  EXPECT_EQ(list_qualities()[2], "excellent[]");
}

}  // namespace
}  // namespace listcast::gateway
