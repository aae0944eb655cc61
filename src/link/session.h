#pragma once

#include <memory>

#include "base/payload.h"
#include "base/socket_address.h"
#include "link/arrival_tracker.h"
#include "link/capacity_estimator.h"
#include "link/congestion_detector.h"
#include "link/extra_traffic_budget.h"
#include "link/feedback.h"
#include "link/handshake.h"
#include "link/liveness.h"
#include "link/loss_counter.h"
#include "link/pacer.h"
#include "link/path_mtu.h"
#include "link/reassembler.h"
#include "link/send_queue.h"
#include "link/timer_heap.h"
#include "link/types.h"

namespace listcast::link {

class Endpoint;

// A kRetransmit record that is queued or not acknowledged, with the arguments to send it elsewhere.
struct PendingRecord {
  uint8_t type = 0;
  Payload payload;
  SendOptions options;
};

// An encrypted, unordered record stream to one peer. Its Endpoint owns it.
class Session {
 public:
  // Queues the record `header` + `payload`. With an empty `header`, `payload` is not copied.
  // Returns false, and drops the record, if the session is not established, the record exceeds
  // max_record_size or the queue is full.
  bool send_record(TimePoint now, uint8_t type, ByteView header, const Payload& payload,
                   const SendOptions& options);
  // Queues a copy of `record` with the default SendOptions.
  bool send_record(TimePoint now, uint8_t type, ByteView record);

  // Starts loading what send_record uses into the cache.
  void prefetch_for_enqueue() const;
  // For a client's session, which sends on the uplink.
  void add_to_working_set(WorkingSet& set) const;

  // For `duration`, sets the rate of this session's pacer, which may be the endpoint's, to
  // `bits_per_second`, and fills what records leave of it with padding. Sessions that share the
  // pacer and probe take turns. A zero `duration` ends a probe.
  void start_capacity_probe(TimePoint now, double bits_per_second, Duration duration);
  // Sends one datagram of the largest size at once. It counts in the loss counters like any other.
  void send_padding(TimePoint now);

  // The bytes of the records that wait, and how long the oldest one without priority has waited.
  size_t get_queue_size() const { return queue_.get_size(); }
  // Whether bulk records wait for the peer to acknowledge earlier ones.
  bool is_window_closed() const { return is_window_closed_; }
  Duration get_queue_delay(TimePoint now) const { return queue_.get_delay(now); }
  bool has_queued_bulk_records() const { return queue_.has_bulk_records(); }
  bool has_many_priority_records() const { return queue_.has_many_priority_records(); }
  // Replaces EndpointOptions::max_queue_delay for this session, also for the records that wait.
  void set_max_queue_delay(Duration delay) { queue_.set_max_delay(delay); }
  Duration get_max_queue_delay() const { return queue_.get_max_delay(); }

  // Returns the kRetransmit records that have not expired and that the peer may lack, oldest first,
  // for a replay on another path. It charges them to the budget for extra traffic, and omits what
  // exceeds that: first records without priority, oldest first. The session keeps repairing them.
  std::vector<PendingRecord> select_replay_records(TimePoint now);

  // Sends the queued priority records at once, and calls no handler.
  void flush_priority_records(TimePoint now) {
    if (is_established()) flush_queue(now, /*allowance=*/-1);
  }
  // Expires the queued and unacknowledged records without priority.
  void expire_bulk_records(TimePoint now);

  // Holds back records without priority to keep the session, IP and UDP headers included, below
  // `bits_per_second`, in bursts of up to `burst_duration`. Everything that the session sends
  // counts, repairs too. 0 turns pacing off.
  void set_pacing_rate(TimePoint now, double bits_per_second,
                       Duration burst_duration = kDefaultBurstDuration);
  // With a rate, which is 0 for no limit, the session does not wait for the endpoint's pacer. Its
  // bytes still count there, so the other sessions get the remainder.
  void set_shared_pacer_bypass(TimePoint now, std::optional<double> bits_per_second,
                               Duration burst_duration);

