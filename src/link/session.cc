// A session's send path and timers.
#include "link/session.h"

#include "link/endpoint.h"

namespace listcast::link {
namespace {

constexpr size_t kMaxPaddingSize = 64 * 1024;

}  // namespace

Session::Session(Endpoint& endpoint, uint32_t id, const SocketAddress& address, bool is_initiator)
    : endpoint_(endpoint),
      state_(is_initiator ? State::kConnecting : State::kPending),
      is_initiator_(is_initiator),
      liveness_(is_initiator, endpoint.options_.idle_interval, endpoint.options_.failure_timeouts),
      peer_address_(address),
      id_(id) {}

bool Session::send_record(TimePoint now, uint8_t type, ByteView header, const Payload& payload,
                          const SendOptions& options) {
  const size_t size = header.size() + payload.get_bytes().size();
  // The last eighth of the queue is reserved for priority records.
  const size_t max_queue_size = endpoint_.options_.max_queue_size;
  const size_t queue_limit = options.is_priority ? max_queue_size : max_queue_size / 8 * 7;
  if (!is_established() || size > endpoint_.options_.max_record_size ||
      queue_.get_size() + size > queue_limit) {
    ++statistics_.dropped_record_count;
    return false;
  }
  const TimePoint previous_deadline = queue_.get_deadline();
  queue_.push(now, type, header.empty() ? payload : Payload(header, payload.get_bytes()), options);
  if (options.is_media) {
    last_media_time_ = now;
    if (discovers_mtu_) path_mtu_.handle_media(now);
    if (liveness_.mark_active(now)) send_feedback(now);
  } else if (options.probes_peer && !is_active(now)) {
    begin_probe(now, /*is_urgent=*/false);
  }
  if (queue_.get_deadline() < previous_deadline) advance_timer(queue_.get_deadline());
  return true;
}

bool Session::send_record(TimePoint now, uint8_t type, ByteView record) {
  return send_record(now, type, {}, Payload(record), {});
}

std::vector<PendingRecord> Session::get_unacknowledged_records(TimePoint /*now*/) const {
  return {};
}

SessionHealth Session::get_health(TimePoint /*now*/) const {
  return {is_responsive() ? HealthState::kResponsive : HealthState::kDown, statistics_.smoothed_rtt,
          statistics_.smoothed_rtt};
}

void Session::send_padding(TimePoint now, size_t size, double /*bits_per_second*/) {
  if (!is_established()) return;
  pending_padding_size_ = std::min(pending_padding_size_ + size, kMaxPaddingSize);
  send_feedback(now);
}

void Session::send_feedback(TimePoint now) {
  liveness_.request_feedback();
  advance_timer(now);
}

void Session::set_idle_interval(TimePoint now, Duration interval) {
  if (interval == liveness_.get_idle_interval()) return;
  liveness_.set_idle_interval(interval);
  advance_timer(now);
}

void Session::set_pacing_rate(TimePoint now, double bits_per_second) {
  queue_.set_pacing_rate(now, bits_per_second);
  if (is_established()) advance_timer(queue_.get_deadline());
}

void Session::begin_probe(TimePoint now, bool is_urgent) {
  if (state_ == State::kClosed) return;
  liveness_.begin_probe(now, is_urgent);
  if (attempt_) expedite_attempt(now);
  advance_timer(now);
}

void Session::set_retries_slowly(TimePoint now, bool retries_slowly) {
  if (liveness_.retries_slowly() && !retries_slowly && !is_responsive()) probe_peer(now);
  liveness_.set_retries_slowly(retries_slowly);
}

void Session::send_keepalive(TimePoint now) {
  if (is_established() && !has_recent_media(now)) {
    send_control(peer_address_, ControlType::kKeepalive, 0);
  }
}

void Session::handle_timeout(TimePoint now) {
  if (now >= get_expiry_time()) {
    handle_disconnection(now);
    return;
  }
  if (attempt_ && now >= attempt_->retry_time) send_handshake_request(now);
  const bool was_responsive = is_responsive();
  if (is_established()) {
    liveness_.check_silence(now, statistics_.smoothed_rtt, endpoint_.resume_time_);
    flush(now);
    send_mtu_probes(now);
  }
  update_timer(now);
  if (was_responsive != is_responsive())
    endpoint_.handler_.handle_responsiveness_change(now, *this);
}

void Session::flush(TimePoint now) {
  const bool has_due_records = now >= queue_.get_deadline() || pending_padding_size_ > 0;
  const bool has_feedback =
      liveness_.is_feedback_due(now, statistics_.smoothed_rtt, has_due_records);
  if (!has_due_records && !has_feedback) return;
  if (has_feedback) endpoint_.handler_.prepare_feedback(now, *this);

  Packetizer& packetizer = begin_batch(now >= lossy_until_);
  FeedbackFrame feedback{};
  if (has_feedback) {
    const uint8_t flags = liveness_.begin_feedback(now) |
                          (now < endpoint_.backlog_end_ ? kBacklogFlag : 0) |
                          (endpoint_.holds_packets_ ? 0 : kNoHoldFlag);
    feedback = epoch_->feedback.build_frame(now, flags, statistics_.inbound);
    packetizer.add_frame(kFeedbackFrame, as_frame_bytes(feedback));
  }
  statistics_.dropped_record_count += queue_.select_records(now, packetizer);
  packetizer.add_padding(std::exchange(pending_padding_size_, 0));
  queue_.remove_selected(now, send_batch(packetizer, peer_address_));
}

void Session::send_control(const SocketAddress& destination, ControlType type, uint64_t value) {
  const ControlFrame frame{type, value};
  Packetizer& packetizer = begin_batch(false);
  packetizer.add_frame(kControlFrame, as_frame_bytes(frame));
  send_batch(packetizer, destination);
}

Packetizer& Session::begin_batch(bool allows_fragmentation) {
  // All sessions of a thread share one, so that its buffer stays in the cache.
  thread_local const auto packetizer = std::make_unique<Packetizer>();
  statistics_.max_datagram_size = path_mtu_.get_mtu() - get_header_overhead(peer_address_);
  packetizer->begin(epoch_->send, statistics_.max_datagram_size, allows_fragmentation);
  return *packetizer;
}

size_t Session::send_batch(Packetizer& packetizer, const SocketAddress& destination) {
  const Packetizer::Totals totals = packetizer.send(endpoint_.sink_, destination);
  const size_t wire_size = totals.size + totals.datagram_count * get_header_overhead(destination);
  statistics_.sent_datagram_count += totals.datagram_count;
  statistics_.sent_bytes += wire_size;
  return wire_size;
}

void Session::send_mtu_probes(TimePoint now) {
  for (const size_t mtu : path_mtu_.select_probes(now, statistics_.smoothed_rtt)) {
    // The probe counter is not expanded by its receiver, so it must not wrap.
    if (epoch_->mtu_probe_count == 1 << kCounterBits) return;
    std::array<uint8_t, PathMtu::kMaxMtu> buffer{};
    const MutableBytes probe(buffer.data(), mtu - get_header_overhead(peer_address_));
    DataHeader header = epoch_->send.header;
    header.first_byte = encode_first_byte(endpoint_.options_.channel, DatagramType::kMtuProbe);
    seal_datagram(epoch_->send.cipher, header, kMtuProbeNonceBase + epoch_->mtu_probe_count++,
                  probe);
    endpoint_.sink_.send_datagram(peer_address_, probe);
  }
}

void Session::update_timer(TimePoint now) {
  TimePoint deadline = std::min(get_expiry_time(), attempt_ ? attempt_->retry_time : kNever);
  if (is_established()) {
    deadline = std::min({deadline, queue_.get_deadline(), path_mtu_.get_deadline(),
                         liveness_.get_deadline(statistics_.smoothed_rtt, endpoint_.resume_time_)});
  }
  endpoint_.timers_.schedule(*this, std::max(now, deadline));
}

void Session::advance_timer(TimePoint deadline) {
  if (deadline < endpoint_.timers_.get_deadline(*this)) endpoint_.timers_.schedule(*this, deadline);
}

}  // namespace listcast::link
