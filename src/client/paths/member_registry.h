#pragma once

#include "client/paths/attached_member.h"
#include "client/paths/relay_path.h"
#include "link/endpoint.h"

namespace listcast::client {

// Opens the relay sessions of one transport, and keeps each relay informed of the members that it
// carries: their tickets and their denied senders.
class MemberRegistry {
 public:
  // `gateway_credential` is sent to each relay, unless it is empty.
  MemberRegistry(link::Endpoint& endpoint, std::vector<RelayPath>& paths, Bytes gateway_credential,
                 bool requests_sharing)
      : endpoint_(endpoint),
        paths_(paths),
        gateway_credential_(std::move(gateway_credential)),
        requests_sharing_(requests_sharing) {}

  // Oldest first.
  const std::vector<AttachedMember*>& get_members() const { return members_; }
  // Adds `member` if it is new, and presents its ticket. It stays alive until remove_member.
  void announce_ticket(TimePoint now, CallId call, AttachedMember& member);
  // The last member is removed only after all sessions have been closed.
  void remove_member(TimePoint now, AttachedMember& member);
  // Call it after a change of member.denied_senders.
  void announce_denied_senders(TimePoint now, const AttachedMember& member) const;

  // These open and close a session of the whole transport, which has a member.
  link::Session& open_session(TimePoint now, RelayId relay, const SocketAddress& address);
  void close_session(TimePoint now, link::Session& session);

  void handle_established(TimePoint now, const RelayPath& path);
  // `session` is one of member.own_sessions.
  void handle_own_session(TimePoint now, const AttachedMember& member,
                          link::Session& session) const;
  void handle_status(TimePoint now, const wire::AttachmentStatus& status);

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return claim_time_; }

 private:
  link::Session& connect_member(TimePoint now, const AttachedMember& member, RelayId relay,
                                const SocketAddress& address);
  void open_own_session(TimePoint now, AttachedMember& member, const RelayPath& path);
  // Returns null if `member` has none beside `transport_session`.
  static link::Session* take_own_session(AttachedMember& member,
                                         const link::Session& transport_session);
  void close_own_sessions(TimePoint now, const link::Session& transport_session);
  // Gives the session of `path` to the first member.
  void transfer_session(TimePoint now, RelayPath& path);
  void replace_member_list(TimePoint now, link::Session& session) const;
  void send_member_list(TimePoint now, link::Session& session) const;
  void send_denied_senders(TimePoint now, const AttachedMember& member,
                           link::Session& session) const;

  link::Endpoint& endpoint_;
  std::vector<RelayPath>& paths_;
  const Bytes gateway_credential_;
  const bool requests_sharing_;
  std::vector<AttachedMember*> members_;
  uint8_t slot_ = 0;
  // When the members that another session has displaced are claimed again.
  TimePoint claim_time_ = kNever;
};

// Queues `record` with Reliability::kLatestValue.
void send_latest_value(TimePoint now, link::Session& session, uint8_t type, ByteView record);

}  // namespace listcast::client
