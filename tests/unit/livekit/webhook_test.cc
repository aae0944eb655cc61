// The bodies of LiveKit's webhook requests.
#include <gmock/gmock.h>

#include "backend/livekit_webhook.h"
#include "membership/roster_codec.h"
#include "tests/support/known_issue.h"

namespace listcast::backend {
namespace {

using ::testing::HasSubstr;

// Returns the event of a join, in a call that has `metadata` by now.
directory::EventBatch make_batch(const std::string& metadata, bool has_unique_sid = true) {
  const auto value = std::make_shared<directory::proto::CallValue>();
  value->set_roster(
      membership::encode_roster({.call_name = "call",
                                 .call_id = CallId{7},
                                 .version = 1,
                                 .settings = {.metadata = metadata, .empty_timeout_s = 1}}));
  return {.events = {{.call_name = "call",
                      .call_id = CallId{7},
                      .sequence = 2,
                      .member_id = MemberId{1},
                      .identity = "ann",
                      .has_unique_sid = has_unique_sid}},
          .values = {value}};
}

std::string format_once(const directory::EventBatch& batch) {
  return LiveKitWebhookFormatter().format_events(batch).at(0);
}

TEST(LiveKitWebhookTest, BodyIsKeptUntilItIsAccepted) {
  LiveKitWebhookFormatter formatter;
  const std::vector<std::string> bodies = formatter.format_events(make_batch("first"));
  EXPECT_EQ(formatter.format_events(make_batch("second")), bodies);
  formatter.release_events(make_batch("second"));
  EXPECT_THAT(formatter.format_events(make_batch("third")).at(0), HasSubstr("third"));
}

TEST(LiveKitWebhookTest, MemberOfAnEarlierReleaseKeepsItsSid) {
  EXPECT_THAT(format_once(make_batch("")), HasSubstr(R"("PA_1_0000000000000007")"));
  EXPECT_THAT(format_once(make_batch("", /*has_unique_sid=*/false)), HasSubstr(R"("PA_1")"));
}

TEST(LiveKitWebhookTest, KnownIssueCopiesOfTwoNodesAreEqual) {
  const std::string body = format_once(make_batch("first"));
  ASSERT_THAT(body, HasSubstr("first"));
  testing::expect_known_issue([&] { EXPECT_EQ(format_once(make_batch("second")), body); });
}

}  // namespace
}  // namespace listcast::backend
