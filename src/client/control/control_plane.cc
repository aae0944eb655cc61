#include "client/control/control_plane.h"

#include <algorithm>

#include "client/control/track_labels.h"

namespace listcast::client {
namespace {

bool is_valid_state(const proto::PeerState& state) {
  TrackMask track_ids = 0;
  for (const proto::Track& track : state.tracks()) {
    if (track.id() >= kMaxTracksPerMember || (track_ids & to_bit(track.id())) != 0 ||
        track.codec().size() > kMaxTrackLabelBytes || track.label().size() > kMaxTrackLabelBytes) {
      return false;
    }
    track_ids |= to_bit(track.id());
  }
  return state.home_relay() <= kMaxRelayId &&
         std::cmp_equal(state.relays_size(), membership::Locators{}.relays.size()) &&
         std::ranges::all_of(state.relays(), [](uint32_t id) { return id <= kMaxRelayId; });
}

membership::Locators decode_locators(const proto::PeerState& state) {
  membership::Locators locators{.version = state.locator_version(),
                                .home_relay = static_cast<RelayId>(state.home_relay())};
  std::ranges::transform(state.relays(), locators.relays.begin(),
                         [](uint32_t id) { return static_cast<RelayId>(id); });
  SocketAddress address{.port = static_cast<uint16_t>(state.reflexive_port())};
  if (state.reflexive_ip().size() == address.ip.size()) {
    std::ranges::copy(state.reflexive_ip(), address.ip.begin());
    locators.reflexive_address = address;
  }
  return locators;
}

TrackInfo describe_track(const Peer& peer, const proto::Track& track) {
  return {to_integer(peer.member.id),
          static_cast<uint8_t>(track.id()),
          {track.is_video() ? TrackKind::kVideo : TrackKind::kAudio, track.codec(), track.label(),
           static_cast<uint8_t>(track.simulcast_group()), static_cast<uint8_t>(track.layer())},
          track.is_muted()};
}

const proto::Track* find_same_track(const proto::PeerState& state, const proto::Track& track) {
  const auto found = std::ranges::find_if(state.tracks(), [&](const proto::Track& other) {
    // A member that resumes from an old state can use a generation again, for another track.
    return other.id() == track.id() && other.generation() == track.generation() &&
           other.label() == track.label() && other.codec() == track.codec() &&
           other.layer() == track.layer() && other.simulcast_group() == track.simulcast_group();
  });
  return found != state.tracks().end() ? &*found : nullptr;
}

}  // namespace

void encode_locators(const membership::Locators& locators, proto::PeerState& state) {
  state.set_locator_version(locators.version);
  state.set_home_relay(to_integer(locators.home_relay));
  for (const RelayId relay : locators.relays) state.add_relays(to_integer(relay));
  if (!locators.reflexive_address) return;
  state.set_reflexive_ip(std::string(as_text(locators.reflexive_address->ip)));
  state.set_reflexive_port(locators.reflexive_address->port);
}

void merge_locators(const membership::Locators& update, membership::Locators& locators) {
  const bool is_newer = update.version >= locators.version;
  if (update.reflexive_address && (is_newer || !locators.reflexive_address)) {
    locators.reflexive_address = update.reflexive_address;
  }
  if (!is_newer) return;
  locators.version = update.version;
  locators.relays = update.relays;
  locators.home_relay = update.home_relay;
}

bool ControlPlane::handle_message(TimePoint now, MemberId sender, ByteView bytes) {
  proto::ControlMessage message;
  proto::PeerState state;
  const bool is_parsed = message.ParseFromArray(bytes.data(), bytes.size());
  const bool has_state = message.has_state() || message.has_state_without_labels();
  const std::string& state_bytes =
      message.has_state() ? message.state() : message.state_without_labels();
  if (!is_parsed || (has_state && !(state.ParseFromString(state_bytes) && is_valid_state(state)))) {
    ++statistics_.malformed_record_count;
    return false;
  }
  roster_gossip_.handle_message(now, sender, message);
  Peer* peer = peers_.find_peer(sender);
  if (peer == nullptr) {
    membership::Locators* locators = removed_members_.find_locators(sender);
    if (locators != nullptr && has_state) merge_locators(decode_locators(state), *locators);
    if (has_state && removed_members_.has_joined_later(sender))
      answer_unlisted_member(now, {.id = sender, .locators = decode_locators(state)});
    return false;
  }
  if (!message.removal_proof().empty()) {
    directory_.accept_removal_proof(now, as_bytes(message.removal_proof()));
    return false;
  }
  if (message.has_left()) {
    peer->has_left = true;
    return false;
  }
  peer->last_receive_time = now;
  if (!message.data_frame().empty()) {
    data_.handle_frame(now, *peer, message.data_frame());
    return false;
  }
  if (message.data_version() != 0) {
    peer_data_.handle_message(now, *peer, message);
    return false;
  }
  peer_data_.observe_peer_version(now, sender, message.state_version());
  member_.is_superseded |= message.acknowledged_version() >> kEpochShift >
                           peer->channel.get_state_version() >> kEpochShift;
  const bool awaited_acknowledgement =
      peer->channel.get_acknowledged_version() <
      std::max(peer->forwarder_state_version, std::ranges::max(peer->release_state_versions));
  const uint32_t previous_epoch = peer->channel.get_announced_epoch();
  const bool has_new_state = peer->channel.handle_message(now, message);
  if (has_new_state) {
    if (!message.has_state()) restore_labels(peer->restrictions.get_announced_tracks(), state);
    apply_state(now, *peer, std::move(state));
  }
  next_deadline_ = std::min(next_deadline_, peer->channel.get_next_deadline());
  return has_new_state || awaited_acknowledgement ||
         peer->channel.get_announced_epoch() != previous_epoch;
}

void ControlPlane::publish_state(TimePoint now, proto::PeerState shared_state) {
  proto::PeerState& state = shared_state;
  const bool reports_failover =
      published_primary_.value_or(state.relays(0)) != state.relays(0) && !attachments_.is_idle(now);
  published_primary_ = state.relays(0);
  state.set_needs_leave_notice(peer_data_.is_enabled());
  if (first_version_ != 0) introduction_state_ = state.SerializeAsString();
  const size_t label_hash = hash_labels(state);
  for (Peer& peer : peers_.list_peers()) {
    state.set_has_no_relay(!attachments_.has_relay() || peer.overlay_check.is_bypassed());
    state.set_keeps_labels(has_long_labels(peer.remote_state));
    state.set_withheld_tracks(peer.withheld_tracks);
    state.set_declined_tracks(peer.declined_tracks);
    state.set_unneeded_tracks(peer.remote_state.needs_leave_notice() ? peer.unneeded_tracks : 0);
    state.set_overrides_filter(peer.overrides_filter);
    *state.mutable_pauses() = peer.pauses;
    *state.mutable_observed_addresses() = peer.observed_addresses;
    state.clear_resumption_point();
    if (peer.resumption_point.epoch() > 0 || first_version_ != 0)
      *state.mutable_resumption_point() = peer.resumption_point;
    state.set_video_limit_kbps(peer.video_limit_kbps);
    state.set_forwarding_offer_kbps(peer.forwarding_offer_kbps);
    // A peer that knows a track gets its next packet, so it learns of none until it is listed. The
    // peers of a resumed member know its tracks already.
    google::protobuf::RepeatedPtrField<proto::Track> hidden_tracks;
    const bool hides_tracks = peer.is_permitted && !peer.is_subscribed &&
                              peer.channel.get_state_version() >> kEpochShift == 0;
    if (hides_tracks) state.mutable_tracks()->Swap(&hidden_tracks);
    peer.channel.set_label_hash(hides_tracks ? 0 : label_hash);
    peer.channel.set_state(now, state.SerializeAsString(), reports_failover);
    if (hides_tracks) state.mutable_tracks()->Swap(&hidden_tracks);
    next_deadline_ = std::min(next_deadline_, peer.channel.get_next_deadline());
  }
}

void ControlPlane::resend_state(TimePoint now, std::optional<MemberId> member) {
  for (Peer& peer : peers_.list_peers()) {
    if (!member || member == peer.member.id) peer.channel.resend_state(now);
  }
  next_deadline_ = now;
}

void ControlPlane::restore_peer(TimePoint now, MemberId member, const std::string& bytes) {
  Peer* peer = peers_.find_peer(member);
  proto::PeerState state;
  if (peer == nullptr || !state.ParseFromString(bytes) || !is_valid_state(state)) return;
  apply_state(now, *peer, std::move(state));
  // A peer from the same failed host has resumed too, and may have left its primary relay.
  peer->channel.report_failover();
}

void ControlPlane::announce_leave(TimePoint now) const {
  proto::ControlMessage message;
  message.set_roster_version(directory_.get_roster().version);
  message.set_has_left(true);
  for (const Peer& peer : peers_.list_peers()) {
    // A resumed core may not have heard from the peer yet.
    if (!peer.remote_state.needs_leave_notice() && !peer_data_.is_enabled()) continue;
    router_.send_control(now, peer.member, peer.find_direct_session(),
                         as_bytes(message.SerializeAsString()), /*is_for_all_locators=*/true);
  }
}

void ControlPlane::handle_departure(TimePoint now, Peer& peer) {
  peer_data_.remove_peer(peer.member.id);
  data_.remove_peer(peer);
  compare_tracks(peer, {});
  proto::ControlMessage message;
  message.set_removal_proof(directory_.get_removal_proof());
  RemovedMembers::Notice notice{{.id = peer.member.id, .locators = peer.member.locators},
                                message.SerializeAsString()};
  const bool has_left =
      std::ranges::count(directory_.get_roster().removals,
                         membership::Removal{peer.member.id, membership::RemovalReason::kLeft}) > 0;
  removed_members_.add_notice(std::move(notice));
  if (has_left) return;
  direct_sessions_.retain_session(now, peer);
  removed_members_.push_notice(now, peer.member.id);
}

void ControlPlane::handle_direct_session(TimePoint now, MemberId member) {
  if (Peer* peer = peers_.find_peer(member)) return peer->channel.restart_retransmission(now);
  removed_members_.push_notice(now, member);
}

void ControlPlane::handle_stray_record(TimePoint now, MemberId sender, bool is_media) {
  if (removed_members_.handle_stray_record(now, sender, is_media)) {
    attachments_.set_denied_senders(now, member_, removed_members_.get_denied_senders());
  }
}

void ControlPlane::handle_timeout(TimePoint now, Duration local_delay) {
  peer_data_.handle_timeout(now);
  data_.handle_timeout(now);
  roster_gossip_.handle_timeout(now);
  if (now >= removed_members_.get_next_deadline()) {
    for (const RemovedMembers::Notice& notice : removed_members_.take_due_notices(now)) {
      router_.send_control(now, notice.receiver,
                           direct_sessions_.find_retained_session(notice.receiver.id),
                           as_bytes(notice.message),
                           /*is_for_all_locators=*/true);
    }
  }
  if (now < next_deadline_) return;
  next_deadline_ = kNever;
  for (Peer& peer : peers_.list_peers()) {
    if (auto transmission =
            peer.channel.poll_transmission(now, local_delay, attachments_.is_overloaded(now))) {
      if (transmission->label_version && peer.remote_state.keeps_labels()) {
        transmission->message.set_label_version(*transmission->label_version);
        remove_labels(transmission->message);
      }
      roster_gossip_.share_roster(now, peer, *transmission);
      router_.send_control(now, peer.member, peer.find_direct_session(),
                           as_bytes(transmission->message.SerializeAsString()),
                           transmission->is_for_all_locators);
    }
    next_deadline_ = std::min(next_deadline_, peer.channel.get_next_deadline());
  }
}

void ControlPlane::apply_state(TimePoint now, Peer& peer, proto::PeerState state) {
  const membership::Locators previous_locators = peer.member.locators;
  merge_locators(decode_locators(state), peer.member.locators);
  // What was sent to the old locators, or before the peer was attached, may be lost.
  const bool is_first_state = peer.remote_state.relays().empty();
  if (is_first_state || previous_locators.relays[0] != peer.member.locators.relays[0]) {
    peer.channel.restart_retransmission(now);
    peer_data_.restart_retransmission(now, peer.member.id);
  }
  set_remote_state(peer, std::move(state));
}

void ControlPlane::set_remote_state(Peer& peer, proto::PeerState state) {
  peer.restrictions.restrict_tracks(*state.mutable_tracks());
  compare_tracks(peer, state);
  for (const proto::Track& track : state.tracks())
    peer.first_sequences[track.id()] = track.first_sequence();
  peer.remote_state = std::move(state);
  data_.handle_peer_state();
}

void ControlPlane::apply_restrictions(Peer& peer) {
  proto::PeerState state = peer.remote_state;
  *state.mutable_tracks() = peer.restrictions.get_announced_tracks();
  set_remote_state(peer, std::move(state));
}

// The previous core may have confirmed the roster that lists `member`. That member sends it again
// only when it learns of the new epoch.
void ControlPlane::answer_unlisted_member(TimePoint now, const membership::Member& member) {
  if (introduction_state_.empty() || !introduction_limit_.try_consume(now)) return;
  proto::ControlMessage message;
  message.set_roster_version(directory_.get_roster().version);
  message.set_state_version(first_version_);
  message.set_state(introduction_state_);
  router_.send_control(now, member, nullptr, as_bytes(message.SerializeAsString()),
                       /*is_for_all_locators=*/true);
}

void ControlPlane::compare_tracks(const Peer& peer, const proto::PeerState& state) {
  for (const proto::Track& track : peer.remote_state.tracks()) {
    if (find_same_track(state, track) == nullptr) {
      track_events_.emplace_back(TrackEvent::kUnpublished, describe_track(peer, track));
    }
  }
  for (const proto::Track& track : state.tracks()) {
    const proto::Track* known = find_same_track(peer.remote_state, track);
    if (known == nullptr || known->is_muted() != track.is_muted()) {
      track_events_.emplace_back(known ? TrackEvent::kMuteChanged : TrackEvent::kPublished,
                                 describe_track(peer, track));
    }
  }
}

}  // namespace listcast::client
