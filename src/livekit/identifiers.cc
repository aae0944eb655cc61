#include "livekit/identifiers.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace listcast::livekit {
namespace {

// By TrackSource.
constexpr std::array<std::string_view, 5> kSourceLabels{"", "camera", "microphone", "screen",
                                                        "screen-audio"};

// Precede an encoded label. With the second, the track is not of the kind of its label's source.
constexpr char kLabelPrefix = 'x';
constexpr char kOtherKindPrefix = 'y';

std::optional<bool> is_video_label(std::string_view label) {
  const proto::TrackSource source = get_label_source(label);
  if (source == proto::UNKNOWN) return std::nullopt;
  return source == proto::CAMERA || source == proto::SCREEN_SHARE;
}

}  // namespace

std::string format_room_sid(uint64_t call_id) {
  return fmt::format("RM_{:016x}", call_id);
}

std::string format_participant_sid(uint64_t call_id, uint32_t member_id) {
  return call_id == 0 ? fmt::format("PA_{}", member_id)
                      : fmt::format("PA_{}_{:016x}", member_id, call_id);
}

bool is_participant_sid(std::string_view sid, uint64_t call_id, uint32_t member_id) {
  return sid == format_participant_sid(call_id, member_id) ||
         sid == format_participant_sid(0, member_id);
}

std::string format_track_sid(uint32_t member_id, std::string_view label, bool is_video) {
  const bool is_other_kind = is_video_label(label) == !is_video;
  if (!is_other_kind && !label.empty() && std::ranges::count(kSourceLabels, label) > 0)
    return fmt::format("TR_{}_{}", member_id, label);
  return fmt::format("TR_{}_{}{}", member_id, is_other_kind ? kOtherKindPrefix : kLabelPrefix,
                     absl::WebSafeBase64Escape(std::string(label)));
}

std::optional<TrackKey> parse_track_sid(const std::string& sid) {
  const std::vector<std::string> parts = absl::StrSplit(sid, absl::MaxSplits('_', 2));
  TrackKey key;
  if (parts.size() != 3 || !absl::SimpleAtoi(parts[1], &key.member_id)) return std::nullopt;
  const bool is_other_kind = parts[2].starts_with(kOtherKindPrefix);
  if (!(is_other_kind || parts[2].starts_with(kLabelPrefix)) ||
      !absl::WebSafeBase64Unescape(parts[2].substr(1), &key.label))
    key.label = parts[2];
  if (const std::optional<bool> is_video = is_video_label(key.label))
    key.is_video = *is_video != is_other_kind;
  if (format_track_sid(key.member_id, key.label, key.is_video == true) != sid) return std::nullopt;
  return key;
}

std::string_view get_source_label(proto::TrackSource source) {
  return proto::TrackSource_IsValid(source) ? kSourceLabels.at(source) : "";
}

proto::TrackSource get_label_source(std::string_view label) {
  const auto* entry = std::ranges::find(kSourceLabels, label.substr(0, label.find(':')));
  if (entry == kSourceLabels.end()) return proto::UNKNOWN;
  return static_cast<proto::TrackSource>(entry - kSourceLabels.begin());
}

}  // namespace listcast::livekit
