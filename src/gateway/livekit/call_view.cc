#include "gateway/livekit/call_view.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <boost/crc.hpp>

#include "auth/profile.h"
#include "livekit/descriptions.h"
#include "livekit/identifiers.h"

namespace listcast::gateway {
namespace {

// Listcast's browser client halves a camera of this size for each lower layer.
constexpr uint32_t kDefaultWidth = 1280;
constexpr uint32_t kDefaultHeight = 720;
// Clients sort the speakers by their levels, of which only the order is known.
constexpr float kLoudestLevel = 0.5;

// With sorted maps.
std::string serialize_canonically(const lk::ParticipantInfo& info) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream output(&stream);
    output.SetSerializationDeterministic(true);
    info.SerializeToCodedStream(&output);
  }
  return bytes;
}

uint32_t hash_tracks(const lk::ParticipantInfo& info) {
  boost::crc_32_type checksum;
  for (const lk::TrackInfo& track : info.tracks()) {
    checksum.process_bytes(track.sid().data(), track.sid().size());
    checksum.process_byte(track.muted());
  }
  return checksum.checksum();
}

lk::TrackInfo describe_track(const SourceDescription& source) {
  lk::TrackInfo track;
  if (auth::is_valid_utf8(source.label)) track.set_name(source.label);
  track.set_source(livekit::get_label_source(source.label));
  // No track says whether it is.
  track.set_stereo(source.kind == TrackKind::kAudio && track.source() != lk::MICROPHONE);
  if (source.kind == TrackKind::kAudio) return track;
  track.set_width(kDefaultWidth);
  track.set_height(kDefaultHeight);
  for (size_t index = 0; index < std::min(source.layer_count, webrtc::kMaxLayerCount); ++index) {
    lk::VideoLayer& layer = *track.add_layers();
    const size_t shift = std::min(source.layer_count, webrtc::kMaxLayerCount) - 1 - index;
    layer.set_quality(source.layer_count > 1 ? static_cast<lk::VideoQuality>(index) : lk::HIGH);
    layer.set_width(kDefaultWidth >> shift);
    layer.set_height(kDefaultHeight >> shift);
  }
  return track;
}

}  // namespace

void LiveKitCallView::set_participants(const ParticipantsEvent& event) {
  participants_ = event.participants;
  if (!is_resumed_) return;
  for (const ParticipantDescription& participant : participants_)
    add_known_member(participant.member_id, participant.identity);
}

void LiveKitCallView::mark_resumed(Knowledge knowledge) {
  is_resumed_ = awaits_tracks_ = true;
  knowledge_ = std::move(knowledge);
  for (const auto& [id, hash] : knowledge_.track_hashes)
    add_known_member(id, knowledge_.identities[id]);
}

void LiveKitCallView::add_known_member(uint32_t member_id, const std::string& identity) {
  lk::ParticipantInfo& info = reported_participants_[member_id];
  info.set_sid(livekit::format_participant_sid(call_id_, member_id));
  info.set_identity(identity);
}

lk::ParticipantUpdate LiveKitCallView::take_changes(const membership::Roster& roster,
                                                    uint32_t member_id,
                                                    const lk::ParticipantInfo& own_details) {
  std::map<uint32_t, lk::ParticipantInfo> current;
  if (const membership::Member* member = roster.find_member(MemberId{member_id})) {
    current[member_id] = livekit::describe_participant(call_id_, *member);
    current[member_id].MergeFrom(own_details);
  }
  tracks_.clear();
  std::set<uint32_t> withheld_ids;
  if (!is_current(roster)) withheld_ids.insert(member_id);
  Knowledge knowledge = is_current(roster) ? Knowledge{roster.version} : knowledge_;
  for (const ParticipantDescription& participant : participants_) {
    const membership::Member* member = roster.find_member(MemberId{participant.member_id});
    if (member == nullptr) continue;
    const uint32_t id = participant.member_id;
    add_tracks(participant, current[id] = livekit::describe_participant(call_id_, *member));
    const uint32_t hash = hash_tracks(current[id]);
    const auto known = knowledge_.track_hashes.find(id);
    const bool has_changed = known != knowledge_.track_hashes.end() && known->second != hash;
    // The Rust SDK takes a member that is missing after a resumption for one that has left.
    if (has_changed && awaits_tracks_ && participant.has_outdated_tracks) {
      withheld_ids.insert(id);
      knowledge.track_hashes[id] = known->second;
    } else if (has_changed || is_current(roster)) {
      knowledge.track_hashes[id] = hash;
    } else {
      withheld_ids.insert(id);
    }
    if (knowledge.track_hashes.contains(id)) knowledge.identities[id] = participant.identity;
  }
  // An older roster does not show whether these have left.
  for (const auto& [id, hash] : knowledge.track_hashes) {
    if (current.try_emplace(id).second) withheld_ids.insert(id);
  }
  has_knowledge_change_ |= std::exchange(knowledge_, knowledge) != knowledge;
  // A client knows a participant by its identity, so a departure precedes its successor.
  lk::ParticipantUpdate update;
  for (const auto& [id, reported] : reported_participants_) {
    if (current.contains(id) || id == member_id) continue;
    lk::ParticipantInfo& info = *update.add_participants();
    info.set_sid(reported.sid());
    info.set_identity(reported.identity());
    info.set_state(lk::ParticipantInfo::DISCONNECTED);
  }
  for (auto& [id, info] : current) {
    info.set_is_publisher(!info.tracks().empty());
    if (withheld_ids.contains(id)) {
      info = reported_participants_[id];
    } else if (serialize_canonically(info) != serialize_canonically(reported_participants_[id])) {
      *update.add_participants() = info;
    }
  }
  reported_participants_ = std::move(current);
  return update;
}

