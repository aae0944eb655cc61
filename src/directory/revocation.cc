#include "directory/revocation.h"

#include <algorithm>

#include "base/ids.h"
#include "crypto/keys.h"

namespace listcast::directory {
namespace {

// At this count they move to the archive, which leaves time for the kicks that follow.
constexpr int kArchiveThreshold = 32;
constexpr int kMaxRevocationCount = 52 + kMaxCallSize;
constexpr uint64_t kAllIdentities = 0;

int64_t to_unix_milliseconds(WallTime time) {
  return time.time_since_epoch() / 1ms;
}

void merge_revocation(proto::Revocation& revocation, const proto::Revocation& other) {
  merge_token_times(*revocation.mutable_last_token(), other.last_token());
  revocation.set_end_ms(std::max(revocation.end_ms(), other.end_ms()));
  revocation.set_age_ms(std::min(revocation.age_ms(), other.age_ms()));
}

// Whether `later`, an entry of the same call, revokes no more than `earlier`.
bool is_same_revocation(const proto::Revocation& earlier, proto::Revocation later) {
  if (later.age_ms() < earlier.age_ms()) return false;
  later.set_age_ms(earlier.age_ms());
  return later.SerializeAsString() == earlier.SerializeAsString();
}

int64_t get_revocation_duration_ms(const RevocationClock& clock) {
  return (clock.max_token_lifetime + auth::kClockLeeway) / 1ms;
}

bool has_expired(const proto::Revocation& revocation, Duration elapsed,
                 const RevocationClock& clock) {
  return revocation.is_in_ledger() &&
         std::cmp_greater_equal(revocation.age_ms() + elapsed / 1ms,
                                get_revocation_duration_ms(clock)) &&
         revocation.end_ms() <= to_unix_milliseconds(clock.now);
}

bool revokes_token(const proto::Revocation& revocation, uint64_t identity_hash,
                   const proto::TokenTimes& token) {
  // Nothing shows that a token without an issue time, which is 0 here, is a new one.
  return revocation.archive_version() == 0 &&
         (revocation.identity_hash() == identity_hash ||
          revocation.identity_hash() == kAllIdentities) &&
         token.issue_ms() <= revocation.last_token().issue_ms();
}

bool precedes_restore(const proto::TokenTimes& token, int64_t min_issue_time_ms,
                      const RevocationClock& clock) {
  const int64_t earliest_issue_ms = token.issue_ms() != 0
                                        ? token.issue_ms()
                                        : token.expiry_ms() - get_revocation_duration_ms(clock);
  return min_issue_time_ms != 0 && earliest_issue_ms < min_issue_time_ms;
}

}  // namespace

uint64_t hash_identity(std::string_view identity) {
  const Key hash = crypto::derive_key({}, "listcast identity 1", as_bytes(identity));
  return ByteReader(hash).read<uint64_t>() | 1;
}

uint32_t compute_key_fingerprint(ByteView secret) {
  return ByteReader(crypto::derive_key({}, "listcast key fingerprint 1", secret)).read<uint32_t>();
}

proto::TokenTimes get_token_times(const auth::TokenClaims& claims) {
  proto::TokenTimes times;
  times.set_issue_ms(to_unix_milliseconds(claims.issue_time.value_or(WallTime())));
  times.set_expiry_ms(to_unix_milliseconds(claims.expiry));
  return times;
}

void merge_token_times(proto::TokenTimes& times, const proto::TokenTimes& other) {
  times.set_issue_ms(std::max(times.issue_ms(), other.issue_ms()));
  times.set_expiry_ms(std::max(times.expiry_ms(), other.expiry_ms()));
}

bool exceeds_default_revocation(const proto::TokenTimes& times, const RevocationClock& clock) {
  const int64_t now_ms = to_unix_milliseconds(clock.now);
  return times.issue_ms() > now_ms ||
         times.expiry_ms() > now_ms + get_revocation_duration_ms(clock);
}

bool has_revocation_space(const proto::CallValue& value, uint64_t identity_hash) {
  // The rest is reserved for the kicks of members, which are never refused.
  return std::cmp_less(value.revocations_size() + kMaxCallSize, kMaxRevocationCount) ||
         std::ranges::count(value.revocations(), identity_hash, &proto::Revocation::identity_hash) >
             0;
}

void revoke_tokens(proto::CallValue& value, uint64_t identity_hash,
                   const proto::TokenTimes& presented, const RevocationClock& clock) {
  proto::Revocation revocation;
  revocation.set_identity_hash(identity_hash);
  proto::TokenTimes& last_token = *revocation.mutable_last_token();
  last_token.set_issue_ms(to_unix_milliseconds(clock.now));
  merge_token_times(last_token, presented);
  revocation.set_end_ms(
      std::max(presented.expiry_ms(), last_token.issue_ms() + get_revocation_duration_ms(clock)));
  add_revocation(value, revocation);
}

void add_revocation(proto::CallValue& value, const proto::Revocation& revocation) {
  auto& revocations = *value.mutable_revocations();
  const auto earlier =
      std::ranges::find(revocations, revocation.identity_hash(), &proto::Revocation::identity_hash);
  if (earlier != revocations.end()) return merge_revocation(*earlier, revocation);
  *revocations.Add() = revocation;
  if (revocations.size() <= kMaxRevocationCount) return;
  // The archive has failed to keep up. The oldest two become one that applies to every identity.
  const int index = revocations[0].archive_version() != 0 ? 1 : 0;
  merge_revocation(revocations[index + 1], revocations[index]);
  revocations[index + 1].set_identity_hash(kAllIdentities);
  revocations.DeleteSubrange(index, 1);
}

bool is_token_revoked(const proto::CallValue& value, std::span<const proto::Revocation> archived,
                      std::string_view identity, const proto::TokenTimes& token,
                      int64_t min_issue_time_ms, const RevocationClock& clock) {
  if (precedes_restore(token, min_issue_time_ms, clock)) return true;
  if (value.revocations().empty() && archived.empty()) return false;
  const uint64_t identity_hash = hash_identity(identity);
  const auto applies = [&](const proto::Revocation& revocation) {
    return revokes_token(revocation, identity_hash, token);
  };
  return std::ranges::any_of(value.revocations(), applies) ||
         std::ranges::any_of(archived, applies);
}

uint64_t find_archive_version(const proto::CallValue& value, const proto::TokenTimes& token) {
  if (value.revocations().empty() ||
      token.issue_ms() > value.revocations(0).last_token().issue_ms())
    return 0;
  return value.revocations(0).archive_version();
}

std::vector<proto::Revocation> select_archived_revocations(const proto::CallValue& value) {
  std::vector<proto::Revocation> selected;
  if (value.revocations_size() < kArchiveThreshold) return selected;
  for (const proto::Revocation& revocation : value.revocations()) {
    if (revocation.identity_hash() != kAllIdentities) selected.push_back(revocation);
  }
  return selected;
}

void erase_archived_revocations(proto::CallValue& value,
                                const std::vector<proto::Revocation>& archived, uint64_t version) {
  google::protobuf::RepeatedPtrField<proto::Revocation> remaining;
  proto::Revocation& bound = *remaining.Add();
  bound.set_archive_version(version);
  for (const proto::Revocation& revocation : value.revocations()) {
    const bool is_archived = std::ranges::any_of(archived, [&](const proto::Revocation& other) {
      return is_same_revocation(other, revocation);
    });
    if (is_archived || revocation.archive_version() != 0) {
      merge_revocation(bound, revocation);
    } else {
      *remaining.Add() = revocation;
    }
  }
  *value.mutable_revocations() = std::move(remaining);
}

void mark_revocations(proto::CallValue& value, const std::vector<proto::Revocation>& recorded,
                      const RevocationClock& clock) {
  // A join that has read the ledger before the kick was there must still meet the revocation. It
  // takes far less than kClockLeeway.
  const uint64_t max_age_ms = clock.max_token_lifetime / 1ms;
  for (proto::Revocation& revocation : *value.mutable_revocations()) {
    if (std::ranges::count(recorded, revocation.identity_hash(),
                           &proto::Revocation::identity_hash) == 0)
      continue;
    revocation.set_is_in_ledger(true);
    revocation.set_age_ms(std::min(revocation.age_ms(), max_age_ms));
  }
}

void age_revocations(proto::CallValue& value, Duration elapsed) {
  for (proto::Revocation& revocation : *value.mutable_revocations())
    revocation.set_age_ms(revocation.age_ms() + elapsed / 1ms);
}

bool has_unexpired_revocation(const proto::CallValue& value, Duration elapsed,
                              const RevocationClock& clock) {
  return std::ranges::any_of(value.revocations(), [&](const proto::Revocation& revocation) {
    return !has_expired(revocation, elapsed, clock);
  });
}

void erase_expired_revocations(proto::CallValue& value, const RevocationClock& clock) {
  auto& revocations = *value.mutable_revocations();
  const auto is_expired = [&](const proto::Revocation& revocation) {
    return has_expired(revocation, 0s, clock);
  };
  revocations.erase(std::remove_if(revocations.begin(), revocations.end(), is_expired),
                    revocations.end());
}

}  // namespace listcast::directory
