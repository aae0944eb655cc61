// What a backend can change in a call. What is absent stays unchanged.
#pragma once

#include <optional>
#include <string>

#include "listcast/member.h"

namespace listcast::directory {

struct GrantsUpdate {
  std::optional<bool> can_publish;
  std::optional<bool> can_subscribe;
  std::optional<SourceMask> publish_sources;
  std::optional<bool> can_publish_data;
  std::optional<bool> can_update_profile;
  std::optional<bool> is_hidden;

  friend bool operator==(const GrantsUpdate&, const GrantsUpdate&) = default;
};

struct MemberUpdate {
  GrantsUpdate grants;
  ProfileUpdate profile;
  SourceMask muted_sources = 0;
  SourceMask unmuted_sources = 0;

  friend bool operator==(const MemberUpdate&, const MemberUpdate&) = default;
};

// See membership::CallSettings.
struct CallUpdate {
  static constexpr uint32_t kDefaultEmptyTimeoutSeconds = 300;
  static constexpr uint32_t kDefaultDepartureTimeoutSeconds = 20;

  std::optional<std::string> metadata;
  std::optional<uint32_t> max_member_count;
  // Only for the creation of a call. 0 selects the default.
  uint32_t empty_timeout_s = 0;
  uint32_t departure_timeout_s = 0;
};

struct RoomUpdate {
  MemberUpdate member;
  CallUpdate call;
};

}  // namespace listcast::directory