void LiveKitCallView::add_tracks(const ParticipantDescription& participant,
                                 lk::ParticipantInfo& info) {
  // A client reads a track's name and encryption once.
  if (!participant.details && !is_resumed_) return;
  lk::ParticipantInfo details;
  if (!details.ParseFromString(participant.details.value_or(""))) details.Clear();
  for (lk::TrackInfo& track : *details.mutable_tracks()) track.DiscardUnknownFields();
  info.set_client_protocol(details.client_protocol());
  for (const SourceDescription& source : participant.tracks) {
    const std::string sid = livekit::format_track_sid(participant.member_id, source.label,
                                                      source.kind == TrackKind::kVideo);
    const auto described = std::ranges::find_if(details.tracks(), [&](const lk::TrackInfo& entry) {
      const std::optional<livekit::TrackKey> key = livekit::parse_track_sid(entry.sid());
      return key && key->label == source.label;
    });
    lk::TrackInfo track = described != details.tracks().end() ? *described : describe_track(source);
    track.set_sid(sid);
    track.set_type(source.kind == TrackKind::kAudio ? lk::AUDIO : lk::VIDEO);
    track.set_muted(source.is_muted);
    track.set_simulcast(source.layer_count > 1);
    track.set_mime_type(format_mime_type(source.kind, source.codec));
    // Of an SDK's tracks with one label, only the first has an identifier.
    const LiveKitSubscriptions::Track entry{
        {participant.member_id, source.track_id}, track, info.sid()};
    if (tracks_.try_emplace(sid, entry).second) *info.add_tracks() = std::move(track);
  }
}

uint32_t LiveKitCallView::count_publishers() const {
  return std::ranges::count_if(reported_participants_, [](const auto& entry) {
    return entry.second.is_publisher() && !entry.second.permission().hidden();
  });
}

lk::SpeakersChanged LiveKitCallView::take_speaker_changes(const SpeakersEvent& event) {
  lk::SpeakersChanged changes;
  for (const uint32_t id : std::exchange(speaker_ids_, event.member_ids)) {
    if (std::ranges::count(speaker_ids_, id) == 0)
      changes.add_speakers()->set_sid(livekit::format_participant_sid(call_id_, id));
  }
  for (size_t index = 0; index < speaker_ids_.size(); ++index) {
    lk::SpeakerInfo& speaker = *changes.add_speakers();
    speaker.set_sid(livekit::format_participant_sid(call_id_, speaker_ids_[index]));
    speaker.set_level(kLoudestLevel / static_cast<float>(index + 1));
    speaker.set_active(true);
  }
  return changes;
}

std::string encode_details(lk::ParticipantInfo details) {
  // The receiving gateway knows these.
  for (lk::TrackInfo& track : *details.mutable_tracks()) {
    track.clear_codecs();
    track.clear_mime_type();
    track.clear_muted();
  }
  while (details.ByteSizeLong() > kMaxDetailsBytes) details.mutable_tracks()->RemoveLast();
  return details.SerializeAsString();
}

lk::ConnectionQualityUpdate describe_quality(uint64_t call_id, const QualityEvent& event) {
  constexpr std::array kQualities{lk::EXCELLENT, lk::GOOD, lk::POOR, lk::LOST};
  lk::ConnectionQualityUpdate update;
  for (const MemberQuality& member : event.members) {
    if (member.quality == Quality::kUnknown) continue;
    // A client that is lost itself reconnects, which finds nobody if it is alone.
    const bool is_alone_and_lost = member.quality == Quality::kLost && event.members.size() == 1;
    lk::ConnectionQualityInfo& info = *update.add_updates();
    info.set_participant_sid(livekit::format_participant_sid(call_id, member.member_id));
    info.set_quality(is_alone_and_lost ? lk::POOR : kQualities.at(to_integer(member.quality)));
  }
  return update;
}

}  // namespace listcast::gateway
