// Rules for the profiles and track sources that tokens, members and the backend name.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "listcast/member.h"

namespace listcast::auth {

// Indexed by TrackSource.
inline constexpr std::array<std::string_view, 4> kSourceNames = {"microphone", "camera", "screen",
                                                                 "screen_audio"};

// Returns nothing unless kSourceNames has `name`.
std::optional<TrackSource> parse_source(std::string_view name);
std::vector<std::string> list_source_names(SourceMask sources);

bool is_valid_utf8(std::string_view text);
// UTF-8 without U+0000, at which the C interface would cut it.
bool is_valid_text(std::string_view text);

// Whether the texts are UTF-8 within the limits of listcast/member.h, and no attribute's key is
// empty.
bool is_valid_profile(const Profile& profile);
bool is_valid_update(const ProfileUpdate& update);
std::string describe_profile_limits();

void apply_update(const ProfileUpdate& update, Profile& profile);

}  // namespace listcast::auth
