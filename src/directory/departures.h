// The incarnations that have left a call, or whose join was refused. A join takes effect only if
// the call has every departure since that join began, so none takes effect twice or after its
// leave. Ages are lower bounds from the proposers' monotonic clocks. The wall clock only bridges a
// restart, with at most kMinDepartureRetention.
#pragma once

#include "base/time.h"
#include "directory/replication.pb.h"

namespace listcast::directory {

// Only departures younger than this count toward an identity's share, and none of them is erased.
inline constexpr Duration kMinDepartureRetention = 20s;

// Returns null if `value` has no such entry.
const proto::Departure* find_departure(const proto::CallValue& value, uint64_t incarnation);
// Whether the departure shows that its incarnation never was a member.
bool is_refusal(const proto::Departure& departure);
// Whether the departure's token admits a new member even if it has expired. `elapsed` is the time
// since the latest change of the call's value.
bool permits_rejoin(const proto::Departure& departure, Duration elapsed);
// Makes permits_rejoin false for `departure`, without changing its size.
void revoke_rejoin(proto::Departure& departure);

// Adds `elapsed` to the ages in `value`.
void age_departures(proto::CallValue& value, Duration elapsed);
// Returns how far back the departures of `value` are complete.
Duration get_history_duration(const proto::CallValue& value);
// Whether the identity is within its share of the recent departures, `elapsed` after the latest
// change of `value`.
bool can_add_departure(const proto::CallValue& value, Duration elapsed, uint32_t identity_hash);
// Returns the most joins that this limit admits to one call within `duration`.
uint32_t get_max_join_count(Duration duration);
proto::Departure& add_departure(proto::CallValue& value, uint64_t incarnation,
                                uint32_t identity_hash, uint64_t version);
// Returns the token times that the identity's departures hold, and clears them there.
proto::TokenTimes take_departed_token_times(proto::CallValue& value, uint32_t identity_hash);
// Erases those that are obsolete or whose space is needed.
void erase_old_departures(proto::CallValue& value);

}  // namespace listcast::directory
