#pragma once

#include "client/common/peer.h"
#include "client/paths/attachment_set.h"

namespace listcast::client {

// What one hop adds to a packet: IP, UDP, link, record and end-to-end headers, without the list.
inline constexpr size_t kPacketOverhead = 64;
inline constexpr size_t kListEntrySize = sizeof(wire::Receiver);

struct OutgoingPacket {
  wire::MediaClass media_class = wire::MediaClass::kAudio;
  bool is_probe = false;
  TrackId track{};
  PeerMask receivers = 0;
  link::Payload payload;
};

// Decides how each peer is reached, and turns a packet into one record per next hop: one with the
// Xcast list for the primary relay, one for a forwarding member, and one per direct receiver.
class Router {
 public:
  Router(const PeerTable& peers, const AttachmentSet& attachments)
      : peers_(peers), attachments_(attachments) {}

  // Sets Peer::route of every peer, and returns the peers whose route changed.
  PeerMask update_routes(TimePoint now);
  // This member's video for `receivers` goes through `forwarder`, which may be null.
  void set_forwarder(const Peer* forwarder, PeerMask receivers);
  TransportMode get_mode() const { return mode_; }
  // False until the first relay has answered or all have failed.
  bool is_ready() const { return mode_ != TransportMode::kConnecting; }

  // Returns the bytes that sending `packet` puts on the uplink, approximately.
  size_t estimate_wire_size(const OutgoingPacket& packet) const;
  void send_packet(TimePoint now, const OutgoingPacket& packet) const;
  // Uses the direct session if there is one, and the overlay.
  void send_control(TimePoint now, const membership::Member& receiver,
                    link::Session* direct_session, ByteView message,
                    bool is_for_all_locators) const;

 private:
  struct Branches {
    PeerMask relayed = 0;
    PeerMask forwarded = 0;
    PeerMask direct = 0;
  };

  wire::Receiver make_list_entry(TimePoint now, const membership::Member& member) const;
  RelayId select_secondary_relay() const;
  link::Session* find_secondary_session() const {
    return secondary_relay_ != kNoRelay ? attachments_.find_standby_session(secondary_relay_)
                                        : nullptr;
  }
  Branches split_receivers(const OutgoingPacket& packet) const;

  const PeerTable& peers_;
  const AttachmentSet& attachments_;
  TransportMode mode_ = TransportMode::kConnecting;
  PeerMask relayed_peers_ = 0;
  PeerMask direct_peers_ = 0;
  // Get audio both ways while the last relay is in doubt.
  PeerMask duplicated_peers_ = 0;
  PeerMask forwarded_peers_ = 0;
  size_t forwarder_slot_ = 0;
  // Gets a copy of everything that the primary gets, unless it is kNoRelay.
  RelayId secondary_relay_ = kNoRelay;
  // A copy of the peers' list entries, so that building a list does not visit every Peer.
  std::array<wire::Receiver, kMaxPeerCount> list_entries_;
};

}  // namespace listcast::client
