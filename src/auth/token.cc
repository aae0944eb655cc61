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

namespace listcast::auth {
namespace {

// The year 2223. Later times overflow WallTime.
constexpr double kMaxUnixTime = 8e9;
// Overrides `iat`.
constexpr const char* kPreciseIssueClaim = "precise_iat";

struct TokenError : std::runtime_error {
  using std::runtime_error::runtime_error;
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

TokenClaims read_claims(const nlohmann::json& payload) {
  const Grants defaults;
  TokenClaims claims;
  claims.call = read_name(payload, "call");
  claims.identity = read_name(payload, "sub");
  claims.grants = {read_grant(payload, "publish", defaults.can_publish),
                   read_grant(payload, "subscribe", defaults.can_subscribe),
                   read_grant(payload, "share_address", defaults.can_share_address)};
  claims.expiry = std::chrono::floor<std::chrono::seconds>(read_time(payload, "exp"));
  for (const char* claim : {"iat", kPreciseIssueClaim}) {
    if (payload.contains(claim)) claims.issue_time = read_time(payload, claim);
  }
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

}  // namespace

bool is_valid_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameSize) return false;
  if (std::ranges::any_of(name, absl::ascii_iscntrl)) return false;
  if (std::ranges::all_of(name, absl::ascii_isascii)) return true;
  try {
    // The serializer rejects invalid UTF-8.
    return !nlohmann::json(name).dump().empty();
  } catch (const nlohmann::json::type_error&) {
    return false;
  }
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
  return object.signature();
}

TokenResult verify_token(const std::vector<cluster::TokenKey>& keys, std::string_view token,
                         WallTime now, Duration max_lifetime) {
  try {
    check_syntax(token);
    const auto signing_key =
        std::ranges::find_if(keys, [&](auto& key) { return has_valid_signature(key, token); });
    if (signing_key == keys.end()) {
      throw TokenError("token signature is not HS256 with any of the cluster's token keys");
    }
    const nlohmann::json payload = decode_payload(token);
    check_critical_header(token);
    check_audience(payload);
    TokenClaims claims = read_claims(payload);
    if (!is_admissible_name(claims.call) || !is_admissible_name(claims.identity))
      throw TokenError(describe_name_rule("token claims 'call' and 'sub'"));
    if (payload.contains("nbf")) {
      if (const WallTime start = read_time(payload, "nbf"); start > now + kClockLeeway) {
        throw TokenError(fmt::format("token is not valid for another {} s",  //
                                     count_seconds(start - now)));
      }
    }
    check_lifetime(claims, now, max_lifetime);
    if (claims.expiry <= now) {
      return {.error = fmt::format("token expired {} s ago", count_seconds(now - claims.expiry)),
              .is_expired = true};
    }
    return {.claims = std::move(claims),
            .key_index = static_cast<size_t>(signing_key - keys.begin())};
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

}  // namespace listcast::auth
