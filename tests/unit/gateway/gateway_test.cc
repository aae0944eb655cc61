#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "gateway/quality_meter.h"
#include "gateway/resumption_record.h"
#include "webrtc/receive_stream.h"

namespace listcast::gateway {
namespace {

TEST(ResumptionRecordTest, OpensWithAnyListedKeyUntilItExpires) {
  SeededRandom random(1);
  const WallTime now{1'800'000'000s};
  const std::string record = seal_record({.admin = {"old"}}, now, "state", random);
  EXPECT_EQ(open_record({.admin = {"new", "old"}}, now + kRecordLifetime, record), "state");
  EXPECT_FALSE(open_record({.admin = {"old"}}, now + kRecordLifetime + 1s, record));
  EXPECT_FALSE(open_record({.admin = {"new"}}, now, record));
  EXPECT_FALSE(open_record({.admin = {"old"}}, now, record.substr(0, 32)));
}

TEST(QualityMeterTest, NamesTheWorstHopOfEachMember) {
  QualityMeter meter;
  webrtc::ReceiveStream stream({rtp::find_codec("opus"), 111}, 0,
                               [&](ByteView payload, PacketFlags) {
                                 meter.count_packet({.sender_id = 2, .payload = payload});
                               });
  stream.set_uplink_loss(25);
  stream.handle_packet({}, {.payload_type = 111, .payload = as_bytes("audio")});
  meter.count_loss(3, 10);
  const RosterInfo roster{.members = {{1, "ann"}, {2, "bob"}, {3, "cat"}, {4, "dan"}}};
  const nlohmann::json members = meter.describe_members(roster, 1, {1000, 0}, {1000, 20});
  EXPECT_EQ(members[0]["quality"], "excellent");
  EXPECT_TRUE(members[0]["lossy_hop"].is_null());
  EXPECT_EQ(members[1]["quality"], "poor");
  EXPECT_EQ(members[1]["lossy_hop"]["name"], "the uplink of bob");
  EXPECT_EQ(members[2]["lossy_hop"]["kind"], "upstream");
  EXPECT_EQ(members[3]["lossy_hop"]["kind"], "downlink");
}

}  // namespace
}  // namespace listcast::gateway
