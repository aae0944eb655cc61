// A session's receive path.
#include "link/endpoint.h"
#include "link/session.h"

namespace listcast::link {
namespace {

constexpr size_t kControlDatagramSize = kDatagramOverhead + kFrameHeaderSize + sizeof(ControlFrame);

uint64_t count_lost(const DirectionCounters& counters) {
  return counters.expected_count - counters.received_count;
}

}  // namespace

void Session::handle_data(TimePoint now, const SocketAddress& source, MutableBytes datagram) {
  const uint64_t counter =
      epoch_->arrivals.expand_counter(ByteReader(datagram).read<DataHeader>().counter);
  if (!epoch_->receive_cipher.open_datagram(counter, datagram)) {
    ++endpoint_->statistics_.authentication_failure_count;
    // After a restart, the sender's id may belong to a new session of another peer.
    if (source != peer_address_ && endpoint_->reset_limiter_.try_consume(now))
      endpoint_->send_reset(source, id_);
    return;
  }
  ByteReader reader(
      datagram.subspan(kDataHeaderSize, datagram.size() - kDataHeaderSize - crypto::kTagSize));
  const auto prefix = reader.read<DataPrefix>();
  const TimePoint arrival_time = endpoint_->arrival_time_;
  InboundDatagram inbound{counter, arrival_time,
                          epoch_->estimator.expand_peer_time(arrival_time, prefix.send_time)};
  const uint32_t wire_size = datagram.size() + get_header_overhead(source);
  if (counter < statistics_.inbound.expected_count)
    epoch_->loss_counter.handle_reordering(now, epoch_->arrivals.get_gap_age(now, counter));
  if (!epoch_->arrivals.add_arrival(
          now, {counter,
                prefix.has_successor != 0,
                {inbound.peer_time, arrival_time, wire_size, prefix.is_padding != 0}})) {
    ++endpoint_->statistics_.replayed_count;
    return;
  }
  if (counter > statistics_.inbound.expected_count &&
      epoch_->newest_arrival_time <= endpoint_->sink_.find_receive_drop_time()) {
    LossCounter::skip_gap(counter, statistics_.inbound);
  }
  // After a pause of this process, the datagram that fills a gap may still be in the socket.
  epoch_->loss_counter.count_datagram(arrival_time, counter, statistics_.inbound);
  statistics_.inbound.received_bytes += wire_size;
  const bool is_newest = counter + 1 == statistics_.inbound.expected_count;
  if (is_newest) {
    epoch_->newest_arrival_time = arrival_time;
    epoch_->estimator.handle_newest_datagram(arrival_time, prefix.send_time);
    statistics_.inbound_queue_delay =
        epoch_->estimator.get_inbound_queue_delay(arrival_time - inbound.peer_time);
  }
  if (reported_health_ == HealthState::kDown) epoch_->estimator.exclude_outage();
  if (liveness_.handle_datagram(now)) advance_timer(now);

  if (state_ == State::kPending) mark_established(now);
  is_source_unvalidated_ = source != peer_address_;
  if (is_source_unvalidated_ && is_newest && datagram.size() >= kControlDatagramSize &&
      is_established()) {
    challenge_path(now, source);
  }
  handle_frames(now, inbound, reader.read_remainder());
  if (!is_established()) return;
  statistics_.skipped_record_count = epoch_->reassembler.get_skipped_count();
  const bool has_changed =
      epoch_->next_feedback_counter == counter + 1 || reported_health_ != get_health_state();
  if (!has_changed && endpoint_->has_next_datagram_) return;
  const TimePoint previous_report_time = loss_report_time_;
  update_loss_report();
  if (has_changed || (loss_report_time_ == kNever && previous_report_time != kNever)) {
    // An answer or a tail cancels its timer, which would otherwise cost a wakeup.
    update_timer(now);
    report_health_change(now);
  } else if (loss_report_time_ != kNever) {
    advance_timer(std::max(now, loss_report_time_));
  }
}

void Session::handle_mtu_probe(TimePoint now, MutableBytes datagram) {
  const uint64_t nonce = kMtuProbeNonceBase + ByteReader(datagram).read<DataHeader>().counter;
  if (!epoch_->receive_cipher.open_datagram(nonce, datagram)) {
    ++endpoint_->statistics_.authentication_failure_count;
  } else if (is_established()) {
    send_control(now, peer_address_, ControlType::kMtuProbeAck, datagram.size());
  }
}

void Session::handle_frames(TimePoint now, InboundDatagram& datagram, ByteView frames) {
  ByteReader reader(frames);
  while (is_established() && reader.get_remaining_size() > 0) {
    const uint64_t type = reader.read_varint();
    const auto has_type = [&](FrameType expected) {
      return type == static_cast<uint8_t>(expected);
    };
    if (has_type(FrameType::kPadding)) return;
    const ByteView body = reader.read_bytes(reader.read<uint16_t>());
    bool is_valid = true;
    if (!reader.is_valid()) {
      is_valid = false;
    } else if (is_record_frame(type)) {
      is_valid = handle_record_frame(now, type, body);
    } else if (has_type(FrameType::kFeedback)) {
      is_valid = handle_feedback(now, datagram, body);
    } else if (has_type(FrameType::kAcknowledgement)) {
      is_valid = handle_acknowledgement(now, datagram, body);
    } else if (has_type(FrameType::kControl) && body.size() >= sizeof(ControlFrame)) {
      handle_control(now, ByteReader(body).read<ControlFrame>());
    } else if (has_type(FrameType::kArrivalTimeRequest) && is_shared_) {
      epoch_->arrivals.record_times(now + kMaxResultAge);
    }
    if (!is_valid) ++endpoint_->statistics_.malformed_count;
  }
}

bool Session::handle_record_frame(TimePoint now, uint64_t frame_type, ByteView body) {
  epoch_->does_peer_repair |= get_frame_reliability(frame_type) != Reliability::kUnreliable;
  bool is_malformed = false;
  if (auto record = epoch_->reassembler.add_frame(now, frame_type, body, is_malformed)) {
    endpoint_->is_record_late_ = record->is_late;
    endpoint_->record_storage_ = std::move(record->storage);
    endpoint_->handler_.handle_record(now, *this, record->type, record->bytes);
    endpoint_->record_storage_ = {};
  }
  return !is_malformed;
}

bool Session::handle_feedback(TimePoint now, InboundDatagram& datagram, ByteView body) {
  // An acknowledgement follows.
  epoch_->repair_buffer.prefetch_oldest_entries();
  const std::optional<FeedbackFrame> frame = parse_feedback_frame(body);
  if (!frame || frame->inbound.expected_count > statistics_.sent_datagram_count) return false;
  if (datagram.counter < epoch_->next_feedback_counter) return true;
  epoch_->next_feedback_counter = datagram.counter + 1;
  epoch_->is_peer_overloaded = (frame->flags & kNoBulkRepairFlag) != 0;
  epoch_->arrivals.set_first_unresolved(frame->first_unresolved);

  const uint64_t previous_lost_count = count_lost(statistics_.outbound);
  const FeedbackSample sample =
      epoch_->estimator.read_frame(datagram.arrival_time, datagram.peer_time, *frame, statistics_);
  // If only full datagrams vanish, the feedback in them does too, and the peer reports silence.
  const bool is_unheard = (frame->flags & kSilenceFlag) != 0;
  if (is_unheard || count_lost(statistics_.outbound) > previous_lost_count) {
    path_mtu_.handle_loss(now, is_unheard || epoch_->estimator.is_outbound_loss_severe());
  }
  datagram.due_send_time = datagram.arrival_time - sample.rtt.value_or(statistics_.smoothed_rtt);
  if (sample.rtt) liveness_.handle_echo(sample.outbound_send_time);
  if (sample.rtt) detect_congestion(now);
  if (epoch_->capacity) estimate_capacity(now, datagram.peer_time, sample);
  liveness_.handle_feedback(now, frame->flags);

  report_health_change(now);
  if (is_established()) endpoint_->handler_.handle_feedback(now, *this, sample);
  return true;
}

void Session::detect_congestion(TimePoint now) {
  const PathEstimator& estimator = epoch_->estimator;
  // Rate control handles a home link's queue, and its loss is often random.
  if (!is_server_hop()) {
    using enum CongestionDetector::State;
    congestion_ = estimator.is_overloaded(now) ? kCongested : kClear;
    return;
  }
  // One late datagram is no standing queue.
  const Duration queue_delay = std::min(statistics_.outbound_queue_delay,
                                        statistics_.smoothed_rtt - estimator.get_min_rtt());
  epoch_->congestion.add_sample(now, queue_delay, statistics_.smoothed_rtt, statistics_.outbound);
  congestion_ = epoch_->congestion.get_state();
}

void Session::estimate_capacity(TimePoint now, TimePoint peer_time, const FeedbackSample& sample) {
  CapacityEstimator& capacity = *epoch_->capacity;
  if (reported_health_ != HealthState::kResponsive) return capacity.discard_interval();
  if (sample.rtt &&
      capacity.add_sample(
          {peer_time, sample.outbound_delay, statistics_.smoothed_rtt, statistics_.outbound}) &&
      (pacer_ || capacity.get_bits_per_second() > 0)) {
    set_pacing_rate(now, capacity.get_bits_per_second());
  }
}

bool Session::handle_acknowledgement(TimePoint now, const InboundDatagram& datagram,
                                     ByteView body) {
  Acknowledgement acknowledgement;
  if (!parse_acknowledgement(body, acknowledgement) ||
      acknowledgement.end > epoch_->send.next_counter) {
    return false;
  }
  RepairBuffer& buffer = epoch_->repair_buffer;
  get_budget().add_acknowledged_bytes(buffer.handle_acknowledgement(
      now, acknowledgement, endpoint_->options_.acknowledged_retention,
      endpoint_->lost_fragments_));
  if (acknowledgement.is_tail_missing) {
    buffer.handle_missing_tail(datagram.due_send_time, endpoint_->lost_fragments_);
  }
  liveness_.set_has_unacknowledged(buffer.has_unacknowledged());
  is_window_closed_ = is_window_closed_ && !is_window_open(now);
  std::vector<Fragment> expired;
  if (!endpoint_->lost_fragments_.empty()) {
    repair_lost_fragments(now, expired);
    update_timer(now);
  }
  if (epoch_->send.log) {
    std::vector<PacketResult>& results = endpoint_->packet_results_;
    epoch_->send.log->handle_acknowledgement(acknowledgement, datagram.peer_time, results);
    if (!results.empty()) endpoint_->handler_.handle_acknowledgements(now, *this, results);
    results.clear();
  }
  report_expired(now, expired);
  return true;
}

void Session::handle_control(TimePoint now, const ControlFrame& frame) {
  switch (frame.type) {
    case ControlType::kClose:
      handle_disconnection(now);
      break;
    case ControlType::kPathChallenge:
      send_control(now, peer_address_, ControlType::kPathResponse, frame.value);
      path_mtu_ = {};
      endpoint_->handler_.handle_local_migration(now, *this);
      break;
    case ControlType::kPathResponse:
      if (!challenge_ || challenge_->value != frame.value) break;
      peer_address_ = challenge_->address;
      challenge_.reset();
      path_mtu_ = {};
      liveness_.request_feedback();
      advance_timer(now);
      endpoint_->handler_.handle_peer_migration(now, *this);
      break;
    case ControlType::kMtuProbeAck:
      path_mtu_.handle_acknowledgement(frame.value + get_header_overhead(peer_address_));
      break;
    case ControlType::kKeepalive:
      break;
  }
}

// Until `address` has answered, it gets one challenge per datagram at most, and nothing else.
void Session::challenge_path(TimePoint now, const SocketAddress& address) {
  if (challenge_ && now < challenge_->send_time + kMaxFeedbackInterval) return;
  if (!challenge_ || challenge_->address != address) {
    challenge_ = std::make_unique<PathChallenge>(PathChallenge{address, endpoint_->random_()});
  }
  challenge_->send_time = now;
  send_control(now, address, ControlType::kPathChallenge, challenge_->value);
}

}  // namespace listcast::link
