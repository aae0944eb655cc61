#pragma once

#include <functional>

#include "auth/ticket.h"
#include "link/endpoint.h"
#include "relay/call_downlinks.h"
#include "relay/load_table.h"
#include "relay/media_handler.h"
#include "relay/relay_config.h"
#include "relay/uplink_policer.h"
#include "telemetry/relay_telemetry.h"

namespace listcast::relay {

// The reasons for a relay's clients to prefer another relay.
struct RelayStatus {
  bool is_draining = false;
  bool is_isolated = false;
  // Only together with is_isolated.
  bool is_starting = false;
  bool is_busy = false;

  friend bool operator==(const RelayStatus&, const RelayStatus&) = default;
};

// The sessions of a core's clients. Each (call, member) is attached to one, and a gateway's shared
// session has several members of one call. It is the only state that a relay has about clients, and
// it says nothing about who else is in a call.
class Attachments final : private link::EndpointHandler {
 public:
  Attachments(RelayId self, const RelayConfig& config, std::function<WallTime()> read_wall_clock,
              MediaHandler& media_handler, telemetry::RelayTelemetry& telemetry, DatagramSink& sink,
              Random& random);

  void apply_config(const RelayConfig& config);
  // Tells the clients when a value changes.
  void set_status(TimePoint now, const RelayStatus& status);
  // Later status records carry it.
  void set_load_percent(uint8_t load_percent);
  bool is_busy() const { return is_busy_; }
  // Tells the members of each call in `moves` to move to its relay.
  void move_calls(TimePoint now, const LoadTable::Moves& moves);
  // Returns the calls that have media here, without the members that were told to move.
  std::vector<LoadTable::CallWork> list_calls(TimePoint now) const;
  void transfer_slots(TimePoint now, const std::bitset<256>& slots, Attachments& target);
  void close_all(TimePoint now);

  void handle_timeout(TimePoint now) { endpoint_.handle_timeout(now); }
  TimePoint get_next_deadline() const { return endpoint_.get_next_deadline(); }
  // Reports the active attachments to telemetry, and closes those with an expired ticket.
  void sample_links(TimePoint now);

  // These results are valid until an attachment is added or removed.
  CallDownlinks* find_call(CallId call) const {
    const auto entry = calls_.find(call);
    return entry != calls_.end() ? entry->second.get() : nullptr;
  }
  Downlink* find_downlink(CallId call, MemberId member) const {
    CallDownlinks* downlinks = find_call(call);
    return downlinks != nullptr ? downlinks->find_downlink(member) : nullptr;
  }
  void visit_sessions(const auto& visit) const {
    for (const Attachment& attachment : attachments_) {
      for (const Member& member : attachment.members)
        visit(telemetry::Hop::for_client(attachment.hop.call, member.id), *attachment.session);
    }
  }
  std::vector<telemetry::AttachmentState> list_members(TimePoint now, CallId call) const;
  // Counts members, not sessions.
  size_t get_count() const { return member_count_; }
  link::Endpoint& get_endpoint() { return endpoint_; }

 private:
  struct Member {
    MemberId id{};
    // See wire::ListedMember. 0 unless the session is shared.
    uint32_t epoch = 0;
    UplinkPolicer policer;
    WallTime ticket_expiry;
  };

  // What a shared session has been told for all its members, also for later ones.
  struct Sharing {
    std::string gateway_name;
    std::vector<MemberId> denied_senders;
    std::shared_ptr<QueueDelayLimit> queue_delay_limit;
    // Of its latest member list.
    std::vector<wire::DisplacedMember> displaced_members;
  };

  struct Attachment {
    Member* find_member(MemberId id) {
      const auto member = std::ranges::find(members, id, &Member::id);
      return member != members.end() ? &*member : nullptr;
    }

