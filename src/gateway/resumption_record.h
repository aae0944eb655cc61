// Seals a client's state, so that a browser can carry it to another gateway but not read or alter
// it.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/random.h"

namespace listcast::gateway {

// Only a gateway that serves the member renews a record, so it expires soon after the membership.
// The rest after one renewal interval and a browser's 60 s of reconnection allows for clock skew.
inline constexpr Duration kRecordLifetime = 2min;
inline constexpr Duration kRecordRenewalInterval = 30s;

// One membership of an identity in a call.
struct Incarnation {
  uint32_t member_id = 0;
  // A roster that lists it. An earlier incarnation of the identity has only lower ones.
  uint64_t roster_version = 0;
  // Member ids restart with each instance of a call. A record has it only in its state.
  uint64_t call_id = 0;
  // Of the resumption that a connection makes. 0 for any other connection.
  uint64_t epoch = 0;
};

struct ResumptionRecord {
  WallTime expiry;
  Incarnation incarnation;
  // A result of ClientCore::export_state.
  std::string state;
};

std::string seal_record(const std::string& key, const ResumptionRecord& record, Random& random);
// Returns nothing if `text` is damaged, has expired, or was sealed with none of `keys`.
std::optional<ResumptionRecord> open_record(std::span<const std::string> keys, WallTime now,
                                            const std::string& text);

}  // namespace listcast::gateway
