// The backend's mutes and grants outlast a membership. Until the call ends, a mute applies to every
// token of the identity, and a grant to those that were issued before the backend set it.
#pragma once

#include "directory/operation.h"

namespace listcast::directory {

enum class TokenOrder : uint8_t { kEarlier, kUnknown, kLater };

// Compares the issue of the token of `operation` with the Unix time `decision_ms`.
TokenOrder compare_token(const Operation& operation, int64_t decision_ms);
// Returns the time of a decision that is made `now`, which no token of `secret` is later than.
int64_t compute_decision_time(const proto::MemberSecret& secret, WallTime now);

void apply_update(const GrantsUpdate& update, Grants& grants);

// Returns the identity's entry, which is empty if `value` has none.
proto::Moderation read_moderation(const proto::CallValue& value, const std::string& identity);
// `member` already has the grants of `update`. See MemberSecret for `token_hash`.
void record_grants(proto::Moderation& entry, const membership::Member& member,
                   const GrantsUpdate& update, int64_t decision_ms, uint32_t token_hash);
void record_mutes(proto::Moderation& entry, SourceMask muted_sources);
// No entry is evicted, so an update for which this returns false is refused.
bool has_moderation_space(const proto::CallValue& value, const proto::Moderation& entry);
// Replaces the identity's entry. One without a mute or a grant is erased.
void store_moderation(proto::CallValue& value, proto::Moderation entry);

// Returns the member of `operation`, with the mutes and grants that apply to its token.
membership::Member build_token_member(const proto::CallValue& value, const Operation& operation);

// Whether the call's last member has any of these decisions or a ProfileDecision, and has been gone
// for less than kPurgeInterval. They then outlast the call, because a member that is alone ends it
// by a leave or a reload. `elapsed` is the time since the latest change of `value`.
bool retains_decisions(const proto::CallValue& value, Duration elapsed);
bool has_decisions(const proto::CallValue& value);
// Also revokes the rejoins of their identities, whose expired tokens would otherwise escape them.
void erase_decisions(proto::CallValue& value);

}  // namespace listcast::directory
