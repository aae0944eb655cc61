#pragma once

#include "client/paths/attachment_set.h"
#include "client/rate/rate_controller.h"

namespace listcast::client {

// A member as its CallTransport sees it. No method adds or removes a member.
class TransportMember : public LocalMember {
 public:
  // A member has been added, or has been removed and may be destroyed next.
  virtual void handle_member_change(TimePoint now) = 0;
  // Something has changed from which the member derives its routes or rates.
  virtual void request_update(TimePoint now) = 0;
  // A peer sees the socket at a new address.
  virtual void handle_address_change(TimePoint now) = 0;

  // A relay session is established. With `may_have_new_address`, a NAT mapping may have expired.
  virtual void handle_relay_established(TimePoint now, bool is_primary,
                                        bool may_have_new_address) = 0;
  virtual void handle_reported_address(TimePoint now, const SocketAddress& address) = 0;
  // `session` is the transport's with the relay that has delivered `record` for this member.
  // `storage` holds the payload for all listed members, unless it is empty.
  virtual void handle_relayed_media(TimePoint now, const link::Session& session,
                                    const wire::MediaRecord& record, const Payload& storage) = 0;
  // The session with the current relay has given up on a record of this member.
  virtual void handle_expired_media(TimePoint now, const wire::MediaRecord& record) = 0;
  virtual void handle_malformed_record() = 0;
  // See DirectoryClient::handle_relayed_push.
  virtual void handle_directory_notice(TimePoint now, ByteView record) = 0;

  // Whether `credential` asks for a direct session with this member.
  virtual bool is_responder(ByteView credential) const = 0;
  // Gets the events of the member's direct sessions.
  virtual link::EndpointHandler& get_direct_handler() = 0;

  AttachedMember attachment;
};

struct TransportOptions {
  std::shared_ptr<const topology::Topology> topology;
  AttachmentOptions attachment;
  // Per member.
  double max_direct_bits_per_second = 0;
};

// What the members of one call on one socket have in common: the link endpoint, the attachments to
// the relays, and rate control. An SDK client's has one member.
class CallTransport final : private link::EndpointHandler {
 public:
  // All references outlive the transport.
  CallTransport(const TransportOptions& options, DatagramSink& sink,
                link::CloseRepeater& close_repeater, Random& random);

  // Absent until the first member is added.
  std::optional<CallId> get_call() const { return call_; }
  // False once its last member has been removed.
  bool can_add_member() const {
    return !call_ || (!members_.empty() && members_.size() < wire::kMaxSharedMemberCount);
  }
  uint32_t allocate_serial_number() { return ++last_serial_number_; }
  // `member` has its id and ticket, and like `peers` stays alive until remove_member.
  void add_member(TimePoint now, CallId call, TransportMember& member, const PeerTable& peers);
  // Its direct sessions are closed. The last member closes the relay sessions.
  void remove_member(TimePoint now, TransportMember& member, const PeerTable& peers);
  // Oldest first.
  std::span<TransportMember* const> get_members() const { return members_; }
  // `id` is known to have reached `epoch`. Marks its earlier members as superseded, and returns
  // its newest other one, or null.
  TransportMember* resolve_member(MemberId id, uint32_t epoch);

  void set_topology(TimePoint now, std::shared_ptr<const topology::Topology> topology);
  void set_directory_round_trip(TimePoint now, const TransportMember& member,
                                Duration round_trip_time);
  // Updates the attachments if that is due. Returns what `member` has to replay because of all
  // changes since its previous call. `has_tracks`: whether any member of the call has one.
  ReplayRequest update_attachments(TimePoint now, TransportMember& member, const PeerTable& peers,
                                   bool has_tracks);

  void handle_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram,
                       Duration read_delay);
  // Sends what the members have queued. Their own timers run the attachments' updates.
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;
  // Without `carries_media`, it adds only what get_next_deadline reads.
  void add_to_working_set(WorkingSet& set, bool carries_media) const;
  // See ClientCore::add_to_idle_working_sets.
  void add_to_idle_working_sets(WorkingSet& common_set, WorkingSet& relay_set) const;
  // Of the latest call that has passed one.
  TimePoint get_time() const { return now_; }

  link::Endpoint& get_endpoint() { return endpoint_; }
  AttachmentSet& get_attachments() { return attachments_; }
  RateController& get_rate_controller() { return rate_controller_; }

 private:
  std::optional<Key> find_handshake_key(TimePoint now, ByteView credential) override;
  void handle_established(TimePoint now, link::Session& session) override;
  void handle_record(TimePoint now, link::Session& session, uint8_t type, ByteView record) override;
  void handle_health_change(TimePoint now, link::Session& session) override;
  void handle_record_expired(TimePoint now, link::Session& session, uint8_t type,
                             ByteView record) override;
  void handle_closed(TimePoint now, link::Session& session) override;
  void handle_feedback(TimePoint now, link::Session& session,
                       const link::FeedbackSample& sample) override;
  void handle_acknowledgements(TimePoint now, link::Session& session,
                               std::span<const link::PacketResult> results) override;
  void handle_arrivals(TimePoint now, link::Session& session,
                       std::span<const link::PacketResult> results) override;
  void handle_peer_migration(TimePoint now, link::Session& session) override;
  void handle_local_migration(TimePoint now, link::Session& session) override;

  void handle_relay_established(TimePoint now, link::Session& session);
  void handle_relayed_media(TimePoint now, link::Session& session, uint8_t type, ByteView record);
  void handle_status(TimePoint now, link::Session& session, ByteView record);
  void request_updates(TimePoint now) const;
  // Returns the member in the tag of `session`, or else the one whose ticket has opened it.
  TransportMember& get_owner(const link::Session& session) const;
  TransportMember* find_responder(ByteView credential) const;
  // Returns the session of the whole transport with the same relay as `session`.
  link::Session& get_transport_session(link::Session& session) const;

  std::shared_ptr<const topology::Topology> topology_;
  link::Endpoint endpoint_;
  AttachmentSet attachments_;
  RateController rate_controller_;
  std::optional<CallId> call_;
  std::vector<TransportMember*> members_;
  uint32_t last_serial_number_ = 0;
  TimePoint now_;
};

}  // namespace listcast::client
