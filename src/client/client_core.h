#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "auth/token.h"
#include "base/datagram_sink.h"
#include "base/random.h"
#include "base/socket_address.h"
#include "base/time.h"
#include "client/common/event.h"
#include "client/common/local_stream.h"
#include "listcast/types.h"
#include "membership/roster.h"
#include "membership/shared_access.h"

namespace listcast::congestion {
struct Demand;
}

namespace listcast::topology {
class Topology;
}

namespace listcast {
class WorkingSet;
}

namespace listcast::client {

class SharedPort;

struct ClientOptions {
  // Immutable, so any number of clients on any threads can share it.
  std::shared_ptr<const topology::Topology> topology;
  // The JWT from the backend. It names the call and the identity.
  std::string token;
  // Name of the nearest site. Without it, the client measures the round-trip time to each site.
  std::optional<std::string> site;
  AudioDuplication audio_duplication = AudioDuplication::kOnSuspicion;
  // See membership::JoinParameters.
  uint64_t clock_id = 0;
  uint64_t join_order = 0;
  std::optional<membership::Predecessor> predecessor;
  // Whether the driver calls ClientCore::take_peer_data.
  bool exchanges_peer_data = false;
  // The most that the client sends over any 2 s while it has to send direct copies.
  double max_direct_bits_per_second = kDefaultMaxDirectBitRate;
  // Only for a gateway's clients. See telemetry::make_gateway_credential.
  Bytes gateway_credential;
  // Whether the driver passes data messages on, and calls ClientCore::confirm_data afterwards.
  bool confirms_data = false;
  // Only for a gateway's clients. It takes their datagrams, and sends their records.
  std::shared_ptr<SharedPort> shared_port;
  // With `shared_port`: called when the port or another core may have made this core's deadline
  // earlier. It must not use a core.
  std::function<void()> wake_driver;
  // Only for a gateway's clients. The core sets `wake_client`, which calls `wake_driver`.
  membership::SharedAccess directory_access;
  // Gets most packets, in order with those of poll_event, during the call into the port or into a
  // core that has brought them. It outlives the core.
  PacketSink* packet_sink = nullptr;
};

struct PeerStatus {
  // Of the last packet or control message. TimePoint::min() if there was none.
  TimePoint receive_time;
  // Whether the member has described its tracks to this core. Until then they are those of the
  // resumed state, which can be outdated.
  bool has_current_tracks = false;
  // Whether it has announced a leave that the roster does not show yet.
  bool has_left = false;
  // Increases when the member answers probe_peer.
  std::uint64_t acknowledged_version = 0;
  // Whether it shares this core's port. It is then heard without any network.
  bool is_local = false;
};

// The sans-I/O state machine of one participant (one call name and identity) on one UDP socket.
//
// The driver passes every received datagram to handle_datagram, calls handle_timeout when
// get_next_deadline has passed, and reads get_next_deadline again after every call into the core.
// Datagrams of unknown sessions are ignored, so two cores can share a socket while one of them
// finishes its leave. Not thread-safe. `sink` and `random` must outlive the core.
class ClientCore {
 public:
  // Throws std::invalid_argument for an unknown site or a token that is not a Listcast JWT.
  ClientCore(ClientOptions options, DatagramSink& sink, Random& random);
  ~ClientCore();
  ClientCore(const ClientCore&) = delete;
  ClientCore& operator=(const ClientCore&) = delete;

  // `datagram` may be decrypted in place, and must stay valid until poll_event has returned
  // nothing. It has waited for `read_delay` in the socket, which is no delay of its path.
  void handle_datagram(TimePoint now, const SocketAddress& source, std::span<std::uint8_t> datagram,
                       Duration read_delay = {});
  void handle_timeout(TimePoint now);
  // TimePoint::max() when nothing is scheduled. A value in the past means "now".
  TimePoint get_next_deadline() const;
  // Returns the next event. Call it until it returns nothing after each handle_datagram and
  // handle_timeout. The event's views stay valid until the next call of those two; all other
  // methods may be called in between.
  std::optional<Event> poll_event();
  // Turns the packets that poll_event has yet to return into lost gaps.
  void discard_queued_packets(TimePoint now);

  // Membership. Every request ends in Listener::on_request_completed.

