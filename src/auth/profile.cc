#include "auth/profile.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace listcast::auth {

std::optional<TrackSource> parse_source(std::string_view name) {
  const auto* entry = std::ranges::find(kSourceNames, name);
  if (entry == kSourceNames.end()) return std::nullopt;
  return static_cast<TrackSource>(entry - kSourceNames.begin());
}

std::vector<std::string> list_source_names(SourceMask sources) {
  std::vector<std::string> names;
  for (size_t index = 0; index < kSourceNames.size(); ++index) {
    if ((sources & to_mask(static_cast<TrackSource>(index))) != 0)
      names.emplace_back(kSourceNames[index]);
  }
  return names;
}

bool is_valid_utf8(std::string_view text) {
  if (std::ranges::all_of(text, absl::ascii_isascii)) return true;
  try {
    // The serializer rejects invalid UTF-8.
    return !nlohmann::json(text).dump().empty();
  } catch (const nlohmann::json::type_error&) {
    return false;
  }
}

bool is_valid_text(std::string_view text) {
  return text.find('\0') == text.npos && is_valid_utf8(text);
}

bool is_valid_profile(const Profile& profile) {
  size_t size = profile.name.size() + profile.metadata.size();
  for (const auto& [key, value] : profile.attributes) {
    if (key.empty() || !is_valid_text(key) || !is_valid_text(value)) return false;
    size += key.size() + value.size();
  }
  return size <= kMaxProfileBytes && profile.name.size() <= kMaxDisplayNameBytes &&
         is_valid_text(profile.name) && is_valid_text(profile.metadata);
}

bool is_valid_update(const ProfileUpdate& update) {
  return is_valid_profile(
      {update.name.value_or(""), update.metadata.value_or(""), update.attributes});
}

std::string describe_profile_limits() {
  return fmt::format(
      "a member's name, metadata and attributes must be UTF-8 without U+0000, of at most {} bytes "
      "in total, with a name of at most {} bytes and no empty attribute key",
      kMaxProfileBytes, kMaxDisplayNameBytes);
}

void apply_update(const ProfileUpdate& update, Profile& profile) {
  if (update.name) profile.name = *update.name;
  if (update.metadata) profile.metadata = *update.metadata;
  for (const auto& [key, value] : update.attributes) profile.attributes[key] = value;
  std::erase_if(profile.attributes, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace listcast::auth
