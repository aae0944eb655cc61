#include "directory/departures.h"

#include <algorithm>

#include "base/ids.h"
#include "directory/call_events.h"
#include "directory/fair_share.h"
#include "directory/revocation.h"
#include "membership/protocol.h"

namespace listcast::directory {
namespace {

// These outlast the retention time, so that a member that was offline learns why it was removed.
constexpr int kRetainedDepartureCount = 4;
// Revocations count as departures. With 16 more for the members, the value still fits one link
// record.
constexpr size_t kMaxDepartureCount = 180;
// So do this many bytes of events. The event of a leave is smaller than the member that it removes.
constexpr size_t kDepartureSize = 32;
// One identity gets at most 36 departures, and twelve that compete get 11 each.
constexpr size_t kDepartureReserveFactor = 4;
// A Departure.rejoin_token_hash that admits no token.
constexpr uint32_t kRevokedTokenHash = 1;

uint32_t add_milliseconds(uint32_t age_ms, Duration elapsed) {
  return static_cast<uint32_t>(std::min<int64_t>(age_ms + elapsed / 1ms, UINT32_MAX));
}

// Returns the space that other contents of `value` take, in departures.
size_t count_other_entries(const proto::CallValue& value) {
  // Token times take half of a departure's space.
  return std::ranges::count_if(value.departures(), &proto::Departure::has_token) / 2 +
         value.revocations_size() + get_events_size(value) / kDepartureSize;
}

}  // namespace

const proto::Departure* find_departure(const proto::CallValue& value, uint64_t incarnation) {
  const auto entry =
      std::ranges::find(value.departures(), incarnation, &proto::Departure::incarnation);
  return entry == value.departures().end() ? nullptr : &*entry;
}

bool is_refusal(const proto::Departure& departure) {
  return departure.refusal_reason() != 0;
}

bool permits_rejoin(const proto::Departure& departure, Duration elapsed) {
  return departure.rejoin_token_hash() > kRevokedTokenHash &&
         1ms * departure.age_ms() + elapsed < membership::kRejoinPeriod;
}

void revoke_rejoin(proto::Departure& departure) {
  if (departure.rejoin_token_hash() != 0) departure.set_rejoin_token_hash(kRevokedTokenHash);
}

void age_departures(proto::CallValue& value, Duration elapsed) {
  value.set_history_ms(add_milliseconds(get_history_duration(value) / 1ms, elapsed));
  for (proto::Departure& departure : *value.mutable_departures())
    departure.set_age_ms(add_milliseconds(departure.age_ms(), elapsed));
}

Duration get_history_duration(const proto::CallValue& value) {
  return std::max<Duration>(1ms * value.history_ms(), kMinDepartureRetention);
}

bool can_add_departure(const proto::CallValue& value, Duration elapsed, uint32_t identity_hash) {
  size_t own_count = 0;
  size_t total_count = count_other_entries(value);
  for (const proto::Departure& departure : value.departures()) {
    if (1ms * departure.age_ms() + elapsed >= kMinDepartureRetention) continue;
    ++total_count;
    own_count += departure.identity_hash() == identity_hash ? 1 : 0;
  }
  return is_within_fair_share(own_count, total_count, kMaxDepartureCount, kDepartureReserveFactor);
}

uint32_t get_max_join_count(Duration duration) {
  constexpr int64_t kMaxBurstSize = kMaxDepartureCount + 2 * kMaxCallSize;
  return kMaxBurstSize * (duration + kMinDepartureRetention) / kMinDepartureRetention;
}

proto::Departure& add_departure(proto::CallValue& value, uint64_t incarnation,
                                uint32_t identity_hash, uint64_t version) {
  // Only the latest removals keep an address and a token's hash, which bounds the value's size.
  if (const int index = value.departures_size() - int{kMaxCallSize}; index >= 0) {
    value.mutable_departures(index)->clear_removed_member();
    value.mutable_departures(index)->clear_rejoin_token_hash();
  }
  proto::Departure& departure = *value.add_departures();
  departure.set_incarnation(incarnation);
  departure.set_version(version);
  departure.set_identity_hash(identity_hash);
  return departure;
}

proto::TokenTimes take_departed_token_times(proto::CallValue& value, uint32_t identity_hash) {
  proto::TokenTimes times;
  for (proto::Departure& departure : *value.mutable_departures()) {
    if (departure.identity_hash() != identity_hash) continue;
    merge_token_times(times, departure.token());
    departure.clear_token();
  }
  return times;
}

void erase_old_departures(proto::CallValue& value) {
  const size_t entry_count = count_other_entries(value) + value.departures_size();
  int erased_count = 0;
  for (; erased_count + kRetainedDepartureCount < value.departures_size(); ++erased_count) {
    const uint32_t age_ms = value.departures(erased_count).age_ms();
    const bool is_full = entry_count - erased_count > kMaxDepartureCount;
    // With enough space, a departure lasts as long as the record of an ended call.
    if (1ms * age_ms < (is_full ? kMinDepartureRetention : membership::kPurgeInterval)) break;
    value.set_history_ms(std::min(value.history_ms(), age_ms));
  }
  value.mutable_departures()->DeleteSubrange(0, erased_count);
}

}  // namespace listcast::directory