  // While joining or joined, repeats the join with the same idempotency key, which changes
  // nothing. After a leave, a refusal or a removal, starts a new incarnation, also while the leave
  // is still pending. A refused join is not retried.
  RequestId join(TimePoint now);
  // Nothing is delivered once this returns. Retried until it is saved.
  RequestId leave(TimePoint now);
  // Reads the roster from a directory majority; get_roster then returns it or a newer one.
  RequestId read_membership(TimePoint now);
  // Nothing from an excluded sender is delivered once these return. Retried until saved.
  RequestId set_source_filter(TimePoint now, SourceFilter filter);
  RequestId leave_source(TimePoint now, std::string_view identity);
  RequestId join_source(TimePoint now, std::string_view identity);
  // See Client::request_token_refresh and Client::refresh_token.
  RequestId request_token_refresh(TimePoint now, std::string token);
  ErrorCode refresh_token(TimePoint now, std::string token);
  // Changes the member's own profile, which needs Grants::can_update_profile.
  RequestId update_profile(TimePoint now, const ProfileUpdate& update);
  // Adopts a newer cluster file without a rejoin, and leaves relays that it no longer lists.
  void set_topology(TimePoint now, std::shared_ptr<const topology::Topology> topology);

  // Sends a close frame for each relay session that has failed, for a driver that still has another
  // way to those relays. The sessions keep trying to reconnect.
  void abandon_failed_relays(TimePoint now);

  // Resumption: another core, on any host, continues the membership without a directory request.

  // Returns the member's secrets, roster, filter and tracks. Empty unless the state is kJoined.
  std::string export_state() const;
  // Instead of join; the state is kJoined at once. `attempt` counts the uses of `state` from 1. The
  // options have the token of `state`. With `is_handover`, the previous core has offered one.
  // Throws std::invalid_argument.
  void resume(TimePoint now, const std::string& state, uint32_t attempt, bool is_handover = false);
  // Prepares a resumption that loses no packet: this core then still sends, and delivers each track
  // up to where the new one starts it, for kHandoverDuration. Returns false without a relay that
  // supports it.
  bool offer_handover(TimePoint now);
  // Whether another core has resumed the member since offer_handover.
  bool has_handed_over() const;
  // Ends this core's part in the membership, without a leave, and closes its media sessions. The
  // relays take a core that is destroyed with open ones for a dead uplink.
  void suspend(TimePoint now);
  // Whether another member claims to know a later resumption of this one.
  bool is_superseded() const;

  // Peer data: one opaque value of up to kMaxPeerDataBytes for each other member, and one from
  // each. The newest value arrives reliably, whatever the grants and source filters. A resumed core
  // gets a member's value again once it has set its own.

  ErrorCode set_peer_data(TimePoint now, std::uint32_t member_id, std::string data);
  // Returns the values that have changed.
  std::vector<PeerData> take_peer_data();
  // Absent unless the roster lists the member as another one.
  std::optional<PeerStatus> find_peer_status(std::uint32_t member_id) const;
  // Makes the member answer, also if it sends no media.
  void probe_peer(TimePoint now, std::uint32_t member_id);

  // Data messages. A resumed core's message ids are higher than those of its predecessors, and it
  // receives again what they have not confirmed.

  DataSendResult send_data(TimePoint now, std::span<const std::uint8_t> payload,
                           const DataOptions& options, DataOrigin origin = {});
  // Of the recipients that have yet to confirm a message up to `message_id`, returns when the last
  // one fell silent, or TimePoint::min() without any.
  TimePoint get_data_progress_time(std::uint64_t message_id = UINT64_MAX) const;
  // For a driver whose endpoint is remote: when anything has last arrived from that. Without this
  // call, the endpoint is silent only if the core is.
  void set_endpoint_receive_time(TimePoint time);
  // See Client::set_data_paused.
  void set_data_paused(TimePoint now, bool is_paused);
  // No predecessor has sent the messages that follow. Until this call, a receiver that has called
  // refuse_repeated_data can be unconfirmed for those with a DataOrigin::id.
  void end_data_repetitions();
  // Confirms the sender's reliable messages up to `message_id`. See ClientOptions::confirms_data.
  // `missing_id` is the highest ReceivedData::missing_id that the endpoint has got from any core.
  void confirm_data(std::uint32_t sender_id, std::uint64_t message_id,
                    std::uint64_t missing_id = 0);
  // For a new core whose user has forgotten the ids that it received. What its predecessors
  // have not confirmed is then reported to the senders, instead of arriving twice.
  void refuse_repeated_data(bool refuses = true);

