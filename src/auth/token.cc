#include "auth/token.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <cmath>
#include <jwt/jwt.hpp>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "auth/room_configuration.h"

namespace listcast::auth {
namespace {

// The year 2223. Later times overflow WallTime.
constexpr double kMaxUnixTime = 8e9;
// Overrides `iat`.
constexpr const char* kPreciseIssueClaim = "precise_iat";
// See estimate_backdating.
constexpr Duration kMaxBackdating = 5s;
// Of a time in whole seconds.
constexpr Duration kTruncationError = 999ms;
constexpr Duration kWebhookTokenLifetime = 5min;
// Indexed by TrackSource.
constexpr std::array<std::string_view, 4> kLiveKitSourceNames = {
    "microphone", "camera", "screen_share", "screen_share_audio"};

struct TokenError : std::invalid_argument {
  using std::invalid_argument::invalid_argument;
};

std::string describe_name_rule(std::string_view subject) {
  return fmt::format("{} must be 1 to {} bytes of UTF-8 without control characters", subject,
                     kMaxNameSize);
}

// Stored calls may have names with U+0080 to U+009F, so only tokens are refused for those.
bool is_admissible_name(std::string_view name) {
  const auto is_c1_control = [](uint8_t first, uint8_t second) {
    return first == 0xc2 && second < 0xa0;
  };
  return is_valid_name(name) && std::ranges::adjacent_find(name, is_c1_control) == name.end();
}

void check_syntax(std::string_view token) {
  if (token.size() > kMaxTokenSize) {
    throw TokenError(
        fmt::format("token has {} bytes; the limit is {}", token.size(), kMaxTokenSize));
  }
  const bool has_valid_characters = std::ranges::all_of(token, [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  });
  if (!has_valid_characters || std::ranges::count(token, '.') != 2 || token.starts_with('.') ||
      token.find("..") != std::string_view::npos) {
    throw TokenError("token is not a JWT: expected three base64url parts separated by dots");
  }
}

// cpp-jwt's own check compares signatures in variable time, and reads the system clock.
bool has_valid_signature(const cluster::TokenKey& key, std::string_view token) {
  const size_t dot_index = token.rfind('.');
  const auto [digest, error] =
      jwt::HMACSign<jwt::algo::HS256>::sign(key.secret, token.substr(0, dot_index));
  const std::string expected = absl::WebSafeBase64Escape(digest);
  const std::string_view actual = token.substr(dot_index + 1);
  return !error && actual.size() == expected.size() &&
         sodium_memcmp(actual.data(), expected.data(), expected.size()) == 0;
}

// cpp-jwt's decoder refuses every `typ` but "JWT".
nlohmann::json decode_part(std::string_view token, size_t index) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(token), '.');
  if (std::string text; absl::WebSafeBase64Unescape(parts.at(index), &text)) {
    if (auto part = nlohmann::json::parse(text, nullptr, false); part.is_object()) return part;
  }
  throw TokenError("token is not a JWT: its header or payload is malformed");
}

nlohmann::json decode_payload(std::string_view token) {
  if (token.ends_with('.'))
    throw TokenError("token is not a JWT signed with HS256: its signature is empty");
  if (decode_part(token, 0)["alg"] != "HS256") throw TokenError("token algorithm must be HS256");
  return decode_part(token, 1);
}

// RFC 7515 requires refusing an extension that is not understood, and none is.
void check_critical_header(std::string_view token) {
  if (decode_part(token, 0).contains("crit")) {
    throw TokenError("token header 'crit' names an extension that is not supported");
  }
}

void check_audience(const nlohmann::json& payload) {
  const auto audience = payload.find("aud");
  if (audience == payload.end() || *audience == kAudience) return;
  if (!audience->is_array() || std::count(audience->begin(), audience->end(), kAudience) == 0) {
    throw TokenError(fmt::format("token claim 'aud' must be absent, or name \"{}\"", kAudience));
  }
}

std::string read_name(const nlohmann::json& payload, const char* claim) {
  const auto value = payload.find(claim);
  if (value == payload.end() || !value->is_string() || !is_valid_name(value->get<std::string>())) {
    throw TokenError(describe_name_rule(fmt::format("token claim '{}'", claim)));
  }
  return *value;
}

bool read_grant(const nlohmann::json& payload, const char* claim, bool default_value) {
  const auto value = payload.find(claim);
  if (value == payload.end()) return default_value;
  if (!value->is_boolean()) {
    throw TokenError(fmt::format("token claim '{}' must be true or false", claim));
  }
  return *value;
}

