// A session's life cycle: connection, reconnection and expiry.
#include "link/endpoint.h"
#include "link/session.h"

namespace listcast::link {
namespace {

// Outlasts several repetitions of a request.
constexpr Duration kExpiryMargin = 5s;

}  // namespace

void Session::set_credential(ByteView credential, const Key& key) {
  credential_.assign(credential.begin(), credential.end());
  key_ = key;
  if (attempt_) begin_attempt(attempt_->retry_time);
}

void Session::begin_attempt(TimePoint send_time) {
  const EndpointOptions& options = endpoint_->options_;
  attempt_ = std::make_unique<Attempt>(
      Attempt{{options.channel, options.pattern, credential_, key_, id_, endpoint_->random_,
               endpoint_->get_handshake_parameters(responder_id_, permits_sharing_)},
              TimePoint::min(),
              send_time});
  advance_timer(send_time);
}

// Repeated probes or resets must not flood the responder with handshakes.
void Session::expedite_attempt(TimePoint now) {
  attempt_->retry_time =
      std::min(attempt_->retry_time, std::max(now, attempt_->send_time + kRetryInterval / 2));
  advance_timer(attempt_->retry_time);
}

void Session::send_handshake_request(TimePoint now) {
  const Duration idle_interval = liveness_.get_idle_interval();
  const Duration interval =
      liveness_.retries_slowly() && attempt_->send_count + 1 >= kAttemptCount
          ? idle_interval
          : std::min({kRetryInterval * (1 << std::min(attempt_->send_count, 8)),
                      2 * liveness_.get_max_retry_interval(), idle_interval});
  ++attempt_->send_count;
  attempt_->send_time = now;
  attempt_->retry_time = now + endpoint_->random_.draw_duration(interval * 3 / 4, interval * 5 / 4);
  repeat_handshake_request(now);
}

void Session::repeat_handshake_request(TimePoint now) {
  if (attempt_) endpoint_->send_handshake(now, peer_address_, attempt_->handshake.get_request());
}

void Session::handle_handshake_response(TimePoint now, ByteView datagram) {
  if (!attempt_) return;
  const std::optional<HandshakeResult> result = attempt_->handshake.read_response(datagram);
  if (!result) {
    ++endpoint_->statistics_.authentication_failure_count;
    return;
  }
  // repeat_handshake_request can precede the first scheduled request, which sets send_time.
  const TimePoint send_time = attempt_->send_count == 0 ? now : attempt_->send_time;
  // After a repetition it is unknown which request was answered, so allow for the previous one.
  const Duration rtt = now - send_time + (attempt_->send_count > 1 ? kRetryInterval * 5 / 4 : 0ns);
  attempt_.reset();
  begin_epoch(*result);
  statistics_.smoothed_rtt = std::clamp(rtt, 0ns, kMaxRtt);
  mark_established(now);
}

// A reset is not authenticated, so the current epoch stays in use until a handshake succeeds.
void Session::handle_reset(TimePoint now, uint32_t peer_session_id) {
  if (is_established() && epoch_->send.header.session_id == peer_session_id) {
    attempt_ ? expedite_attempt(now) : begin_attempt(now);
  } else if (peer_session_id == make_session_id(get_slot(), kStartAnnouncementId) &&
             !is_active(now)) {
    begin_probe(now, /*is_urgent=*/false);
  }
}

void Session::begin_epoch(const HandshakeResult& result) {
  const DataHeader header{encode_first_byte(endpoint_->options_.channel, DatagramType::kData), 0,
                          result.peer_session_id};
  const EndpointOptions& options = endpoint_->options_;
  take_log_records();
  is_shared_ = permits_sharing_ && result.peer_parameters.is_shared;
  congestion_ = CongestionDetector::State::kClear;
  const bool reports_results = options.reports_packet_results && !is_shared_;
  // One gap per datagram of a full queue.
  const size_t max_gap_count = options.max_queue_size / PathMtu::kBaseMtu;
  epoch_ = std::make_unique<Epoch>(Epoch{
      .send = {.header = header,
               .log = reports_results ? std::make_unique<SentDatagramLog>() : nullptr,
               .cipher = DatagramCipher(result.send_key)},
      .arrivals = {max_gap_count, result.peer_parameters.requests_arrival_times && !is_shared_,
                   reports_results},
      .reassembler = {options.max_record_size, options.max_queue_size, max_gap_count},
      .receive_cipher = DatagramCipher(result.receive_key),
      .newest_arrival_time = endpoint_->arrival_time_});
  if (const SendDropLog* log = endpoint_->send_drop_log_) {
    epoch_->initial_unidentified_batch_count = log->get_unidentified_batch_count();
  }
  if (options.estimates_capacity) {
    epoch_->capacity = std::make_unique<CapacityEstimator>();
    pacer_.reset();
  }
  is_window_closed_ = false;
  max_record_size_ = std::min(options.max_record_size, result.peer_parameters.max_record_size);
  queue_.remove_repairs();
  update_loss_report();
  path_mtu_ = {};
  statistics_ = {.epoch = statistics_.epoch + 1,
                 .dropped_record_count = statistics_.dropped_record_count,
                 .max_datagram_size = path_mtu_.get_mtu() - get_header_overhead(peer_address_)};
}

void Session::mark_established(TimePoint now) {
  if (acceptance_) {
    statistics_.smoothed_rtt = std::clamp(now - acceptance_->time, 0ns, kMaxRtt);
    endpoint_->remove_pending_session(*this);
    acceptance_.reset();
  }
  state_ = State::kEstablished;
  reported_health_ = HealthState::kResponsive;
  liveness_.start(now);
  advance_timer(now);
  endpoint_->handler_.handle_established(now, *this);
}

// The peer closed the session, or has been silent for so long that it has expired there too.
void Session::handle_disconnection(TimePoint now) {
  const bool was_established = is_established();
  if (!is_initiator_) {
    endpoint_->destroy_session(now, *this);
    if (was_established) endpoint_->handler_.handle_closed(now, *this);
    return;
  }
  state_ = State::kConnecting;
  if (awaits_pacing_turn_) endpoint_->end_pacing_turn(now, *this, /*is_waiting=*/false);
  if (!attempt_) {
    begin_attempt(now + endpoint_->random_.draw_duration(kRetryInterval, 2 * kRetryInterval));
  }
  update_timer(now);
  report_health_change(now);
}

TimePoint Session::get_expiry_time() const {
  if (state_ == State::kPending) return acceptance_->time + kExpiryMargin;
  if (state_ != State::kEstablished) return kNever;
  const Duration idle_interval =
      std::max(liveness_.get_idle_interval(), endpoint_->options_.idle_interval);
  return liveness_.get_last_receive_time() + 3 * idle_interval + kExpiryMargin;
}

}  // namespace listcast::link
