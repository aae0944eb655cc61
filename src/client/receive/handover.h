// A member's move between two hosts that both run (journal/lossless-gateway-moves.md).
#pragma once

#include <functional>
#include <map>

#include "client/paths/router.h"

namespace listcast::client {

// The media records between the two hosts have this track.
inline constexpr TrackId kHandoverTrack{126};

// One end of the path, through the relays, between a member's new host and its predecessor, which
// stays attached under the member's alias.
//
// The new host passes on what precedes its start of each remote track. The first packets of every
// track, remote or local, then wait for a barrier: a request that the predecessor echoes, by when
// it has sent the track's earlier packets.
class Handover {
 public:
  using Action = std::function<void(TimePoint now)>;

  Handover(const Router& router, const AttachedMember& member, const AttachmentSet& attachments)
      : router_(router), member_(member), attachments_(attachments) {}

  // Makes this the new host for kHandoverDuration. The predecessor is attached to `relays`.
  void start(TimePoint now, std::array<RelayId, 2> relays);
  bool is_active() const { return end_time_ != kNever; }
  // The next two require is_active.
  void pass_record(TimePoint now, MemberId sender, wire::MediaRecord record);
  // Returns false if the packet of `header` may pass now. Otherwise handle_timeout runs `action`
  // after the track's barrier, unless the predecessor has delivered the packet.
  bool try_defer(TimePoint now, MemberId sender, const wire::MediaHeader& header, Action action);

  // Returns true, once per track, if the keyframe at the track's barrier will be discarded unless
  // an echo arrives within `round_trip_time`.
  bool take_keyframe_need(TimePoint now, MemberId sender, TrackId track, Duration round_trip_time);

  bool is_predecessor() const { return member_.has_alias; }
  // Requires is_predecessor. Returns false for a packet that the new host delivers: a second copy
  // can arrive through a relay to which that is not attached yet.
  bool admit_record(MemberId sender, const wire::MediaHeader& header);

  // Takes a record of the other host, and returns the one that it passes on, if any.
  std::optional<wire::MediaRecord> handle_record(TimePoint now, const wire::MediaRecord& record);
  // Call it when a relay session is established.
  void send_waiting_messages(TimePoint now);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return next_deadline_; }

 private:
  enum class MessageType : uint8_t { kRecord, kBarrier, kEcho };
  using TrackKey = std::pair<MemberId, TrackId>;

  struct Barrier {
    // kNever once it has passed.
    TimePoint release_time;
    // Of the next request. A relay that drains can lose one, or its echo.
    TimePoint request_time;
    // Of the track's first packet.
    wire::MediaClass media_class{};
    uint64_t start_sequence = 0;
    // Until an echo has arrived, or another keyframe has been requested.
    bool may_need_keyframe = true;
    std::vector<Action> actions;
    uint64_t first_sequence = 0;
  };

  // The sequence numbers of a track at the predecessor.
  struct Tail {
    uint64_t next_sequence = 0;
    uint64_t end_sequence = UINT64_MAX;
  };

  // A barrier or its echo.
  struct Cut {
    TrackKey track;
    wire::MediaClass media_class{};
    // The first one that belongs to the new host.
    uint64_t sequence = 0;
  };

  struct PendingEcho {
    TimePoint send_time;
    Cut cut;
    // The new host is attached to it.
    RelayId relay = kNoRelay;
  };

  struct Message {
    wire::MediaClass media_class{};
    wire::Receiver receiver;
    Payload payload;
  };

  void request_echo(TimePoint now, const TrackKey& track, Barrier& barrier);
  void send_cut(TimePoint now, MessageType type, const Cut& cut, const wire::Receiver& receiver);
  void send_message(TimePoint now, Message message);
  // Returns kNoRelay while no session is established. A new host's primary may never answer.
  RelayId find_ingress() const;

  const Router& router_;
  const AttachedMember& member_;
  const AttachmentSet& attachments_;
  TimePoint end_time_ = kNever;
  TimePoint next_deadline_ = kNever;
  wire::Receiver predecessor_;
  uint64_t next_sequence_ = 0;
  std::map<TrackKey, Barrier> barriers_;
  std::map<TrackKey, Tail> tails_;
  std::vector<Message> waiting_messages_;
  std::vector<PendingEcho> pending_echoes_;
};

}  // namespace listcast::client
