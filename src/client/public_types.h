// Converts between the directory client's types and the public ones.
#pragma once

#include "listcast/types.h"
#include "membership/directory_client.h"

namespace listcast::client {

ErrorCode to_error_code(membership::RefusalReason reason);
RequestOutcome to_public_outcome(membership::Outcome outcome);
RemovalReason to_public_reason(membership::RemovalReason reason);
SourceFilter to_public_filter(const membership::SourceFilter& filter);
membership::SourceFilter to_directory_filter(SourceFilter filter);
RosterInfo to_public_roster(const membership::Roster& roster, MemberId own_id);

}  // namespace listcast::client