  // Sending. Tracks can be published in any state and persist across incarnations, with sequence
  // numbers that restart at 0.

  PublishResult publish_track(TimePoint now, TrackConfig config) {
    return publish_track_with_id(now, std::move(config), std::nullopt);
  }
  // `track_id` must be free. Without it, the core chooses one.
  PublishResult publish_track_with_id(TimePoint now, TrackConfig config,
                                      std::optional<uint8_t> track_id);
  ErrorCode set_track_muted(TimePoint now, std::uint8_t track_id, bool is_muted);
  ErrorCode unpublish_track(TimePoint now, std::uint8_t track_id);
  std::vector<TrackInfo> list_local_tracks() const;
  // For video: whether some member accepts the track or waits for its rate to fit, or that rate has
  // yet to be measured. Requires ClientOptions::exchanges_peer_data.
  bool is_track_needed(std::uint8_t track_id) const;
  // The source has been asked to stop a track that is not needed. Unlike a muted one, it stays
  // available to receivers at its last rate.
  void set_track_suspended(std::uint8_t track_id, bool is_suspended);
  // Copies `payload` (1 to kMaxPayloadBytes bytes). Returns kNotJoined until the join is saved. The
  // deadline becomes `now`: consecutive sends leave together at the next handle_timeout. The relays
  // shorten their hold by `held_time`, for which a gateway has already held the packet.
  SendResult send(TimePoint now, std::uint8_t track_id, std::span<const std::uint8_t> payload,
                  PacketFlags flags = {}, Duration held_time = {});

  // Sends what send() has queued without waiting for handle_timeout.
  void flush(TimePoint now);

  // Receiving. Every track of every sender that the source filter admits is delivered by default.

  ErrorCode request_keyframe(TimePoint now, std::uint32_t sender_id, std::uint8_t track_id);
  ErrorCode set_repair_timeout(TimePoint now, std::uint32_t sender_id, std::uint8_t track_id,
                               std::chrono::milliseconds timeout);
  void set_video_preference(TimePoint now, std::string_view identity, VideoPreference preference);
  // Also fits the video to a further link, between this client and its user.
  void set_downlink_limit(TimePoint now, std::optional<double> bits_per_second);
  congestion::Demand get_downlink_demand() const;

  MembershipState get_state() const;
  // False if the client is idle, or if its only leaves cancel joins that cannot take effect and
  // have been reported as unknown.
  bool needs_directory() const;
  const std::string& get_call_name() const;
  const std::string& get_identity() const;
  // Absent unless the state is kJoined.
  std::optional<std::uint32_t> get_member_id() const;
  // Empty unless the state is kJoined.
  const RosterInfo& get_roster() const;
  // The same with the hidden members and the call's settings. Null unless the state is kJoined.
  const membership::Roster* find_directory_roster() const;
  // Why the directory has last removed this client.
  membership::RemovalReason get_removal_reason() const;
  // Absent unless the roster lists the member.
  std::optional<auth::Grants> find_grants(std::uint32_t member_id) const;
  const SourceFilter& get_source_filter() const;
  RelaySelection get_relays() const;
  // Whether all relays are silent. That is known well before they count as failed.
  bool expects_relay_loss(TimePoint now) const;
  // Whether the primary relay reports that it is cut off from the overlay.
  bool is_primary_isolated() const;
  // Whether the paths to all relays share a full queue. A silence is then no partition.
  bool is_network_overloaded(TimePoint now) const;
  ClientStatistics get_statistics() const;
  std::vector<LocalStream> list_local_streams(TimePoint now) const;
  // Adds the memory that sending and receiving media uses.
  void add_to_working_set(WorkingSet& set) const;
  // For a core without media. Adds what each event uses to `common_set`, and what only the
  // exchanges with relays or the directory use to the other two.
  void add_to_idle_working_sets(WorkingSet& common_set, WorkingSet& relay_set,
                                WorkingSet& directory_set) const;
  // The part of get_next_deadline that belongs to the directory.
  TimePoint get_directory_deadline() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// `state` is a result of export_state. Both throw std::invalid_argument.
std::string read_resumption_token(const std::string& state);
std::uint64_t read_resumption_call_id(const std::string& state);
// A resumption from `state` has this epoch plus its attempt.
std::uint64_t read_resumption_epoch(const std::string& state);

// Passes all waiting events of `core` to `listener`.
void dispatch_events(ClientCore& core, Listener& listener);

}  // namespace listcast::client
