#include "client/media_session.h"

#include "client/paths/direct_records.h"
#include "client/send/media_forwarding.h"

namespace listcast::client {
namespace {

// While the call has a track that is not muted, rates and silences are checked this often.
constexpr Duration kActiveUpdateInterval = 500ms;

// The filter belongs to the receiver, so its source join needs no directory.
void update_permission(Peer& peer, const membership::Member& sender) {
  peer.is_permitted = peer.remote_state.overrides_filter()
                          ? membership::can_subscribe(peer.member, sender)
                          : membership::is_subscribed(peer.member, sender);
}

}  // namespace

MediaSession::MediaSession(const Dependencies& dependencies,
                           std::shared_ptr<CallTransport> transport)
    : dependencies_(dependencies),
      transport_(std::move(transport)),
      direct_sessions_(dependencies_.key_pair, attachment, peers_, endpoint_, dependencies.sink),
      router_(peers_, attachments_, attachment, signer_),
      sender_(dependencies.settings.tracks, peers_, router_, rate_controller_, dependencies.events,
              dependencies.statistics, attachments_.get_cluster().relay.telemetry),
      uplink_planner_(peers_, sender_, router_, rate_controller_),
      control_(peers_, attachments_, attachment, direct_sessions_, router_, dependencies.directory,
               dependencies.statistics),
      receiver_(peers_, router_, handover_, dependencies.events, dependencies.packet_sink,
                dependencies.statistics),
      locator_publisher_(attachments_, attachment, peers_, dependencies.directory) {}

// The other members keep the transport, which must not call this one again.
MediaSession::~MediaSession() {
  if (member_ && transport_.use_count() > 1) leave_transport(transport_->get_time());
}

void MediaSession::join_transport(TimePoint now, const membership::Member& member) {
  membership::DirectoryClient& directory = dependencies_.directory;
  directory.set_heard_member_source([this] { return list_heard_members(); });
  membership::Locators locators = member.locators;
  if (dependencies_.epoch > 0) {
    locators = {directory.get_credentials().highest_sequence, locators.relays};
    sender_.set_first_sequence(get_first_sequence());
    control_.set_first_version(get_first_sequence());
    receiver_.resume_reception(get_first_sequence());
  }
  locator_publisher_.set_saved_locators(locators);
  if (transport_->get_members().empty())
    rate_controller_.restore_uplink_history(now, dependencies_.uplink_history);
  sender_.set_started_tracks(dependencies_.settings.started_tracks);
  initial_failover_count_ = attachments_.get_failover_count();
  attachment = {.serial_number = transport_->allocate_serial_number(),
                .epoch = static_cast<uint32_t>(dependencies_.epoch),
                .id = member.id,
                .ticket = directory.get_ticket()};
  transport_->add_member(now, directory.get_roster().call_id, *this, peers_);
}

void MediaSession::leave_transport(TimePoint now) {
  direct_sessions_.close_all_sessions(now);
  transport_->remove_member(now, *this, peers_);
  member_.reset();
}

void MediaSession::apply_roster(TimePoint now) {
  const membership::Roster& roster = dependencies_.directory.get_roster();
  const membership::Member* member = roster.find_member(dependencies_.directory.get_member_id());
  if (member == nullptr) return;
  receiver_.close_cursors();
  if (!std::exchange(member_, *member)) join_transport(now, *member);
  direct_sessions_.set_member(roster.call_id, *member);
  receiver_.set_member(member->id);
  control_.handle_roster();

  for (Peer& peer : peers_.list_peers()) {
    if (roster.find_member(peer.member.id) == nullptr) remove_peer(now, peer);
  }
  for (const membership::Member& other : roster.members) {
    Peer* peer = peers_.find_peer(other.id);
    if (peer == nullptr && other.id != member->id) {
      peer = peers_.add_peer(other);
      if (peer == nullptr) continue;
      peer->introduction_time = now;
      peer->channel.set_first_version(get_first_sequence());
      receiver_.add_peer(now, *peer);
    }
    if (peer == nullptr) continue;
    membership::Locators locators = peer->member.locators;
    merge_locators(other.locators, locators);
    peer->member = other;
    peer->member.locators = locators;
    update_permission(*peer, *member);
    if (peer->restrictions.set_member(other)) {
      control_.apply_restrictions(*peer);
      // The sender may have learned of an unmute first, and sent its keyframe already.
      if (peer->is_accepted) receiver_.resume_delivery(now, *peer);
    }
    peer->channel.set_roster_version(now, roster.version);
  }
  find_local_peers();
  apply_settings(now);
  update_state(now);
}

void MediaSession::find_local_peers() {
  for (Peer& peer : peers_.list_peers())
    peer.local_member = transport_->resolve_member(peer.member.id, peer.channel.get_peer_epoch());
  router_.update_local_peers();
}

void MediaSession::apply_ticket(TimePoint now) {
  attachment.ticket = dependencies_.directory.get_ticket();
  attachments_.announce_ticket(now, dependencies_.directory.get_roster().call_id, attachment);
  request_update(now);
}

bool MediaSession::offer_handover(TimePoint now) {
  const link::Session* primary = attachments_.get_primary_session();
  if (primary == nullptr || !primary->is_shared() || !attachments_.has_relay()) return false;
  receiver_.close_cursors();
  attachment.has_alias = true;
  apply_ticket(now);
  return true;
}

void MediaSession::publish_new_address(TimePoint now) {
  if (attachments_.has_relay()) return;
  locator_publisher_.request_address_update(now);
  handle_address_change(now);
}

void MediaSession::set_topology(TimePoint now, std::shared_ptr<const topology::Topology> topology) {
  transport_->set_topology(now, std::move(topology));
  if (member_) request_update(now);
}

void MediaSession::apply_settings(TimePoint now) {
  if (!member_) return;
  receiver_.close_cursors();
  // The local filter counts from the request on, whatever the roster says.
  member_->filter = dependencies_.settings.source_filter;
  get_data_exchange().set_member(*member_);
  const membership::Member* saved = dependencies_.directory.get_roster().find_member(member_->id);
  for (Peer& peer : peers_.list_peers()) {
    const bool was_accepted =
        std::exchange(peer.is_accepted, membership::is_subscribed(*member_, peer.member));
    peer.overrides_filter |=
        saved != nullptr && !saved->filter.accepts_sender(peer.member.identity);
    peer.overrides_filter &= member_->filter.accepts_sender(peer.member.identity);
    if (peer.is_accepted && !was_accepted) receiver_.resume_delivery(now, peer);
  }
  sender_.update_tracks(now);
  request_update(now);
}

void MediaSession::restore_peer(TimePoint now, MemberId member, const std::string& state) {
  control_.restore_peer(now, member, state);
  request_update(now);
}

void MediaSession::announce_call_end(TimePoint now) {
  for (Peer& peer : peers_.list_peers()) remove_peer(now, peer);
  // The application may destroy the client as soon as it sees the removal.
  handle_timeout(now);
  transport_->handle_timeout(now);
}

bool MediaSession::announce_leave(TimePoint now) {
  if (!router_.is_ready()) return false;
  control_.announce_leave(now);
  return true;
}

void MediaSession::stop_media() {
  receiver_.close_cursors();
  if (member_) dependencies_.uplink_history = rate_controller_.get_uplink_history();
  dependencies_.directory.set_heard_member_source(nullptr);
}

uint64_t MediaSession::send_packet(TimePoint now, uint8_t track_id, ByteView payload,
                                   PacketFlags flags, Duration held_time) {
  if (handover_.is_active() && try_defer_packet(now, track_id, payload, flags)) return 0;
  if (!router_.has_only_local_peers()) {
    attachments_.handle_outgoing_packet(now);
    if (now >= attachments_.get_next_deadline() || attachment.pending_update) update_state(now);
  }
  if (!sender_.is_active(now, track_id)) {
    sender_.activate_track(now, track_id);
    update_state(now);
  }
  return sender_.send_packet(now, track_id, payload, flags, held_time);
}

bool MediaSession::try_defer_packet(TimePoint now, uint8_t track_id, ByteView payload,
                                    PacketFlags flags) {
  const TrackCatalog& catalog = dependencies_.settings.tracks;
  const TrackCatalog::Entry& track = *catalog.find_track(track_id);
  const auto send_later = [=, this, &catalog, generation = track.generation,
                           copy = Payload(payload)](TimePoint time) {
    const TrackCatalog::Entry* entry = catalog.find_track(track_id);
    if (entry && entry->generation == generation && !entry->is_muted && can_publish())
      send_packet(time, track_id, copy.get_bytes(), flags);
  };
  const bool is_video = track.config.kind == TrackKind::kVideo;
  return handover_.try_defer(
      now, attachment.id,
      {.media_class = is_video ? wire::MediaClass::kVideo : wire::MediaClass::kAudio,
       .track = TrackId{track_id}},
      send_later);
}

ErrorCode MediaSession::request_keyframe(TimePoint now, MemberId sender, uint8_t track_id) {
  Peer* peer = peers_.find_peer(sender);
  if (peer == nullptr || track_id >= kMaxTracksPerMember) return ErrorCode::kUnknownTrack;
  receiver_.request_keyframe(now, *peer, track_id);
  return ErrorCode::kOk;
}

void MediaSession::discard_queued_packets(TimePoint now) {
  for (const Peer& peer : peers_.list_peers()) {
    if (peer.is_accepted) receiver_.resume_delivery(now, peer);
  }
  dependencies_.events.discard_packets();
}

ErrorCode MediaSession::set_repair_timeout(MemberId sender, uint8_t track_id, Duration timeout) {
  Peer* peer = peers_.find_peer(sender);
  if (peer == nullptr || track_id >= kMaxTracksPerMember) return ErrorCode::kUnknownTrack;
  receiver_.set_max_wait(*peer, track_id, timeout);
  return ErrorCode::kOk;
}

void MediaSession::close_sessions(TimePoint now) {
  if (!member_) return;
  receiver_.report_loss(now, attachments_, attachment);
  leave_transport(now);
}

void MediaSession::handle_timeout(TimePoint now) {
  if (!member_) return;
  if (!local_messages_.empty()) handle_local_messages(now);
  if (now >= handover_.get_next_deadline()) handover_.handle_timeout(now);
  if (now >= receiver_.get_next_deadline()) {
    const link::Session* primary = attachments_.get_primary_session();
    receiver_.handle_timeout(now, primary ? primary->get_pending_repair_time() : kNever);
  }
  if (sender_.handle_timeout(now)) request_update(now);
  if (has_handed_over()) {
    if (now >= std::min(update_time_, attachments_.get_next_deadline())) update_state(now);
    return;
  }
  if (now >= direct_sessions_.get_pinhole_deadline()) {
    // An update refreshes them too, and would be most of a dormant client's work.
    attachments_.is_dormant(now) ? direct_sessions_.refresh_pinholes(now) : request_update(now);
  }
  if (now >= std::min({update_time_, attachments_.get_next_deadline(),
                       direct_sessions_.get_next_deadline()})) {
    update_state(now);
  }
  if (std::exchange(has_unreported_update_, false)) report_events();
  control_.handle_timeout(now, endpoint_.get_local_delay());
  // A dormant client has no flows to sample.
  if (now >= (attachments_.is_dormant(now) ? receiver_.get_report_deadline()
                                           : receiver_.get_report_time()))
    receiver_.report_loss(now, attachments_, attachment);
}

TimePoint MediaSession::get_next_deadline() const {
  if (!member_) return kNever;
  if (!local_messages_.empty()) return TimePoint{};
  const TimePoint media_deadline =
      std::min({update_time_, attachments_.get_next_deadline(), receiver_.get_next_deadline(),
                sender_.get_next_deadline(), handover_.get_next_deadline()});
  if (has_handed_over()) return media_deadline;
  if (has_unreported_update_) return TimePoint{};
  return std::min({media_deadline, direct_sessions_.get_pinhole_deadline(),
                   direct_sessions_.get_next_deadline(), receiver_.get_report_deadline(),
                   control_.get_next_deadline()});
}

void MediaSession::add_members_to_working_set(WorkingSet& set) const {
  set.add_members(*this, direct_sessions_);
  direct_sessions_.add_to_working_set(set);
  set.add_members(router_, uplink_planner_);
  control_.add_to_working_set(set);
  set.add_members(local_messages_, reported_status_);
  receiver_.add_to_working_set(set);
}

void MediaSession::add_to_working_set(WorkingSet& set) const {
  add_members_to_working_set(set);
  set.add_for_direction(WorkingSet::Direction::kUplink, [&] { sender_.add_to_working_set(set); });
  if (member_ && transport_->get_members().front() == this)
    transport_->add_to_working_set(set, /*carries_media=*/!router_.has_only_local_peers());
}

void MediaSession::add_to_idle_working_sets(WorkingSet& common_set, WorkingSet& relay_set) const {
  add_members_to_working_set(common_set);
  transport_->add_to_idle_working_sets(common_set, relay_set);
}

void MediaSession::fill_statistics(ClientStatistics& statistics) const {
  statistics.failover_count += get_failover_count();
  statistics.uplink_estimate_bps = rate_controller_.get_uplink_capacity();
  statistics.downlink_estimate_bps = rate_controller_.get_downlink_capacity();
  statistics.mode = router_.get_mode();
  const link::Session* primary = attachments_.get_primary_session();
  if (primary == nullptr || !attachments_.has_relay()) return;
  statistics.round_trip_time =
      std::chrono::microseconds(to_microseconds(primary->get_statistics().smoothed_rtt));
  statistics.relays = get_relays();
}

RelaySelection MediaSession::get_relays() const {
  if (attachments_.get_primary_session() == nullptr || !attachments_.has_relay()) return {};
  const auto find_relay = [&](size_t index) -> std::optional<uint16_t> {
    const RelayId relay = get_locators().relays[index];
    return relay != kNoRelay ? std::optional(to_integer(relay)) : std::nullopt;
  };
  return {find_relay(0), find_relay(1), find_relay(2)};
}

std::optional<Key> MediaSession::find_handshake_key(TimePoint /*now*/, ByteView credential) {
  return direct_sessions_.find_handshake_key(credential);
}

void MediaSession::handle_established(TimePoint now, link::Session& session) {
  request_update(now);
  if (const auto member = direct_sessions_.handle_established(now, session))
    control_.handle_direct_session(now, *member);
}

void MediaSession::handle_record(TimePoint now, link::Session& session, uint8_t type,
                                 ByteView record) {
  if (DirectSessions::is_retained(session)) return;
  Peer& peer = direct_sessions_.get_peer(session);
  const bool is_request = type == kForwardingRequestRecord;
  if (!is_request && type != kDirectMediaRecord) return;
  const auto media = wire::parse_media_record(
      is_request ? wire::kUplinkMediaRecord : wire::kDownlinkMediaRecord, record);
  if (!media) return handle_malformed_record();
  if (!is_request) return handle_media_record(now, peer.member.id, *media);
  const auto packet = make_forwarded_packet(peers_, peer, *media);
  if (packet && rate_controller_.can_forward_video(now)) {
    router_.send_packet(now, *packet);
    ++dependencies_.statistics.forwarded_packet_count;
  }
  if (std::ranges::count(media->header.receivers, attachment.id, &wire::Receiver::member) > 0)
    receiver_.handle_signed_media(now, &peer, *media);
}

void MediaSession::handle_health_change(TimePoint now, link::Session& session) {
  if (!session.is_responsive() && !DirectSessions::is_retained(session))
    locator_publisher_.expedite_keepalive(now);
  request_update(now);
}

void MediaSession::handle_record_expired(TimePoint now, link::Session& session, uint8_t type,
                                         ByteView record) {
  if (DirectSessions::is_retained(session) || type != kDirectMediaRecord ||
      !session.is_responsive())
    return;
  const auto media = wire::parse_media_record(wire::kDownlinkMediaRecord, record);
  if (!media || media->payload.empty()) return;
  sender_.handle_dropped_packet(now, media->header,
                                to_bit(direct_sessions_.get_peer(session).slot));
}

void MediaSession::handle_closed(TimePoint now, link::Session& session) {
  direct_sessions_.handle_closed(session);
  request_update(now);
}

void MediaSession::handle_relay_established(TimePoint now, bool is_primary,
                                            bool may_have_new_address) {
  request_update(now);
  handover_.send_waiting_messages(now);
  if (may_have_new_address) locator_publisher_.invalidate_address();
  if (!is_primary) return;
  for (Peer& peer : peers_.list_peers()) peer.channel.restart_retransmission(now);
}

void MediaSession::handle_reported_address(TimePoint now, const SocketAddress& address) {
  if (locator_publisher_.reveals_address_change(address)) handle_address_change(now);
  direct_sessions_.add_own_address(address);
}

void MediaSession::handle_relayed_media(TimePoint now, const link::Session& session,
                                        const wire::MediaRecord& record, const Payload& storage) {
  if (receiver_.advance_cursor(now, record, storage)) return;
  if (record.header.sender == attachment.id && record.header.track == kHandoverTrack) {
    if (const std::optional<wire::MediaRecord> passed = handover_.handle_record(now, record))
      receiver_.handle_media(now, passed->header.sender, *passed, storage);
    return;
  }
  Peer* peer = peers_.find_peer(record.header.sender);
  const bool is_media = record.header.media_class != wire::MediaClass::kControl;
  // Only control messages are also sent to the third relay, which may be across a split.
  const RelayPath* third_path =
      is_media ? nullptr : attachments_.find_path(attachments_.get_plan().relays[2]);
  const bool is_media_path = third_path == nullptr || third_path->find_session() != &session;
  if (peer != nullptr && is_media_path && peer->overlay_check.handle_relayed_record(now, is_media))
    request_update(now);
  handle_media_record(now, record.header.sender, record, storage);
}

void MediaSession::receive_local_record(TimePoint now, const wire::MediaRecord& record,
                                        const Payload& storage) {
  if (receiver_.advance_cursor(now, record, storage)) return;
  const wire::MediaHeader& header = record.header;
  if (header.media_class == wire::MediaClass::kControl) {
    local_messages_.push_back({header.sender, header.track, storage});
  } else if (!belongs_to_successor(header.sender, header)) {
    receiver_.handle_media(now, header.sender, record, storage);
  }
  wake_driver();
}

void MediaSession::handle_local_messages(TimePoint now) {
  for (const auto& [sender, track, payload] : std::exchange(local_messages_, {})) {
    handle_media_record(
        now, sender,
        {{.media_class = wire::MediaClass::kControl, .track = track}, payload.get_bytes()});
  }
}

void MediaSession::handle_address_change(TimePoint now) {
  // Every session reports the same rebinding, each after its own round trip.
  if (now - kTiming.max_round_trip - kTiming.answer_margin < migration_time_) return;
  migration_time_ = now;
  rate_controller_.handle_address_change(now);
  // Idle sessions would otherwise send to the old address until their next keepalive.
  attachments_.probe_all_relays(now);
  direct_sessions_.expire_pinholes();
  dependencies_.directory.handle_address_change(now);
  dependencies_.is_directory_changed = true;
  request_update(now);
}

void MediaSession::handle_media_record(TimePoint now, MemberId sender,
                                       const wire::MediaRecord& record, const Payload& storage) {
  const bool is_media = record.header.media_class != wire::MediaClass::kControl;
  if (peers_.find_peer(sender) == nullptr) control_.handle_stray_record(now, sender, is_media);
  if (is_media) {
    if (!belongs_to_successor(sender, record.header))
      receiver_.handle_media(now, sender, record, storage);
    return;
  }
  if (record.header.track == kRepairTrack) {
    const Peer* peer = peers_.find_peer(sender);
    const std::optional<RepairMessage> message = parse_repair_message(record.payload);
    if (peer == nullptr || !message) return;
    if (message->is_request()) return sender_.handle_repair_request(now, *peer, *message);
    return receiver_.handle_repair_message(*peer, *message);
  }
  receiver_.close_cursors();
  const membership::RosterVersion version = dependencies_.directory.get_roster().version;
  const Peer* peer = peers_.find_peer(sender);
  const TrackMask blocked_videos = peer != nullptr ? peer->restrictions.get_blocked_videos() : 0;
  // The message may show that a local peer has resumed elsewhere.
  if (control_.handle_message(now, sender, record.payload)) handle_member_change(now);
  // A restricted sender's track is blocked until its announcement, which a keyframe can overtake.
  peer = peers_.find_peer(sender);
  if (peer != nullptr && peer->is_accepted &&
      (blocked_videos & ~peer->restrictions.get_blocked_videos()) != 0)
    receiver_.resume_delivery(now, *peer);
  dependencies_.is_directory_changed |= dependencies_.directory.get_roster().version != version ||
                                        !dependencies_.directory.is_member();
}

void MediaSession::handle_directory_notice(TimePoint now, ByteView record) {
  dependencies_.directory.handle_relayed_push(now, record);
  dependencies_.is_directory_changed = true;
}

// Both hosts can get such a packet, and the new one may start the track there without an echo.
bool MediaSession::belongs_to_successor(MemberId sender, const wire::MediaHeader& header) {
  const Peer* peer = handover_.is_predecessor() ? peers_.find_peer(sender) : nullptr;
  return peer != nullptr && follows_later_move(*peer, header);
}

void MediaSession::remove_peer(TimePoint now, Peer& peer) {
  control_.handle_departure(now, peer);
  direct_sessions_.close_sessions(now, peer);
  sender_.remove_receiver(peer.slot);
  receiver_.remove_peer(now, peer);
  peers_.remove_peer(peer.slot);
}

void MediaSession::update_state(TimePoint now) {
  if (!member_) return;
  receiver_.close_cursors();
  const ClientSettings& settings = dependencies_.settings;
  const ReplayRequest replay =
      transport_->update_attachments(now, *this, peers_, has_track(/*includes_muted=*/true));
  // The peers answer only the new host, and their silence must not change this one's paths.
  if (has_handed_over()) {
    direct_sessions_.close_all_sessions(now);
    router_.update_routes(now);
    update_time_ = kNever;
    return;
  }
  dependencies_.is_directory_changed |= locator_publisher_.update_locators(
      now, *member_, !has_track(/*includes_muted=*/true) && !get_data_exchange().is_active(now));
  const bool has_unmuted_track = has_track(/*includes_muted=*/false);
  for (Peer& peer : peers_.list_peers()) {
    peer.overlay_check.update_state(
        now,
        {has_unmuted_track && attachments_.has_relay() && peer.local_member == nullptr &&
             (!attachments_.is_overloaded(now) || peer.overlay_check.is_bypassed()),
         peer.remote_state.has_no_relay(), peer.find_direct_session() != nullptr},
        peer.channel);
    update_permission(peer, *member_);
    // A later member may still be attaching. What it was sent meanwhile would be lost.
    peer.is_subscribed =
        peer.is_permitted && (peer.member.id < member_->id || !peer.remote_state.relays().empty());
  }
  sender_.set_publish_permission(can_publish());
  sender_.update_tracks(now);
  proto::PeerState state = describe_local_state(now);
  direct_sessions_.announce_addresses(locator_publisher_.get_locators().reflexive_address, state);
  direct_sessions_.update_sessions(now, attachments_.needs_direct_sessions(now),
                                   has_track(/*includes_muted=*/true));
  const TransportMode previous_mode = router_.get_mode();
  const PeerMask rerouted_peers = router_.update_routes(now);
  // Video that was queued as one copy for the relay would now cost one per receiver.
  for_each_slot(rerouted_peers, [&](size_t slot) {
    if (peers_.get_peer(slot).route == Route::kDirect) sender_.discard_video(slot);
  });
  if (previous_mode == TransportMode::kConnecting && router_.is_ready()) {
    sender_.handle_first_path(now);
  }
  sender_.resume_immediately(router_.get_mode() != previous_mode ? ~0 : rerouted_peers);

  const auto uplink_demand = uplink_planner_.update_plan(now, member_->id, state.tracks());
  downlink_demand_ = allocate_downlink(
      now, find_last_receive_time(), peers_, member_->id, settings.video_preferences,
      rate_controller_.get_downlink_capacity(), settings.downlink_limit);
  // A source's mean rate does not show that an outdated limit delays its large frames.
  downlink_demand_.is_restricted |= receiver_.has_slow_frames(now);
  rate_controller_.set_demand(now, peers_, uplink_demand,
                              router_.has_only_local_peers() ? Demand{} : downlink_demand_);
  sender_.replay_history(now, TrackKind::kAudio, replay.audio_start_time, ~rerouted_peers);
  sender_.replay_history(now, TrackKind::kVideo, replay.video_start_time, ~rerouted_peers);
  sender_.refresh_static_video(now, replay.video_start_time, ~rerouted_peers);
  for (Peer& peer : peers_.list_peers()) {
    follow_relay_changes(now, peer);
    receiver_.follow_pauses(now, peer);
  }

  if (const auto forwarder = uplink_planner_.get_forwarder()) {
    state.set_forwarder(to_integer(*forwarder));
    state.set_signing_key(std::string(as_text(signer_.get_public_key())));
    state.set_forwarded_kbps(uplink_planner_.get_forwarded_kbps());
  }
  control_.publish_state(now, std::move(state));
  update_time_ = std::min({locator_publisher_.get_next_deadline(),
                           has_unmuted_track ? now + kActiveUpdateInterval : kNever});
  has_unreported_update_ = true;
}

void MediaSession::follow_relay_changes(TimePoint now, Peer& peer) {
  const RelayId remote_relay = peer.member.locators.relays[0];
  const RelayId local_relay = attachments_.get_plan().relays[0];
  const bool has_peer_moved = std::exchange(peer.remote_relay, remote_relay) != remote_relay;
  if (std::exchange(peer.local_relay, local_relay) != local_relay || has_peer_moved)
    receiver_.handle_path_change(now, peer);
  // A client that has lost the same relays replays to everyone. Video waits for its requests, since
  // one copy then serves all the peers that have moved.
  if (!has_peer_moved || peer.remote_state.outage_ms() == 0 ||
      attachments_.has_lost_two_relays(now))
    return;
  sender_.replay_history(
      now, TrackKind::kAudio,
      now - peer.remote_state.outage_ms() * 1ms - peer.channel.get_round_trip_time(),
      to_bit(peer.slot));
}

TimePoint MediaSession::find_last_receive_time() const {
  const link::Session* primary = attachments_.get_primary_session();
  TimePoint time = primary != nullptr ? primary->get_last_receive_time() : TimePoint::min();
  for (const Peer& peer : peers_.list_peers()) {
    if (const link::Session* session = peer.find_direct_session())
      time = std::max(time, session->get_last_receive_time());
  }
  return time;
}

bool MediaSession::has_track(bool includes_muted) const {
  const TrackCatalog& catalog = dependencies_.settings.tracks;
  for (size_t id = 0; id < catalog.get_id_limit(); ++id) {
    const TrackCatalog::Entry* entry = catalog.find_track(id);
    if (entry != nullptr && (includes_muted || !entry->is_muted)) return true;
  }
  return std::ranges::any_of(peers_.list_peers(), [&](const Peer& peer) {
    return std::ranges::any_of(peer.remote_state.tracks(), [&](const proto::Track& track) {
      return includes_muted || !track.is_muted();
    });
  });
}

proto::PeerState MediaSession::describe_local_state(TimePoint now) const {
  proto::PeerState state;
  encode_locators(locator_publisher_.get_locators(), state);
  if (has_track(/*includes_muted=*/false))
    state.set_outage_ms(attachments_.get_outage_duration() / 1ms);
  const TrackCatalog& catalog = dependencies_.settings.tracks;
  for (size_t id = 0; id < catalog.get_id_limit(); ++id) {
    const TrackCatalog::Entry* entry = catalog.find_track(id);
    if (entry == nullptr) continue;
    proto::Track& track = *state.add_tracks();
    track.set_id(id);
    track.set_generation(entry->generation);
    track.set_first_sequence(sender_.get_track(id).first_sequence);
    track.set_is_video(entry->config.kind == TrackKind::kVideo);
    track.set_codec(entry->config.codec);
    track.set_label(entry->config.label);
    track.set_simulcast_group(entry->config.simulcast_group);
    track.set_layer(entry->config.layer);
    track.set_is_muted(entry->is_muted);
    track.set_rate_kbps(sender_.get_announced_kbps(now, id));
    track.set_follows_target(sender_.get_track(id).meter.follows_target());
  }
  return state;
}

std::vector<membership::HeardMember> MediaSession::list_heard_members() {
  std::vector<membership::HeardMember> heard_members;
  for (const Peer& peer : peers_.list_peers())
    heard_members.push_back({peer.member.id, get_receive_time(peer)});
  return heard_members;
}

void MediaSession::report_events() {
  EventQueue& events = dependencies_.events;
  for (const auto& [event, track] : control_.take_track_events()) {
    events.push_event(TrackChange{event, track});
  }
  if (reported_status_.mode != router_.get_mode() ||
      reported_status_.withheld_tracks != uplink_planner_.get_withheld_tracks()) {
    reported_status_ = {router_.get_mode(), uplink_planner_.get_withheld_tracks()};
    events.push_event(reported_status_);
  }
  const uint64_t target_bit_rate = uplink_planner_.get_target_bit_rate();
  if (std::exchange(reported_target_bit_rate_, target_bit_rate) != target_bit_rate) {
    events.push_event(TargetBitRate{target_bit_rate});
  }
}

}  // namespace listcast::client