    // Telemetry measures the session as the link of its first member.
    telemetry::Hop hop;
    link::Session* session = nullptr;
    // Oldest first. Exactly one unless the session is shared.
    absl::InlinedVector<Member, 1> members;
    // Null unless the session is shared.
    std::unique_ptr<Sharing> sharing;
    // Valid while `members` is empty.
    TimePoint empty_time;
    // The status withdraws `move_to` at this time, so that a later failover can return here.
    TimePoint move_end = kNever;
    RelayId move_to = kNoRelay;
    // From the member's wire::Assignment.
    RelayId home_relay = kNoRelay;
    TimePoint pin_end;
    // Since then the session has carried media, or kNever.
    TimePoint media_start_time = kNever;
    RelayStatus sent_status;
    // kNever while the session is responsive.
    TimePoint failure_time = kNever;
    // Spares sample_links a cache miss per idle session.
    bool may_be_active = false;
    // As of the latest sample_links.
    bool is_idle = true;
    TimePoint activity_time = TimePoint::min();
  };

  std::optional<Key> find_handshake_key(TimePoint now, ByteView credential) override;
  std::optional<Bytes> answer_foreign_datagram(TimePoint now, ByteView datagram) override;
  // Returns false unless `datagram` is an auth::MemberNotice.
  bool forward_member_notice(TimePoint now, ByteView datagram);
  void handle_established(TimePoint now, link::Session& session) override;
  void handle_record(TimePoint now, link::Session& session, uint8_t type, ByteView record) override;
  void prefetch_state(const link::Session& session) const override {
    prefetch_object(attachments_[session.get_tag()]);
  }
  void handle_health_change(TimePoint now, link::Session& session) override;
  void handle_record_expired(TimePoint now, link::Session& session, uint8_t type,
                             ByteView record) override;
  void handle_closed(TimePoint now, link::Session& session) override;
  void handle_peer_migration(TimePoint now, link::Session& session) override;
  void handle_feedback(TimePoint now, link::Session& session,
                       const link::FeedbackSample& sample) override;

  Attachment& get_attachment(const link::Session& session) {
    return attachments_[session.get_tag()];
  }
  bool handle_uplink_media(TimePoint now, Attachment& attachment, uint8_t type, ByteView record);
  bool handle_downlink_control(TimePoint now, Attachment& attachment, ByteView record);
  bool handle_denied_senders(const Attachment& attachment, ByteView record);
  static bool handle_assignment(TimePoint now, Attachment& attachment, ByteView record);
  bool handle_loss_report(TimePoint now, Attachment& attachment, ByteView record);
  void handle_gateway_credential(const Attachment& attachment, ByteView record);
  // Call it when the client is heard again.
  void discard_unsampled_outage(TimePoint now, const Attachment& attachment);
  void set_move_target(TimePoint now, Attachment& attachment, RelayId target) const;
  void send_status(TimePoint now, Attachment& attachment) const;

  // attachments_members.cc. Closing an attachment invalidates references to the others.
  bool handle_member_list(TimePoint now, link::Session& session, ByteView record);
  bool handle_ticket_renewal(Attachment& attachment, ByteView record);
  // Returns the expiry of `proof` if it is a ticket of `member` in `call`.
  std::optional<WallTime> verify_ticket(CallId call, MemberId member,
                                        const wire::TicketRenewal& proof) const;
  void set_ticket_expiry(Member& member, WallTime expiry);
  // Takes the member from another session that has it, and closes that one unless it is shared.
  void add_member(TimePoint now, link::Session& session, MemberId id, uint32_t epoch,
                  WallTime ticket_expiry);
  void remove_member(TimePoint now, Attachment& attachment, MemberId id);
  void close_expired_attachments(TimePoint now);
  void close_attachment(TimePoint now, link::Session& session);
  void remove_attachment(TimePoint now, const link::Session& session);

  std::vector<cluster::SecretKey> ticket_keys_;
  std::vector<std::string> gateway_keys_;
  std::function<WallTime()> read_wall_clock_;
  MediaHandler& media_handler_;
  telemetry::RelayTelemetry& telemetry_;
  link::Endpoint endpoint_;
  // A session's tag is its index here.
  std::vector<Attachment> attachments_;
  absl::flat_hash_map<CallId, std::unique_ptr<CallDownlinks>> calls_;
  size_t member_count_ = 0;
  RelayStatus status_;
  uint8_t load_percent_ = 0;
  bool is_busy_ = false;
  WallTime latest_ticket_expiry_;
};

}  // namespace listcast::relay
