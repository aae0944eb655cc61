#include "gateway/livekit/publications.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "gateway/local_tracks.h"
#include "livekit/identifiers.h"

namespace listcast::gateway {
namespace {

// Leaves room for a suffix in a label.
constexpr size_t kMaxNameBytes = LocalTracks::kMaxLabelBytes - 4;
constexpr size_t kMaxCidBytes = 256;
// A client that has not offered a track by then has cancelled it.
constexpr Duration kOfferTimeout = 20s;
constexpr ptrdiff_t kMaxInactiveSectionCount = 8;

bool can_send(const webrtc::MediaSection& section, const lk::TrackInfo& track) {
  return section.can_send && !section.formats.empty() &&
         (section.media == "audio") == (track.type() == lk::AUDIO);
}

// Most SDKs add a section for each track, and reuse only a rejected one.
void reject_inactive_sections(std::vector<webrtc::MediaSection>& sections) {
  const auto is_inactive = [](const webrtc::MediaSection& section) {
    return !section.can_send && !section.can_receive && !section.formats.empty();
  };
  if (std::ranges::count_if(sections, is_inactive) <= kMaxInactiveSectionCount) return;
  // The first one carries the transport.
  for (webrtc::MediaSection& section : std::span(sections).subspan(1)) {
    if (is_inactive(section)) section.formats.clear();
  }
}

std::string choose_mime_type(const lk::AddTrackRequest& request) {
  if (request.type() == lk::AUDIO) return format_mime_type(TrackKind::kAudio, "opus");
  const bool asks_for_h264 = !request.simulcast_codecs().empty() &&
                             absl::EndsWithIgnoreCase(request.simulcast_codecs(0).codec(), "h264");
  return format_mime_type(TrackKind::kVideo, asks_for_h264 ? "h264" : "vp8");
}

}  // namespace

void apply_audio_options(const lk::TrackInfo& track, webrtc::MediaSection& section) {
  if (section.media != "audio") return;
  for (webrtc::PayloadFormat& format : section.formats) {
    if (track.disable_red()) format.red_payload_type.reset();
    if (track.disable_dtx()) absl::StrReplaceAll({{"usedtx=1", "usedtx=0"}}, &format.parameters);
    // RFC 7587, section 7.
    const std::string_view stereo = section.can_send ? ";stereo=1" : ";sprop-stereo=1";
    if (track.stereo() && !format.parameters.ends_with(stereo)) format.parameters += stereo;
  }
}

std::string format_mime_type(TrackKind kind, std::string_view codec) {
  return fmt::format("{}/{}", kind == TrackKind::kAudio ? "audio" : "video", codec);
}

SourceMask LiveKitPublications::Track::get_source_mask() const {
  return to_mask(
      classify_source(info.type() == lk::AUDIO ? TrackKind::kAudio : TrackKind::kVideo, label));
}

bool LiveKitPublications::Track::is_allowed_by(const Grants& grants) const {
  return grants.can_publish && (grants.publish_sources & get_source_mask()) != 0;
}

const LiveKitPublications::Track& LiveKitPublications::add_track(
    TimePoint now, uint32_t member_id, const lk::AddTrackRequest& request) {
  if (!lk::TrackType_IsValid(request.type()) || !request.sid().empty())
    throw SignalingError("invalid_message", "a track must be audio or video, with one codec");
  if (request.cid().size() > kMaxCidBytes || request.name().size() > kMaxTrackLabelBytes ||
      std::cmp_greater(request.layers_size(), webrtc::kMaxLayerCount)) {
    throw SignalingError(
        "too_many_tracks",
        fmt::format("a track may have a cid of {} bytes, a name of {} bytes and {} layers",
                    kMaxCidBytes, kMaxTrackLabelBytes, webrtc::kMaxLayerCount));
  }
  const auto count_layers = [&] {
    size_t count = std::max(request.layers_size(), 1);
    for (const Track& track : tracks_) count += std::max(track.info.layers_size(), 1);
    return count;
  };
  // No request says that a track has ended before its first offer.
  for (auto track = tracks_.begin();
       track != tracks_.end() && count_layers() > kMaxTracksPerMember;) {
    const bool is_skipped = track->mid.empty() && track->request_time < offer_time_;
    track = is_skipped ? tracks_.erase(track) : std::next(track);
  }
  if (const size_t layer_count = count_layers(); layer_count > kMaxTracksPerMember) {
    throw SignalingError("too_many_tracks",
                         fmt::format("the tracks would have {} layers; the limit is {}",
                                     layer_count, kMaxTracksPerMember));
  }
  Track& track = tracks_.emplace_back(Track{request.cid(), choose_label(request), {}, "", now});
  lk::TrackInfo& info = track.info;
  info.set_sid(livekit::format_track_sid(member_id, track.label, request.type() == lk::VIDEO));
  info.set_type(request.type());
  info.set_name(request.name());
  info.set_muted(request.muted());
  info.set_width(request.width());
  info.set_height(request.height());
  info.set_simulcast(request.layers_size() > 1);
  info.set_source(request.source());
  info.set_encryption(request.encryption());
  info.set_disable_red(request.disable_red() || request.encryption() != lk::Encryption::NONE);
  const auto has_feature = [&](lk::AudioTrackFeature feature) {
    return std::ranges::count(request.audio_features(), feature) > 0;
  };
  info.set_stereo(request.stereo() || has_feature(lk::TF_STEREO));
  info.set_disable_dtx(request.disable_dtx() || has_feature(lk::TF_NO_DTX));
  info.set_mime_type(choose_mime_type(request));
  *info.mutable_layers() = request.layers();
  lk::SimulcastCodecInfo& codec = *info.add_codecs();
  codec.set_mime_type(info.mime_type());
  codec.set_cid(track.cid);
  info.DiscardUnknownFields();
  return track;
}

std::string LiveKitPublications::choose_label(const lk::AddTrackRequest& request) const {
  std::string stem(livekit::get_source_label(request.source()));
  if (stem.empty()) {
    const bool is_usable = !request.name().empty() && request.name().size() <= kMaxNameBytes &&
                           livekit::get_label_source(request.name()) == lk::UNKNOWN;
    stem = is_usable ? request.name() : "track";
  }
  std::string label = stem;
  for (size_t number = 2; std::ranges::count(tracks_, label, &Track::label) > 0; ++number)
    label = fmt::format("{}:{}", stem, number);
  return label;
}

void LiveKitPublications::restore_tracks(TimePoint now, const lk::SyncState& state) {
  for (const lk::TrackPublishedResponse& entry : state.publish_tracks()) {
    const std::optional<livekit::TrackKey> key = livekit::parse_track_sid(entry.track().sid());
    if (!key || tracks_.size() == kMaxTracksPerMember ||
        std::ranges::count(tracks_, key->label, &Track::label) > 0) {
      continue;
    }
    // A client that has replaced its device reports the new one's id, and its offers the first's.
    const auto& codecs = entry.track().codecs();
    tracks_.push_back(
        {codecs.empty() ? entry.cid() : codecs[0].cid(), key->label, entry.track(), "", now, true});
    tracks_.back().info.DiscardUnknownFields();
  }
}

void LiveKitPublications::set_muted(const std::string& sid, bool is_muted) {
  for (Track& track : tracks_) {
    if (track.info.sid() == sid) track.info.set_muted(is_muted);
  }
}

std::vector<std::string> LiveKitPublications::take_started_sids() {
  std::vector<std::string> sids;
  for (Track& track : tracks_) {
    if (!track.mid.empty() && !std::exchange(track.is_started, true))
      sids.push_back(track.info.sid());
  }
  return sids;
}

void LiveKitPublications::remove_track(const std::string& sid) {
  std::erase_if(tracks_, [&](const Track& track) { return track.info.sid() == sid; });
}

void LiveKitPublications::bind_sections(const std::vector<webrtc::MediaSection>& sections) {
  // Firefox names every track differently in its offer, and libwebrtc one that it has sent before.
  for (const bool needs_same_id : {true, false}) {
    for (const webrtc::MediaSection& section : sections) {
      if (std::ranges::count(tracks_, section.mid, &Track::mid) > 0) continue;
      const auto track = std::ranges::find_if(tracks_, [&](const Track& candidate) {
        return candidate.mid.empty() && can_send(section, candidate.info) &&
               (needs_same_id
                    ? candidate.cid == section.track_id
                    : section.track_id.starts_with('{') || retired_ids_.contains(candidate.cid));
      });
      if (track == tracks_.end()) continue;
      track->mid = section.mid;
      // The next gateway gets it from the SyncState.
      if (!track->info.codecs().empty())
        track->info.mutable_codecs(0)->set_cid(section.track_id.substr(0, kMaxCidBytes));
    }
  }
}

void LiveKitPublications::complete_offer(TimePoint now, OfferRequest& request) {
  std::vector<webrtc::MediaSection>& sections = request.offer.sections;
  const auto find_section = [&](const Track& track) {
    return std::ranges::find(sections, track.mid, &webrtc::MediaSection::mid);
  };
  retired_ids_.clear();
  for (const webrtc::MediaSection& section : sections) {
    if (!section.can_send) retired_ids_.insert(section.track_id);
  }
  std::erase_if(tracks_, [&](const Track& track) {
    if (track.mid.empty()) return now - track.request_time > kOfferTimeout;
    const auto section = find_section(track);
    if (section != sections.end() && can_send(*section, track.info)) return false;
    retired_ids_.insert(track.cid);
    return true;
  });
  bind_sections(sections);
  reject_inactive_sections(sections);
  offer_time_ = now;
  publications_.clear();
  for (const Track& track : tracks_) {
    if (track.mid.empty()) continue;
    webrtc::MediaSection& section = *find_section(track);
    apply_audio_options(track.info, section);
    // The answer names only the first format.
    std::stable_partition(
        section.formats.begin(), section.formats.end(), [&](const webrtc::PayloadFormat& format) {
          return format_mime_type(format.codec->kind, format.codec->name) == track.info.mime_type();
        });
    add_publication(track, section);
  }
  request.publications = publications_;
  unannounced_sections_.clear();
  for (webrtc::MediaSection& section : sections) {
    if (!section.can_send || section.formats.empty() || publications_.contains(section.mid) ||
        section.track_id.empty() || unannounced_sections_.size() == kMaxTracksPerMember) {
      continue;
    }
    // The track may turn out to be encrypted.
    section.formats.front().red_payload_type.reset();
    unannounced_sections_.push_back(section);
    request.unannounced_mids.insert(section.mid);
  }
}

void LiveKitPublications::add_publication(const Track& track, const webrtc::MediaSection& section) {
  const size_t index = publications_.size();
  publications_[track.mid] = {track.label, section.formats.front().codec, section.get_layer_count(),
                              index};
}

std::optional<Publications> LiveKitPublications::bind_late_tracks() {
  bind_sections(unannounced_sections_);
  std::erase_if(publications_, [&](const auto& entry) {
    return std::ranges::count(tracks_, entry.first, &Track::mid) == 0;
  });
  const auto bind_section = [&](const webrtc::MediaSection& section) {
    const auto track = std::ranges::find(tracks_, section.mid, &Track::mid);
    if (track == tracks_.end()) return false;
    add_publication(*track, section);
    // The next answer keeps the codec.
    const rtp::Codec& codec = *section.formats.front().codec;
    track->info.set_mime_type(format_mime_type(codec.kind, codec.name));
    return true;
  };
  if (std::erase_if(unannounced_sections_, bind_section) == 0) return std::nullopt;
  LocalTracks::check_publications(publications_);
  return publications_;
}

}  // namespace listcast::gateway
