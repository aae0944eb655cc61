// What a client knows about the other members of its call.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <functional>
#include <memory>

#include "client/common/control_channel.h"
#include "client/common/local_member.h"
#include "client/common/overlay_check.h"
#include "client/common/timing_profile.h"
#include "client/common/track_restrictions.h"
#include "link/session.h"
#include "listcast/types.h"
#include "membership/roster.h"
#include "wire/records.h"

namespace listcast::client {

inline constexpr size_t kMaxPeerCount = wire::kMaxReceiverCount;
// Bit i stands for the peer in slot i.
using PeerMask = uint16_t;
// Bit i stands for track id i.
using TrackMask = uint16_t;
static_assert(kMaxPeerCount <= 16 && kMaxTracksPerMember <= 16);

constexpr uint16_t to_bit(size_t index) {
  return 1 << index;
}

// How media reaches a peer.
enum class Route : uint8_t { kNone, kRelay, kDirect, kLocal };

struct Peer {
  Peer(size_t slot_index, const membership::Member& roster_member)
      : slot(slot_index), member(roster_member) {}

  // Returns the established direct session that both ends prefer, or null. One that is down comes
  // last, because its close may have been lost.
  link::Session* find_direct_session() const {
    link::Session* down_session = nullptr;
    for (link::Session* session : direct_sessions) {
      if (session == nullptr || !session->is_established()) continue;
      if (session->is_responsive()) return session;
      if (down_session == nullptr) down_session = session;
    }
    return down_session;
  }

  // Whether its direct session has been down for longer than a stall lasts.
  bool has_direct_path_failed(TimePoint now) const {
    const link::Session* session = find_direct_session();
    return session != nullptr && !session->is_responsive() &&
           now > session->get_last_receive_time() + kTiming.convergence_time;
  }

  const size_t slot;
  // As in the roster, except that the locators are the newest from any source.
  membership::Member member;
  // Whether the grants and its filter let it receive this client's media, and whether it is also
  // known to have a path.
  bool is_permitted = false;
  bool is_subscribed = false;
  // When this client's roster first listed it.
  TimePoint introduction_time;
  // Whether this client's source filter admits its media.
  bool is_accepted = false;
  // See proto::PeerState.overrides_filter. It stays set, because the peer's roster may be older.
  bool overrides_filter = false;
  TrackRestrictions restrictions;
  // Per track, the first sequence number that the application has not heard of.
  std::array<uint64_t, kMaxTracksPerMember> unreported_sequences{};
  // Per track, see proto::Track.first_sequence.
  std::array<uint64_t, kMaxTracksPerMember> first_sequences{};
  Route route = Route::kNone;
  // Its core, if that shares this client's transport and has the newest epoch that is known here.
  LocalMember* local_member = nullptr;
  // Its primary relay and this client's, at the last update.
  RelayId remote_relay = kNoRelay;
  RelayId local_relay = kNoRelay;
  TimePoint last_receive_time = TimePoint::min();
  // See proto::ControlMessage.has_left.
  bool has_left = false;

  ControlChannel channel;
  OverlayCheck overlay_check;
  // What the peer last told this client.
  proto::PeerState remote_state;
  // What this client tells the peer; see proto::PeerState.
  TrackMask withheld_tracks = 0;
  TrackMask declined_tracks = 0;
  TrackMask unneeded_tracks = 0;
  google::protobuf::RepeatedPtrField<proto::TrackPause> pauses;
  google::protobuf::RepeatedPtrField<proto::ObservedAddress> observed_addresses;
  proto::ResumptionPoint resumption_point;
  // Whether the application's source filter and preferences admit the peer's video.
  bool is_video_expected = false;
  // When all of the peer's video was last declined or withheld.
  TimePoint video_start_time = TimePoint::min();
  uint32_t video_limit_kbps = 0;
  // When the peer was last known to keep that limit.
  TimePoint limit_compliance_time = TimePoint::min();
  uint32_t forwarding_offer_kbps = 0;
  // The state version that first named the current forwarder.
  uint64_t forwarder_state_version = 0;
  // Per local track id, the first state version without that id's previous track.
  std::array<uint64_t, kMaxTracksPerMember> release_state_versions{};

  // The session that the lower member id initiated, then the one that the higher initiated.
  std::array<link::Session*, 2> direct_sessions{};
};

// Holds each peer in a slot that does not change while it is a member.
class PeerTable {
 public:
  // Returns the peers in slot order. The result stays valid while other peers are removed.
  absl::InlinedVector<std::reference_wrapper<Peer>, kMaxPeerCount> list_peers() const {
    absl::InlinedVector<std::reference_wrapper<Peer>, kMaxPeerCount> peers;
    for (const auto& peer : slots_) {
      if (peer) peers.emplace_back(*peer);
    }
    return peers;
  }

  Peer* find_peer(MemberId id) const {
    for (size_t slot = 0; slot < kMaxPeerCount; ++slot) {
      if (ids_[slot] == id && slots_[slot]) return slots_[slot].get();
    }
    return nullptr;
  }

  PeerMask find_slots(const wire::ReceiverList& receivers) const {
    PeerMask slots = 0;
    for (const wire::Receiver& receiver : receivers) {
      if (const Peer* peer = find_peer(receiver.member)) slots |= to_bit(peer->slot);
    }
    return slots;
  }

  Peer& get_peer(size_t slot) const { return *slots_[slot]; }

  // Returns null if every slot is in use.
  Peer* add_peer(const membership::Member& member) {
    for (size_t slot = 0; slot < kMaxPeerCount; ++slot) {
      if (slots_[slot]) continue;
      ids_[slot] = member.id;
      slots_[slot] = std::make_unique<Peer>(slot, member);
      return slots_[slot].get();
    }
    return nullptr;
  }

  void remove_peer(size_t slot) { slots_[slot].reset(); }

 private:
  // A copy of the member ids, so that the lookup for a packet reads one cache line.
  std::array<MemberId, kMaxPeerCount> ids_{};
  std::array<std::unique_ptr<Peer>, kMaxPeerCount> slots_;
};

// Calls `handle_slot` with the index of each set bit of `mask`.
template <typename Handler>
void for_each_slot(PeerMask mask, Handler&& handle_slot) {
  for (; mask != 0; mask &= mask - 1) handle_slot(static_cast<size_t>(std::countr_zero(mask)));
}

}  // namespace listcast::client
