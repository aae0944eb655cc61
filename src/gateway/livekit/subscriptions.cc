#include "gateway/livekit/subscriptions.h"

#include "livekit/identifiers.h"

namespace listcast::gateway {
namespace {

constexpr size_t kMaxSettingsCount = 512;
constexpr size_t kMaxSidBytes = 400;
// Of each kind. The rest of an offer's sections are for publications and the data channels.
constexpr size_t kMaxReceivingSectionCount =
    (webrtc::kMaxSectionCount - kMaxTracksPerMember - 2) / 2;
// Bounds the token's size.
constexpr int kMaxSavedSettingsCount = 2 * kMaxReceivingSectionCount;
// A layer may be this much smaller than the element that shows it.
constexpr double kMinSizeRatio = 0.9;
// As in web/client/video_demand.ts.
constexpr uint32_t kMaxThumbnailHeight = 120;

bool is_receiving(const webrtc::MediaSection& section) {
  return section.can_receive && !section.can_send && !section.formats.empty();
}

uint8_t choose_layer(const lk::TrackInfo& track,
                     const LiveKitSubscriptions::VideoSettings& settings) {
  if (settings.height == 0 || track.layers().empty())
    return std::clamp<int>(settings.quality, lk::LOW, lk::HIGH);
  std::vector<uint32_t> heights;
  for (const lk::VideoLayer& layer : track.layers()) heights.push_back(layer.height());
  std::ranges::sort(heights);
  return std::ranges::lower_bound(heights, settings.height * kMinSizeRatio) - heights.begin();
}

}  // namespace

void LiveKitSubscriptions::set_tracks(std::map<std::string, Track> tracks) {
  for (const auto& [sid, track] : tracks_) {
    if (!tracks.contains(sid)) settings_.erase(sid);
  }
  tracks_ = std::move(tracks);
  for (const auto& [mid, sid] : assigned_sids_) {
    if (!tracks_.contains(sid)) has_unsaved_settings_ |= released_mids_.insert(mid).second;
  }
}

LiveKitSubscriptions::Settings* LiveKitSubscriptions::find_or_add_settings(const std::string& sid) {
  const bool has_room = settings_.size() < kMaxSettingsCount && sid.size() <= kMaxSidBytes;
  return has_room || tracks_.contains(sid) ? &settings_[sid] : nullptr;
}

void LiveKitSubscriptions::apply_subscription(const lk::UpdateSubscription& request) {
  const auto set_subscribed = [&](const std::string& sid) {
    if (Settings* settings = find_or_add_settings(sid))
      settings->is_subscribed = request.subscribe();
  };
  std::ranges::for_each(request.track_sids(), set_subscribed);
  // Go's SDK has only these.
  for (const lk::ParticipantTracks& participant : request.participant_tracks())
    std::ranges::for_each(participant.track_sids(), set_subscribed);
  for (const auto& [mid, sid] : assigned_sids_) {
    if (!is_subscribed(sid)) has_unsaved_settings_ |= released_mids_.insert(mid).second;
  }
}

void LiveKitSubscriptions::apply_settings(const lk::UpdateTrackSettings& request) {
  for (const std::string& sid : request.track_sids()) {
    Settings* settings = find_or_add_settings(sid);
    if (settings == nullptr) continue;
    const VideoSettings video{request.disabled(), request.quality(), request.height()};
    has_unsaved_settings_ |= std::exchange(settings->video, video) != video;
  }
}

void LiveKitSubscriptions::save_state(livekit::state::ReconnectionState& state) {
  has_unsaved_settings_ = false;
  state.mutable_released_mids()->Assign(released_mids_.begin(), released_mids_.end());
  state.clear_track_settings();
  for (const auto& [sid, settings] : settings_) {
    if (settings.video == VideoSettings{} || state.track_settings_size() == kMaxSavedSettingsCount)
      continue;
    livekit::state::TrackSettings& saved = (*state.mutable_track_settings())[sid];
    saved.set_is_disabled(settings.video.is_disabled);
    saved.set_quality(settings.video.quality);
    saved.set_height(settings.video.height);
  }
}

void LiveKitSubscriptions::restore_state(const livekit::state::ReconnectionState& state) {
  released_mids_ = {state.released_mids().begin(), state.released_mids().end()};
  for (const auto& [sid, saved] : state.track_settings()) {
    Settings* settings = find_or_add_settings(sid);
    if (settings == nullptr) continue;
    settings->video = {saved.is_disabled(), static_cast<lk::VideoQuality>(saved.quality()),
                       saved.height()};
  }
}

void LiveKitSubscriptions::restore_subscriptions(const lk::SyncState& state,
                                                 bool lists_disabled_tracks) {
  apply_subscription(state.subscription());
  if (!lists_disabled_tracks) return;
  has_unsaved_settings_ = true;
  for (auto& [sid, settings] : settings_) settings.video.is_disabled = false;
  for (const std::string& sid : state.track_sids_disabled()) {
    if (Settings* settings = find_or_add_settings(sid)) settings->video.is_disabled = true;
  }
}

void LiveKitSubscriptions::restore_sections(const webrtc::Offer& answer) {
  for (const webrtc::MediaSection& section : answer.sections) {
    if (section.can_send && !section.track_id.empty())
      assigned_sids_[section.mid] = section.track_id;
  }
}

void LiveKitSubscriptions::restore_section(const std::string& mid, const std::string& sid) {
  assigned_sids_[mid] = sid;
  if (Settings* settings = find_or_add_settings(sid)) settings->is_subscribed = true;
}

bool LiveKitSubscriptions::is_subscribed(const std::string& sid) const {
  const auto entry = settings_.find(sid);
  if (entry == settings_.end()) return subscribes_by_default_;
  return entry->second.is_subscribed.value_or(subscribes_by_default_);
}

void LiveKitSubscriptions::complete_offer(OfferRequest& request) {
  const std::set<std::string> released_mids = std::exchange(released_mids_, {});
  has_unsaved_settings_ |= !released_mids.empty();
  const std::map<std::string, std::string> previous_sids = std::exchange(assigned_sids_, {});
  std::map<std::string, const Track*> unassigned_tracks;  // By sid
  for (const auto& [sid, track] : tracks_) {
    if (is_subscribed(sid)) unassigned_tracks[sid] = &track;
  }
  const auto assign_section = [&](webrtc::MediaSection& section, const Track& track) {
    if ((section.media == "video") != (track.info.type() == lk::VIDEO)) return false;
    const std::string& sid = assigned_sids_[section.mid] = track.info.sid();
    apply_audio_options(track.info, section);
    request.subscriptions[track.source] = section.mid;
    request.options.media_stream_ids[track.source] = {track.participant_sid + "|" + sid, sid};
    unassigned_tracks.erase(sid);
    return true;
  };
  SectionCounts counts{};
  std::vector<webrtc::MediaSection*> free_sections;
  for (webrtc::MediaSection& section : request.offer.sections) {
    if (!is_receiving(section)) continue;
    ++counts.at(section.media == "video");
    const auto previous = previous_sids.find(section.mid);
    if (previous == previous_sids.end()) {
      free_sections.push_back(&section);
    } else if (const auto track = unassigned_tracks.find(previous->second);
               track != unassigned_tracks.end() && !released_mids.contains(section.mid)) {
      assign_section(section, *track->second);
    }
  }
  // A track that returns in the same answer would precede its own removal.
  for (const auto& [mid, sid] : previous_sids) unassigned_tracks.erase(sid);
  for (webrtc::MediaSection* section : free_sections) {
    for (const auto& [sid, track] : unassigned_tracks) {
      if (assign_section(*section, *track)) break;
    }
  }
  answered_mids_ = request.subscriptions;
  // An offer can cross a requirement, whose sections then come with the next one.
  awaits_offer_ =
      awaits_offer_ && (counts[0] < section_counts_->at(0) || counts[1] < section_counts_->at(1));
  if (!awaits_offer_) section_counts_ = counts;
}

std::optional<lk::MediaSectionsRequirement> LiveKitSubscriptions::take_requirement() {
  if (!section_counts_ || awaits_offer_) return std::nullopt;
  SectionCounts needed_counts{};
  SectionCounts answered_counts{};
  for (const auto& [sid, track] : tracks_) {
    if (!is_subscribed(sid)) continue;
    size_t& needed_count = needed_counts.at(track.info.type() == lk::VIDEO);
    needed_count = std::min(needed_count + 1, kMaxReceivingSectionCount);
    const auto answered = answered_mids_.find(track.source);
    answered_counts.at(track.info.type() == lk::VIDEO) +=
        answered != answered_mids_.end() && assigned_sids_.at(answered->second) == sid;
  }
  if (released_mids_.empty() && answered_counts[0] >= needed_counts[0] &&
      answered_counts[1] >= needed_counts[1]) {
    return std::nullopt;
  }
  const auto add_sections = [&](size_t kind) {
    size_t& count = section_counts_->at(kind);
    const size_t missing_count = needed_counts.at(kind) - std::min(needed_counts.at(kind), count);
    count += missing_count;
    return missing_count;
  };
  awaits_offer_ = true;
  lk::MediaSectionsRequirement requirement;
  requirement.set_num_audios(add_sections(0));
  requirement.set_num_videos(add_sections(1));
  return requirement;
}

MemberState LiveKitSubscriptions::describe_video_demand(uint32_t member_id) const {
  std::optional<uint8_t> max_layer;
  bool has_video = false;
  bool is_thumbnail = true;
  for (const auto& [sid, track] : tracks_) {
    if (track.source.member_id != member_id || track.info.type() != lk::VIDEO) continue;
    has_video = true;
    const auto entry = settings_.find(sid);
    const VideoSettings settings = entry != settings_.end() ? entry->second.video : VideoSettings{};
    if (!is_subscribed(sid) || settings.is_disabled || settings.quality == lk::OFF) continue;
    max_layer = std::max(max_layer.value_or(0), choose_layer(track.info, settings));
    is_thumbnail &= settings.height > 0 && settings.height <= kMaxThumbnailHeight;
  }
  if (!has_video) return {{.is_enabled = subscribes_by_default_}};
  return {
      .video_preference = {.is_enabled = max_layer.has_value(), .max_layer = max_layer.value_or(0)},
      .is_thumbnail = is_thumbnail};
}

std::set<webrtc::SourceId> LiveKitSubscriptions::list_disabled_sources() const {
  std::set<webrtc::SourceId> sources;
  for (const auto& [sid, settings] : settings_) {
    if (settings.video.is_disabled && tracks_.contains(sid)) sources.insert(tracks_.at(sid).source);
  }
  return sources;
}

}  // namespace listcast::gateway
