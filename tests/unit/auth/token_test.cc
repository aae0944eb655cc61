#include "auth/token.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "crypto/keys.h"

namespace listcast::auth {
namespace {

using ::testing::HasSubstr;

const WallTime kNow(1'800'000'000s);
const cluster::TokenKey kKey{"1", "0123456789abcdef0123456789abcdef"};
// Minted by PyJWT 2.6 with kKey's secret, and no key id.
constexpr std::string_view kStockToken =
    "eyJhbGciOiJIUzI1NiIsInR5cCI6IkpXVCJ9."
    "eyJjYWxsIjoiXHU0ZjFhXHU4YmFlIFx1MjYwZSIsInN1YiI6ImFubkBleGFtcGxlLmNvbSIsImV4cCI6MTgwMDAwMDYwMC"
    "wicHVibGlzaCI6ZmFsc2UsImlzcyI6ImJhY2tlbmQifQ.jXW-UwYfHZRFz5a5isdEZfVenyRnkrA28HLLmNTZRDc";

std::string sign_json(const std::string& payload,
                      const std::string& header = R"({"alg":"HS256"})") {
  const std::string content =
      absl::WebSafeBase64Escape(header) + "." + absl::WebSafeBase64Escape(payload);
  const Key secret = ByteReader(as_bytes(kKey.secret)).read<Key>();
  return content + "." +
         absl::WebSafeBase64Escape(
             std::string(as_text(crypto::compute_hmac(secret, as_bytes(content)))));
}

// Covers every `exp`.
constexpr Duration kMaxLifetime = 200 * 365 * 24h;

std::string get_error(std::string_view token) {
  const TokenResult result = verify_token({kKey}, token, kNow, kMaxLifetime);
  EXPECT_EQ(result.claims.has_value(), result.error.empty());
  return result.error;
}

TEST(TokenTest, LiveKitTokenHasItsGrantsProfileAndIssueTime) {
  const TokenClaims claims = verify_token({kKey}, sign_json(R"({"iss":"1","sub":"ann","name":"Ann",
      "nbf":1799999990,"exp":1800000600,"metadata":"m","attributes":{"a":"1"},"video":{"room":"r",
      "roomJoin":true,"hidden":true,"canPublishData":false,"canPublishSources":["screen_share"]}})"),
                                          kNow, 1h)
                                 .claims.value();
  EXPECT_EQ(claims.call, "r");
  EXPECT_EQ(claims.issue_time, kNow - 10s);
  EXPECT_EQ(claims.profile, (Profile{"Ann", "m", {{"a", "1"}}}));
  EXPECT_EQ(claims.grants, (Grants{.publish_sources = to_mask(TrackSource::kScreen),
                                   .data_override = false,
                                   .is_hidden = true}));
  const TokenClaims copy = parse_token(create_token(kKey, claims)).claims.value();
  EXPECT_EQ(copy.grants, claims.grants);
  EXPECT_EQ(copy.profile, claims.profile);
}

TEST(TokenTest, LiveKitTokenIsRefusedWithItsCause) {
  const auto get_livekit_error = [](const std::string& claims, const std::string& grants) {
    return get_error(sign_json(R"({"iss":"1","sub":"ann","exp":1800000600,)" + claims +
                               R"("video":{"room":"r","roomJoin":true)" + grants + "}}"));
  };
  EXPECT_EQ(get_livekit_error("", ""), "");
  EXPECT_THAT(get_livekit_error(R"("iss":"2",)", ""), HasSubstr("API key"));
  EXPECT_THAT(get_livekit_error("", R"(,"roomJoin":false)"), HasSubstr("roomJoin"));
  EXPECT_THAT(get_livekit_error("", R"(,"canPublishSources":[1])"), HasSubstr("canPublishSources"));
  EXPECT_THAT(get_livekit_error(R"("attributes":{"a":1},)", ""), HasSubstr("attributes"));
  EXPECT_THAT(get_livekit_error(R"("attributes":{"a\u0000":"b"},)", ""), HasSubstr("U+0000"));
  EXPECT_THAT(get_livekit_error(R"("name":")" + std::string(257, 'n') + "\",", ""),
              HasSubstr("256 bytes"));
}

// Without an issue time, it would become acceptable after the end of a revocation.
TEST(TokenTest, OverlongLiveKitTokenIsRefusedUntilItsExpiry) {
  const std::string token = sign_json(R"({"iss":"1","sub":"ann","nbf":1700000000,"exp":1800000600,
      "video":{"room":"r","roomJoin":true}})");
  EXPECT_THAT(verify_token({kKey}, token, kNow, 24h).error, HasSubstr("max_token_lifetime_s"));
}

