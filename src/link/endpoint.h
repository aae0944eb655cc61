#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <memory>

#include "base/datagram_sink.h"
#include "base/random.h"
#include "base/token_bucket.h"
#include "crypto/keys.h"
#include "link/close_repeater.h"
#include "link/send_drop_log.h"
#include "link/session.h"
#include "link/timer_heap.h"
#include "link/types.h"

namespace listcast::link {

// Receives an endpoint's events. A callback may send on any session, connect and close.
class EndpointHandler {
 public:
  virtual ~EndpointHandler() = default;

  // Responder side: returns the key that `credential` names, or nothing to ignore the handshake.
  // It is the pre-shared key, or with kServerKey the X25519 private key. The credential is not
  // authenticated yet.
  virtual std::optional<Key> find_handshake_key(TimePoint /*now*/, ByteView /*credential*/) {
    return std::nullopt;
  }

  // Responder side: whether a peer whose session is unknown should get a reset, to which it answers
  // with a handshake. Without one, it repeats its datagram.
  virtual bool invites_handshakes(TimePoint /*now*/) const { return true; }

  // `datagram` is not of this link version. Returns the reply to its source, which may be empty, or
  // nothing to count it as unsupported.
  virtual std::optional<Bytes> answer_foreign_datagram(TimePoint /*now*/, ByteView /*datagram*/) {
    return std::nullopt;
  }

  // The session can carry records. An accepted session is new, and has proved its credential and
  // address. A session from connect() reports this again after each reconnection, in which case
  // the peer has lost all state about it.
  virtual void handle_established(TimePoint now, Session& session) = 0;

  // `record` is valid only during the call. Records may be lost or reordered, never duplicated.
  virtual void handle_record(TimePoint now, Session& session, uint8_t type, ByteView record) = 0;

  // Session::is_responsive changed, other than by handle_established.
  virtual void handle_responsiveness_change(TimePoint /*now*/, Session& /*session*/) {}

  // The state of Session::get_health changed, other than by handle_established. It follows
  // handle_responsiveness_change, and also reports the start and the end of a suspicion.
  virtual void handle_health_change(TimePoint /*now*/, Session& /*session*/) {}

  // With EndpointOptions::reports_packet_results: the final results of sent datagrams, in the order
  // of sending. Those that the peer does not report within 3 s get none.
  virtual void handle_acknowledgements(TimePoint /*now*/, Session& /*session*/,
                                       std::span<const PacketResult> /*results*/) {}
  // The same for the peer's datagrams, in the order of arrival, at least every 45 ms while the
  // session is active.
  virtual void handle_arrivals(TimePoint /*now*/, Session& /*session*/,
                               std::span<const PacketResult> /*results*/) {}

  // An accepted record expired in the queue, or the peer reported a part of a kRetransmit record
  // lost and it is not sent again. It may be reported more than once.
  virtual void handle_record_expired(TimePoint /*now*/, Session& /*session*/, uint8_t /*type*/,
                                     ByteView /*record*/) {}

  // An accepted session timed out or its peer closed it, and is destroyed after the call. Never
  // called for a session from connect(), which reconnects instead, nor after Endpoint::close.
  virtual void handle_closed(TimePoint /*now*/, Session& /*session*/) {}

  virtual void handle_feedback(TimePoint /*now*/, Session& /*session*/,
                               const FeedbackSample& /*sample*/) {}

  // A feedback frame is about to leave. A record that this call sends on `session` leaves with it.
  // The call does nothing else with the endpoint.
  virtual void prepare_feedback(TimePoint /*now*/, Session& /*session*/) {}

  // `source` has called Endpoint::send_outage_notice. That is not authenticated.
  virtual void handle_outage_notice(TimePoint /*now*/, const SocketAddress& /*source*/,
                                    bool /*is_answer*/) {}

  // The peer's address changed and has been validated.
  virtual void handle_peer_migration(TimePoint /*now*/, Session& /*session*/) {}

