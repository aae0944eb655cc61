#pragma once

#include "base/working_set.h"
#include "client/control/data_exchange.h"
#include "client/control/peer_data_exchange.h"
#include "client/control/removed_members.h"
#include "client/control/roster_gossip.h"
#include "client/paths/direct_sessions.h"
#include "client/paths/router.h"
#include "membership/directory_client.h"

namespace listcast::client {

// Exchanges state and rosters with the other members, in-band.
class ControlPlane {
 public:
  ControlPlane(PeerTable& peers, AttachmentSet& attachments, AttachedMember& member,
               DirectSessions& direct_sessions, const Router& router,
               membership::DirectoryClient& directory, ClientStatistics& statistics)
      : peers_(peers),
        attachments_(attachments),
        member_(member),
        direct_sessions_(direct_sessions),
        router_(router),
        directory_(directory),
        statistics_(statistics) {}

  // For a resumed member: `version` is the start of its epoch.
  void set_first_version(uint64_t version) {
    first_version_ = version;
    peer_data_.set_first_version(version);
    data_.set_epoch(version >> kEpochShift);
  }
  // Returns whether the message has changed what is known about a peer.
  bool handle_message(TimePoint now, MemberId sender, ByteView bytes);
  // `shared_state` holds the fields that are the same for every peer.
  void publish_state(TimePoint now, proto::PeerState shared_state);
  void resend_state(TimePoint now, std::optional<MemberId> member = {});
  PeerDataExchange& get_peer_data() { return peer_data_; }
  DataExchange& get_data_exchange() { return data_; }
  // `bytes` is a PeerState that this member knew before it resumed.
  void restore_peer(TimePoint now, MemberId member, const std::string& bytes);

  // Sends one unacknowledged notice to each peer that may need it.
  void announce_leave(TimePoint now) const;
  // Call it for each new roster, before any departure.
  void handle_roster() { removed_members_.handle_roster(directory_.get_roster()); }
  // Reports the end of the peer's tracks, and tells the peer of its removal.
  // Call it when `peer.restrictions` has a new roster entry.
  void apply_restrictions(Peer& peer);
  void handle_departure(TimePoint now, Peer& peer);
  // A direct session with `member`, which may have been removed, is newly established.
  void handle_direct_session(TimePoint now, MemberId member);
  // A record has arrived from a sender that is not in the roster.
  void handle_stray_record(TimePoint now, MemberId sender, bool is_media);

  void handle_timeout(TimePoint now, Duration local_delay);
  TimePoint get_next_deadline() const {
    return std::min({next_deadline_, removed_members_.get_next_deadline(),
                     peer_data_.get_next_deadline(), data_.get_next_deadline(),
                     roster_gossip_.get_next_deadline()});
  }
  // What get_next_deadline and the polls for data read.
  void add_to_working_set(WorkingSet& set) const {
    set.add_members(roster_gossip_, first_version_);
    set.add_object(next_deadline_);
  }

  // Returns and forgets the changes of remote tracks, oldest first.
  std::vector<std::pair<TrackEvent, TrackInfo>> take_track_events() {
    return std::exchange(track_events_, {});
  }

 private:
  void apply_state(TimePoint now, Peer& peer, proto::PeerState state);
  void answer_unlisted_member(TimePoint now, const membership::Member& member);
  void set_remote_state(Peer& peer, proto::PeerState state);
  void compare_tracks(const Peer& peer, const proto::PeerState& state);

  PeerTable& peers_;
  AttachmentSet& attachments_;
  AttachedMember& member_;
  DirectSessions& direct_sessions_;
  const Router& router_;
  membership::DirectoryClient& directory_;
  ClientStatistics& statistics_;
  RosterGossip roster_gossip_{peers_, attachments_, router_, directory_};
  std::optional<uint32_t> published_primary_;
  RemovedMembers removed_members_;
  PeerDataExchange peer_data_{peers_, router_};
  DataExchange data_{peers_, attachments_, router_, directory_};
  uint64_t first_version_ = 0;
  // The PeerState for members that the roster lacks. Empty unless this member has resumed.
  std::string introduction_state_;
  TokenBucket introduction_limit_{kMaxCallSize, kMaxCallSize};
  std::vector<std::pair<TrackEvent, TrackInfo>> track_events_;
  TimePoint next_deadline_ = kNever;
};

// Sets the locator fields of `state`.
void encode_locators(const membership::Locators& locators, proto::PeerState& state);
// Adopts `update` if it is newer. An update without an address keeps the known one.
void merge_locators(const membership::Locators& update, membership::Locators& locators);

}  // namespace listcast::client