TEST(TokenTest, ClaimsSurviveARoundTripWithAnyConfiguredKey) {
  const TokenClaims claims{"call", "ann", {false, true, false}, kNow + 1min, kNow - 123ms};
  const std::string token = create_token(kKey, claims);
  for (const TokenResult& result :
       {verify_token({{"2", "other"}, kKey}, token, kNow, kMaxLifetime), parse_token(token)}) {
    const TokenClaims actual = result.claims.value_or(TokenClaims{});
    EXPECT_EQ(
        std::tie(actual.call, actual.identity, actual.grants, actual.expiry, actual.issue_time),
        std::tie(claims.call, claims.identity, claims.grants, claims.expiry, claims.issue_time));
  }
  EXPECT_TRUE(verify_token({kKey}, token, kNow + 1min, kMaxLifetime).is_expired);
  EXPECT_FALSE(verify_token({{"1", "other"}}, token, kNow + 1min, kMaxLifetime).is_expired);
}

TEST(TokenTest, StockLibraryTokenGetsDefaultGrants) {
  const TokenClaims claims =
      verify_token({kKey}, kStockToken, kNow, kMaxLifetime).claims.value_or(TokenClaims{});
  EXPECT_EQ(claims.call, "会议 ☎");
  EXPECT_EQ(claims.identity, "ann@example.com");
  EXPECT_EQ(claims.grants, Grants{.can_publish = false});
}

TEST(TokenTest, EachDefectIsNamed) {
  const auto sign_claims = [](const std::string& claims) {
    return sign_json(R"({"call":"c","sub":"a",)" + claims + "}");
  };
  EXPECT_EQ(get_error(sign_claims(R"("exp":1800000000.5e1)")), "");
  EXPECT_THAT(get_error(sign_claims(R"("exp":1799999990)")), HasSubstr("expired 10 s ago"));
  EXPECT_THAT(get_error(sign_claims(R"("exp":"never")")), HasSubstr("'exp'"));
  EXPECT_THAT(get_error(sign_claims(R"("iat":1)")), HasSubstr("'exp'"));
  EXPECT_THAT(get_error(sign_claims(R"("exp":2e9,"nbf":1800000100)")), HasSubstr("another 100 s"));
  EXPECT_THAT(get_error(sign_claims(R"("exp":2e9,"publish":"no")")), HasSubstr("'publish'"));
  EXPECT_THAT(get_error(sign_json(R"({"call":"c","sub":7,"exp":2e9})")), HasSubstr("'sub'"));
  EXPECT_THAT(get_error(sign_json(R"({"call":"a\nb","sub":"a","exp":2e9})")), HasSubstr("'call'"));
  EXPECT_THAT(get_error(sign_json("[1]")), HasSubstr("malformed"));
  EXPECT_THAT(get_error(sign_json("{}", R"({"alg":"none"})")), HasSubstr("HS256"));
  EXPECT_THAT(get_error(std::string(kMaxTokenSize + 1, 'a')), HasSubstr("limit is 4096"));
}

