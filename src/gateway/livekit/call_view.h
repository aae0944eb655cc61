#pragma once

#include "gateway/livekit/subscriptions.h"
#include "gateway/signaling_events.h"
#include "membership/roster.h"

namespace listcast::gateway {

// Describes a call in LiveKit's terms, and remembers what one client has been told.
class LiveKitCallView {
 public:
  // What the client has been told. The record of its next gateway can be older.
  struct Knowledge {
    uint64_t roster_version = 0;
    // By member id.
    std::map<uint32_t, uint32_t> track_hashes;
    std::map<uint32_t, std::string> identities;

    bool operator==(const Knowledge&) const = default;
  };

  // See livekit::format_participant_sid. It precedes all other calls.
  void set_call_id(uint64_t call_id) { call_id_ = call_id; }
  void set_participants(const ParticipantsEvent& event);
  // The client knows the call from an earlier gateway, and keeps tracks that lack their details.
  void mark_resumed(Knowledge knowledge);
  // Until this call, a member is not reported while its tracks are only those of the record, and
  // differ from what the client knows. Returns whether that was so.
  bool stop_awaiting_tracks() { return std::exchange(awaits_tracks_, false); }

  // Returns the participants that have changed or left, which can include the client's own.
  lk::ParticipantUpdate take_changes(const membership::Roster& roster, uint32_t member_id,
                                     const lk::ParticipantInfo& own_details);
  // Those of the participants that take_changes has returned, by sid.
  const std::map<std::string, LiveKitSubscriptions::Track>& get_tracks() const { return tracks_; }
  const Knowledge& get_knowledge() const { return knowledge_; }
  // Returns whether that has changed since the previous call.
  bool take_knowledge_change() { return std::exchange(has_knowledge_change_, false); }
  // Of any other roster, only the changes of tracks are reported.
  bool is_current(const membership::Roster& roster) const {
    return roster.version >= knowledge_.roster_version;
  }
  const std::vector<ParticipantDescription>& list_participants() const { return participants_; }
  // Of the visible participants that take_changes has returned.
  uint32_t count_publishers() const;
  lk::SpeakersChanged take_speaker_changes(const SpeakersEvent& event);

 private:
  void add_known_member(uint32_t member_id, const std::string& identity);
  void add_tracks(const ParticipantDescription& participant, lk::ParticipantInfo& info);

  uint64_t call_id_ = 0;
  std::vector<ParticipantDescription> participants_;
  bool is_resumed_ = false;
  bool awaits_tracks_ = false;
  // By member id. A member that the client may know from an earlier gateway has only its names.
  std::map<uint32_t, lk::ParticipantInfo> reported_participants_;
  std::map<std::string, LiveKitSubscriptions::Track> tracks_;
  Knowledge knowledge_;
  bool has_knowledge_change_ = false;
  std::vector<uint32_t> speaker_ids_;
};

// Returns what other gateways need to describe a member that has these tracks.
std::string encode_details(lk::ParticipantInfo details);
lk::ConnectionQualityUpdate describe_quality(uint64_t call_id, const QualityEvent& event);

}  // namespace listcast::gateway
