// A kick revokes the tokens that were issued for the identity before it.
#pragma once

#include <string_view>

#include "auth/token.h"
#include "directory/replication.pb.h"

namespace listcast::directory {

// Never returns 0.
uint64_t hash_identity(std::string_view identity);

proto::TokenTimes get_token_times(const auth::TokenClaims& claims);
// Raises each of `times` to that of `other`.
void merge_token_times(proto::TokenTimes& times, const proto::TokenTimes& other);

// `presented` holds the latest times of the tokens that the kicked member has used.
void revoke_tokens(proto::CallValue& value, uint64_t identity_hash,
                   const proto::TokenTimes& presented, WallTime now);
bool is_token_revoked(const proto::CallValue& value, uint64_t identity_hash,
                      const proto::TokenTimes& token);
bool has_unexpired_revocation(const proto::CallValue& value, WallTime now);
void erase_expired_revocations(proto::CallValue& value, WallTime now);

}  // namespace listcast::directory