TEST(TokenTest, LifetimeIsLimitedFromTheIssueTimeAndFromThePresent) {
  const auto verify = [](std::optional<WallTime> issue_time, WallTime expiry) {
    const std::string token = create_token(kKey, {"call", "ann", {}, expiry, issue_time});
    return verify_token({kKey}, token, kNow, 1h).error;
  };
  EXPECT_EQ(verify(kNow, kNow + 1h), "");
  EXPECT_EQ(verify(std::nullopt, kNow + 1h), "");
  EXPECT_EQ(verify(kNow + kClockLeeway, kNow + kClockLeeway + 1h), "");
  const std::string error =
      "token has a lifetime of 3720 s; the cluster's directory.max_token_lifetime_s is 3600";
  EXPECT_EQ(verify(std::nullopt, kNow + 62min), error);
  EXPECT_EQ(verify(kNow - 1h, kNow + 2min), error);
  EXPECT_EQ(verify(kNow + 1h, kNow + 62min), error);
}

TEST(TokenTest, OtherAudienceAndCriticalExtensionAreRefused) {
  const std::string claims = R"({"call":"c","sub":"a","exp":2e9)";
  for (const char* audience : {R"("listcast")", R"(["billing","listcast"])"}) {
    EXPECT_EQ(get_error(sign_json(claims + R"(,"aud":)" + audience + "}")), "");
  }
  for (const char* audience : {R"("billing")", R"(["billing"])", "[]", R"({"a":"listcast"})"}) {
    EXPECT_THAT(get_error(sign_json(claims + R"(,"aud":)" + audience + "}")), HasSubstr("'aud'"));
  }
  EXPECT_THAT(get_error(sign_json(claims + "}", R"({"alg":"HS256","crit":["x"],"x":1})")),
              HasSubstr("'crit'"));
}

TEST(TokenTest, AnyMediaTypeIsAccepted) {
  for (const std::string type : {"at+jwt", "application/jwt"}) {
    EXPECT_EQ(get_error(sign_json(R"({"call":"c","sub":"a","exp":2e9})",
                                  R"({"alg":"HS256","typ":")" + type + "\"}")),
              "");
  }
}

TEST(TokenTest, NoAlteredOrTruncatedTokenVerifies) {
  for (size_t index = 0; index < kStockToken.size(); ++index) {
    EXPECT_NE(get_error(kStockToken.substr(0, index)), "");
    for (const char replacement : {'.', 'A', '_', '\0', '\xff'}) {
      std::string altered(kStockToken);
      if (std::exchange(altered[index], replacement) == replacement) continue;
      EXPECT_NE(get_error(altered), "") << altered;
      const TokenResult parsed = parse_token(altered);
      EXPECT_NE(parsed.claims.has_value(), !parsed.error.empty());
    }
  }
}

TEST(TokenTest, NamesAreShortUtf8WithoutControlCharacters) {
  EXPECT_TRUE(is_valid_name(std::string(kMaxNameSize, 'a')));
  EXPECT_TRUE(is_valid_name("\u00a0\u0100"));
  for (const std::string& name : {std::string(), std::string(kMaxNameSize + 1, 'a'),
                                  std::string("a\x1b"), std::string("\xc3")}) {
    EXPECT_FALSE(is_valid_name(name));
    EXPECT_THROW(create_token(kKey, {name, "ann", {}, kNow}), std::invalid_argument);
  }
}

TEST(TokenTest, NamesWithC1ControlsAreRefusedOnlyInTokens) {
  for (const std::string name : {"a\u0085", "\u009f"}) {
    // Earlier releases have stored such names.
    EXPECT_TRUE(is_valid_name(name));
    EXPECT_THROW(create_token(kKey, {name, "ann", {}, kNow}), std::invalid_argument);
    EXPECT_THROW(create_token(kKey, {"call", name, {}, kNow}), std::invalid_argument);
  }
}

}  // namespace
}  // namespace listcast::auth