  // Records of `session` follow soon. A chance to load the handler's own state into the cache.
  virtual void prefetch_state(const Session& /*session*/) const {}

  // The peer sees this end at a new address, for example after a NAT rebinding.
  virtual void handle_local_migration(TimePoint /*now*/, Session& /*session*/) {}
};

struct EndpointOptions {
  Channel channel = Channel::kMedia;
  HandshakePattern pattern = HandshakePattern::kPreSharedKey;
  // How often an idle session exchanges feedback. The initiator sends and the responder answers.
  // Accepted sessions close after 3 intervals and 5 s of silence, so both ends use the same value.
  Duration idle_interval = 10s;
  FailureTimeouts failure_timeouts;
  // Larger records are refused by send_record and dropped on receipt. At most kMaxRecordSize.
  size_t max_record_size = 2560;
  // Limits the bytes that wait in one session's queue.
  size_t max_queue_size = 512 * 1024;
  // Replaces it, if it is larger, while a pacer limits the session. A whole frame then has to wait.
  size_t max_paced_queue_size = 0;
  // Limits on the responder. A handshake costs it about 0.1 ms of CPU. An endpoint that accepts no
  // session sends no reset either, so it can share a socket with others of its channel.
  size_t max_session_count = 100'000;
  double max_handshakes_per_second = 2000;
  // Turns on handle_acknowledgements and handle_arrivals. Peers then report arrival times.
  bool reports_packet_results = false;
  // A peer that fails may not have forwarded what it acknowledged last. select_replay_records
  // includes the records that were acknowledged within this time of the latest acknowledgement.
  Duration acknowledged_retention{};
  // Each session paces itself once its path shows a limit. Otherwise the handler sets the rates.
  bool estimates_capacity = false;
  // All sessions leave through one link, and have one budget for extra traffic.
  bool shares_budget = false;
  // A record without priority expires after waiting this long for the window or the pacer.
  Duration max_queue_delay = kDefaultMaxQueueDelay;
  // It refuses a handshake that is meant for another id, such as that of its address's former
  // owner.
  uint16_t responder_id = 0;
};

// Dropped datagrams and other events, cumulative.
struct EndpointStatistics {
  uint64_t malformed_count = 0;
  uint64_t unsupported_version_count = 0;
  uint64_t unknown_session_count = 0;
  uint64_t authentication_failure_count = 0;
  uint64_t replayed_count = 0;
  uint64_t refused_handshake_count = 0;
  uint64_t rate_limited_handshake_count = 0;
  uint64_t accepted_handshake_count = 0;
};

// All sessions of one channel on one UDP socket. Sans-I/O and single-threaded.
class Endpoint {
 public:
  // `handler`, `sink` and `random` outlive the endpoint.
  Endpoint(const EndpointOptions& options, EndpointHandler& handler, DatagramSink& sink,
           Random& random);
  ~Endpoint();
  Endpoint(const Endpoint&) = delete;
  Endpoint& operator=(const Endpoint&) = delete;

  // Opens a session that keeps itself connected, with backoff, until close(). `key` is the
  // pre-shared key, or with kServerKey the responder's public key. `credential` has at most
  // kMaxCredentialSize bytes and travels in the clear. Both ends put `slot` at kSlotOffset.
  // Unless `responder_id` is 0, an endpoint with another one does not answer. See
  // Session::is_shared for `requests_sharing`.
  Session& connect(TimePoint now, const SocketAddress& address, ByteView credential, const Key& key,
                   uint8_t slot = 0, uint16_t responder_id = 0, bool requests_sharing = false);

  // Makes the initiator at `address` test its session, or repeat its handshake, without waiting for
  // its timer.
  void announce_start(const SocketAddress& address, uint8_t slot = 0) {
    send_reset(address, make_session_id(slot, kStartAnnouncementId));
  }

  // Tells `address`, without a session, that the link is down, or answers its notice.
  void send_outage_notice(const SocketAddress& address, bool is_answer) {
    send_reset(address, is_answer ? kOutageAnswerId : kOutageNoticeId);
  }