WallTime read_time(const nlohmann::json& payload, const char* claim) {
  const auto value = payload.find(claim);
  if (value == payload.end() || !value->is_number()) {
    throw TokenError(fmt::format("token claim '{}' must be a Unix time in seconds", claim));
  }
  return WallTime(1ms * std::llround(1000 * std::clamp(value->get<double>(), 0.0, kMaxUnixTime)));
}

std::string read_text(const nlohmann::json& payload, const char* claim) {
  const auto value = payload.find(claim);
  if (value == payload.end() || value->is_null()) return "";
  if (!value->is_string()) throw TokenError(fmt::format("token claim '{}' must be text", claim));
  return *value;
}

std::optional<bool> read_optional_grant(const nlohmann::json& payload, const char* claim) {
  if (!payload.contains(claim)) return std::nullopt;
  return read_grant(payload, claim, false);
}

// `names` is indexed by TrackSource.
SourceMask read_sources(const nlohmann::json& payload, const char* claim,
                        std::span<const std::string_view> names) {
  const auto list = payload.find(claim);
  if (list == payload.end() || list->is_null()) return kAllSources;
  SourceMask sources = 0;
  size_t known_count = 0;
  for (size_t index = 0; index < names.size(); ++index) {
    const size_t count = std::count(list->begin(), list->end(), std::string(names[index]));
    if (count > 0) sources |= to_mask(static_cast<TrackSource>(index));
    known_count += count;
  }
  if (list->is_array() && known_count == list->size()) return sources;
  throw TokenError(
      fmt::format("token claim '{}' must be a list of some of {}", claim, fmt::join(names, ", ")));
}

Profile read_profile(const nlohmann::json& object) {
  ProfileUpdate update{read_text(object, "name"), read_text(object, "metadata")};
  const nlohmann::json attributes = object.value("attributes", nlohmann::json());
  if (!attributes.is_null() && !attributes.is_object())
    throw TokenError("token claim 'attributes' must be an object");
  for (const auto& [key, value] : attributes.items()) {
    if (!value.is_string()) throw TokenError("token claim 'attributes' must have text values");
    update.attributes[key] = value;
  }
  if (!is_valid_update(update)) throw TokenError(describe_profile_limits());
  Profile profile;
  apply_update(update, profile);
  return profile;
}

bool is_livekit_payload(const nlohmann::json& payload) {
  return !payload.contains("call") && payload.contains("video") && payload["video"].is_object();
}

TokenClaims read_listcast_claims(const nlohmann::json& payload) {
  const nlohmann::json profile = payload.value("profile", nlohmann::json());
  return {.call = read_name(payload, "call"),
          .grants = {read_grant(payload, "publish", true), read_grant(payload, "subscribe", true),
                     read_grant(payload, "share_address", true),
                     read_sources(payload, "publish_sources", kSourceNames),
                     read_optional_grant(payload, "publish_data"),
                     read_grant(payload, "update_profile", false),
                     read_grant(payload, "hidden", false)},
          .profile = profile.is_object() ? read_profile(profile) : Profile{}};
}

uint32_t read_room_limit(const nlohmann::json& payload) {
  const auto configuration = payload.find("roomConfig");
  if (configuration == payload.end()) return 0;
  // Protobuf's JSON allows both names.
  for (const char* claim : {"maxParticipants", "max_participants"}) {
    const auto limit = configuration->find(claim);
    if (limit == configuration->end() || limit->is_null()) continue;
    if (!limit->is_number_unsigned())
      throw TokenError(fmt::format("token claim 'roomConfig.{}' must be a whole number", claim));
    return std::min<uint64_t>(limit->get<uint64_t>(), UINT32_MAX);
  }
  return 0;
}

MemberKind read_member_kind(const nlohmann::json& payload) {
  // By MemberKind.
  constexpr std::array kNames{"standard", "ingress", "egress", "sip", "agent"};
  const nlohmann::json name = payload.value("kind", nlohmann::json());
  const auto* entry =
      std::ranges::find_if(kNames, [&](const char* known) { return name == known; });
  return decode_member_kind(entry - kNames.begin());
}

