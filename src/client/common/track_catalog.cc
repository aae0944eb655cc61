#include "client/common/track_catalog.h"

#include <algorithm>

namespace listcast::client {

PublishResult TrackCatalog::publish_track(TrackConfig config, std::optional<uint8_t> track_id) {
  const bool is_layer = config.simulcast_group != 0;
  if (track_id.value_or(0) >= kMaxTracksPerMember || config.codec.size() > kMaxTrackLabelBytes ||
      config.label.size() > kMaxTrackLabelBytes ||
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

  // The id that was released first is reused, because a receiver that still knows an id's previous
  // track is not sent the new one.
  const size_t id_limit =
      1 + (track_id ? *track_id : std::min(entries_.size(), kMaxTracksPerMember - 1));
  entries_.resize(std::max(entries_.size(), id_limit));
  const auto entry = track_id ? entries_.begin() + *track_id
                              : std::ranges::min_element(entries_, {}, [](const Entry& candidate) {
                                  return std::pair(candidate.is_published, candidate.generation);
                                });
  if (entry->is_published) return {ErrorCode::kTooManyTracks};
  *entry = {.is_published = true, .generation = get_next_generation(), .config = std::move(config)};
  set_blocked_sources(blocked_sources_);
  return {ErrorCode::kOk, static_cast<uint8_t>(entry - entries_.begin())};
}

ErrorCode TrackCatalog::set_muted(uint8_t track_id, bool is_muted) {
  if (find_track(track_id) == nullptr) return ErrorCode::kUnknownTrack;
  entries_[track_id].is_muted_by_application = is_muted;
  set_blocked_sources(blocked_sources_);
  return ErrorCode::kOk;
}

ErrorCode TrackCatalog::unpublish_track(uint8_t track_id) {
  if (find_track(track_id) == nullptr) return ErrorCode::kUnknownTrack;
  entries_[track_id].is_published = false;
  entries_[track_id].generation = get_next_generation();
  return ErrorCode::kOk;
}

void TrackCatalog::set_blocked_sources(SourceMask sources) {
  blocked_sources_ = sources;
  for (Entry& entry : entries_) {
    entry.is_muted =
        entry.is_muted_by_application ||
        (sources & to_mask(classify_source(entry.config.kind, entry.config.label))) != 0;
  }
}

std::vector<membership::TrackSummary> TrackCatalog::summarize_tracks() const {
  std::vector<membership::TrackSummary> tracks;
  for (const Entry& entry : entries_) {
    if (!entry.is_published) continue;
    const bool is_video = entry.config.kind == TrackKind::kVideo;
    const auto known = std::ranges::find_if(tracks, [&](const membership::TrackSummary& track) {
      return track.label == entry.config.label && track.is_video == is_video;
    });
    if (known == tracks.end()) {
      tracks.push_back({entry.config.label, is_video, entry.is_muted_by_application});
    } else {
      known->is_muted &= entry.is_muted_by_application;
    }
  }
  return tracks;
}

uint32_t TrackCatalog::get_next_generation() const {
  return std::ranges::max_element(entries_, {}, &Entry::generation)->generation + 1;
}

}  // namespace listcast::client
