#pragma once

#include "client/common/forwarding_signature.h"
#include "client/common/outgoing_packet.h"
#include "client/paths/attachment_set.h"

namespace listcast::client {

// What one hop adds to a packet: IP, UDP, link, record and end-to-end headers, without the list.
inline constexpr size_t kPacketOverhead = 64;
inline constexpr size_t kListEntrySize = sizeof(wire::Receiver);

// Decides how each peer is reached, and turns a packet into one record per next hop: one with the
// Xcast list for each relay in use, one for a forwarding member, and one per direct receiver. A
// local member gets the packet itself.
class Router {
 public:
  Router(const PeerTable& peers, const AttachmentSet& attachments, const AttachedMember& member,
         const ForwardingSigner& signer)
      : peers_(peers), attachments_(attachments), member_(member), signer_(signer) {}

  // Sets Peer::route of every peer, and returns the peers whose route changed.
  PeerMask update_routes(TimePoint now);
  // Follows Peer::local_member, and has to be called after each change of one.
  void update_local_peers();
  PeerMask get_local_peers() const { return local_peers_; }
  // False without peers.
  bool has_only_local_peers() const { return has_only_local_peers_; }
  // This member's video for `receivers` goes through `forwarder`, which may be null.
  void set_forwarder(const Peer* forwarder, PeerMask receivers);
  TransportMode get_mode() const { return mode_; }
  PeerMask get_direct_peers() const { return direct_peers_; }
  // False until the first relay has answered or all have failed.
  bool is_ready() const { return mode_ != TransportMode::kConnecting; }

  // Returns the bytes that sending `packet` puts on the uplink, approximately.
  size_t estimate_wire_size(const OutgoingPacket& packet) const;
  std::optional<telemetry::ClientFailover> find_recent_failover(TimePoint now) const {
    return attachments_.find_recent_failover(now);
  }
  void send_packet(TimePoint now, const OutgoingPacket& packet) const;
  // Sends `packet` through `relay` to `receiver`, which need not be a peer.
  void send_to_relay(TimePoint now, RelayId relay, const OutgoingPacket& packet,
                     const wire::Receiver& receiver) const;
  // Uses the direct session if there is one, and the overlay.
  void send_control(TimePoint now, const membership::Member& receiver,
                    link::Session* direct_session, ByteView message,
                    bool is_for_all_locators) const;
  // Sends a control message with application data. Unlike others it takes one path, and keeps the
  // relay's session active, so that a failure is noticed as soon as with media.
  void send_data_frame(TimePoint now, const Peer& peer, ByteView message) const;

 private:
  struct Branches {
    PeerMask relayed = 0;
    PeerMask forwarded = 0;
    PeerMask direct = 0;
  };

  // A relay that this client sends to.
  struct Ingress {
    RelayId relay = kNoRelay;
    // A copy of the peers' list entries, so that building a list does not visit every Peer.
    std::array<wire::Receiver, kMaxPeerCount> list_entries;
  };

  wire::Receiver make_list_entry(TimePoint now, const membership::Member& member) const;
  wire::Receiver make_duplicate_entry(TimePoint now, const membership::Member& member) const;
  bool is_suspected(TimePoint now, RelayId relay) const;
  RelayId find_common_relay() const;
  link::Session* find_session(const Ingress& ingress) const;
  bool accepts_held_media(const Ingress& ingress) const;
  void send_remote_packet(TimePoint now, const OutgoingPacket& packet,
                          wire::MediaHeader& header) const;
  Branches split_receivers(const OutgoingPacket& packet) const;

  const PeerTable& peers_;
  const AttachmentSet& attachments_;
  const AttachedMember& member_;
  const ForwardingSigner& signer_;
  PeerMask local_peers_ = 0;
  bool has_only_local_peers_ = false;
  // A copy, so that a packet does not visit every Peer.
  std::array<LocalMember*, kMaxPeerCount> local_members_{};
  TransportMode mode_ = TransportMode::kConnecting;
  PeerMask relayed_peers_ = 0;
  PeerMask direct_peers_ = 0;
  // Get audio both ways while the last relay is in doubt.
  PeerMask duplicated_peers_ = 0;
  PeerMask forwarded_peers_ = 0;
  MemberId forwarder_{};
  Ingress main_ingress_;
  Ingress duplicate_ingress_;
  bool duplicates_video_ = false;
};

}  // namespace listcast::client
