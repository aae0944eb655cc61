#include "gateway/local_tracks.h"

#include <fmt/format.h>

#include <span>

namespace listcast::gateway {
namespace {

// Receivers change their layers for a moment when a layout changes or a member moves.
constexpr Duration kSuspensionDelay = 1s;
// For the signaling and the encoder's restart.
constexpr Duration kResumptionTimeout = 1s;

bool is_layer_of(const TrackInfo& track, const Publication& publication) {
  const TrackConfig& config = track.config;
  // A record can be older than the publication, and so have another id for its label.
  return publication.find_track_id(config.layer).value_or(track.track_id) == track.track_id &&
         config.label == publication.label && config.codec == publication.codec->name &&
         config.layer < publication.layer_count &&
         (config.simulcast_group != 0) == (publication.layer_count > 1);
}

uint8_t choose_simulcast_group(const std::vector<TrackInfo>& tracks,
                               const Publication& publication) {
  if (publication.layer_count == 1) return 0;
  std::set<uint8_t> used_groups;
  for (const TrackInfo& track : tracks) {
    if (is_layer_of(track, publication)) return track.config.simulcast_group;
    used_groups.insert(track.config.simulcast_group);
  }
  uint8_t group = 1;
  while (used_groups.contains(group)) ++group;
  return group;
}

}  // namespace

void LocalTracks::check_publications(const Publications& publications) {
  size_t track_count = 0;
  std::set<uint8_t> track_ids;
  for (const auto& [mid, publication] : publications) {
    track_count += publication.layer_count;
    const size_t layer_count = std::min(publication.layer_count, publication.track_ids.size());
    for (const uint8_t track_id : std::span(publication.track_ids).first(layer_count))
      track_ids.insert(track_id);
    if (publication.label.size() <= kMaxLabelBytes) continue;
    throw SignalingError("invalid_message", fmt::format("a label has {} bytes; the limit is {}",
                                                        publication.label.size(), kMaxLabelBytes));
  }
  if (!track_ids.empty() && track_ids.size() != track_count) {
    throw SignalingError("invalid_message",
                         fmt::format("the publications have {} layers, but {} distinct track_ids",
                                     track_count, track_ids.size()));
  }
  if (track_count <= kMaxTracksPerMember) return;
  throw SignalingError("too_many_tracks",
                       fmt::format("the publications have {} layers; the limit is {}", track_count,
                                   kMaxTracksPerMember));
}

bool LocalTracks::set_muted_labels(TimePoint now, const std::set<std::string>& labels) {
  if (publications_ && muted_labels_) {
    for (const Layer& layer : layers_) {
      const std::string& label = publications_->at(layer.mid).label;
      if (muted_labels_->contains(label) && !labels.contains(label))
        connection_.request_keyframe(now, layer.mid, layer.index);
    }
  }
  return std::exchange(muted_labels_, labels) != labels;
}

void LocalTracks::hold_sources(TimePoint now, SourceMask sources, client::ClientCore& core) {
  if (std::exchange(held_sources_, sources) == sources) return;
  for (const Layer& layer : layers_) update_mute(now, layer, core);
}

void LocalTracks::update_tracks(TimePoint now, client::ClientCore& core) {
  if (!publications_) return;
  const Publications& publications = *publications_;
  const std::vector<Layer> previous_layers = std::exchange(layers_, {});
  const auto add_layer = [&](uint8_t track_id, const std::string& mid, const TrackConfig& config) {
    const auto previous = std::ranges::find_if(previous_layers, [&](const Layer& layer) {
      return layer.track_id == track_id && layer.mid == mid && layer.index == config.layer;
    });
    layers_.push_back(
        previous != previous_layers.end()
            ? *previous
            : Layer{mid, config.layer, track_id, config.kind == TrackKind::kVideo,
                    classify_source(config.kind, config.label) == TrackSource::kMicrophone, now});
  };
  for (const TrackInfo& track : core.list_local_tracks()) {
    const auto owner = std::ranges::find_if(
        publications, [&](const auto& entry) { return is_layer_of(track, entry.second); });
    if (owner == publications.end()) {
      core.unpublish_track(now, track.track_id);
    } else {
      add_layer(track.track_id, owner->first, track.config);
    }
  }
  std::vector<std::pair<std::string, Publication>> sorted(publications.begin(), publications.end());
  std::ranges::sort(sorted, {}, [](const auto& entry) { return entry.second.index; });
  for (const auto& [mid, publication] : sorted) {
    TrackConfig config{publication.codec->kind, std::string(publication.codec->name),
                       publication.label,
                       choose_simulcast_group(core.list_local_tracks(), publication)};
    for (size_t layer = 0; layer < publication.layer_count; ++layer) {
      config.layer = static_cast<uint8_t>(layer);
      if (find_track_id(mid, config.layer)) continue;
      const PublishResult result =
          core.publish_track_with_id(now, config, publication.find_track_id(layer));
      if (result.error == ErrorCode::kOk) add_layer(result.track_id, mid, config);
    }
  }
  // A later publication can have the same label.
  for (const Layer& layer : previous_layers)
    has_demand_changed_ |= layer.is_suspended && !find_track_id(layer.mid, layer.index);
  for (const Layer& layer : layers_) update_mute(now, layer, core);
}

void LocalTracks::update_mute(TimePoint now, const Layer& layer, client::ClientCore& core) const {
  if (!muted_labels_) return;
  // The receivers of a muted layer move to another.
  const bool is_paused = !layer.is_suspended && now >= layer.resumption_deadline &&
                         connection_.is_layer_paused(layer.mid, layer.index);
  const Publication& publication = publications_->at(layer.mid);
  const bool is_held =
      (held_sources_ & to_mask(classify_source(publication.codec->kind, publication.label))) != 0;
  core.set_track_muted(now, layer.track_id,
                       is_paused || is_held || muted_labels_->contains(publication.label));
}

std::optional<LayerDemandEvent> LocalTracks::update_demand(TimePoint now,
                                                           client::ClientCore& core) {
  for (Layer& layer : layers_) {
    if (!layer.is_video) continue;
    if (core.is_track_needed(layer.track_id)) layer.demand_time = now;
    if (const bool is_suspended = now >= layer.demand_time + kSuspensionDelay;
        std::exchange(layer.is_suspended, is_suspended) != is_suspended) {
      core.set_track_suspended(layer.track_id, is_suspended);
      layer.resumption_deadline = is_suspended ? TimePoint{} : now + kResumptionTimeout;
      has_demand_changed_ = true;
    }
    if (layer.resumption_deadline != TimePoint{} && now >= layer.resumption_deadline) {
      layer.resumption_deadline = {};
      update_mute(now, layer, core);
    }
  }
  if (!std::exchange(has_demand_changed_, false)) return std::nullopt;
  return describe_demand();
}

LayerDemandEvent LocalTracks::describe_demand() const {
  LayerDemandEvent event;
  for (const auto& [mid, publication] : *publications_) {
    if (publication.codec->kind != TrackKind::kVideo) continue;
    std::vector<bool> needed_layers(publication.layer_count, true);
    for (const Layer& layer : layers_) {
      if (layer.mid == mid) needed_layers.at(layer.index) = !layer.is_suspended;
    }
    event.publications.push_back({mid, publication.label, std::move(needed_layers)});
  }
  return event;
}

std::optional<uint8_t> LocalTracks::find_track_id(const std::string& mid,
                                                  size_t layer_index) const {
  for (const Layer& layer : layers_) {
    if (layer.index == layer_index && layer.mid == mid) return layer.track_id;
  }
  return std::nullopt;
}

bool LocalTracks::is_video(uint8_t track_id) const {
  const Layer* layer = find_layer(track_id);
  return layer != nullptr && layer->is_video;
}

const LocalTracks::Layer* LocalTracks::find_layer(uint8_t track_id) const {
  const auto layer = std::ranges::find(layers_, track_id, &Layer::track_id);
  return layer != layers_.end() ? &*layer : nullptr;
}

}  // namespace listcast::gateway
