// A kick revokes the tokens that were issued for the identity before it.
#pragma once

#include <string_view>

#include "auth/token.h"
#include "directory/replication.pb.h"

namespace listcast::directory {

// Covers the tokens that the directory has never seen, up to this lifetime.
inline constexpr Duration kMinRevocationLifetime = 24h;

// Never returns 0.
uint64_t hash_identity(std::string_view identity);

uint32_t compute_key_fingerprint(ByteView secret);

proto::TokenTimes get_token_times(const auth::TokenClaims& claims);
// Raises each of `times` to that of `other`.
void merge_token_times(proto::TokenTimes& times, const proto::TokenTimes& other);

// Whether a kick from `now` on would miss a token of `times`, or end before it expires, unless it
// is given those times.
bool exceeds_default_revocation(const proto::TokenTimes& times, WallTime now);
// `presented` holds the latest times of the tokens that the kicked member has used.
void revoke_tokens(proto::CallValue& value, uint64_t identity_hash,
                   const proto::TokenTimes& presented, WallTime now);
void add_revocation(proto::CallValue& value, const proto::Revocation& revocation);
bool revokes_token(const proto::Revocation& revocation, uint64_t identity_hash,
                   const proto::TokenTimes& token);
// Returns the version of the call's archive if that may revoke `token`, and otherwise 0.
uint64_t find_archive_version(const proto::CallValue& value, const proto::TokenTimes& token);
// Returns the revocations that should move to the archive now, if any. With `is_postponed`, they
// move only when the call has little space left.
std::vector<proto::Revocation> select_archived_revocations(const proto::CallValue& value,
                                                           bool is_postponed);
// Erases those of `archived` that no later kick has extended.
void erase_archived_revocations(proto::CallValue& value,
                                const std::vector<proto::Revocation>& archived, uint64_t version);
bool has_unexpired_revocation(const proto::CallValue& value, WallTime now);
void erase_expired_revocations(proto::CallValue& value, WallTime now);

}  // namespace listcast::directory
