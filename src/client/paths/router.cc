#include "client/paths/router.h"

#include "client/paths/direct_records.h"

namespace listcast::client {
namespace {

// `encoding` is the wire record type whose header format `type` uses.
void send_media_record(TimePoint now, link::Session* session, uint8_t type, uint8_t encoding,
                       const wire::MediaHeader& header, const link::Payload& payload) {
  if (session == nullptr) return;
  wire::MediaHeaderBuffer buffer;
  session->send_record(now, type, wire::encode_media_header(encoding, header, buffer), payload,
                       {.is_priority = header.media_class != wire::MediaClass::kVideo,
                        .is_media = header.media_class != wire::MediaClass::kControl});
}

}  // namespace

PeerMask Router::update_routes(TimePoint now) {
  const bool has_relay = attachments_.has_relay();
  const link::Session* primary = attachments_.get_primary_session();

  relayed_peers_ = direct_peers_ = duplicated_peers_ = forwarded_peers_ = 0;
  for (const Peer& peer : peers_.list_peers()) {
    if (peer.find_direct_session() == nullptr) continue;
    if (!has_relay || peer.remote_state.has_no_relay()) {
      direct_peers_ |= to_bit(peer.slot);
    } else if (attachments_.expects_relay_loss()) {
      duplicated_peers_ |= to_bit(peer.slot);
    }
  }
  if (!has_relay) {
    mode_ = TransportMode::kDirect;
  } else if (is_ready() || (primary && primary->is_established())) {
    mode_ = direct_peers_ != 0 ? TransportMode::kMixed : TransportMode::kRelay;
  }

  secondary_relay_ = select_secondary_relay();
  PeerMask changed_peers = 0;
  for (Peer& peer : peers_.list_peers()) {
    const auto& relays = peer.member.locators.relays;
    list_entries_[peer.slot] = make_list_entry(now, peer.member);
    Route route = Route::kNone;
    if ((direct_peers_ & to_bit(peer.slot)) != 0) {
      route = Route::kDirect;
    } else if (relays[0] != kNoRelay && (has_relay || direct_peers_ == 0)) {
      // While the uplink has no other use, a relay that seems to have failed is worth trying.
      route = Route::kRelay;
      relayed_peers_ |= to_bit(peer.slot);
    }
    if (std::exchange(peer.route, route) != route) changed_peers |= to_bit(peer.slot);
  }
  return changed_peers;
}

// A relay that has failed for this client has probably failed for `member` too. The overlay may
// need a round trip to find that out, and so does the member's locator update.
wire::Receiver Router::make_list_entry(TimePoint now, const membership::Member& member) const {
  auto relays = member.locators.relays;
  std::stable_partition(relays.begin(), std::ranges::find(relays, kNoRelay), [&](RelayId relay) {
    return relay == secondary_relay_ || !attachments_.is_suspected(now, relay);
  });
  return {member.id, relays[0], relays[1]};
}

RelayId Router::select_secondary_relay() const {
  const RelayId secondary = attachments_.get_secondary_relay();
  if (secondary != kNoRelay || !attachments_.is_primary_isolated()) return secondary;
  // Every relay is isolated, and the members reach their common one at different times.
  for (const Peer& peer : peers_.list_peers()) {
    const auto& relays = peer.member.locators.relays;
    if (relays[0] == attachments_.get_locators().relays[0]) continue;
    for (const RelayId relay : relays) {
      if (attachments_.find_standby_session(relay) != nullptr) return relay;
    }
  }
  return kNoRelay;
}

void Router::set_forwarder(const Peer* forwarder, PeerMask receivers) {
  forwarded_peers_ = forwarder ? receivers : 0;
  forwarder_slot_ = forwarder ? forwarder->slot : 0;
}

Router::Branches Router::split_receivers(const OutgoingPacket& packet) const {
  Branches branches{.relayed = static_cast<PeerMask>(packet.receivers & relayed_peers_)};
  if (packet.is_probe || to_integer(packet.track) >= kFirstForwardedTrackId) return branches;
  if (packet.media_class == wire::MediaClass::kVideo) {
    branches.forwarded = packet.receivers & forwarded_peers_;
  } else {
    branches.direct = packet.receivers & duplicated_peers_;
  }
  branches.direct |= packet.receivers & direct_peers_ & ~branches.forwarded;
  return branches;
}

size_t Router::estimate_wire_size(const OutgoingPacket& packet) const {
  const auto [relayed, forwarded, direct] = split_receivers(packet);
  const size_t copy_count = (relayed != 0) + (forwarded != 0) + std::popcount(direct);
  return copy_count * (packet.payload.get_bytes().size() + kPacketOverhead) +
         std::popcount<PeerMask>(relayed | forwarded) * kListEntrySize;
}

void Router::send_packet(TimePoint now, const OutgoingPacket& packet) const {
  const auto [relayed, forwarded, direct] = split_receivers(packet);
  wire::MediaHeader header{
      .media_class = packet.media_class, .is_probe = packet.is_probe, .track = packet.track};
  const auto send_with_list = [&](link::Session* session, uint8_t type, PeerMask receivers) {
    header.receivers.clear();
    for_each_slot(receivers, [&](size_t slot) { header.receivers.push_back(list_entries_[slot]); });
    send_media_record(now, session, type, wire::kUplinkMediaRecord, header, packet.payload);
  };
  if (relayed != 0) {
    send_with_list(attachments_.get_primary_session(), wire::kUplinkMediaRecord, relayed);
    if (link::Session* secondary = find_secondary_session()) {
      send_with_list(secondary, wire::kUplinkMediaRecord, relayed);
    }
  }
  if (forwarded != 0) {
    send_with_list(peers_.get_peer(forwarder_slot_).find_direct_session(), kForwardingRequestRecord,
                   forwarded);
  }
  for_each_slot(direct, [&](size_t slot) {
    send_media_record(now, peers_.get_peer(slot).find_direct_session(), kDirectMediaRecord,
                      wire::kDownlinkMediaRecord, header, packet.payload);
  });
}

void Router::send_control(TimePoint now, const membership::Member& receiver,
                          link::Session* direct_session, ByteView message,
                          bool is_for_all_locators) const {
  const link::Payload payload(message);
  wire::MediaHeader header{.media_class = wire::MediaClass::kControl, .track = kControlTrack};
  send_media_record(now, direct_session, kDirectMediaRecord, wire::kDownlinkMediaRecord, header,
                    payload);
  if (!attachments_.has_relay()) return;

  // A list cannot name a member twice, so each locator needs a record of its own.
  const auto& relays = receiver.locators.relays;
  for (size_t index = 0; index < (is_for_all_locators ? relays.size() : 1); ++index) {
    if (relays[index] == kNoRelay) continue;
    header.receivers.clear();
    header.receivers.push_back(is_for_all_locators
                                   ? wire::Receiver{receiver.id, relays[index], kNoRelay}
                                   : make_list_entry(now, receiver));
    for (link::Session* session : {attachments_.get_primary_session(), find_secondary_session()}) {
      send_media_record(now, session, wire::kUplinkMediaRecord, wire::kUplinkMediaRecord, header,
                        payload);
    }
  }
}

}  // namespace listcast::client
