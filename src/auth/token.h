// Access tokens: HS256 JWTs that a backend mints and the directory verifies.
//
// A token has Listcast's claims (docs/directory.md) or LiveKit's (docs/livekit.md). Any configured
// key may have signed it. LiveKit's API key is that key's id.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "auth/profile.h"
#include "base/time.h"
#include "cluster/cluster_keys.h"

namespace listcast::auth {

inline constexpr size_t kMaxTokenSize = 4096;
// The limit on call names and identities, in bytes.
inline constexpr size_t kMaxNameSize = 128;

// Tolerates a backend whose clock is ahead of the directory's.
inline constexpr Duration kClockLeeway = 60s;

// A token that has an `aud` claim must list this audience.
inline constexpr const char* kAudience = "listcast";

using listcast::Grants;

// LiveKit's claim `kind`, with its numbers. Rosters store them.
enum class MemberKind : uint8_t { kStandard, kIngress, kEgress, kSip, kAgent };

// Returns kStandard for an unknown number.
constexpr MemberKind decode_member_kind(uint32_t number) {
  return number <= static_cast<uint32_t>(MemberKind::kAgent) ? static_cast<MemberKind>(number)
                                                             : MemberKind::kStandard;
}

struct TokenClaims {
  std::string call;
  std::string identity;
  Grants grants;
  // Truncated to whole seconds.
  WallTime expiry;
  // Rounded to milliseconds. It decides whether a kick has revoked the token.
  std::optional<WallTime> issue_time;
  // The member's profile at its join.
  Profile profile;
  // The token may have been issued this much after `issue_time`. create_token ignores this field
  // and the next.
  Duration issue_time_error{};
  bool has_livekit_format = false;
  // A LiveKit agent may transcribe other members. create_token ignores it and the next.
  bool is_agent = false;
  MemberKind kind = MemberKind::kStandard;
};

// Holds either `claims` or an `error` that names the cause.
struct TokenResult {
  std::optional<TokenClaims> claims;
  std::string error;
  // Whether expiry is the only defect.
  bool is_expired = false;
  // With the `claims` or `is_expired` of verify_token: the index of the key that signed the token.
  size_t key_index = 0;
};

// Whether `name` is 1 to kMaxNameSize bytes of UTF-8 without ASCII control characters. A token with
// other control characters is neither created nor verified.
bool is_valid_name(std::string_view name);

// Throws std::invalid_argument if the call name or the identity is not a valid name.
std::string create_token(const cluster::TokenKey& key, const TokenClaims& claims);

// Refuses a token that expires more than `max_lifetime` and kClockLeeway after its issue time or
// after `now`.
TokenResult verify_token(const std::vector<cluster::TokenKey>& keys, std::string_view token,
                         WallTime now, Duration max_lifetime);

// Reads the claims without checking the signature or the expiry, as a client does.
TokenResult parse_token(std::string_view token);

// LiveKit's Ruby SDK writes an `nbf` that is 5 s early, so a `lifetime` from `nbf` to `exp` that
// exceeds whole minutes by that time suggests it. Returns that time, or 0.
Duration estimate_backdating(Duration lifetime);

// What a LiveKit token lets its bearer do with the RoomService.
struct ServiceGrants {
  bool can_create_calls = false;
  bool can_list_calls = false;
  // The call whose members it may read and change, or empty.
  std::string administered_call;
  // If it names a call and an identity, a kick revokes it. Only those and the times are set.
  std::optional<TokenClaims> member;
  // See estimate_backdating.
  Duration backdating{};
};

// Throws std::invalid_argument with the cause, unless one of `keys` has signed `token` and it is
// valid at `now`. `max_lifetime` applies only to a member's token.
ServiceGrants verify_service_token(const std::vector<cluster::TokenKey>& keys,
                                   std::string_view token, WallTime now, Duration max_lifetime);

// Returns the JWT with which LiveKit's SDKs verify a webhook request.
std::string create_webhook_token(const cluster::TokenKey& key, std::string_view body, WallTime now);

}  // namespace listcast::auth
