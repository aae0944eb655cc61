#include "monitor/browser_index.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace listcast::monitor {
namespace {

using nlohmann::json;

json make_connections(double age_s, bool is_active) {
  return json::array({{{"call_id", "c"}, {"member", 1}, {"age_s", age_s}, {"active", is_active}}});
}

json make_uplink(uint32_t member) {
  return {{"type", "uplink"}, {"relay", "relay"}, {"call_id", "c"}, {"member", member}};
}

TEST(BrowserIndexTest, FindsTheGatewayThatAMemberHadAtATime) {
  BrowserIndex index;
  index.add_connections("second", 1, 200, make_connections(1, true));
  index.add_connections("first", 1, 201, make_connections(101, true));
  EXPECT_EQ(index.find_gateway(make_uplink(1), 99), "first");
  EXPECT_EQ(index.find_gateway(make_uplink(1), 198), "first");
  EXPECT_EQ(index.find_gateway(make_uplink(1), 200), "second");
  EXPECT_EQ(index.find_gateway(make_uplink(2), 200), std::nullopt);
  EXPECT_THAT(index.list_moved_calls("first", 198), testing::ElementsAre("c"));
  EXPECT_THAT(index.list_moved_calls("first", 150), testing::IsEmpty());
  EXPECT_THAT(index.list_moved_calls("second", 198), testing::IsEmpty());
}

TEST(BrowserIndexTest, ListsAMoveUntilItsFirstConnectionIsForgotten) {
  BrowserIndex index;
  index.add_connections("first", 1, 100, make_connections(50, false));
  index.add_connections("second", 1, 101, make_connections(1, true));
  index.add_connections("second", 1, 200, json::array());
  EXPECT_THAT(index.list_moved_calls("first", 100), testing::ElementsAre("c"));
  index.add_connections("second", 1, 500, json::array());
  EXPECT_THAT(index.list_moved_calls("first", 100), testing::IsEmpty());
}

TEST(BrowserIndexTest, ForgetsAConnectionOnlyAfterItsEndOrItsGatewaysRestart) {
  for (const bool is_restart : {false, true}) {
    BrowserIndex index;
    index.add_connections("gateway", 1, 100, make_connections(0, true));
    const double process_id = is_restart ? 2 : 1;
    index.add_connections("gateway", process_id, 5000,
                          is_restart ? json::array() : make_connections(4900, false));
    index.add_connections("gateway", process_id, 5100, json::array());
    EXPECT_EQ(index.find_gateway(make_uplink(1), 5000), "gateway");
    index.add_connections("gateway", process_id, 5400, json::array());
    EXPECT_EQ(index.find_gateway(make_uplink(1), 5000), std::nullopt);
  }
}

TEST(BrowserIndexTest, ForgetsTheConnectionsOfARemovedGateway) {
  BrowserIndex index;
  index.add_connections("removed", 1, 100, make_connections(0, true));
  index.remove_gateway("removed", 200);
  EXPECT_EQ(index.find_gateway(make_uplink(1), 100), "removed");
  index.add_connections("other", 1, 600, json::array());
  EXPECT_EQ(index.find_gateway(make_uplink(1), 100), std::nullopt);
}

}  // namespace
}  // namespace listcast::monitor
