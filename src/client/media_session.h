#pragma once

#include "client/call_transport.h"
#include "client/control/control_plane.h"
#include "client/control/locator_publisher.h"
#include "client/paths/direct_sessions.h"
#include "client/receive/downlink_allocation.h"
#include "client/receive/media_receiver.h"
#include "client/send/uplink_planner.h"

namespace listcast::client {

// The application's choices, which outlive an incarnation.
struct ClientSettings {
  TrackCatalog tracks;
  // The tracks for which the application has submitted a packet, sent or refused.
  TrackMask started_tracks = 0;
  membership::SourceFilter source_filter;
  VideoPreferences video_preferences;
  // In bits per second: the capacity of a further link, between this client and its user.
  std::optional<double> downlink_limit;
};

// The media plane of one membership, from its join request until its leave or removal.
//
// Events only record facts and request an update. The update derives routes, allocations and the
// state for each peer from those facts, so no transition has a code path of its own.
class MediaSession final : private TransportMember, private link::EndpointHandler {
 public:
  // All references outlive the incarnation.
  struct Dependencies {
    const ClientSettings& settings;
    membership::DirectoryClient& directory;
    // Set after each use of `directory` that may have queued an event or moved its deadline.
    bool& is_directory_changed;
    // See ClientOptions::wake_driver.
    const std::function<void()>& wake_driver;
    PacketSink* packet_sink = nullptr;
    DatagramSink& sink;
    EventQueue& events;
    ClientStatistics& statistics;
    UplinkHistory& uplink_history;
    crypto::KeyPair key_pair;
    // Above 0 for a member that has resumed.
    uint64_t epoch = 0;
  };

  // It becomes a member of `transport` at the first apply_roster.
  MediaSession(const Dependencies& dependencies, std::shared_ptr<CallTransport> transport);
  ~MediaSession() override;

  CallTransport& get_transport() const { return *transport_; }
  const Dependencies& get_dependencies() const { return dependencies_; }

  const Key& get_public_key() const { return dependencies_.key_pair.public_key; }
  const Key& get_secret_key() const { return dependencies_.key_pair.secret; }
  const membership::Locators& get_locators() const { return attachments_.get_locators(); }
  const PeerTable& get_peers() const { return peers_; }
  // Peer::last_receive_time omits the packets of open cursors.
  TimePoint get_receive_time(const Peer& peer) const { return receiver_.get_receive_time(peer); }
  // The application has just got `packet`.
  void open_cursor(const PacketView& packet) { receiver_.open_cursor(packet); }
  bool can_publish() const { return member_ && member_->grants.can_publish; }
  void handle_refused_packet(TimePoint now, uint8_t track_id) {
    sender_.handle_refused_packet(now, track_id);
  }

  // Both read the directory client, whose join is saved. The first apply_roster starts the media.
  void apply_roster(TimePoint now);
  void apply_ticket(TimePoint now);
  void apply_directory_round_trip(TimePoint now) {
    transport_->set_directory_round_trip(now, *this, dependencies_.directory.get_round_trip_time());
  }
  // The directory sees this client at a new address. Without a relay, only it can tell the peers.
  void publish_new_address(TimePoint now);
  void set_topology(TimePoint now, std::shared_ptr<const topology::Topology> topology);
  // Makes `member`, or else every other member, hear this one and answer.
  void resend_state(TimePoint now, std::optional<MemberId> member = {}) {
    if (member) attachments_.note_peer_probe();
    control_.resend_state(now, member);
  }
  void restore_peer(TimePoint now, MemberId member, const std::string& state);
  void attach_previous_relay(TimePoint now, RelayId relay) {
    attachments_.attach_previous_relay(now, relay);
  }
  bool is_superseded() const { return attachment.is_superseded; }
  // See ClientCore::offer_handover and ClientCore::has_handed_over.
  bool offer_handover(TimePoint now);
  bool has_handed_over() const { return attachment.has_alias && attachment.is_superseded; }
  // The previous host has offered one, and is attached to `relays`.
  void accept_handover(TimePoint now, std::array<RelayId, 2> relays) {
    handover_.start(now, relays);
  }
  PeerDataExchange& get_peer_data() { return control_.get_peer_data(); }
  DataExchange& get_data_exchange() { return control_.get_data_exchange(); }
  Demand get_downlink_demand() const { return downlink_demand_; }
  void apply_settings(TimePoint now);
  // The call has ended. Tells the peers, which may not reach the directory, while the session runs.
  void announce_call_end(TimePoint now);
  // Tells the peers that this member leaves. Returns false if it has no path to them yet.
  bool announce_leave(TimePoint now);
  // Nothing may be sent or reported afterwards, other than the end of the call.
  void stop_media();
  // `track_id` is published and not muted. Returns the sequence number, or 0 for a packet that
  // waits for a handover.
  uint64_t send_packet(TimePoint now, uint8_t track_id, ByteView payload, PacketFlags flags,
                       Duration held_time = {});
  ErrorCode request_keyframe(TimePoint now, MemberId sender, uint8_t track_id);
  void discard_queued_packets(TimePoint now);
  ErrorCode set_repair_timeout(MemberId sender, uint8_t track_id, Duration timeout);
  // Sends what is queued and tells the relays and peers. Only the destructor may follow.
  void close_sessions(TimePoint now);
  // See ClientCore::abandon_failed_relays.
  void abandon_failed_relays(TimePoint now) {
    endpoint_.abandon_failed_sessions(now, kRelaySessionTag);
  }

  void flush_transport(TimePoint now) {
    if (!router_.has_only_local_peers()) transport_->handle_timeout(now);
  }
  // The records leave with the transport's next handle_timeout.
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

