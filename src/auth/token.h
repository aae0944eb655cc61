// Access tokens: HS256 JWTs that a backend mints and the directory verifies.
//
// Claims: `call` (call name), `sub` (identity), `exp`, and optionally `iat`, `nbf`, `aud` and the
// booleans `publish`, `subscribe` and `share_address`. Any configured key may have signed it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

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

// The defaults apply to a token without the claim.
struct Grants {
  bool can_publish = true;
  bool can_subscribe = true;
  // Whether other members may learn this member's address, for direct delivery.
  bool can_share_address = true;

  friend bool operator==(const Grants&, const Grants&) = default;
};

struct TokenClaims {
  std::string call;
  std::string identity;
  Grants grants;
  // Truncated to whole seconds.
  WallTime expiry;
  // Rounded to milliseconds. It decides whether a kick has revoked the token.
  std::optional<WallTime> issue_time;
};

// Holds either `claims` or an `error` that names the cause.
struct TokenResult {
  std::optional<TokenClaims> claims;
  std::string error;
  // Whether expiry is the only defect.
  bool is_expired = false;
  // With the `claims` of verify_token: the index of the key that signed the token.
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

}  // namespace listcast::auth
