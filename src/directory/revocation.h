// A kick revokes the tokens that were issued for the identity before it.
#pragma once

#include <span>
#include <string_view>

#include "auth/token.h"
#include "directory/replication.pb.h"

namespace listcast::directory {

// When a change is made, and the cluster's limit on the lifetime of tokens.
struct RevocationClock {
  WallTime now;
  Duration max_token_lifetime{};
};

// Never returns 0.
uint64_t hash_identity(std::string_view identity);

uint32_t compute_key_fingerprint(ByteView secret);

proto::TokenTimes get_token_times(const auth::TokenClaims& claims);
// Raises each of `times` to that of `other`.
void merge_token_times(proto::TokenTimes& times, const proto::TokenTimes& other);

// Whether a later kick would miss a token of `times`, or end before it expires, unless it is given
// those times. That takes a postdated token, or one from before the limit on lifetimes was lowered.
bool exceeds_default_revocation(const proto::TokenTimes& times, const RevocationClock& clock);
// Whether the kick of an identity that is no member leaves space for the kicks of all members.
bool has_revocation_space(const proto::CallValue& value, uint64_t identity_hash);
// `presented` holds the latest times of the tokens that the kicked member has used.
void revoke_tokens(proto::CallValue& value, uint64_t identity_hash,
                   const proto::TokenTimes& presented, const RevocationClock& clock);
void add_revocation(proto::CallValue& value, const proto::Revocation& revocation);
// Every use of a token asks this. `archived` is what the identity's archive register and the ledger
// hold, if the token needs them. See Shard for `min_issue_time_ms`.
bool is_token_revoked(const proto::CallValue& value, std::span<const proto::Revocation> archived,
                      std::string_view identity, const proto::TokenTimes& token,
                      int64_t min_issue_time_ms, const RevocationClock& clock);
// Returns the version of the call's archive if that may revoke `token`, and otherwise 0.
uint64_t find_archive_version(const proto::CallValue& value, const proto::TokenTimes& token);
// Returns the revocations that should move to the archive now, if any.
std::vector<proto::Revocation> select_archived_revocations(const proto::CallValue& value);
// Erases those of `archived` that no later kick has extended.
void erase_archived_revocations(proto::CallValue& value,
                                const std::vector<proto::Revocation>& archived, uint64_t version);
// Sets `is_in_ledger` in the revocations of the identities of `recorded`.
void mark_revocations(proto::CallValue& value, const std::vector<proto::Revocation>& recorded,
                      const RevocationClock& clock);
// Adds `elapsed` to the ages in `value`.
void age_revocations(proto::CallValue& value, Duration elapsed);
// A revocation expires once both its age and the wall clock show that its tokens have, so a step of
// the wall clock can only lengthen it. `elapsed` is the time since the latest change of `value`.
bool has_unexpired_revocation(const proto::CallValue& value, Duration elapsed,
                              const RevocationClock& clock);
void erase_expired_revocations(proto::CallValue& value, const RevocationClock& clock);

}  // namespace listcast::directory
