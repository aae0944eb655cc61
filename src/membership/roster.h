// The member list of one call, as clients see it.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "auth/token.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/socket_address.h"

namespace listcast::membership {

// Increases with every change under one call name, also across reuses of the name, and names one
// roster. Versions are not consecutive. 0 means no roster.
using RosterVersion = uint64_t;

// Where a member is attached.
struct Locators {
  // Chosen by the member. The higher version wins, whether from the roster or from the member.
  uint32_t version = 0;
  // Primary, backup in the same site, backup in another site. Unused entries are kNoRelay.
  std::array<RelayId, 3> relays{};
  // The directory omits it unless the member has the share_address grant.
  std::optional<SocketAddress> reflexive_address;
  // If the call was moved to the primary, the relay that its hash selects in the member's site.
  RelayId home_relay = kNoRelay;
  // Otherwise `relays` may be a guess, and the member may have attached in any site since.
  // Rosters omit it.
  bool has_home_site = false;

  friend bool operator==(const Locators&, const Locators&) = default;
};

// Selects the senders that a member receives. The default receives all.
struct SourceFilter {
  enum class Mode : uint8_t { kExclude, kInclude };

  // With these limits, the filters of all visible members fit kMaxVariableRosterSize.
  static constexpr size_t kMaxIdentityCount = 64;
  static constexpr size_t kMaxTotalSize = 1536;

  Mode mode = Mode::kExclude;
  std::vector<std::string> identities;

  bool accepts_sender(std::string_view identity) const;
  // Adds or removes `identity`, as the mode requires.
  void set_sender_accepted(std::string_view identity, bool is_accepted);
  // Whether all identities are valid names, within the limits above.
  bool is_valid() const;

  friend bool operator==(const SourceFilter&, const SourceFilter&) = default;
};

struct Member {
  MemberId id{};
  std::string identity;
  Locators locators;
  Key public_key{};  // X25519
  auth::Grants grants;
  SourceFilter filter;
  // Counts the member's set_source_filter requests. 0 is the filter of its join.
  uint32_t filter_version = 0;
  Profile profile;
  // By the backend.
  SourceMask muted_sources = 0;
  // A Unix time, or 0 if it is unknown.
  uint32_t join_time_s = 0;
  auth::MemberKind kind = auth::MemberKind::kStandard;

  // Returns the sources that the backend or the grants have blocked.
  SourceMask get_blocked_sources() const {
    return muted_sources | (kAllSources & ~grants.publish_sources);
  }
  // Returns the sources that nobody receives even if is_subscribed holds. A sender chooses its
  // tracks' labels, so a mute of the microphone has to cover all audio.
  SourceMask get_undelivered_sources() const {
    const bool is_audio_muted = (muted_sources & to_mask(TrackSource::kMicrophone)) != 0;
    return get_blocked_sources() | (is_audio_muted ? to_mask(TrackSource::kScreenAudio) : 0);
  }

  friend bool operator==(const Member&, const Member&) = default;
};

// Whether the grants of both and the receiver's filter let media flow from `sender` to `receiver`.
bool is_subscribed(const Member& receiver, const Member& sender);
// The same without the receiver's filter.
bool can_subscribe(const Member& receiver, const Member& sender);

enum class RemovalReason : uint8_t {
  kLeft,
  kKicked,
  kCallEnded,
  // The same identity joined again.
  kReplaced,
  kExpired,
  // The removal is too old for the directory to know its reason.
  kUnknown,
};

inline bool is_by_backend(RemovalReason reason) {
  return reason == RemovalReason::kKicked || reason == RemovalReason::kCallEnded;
}

// An ended membership of the same client, which has had the same token.
struct Predecessor {
  uint64_t secret_id = 0;
  // It replaces the token's if the member may update its profile.
  Profile profile;
};

// Whether neither the backend nor another join has ended the membership.
constexpr bool allows_rejoin(RemovalReason reason) {
  return reason == RemovalReason::kLeft || reason == RemovalReason::kExpired;
}

// Returns a snake_case name, such as "call_ended".
const char* to_string(RemovalReason reason);

struct Removal {
  MemberId member{};
  RemovalReason reason{};

  friend bool operator==(const Removal&, const Removal&) = default;
};

// What the backend has set for a call.
struct CallSettings {
  static constexpr size_t kMaxMetadataSize = 8192;

  std::string metadata;
  // Of the visible members. 0 is kMaxVisibleMemberCount.
  uint32_t max_member_count = 0;
  // Both are 0 unless the backend has created the call. It then lasts for this long without
  // members: before the first join, and after a leave.
  uint32_t empty_timeout_s = 0;
  uint32_t departure_timeout_s = 0;

  bool is_created() const { return empty_timeout_s != 0; }

  friend bool operator==(const CallSettings&, const CallSettings&) = default;
};

// Limits the encoded filters, profiles and metadata of a call, so that a signed roster stays within
// kMaxSignedRosterSize.
inline constexpr size_t kMaxVariableRosterSize = 20 * 1024;

struct Roster {
  std::string call_name;
  // Changes when the name is reused after the last member has gone.
  CallId call_id{};
  RosterVersion version = 0;
  // In ascending order of id, with distinct identities.
  std::vector<Member> members;
  // The members that this version removed, after the recent ones that did not leave by themselves.
  std::vector<Removal> removals;
  CallSettings settings;
  // A Unix time, or 0 if it is unknown.
  uint32_t start_time_s = 0;

  // Whether the call has started and not ended.
  bool is_active() const { return !members.empty() || settings.is_created(); }
  // Whether `member` is within the limit of its kind, in place of any member with its identity.
  bool has_slot_for(const Member& member) const;
  // All return null if there is no such member.
  const Member* find_member(MemberId id) const;
  const Member* find_identity(std::string_view identity) const;
  Member* find_member(MemberId id);

  friend bool operator==(const Roster&, const Roster&) = default;
};

// What a member tells the backend of a track. It is not saved. The layers of a simulcast
// group have one summary.
struct TrackSummary {
  std::string label;
  bool is_video = false;
  // By the member itself.
  bool is_muted = false;

  friend bool operator==(const TrackSummary&, const TrackSummary&) = default;
};

}  // namespace listcast::membership