TokenClaims read_livekit_claims(const nlohmann::json& payload) {
  read_room_limit(payload);
  const nlohmann::json& video = payload["video"];
  if (!read_grant(video, "roomJoin", false))
    throw TokenError("token lacks the grant 'video.roomJoin'");
  const SourceMask sources = read_sources(video, "canPublishSources", kLiveKitSourceNames);
  return {.call = read_name(video, "room"),
          .grants = {.can_publish = read_grant(video, "canPublish", true),
                     .can_subscribe = read_grant(video, "canSubscribe", true),
                     // To LiveKit, an empty list is no restriction.
                     .publish_sources = sources != 0 ? sources : kAllSources,
                     .data_override = read_optional_grant(video, "canPublishData"),
                     .can_update_profile = read_grant(video, "canUpdateOwnMetadata", false),
                     .is_hidden = read_grant(video, "hidden", false)},
          .profile = read_profile(payload),
          .is_agent = read_member_kind(payload) == MemberKind::kAgent ||
                      video.value("agent", nlohmann::json()) == true,
          .kind = read_member_kind(payload)};
}

void read_times(const nlohmann::json& payload, TokenClaims& claims) {
  claims.expiry = std::chrono::floor<std::chrono::seconds>(read_time(payload, "exp"));
  // LiveKit's SDKs write the time of issue as `nbf`, or else 0.
  if (is_livekit_payload(payload) && payload.contains("nbf") &&
      read_time(payload, "nbf") != WallTime()) {
    claims.issue_time = read_time(payload, "nbf");
    claims.issue_time_error = kMaxBackdating + kTruncationError;
  }
  if (payload.contains("iat")) {
    claims.issue_time = read_time(payload, "iat");
    claims.issue_time_error =
        claims.issue_time->time_since_epoch() % 1s == 0s ? kTruncationError : Duration{};
  }
  if (payload.contains(kPreciseIssueClaim)) {
    claims.issue_time = read_time(payload, kPreciseIssueClaim);
    claims.issue_time_error = {};
  }
}

TokenClaims read_claims(const nlohmann::json& payload) {
  TokenClaims claims =
      is_livekit_payload(payload) ? read_livekit_claims(payload) : read_listcast_claims(payload);
  claims.identity = read_name(payload, "sub");
  claims.has_livekit_format = is_livekit_payload(payload);
  read_times(payload, claims);
  return claims;
}

int64_t count_seconds(Duration duration) {
  return std::chrono::ceil<std::chrono::seconds>(duration).count();
}

void check_lifetime(const TokenClaims& claims, WallTime now, Duration max_lifetime) {
  const Duration lifetime = claims.expiry - std::min(claims.issue_time.value_or(now), now);
  if (lifetime <= max_lifetime + kClockLeeway) return;
  throw TokenError(fmt::format(
      "token has a lifetime of {} s; the cluster's directory.max_token_lifetime_s is {}",
      count_seconds(lifetime), count_seconds(max_lifetime)));
}

// Checks all but the expiry and the claims of one format. Returns the index of the signing key too.
std::pair<nlohmann::json, size_t> verify_payload(const std::vector<cluster::TokenKey>& keys,
                                                 std::string_view token, WallTime now) {
  check_syntax(token);
  const auto key = std::ranges::find_if(
      keys, [&](auto& candidate) { return has_valid_signature(candidate, token); });
  if (key == keys.end())
    throw TokenError("token signature is not HS256 with any of the cluster's token keys");
  nlohmann::json payload = decode_payload(token);
  check_critical_header(token);
  check_audience(payload);
  if (is_livekit_payload(payload) && read_text(payload, "iss") != key->id)
    throw TokenError("token claim 'iss' must be the API key of the secret that signed it");
  if (payload.contains("nbf")) {
    if (const WallTime start = read_time(payload, "nbf"); start > now + kClockLeeway) {
      throw TokenError(fmt::format("token is not valid for another {} s",  //
                                   count_seconds(start - now)));
    }
  }
  return {std::move(payload), key - keys.begin()};
}

std::string describe_expiry(WallTime expiry, WallTime now) {
  return fmt::format("token expired {} s ago", count_seconds(now - expiry));
}

void add_optional_claims(const TokenClaims& claims, jwt::jwt_object& object) {
  const Grants& grants = claims.grants;
  const Profile& profile = claims.profile;
  if (!is_valid_profile(profile)) throw std::invalid_argument(describe_profile_limits());
  if (grants.publish_sources != kAllSources)
    object.add_claim("publish_sources", list_source_names(grants.publish_sources));
  if (grants.data_override) object.add_claim("publish_data", *grants.data_override);
  if (grants.can_update_profile) object.add_claim("update_profile", true);
  if (grants.is_hidden) object.add_claim("hidden", true);
  if (profile == Profile{}) return;
  object.add_claim("profile", nlohmann::json{{"name", profile.name},
                                             {"metadata", profile.metadata},
                                             {"attributes", profile.attributes}});
}

}  // namespace