  // Requests feedback, or retries the handshake, at the next handle_timeout. The session counts as
  // active for a second. Use it to learn quickly whether an idle peer is alive.
  void probe_peer(TimePoint now) { begin_probe(now, /*is_urgent=*/true); }
  // The last silence was no false alarm, so it must not lengthen the timeouts.
  void forget_pauses() { liveness_.forget_pauses(); }
  // Sends one feedback frame at the next handle_timeout, without asking for an answer.
  void send_feedback(TimePoint now);
  // Sends the check of an idle session before its interval has passed.
  void request_answer(TimePoint now) {
    liveness_.request_acknowledgement();
    send_feedback(now);
  }
  // Replaces EndpointOptions::idle_interval for this session. The initiator's value is at most the
  // responder's.
  void set_idle_interval(TimePoint now, Duration interval);
  // Sends another copy of an unanswered handshake request, outside the retry schedule.
  void repeat_handshake_request(TimePoint now);
  // For an initiator whose peer's failure and recovery are not urgent. Probes use the timeouts of
  // an idle session, and retries back off to the idle interval, so a peer that restarts meets its
  // initiators over that interval.
  void set_retries_slowly(TimePoint now, bool retries_slowly);

  // Shows the peer this end's current address with an unanswered datagram, unless recent media has
  // done so. It moves no deadline.
  void send_keepalive(TimePoint now);
  // Sends such a datagram whenever a responsive session has sent nothing for `interval`. 0 turns
  // that off.
  void set_keepalive_interval(TimePoint now, Duration interval);

  // Turns EndpointOptions::reports_packet_results on or off for a shared session, in which it is
  // off after each handshake. The peer then neither records nor sends arrival times.
  void set_reports_packet_results(bool reports_results);

  // Keeps the session at the base MTU. Probes of many sessions at once can fill a slow uplink.
  void disable_mtu_discovery() { discovers_mtu_ = false; }

  // Replaces the credential and key for later reconnections of a session from connect().
  void set_credential(ByteView credential, const Key& key);

  bool is_established() const { return state_ == State::kEstablished; }
  // Whether both ends have agreed, in the latest handshake, that the session carries the records of
  // several members (docs/protocol.md).
  bool is_shared() const { return is_shared_; }
  // Whether the session is established and works in both directions. An active session detects a
  // failure within 150 ms, plus one round trip if it was idle. An idle one needs up to
  // idle_interval + 1 s.
  bool is_responsive() const { return is_established() && liveness_.is_responsive(); }
  SessionHealth get_health(TimePoint now) const;
  // Whether get_health's state is kSuspect. Cheap enough for each packet.
  bool is_suspect() const { return is_responsive() && liveness_.is_suspect(); }
  // Between servers, whether the outbound path has a standing queue or heavy loss. On a home link,
  // whether the path has both.
  bool restricts_extra_traffic() const { return congestion_ != CongestionDetector::State::kClear; }
  // See CongestionDetector::has_spare_capacity. Requires is_established.
  bool has_spare_capacity(TimePoint now) const {
    return epoch_->congestion.has_spare_capacity(now);
  }
  // Whether either end sent media or called probe_peer() in the last second.
  bool is_active(TimePoint now) const { return liveness_.is_active(now); }
  // Whether either end sent media in the last second.
  bool carries_media(TimePoint now) const { return liveness_.carries_media(now); }
  // Whether this end sent media in the last second.
  bool has_recent_media(TimePoint now) const { return now < last_media_time_ + 1s; }
  // When this end noticed the oldest inbound loss whose repair the peer has not sent yet, or
  // kNever.
  TimePoint get_pending_repair_time() const {
    return is_responsive() ? epoch_->arrivals.get_unconfirmed_gap_time() : kNever;
  }
  TimePoint get_last_receive_time() const { return liveness_.get_last_receive_time(); }
  // See Liveness::receives_frequently.
  bool receives_frequently() const { return liveness_.receives_frequently(); }
  Duration get_keepalive_interval() const { return keepalive_interval_; }

  // Random, and unique among the sessions of its endpoint.
  uint32_t get_id() const { return id_; }
  uint8_t get_slot() const { return link::get_slot(id_); }
  ByteView get_credential() const { return credential_; }
  const SocketAddress& get_peer_address() const { return peer_address_; }
  // Whether the latest datagram came from another address than get_peer_address.
  bool is_source_unvalidated() const { return is_source_unvalidated_; }
  const SessionStatistics& get_statistics() const { return statistics_; }