  // Sends what is queued, tells the peer, and invalidates `session`.
  void close(TimePoint now, Session& session);
  // Tells the peer of each failed session from connect() with `tag` to close its end. This end
  // stays, and reconnects once the peer answers it with a reset.
  void abandon_failed_sessions(TimePoint now, uint64_t tag);
  // close() hands its sessions to `repeater`, which outlives the endpoint.
  void set_close_repeater(CloseRepeater& repeater) { close_repeater_ = &repeater; }
  // Whether later handshakes grant a request for Session::is_shared.
  void set_accepts_shared_sessions(bool accepts) { accepts_shared_sessions_ = accepts; }
  // Sessions report the drops in `log`, which outlives the endpoint, to their peers.
  void set_send_drop_log(SendDropLog& log) { send_drop_log_ = &log; }

  // Moves the sessions of `slots` to `target`, which has the same options and no session of those
  // slots. Pointers to them stay valid, and they share no payload with others afterwards. No
  // handler is called. Both endpoints must be idle.
  void transfer_sessions(TimePoint now, const std::bitset<256>& slots, Endpoint& target);

  // Whether the header of `datagram` has the id of one of this endpoint's sessions.
  bool has_session(ByteView datagram) const {
    return sessions_.contains(uint32_t{ByteReader(datagram).read<DataHeader>().session_id});
  }
  // Decrypts `datagram` in place. It has waited for `read_delay` in the socket.
  void handle_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram,
                       Duration read_delay = {});
  // The same for each datagram of `batches`, with fewer cache misses.
  void handle_batches(TimePoint now, std::span<const ReceivedBatch> batches);

