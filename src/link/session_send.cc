// A session's send path: queueing, pacing and repair.
#include <absl/container/flat_hash_set.h>

#include "base/thread_instance.h"
#include "link/endpoint.h"
#include "link/session.h"

namespace listcast::link {

bool Session::send_record(TimePoint now, uint8_t type, ByteView header, const Payload& payload,
                          const SendOptions& options) {
  queue_log_records();
  const size_t size = header.size() + payload.get_bytes().size();
  // The last eighth of the queue is reserved for priority records.
  size_t max_queue_size = endpoint_->options_.max_queue_size;
  if (pacer_ && pacer_->is_limiting())
    max_queue_size = std::max(max_queue_size, endpoint_->options_.max_paced_queue_size);
  const size_t queue_limit = options.is_priority ? max_queue_size : max_queue_size / 8 * 7;
  // A latest value replaces its predecessor, so its type bounds its memory.
  const bool is_latest_value = options.reliability == Reliability::kLatestValue;
  if (!is_established() || size > max_record_size_ ||
      (queue_.get_size() + size > queue_limit && !is_latest_value)) {
    ++statistics_.dropped_record_count;
    return false;
  }
  if ((options.is_extra || options.is_optional) && !admit_extra_record(now, size, options))
    return false;
  if (is_latest_value) {
    queue_.remove_latest_value(type);
    epoch_->repair_buffer.remove_latest_value(type);
  }
  if (options.reliability != Reliability::kUnreliable) liveness_.request_acknowledgement();
  const TimePoint previous_deadline =
      options.is_priority ? queue_.get_priority_deadline() : queue_.get_bulk_deadline();
  // Audio that shares datagrams needs up to a third fewer bytes.
  SendOptions queued_options = options;
  if (congestion_ == CongestionDetector::State::kCongested && options.is_priority)
    queued_options.deadline = std::max(options.deadline, now + kDefaultBurstDuration);
  queue_.push_record(now, type, header.empty() ? payload : Payload(header, payload.get_bytes()),
                     queued_options);
  if (options.is_media) {
    note_media(now);
    if (PathMtu::gains_from_search(options.is_priority, size)) request_mtu_search(now);
  } else if (options.probes_peer && !is_active(now)) {
    begin_probe(now, /*is_urgent=*/false);
  }
  if (std::max(now, options.deadline) < previous_deadline) schedule_flush(now);
  return true;
}

bool Session::is_server_hop() const {
  return endpoint_->options_.estimates_capacity || is_shared_;
}

size_t Session::get_extra_cost(size_t size) const {
  // On a home link, the loss may be a keyframe's own, and the pacer bounds its repair.
  return ExtraTrafficBudget::get_cost(size, is_server_hop() && restricts_extra_traffic());
}

// Optional records leave the overdraft of priority records to repairs, which help sooner.
bool Session::admit_extra_record(TimePoint now, size_t size, const SendOptions& options) {
  if (options.is_extra) {
    return get_pacer().get_mean_allowance(now) >= static_cast<double>(size) &&
           get_budget().try_charge(get_extra_cost(size), options.is_priority);
  }
  // Without a queue, a home link's loss is often random, and its copies are then of most use.
  if (!is_server_hop() && !restricts_extra_traffic()) return true;
  const bool is_clean = !restricts_extra_traffic() &&
                        epoch_->estimator.get_outbound_loss_ratio() < kToleratedLossRatio &&
                        (epoch_->capacity || get_health_state() == HealthState::kResponsive);
  return is_clean || get_budget().try_charge(get_extra_cost(size), /*is_priority=*/false);
}

void Session::note_media(TimePoint now) {
  last_media_time_ = now;
  if (liveness_.mark_active(now)) send_feedback(now);
}

// After a failure, searches on dead standbys would fill a slow uplink.
void Session::request_mtu_search(TimePoint now) {
  if (discovers_mtu_ && now - kMaxFeedbackInterval <= get_last_receive_time())
    path_mtu_.handle_media(now);
}

bool Session::send_record(TimePoint now, uint8_t type, ByteView record) {
  return send_record(now, type, {}, Payload(record), {});
}

void Session::expire_bulk_records(TimePoint now) {
  if (!is_established()) return;
  take_log_records();
  const auto expire_fragment = [&](Fragment& fragment) {
    if (fragment.is_priority || fragment.reliability == Reliability::kLatestValue) return;
    fragment.expiry_time = std::min(fragment.expiry_time, now);
  };
  epoch_->repair_buffer.modify_fragments(expire_fragment);
  queue_.modify_fragments(expire_fragment);
  schedule_flush(now);
}

void Session::set_pacing_rate(TimePoint now, double bits_per_second, Duration burst_duration) {
  queue_log_records();
  if (!pacer_) pacer_ = std::make_unique<Pacer>();
  pacer_->set_rate(now, bits_per_second, burst_duration);
  if (is_established()) schedule_flush(now);
}

void Session::set_shared_pacer_bypass(TimePoint now, std::optional<double> bits_per_second,
                                      Duration burst_duration) {
  if (!std::exchange(bypasses_shared_pacer_, bits_per_second.has_value()) && !bits_per_second)
    return;
  if (awaits_pacing_turn_) endpoint_->end_pacing_turn(now, *this, /*is_waiting=*/false);
  set_pacing_rate(now, bits_per_second.value_or(0), burst_duration);
}

void Session::start_capacity_probe(TimePoint now, double bits_per_second, Duration duration) {
  if (!is_established()) return;
  if (!pacer_ && !endpoint_->pacer_.is_limiting()) pacer_ = std::make_unique<Pacer>();
  padding_end_ = bits_per_second > 0 ? now + duration : now;
  Pacer& pacer = endpoint_->pacer_.is_limiting() ? get_pacer() : *pacer_;
  pacer.start_capacity_probe(now, bits_per_second, padding_end_);
  // Only an active session exchanges the feedback that gives the probe's result.
  if (bits_per_second > 0 && liveness_.mark_active(now)) send_feedback(now);
  advance_timer(now);
}

void Session::send_padding(TimePoint now) {
  if (!is_established()) return;
  Packetizer& packetizer = begin_batch(now, peer_address_);
  packetizer.add_padding(0);
  finish_batch(now, packetizer, /*has_successor=*/false);
}

Pacer& Session::get_pacer() const {
  return pacer_ && (pacer_->is_limiting() || bypasses_shared_pacer_) ? *pacer_ : endpoint_->pacer_;
}

void Session::charge_pacers(TimePoint now, size_t wire_size) {
  Pacer& pacer = get_pacer();
  pacer.charge_bytes(now, wire_size);
  if (bypasses_shared_pacer_ && &pacer != &endpoint_->pacer_)
    endpoint_->pacer_.charge_bytes(now, wire_size);
}

ExtraTrafficBudget& Session::get_budget() const {
  return endpoint_->options_.shares_budget ? endpoint_->shared_budget_ : epoch_->budget;
}

// The window is a time, so it needs no estimate of the rate and a clean path never closes it. The
// smoothed round trip includes a standing queue, which belongs to another flow or to rate control.
bool Session::is_window_open(TimePoint now) const {
  // A full link needs the room for a failover.
  if (liveness_.is_suspect() && get_pacer().is_limiting()) return false;
  return liveness_.is_responsive() &&
         now - statistics_.smoothed_rtt - liveness_.get_silence_timeout() <
             epoch_->repair_buffer.get_oldest_send_time();
}

TimePoint Session::get_flush_time() const {
  // Padding is always due.
  TimePoint bulk_time = padding_end_ == kNever ? queue_.get_bulk_deadline() : TimePoint::min();
  if (const Pacer& pacer = get_pacer();
      bulk_time != kNever && (is_window_closed_ || pacer.is_limiting())) {
    if (is_window_closed_ || (awaits_pacing_turn_ && !endpoint_->has_pacing_turn(*this))) {
      bulk_time = kNever;
    } else if (awaits_pacing_turn_ || &pacer != &endpoint_->pacer_) {
      bulk_time = std::max(bulk_time, pacer.get_release_time());
    }
    bulk_time = std::min({bulk_time, queue_.get_bulk_expiry_time(), padding_end_});
  }
  return std::min({queue_.get_priority_deadline(), bulk_time, log_deadline_});
}

void Session::flush(TimePoint now, std::vector<Fragment>& expired) {
  Pacer& pacer = get_pacer();
  is_window_closed_ = !is_window_open(now);
  if (log_deadline_ != kNever && !can_flush_log(now)) queue_log_records();
  const bool is_due = now >= get_flush_time();
  const double allowance = pacer.get_allowance(now);
  const bool is_shared = &pacer == &endpoint_->pacer_ && pacer.is_limiting();
  const bool may_send_bulk =
      !is_window_closed_ && allowance >= 0 && (!is_shared || endpoint_->has_pacing_turn(*this));
  if (now >= padding_end_ || !pacer.is_limiting()) padding_end_ = kNever;
  const auto has_due_bulk = [&] {
    return !is_window_closed_ && (now >= queue_.get_bulk_deadline() || padding_end_ != kNever);
  };
  const bool has_records = now >= std::min(queue_.get_priority_deadline(), log_deadline_) ||
                           (is_due && may_send_bulk && has_due_bulk());
  // A loss report is repeated with all records until the peer has acted on it.
  const bool is_feedback_due =
      liveness_.is_feedback_due(now, statistics_.smoothed_rtt, has_records);
  const bool has_feedback =
      is_feedback_due || now >= loss_report_time_ || (has_records && has_unconfirmed_loss_);
  if (is_window_closed_ && awaits_pacing_turn_)
    endpoint_->end_pacing_turn(now, *this, /*is_waiting=*/false);
  if (!is_due && !has_feedback) return;
  if (has_feedback) {
    endpoint_->handler_.prepare_feedback(now, *this);
    epoch_->repair_buffer.enforce_limits(now, 2 * endpoint_->options_.max_queue_size,
                                         endpoint_->lost_fragments_);
    get_budget().advance_time(now);
    repair_lost_fragments(now, expired);
  }

  Packetizer& packetizer = begin_batch(now, peer_address_);
  if (has_feedback) add_feedback(now, packetizer);
  if (has_feedback && !is_feedback_due && is_server_hop())
    get_budget().try_charge(packetizer.get_wire_size(), /*is_priority=*/false);
  const uint64_t previous_flush_counter =
      std::exchange(epoch_->flush_counter, epoch_->send.next_counter);
  if (may_send_bulk && sends_redundancy(now))
    add_redundancy(now, previous_flush_counter, packetizer);
  // These frames are charged afterwards, so that they never take a turn by themselves.
  const double limit =
      may_send_bulk ? allowance + static_cast<double>(packetizer.get_wire_size()) : -1;
  queue_.write_fragments(now, limit, packetizer, epoch_->repair_buffer, expired);
  if (std::exchange(log_deadline_, kNever) != kNever)
    packetizer.add_log_records(log_reader_, epoch_->repair_buffer);
  if (padding_end_ != kNever && may_send_bulk) {
    packetizer.add_padding(static_cast<size_t>(std::min<double>(limit, kMaxBatchSize)));
  }
  finish_batch(now, packetizer, /*has_successor=*/has_due_bulk());
  liveness_.set_has_unacknowledged(epoch_->repair_buffer.has_unacknowledged());

  const bool is_waiting = is_shared && has_due_bulk();
  if (is_waiting != awaits_pacing_turn_ || (is_waiting && may_send_bulk)) {
    endpoint_->end_pacing_turn(now, *this, is_waiting);
  }
}

void Session::flush_queue(TimePoint now, double allowance) {
  take_log_records();
  std::vector<Fragment> expired;
  Packetizer& packetizer = begin_batch(now, peer_address_);
  queue_.write_fragments(now, allowance, packetizer, epoch_->repair_buffer, expired);
  finish_batch(now, packetizer, /*has_successor=*/false);
}

void Session::add_feedback(TimePoint now, Packetizer& packetizer) {
  const uint8_t flags = liveness_.begin_feedback(now) |
                        (now < endpoint_->backlog_end_ ? kBacklogFlag : 0) |
                        (endpoint_->has_stalled(now) ? kStallFlag : 0) |
                        (now < endpoint_->bulk_repair_suspension_end_ ? kNoBulkRepairFlag : 0);
  const SendState& send = epoch_->send;
  const uint64_t first_unresolved =
      std::min(epoch_->repair_buffer.get_first_unresolved(send.next_counter),
               send.log ? send.log->get_first_unresolved() : send.next_counter);
  epoch_->reassembler.update_counters(now, statistics_.inbound);
  if (SendDropLog* log = endpoint_->send_drop_log_) {
    SendDropCounts& drops = statistics_.own_send_drops;
    drops.datagram_count += log->take_datagram_count(peer_address_, send.header.session_id);
    drops.unidentified_batch_count =
        log->get_unidentified_batch_count() - epoch_->initial_unidentified_batch_count;
  }

  std::array<uint8_t, PathMtu::kBaseMtu> buffer;
  ByteWriter writer(buffer);
  write_feedback_frame(epoch_->estimator.build_frame(flags, first_unresolved, statistics_), writer);
  packetizer.add_frame(FrameType::kFeedback, writer.get_written());

  Acknowledgement acknowledgement;
  const bool has_new_loss = epoch_->arrivals.build_acknowledgement(
      now, epoch_->estimator.is_inbound_lossy(), acknowledgement);
  if (has_new_loss && sends_redundancy(now))
    epoch_->arrivals.repeat_report(now + kRepetitionInterval);
  update_loss_report();
  writer = ByteWriter(buffer);
  write_acknowledgement(acknowledgement, writer);
  packetizer.add_frame(FrameType::kAcknowledgement, writer.get_written());
  if (is_shared_ && send.log) packetizer.add_frame(FrameType::kArrivalTimeRequest, {});
}

// Redundancy hides random loss, and would add to the loss of a full queue or an overloaded node.
bool Session::sends_redundancy(TimePoint now) const {
  const PathEstimator& estimator = epoch_->estimator;
  // Below this mean delay from retransmissions, it is not worth its bytes and processor time.
  constexpr Duration kMinMeanRepairDelay = 500us;
  return estimator.get_random_loss_ratio() * statistics_.smoothed_rtt >= kMinMeanRepairDelay &&
         !estimator.is_outbound_loss_severe() && repairs_bulk(now) && !restricts_extra_traffic() &&
         (!is_server_hop() || (has_spare_capacity(now) && has_recent_media(now))) &&
         statistics_.smoothed_rtt - estimator.get_min_rtt() < kMaxFeedbackInterval;
}

// The copies ride on a batch that leaves anyway. The original's result decides about the repair.
void Session::add_redundancy(TimePoint now, uint64_t first_counter, Packetizer& packetizer) {
  RepairBuffer& buffer = epoch_->repair_buffer;
  buffer.visit_fragments_from(first_counter, [&](const Fragment& fragment) {
    if (fragment.reliability != Reliability::kRetransmit || now >= fragment.expiry_time) return;
    const bool is_audio =
        fragment.is_priority && fragment.size <= statistics_.max_datagram_size / 4;
    const bool is_last_attempt =
        fragment.loss_count >
        (fragment.time + 2 * statistics_.smoothed_rtt < fragment.expiry_time ? 1 : 0);
    // The reserve can repair everything that is in flight.
    if (!is_audio &&
        !(is_last_attempt &&
          get_budget().try_charge_above(fragment.size, static_cast<double>(buffer.get_size())))) {
      return;
    }
    statistics_.repair_bytes += fragment.size;
    Fragment copy = fragment;
    copy.reliability = Reliability::kUnreliable;
    copy.loss_count = 1;
    packetizer.add_fragment(copy, buffer);
  });
}

bool Session::repairs_bulk(TimePoint now) const {
  return !epoch_->is_peer_overloaded && now >= endpoint_->bulk_repair_suspension_end_;
}

void Session::repair_lost_fragments(TimePoint now, std::vector<Fragment>& expired) {
  for (Fragment& fragment : endpoint_->lost_fragments_) {
    fragment.loss_count += fragment.loss_count < UINT8_MAX ? 1 : 0;
    TimePoint deadline = now;
    if (fragment.reliability == Reliability::kLatestValue) {
      // The peer may have given up on the other parts.
      queue_.remove_latest_value(fragment.type);
      epoch_->repair_buffer.remove_latest_value(fragment.type);
      fragment.offset = 0;
      fragment.size = fragment.record.get_bytes().size();
      // It travels with the retries of a failed session, and adds none.
      if (!is_responsive()) deadline = kNever;
    } else if ((!fragment.is_priority && !repairs_bulk(now)) || now >= fragment.expiry_time ||
               !get_budget().try_charge(get_extra_cost(fragment.size), fragment.is_priority)) {
      expired.push_back(std::move(fragment));
      continue;
    }
    statistics_.repair_bytes += fragment.size;
    liveness_.request_acknowledgement();
    queue_.push_repair(std::move(fragment), deadline);
  }
  endpoint_->lost_fragments_.clear();
}

void Session::report_expired(TimePoint now, std::span<const Fragment> expired) {
  const uint8_t* previous_record = nullptr;
  for (const Fragment& fragment : expired) {
    if (fragment.loss_count == 0) {
      ++statistics_.dropped_record_count;
      statistics_.outage_drop_count += is_responsive() ? 0 : 1;
    }
    const ByteView record = fragment.record.get_bytes();
    if (std::exchange(previous_record, record.data()) != record.data() && is_established()) {
      endpoint_->handler_.handle_record_expired(now, *this, fragment.type, record);
    }
  }
}

std::vector<PendingRecord> Session::select_replay_records(TimePoint now) {
  std::vector<PendingRecord> records;
  if (!epoch_) return records;
  take_log_records();
  absl::flat_hash_set<const uint8_t*> visited;
  const auto add_record = [&](const Fragment& fragment) {
    if (fragment.record && fragment.reliability == Reliability::kRetransmit &&
        now < fragment.expiry_time && visited.insert(fragment.record.get_bytes().data()).second) {
      records.push_back({static_cast<uint8_t>(fragment.type),
                         fragment.record,
                         {.is_priority = fragment.is_priority,
                          .reliability = Reliability::kRetransmit,
                          .expiry_time = fragment.expiry_time}});
    }
  };
  epoch_->repair_buffer.visit_fragments(add_record);
  queue_.visit_fragments(add_record);
  for (const bool is_priority : {true, false}) {
    for (size_t index = records.size(); index-- > 0;) {
      PendingRecord& record = records[index];
      if (record.options.is_priority == is_priority &&
          !get_budget().try_charge(record.payload.get_bytes().size(), is_priority)) {
        record.payload = {};
      }
    }
  }
  std::erase_if(records, [](const PendingRecord& record) { return !record.payload; });
  return records;
}

void Session::copy_payloads() {
  take_log_records();
  // The fragments of one record are adjacent, and keep sharing it.
  Payload original;
  Payload copy;
  const auto copy_payload = [&](Fragment& fragment) {
    if (!fragment.record) return;
    if (fragment.record.get_bytes().data() != original.get_bytes().data()) {
      original = fragment.record;
      copy = Payload(original.get_bytes());
    }
    fragment.record = copy;
  };
  if (epoch_) epoch_->repair_buffer.modify_fragments(copy_payload);
  queue_.modify_fragments(copy_payload);
}

void Session::send_control(TimePoint now, const SocketAddress& destination, ControlType type,
                           uint64_t value) {
  const ControlFrame frame{type, value};
  Packetizer& packetizer = begin_batch(now, destination);
  packetizer.add_frame(FrameType::kControl, as_frame_bytes(frame));
  finish_batch(now, packetizer, /*has_successor=*/false);
}

Packetizer& Session::begin_batch(TimePoint now, const SocketAddress& destination) {
  // All sessions of a thread share one, so that its buffer stays in the cache.
  auto& packetizer = get_thread_instance<Packetizer>();
  statistics_.max_datagram_size = path_mtu_.get_mtu() - get_header_overhead(peer_address_);
  packetizer.begin(now, epoch_->send, statistics_.max_datagram_size, endpoint_->sink_, destination);
  return packetizer;
}

void Session::finish_batch(TimePoint now, Packetizer& packetizer, bool has_successor) {
  packetizer.finish(has_successor);
  if (packetizer.get_wire_size() > 0) last_send_time_ = now;
  statistics_.sent_datagram_count = epoch_->send.next_counter;
  statistics_.sent_bytes += packetizer.get_wire_size();
  charge_pacers(now, packetizer.get_wire_size());
}

void Session::send_mtu_probes(TimePoint now) {
  if (Pacer& pacer = endpoint_->pacer_; pacer.get_mean_allowance(now) < 0)
    path_mtu_.postpone_search(pacer.get_release_time());
  for (const size_t mtu : path_mtu_.select_probes(now, statistics_.smoothed_rtt)) {
    // The probe counter is not expanded by its receiver, so it must not wrap.
    if (epoch_->mtu_probe_count == 1 << kCounterBits) return;
    charge_pacers(now, mtu);
    std::array<uint8_t, PathMtu::kMaxMtu> buffer{};
    const MutableBytes probe(buffer.data(), mtu - get_header_overhead(peer_address_));
    DataHeader header = epoch_->send.header;
    header.first_byte = encode_first_byte(endpoint_->options_.channel, DatagramType::kMtuProbe);
    epoch_->send.cipher.seal_datagram(header, kMtuProbeNonceBase + epoch_->mtu_probe_count++,
                                      probe);
    endpoint_->sink_.send_datagram(peer_address_, probe);
  }
}

}  // namespace listcast::link
