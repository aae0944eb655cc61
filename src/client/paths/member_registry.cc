#include "client/paths/member_registry.h"

#include <algorithm>

namespace listcast::client {

void send_latest_value(TimePoint now, link::Session& session, uint8_t type, ByteView record) {
  session.send_record(now, type, {}, Payload(record),
                      {.reliability = link::Reliability::kLatestValue});
}

void MemberRegistry::announce_ticket(TimePoint now, CallId call, AttachedMember& member) {
  slot_ = topology::get_call_slot(call);
  const bool is_new = std::ranges::count(members_, &member) == 0;
  if (is_new) members_.push_back(&member);
  const auto& [credential, secret] = member.ticket;
  for (const RelayPath& path : paths_) {
    link::Session* transport_session = path.find_session();
    if (transport_session == nullptr) continue;
    link::Session& session = member.select_session(*transport_session);
    const bool holds_session = &member == members_.front() || &session != transport_session;
    if (holds_session) session.set_credential(credential, secret);
    if (transport_session->is_shared()) {
      replace_member_list(now, *transport_session);
    } else if (holds_session) {
      send_latest_value(now, session, wire::kTicketRenewalRecord,
                        wire::encode_ticket_renewal({credential, secret}));
    } else if (transport_session->is_established()) {
      open_own_session(now, member, path);
    }
  }
}

void MemberRegistry::remove_member(TimePoint now, AttachedMember& member) {
  const bool was_first = &member == members_.front();
  std::erase(members_, &member);
  for (const auto& own : std::exchange(member.own_sessions, {})) endpoint_.close(now, *own.session);
  for (RelayPath& path : paths_) {
    if (path.find_session() == nullptr) continue;
    if (was_first) transfer_session(now, path);
    if (path.find_session()->is_shared()) replace_member_list(now, *path.find_session());
  }
}

void MemberRegistry::transfer_session(TimePoint now, RelayPath& path) {
  link::Session& session = *path.find_session();
  AttachedMember& first_member = *members_.front();
  link::Session* successor = take_own_session(first_member, session);
  if (successor == nullptr) {
    return session.set_credential(first_member.ticket.credential, first_member.ticket.secret);
  }
  successor->set_tag(kRelaySessionTag);
  for (AttachedMember* member : members_) {
    for (AttachedMember::OwnSession& own : member->own_sessions) {
      if (own.transport_session == &session) own.transport_session = successor;
    }
  }
  path.replace_session(now, *successor);
  endpoint_.close(now, session);
}

void MemberRegistry::announce_denied_senders(TimePoint now, const AttachedMember& member) const {
  for (const RelayPath& path : paths_) {
    if (link::Session* session = path.find_session())
      send_denied_senders(now, member, member.select_session(*session));
  }
}

link::Session& MemberRegistry::open_session(TimePoint now, RelayId relay,
                                            const SocketAddress& address) {
  link::Session& session = connect_member(now, *members_.front(), relay, address);
  session.set_tag(kRelaySessionTag);
  return session;
}

void MemberRegistry::close_session(TimePoint now, link::Session& session) {
  close_own_sessions(now, session);
  endpoint_.close(now, session);
}

void MemberRegistry::handle_established(TimePoint now, const RelayPath& path) {
  link::Session& session = *path.find_session();
  if (session.is_shared()) {
    close_own_sessions(now, session);
    send_member_list(now, session);
  } else {
    for (AttachedMember* member : std::span(members_).subspan(1)) {
      if (&member->select_session(session) == &session) open_own_session(now, *member, path);
    }
  }
  handle_own_session(now, *members_.front(), session);
}

void MemberRegistry::handle_own_session(TimePoint now, const AttachedMember& member,
                                        link::Session& session) const {
  const auto denies_senders = [](const AttachedMember* other) {
    return !other->denied_senders.empty();
  };
  if (std::ranges::any_of(members_, denies_senders)) send_denied_senders(now, member, session);
  if (!gateway_credential_.empty())
    send_latest_value(now, session, wire::kGatewayCredentialRecord, gateway_credential_);
}

void MemberRegistry::handle_status(TimePoint now, const wire::AttachmentStatus& status) {
  for (const auto& [id, epoch] : status.displaced_members) {
    for (AttachedMember* member : members_)
      member->is_superseded |= member->id == id && member->epoch < epoch;
    // An immediate claim would pass the member back and forth once per round trip.
    claim_time_ = std::min(claim_time_, now + link::kRetryInterval);
  }
}

void MemberRegistry::handle_timeout(TimePoint now) {
  if (now < claim_time_) return;
  claim_time_ = kNever;
  for (const RelayPath& path : paths_) {
    const wire::AttachmentStatus* status = path.find_status();
    if (status != nullptr && !status->displaced_members.empty())
      replace_member_list(now, *path.find_session());
  }
}

link::Session& MemberRegistry::connect_member(TimePoint now, const AttachedMember& member,
                                              RelayId relay, const SocketAddress& address) {
  return endpoint_.connect(now, address, member.ticket.credential, member.ticket.secret, slot_,
                           to_integer(relay), requests_sharing_);
}

void MemberRegistry::open_own_session(TimePoint now, AttachedMember& member,
                                      const RelayPath& path) {
  link::Session* transport_session = path.find_session();
  link::Session& session =
      connect_member(now, member, path.get_relay(), transport_session->get_peer_address());
  session.set_tag(member.make_session_tag(kRelaySessionTag));
  member.own_sessions.push_back({transport_session, &session});
}

link::Session* MemberRegistry::take_own_session(AttachedMember& member,
                                                const link::Session& transport_session) {
  const auto own = std::ranges::find(member.own_sessions, &transport_session,
                                     &AttachedMember::OwnSession::transport_session);
  if (own == member.own_sessions.end()) return nullptr;
  link::Session* session = own->session;
  member.own_sessions.erase(own);
  return session;
}

void MemberRegistry::close_own_sessions(TimePoint now, const link::Session& transport_session) {
  for (AttachedMember* member : members_) {
    if (link::Session* session = take_own_session(*member, transport_session))
      endpoint_.close(now, *session);
  }
}

// A list that is still queued must leave before the records of the members that it adds.
void MemberRegistry::replace_member_list(TimePoint now, link::Session& session) const {
  session.flush_priority_records(now);
  send_member_list(now, session);
}

void MemberRegistry::send_member_list(TimePoint now, link::Session& session) const {
  wire::MemberList list;
  const auto add_entry = [&](MemberId id, const AttachedMember& member) {
    // A member that resumes on the same gateway can overlap with its predecessor.
    const auto twin = std::ranges::find(list, id, &wire::ListedMember::member);
    if (twin != list.end() && twin->epoch > member.epoch) return;
    (twin != list.end() ? *twin : list.emplace_back()) = {
        id, member.epoch, {member.ticket.credential, member.ticket.secret}};
  };
  for (const AttachedMember* member : members_) add_entry(member->id, *member);
  for (const AttachedMember* member : members_) {
    if (member->has_alias && list.size() < wire::kMaxSharedMemberCount)
      add_entry(wire::get_alias(member->id), *member);
  }
  send_latest_value(now, session, wire::kMemberListRecord, wire::encode_member_list(list));
}

// A sender is denied only once it has been removed from the call, so a shared session denies it for
// all members.
void MemberRegistry::send_denied_senders(TimePoint now, const AttachedMember& member,
                                         link::Session& session) const {
  wire::DeniedSenders denied{member.denied_senders};
  for (const AttachedMember* other : members_) {
    for (const MemberId sender : other->denied_senders) {
      if (session.is_shared() && denied.members.size() < wire::kMaxDeniedSenderCount &&
          std::ranges::count(denied.members, sender) == 0) {
        denied.members.push_back(sender);
      }
    }
  }
  send_latest_value(now, session, wire::kDeniedSendersRecord, wire::encode_denied_senders(denied));
}

}  // namespace listcast::client
