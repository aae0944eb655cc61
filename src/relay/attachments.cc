#include "relay/attachments.h"

#include <utility>

#include "auth/ticket.h"

namespace listcast::relay {
namespace {

// An attachment may cause this many bytes of output: 36 Mbit/s to each of 11 receivers.
constexpr double kMaxFanOutBytesPerSecond = 50e6;
constexpr double kMaxFanOutBurstSize = 16e6;
// A copy costs the relay about as much as this many bytes, however small it is.
constexpr size_t kMinCopyCost = 500;
// Status records are not acknowledged. They are repeated in answer to the client's feedback: after
// a change a few times at doubling intervals, and then at this interval while a flag is set.
constexpr Duration kStatusInterval = 200ms;
constexpr uint8_t kStatusRepetitionCount = 3;

}  // namespace

Attachments::Attachments(TimePoint now, const RelayConfig& config,
                         std::function<WallTime()> read_wall_clock, MediaHandler& media_handler,
                         telemetry::RelayTelemetry& telemetry, DatagramSink& sink, Random& random)
    : start_time_(now),
      ticket_keys_(config.keys.ticket),
      read_wall_clock_(std::move(read_wall_clock)),
      media_handler_(media_handler),
      telemetry_(telemetry),
      endpoint_({.max_queue_size = 1024 * 1024}, *this, sink, random) {}

std::optional<Key> Attachments::find_handshake_key(TimePoint /*now*/, ByteView credential) {
  const std::optional<auth::OpenedTicket> ticket = auth::open_ticket(ticket_keys_, credential);
  if (!ticket || ticket->claims.expiry < read_wall_clock_()) return std::nullopt;
  return ticket->secret;
}

void Attachments::handle_established(TimePoint now, link::Session& session) {
  const auto ticket = auth::open_ticket(ticket_keys_, session.get_credential());
  if (!ticket) {  // A reload removed the key during the handshake.
    endpoint_.close(now, session);
    return;
  }
  const auto [call, member, expiry] = ticket->claims;
  if (link::Session* previous = find_session(call, member)) {
    remove_attachment(*previous);
    endpoint_.close(now, *previous);
  }
  session.set_tag(attachments_.size());
  attachments_.push_back({telemetry::Hop::for_client(call, member),
                          {kMaxFanOutBytesPerSecond, kMaxFanOutBurstSize},
                          &session});
  sessions_[{call, member}] = &session;
  send_status(now, attachments_.back());
}

void Attachments::handle_record(TimePoint now, link::Session& session, uint8_t type,
                                ByteView record) {
  Attachment& attachment = attachments_[session.get_tag()];
  if ((type == wire::kUplinkMediaRecord && handle_uplink_media(now, attachment, record)) ||
      (type == wire::kDownlinkControlRecord && handle_downlink_control(now, attachment, record))) {
    return;
  }
  telemetry_.count_dropped(telemetry::DropReason::kMalformed);
}

// Returns false if `record` is malformed.
bool Attachments::handle_uplink_media(TimePoint now, Attachment& attachment, ByteView record) {
  auto media = wire::parse_media_record(wire::kUplinkMediaRecord, record);
  if (!media) return false;
  if (try_consume_budget(now, attachment,
                         std::max(record.size(), kMinCopyCost) * media->header.receivers.size())) {
    media->header.call = attachment.hop.call;
    media->header.sender = attachment.hop.member;
    media_handler_.handle_media(now, attachment.hop, *media);
  }
  return true;
}

// Returns false if `record` is malformed.
bool Attachments::handle_downlink_control(TimePoint now, Attachment& attachment, ByteView record) {
  const auto control = wire::parse_downlink_control(record);
  if (!control) return false;
  attachment.session->set_pacing_rate(now, control->pacing_rate_kbps * 1000.0);
  if (control->padding_size > 0 &&
      try_consume_budget(now, attachment, control->padding_size + kMinCopyCost)) {
    attachment.session->send_padding(now, control->padding_size);
  }
  return true;
}

bool Attachments::try_consume_budget(TimePoint now, Attachment& attachment, size_t size) {
  if (attachment.rate_limiter.try_consume(now, static_cast<double>(size))) return true;
  telemetry_.count_dropped(telemetry::DropReason::kRateLimited);
  return false;
}

void Attachments::handle_closed(TimePoint /*now*/, link::Session& session) {
  remove_attachment(session);
}

void Attachments::handle_peer_migration(TimePoint now, link::Session& session) {
  send_status(now, attachments_[session.get_tag()]);
}

void Attachments::remove_attachment(const link::Session& session) {
  Attachment& attachment = attachments_[session.get_tag()];
  telemetry_.remove_link(attachment.hop);
  sessions_.erase({attachment.hop.call, attachment.hop.member});
  attachments_.back().session->set_tag(session.get_tag());
  attachment = attachments_.back();
  attachments_.pop_back();
}

void Attachments::close_all(TimePoint now) {
  while (!attachments_.empty()) {
    link::Session& session = *attachments_.back().session;
    remove_attachment(session);
    endpoint_.close(now, session);
  }
}

// An idle attachment hears of isolation when it next sends, so that a flapping status costs nothing
// per idle client.
void Attachments::set_status(TimePoint now, const WorkerStatus& status) {
  if (std::exchange(status_, status) == status) return;
  for (Attachment& attachment : attachments_) {
    WorkerStatus urgent_status = select_status(now, attachment);
    urgent_status.is_isolated &=
        attachment.sent_status.is_isolated || attachment.session->is_active(now);
    if (urgent_status != attachment.sent_status) {
      attachment.remaining_status_count = kStatusRepetitionCount;
      send_status(now, attachment);
    }
  }
}

void Attachments::handle_feedback(TimePoint now, link::Session& session,
                                  const link::FeedbackSample& /*sample*/) {
  Attachment& attachment = attachments_[session.get_tag()];
  attachment.may_be_active = true;
  const WorkerStatus status = select_status(now, attachment);
  if (status != attachment.sent_status) {
    attachment.remaining_status_count = kStatusRepetitionCount;
  } else {
    const Duration interval = kStatusInterval / (1 << attachment.remaining_status_count);
    const bool is_needed = attachment.remaining_status_count > 0 || status != WorkerStatus{};
    if (!is_needed || now < attachment.status_time + interval) return;
    if (attachment.remaining_status_count > 0) --attachment.remaining_status_count;
  }
  send_status(now, attachment);
}

// Saturation moves only clients with media. The handshakes of the others would add to the load.
WorkerStatus Attachments::select_status(TimePoint now, const Attachment& attachment) const {
  WorkerStatus status = status_;
  status.is_saturated = status.is_saturated && (attachment.sent_status.is_saturated ||
                                                attachment.session->carries_media(now));
  return status;
}

void Attachments::send_status(TimePoint now, Attachment& attachment) const {
  link::Session& session = *attachment.session;
  const WorkerStatus status = select_status(now, attachment);
  session.send_record(
      now, wire::kAttachmentStatusRecord,
      wire::encode_attachment_status({status.is_draining || status.is_saturated, status.is_isolated,
                                      session.get_peer_address(),
                                      now < start_time_ + wire::kRelayStartDuration}));
  attachment.status_time = now;
  attachment.sent_status = status;
}

void Attachments::sample_links(TimePoint now) {
  for (Attachment& attachment : attachments_) {
    const link::Session& session = *attachment.session;
    attachment.may_be_active = attachment.may_be_active && session.is_active(now);
    if (!attachment.may_be_active) continue;
    telemetry_.sample_link(now, attachment.hop, session.get_statistics(), session.is_responsive(),
                           session.get_peer_address());
  }
}

}  // namespace listcast::relay