  // A value for the handler's own use, initially 0.
  uint64_t get_tag() const { return tag_; }
  void set_tag(uint64_t tag) { tag_ = tag; }

 private:
  friend class Endpoint;
  friend class PacketLog;
  friend class TimerHeap<Session>;

  enum class State : uint8_t {
    kConnecting,  // An initiator without keys
    kPending,     // A responder that awaits the initiator's first data datagram
    kEstablished,
    kClosed,
  };

  // The keys and counters that one handshake starts.
  struct Epoch {
    // What a flush without feedback uses.
    RepairBuffer repair_buffer;
    SendState send;
    // The first counter of the latest flush.
    uint64_t flush_counter = 0;
    ExtraTrafficBudget budget;
    PathEstimator estimator;

    ArrivalTracker arrivals;
    Reassembler reassembler;
    DatagramCipher receive_cipher;
    LossCounter loss_counter;
    CongestionDetector congestion;
    // Of the datagram with the highest counter, or of the handshake before the first.
    TimePoint newest_arrival_time;
    // Null unless EndpointOptions::estimates_capacity.
    std::unique_ptr<CapacityEstimator> capacity;
    uint64_t next_feedback_counter = 0;
    // Of the endpoint's SendDropLog.
    uint64_t initial_unidentified_batch_count = 0;
    uint32_t mtu_probe_count = 0;
    bool is_peer_overloaded = false;
    // Whether the peer has sent a record that it would repair.
    bool does_peer_repair = false;
  };

  // The data datagram whose frames are being handled.
  struct InboundDatagram {
    uint64_t counter = 0;
    TimePoint arrival_time;
    TimePoint peer_time;
    // From its feedback frame: our datagrams up to this send time should have arrived.
    TimePoint due_send_time = TimePoint::min();
  };

  // An initiator's handshake in progress. The previous epoch stays usable meanwhile.
  struct Attempt {
    HandshakeInitiator handshake;
    TimePoint send_time;
    TimePoint retry_time;
    int send_count = 0;
  };

  // What a pending session needs in order to answer a repeated request.
  struct Acceptance {
    Key ephemeral_key;
    Bytes response;
    TimePoint time;
  };

  struct PathChallenge {
    SocketAddress address;
    uint64_t value = 0;
    TimePoint send_time;
  };

  Session(Endpoint& endpoint, uint32_t id, const SocketAddress& address, bool is_initiator);

  // session_handshake.cc
  void begin_attempt(TimePoint send_time);
  void expedite_attempt(TimePoint now);
  void send_handshake_request(TimePoint now);
  void handle_handshake_response(TimePoint now, ByteView datagram);
  void handle_reset(TimePoint now, uint32_t peer_session_id);
  void begin_epoch(const HandshakeResult& result);
  void mark_established(TimePoint now);
  void handle_disconnection(TimePoint now);
  TimePoint get_expiry_time() const;

  // session_receive.cc
  void handle_data(TimePoint now, const SocketAddress& source, MutableBytes datagram);
  void handle_mtu_probe(TimePoint now, MutableBytes datagram);
  void handle_frames(TimePoint now, InboundDatagram& datagram, ByteView frames);
  // These three return false if `body` is malformed.
  bool handle_record_frame(TimePoint now, uint64_t frame_type, ByteView body);
  bool handle_feedback(TimePoint now, InboundDatagram& datagram, ByteView body);
  bool handle_acknowledgement(TimePoint now, const InboundDatagram& datagram, ByteView body);
  void detect_congestion(TimePoint now);
  void estimate_capacity(TimePoint now, TimePoint peer_time, const FeedbackSample& sample);
  void handle_control(TimePoint now, const ControlFrame& frame);
  void challenge_path(TimePoint now, const SocketAddress& address);

  // session.cc
  void begin_probe(TimePoint now, bool is_urgent);
  void handle_timeout(TimePoint now);
  TimePoint get_keepalive_time() const;
  HealthState get_health_state() const;
  void report_health_change(TimePoint now);
  TimingProfile get_timing_profile() const;
  void update_loss_report();
  void update_timer(TimePoint now);
  void advance_timer(TimePoint deadline);

