#include "client/common/track_catalog.h"

#include <algorithm>

namespace listcast::client {

PublishResult TrackCatalog::publish_track(TrackConfig config) {
  const bool is_layer = config.simulcast_group != 0;
  if (config.codec.size() > kMaxTrackLabelBytes || config.label.size() > kMaxTrackLabelBytes ||
      (config.kind != TrackKind::kVideo && (config.kind != TrackKind::kAudio || is_layer))) {
    return {ErrorCode::kInvalidArgument};
  }
  size_t label_size = config.codec.size() + config.label.size();
  for (const Entry& entry : entries_) {
    if (!entry.is_published) continue;
    label_size += entry.config.codec.size() + entry.config.label.size();
    if (is_layer && entry.config.simulcast_group == config.simulcast_group &&
        entry.config.layer == config.layer) {
      return {ErrorCode::kInvalidArgument};
    }
  }
  if (label_size > kMaxTotalTrackLabelBytes) return {ErrorCode::kTooManyTracks};

  // An id is reused as late as possible, because packets of its previous track may be in flight.
  if (entries_.size() < kMaxTracksPerMember) entries_.emplace_back();
  const auto entry = std::ranges::min_element(entries_, {}, [](const Entry& candidate) {
    return std::pair(candidate.is_published, candidate.generation);
  });
  if (entry->is_published) return {ErrorCode::kTooManyTracks};
  *entry = {.is_published = true, .generation = entry->generation + 1, .config = std::move(config)};
  return {ErrorCode::kOk, static_cast<uint8_t>(entry - entries_.begin())};
}

ErrorCode TrackCatalog::set_muted(uint8_t track_id, bool is_muted) {
  if (find_track(track_id) == nullptr) return ErrorCode::kUnknownTrack;
  entries_[track_id].is_muted = is_muted;
  return ErrorCode::kOk;
}

ErrorCode TrackCatalog::unpublish_track(uint8_t track_id) {
  if (find_track(track_id) == nullptr) return ErrorCode::kUnknownTrack;
  entries_[track_id].is_published = false;
  return ErrorCode::kOk;
}

}  // namespace listcast::client
