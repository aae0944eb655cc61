#include "livekit/connect_request.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "livekit/identifiers.h"
#include "tests/support/livekit_join_request.h"

namespace listcast::livekit {
namespace {

auto throws_message(const char* text) {
  return ::testing::ThrowsMessage<std::invalid_argument>(::testing::HasSubstr(text));
}

std::string wrap_offer(const std::string& sdp) {
  proto::JoinRequest request;
  request.mutable_publisher_offer()->set_sdp(sdp);
  return testing::wrap_join_request(request);
}

RC_GTEST_PROP(JoinRequestTest, IsReadInEitherAlphabet, (uint64_t number)) {
  const std::string sdp = std::to_string(number);
  std::string standard = absl::Base64Escape(wrap_offer(sdp));
  RC_ASSERT(parse_join_request(standard).publisher_offer().sdp() == sdp);
  std::ranges::replace(standard, '+', ' ');
  RC_ASSERT(parse_join_request(standard).publisher_offer().sdp() == sdp);
  RC_ASSERT(
      parse_join_request(absl::WebSafeBase64Escape(wrap_offer(sdp))).publisher_offer().sdp() ==
      sdp);
}

TEST(JoinRequestTest, RefusesOneThatExpandsBeyondTheLimit) {
  const std::string text = absl::Base64Escape(wrap_offer(std::string(2'000'000, 'a')));
  EXPECT_THAT([&] { parse_join_request(text); }, throws_message("exceeds 131072 bytes"));
}

TEST(JoinRequestTest, RefusesOneThatExpandsWhenParsed) {
  proto::JoinRequest request;
  const auto parse_request = [&] {
    parse_join_request(absl::Base64Escape(testing::wrap_join_request(request)));
  };
  for (int index = 0; index < 17; ++index) request.add_add_track_requests();
  EXPECT_THAT(parse_request, throws_message("17 tracks"));
  for (int index = 0; index < 50'000; ++index) request.mutable_add_track_requests(0)->add_layers();
  EXPECT_THAT(parse_request, throws_message("does not contain"));
}

TEST(JoinRequestTest, RefusesDamagedOnes) {
  EXPECT_THAT([] { parse_join_request("%"); }, throws_message("base64"));
  proto::WrappedJoinRequest wrapper;
  ASSERT_TRUE(wrapper.ParseFromString(wrap_offer("offer")));
  wrapper.mutable_join_request()->back() ^= 1;
  EXPECT_THAT([&] { parse_join_request(absl::Base64Escape(wrapper.SerializeAsString())); },
              throws_message("gzip"));
}

TEST(AccessTokenTest, KeepsItsJwtAndItsState) {
  AccessToken token{"a.b.c", "record"};
  token.state.set_use_count(3);
  const AccessToken parsed = parse_access_token(format_access_token(token));
  EXPECT_EQ(parsed.jwt, "a.b.c");
  EXPECT_EQ(parsed.record, "record");
  EXPECT_EQ(parsed.state.use_count(), 3);
  EXPECT_THAT([] { parse_access_token("a.b.c~record"); }, throws_message("damaged"));
}

RC_GTEST_PROP(TrackSidTest, NamesAnyLabel, (uint32_t member_id, bool is_video)) {
  const std::string label = *rc::gen::oneOf(
      rc::gen::arbitrary<std::string>(),
      rc::gen::element<std::string>("camera", "microphone:2", "screen", "screen-audio"));
  const TrackKey key =
      parse_track_sid(format_track_sid(member_id, label, is_video)).value_or(TrackKey{0, "?"});
  RC_ASSERT(key.member_id == member_id && key.label == label);
  RC_ASSERT(key.is_video.has_value() == (get_label_source(label) != proto::UNKNOWN));
  RC_ASSERT(key.is_video.value_or(is_video) == is_video);
}

}  // namespace
}  // namespace listcast::livekit