  // Sets the fields that describe the current state and are not counted in place.
  void fill_statistics(ClientStatistics& statistics) const;
  RelaySelection get_relays() const;
  bool is_track_needed(uint8_t track_id) const { return sender_.is_needed(track_id); }
  void set_track_suspended(uint8_t track_id, bool is_suspended) {
    sender_.set_suspended(track_id, is_suspended);
  }
  std::vector<LocalStream> list_local_streams(TimePoint now) const {
    return sender_.list_local_streams(now);
  }
  bool expects_relay_loss(TimePoint now) const { return attachments_.expects_relay_loss(now); }
  bool is_primary_isolated() const {
    return attachments_.get_primary().get_service() == Service::kIsolated;
  }
  bool is_network_overloaded(TimePoint now) const { return attachments_.is_overloaded(now); }
  uint64_t get_failover_count() const {
    return member_ ? attachments_.get_failover_count() - initial_failover_count_ : 0;
  }
  void add_to_working_set(WorkingSet& set) const;
  // See ClientCore::add_to_idle_working_sets.
  void add_to_idle_working_sets(WorkingSet& common_set, WorkingSet& relay_set) const;

 private:
  // A control record of a local member.
  struct LocalMessage {
    MemberId sender{};
    TrackId track{};
    Payload payload;
  };

  void request_update(TimePoint now) override {
    update_time_ = std::min(update_time_, now);
    wake_driver();
  }
  void handle_address_change(TimePoint now) override;
  void handle_relay_established(TimePoint now, bool is_primary, bool may_have_new_address) override;
  void handle_reported_address(TimePoint now, const SocketAddress& address) override;
  void handle_relayed_media(TimePoint now, const link::Session& session,
                            const wire::MediaRecord& record, const Payload& storage) override;
  void receive_local_record(TimePoint now, const wire::MediaRecord& record,
                            const Payload& storage) override;
  void handle_member_change(TimePoint now) override {
    find_local_peers();
    request_update(now);
  }
  void handle_expired_media(TimePoint now, const wire::MediaRecord& record) override {
    sender_.handle_dropped_packet(now, record.header, peers_.find_slots(record.header.receivers));
  }
  void handle_malformed_record() override { ++dependencies_.statistics.malformed_record_count; }
  void handle_directory_notice(TimePoint now, ByteView record) override;
  bool is_responder(ByteView credential) const override {
    return direct_sessions_.is_responder(credential);
  }
  link::EndpointHandler& get_direct_handler() override { return *this; }

  // The events of the direct sessions.
  std::optional<Key> find_handshake_key(TimePoint now, ByteView credential) override;
  void handle_established(TimePoint now, link::Session& session) override;
  void handle_record(TimePoint now, link::Session& session, uint8_t type, ByteView record) override;
  void handle_health_change(TimePoint now, link::Session& session) override;
  void handle_record_expired(TimePoint now, link::Session& session, uint8_t type,
                             ByteView record) override;
  void handle_closed(TimePoint now, link::Session& session) override;

  uint64_t get_first_sequence() const { return dependencies_.epoch << kEpochShift; }
  void join_transport(TimePoint now, const membership::Member& member);
  void leave_transport(TimePoint now);
  void wake_driver() const {
    if (dependencies_.wake_driver) dependencies_.wake_driver();
  }
  void find_local_peers();
  void handle_media_record(TimePoint now, MemberId sender, const wire::MediaRecord& record,
                           const Payload& storage = {});
  void handle_local_messages(TimePoint now);
  // Whether a predecessor may deliver the packet only if the new host passes it on.
  bool belongs_to_successor(MemberId sender, const wire::MediaHeader& header);
  // Returns whether the packet waits for the handover's barrier.
  bool try_defer_packet(TimePoint now, uint8_t track_id, ByteView payload, PacketFlags flags);
  void remove_peer(TimePoint now, Peer& peer);
  void update_state(TimePoint now);
  void follow_relay_changes(TimePoint now, Peer& peer);
  TimePoint find_last_receive_time() const;
  // Whether any member of the call has one.
  bool has_track(bool includes_muted) const;
  proto::PeerState describe_local_state(TimePoint now) const;
  std::vector<membership::HeardMember> list_heard_members();
  void report_events();
  void add_members_to_working_set(WorkingSet& set) const;

  const Dependencies dependencies_;
  const std::shared_ptr<CallTransport> transport_;
  // This member's roster entry, while it is a member of the transport.
  std::optional<membership::Member> member_;

  const ForwardingSigner signer_{crypto::derive_key(get_secret_key(), "listcast forwarding", {})};
  PeerTable peers_;
  link::Endpoint& endpoint_ = transport_->get_endpoint();
  AttachmentSet& attachments_ = transport_->get_attachments();
  RateController& rate_controller_ = transport_->get_rate_controller();
  DirectSessions direct_sessions_;
  Router router_;
  Handover handover_{router_, attachment, attachments_};
  MediaSender sender_;
  UplinkPlanner uplink_planner_;
  ControlPlane control_;
  MediaReceiver receiver_;
  LocatorPublisher locator_publisher_;

  // They wait for handle_timeout, because their handlers send to a member that is still sending.
  std::vector<LocalMessage> local_messages_;
  Demand downlink_demand_;
  // The transport's, when this member was added.
  uint64_t initial_failover_count_ = 0;
  TimePoint update_time_ = kNever;
  TimePoint migration_time_ = TimePoint::min();
  bool has_unreported_update_ = false;
  TransportStatus reported_status_;
  uint64_t reported_target_bit_rate_ = kUnlimitedBitRate;
};

}  // namespace listcast::client
