#pragma once

#include "client/control/roster_chunks.h"
#include "client/paths/router.h"
#include "client/send/media_sender.h"
#include "membership/directory_client.h"

namespace listcast::client {

// Exchanges state and rosters with the other members, in-band.
class ControlPlane {
 public:
  ControlPlane(PeerTable& peers, const Router& router, MediaSender& sender,
               membership::DirectoryClient& directory, ClientStatistics& statistics)
      : peers_(peers),
        router_(router),
        sender_(sender),
        directory_(directory),
        statistics_(statistics) {}

  // Returns whether the message has changed what is known about a peer.
  bool handle_message(TimePoint now, MemberId sender, ByteView bytes);
  // `shared_state` holds the fields that are the same for every peer.
  void publish_state(TimePoint now, proto::PeerState shared_state, bool call_has_tracks);
  void resend_state(TimePoint now);

  // Reports the end of the peer's tracks, and remembers where it was attached.
  void handle_departure(const Peer& peer);
  // Sends the roster to a removed member that still sends media, so that it stops.
  void notify_departed_member(TimePoint now, MemberId member);

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return next_deadline_; }

  // Returns and forgets the changes of remote tracks, oldest first.
  std::vector<std::pair<TrackEvent, TrackInfo>> take_track_events() {
    return std::exchange(track_events_, {});
  }

 private:
  struct DepartedMember {
    membership::Member member;
    std::optional<TimePoint> notification_time;
  };

  void apply_state(TimePoint now, Peer& peer, proto::PeerState state);
  void compare_tracks(const Peer& peer, const proto::PeerState& state);
  void send_roster(TimePoint now, const membership::Member& receiver,
                   link::Session* direct_session) const;

  PeerTable& peers_;
  const Router& router_;
  MediaSender& sender_;
  membership::DirectoryClient& directory_;
  ClientStatistics& statistics_;
  RosterAssembler roster_assembler_;
  std::vector<uint32_t> published_relays_;
  std::vector<DepartedMember> departed_members_;
  std::vector<std::pair<TrackEvent, TrackInfo>> track_events_;
  TimePoint next_deadline_ = kNever;
};

// Sets the locator fields of `state`.
void encode_locators(const membership::Locators& locators, proto::PeerState& state);
// Adopts `update` if it is newer. An update without an address keeps the known one.
void merge_locators(const membership::Locators& update, membership::Locators& locators);

}  // namespace listcast::client
