// The backend's mutes and grants outlast a membership: until the call ends, they apply to every
// token that the identity got before them. A later token replaces them, as it does a kick.
#pragma once

#include "directory/revocation.h"
#include "membership/roster.h"

namespace listcast::directory {

// Both store the current state of `member`, whose tokens so far have had the times of `presented`.
void record_grants(proto::CallValue& value, const membership::Member& member,
                   const proto::TokenTimes& presented, WallTime now);
void record_mutes(proto::CallValue& value, const membership::Member& member,
                  const proto::TokenTimes& presented, WallTime now);

// Gives `member`, which has the grants of `token`, what the backend has set since its issue.
void apply_moderation(const proto::CallValue& value, const proto::TokenTimes& token,
                      membership::Member& member);

}  // namespace listcast::directory
