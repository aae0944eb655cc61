// What a token or the backend says about a member. This header depends on the standard library
// only.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace listcast {

// Grants and the backend's mutes name tracks by their source. See classify_source.
enum class TrackSource : std::uint8_t { kMicrophone, kCamera, kScreen, kScreenAudio };

// Bit n stands for the TrackSource of value n.
using SourceMask = std::uint8_t;
inline constexpr SourceMask kAllSources = 0x0f;

constexpr SourceMask to_mask(TrackSource source) {
  return static_cast<SourceMask>(1U << static_cast<unsigned>(source));
}

// The defaults apply to a token without the claim.
struct Grants {
  bool can_publish = true;
  bool can_subscribe = true;
  // Whether other members may learn this member's address, for direct delivery.
  bool can_share_address = true;
  // Restricts `can_publish`.
  SourceMask publish_sources = kAllSources;
  // See can_publish_data.
  std::optional<bool> data_override = std::nullopt;
  // Whether the member may change its own profile.
  bool can_update_profile = false;
  // A hidden member, such as a recorder, is in no other member's roster and takes none of the
  // visible members' slots. Nobody receives its tracks.
  bool is_hidden = false;

  bool can_publish_data() const { return data_override.value_or(can_publish); }

  bool operator==(const Grants&) const = default;
};

inline constexpr std::size_t kMaxDisplayNameBytes = 256;
// Limit of the sum of all texts of a profile.
inline constexpr std::size_t kMaxProfileBytes = 4096;

// UTF-8 text that is opaque to Listcast.
struct Profile {
  // A name to display.
  std::string name;
  std::string metadata;
  std::map<std::string, std::string> attributes;

  bool operator==(const Profile&) const = default;
};

// What is absent stays unchanged.
struct ProfileUpdate {
  std::optional<std::string> name;
  std::optional<std::string> metadata;
  // An empty value removes the attribute.
  std::map<std::string, std::string> attributes;

  bool operator==(const ProfileUpdate&) const = default;
};

}  // namespace listcast
