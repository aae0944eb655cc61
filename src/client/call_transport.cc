#include "client/call_transport.h"

#include "base/assert.h"
#include "client/paths/direct_sessions.h"

namespace listcast::client {
namespace {

// Only the other members of the call ever connect to a client. The queue holds the largest
// keyframes, so that only max_queue_delay and an overload drop video.
link::EndpointOptions make_endpoint_options(bool is_shared) {
  const size_t member_count = is_shared ? kMaxCallSize : 1;
  return {.max_queue_size = 4 * 1024 * 1024,
          .max_session_count = 128 * member_count,
          .max_handshakes_per_second = 100.0 * static_cast<double>(member_count),
          .reports_packet_results = true,
          .shares_budget = true,
          .max_queue_delay = kMaxVideoQueueDelay};
}

bool is_relay_session(const link::Session& session) {
  return get_session_kind(session) == kRelaySessionTag;
}

// See AttachedMember::OwnSession.
bool is_own_session(const link::Session& session) {
  return is_relay_session(session) && session.get_tag() != kRelaySessionTag;
}

// Whether the delays and losses of `session` tell something about the transport's paths.
bool is_measured(const link::Session& session) {
  return !DirectSessions::is_retained(session) && !is_own_session(session);
}

}  // namespace

CallTransport::CallTransport(const TransportOptions& options, DatagramSink& sink,
                             link::CloseRepeater& close_repeater, Random& random)
    : topology_(options.topology),
      endpoint_(make_endpoint_options(options.attachment.requests_sharing), *this, sink, random),
      attachments_(*topology_, options.attachment, endpoint_, random),
      rate_controller_(endpoint_, attachments_, options.max_direct_bits_per_second) {
  endpoint_.set_close_repeater(close_repeater);
}

void CallTransport::add_member(TimePoint now, CallId call, TransportMember& member,
                               const PeerTable& peers) {
  now_ = now;
  call_ = call;
  members_.push_back(&member);
  rate_controller_.add_member(peers);
  attachments_.announce_ticket(now, call, member.attachment);
  if (const std::optional<SocketAddress> address = attachments_.get_locators().reflexive_address)
    member.handle_reported_address(now, *address);
  for (TransportMember* other : members_) {
    if (other != &member) other->handle_member_change(now);
  }
}

void CallTransport::remove_member(TimePoint now, TransportMember& member, const PeerTable& peers) {
  std::erase(members_, &member);
  rate_controller_.remove_member(peers);
  attachments_.remove_member(now, member.attachment);
  for (TransportMember* other : members_) other->handle_member_change(now);
}

TransportMember* CallTransport::resolve_member(MemberId id, uint32_t epoch) {
  TransportMember* newest = nullptr;
  for (TransportMember* member : members_) {
    AttachedMember& attachment = member->attachment;
    if (attachment.id != id) continue;
    if (attachment.epoch < epoch) {
      attachment.is_superseded = true;
    } else if (newest == nullptr || attachment.epoch > newest->attachment.epoch) {
      newest = member;
    }
  }
  return newest;
}

void CallTransport::set_topology(TimePoint now,
                                 std::shared_ptr<const topology::Topology> topology) {
  if (topology == topology_) return;
  attachments_.set_topology(now, *topology);
  topology_ = std::move(topology);
}

// All members have the same directory shard and the same peers, so the first one's view suffices.
void CallTransport::set_directory_round_trip(TimePoint now, const TransportMember& member,
                                             Duration round_trip_time) {
  if (!members_.empty() && &member == members_.front())
    attachments_.set_directory_round_trip(now, round_trip_time);
}

ReplayRequest CallTransport::update_attachments(TimePoint now, TransportMember& member,
                                                const PeerTable& peers, bool has_tracks) {
  if (&member == members_.front()) attachments_.follow_peers(now, peers);
  attachments_.set_has_tracks(now, member.attachment, has_tracks);
  if (now >= attachments_.get_next_deadline()) {
    const ReplayRequest replay = attachments_.update_attachments(now);
    for (TransportMember* other : members_) {
      const ReplayRequest pending = other->attachment.pending_update.value_or(replay);
      other->attachment.pending_update = {
          std::min(pending.audio_start_time, replay.audio_start_time),
          std::min(pending.video_start_time, replay.video_start_time)};
      if (other != &member) other->request_update(now);
    }
  }
  return std::exchange(member.attachment.pending_update, std::nullopt).value_or(ReplayRequest{});
}

void CallTransport::handle_datagram(TimePoint now, const SocketAddress& source,
                                    MutableBytes datagram, Duration read_delay) {
  now_ = now;
  if (!members_.empty()) endpoint_.handle_datagram(now, source, datagram, read_delay);
}

void CallTransport::handle_timeout(TimePoint now) {
  now_ = now;
  if (members_.empty()) return;
  attachments_.send_due_records(now);
  endpoint_.handle_timeout(now);
}

TimePoint CallTransport::get_next_deadline() const {
  return std::min(endpoint_.get_next_deadline(), attachments_.get_send_deadline());
}

void CallTransport::add_to_working_set(WorkingSet& set, bool carries_media) const {
  endpoint_.add_timers_to_working_set(set);
  attachments_.add_send_deadline_to_working_set(set);
  const link::Session* session = attachments_.get_primary_session();
  if (!carries_media || session == nullptr) return;
  set.add_members(*this, rate_controller_);
  set.add_members(call_, now_);
  set.add_elements(members_);
  set.add_object(attachments_.get_primary());
  session->add_to_working_set(set);
}

void CallTransport::add_to_idle_working_sets(WorkingSet& common_set, WorkingSet& relay_set) const {
  common_set.add_members(topology_, rate_controller_);
  common_set.add_members(call_, now_);
  common_set.add_elements(members_);
  relay_set.add_elements(attachments_.get_paths());
  endpoint_.add_to_working_set(relay_set);
}

std::optional<Key> CallTransport::find_handshake_key(TimePoint now, ByteView credential) {
  TransportMember* member = find_responder(credential);
  return member != nullptr ? member->get_direct_handler().find_handshake_key(now, credential)
                           : std::nullopt;
}

void CallTransport::handle_established(TimePoint now, link::Session& session) {
  if (is_own_session(session)) {
    TransportMember& member = get_owner(session);
    attachments_.get_registry().handle_own_session(now, member.attachment, session);
    return member.handle_relay_established(
        now, &get_transport_session(session) == attachments_.get_primary_session(), false);
  }
  rate_controller_.handle_established(now, session);
  attachments_.compare_silent_paths(now, session, now - session.get_statistics().smoothed_rtt);
  if (is_relay_session(session)) return handle_relay_established(now, session);
  // An accepted session has no tag yet, and its member may have left since the handshake.
  TransportMember* member =
      session.get_tag() != 0 ? &get_owner(session) : find_responder(session.get_credential());
  if (member == nullptr) return endpoint_.close(now, session);
  member->get_direct_handler().handle_established(now, session);
}

void CallTransport::handle_relay_established(TimePoint now, link::Session& session) {
  // A pause of this process can outlast the session and its NAT mapping without a failed path. The
  // first standby to reconnect can then become the primary.
  const bool may_have_new_address =
      session.get_statistics().epoch > 1 && attachments_.has_reported_address(session);
  attachments_.handle_established(now, session);
  for (TransportMember* member : members_) {
    member->handle_relay_established(now, &session == attachments_.get_primary_session(),
                                     may_have_new_address);
  }
}

void CallTransport::handle_record(TimePoint now, link::Session& session, uint8_t type,
                                  ByteView record) {
  if (!is_relay_session(session)) {
    get_owner(session).get_direct_handler().handle_record(now, session, type, record);
  } else if (type == wire::kSharedMediaRecord || type == wire::kDownlinkMediaRecord) {
    handle_relayed_media(now, session, type, record);
  } else if (type == wire::kAttachmentStatusRecord && !is_own_session(session)) {
    handle_status(now, session, record);
  } else if (type == wire::kDirectoryNoticeRecord) {
    for (TransportMember* member : members_) member->handle_directory_notice(now, record);
  }
}

void CallTransport::handle_relayed_media(TimePoint now, link::Session& session, uint8_t type,
                                         ByteView record) {
  std::optional<wire::MediaRecord> media = wire::parse_media_record(type, record);
  if (!media) return get_owner(session).handle_malformed_record();
  const link::Session& transport_session = get_transport_session(session);
  if (&transport_session != attachments_.get_primary_session())
    attachments_.probe_idle_primary(now);
  Payload storage = endpoint_.get_record_storage();
  if (type == wire::kDownlinkMediaRecord)
    return get_owner(session).handle_relayed_media(now, transport_session, *media, storage);
  if (!storage) {
    storage = Payload(media->payload);
    media->payload = storage.get_bytes();
  }
  for (TransportMember* member : members_) {
    if (member->attachment.is_receiver(media->header.receivers))
      member->handle_relayed_media(now, session, *media, storage);
  }
}

void CallTransport::handle_status(TimePoint now, link::Session& session, ByteView record) {
  const std::optional<wire::AttachmentStatus> status = wire::parse_attachment_status(record);
  if (!status) return;
  for (TransportMember* member : members_)
    member->handle_reported_address(now, status->reflexive_address);
  attachments_.handle_status(now, session, *status);
}

void CallTransport::handle_health_change(TimePoint now, link::Session& session) {
  if (!is_relay_session(session)) {
    get_owner(session).get_direct_handler().handle_health_change(now, session);
  } else if (!is_own_session(session)) {
    attachments_.handle_health_change(now, session);
    request_updates(now);
  } else if (!session.is_responsive() || session.is_suspect()) {
    // The transport's session may be idle, and would notice a failure much later.
    attachments_.probe_relay(now, get_transport_session(session));
  }
}

void CallTransport::handle_record_expired(TimePoint now, link::Session& session, uint8_t type,
                                          ByteView record) {
  if (!is_relay_session(session))
    return get_owner(session).get_direct_handler().handle_record_expired(now, session, type,
                                                                         record);
  // What another relay session held has been replayed on the current one.
  const RelayPath* media_path = attachments_.find_path(attachments_.get_plan().media_relay);
  if (!session.is_responsive() || media_path == nullptr ||
      &get_transport_session(session) != media_path->find_session())
    return;
  const std::optional<wire::MediaRecord> media = wire::parse_media_record(type, record);
  if (!media || media->payload.empty()) return;
  if (!wire::is_shared_media(type)) return get_owner(session).handle_expired_media(now, *media);
  for (TransportMember* member : members_) {
    if (member->attachment.id == media->header.sender) member->handle_expired_media(now, *media);
  }
}

void CallTransport::handle_closed(TimePoint now, link::Session& session) {
  get_owner(session).get_direct_handler().handle_closed(now, session);
}

void CallTransport::handle_feedback(TimePoint now, link::Session& session,
                                    const link::FeedbackSample& sample) {
  if (!is_measured(session) || !sample.rtt) return;
  if (!is_relay_session(session))
    return attachments_.compare_silent_paths(now, session, sample.outbound_send_time);
  attachments_.handle_answer(now, session, sample);
  rate_controller_.handle_feedback(now, session, sample);
}

// The keepalives of a dormant client say nothing about the capacity of its link.
void CallTransport::handle_acknowledgements(TimePoint now, link::Session& session,
                                            std::span<const link::PacketResult> results) {
  if (!is_measured(session) || attachments_.uses_keepalive_scheduler(now)) return;
  rate_controller_.handle_acknowledgements(now, session, results);
  if (rate_controller_.needs_allocation()) request_updates(now);
}

void CallTransport::handle_arrivals(TimePoint now, link::Session& session,
                                    std::span<const link::PacketResult> results) {
  if (!is_measured(session) || attachments_.uses_keepalive_scheduler(now)) return;
  rate_controller_.handle_arrivals(now, session, results);
  if (rate_controller_.needs_allocation()) request_updates(now);
}

void CallTransport::handle_peer_migration(TimePoint now, link::Session& /*session*/) {
  request_updates(now);
}

void CallTransport::handle_local_migration(TimePoint now, link::Session& session) {
  if (DirectSessions::is_retained(session)) return;
  for (TransportMember* member : members_) member->handle_address_change(now);
}

void CallTransport::request_updates(TimePoint now) const {
  for (TransportMember* member : members_) member->request_update(now);
}

TransportMember& CallTransport::get_owner(const link::Session& session) const {
  const uint64_t serial_number = session.get_tag() >> kSerialNumberShift;
  if (serial_number == 0) return *members_.front();
  const auto owner = std::ranges::find_if(members_, [&](const TransportMember* member) {
    return member->attachment.serial_number == serial_number;
  });
  LISTCAST_ASSERT(owner != members_.end());
  return **owner;
}

// The latest member comes first, because it may have resumed an earlier one.
TransportMember* CallTransport::find_responder(ByteView credential) const {
  const auto responder =
      std::find_if(members_.rbegin(), members_.rend(),
                   [&](const TransportMember* member) { return member->is_responder(credential); });
  return responder != members_.rend() ? *responder : nullptr;
}

link::Session& CallTransport::get_transport_session(link::Session& session) const {
  if (!is_own_session(session)) return session;
  return *std::ranges::find(get_owner(session).attachment.own_sessions, &session,
                            &AttachedMember::OwnSession::session)
              ->transport_session;
}

}  // namespace listcast::client