  // Sends due records and runs timers. Call it at get_next_deadline(), which any other call on
  // the endpoint or its sessions may move, and after reading the datagrams that have arrived.
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return timers_.get_earliest_deadline(); }
  // Adds the timers, and what the initiated sessions use while they are idle, apart from keys.
  void add_to_working_set(WorkingSet& set) const;
  void add_timers_to_working_set(WorkingSet& set) const {
    set.add_object(timers_);
    timers_.add_to_working_set(set);
  }

  // Paces all sessions without a rate of their own together, like Session::set_pacing_rate. They
  // take turns.
  void set_pacing_rate(TimePoint now, double bits_per_second,
                       Duration burst_duration = kDefaultBurstDuration);

  // Also holds back their records without priority to keep every 2 s below `bits_per_second`, of
  // which priority records will take `reserved_bits_per_second`. 0 turns this off.
  void set_mean_rate_limit(TimePoint now, double bits_per_second, double reserved_bits_per_second);
  // Exempts what was sent before `time` from the next limit.
  void restart_mean_rate(TimePoint time) { pacer_.forget_bytes(time); }
  // See Pacer::get_mean_history.
  MeanRateLimiter get_mean_history() const { return pacer_.get_mean_history(); }
  void set_mean_history(const MeanRateLimiter& history) { pacer_.set_mean_history(history); }
  // How many more bytes that limit allows now.
  double get_mean_allowance(TimePoint now) { return pacer_.get_mean_allowance(now); }
  // For an overload: until `end`, records without priority are not repaired in either direction.
  void suspend_bulk_repair(TimePoint end) { bulk_repair_suspension_end_ = end; }

  // Tells peers until `end` not to take this process's own delay for congestion of their path.
  void report_backlog(TimePoint end) { backlog_end_ = end; }

  // In handle_record: when the datagram that completed the record reached the socket.
  TimePoint get_arrival_time() const { return arrival_time_; }
  // During handle_record: the buffer that holds the record, which is null if that is the datagram.
  const Payload& get_record_storage() const { return record_storage_; }
  // During handle_record: whether a later record came first, as happens after a repair.
  bool is_record_late() const { return is_record_late_; }
  // Answers may wait this long in the socket, so every timeout includes it.
  Duration get_local_delay() const { return local_delay_; }
  // When a timer or a datagram was last handled later than a silence timeout.
  TimePoint get_stall_time() const { return stall_time_; }
  size_t get_session_count() const { return sessions_.size(); }
  const EndpointStatistics& get_statistics() const { return statistics_; }

 private:
  friend class Session;

  uint32_t generate_session_id(uint8_t slot);
  Session& add_session(uint32_t id, const SocketAddress& address, bool is_initiator);
  void destroy_session(TimePoint now, Session& session);
  void accept_handshake(TimePoint now, const SocketAddress& source, ByteView datagram);
  absl::string_view get_pending_key(ByteView credential, const Key& ephemeral_key) const;
  void remove_pending_session(const Session& session);
  void dispatch_data(TimePoint now, const SocketAddress& source, MutableBytes datagram);
  void send_handshake(TimePoint now, const SocketAddress& destination, ByteView datagram);
  void send_reset(const SocketAddress& destination, uint32_t session_id);
  void dispatch_reset(TimePoint now, const SocketAddress& source, ByteView datagram);
  Session* find_session(uint32_t id);
  // `read_delay` is that of the datagram that is being handled, if any.
  void measure_local_delay(TimePoint now, Duration read_delay);
  // Whether this process has recently been late enough for peers' queues to expire records.
  bool has_stalled(TimePoint now) const {
    return stall_time_ > now - kRetryInterval || local_delay_ >= kActiveSilenceTimeout * 2 / 3;
  }
  HandshakeParameters get_handshake_parameters(uint16_t responder_id, bool is_shared) const;
  bool has_pacing_turn(const Session& session) const {
    return paced_sessions_.empty() || paced_sessions_[0] == &session;
  }
  // Removes `session` from paced_sessions_, and appends it if `is_waiting`.
  void end_pacing_turn(TimePoint now, Session& session, bool is_waiting);

  // prefetch.cc
  void prefetch_senders(std::span<const ReceivedBatch> batches);
  void prefetch_due_sessions(TimePoint now);

  const EndpointOptions options_;
  EndpointHandler& handler_;
  DatagramSink& sink_;
  Random& random_;
  CloseRepeater* close_repeater_ = nullptr;
  SendDropLog* send_drop_log_ = nullptr;
  absl::flat_hash_map<uint32_t, std::unique_ptr<Session>> sessions_;
  // Accepted sessions that await their first datagram, by get_pending_key.
  absl::flat_hash_map<std::string, std::vector<Session*>> pending_sessions_;
  std::vector<Session*> initiated_sessions_;
  // Closed sessions stay allocated until the call that closed them has returned.
  std::vector<std::unique_ptr<Session>> closed_sessions_;
  TimerHeap<Session> timers_;
  Pacer pacer_;
  // The sessions that wait for pacer_. Only the first may use it.
  std::vector<Session*> paced_sessions_;
  // Reused by the sessions, and empty between their calls.
  std::vector<Fragment> lost_fragments_;
  std::vector<PacketResult> packet_results_;
  TokenBucket handshake_limiter_;
  TokenBucket reset_limiter_;
  ExtraTrafficBudget shared_budget_;
  // When this process last resumed from a pause. Silence before then says nothing about peers.
  TimePoint resume_time_ = TimePoint::min();
  // How late this process has recently read datagrams, and when that was updated.
  Duration local_delay_{};
  TimePoint local_delay_time_;
  TimePoint stall_time_ = TimePoint::min();
  TimePoint arrival_time_;
  Payload record_storage_;
  // Whether the batch that is being handled continues after the current datagram.
  bool has_next_datagram_ = false;
  bool is_record_late_ = false;
  bool accepts_shared_sessions_ = false;
  TimePoint backlog_end_ = TimePoint::min();
  TimePoint bulk_repair_suspension_end_ = TimePoint::min();
  EndpointStatistics statistics_;
};

}  // namespace listcast::link
