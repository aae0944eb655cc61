#include "relay/attachments.h"

#include <map>
#include <utility>

#include "base/assert.h"
#include "cluster/key_roles.h"
#include "relay/hold_policy.h"
#include "relay/media_transport.h"
#include "telemetry/gateway_credential.h"

namespace listcast::relay {
namespace {

// A client has moved within a handshake and a few round trips.
constexpr Duration kMoveDuration = 5s;
// Pauses in media that are shorter than the loss window do not interrupt a link's measurement.
constexpr Duration kMeasurementTimeout = telemetry::kWindowSeconds * 1s;
static_assert(UplinkPolicer::kDecayInterval == telemetry::kSampleInterval);

// A failed client's retries are about a round trip and one sampling interval apart.
TimePoint get_client_deadline(const link::Session& session) {
  return session.get_last_receive_time() + session.get_statistics().latest_rtt +
         telemetry::kSampleInterval + telemetry::kMaxHomeLinkQueueDelay;
}

}  // namespace

Attachments::Attachments(RelayId self, const RelayConfig& config,
                         std::function<WallTime()> read_wall_clock, MediaHandler& media_handler,
                         telemetry::RelayTelemetry& telemetry, DatagramSink& sink, Random& random)
    : ticket_keys_(config.keys.ticket),
      gateway_keys_(cluster::list_gateway_keys(config.keys)),
      read_wall_clock_(std::move(read_wall_clock)),
      media_handler_(media_handler),
      telemetry_(telemetry),
      endpoint_({.max_queue_size = 1024 * 1024,
                 .max_paced_queue_size = 4 * 1024 * 1024,
                 .responder_id = to_integer(self)},
                *this, sink, random) {
  endpoint_.set_accepts_shared_sessions(true);
}

void Attachments::apply_config(const RelayConfig& config) {
  ticket_keys_ = config.keys.ticket;
  gateway_keys_ = cluster::list_gateway_keys(config.keys);
}

std::optional<Key> Attachments::find_handshake_key(TimePoint /*now*/, ByteView credential) {
  const std::optional<auth::OpenedTicket> ticket = auth::open_ticket(ticket_keys_, credential);
  if (!ticket || ticket->claims.expiry < read_wall_clock_()) return std::nullopt;
  return ticket->secret;
}

void Attachments::handle_record(TimePoint now, link::Session& session, uint8_t type,
                                ByteView record) {
  Attachment& attachment = attachments_[session.get_tag()];
  if (type == wire::kGatewayCredentialRecord) return handle_gateway_credential(attachment, record);
  // Each handler returns false if `record` is malformed.
  const bool is_media =
      attachment.sharing ? wire::is_shared_media(type) : type == wire::kUplinkMediaRecord;
  if ((is_media && handle_uplink_media(now, attachment, type, record)) ||
      (type == wire::kMemberListRecord && handle_member_list(now, session, record)) ||
      (type == wire::kDownlinkControlRecord && handle_downlink_control(now, attachment, record)) ||
      (type == wire::kDeniedSendersRecord && handle_denied_senders(attachment, record)) ||
      (type == wire::kAssignmentRecord && handle_assignment(now, attachment, record)) ||
      (type == wire::kLossReportRecord && handle_loss_report(now, attachment, record)) ||
      (type == wire::kTicketRenewalRecord && handle_ticket_renewal(attachment, record))) {
    return;
  }
  telemetry_.count_dropped(telemetry::DropReason::kMalformed);
}

bool Attachments::handle_uplink_media(TimePoint now, Attachment& attachment, uint8_t type,
                                      ByteView record) {
  auto media = wire::parse_media_record(type, record);
  if (!media) return false;
  wire::MediaHeader& header = media->header;
  header.call = attachment.hop.call;
  if (attachment.sharing)
    header.held_time = std::max(header.held_time, get_gateway_held_time(attachment.members.size()));
  header.sender = attachment.sharing ? wire::resolve_alias(header.sender) : attachment.hop.member;
  // The record can overtake the list that adds its sender, or follow the one that removes it.
  Member* sender = attachment.find_member(header.sender);
  if (sender == nullptr) sender = attachment.find_member(wire::get_alias(header.sender));
  if (sender == nullptr) {
    telemetry_.count_dropped(telemetry::DropReason::kNoAttachment);
    return true;
  }
  if (!sender->policer.admit_record(now, *media)) {
    telemetry_.count_dropped(telemetry::DropReason::kRateLimited);
    media->payload = {};
    if (header.is_probe || header.media_class == wire::MediaClass::kControl ||
        !sender->policer.admit_record(now, *media)) {
      return true;
    }
  }
  media_handler_.handle_media(now, endpoint_.get_arrival_time(),
                              telemetry::Hop::for_client(header.call, header.sender), *media);
  return true;
}

bool Attachments::handle_denied_senders(const Attachment& attachment, ByteView record) {
  const auto denied = wire::parse_denied_senders(record);
  if (!denied) return false;
  for (const Member& member : attachment.members)
    find_downlink(attachment.hop.call, member.id)->set_denied_senders(denied->members);
  if (attachment.sharing) attachment.sharing->denied_senders = denied->members;
  return true;
}

bool Attachments::handle_assignment(TimePoint now, Attachment& attachment, ByteView record) {
  const auto assignment = wire::parse_assignment(record);
  if (!assignment) return false;
  attachment.home_relay = assignment->home_relay;
  attachment.pin_end =
      now + std::min<Duration>(assignment->pin_duration_ms * 1ms, wire::kPinDuration);
  return true;
}

bool Attachments::handle_loss_report(TimePoint now, Attachment& attachment, ByteView record) {
  ByteReader reader(record);
  const MemberId member = attachment.sharing ? reader.read<MemberId>() : attachment.hop.member;
  return reader.is_valid() && (attachment.find_member(member) == nullptr ||
                               telemetry_.receive_loss_report(
                                   now, telemetry::Hop::for_client(attachment.hop.call, member),
                                   reader.read_remainder()));
}

void Attachments::handle_gateway_credential(const Attachment& attachment, ByteView record) {
  const std::optional<std::string> name = telemetry::open_gateway_credential(gateway_keys_, record);
  if (!name) return telemetry_.count_dropped(telemetry::DropReason::kUnauthenticated);
  for (const Member& member : attachment.members)
    telemetry_.set_gateway(telemetry::Hop::for_client(attachment.hop.call, member.id), *name);
  if (attachment.sharing) attachment.sharing->gateway_name = *name;
}

bool Attachments::handle_downlink_control(TimePoint now, Attachment& attachment, ByteView record) {
  const auto control = wire::parse_downlink_control(record);
  if (!control) return false;
  attachment.session->set_pacing_rate(now, control->pacing_rate_kbps * 1000.0);
  const CallId call = attachment.hop.call;
  auto& limit = attachment.sharing ? attachment.sharing->queue_delay_limit
                                   : find_downlink(call, attachment.hop.member)->queue_delay_limit;
  if (!limit) limit = std::make_shared<QueueDelayLimit>();
  limit->set_pacing_rate(control->pacing_rate_kbps * 1000.0);
  for (const Member& member : attachment.members)
    find_downlink(call, member.id)->queue_delay_limit = limit;
  const size_t probe_size = size_t{control->probe_rate_kbps} * control->probe_duration_ms / 8;
  if (control->probe_rate_kbps > 0 && !attachment.members.empty() &&
      attachment.members.front().policer.admit_padding(now, probe_size)) {
    attachment.session->start_capacity_probe(now, control->probe_rate_kbps * 1000.0,
                                             control->probe_duration_ms * 1ms);
  }
  return true;
}

// Samples show no outage of a spare session, so its gaps would count as loss when they open.
void Attachments::discard_unsampled_outage(TimePoint now, const Attachment& attachment) {
  if (attachment.may_be_active || attachment.members.empty() ||
      attachment.failure_time > now - telemetry::LinkOutageDetector::kMaxBlackoutDuration)
    return;
  const link::Session& session = *attachment.session;
  telemetry_.sample_link(now, attachment.hop, session.get_statistics(), /*is_responsive=*/true,
                         session.get_peer_address(), /*is_idle=*/true);
  telemetry_.discard_pending_loss(attachment.hop);
}

void Attachments::handle_health_change(TimePoint now, link::Session& session) {
  Attachment& attachment = attachments_[session.get_tag()];
  if (session.is_responsive()) {
    discard_unsampled_outage(now, attachment);
    attachment.failure_time = kNever;
  } else if (attachment.failure_time == kNever) {
    attachment.failure_time = now;
    media_handler_.handle_path_suspect(now, attachment.hop, session);
  }
}

void Attachments::handle_record_expired(TimePoint now, link::Session& session, uint8_t type,
                                        ByteView record) {
  send_drop_notice(now, session, type, record);
  // The keyframes that receivers now need would expire behind the same backlog.
  if (session.get_queue_delay(now) > session.get_max_queue_delay() * 15 / 16)
    session.expire_bulk_records(now);
}

void Attachments::handle_closed(TimePoint now, link::Session& session) {
  remove_attachment(now, session);
}

void Attachments::handle_peer_migration(TimePoint now, link::Session& session) {
  send_status(now, attachments_[session.get_tag()]);
}

void Attachments::transfer_slots(TimePoint now, const std::bitset<256>& slots,
                                 Attachments& target) {
  endpoint_.transfer_sessions(now, slots, target.endpoint_);
  for (Attachment& attachment : std::exchange(attachments_, {})) {
    Attachments& owner = slots[attachment.session->get_slot()] ? target : *this;
    attachment.session->set_tag(owner.attachments_.size());
    LISTCAST_ASSERT(member_count_ >= attachment.members.size());
    member_count_ -= attachment.members.size();
    owner.member_count_ += attachment.members.size();
    if (&owner != this) target.calls_.insert(calls_.extract(attachment.hop.call));
    owner.attachments_.push_back(std::move(attachment));
  }
  target.latest_ticket_expiry_ = std::max(target.latest_ticket_expiry_, latest_ticket_expiry_);
}

void Attachments::set_load_percent(uint8_t load_percent) {
  // Each change of is_busy_ sends a status to every active attachment, hence the hysteresis.
  constexpr uint8_t kBusyStartPercent = 80;
  constexpr uint8_t kBusyEndPercent = 70;
  load_percent_ = load_percent;
  is_busy_ = load_percent >= (is_busy_ ? kBusyEndPercent : kBusyStartPercent);
}

void Attachments::close_all(TimePoint now) {
  while (!attachments_.empty()) close_attachment(now, *attachments_.back().session);
}

// An idle attachment hears of isolation when it next sends, so that a flapping status costs nothing
// per idle client.
void Attachments::set_status(TimePoint now, const RelayStatus& status) {
  if (std::exchange(status_, status) == status) return;
  for (Attachment& attachment : attachments_) {
    const RelayStatus& sent = attachment.sent_status;
    if (status != sent && (status.is_draining != sent.is_draining || sent.is_isolated ||
                           attachment.session->is_active(now))) {
      send_status(now, attachment);
    }
  }
}

void Attachments::handle_feedback(TimePoint now, link::Session& session,
                                  const link::FeedbackSample& /*sample*/) {
  Attachment& attachment = attachments_[session.get_tag()];
  discard_unsampled_outage(now, attachment);
  attachment.may_be_active = true;
  attachment.media_start_time =
      session.carries_media(now) ? std::min(attachment.media_start_time, now) : kNever;
  if (attachment.sent_status != status_) send_status(now, attachment);
}

void Attachments::move_calls(TimePoint now, const LoadTable::Moves& moves) {
  for (Attachment& attachment : attachments_) {
    const auto move = moves.find(attachment.hop.call);
    if (move == moves.end()) continue;
    const auto [target, home_relay] = move->second;
    if (target != attachment.move_to &&
        (home_relay == kNoRelay || home_relay == attachment.home_relay)) {
      set_move_target(now, attachment, target);
    }
  }
}

void Attachments::set_move_target(TimePoint now, Attachment& attachment, RelayId target) const {
  attachment.move_to = target;
  attachment.move_end = target != kNoRelay ? now + kMoveDuration : kNever;
  if (target != kNoRelay) attachment.pin_end = now + wire::kPinDuration;
  send_status(now, attachment);
}

void Attachments::send_status(TimePoint now, Attachment& attachment) const {
  link::Session& session = *attachment.session;
  const Bytes record = wire::encode_attachment_status(
      {status_.is_draining, status_.is_isolated, session.get_peer_address(), status_.is_starting,
       load_percent_, attachment.move_to, status_.is_busy, telemetry_.is_enabled(),
       attachment.sharing ? attachment.sharing->displaced_members
                          : std::vector<wire::DisplacedMember>(),
       /*accepts_held_media=*/true});
  session.send_record(now, wire::kAttachmentStatusRecord, {}, Payload(record),
                      {.reliability = link::Reliability::kLatestValue});
  attachment.sent_status = status_;
}

// A member's copies are sent by this relay or by those of its receivers, so the larger of its two
// rates counts a copy within a call about once.
std::vector<LoadTable::CallWork> Attachments::list_calls(TimePoint now) const {
  std::map<CallId, LoadTable::CallWork> calls;
  for (const Attachment& attachment : attachments_) {
    if (!attachment.may_be_active || attachment.move_to != kNoRelay || attachment.members.empty() ||
        !attachment.session->carries_media(now))
      continue;
    LoadTable::CallWork& call = calls[attachment.hop.call];
    double work = 0;
    for (const Member& member : attachment.members) {
      work += UplinkPolicer::compute_rate(
          std::max(member.policer.get_copy_count(),
                   find_downlink(attachment.hop.call, member.id)->copy_count),
          now - std::min(now, attachment.media_start_time));
    }
    call.call = attachment.hop.call;
    call.work += work;
    if (call.backup == kNoRelay) {
      call.backup = find_downlink(attachment.hop.call, attachment.hop.member)->backup;
    }
    if (call.home_relay == kNoRelay) call.home_relay = attachment.home_relay;
    if (attachment.home_relay == call.home_relay && call.home_relay != kNoRelay)
      call.remote_site_work += work;
  }
  // A muted member may be the only one that remembers the last move.
  for (const Attachment& attachment : attachments_) {
    if (now >= attachment.pin_end) continue;
    if (const auto call = calls.find(attachment.hop.call); call != calls.end())
      call->second.is_pinned = true;
  }
  std::vector<LoadTable::CallWork> list;
  list.reserve(calls.size());
  for (const auto& [id, call] : calls) list.push_back(call);
  return list;
}

void Attachments::sample_links(TimePoint now) {
  close_expired_attachments(now);
  for (Attachment& attachment : attachments_) {
    for (Member& member : attachment.members) member.policer.decay_weights();
    if (now >= attachment.move_end) set_move_target(now, attachment, kNoRelay);
    link::Session& session = *attachment.session;
    // An idle session is sampled once per keepalive, and any other in every round.
    if ((attachment.is_idle && !attachment.may_be_active) || attachment.members.empty()) continue;
    // A session that failed while it was active stays sampled, so that its outage is timed.
    attachment.may_be_active =
        attachment.may_be_active && (session.is_active(now) || !session.is_responsive());
    if (attachment.may_be_active) attachment.activity_time = now;
    if (!session.carries_media(now)) attachment.media_start_time = kNever;
    // A client retries a spare path rarely, so its outage would seem to last until then.
    if (attachment.may_be_active && !session.is_responsive() &&
        session.get_last_receive_time() < now - telemetry::kSampleInterval) {
      session.send_feedback(now);
    }
    attachment.is_idle = attachment.activity_time < now - kMeasurementTimeout;
    for (const Member& member : attachment.members) {
      uint32_t& copy_count = find_downlink(attachment.hop.call, member.id)->copy_count;
      if (attachment.media_start_time == kNever) copy_count = 0;
      UplinkPolicer::decay_count(copy_count);
    }
    telemetry_.sample_link(now, attachment.hop, session.get_statistics(),
                           session.is_responsive() || !attachment.may_be_active,
                           session.get_peer_address(), attachment.is_idle,
                           get_client_deadline(session));
  }
}

}  // namespace listcast::relay
