#include "gateway/local_tracks.h"

#include <fmt/format.h>

namespace listcast::gateway {
namespace {

bool is_layer_of(const TrackConfig& config, const Publication& publication) {
  return config.label == publication.label && config.codec == publication.codec->name &&
         config.layer < publication.layer_count &&
         (config.simulcast_group != 0) == (publication.layer_count > 1);
}

uint8_t choose_simulcast_group(const std::vector<TrackInfo>& tracks,
                               const Publication& publication) {
  if (publication.layer_count == 1) return 0;
  std::set<uint8_t> used_groups;
  for (const TrackInfo& track : tracks) {
    if (is_layer_of(track.config, publication)) return track.config.simulcast_group;
    used_groups.insert(track.config.simulcast_group);
  }
  uint8_t group = 1;
  while (used_groups.contains(group)) ++group;
  return group;
}

}  // namespace

void LocalTracks::check_publications(const Publications& publications) {
  size_t track_count = 0;
  for (const auto& [mid, publication] : publications) {
    track_count += publication.layer_count;
    if (publication.label.size() <= kMaxLabelBytes) continue;
    throw SignalingError("invalid_message", fmt::format("a label has {} bytes; the limit is {}",
                                                        publication.label.size(), kMaxLabelBytes));
  }
  if (track_count <= kMaxTracksPerMember) return;
  throw SignalingError("too_many_tracks",
                       fmt::format("the publications have {} layers; the limit is {}", track_count,
                                   kMaxTracksPerMember));
}

bool LocalTracks::set_muted_labels(TimePoint now, const std::set<std::string>& labels) {
  if (publications_ && muted_labels_) {
    for (const auto& [track_id, layer] : layers_) {
      const std::string& label = publications_->at(layer.mid).label;
      if (muted_labels_->contains(label) && !labels.contains(label))
        connection_.request_keyframe(now, layer.mid, layer.index);
    }
  }
  return std::exchange(muted_labels_, labels) != labels;
}

void LocalTracks::update_tracks(TimePoint now, client::ClientCore& core) {
  if (!publications_) return;
  const Publications& publications = *publications_;
  layers_.clear();
  for (const TrackInfo& track : core.list_local_tracks()) {
    const auto owner = std::ranges::find_if(
        publications, [&](const auto& entry) { return is_layer_of(track.config, entry.second); });
    if (owner == publications.end()) {
      core.unpublish_track(now, track.track_id);
    } else {
      layers_[track.track_id] = {owner->first, track.config.layer};
    }
  }
  std::vector<std::pair<std::string, Publication>> sorted(publications.begin(), publications.end());
  std::ranges::sort(sorted, {}, [](const auto& entry) { return entry.second.index; });
  for (const auto& [mid, publication] : sorted) {
    TrackConfig config{publication.codec->kind, std::string(publication.codec->name),
                       publication.label,
                       choose_simulcast_group(core.list_local_tracks(), publication)};
    for (; config.layer < publication.layer_count; ++config.layer) {
      if (find_track_id(mid, config.layer)) continue;
      const PublishResult result = core.publish_track(now, config);
      if (result.error == ErrorCode::kOk) layers_[result.track_id] = {mid, config.layer};
    }
  }
  if (!muted_labels_) return;
  for (const auto& [track_id, layer] : layers_) {
    // The receivers of a muted layer move to another.
    const bool is_muted = muted_labels_->contains(publications.at(layer.mid).label) ||
                          connection_.is_layer_paused(layer.mid, layer.index);
    core.set_track_muted(now, track_id, is_muted);
  }
}

std::optional<uint8_t> LocalTracks::find_track_id(const std::string& mid,
                                                  size_t layer_index) const {
  for (const auto& [track_id, layer] : layers_) {
    if (layer.index == layer_index && layer.mid == mid) return track_id;
  }
  return std::nullopt;
}

bool LocalTracks::is_video(uint8_t track_id) const {
  const Layer* layer = find_layer(track_id);
  return layer != nullptr && publications_->at(layer->mid).codec->kind == TrackKind::kVideo;
}

const LocalTracks::Layer* LocalTracks::find_layer(uint8_t track_id) const {
  const auto entry = layers_.find(track_id);
  return entry != layers_.end() ? &entry->second : nullptr;
}

}  // namespace listcast::gateway
