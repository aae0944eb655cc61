#include "client/paths/router.h"

#include "client/paths/direct_records.h"

namespace listcast::client {
namespace {

// How a record draws on the budget for extra traffic (see link::SendOptions).
enum class Charge : uint8_t { kNone, kOptional, kExtra };

// `encoding` is the wire record type whose header format `type` uses.
void send_media_record(TimePoint now, link::Session* session, uint8_t type, uint8_t encoding,
                       const wire::MediaHeader& header, const Payload& payload, Charge charge,
                       TimePoint deadline = {}, bool activates_session = false) {
  if (session == nullptr) return;
  if (session->is_shared())
    type = encoding = header.held_time > 0ns ? wire::kHeldMediaRecord : wire::kSharedMediaRecord;
  wire::MediaHeaderBuffer buffer;
  session->send_record(
      now, type, wire::encode_media_header(encoding, header, buffer), payload,
      {.is_priority = header.media_class != wire::MediaClass::kVideo,
       .is_media = activates_session || header.media_class != wire::MediaClass::kControl,
       .deadline = deadline,
       .reliability =
           header.is_probe ? link::Reliability::kUnreliable : link::Reliability::kRetransmit,
       .expiry_time =
           header.media_class == wire::MediaClass::kVideo ? kNever : now + kMaxRepairDuration,
       .is_extra = charge == Charge::kExtra,
       .is_optional = charge == Charge::kOptional});
}

bool is_overdue(const link::Session& session) {
  return !session.is_responsive() || session.is_suspect();
}

}  // namespace

PeerMask Router::update_routes(TimePoint now) {
  const bool has_relay = attachments_.has_relay();
  const link::Session* primary = attachments_.get_primary_session();

  relayed_peers_ = direct_peers_ = duplicated_peers_ = forwarded_peers_ = 0;
  for (const Peer& peer : peers_.list_peers()) {
    if (peer.find_direct_session() == nullptr || peer.local_member != nullptr) continue;
    if (!has_relay || peer.remote_state.has_no_relay() || peer.overlay_check.is_bypassed()) {
      direct_peers_ |= to_bit(peer.slot);
    } else if (attachments_.expects_relay_loss(now)) {
      duplicated_peers_ |= to_bit(peer.slot);
    }
  }
  if (!has_relay) {
    mode_ = TransportMode::kDirect;
  } else if (is_ready() || (primary && primary->is_established())) {
    mode_ = direct_peers_ != 0 ? TransportMode::kMixed : TransportMode::kRelay;
  }

  const RelayId common_relay = find_common_relay();
  duplicates_video_ = common_relay != kNoRelay;
  main_ingress_.relay = attachments_.get_plan().media_relay;
  duplicate_ingress_.relay =
      duplicates_video_ ? common_relay : attachments_.get_plan().duplicate_relay;
  PeerMask changed_peers = 0;
  for (Peer& peer : peers_.list_peers()) {
    const auto& relays = peer.member.locators.relays;
    main_ingress_.list_entries[peer.slot] = make_list_entry(now, peer.member);
    duplicate_ingress_.list_entries[peer.slot] = make_duplicate_entry(now, peer.member);
    Route route = Route::kNone;
    if (peer.local_member != nullptr) {
      route = Route::kLocal;
    } else if ((direct_peers_ & to_bit(peer.slot)) != 0) {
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

void Router::update_local_peers() {
  const auto peers = peers_.list_peers();
  local_peers_ = 0;
  for (const Peer& peer : peers) {
    local_members_[peer.slot] = peer.local_member;
    if (peer.local_member != nullptr) local_peers_ |= to_bit(peer.slot);
  }
  has_only_local_peers_ =
      local_peers_ != 0 && std::cmp_equal(std::popcount(local_peers_), peers.size());
}

// A relay that has failed for this client has probably failed for `member` too. The overlay may
// need a round trip to find that out, and so does the member's locator update.
wire::Receiver Router::make_list_entry(TimePoint now, const membership::Member& member) const {
  auto relays = member.locators.relays;
  std::stable_partition(relays.begin(), std::ranges::find(relays, kNoRelay), [&](RelayId relay) {
    return relay == main_ingress_.relay || !is_suspected(now, relay);
  });
  // The members that share a move are about to follow, and the old relay may be overloaded.
  if (const auto target = std::ranges::find(relays, main_ingress_.relay);
      target != relays.end() && relays[0] == attachments_.find_vacated_relay(now)) {
    std::rotate(relays.begin(), target, target + 1);
  }
  // The two paths of audio would share a relay if this client's backup were the member's egress.
  if (attachments_.always_duplicates_audio() && relays[0] == duplicate_ingress_.relay &&
      relays[1] == main_ingress_.relay && !is_suspected(now, relays[1])) {
    std::swap(relays[0], relays[1]);
  }
  // A member that has not been heard may still be attaching, which is no failure of its primary.
  const Peer* peer = peers_.find_peer(member.id);
  return {member.id, relays[0], peer && peer->channel.has_peer_state() ? relays[1] : kNoRelay};
}

// Avoids both relays of the main path, as far as the member's locators allow.
wire::Receiver Router::make_duplicate_entry(TimePoint now, const membership::Member& member) const {
  // During a move it keeps the old path, which carries the news soonest. Another one could
  // overtake.
  if (attachments_.find_vacated_relay(now) != kNoRelay)
    return {member.id, member.locators.relays[0], kNoRelay};
  const RelayId main_egress = make_list_entry(now, member).primary;
  const RelayId egress = std::ranges::min(member.locators.relays, {}, [&](RelayId relay) {
    const bool is_ingress = relay == duplicate_ingress_.relay;
    return std::tuple(relay == kNoRelay,
                      !is_ingress && (duplicates_video_ || is_suspected(now, relay)),
                      relay == main_ingress_.relay,
                      relay == main_egress && !is_suspected(now, main_ingress_.relay));
  });
  // An idle member's backup may have restarted unnoticed, and then hands the entry on.
  const auto& relays = member.locators.relays;
  const bool names_third_relay = attachments_.has_resumed_sending(now) && egress == relays[1];
  return {member.id, egress, names_third_relay ? relays[2] : kNoRelay};
}

bool Router::is_suspected(TimePoint now, RelayId relay) const {
  const RelayPath* path = attachments_.find_path(relay);
  return path != nullptr && path->is_suspected(now) &&
         (path->is_down() || !attachments_.is_overloaded(now));
}

link::Session* Router::find_session(const Ingress& ingress) const {
  const RelayPath* path =
      ingress.relay != kNoRelay ? attachments_.find_path(ingress.relay) : nullptr;
  link::Session* session = path != nullptr ? path->find_session() : nullptr;
  return session != nullptr ? &member_.select_session(*session) : nullptr;
}

bool Router::accepts_held_media(const Ingress& ingress) const {
  const RelayPath* path = attachments_.find_path(ingress.relay);
  const wire::AttachmentStatus* status = path != nullptr ? path->find_status() : nullptr;
  return status != nullptr && status->accepts_held_media;
}

RelayId Router::find_common_relay() const {
  const RelayPath& primary = attachments_.get_primary();
  if (primary.get_service() != Service::kIsolated) return kNoRelay;
  // Every relay is isolated, and the members reach their common one at different times.
  for (const Peer& peer : peers_.list_peers()) {
    const auto& relays = peer.member.locators.relays;
    if (relays[0] == primary.get_relay()) continue;
    for (const RelayId relay : relays) {
      const RelayPath* path = attachments_.find_path(relay);
      if (path != nullptr && path != &primary && path->find_session() && !path->is_down())
        return relay;
    }
  }
  return kNoRelay;
}

void Router::set_forwarder(const Peer* forwarder, PeerMask receivers) {
  forwarded_peers_ = forwarder ? receivers : 0;
  forwarder_ = forwarder ? forwarder->member.id : MemberId{};
}

Router::Branches Router::split_receivers(const OutgoingPacket& packet) const {
  const PeerMask receivers = packet.receivers & ~local_peers_;
  Branches branches{.relayed = static_cast<PeerMask>(receivers & relayed_peers_)};
  if (packet.is_probe || to_integer(packet.track) >= kFirstForwardedTrackId) return branches;
  if (packet.media_class == wire::MediaClass::kVideo) {
    // The direct handshakes need the uplink.
    if (mode_ == TransportMode::kDirect) branches.relayed = 0;
    branches.forwarded = receivers & forwarded_peers_;
  } else {
    branches.direct = receivers & duplicated_peers_;
  }
  branches.direct |= receivers & direct_peers_ & ~branches.forwarded;
  return branches;
}

size_t Router::estimate_wire_size(const OutgoingPacket& packet) const {
  const auto [relayed, forwarded, direct] = split_receivers(packet);
  const size_t copy_count = (relayed != 0) + (forwarded != 0) + std::popcount(direct);
  return copy_count * (packet.payload.get_bytes().size() + kPacketOverhead) +
         std::popcount<PeerMask>(relayed | forwarded) * kListEntrySize;
}

void Router::send_packet(TimePoint now, const OutgoingPacket& packet) const {
  wire::MediaRecord record{{.media_class = packet.media_class,
                            .is_probe = packet.is_probe,
                            .track = packet.track,
                            .sender = member_.id,
                            .sequence = packet.sequence,
                            .is_keyframe = packet.flags.is_keyframe,
                            .is_end_of_frame = packet.flags.is_end_of_frame,
                            .is_resent = packet.is_resent},
                           packet.payload.get_bytes()};
  // Only a relay consumes probes.
  for_each_slot(packet.is_probe ? 0 : packet.receivers & local_peers_, [&](size_t slot) {
    local_members_[slot]->receive_local_record(now, record, packet.payload);
  });
  if ((packet.receivers & ~local_peers_) != 0) send_remote_packet(now, packet, record.header);
}

void Router::send_remote_packet(TimePoint now, const OutgoingPacket& packet,
                                wire::MediaHeader& header) const {
  const auto [relayed, forwarded, direct] = split_receivers(packet);
  const auto get_charge = [&](bool is_duplicate) {
    if (packet.is_resent && packet.track != kRepairTrack) return Charge::kExtra;
    return is_duplicate || packet.is_resent ? Charge::kOptional : Charge::kNone;
  };
  const auto send_with_list = [&](link::Session* session, uint8_t type, PeerMask receivers,
                                  const Ingress& ingress, bool is_duplicate = false) {
    header.held_time =
        packet.held_time > 0ns && accepts_held_media(ingress) ? packet.held_time : 0ns;
    header.receivers.clear();
    for_each_slot(receivers,
                  [&](size_t slot) { header.receivers.push_back(ingress.list_entries[slot]); });
    send_media_record(now, session, type, wire::kUplinkMediaRecord, header,
                      type == kForwardingRequestRecord
                          ? signer_.sign_payload(header, packet.payload.get_bytes())
                          : packet.payload,
                      get_charge(is_duplicate));
  };
  if (relayed != 0) {
    link::Session* session = find_session(main_ingress_);
    link::Session* duplicate_session =
        duplicates_video_ || packet.media_class != wire::MediaClass::kVideo
            ? find_session(duplicate_ingress_)
            : nullptr;
    // If an overdue relay is alive, its session repairs the original.
    if (get_charge(false) == Charge::kExtra && session && duplicate_session &&
        is_overdue(*session) != is_overdue(*duplicate_session)) {
      (is_overdue(*session) ? session : duplicate_session) = nullptr;
    }
    if (session) send_with_list(session, wire::kUplinkMediaRecord, relayed, main_ingress_);
    if (duplicate_session) {
      // A common relay is the only path to some members.
      send_with_list(duplicate_session, wire::kUplinkMediaRecord, relayed, duplicate_ingress_,
                     !duplicates_video_ && !attachments_.always_duplicates_audio());
    }
  }
  // The forwarder may have left since update_routes.
  if (const Peer* forwarder = forwarded != 0 ? peers_.find_peer(forwarder_) : nullptr) {
    send_with_list(forwarder->find_direct_session(), kForwardingRequestRecord, forwarded,
                   main_ingress_);
  }
  for_each_slot(direct, [&](size_t slot) {
    send_media_record(now, peers_.get_peer(slot).find_direct_session(), kDirectMediaRecord,
                      wire::kDownlinkMediaRecord, header, packet.payload,
                      get_charge((duplicated_peers_ & to_bit(slot)) != 0));
  });
}

void Router::send_to_relay(TimePoint now, RelayId relay, const OutgoingPacket& packet,
                           const wire::Receiver& receiver) const {
  wire::MediaHeader header{.media_class = packet.media_class,
                           .track = packet.track,
                           .sender = member_.id,
                           .sequence = packet.sequence};
  header.receivers.push_back(receiver);
  send_media_record(now, find_session({relay}), wire::kUplinkMediaRecord, wire::kUplinkMediaRecord,
                    header, packet.payload, Charge::kNone);
}

void Router::send_data_frame(TimePoint now, const Peer& peer, ByteView message) const {
  if (peer.route != Route::kRelay || !attachments_.has_relay())
    return send_control(now, peer.member, peer.find_direct_session(), message, false);
  wire::MediaHeader header{
      .media_class = wire::MediaClass::kControl, .track = kControlTrack, .sender = member_.id};
  header.receivers.push_back(make_list_entry(now, peer.member));
  send_media_record(now, find_session(main_ingress_), wire::kUplinkMediaRecord,
                    wire::kUplinkMediaRecord, header, Payload(message), Charge::kNone,
                    /*deadline=*/{}, /*activates_session=*/true);
}

void Router::send_control(TimePoint now, const membership::Member& receiver,
                          link::Session* direct_session, ByteView message,
                          bool is_for_all_locators) const {
  const Payload payload(message);
  wire::MediaHeader header{
      .media_class = wire::MediaClass::kControl, .track = kControlTrack, .sender = member_.id};
  const Peer* peer = peers_.find_peer(receiver.id);
  if (peer && peer->local_member)
    return peer->local_member->receive_local_record(now, {header, payload.get_bytes()}, payload);
  const bool is_relayed = peer && peer->route == Route::kRelay && attachments_.has_relay();
  send_media_record(now, direct_session, kDirectMediaRecord, wire::kDownlinkMediaRecord, header,
                    payload, is_relayed ? Charge::kOptional : Charge::kNone);
  if (!attachments_.has_relay()) return;

  // Only the first copy is free of charge.
  Charge charge = Charge::kNone;
  const auto send_through = [&](const Ingress& ingress, const wire::Receiver& entry) {
    if (entry.primary == kNoRelay) return;
    header.receivers.clear();
    header.receivers.push_back(entry);
    link::Session* session = find_session(ingress);
    // A routine message shares the datagram of the next audio packet.
    const bool can_wait =
        !is_for_all_locators && session != nullptr && session->has_recent_media(now);
    send_media_record(now, session, wire::kUplinkMediaRecord, wire::kUplinkMediaRecord, header,
                      payload, std::exchange(charge, Charge::kOptional),
                      can_wait ? now + kTiming.answer_margin / 2 : TimePoint{});
  };
  // A list cannot name a member twice, so each locator needs a record of its own.
  if (is_for_all_locators) {
    for (const RelayId relay : receiver.locators.relays)
      send_through(main_ingress_, {receiver.id, relay, kNoRelay});
  } else {
    send_through(main_ingress_, make_list_entry(now, receiver));
  }
  send_through(duplicate_ingress_, make_duplicate_entry(now, receiver));
}

}  // namespace listcast::client
