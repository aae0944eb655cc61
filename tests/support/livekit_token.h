#pragma once

#include <jwt/jwt.hpp>

#include "auth/token.h"

namespace listcast::testing {

// Has the names, the expiry and `can_publish` of `claims`, and any issue time as `nbf`.
inline std::string create_livekit_token(const cluster::TokenKey& key,
                                        const auth::TokenClaims& claims) {
  jwt::jwt_object object{jwt::params::algorithm("HS256"), jwt::params::secret(key.secret)};
  object.add_claim("iss", key.id)
      .add_claim("sub", claims.identity)
      .add_claim("exp", claims.expiry.time_since_epoch() / 1s)
      .add_claim("video", nlohmann::json{{"room", claims.call},
                                         {"roomJoin", true},
                                         {"canPublish", claims.grants.can_publish}});
  if (claims.issue_time) object.add_claim("nbf", claims.issue_time->time_since_epoch() / 1s);
  return object.signature();
}

}  // namespace listcast::testing