  // session_send.cc
  // Returns the session's own pacer, or else the endpoint's.
  Pacer& get_pacer() const;
  void charge_pacers(TimePoint now, size_t wire_size);
  ExtraTrafficBudget& get_budget() const;
  size_t get_extra_cost(size_t size) const;
  bool admit_extra_record(TimePoint now, size_t size, const SendOptions& options);
  // Whether it connects two relays, or a gateway and a relay.
  bool is_server_hop() const;
  bool is_window_open(TimePoint now) const;
  TimePoint get_flush_time() const;
  void schedule_flush(TimePoint now) { advance_timer(std::max(now, get_flush_time())); }
  void flush(TimePoint now, std::vector<Fragment>& expired);
  void flush_queue(TimePoint now, double allowance);
  void add_feedback(TimePoint now, Packetizer& packetizer);
  bool sends_redundancy(TimePoint now) const;
  void add_redundancy(TimePoint now, uint64_t first_counter, Packetizer& packetizer);
  bool repairs_bulk(TimePoint now) const;
  // Queues the repair of the endpoint's lost_fragments_, or appends them to `expired`.
  void repair_lost_fragments(TimePoint now, std::vector<Fragment>& expired);
  void report_expired(TimePoint now, std::span<const Fragment> expired);
  void send_control(TimePoint now, const SocketAddress& destination, ControlType type,
                    uint64_t value);
  void send_mtu_probes(TimePoint now);
  Packetizer& begin_batch(TimePoint now, const SocketAddress& destination);
  void finish_batch(TimePoint now, Packetizer& packetizer, bool has_successor);
  void copy_payloads();
  void note_media(TimePoint now);
  void request_mtu_search(TimePoint now);

  // session_log.cc
  bool accepts_largest_record() const;
  // Whether a flush would write all waiting records.
  bool can_send_log_records() const;
  bool try_schedule_log_flush(TimePoint now, TimePoint deadline);
  // Returns whether this flush can write the unsent records straight from the log.
  bool can_flush_log(TimePoint now) const;
  // Moves the unsent records from the log to the queue.
  void queue_log_records();
  // Also turns the unacknowledged ones into fragments, so that the session needs no log entry.
  void take_log_records();

  // prefetch.cc
  void prefetch_for_flush(TimePoint now) const;

  // send_record uses only the members before epoch_.
  Endpoint* endpoint_;
  uint32_t timer_id_ = kNotScheduled;
  State state_;
  bool is_initiator_;
  bool is_shared_ = false;
  bool is_source_unvalidated_ = false;
  bool discovers_mtu_ = true;
  // Whether the session is in Endpoint::paced_sessions_.
  bool awaits_pacing_turn_ = false;
  bool bypasses_shared_pacer_ = false;
  // Whether records without priority wait for an acknowledgement.
  bool is_window_closed_ = false;
  // A copy from the epoch.
  CongestionDetector::State congestion_ = CongestionDetector::State::kClear;
  // The lower of both ends' limits.
  uint32_t max_record_size_ = 0;
  // What the handler knows.
  HealthState reported_health_ = HealthState::kDown;
  uint64_t tag_ = 0;
  TimePoint last_media_time_ = TimePoint::min();
  // kNever without a capacity probe.
  TimePoint padding_end_ = kNever;
  // kNever without unsent records in the log.
  TimePoint log_deadline_ = kNever;
  LogReader log_reader_;
  std::unique_ptr<Pacer> pacer_;
  SendQueue queue_;
  Liveness liveness_;
  PathMtu path_mtu_;
  std::unique_ptr<Epoch> epoch_;
  // Copies from the epoch's receiving half, which a flush without feedback then does not touch.
  TimePoint loss_report_time_ = kNever;
  bool has_unconfirmed_loss_ = false;
  SocketAddress peer_address_;
  uint32_t id_;
  std::unique_ptr<Attempt> attempt_;
  Duration keepalive_interval_{};
  TimePoint last_send_time_;
  SessionStatistics statistics_;
  // No datagram of an established session uses the rest.
  std::unique_ptr<Acceptance> acceptance_;
  std::unique_ptr<PathChallenge> challenge_;
  Bytes credential_;
  Key key_{};
  uint16_t responder_id_ = 0;
  // This end's part of is_shared.
  bool permits_sharing_ = false;
};

}  // namespace listcast::link