bool is_valid_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameSize) return false;
  return std::ranges::none_of(name, absl::ascii_iscntrl) && is_valid_utf8(name);
}

std::string create_token(const cluster::TokenKey& key, const TokenClaims& claims) {
  if (!is_admissible_name(claims.call))
    throw std::invalid_argument(describe_name_rule("call name"));
  if (!is_admissible_name(claims.identity))
    throw std::invalid_argument(describe_name_rule("identity"));
  jwt::jwt_object object{jwt::params::algorithm("HS256"), jwt::params::secret(key.secret)};
  object.header().add_header("kid", key.id);
  object.add_claim("call", claims.call)
      .add_claim("sub", claims.identity)
      .add_claim("exp", std::chrono::system_clock::to_time_t(claims.expiry))
      .add_claim("publish", claims.grants.can_publish)
      .add_claim("subscribe", claims.grants.can_subscribe)
      .add_claim("share_address", claims.grants.can_share_address);
  if (claims.issue_time) {
    // Some libraries refuse a fractional `iat` during its own second.
    object.add_claim("iat", std::chrono::system_clock::to_time_t(*claims.issue_time))
        .add_claim(kPreciseIssueClaim,
                   static_cast<double>(claims.issue_time->time_since_epoch() / 1ms) / 1000);
  }
  add_optional_claims(claims, object);
  std::string token = object.signature();
  check_syntax(token);
  return token;
}

TokenResult verify_token(const std::vector<cluster::TokenKey>& keys, std::string_view token,
                         WallTime now, Duration max_lifetime) {
  try {
    const auto [payload, key_index] = verify_payload(keys, token, now);
    TokenClaims claims = read_claims(payload);
    if (!is_admissible_name(claims.call) || !is_admissible_name(claims.identity))
      throw TokenError(describe_name_rule("token claims 'call' and 'sub'"));
    check_lifetime(claims, now, max_lifetime);
    if (claims.expiry <= now)
      return {
          .error = describe_expiry(claims.expiry, now), .is_expired = true, .key_index = key_index};
    return {.claims = std::move(claims), .key_index = key_index};
  } catch (const TokenError& error) {
    return {.error = error.what()};
  }
}

TokenResult parse_token(std::string_view token) {
  try {
    check_syntax(token);
    return {.claims = read_claims(decode_payload(token))};
  } catch (const TokenError& error) {
    return {.error = error.what()};
  }
}

uint32_t read_max_member_count(std::string_view token) {
  const nlohmann::json payload = decode_payload(token);
  return is_livekit_payload(payload) ? read_room_limit(payload) : 0;
}

Duration estimate_backdating(Duration lifetime) {
  return lifetime % 1min == kMaxBackdating ? kMaxBackdating : Duration{};
}

ServiceGrants verify_service_token(const std::vector<cluster::TokenKey>& keys,
                                   std::string_view token, WallTime now, Duration max_lifetime) {
  const nlohmann::json payload = verify_payload(keys, token, now).first;
  if (!is_livekit_payload(payload)) throw TokenError("token lacks LiveKit's claim 'video'");
  const nlohmann::json& video = payload["video"];
  TokenClaims claims{.call = read_text(video, "room"), .identity = read_text(payload, "sub")};
  read_times(payload, claims);
  if (claims.expiry <= now) throw TokenError(describe_expiry(claims.expiry, now));
  ServiceGrants grants{read_grant(video, "roomCreate", false), read_grant(video, "roomList", false),
                       read_grant(video, "roomAdmin", false) ? claims.call : ""};
  if (claims.issue_time)
    grants.backdating = estimate_backdating(claims.expiry - *claims.issue_time);
  if (is_valid_name(claims.call) && is_valid_name(claims.identity)) {
    // A longer token would outlast its revocation.
    check_lifetime(claims, now, max_lifetime);
    grants.member = std::move(claims);
  }
  return grants;
}

std::string create_webhook_token(const cluster::TokenKey& key, std::string_view body,
                                 WallTime now) {
  std::array<uint8_t, crypto_hash_sha256_BYTES> digest{};
  crypto_hash_sha256(digest.data(), as_bytes(body).data(), body.size());
  jwt::jwt_object object{jwt::params::algorithm("HS256"), jwt::params::secret(key.secret)};
  object.add_claim("iss", key.id)
      .add_claim("nbf", (now - kClockLeeway).time_since_epoch() / 1s)
      .add_claim("exp", (now + kWebhookTokenLifetime).time_since_epoch() / 1s)
      .add_claim("sha256", absl::Base64Escape(std::string(as_text(digest))));
  return object.signature();
}

}  // namespace listcast::auth
