// The part of Attachments that decides which session carries each member.
#include <sodium.h>

#include "relay/attachments.h"

namespace listcast::relay {
namespace {

// Tickets last 24 hours and are renewed every 1 to 2. One with this much time left was issued while
// the holder of an expired ticket was long overdue, so the directory was not down (P8).
constexpr Duration kFreshTicketLifetime = 12h;
// Outlasts several repetitions of a member list. One ticket could otherwise keep any number of
// sessions.
constexpr Duration kEmptySessionTimeout = 5s;

}  // namespace

void Attachments::handle_established(TimePoint now, link::Session& session) {
  const auto ticket = auth::open_ticket(ticket_keys_, session.get_credential());
  // A reload may remove the key during the handshake. In a wrong slot, no packet would find it.
  if (!ticket || session.get_slot() != topology::get_call_slot(ticket->claims.call)) {
    endpoint_.close(now, session);
    return;
  }
  const auto [call, member, expiry] = ticket->claims;
  session.set_tag(attachments_.size());
  Attachment& attachment = attachments_.emplace_back();
  attachment.hop.call = call;
  attachment.session = &session;
  attachment.empty_time = now;
  if (session.is_shared()) {
    attachment.sharing = std::make_unique<Sharing>();
  } else {
    add_member(now, session, member, /*epoch=*/0, expiry);
  }
  set_move_target(now, get_attachment(session), media_handler_.find_move_target(now, call));
}

bool Attachments::handle_member_list(TimePoint now, link::Session& session, ByteView record) {
  const std::optional<wire::MemberList> list = wire::parse_member_list(record);
  if (!list || !session.is_shared()) return false;
  const CallId call = get_attachment(session).hop.call;
  std::vector<wire::DisplacedMember> displaced_members;
  for (const auto& [id, epoch, ticket] : *list) {
    const std::optional<WallTime> expiry = verify_ticket(call, id, ticket);
    // An attachment outlives its ticket's key, and during an outage of the directory its ticket.
    if (Member* member = get_attachment(session).find_member(id)) {
      member->epoch = epoch;
      if (expiry) set_ticket_expiry(*member, *expiry);
      continue;
    }
    const Downlink* holder = find_downlink(call, id);
    const uint32_t holder_epoch = holder != nullptr && holder->session->is_responsive()
                                      ? get_attachment(*holder->session).find_member(id)->epoch
                                      : 0;
    if (!expiry || *expiry < read_wall_clock_()) {
      telemetry_.count_dropped(telemetry::DropReason::kUnauthenticated);
      // This relay may get the ticket's key later.
      displaced_members.push_back({id, /*epoch=*/0});
    } else if (holder_epoch > epoch) {
      displaced_members.push_back({id, holder_epoch});
    } else {
      add_member(now, session, id, epoch, *expiry);
    }
  }
  // The additions come first, so that the link's measurement continues.
  Attachment& attachment = get_attachment(session);
  for (size_t index = attachment.members.size(); index-- > 0;) {
    const MemberId id = attachment.members[index].id;
    if (std::ranges::count(*list, id, &wire::ListedMember::member) == 0)
      remove_member(now, attachment, id);
  }
  // A refused claim is answered even if nothing has changed, which makes the gateway repeat it.
  if (!std::exchange(attachment.sharing->displaced_members, displaced_members).empty() ||
      !displaced_members.empty()) {
    send_status(now, attachment);
  }
  return true;
}

bool Attachments::handle_ticket_renewal(Attachment& attachment, ByteView record) {
  const auto renewal = wire::parse_ticket_renewal(record);
  if (!renewal || attachment.sharing) return false;
  if (const auto expiry = verify_ticket(attachment.hop.call, attachment.hop.member, *renewal)) {
    set_ticket_expiry(attachment.members.front(), *expiry);
  } else {
    telemetry_.count_dropped(telemetry::DropReason::kUnauthenticated);
  }
  return true;
}

std::optional<WallTime> Attachments::verify_ticket(CallId call, MemberId member,
                                                   const wire::TicketRenewal& proof) const {
  const auto ticket = auth::open_ticket(ticket_keys_, proof.credential);
  if (!ticket || sodium_memcmp(ticket->secret.data(), proof.secret.data(), sizeof(Key)) != 0 ||
      ticket->claims.call != call || ticket->claims.member != wire::resolve_alias(member)) {
    return std::nullopt;
  }
  return ticket->claims.expiry;
}

void Attachments::set_ticket_expiry(Member& member, WallTime expiry) {
  member.ticket_expiry = std::max(member.ticket_expiry, expiry);
  latest_ticket_expiry_ = std::max(latest_ticket_expiry_, expiry);
}

void Attachments::add_member(TimePoint now, link::Session& session, MemberId id, uint32_t epoch,
                             WallTime ticket_expiry) {
  const CallId call = get_attachment(session).hop.call;
  if (const Downlink* holder = find_downlink(call, id)) {
    Attachment& previous = get_attachment(*holder->session);
    if (previous.sharing) {
      remove_member(now, previous, id);
      previous.sharing->displaced_members.push_back({id, epoch});
      send_status(now, previous);
    } else {
      close_attachment(now, *previous.session);
    }
  }
  Attachment& attachment = get_attachment(session);
  set_ticket_expiry(attachment.members.emplace_back(Member{id, epoch}), ticket_expiry);
  attachment.hop.member = attachment.members.front().id;
  ++member_count_;
  std::unique_ptr<CallDownlinks>& downlinks = calls_[call];
  if (!downlinks) downlinks = std::make_unique<CallDownlinks>();
  Downlink& downlink = downlinks->add_downlink(id, session);
  if (!attachment.sharing) return;
  const Sharing& sharing = *attachment.sharing;
  downlink.set_denied_senders(sharing.denied_senders);
  downlink.queue_delay_limit = sharing.queue_delay_limit;
  const telemetry::Hop hop = telemetry::Hop::for_client(call, id);
  if (hop != attachment.hop) telemetry_.share_link(now, hop, attachment.hop);
  if (!sharing.gateway_name.empty()) telemetry_.set_gateway(hop, sharing.gateway_name);
}

void Attachments::remove_member(TimePoint now, Attachment& attachment, MemberId id) {
  telemetry_.remove_link(telemetry::Hop::for_client(attachment.hop.call, id));
  const auto call = calls_.find(attachment.hop.call);
  call->second->remove_downlink(now, id);
  if (call->second->is_empty()) calls_.erase(call);
  attachment.members.erase(attachment.find_member(id));
  --member_count_;
  attachment.hop.member = attachment.members.empty() ? MemberId{} : attachment.members.front().id;
  attachment.empty_time = now;
}

void Attachments::remove_attachment(TimePoint now, const link::Session& session) {
  Attachment& attachment = get_attachment(session);
  while (!attachment.members.empty()) remove_member(now, attachment, attachment.members.back().id);
  attachments_.back().session->set_tag(session.get_tag());
  if (&attachment != &attachments_.back()) attachment = std::move(attachments_.back());
  attachments_.pop_back();
}

void Attachments::close_attachment(TimePoint now, link::Session& session) {
  remove_attachment(now, session);
  endpoint_.close(now, session);
}

void Attachments::close_expired_attachments(TimePoint now) {
  const WallTime wall_time = read_wall_clock_();
  // Without a fresh ticket as evidence, the directory may be down, and running calls must continue.
  const bool has_fresh_ticket = latest_ticket_expiry_ >= wall_time + kFreshTicketLifetime;
  for (size_t index = attachments_.size(); index-- > 0;) {
    Attachment& attachment = attachments_[index];
    for (size_t member_index = attachment.members.size(); member_index-- > 0;) {
      const Member& member = attachment.members[member_index];
      if (has_fresh_ticket && member.ticket_expiry < wall_time)
        remove_member(now, attachment, member.id);
    }
    if (attachment.members.empty() &&
        (!attachment.sharing || now >= attachment.empty_time + kEmptySessionTimeout)) {
      close_attachment(now, *attachment.session);
    }
  }
}

}  // namespace listcast::relay
