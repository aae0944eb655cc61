#include "link/endpoint.h"

#include <algorithm>

namespace listcast::link {
namespace {

// Enough to tell every client of a restarted relay within one round trip.
constexpr double kMaxResetsPerSecond = 20'000;
// A client needs one. The limit keeps one ticket from using up the handshake limiter.
constexpr size_t kMaxPendingSessionsPerCredential = 8;
// Keeps the replays of one request from using up that limit.
constexpr size_t kMaxAddressesPerRequest = kMaxPendingSessionsPerCredential / 2;

}  // namespace

Channel get_channel(ByteView datagram) {
  return Channel(ByteReader(datagram).read<uint8_t>() >> 3 & 1);
}

bool is_session_datagram(ByteView datagram) {
  return !datagram.empty() && get_datagram_type(datagram[0]) == DatagramType::kData;
}

Endpoint::Endpoint(const EndpointOptions& options, EndpointHandler& handler, DatagramSink& sink,
                   Random& random)
    : options_(options),
      handler_(handler),
      sink_(sink),
      random_(random),
      // The rest of a longer burst would wait for longer than its repetition does.
      handshake_limiter_(
          options.max_handshakes_per_second,
          std::max(1.0, options.max_handshakes_per_second * to_seconds(kRetryInterval))),
      reset_limiter_(kMaxResetsPerSecond, kMaxResetsPerSecond / 10) {}

Endpoint::~Endpoint() = default;

Session& Endpoint::connect(TimePoint now, const SocketAddress& address, ByteView credential,
                           const Key& key, uint8_t slot, uint16_t responder_id,
                           bool requests_sharing) {
  Session& session = add_session(generate_session_id(slot), address, /*is_initiator=*/true);
  initiated_sessions_.push_back(&session);
  session.responder_id_ = responder_id;
  session.permits_sharing_ = requests_sharing;
  session.set_credential(credential, key);
  session.begin_attempt(now);
  return session;
}

void Endpoint::set_pacing_rate(TimePoint now, double bits_per_second, Duration burst_duration) {
  pacer_.set_rate(now, bits_per_second, burst_duration);
  if (!paced_sessions_.empty()) paced_sessions_[0]->schedule_flush(now);
}

void Endpoint::set_mean_rate_limit(TimePoint now, double bits_per_second,
                                   double reserved_bits_per_second) {
  pacer_.set_mean_limit(now, bits_per_second, reserved_bits_per_second);
  if (!paced_sessions_.empty()) paced_sessions_[0]->schedule_flush(now);
}

void Endpoint::end_pacing_turn(TimePoint now, Session& session, bool is_waiting) {
  std::erase(paced_sessions_, &session);
  if (is_waiting) paced_sessions_.push_back(&session);
  session.awaits_pacing_turn_ = is_waiting;
  if (!paced_sessions_.empty()) paced_sessions_[0]->schedule_flush(now);
}

void Endpoint::transfer_sessions(TimePoint now, const std::bitset<256>& slots, Endpoint& target) {
  std::vector<uint32_t> ids;
  for (const auto& [id, session] : sessions_) {
    if (slots[get_slot(id)] && !target.sessions_.contains(id)) ids.push_back(id);
  }
  // The map's order differs between runs.
  std::ranges::sort(ids);
  for (const uint32_t id : ids) {
    Session& session = *target.sessions_.insert(sessions_.extract(id)).position->second;
    if (session.awaits_pacing_turn_) end_pacing_turn(now, session, /*is_waiting=*/false);
    timers_.cancel(session);
    if (session.acceptance_) {
      remove_pending_session(session);
      target
          .pending_sessions_[get_pending_key(session.credential_,
                                             session.acceptance_->ephemeral_key)]
          .push_back(&session);
    }
    if (std::erase(initiated_sessions_, &session) > 0)
      target.initiated_sessions_.push_back(&session);
    session.copy_payloads();
    session.endpoint_ = &target;
    session.update_timer(now);
  }
}

HandshakeParameters Endpoint::get_handshake_parameters(uint16_t responder_id,
                                                       bool is_shared) const {
  return {options_.max_record_size, options_.reports_packet_results, responder_id, is_shared};
}

void Endpoint::close(TimePoint now, Session& session) {
  if (session.state_ == Session::State::kClosed) return;
  if (session.is_established()) {
    session.flush_queue(now, session.get_pacer().get_allowance(now));
    session.send_control(now, session.peer_address_, ControlType::kClose, 0);
    if (close_repeater_ != nullptr) {
      close_repeater_->add_session(now, session.id_, session.peer_address_,
                                   session.statistics_.smoothed_rtt, session.get_expiry_time(),
                                   std::move(session.epoch_->send));
    }
  }
  destroy_session(now, session);
}

void Endpoint::abandon_failed_sessions(TimePoint now, uint64_t tag) {
  for (Session* session : initiated_sessions_) {
    if (session->get_tag() == tag && session->is_established() && !session->is_responsive())
      session->send_control(now, session->peer_address_, ControlType::kClose, 0);
  }
}

void Endpoint::handle_datagram(TimePoint now, const SocketAddress& source, MutableBytes datagram,
                               Duration read_delay) {
  measure_local_delay(now, read_delay);
  arrival_time_ = now - read_delay;
  if (datagram.empty() || get_channel(datagram) != options_.channel) {
    ++statistics_.malformed_count;
    return;
  }
  if (get_version(datagram[0]) != kProtocolVersion) {
    const std::optional<Bytes> answer = handler_.answer_foreign_datagram(now, datagram);
    if (!answer) ++statistics_.unsupported_version_count;
    if (answer && !answer->empty()) sink_.send_datagram(source, *answer);
    return;
  }
  switch (get_datagram_type(datagram[0])) {
    case DatagramType::kData:
    case DatagramType::kMtuProbe:
      return dispatch_data(now, source, datagram);
    case DatagramType::kHandshakeRequest:
      return accept_handshake(now, source, datagram);
    case DatagramType::kReset:
      return dispatch_reset(now, source, datagram);
    case DatagramType::kHandshakeResponse:
      if (const std::optional<uint32_t> id = parse_response_session_id(datagram)) {
        if (Session* session = find_session(*id)) session->handle_handshake_response(now, datagram);
        return;
      }
  }
  ++statistics_.malformed_count;
}

void Endpoint::handle_batches(TimePoint now, std::span<const ReceivedBatch> batches) {
  prefetch_senders(batches);
  for (const ReceivedBatch& batch : batches) {
    split_datagram_batch(batch.bytes, batch.datagram_size, [&](MutableBytes datagram) {
      has_next_datagram_ = datagram.end() != batch.bytes.end();
      handle_datagram(now, batch.source, datagram, batch.read_delay);
    });
  }
}

void Endpoint::handle_timeout(TimePoint now) {
  measure_local_delay(now, 0ns);
  if (timers_.get_earliest_deadline() <= now) {
    prefetch_due_sessions(now);
    timers_.get_earliest_item().prefetch_for_flush(now);
  }
  while (timers_.get_earliest_deadline() <= now) {
    if (const Session* next = timers_.find_second_due_item(now)) next->prefetch_for_flush(now);
    timers_.get_earliest_item().handle_timeout(now);
  }
  closed_sessions_.clear();
}

void Endpoint::dispatch_data(TimePoint now, const SocketAddress& source, MutableBytes datagram) {
  if (datagram.size() < kDatagramOverhead) {
    ++statistics_.malformed_count;
    return;
  }
  const uint32_t id = ByteReader(datagram).read<DataHeader>().session_id;
  Session* session = find_session(id);
  if (session == nullptr || session->state_ == Session::State::kConnecting) {
    // A ping has the id 0, and is no error.
    statistics_.unknown_session_count += id != 0;
    if (session == nullptr && options_.max_session_count > 0 && handler_.invites_handshakes(now) &&
        reset_limiter_.try_consume(now))
      send_reset(source, id);
  } else if (get_datagram_type(datagram[0]) == DatagramType::kData) {
    session->handle_data(now, source, datagram);
  } else {
    session->handle_mtu_probe(now, datagram);
  }
}

void Endpoint::send_handshake(TimePoint now, const SocketAddress& destination, ByteView datagram) {
  pacer_.charge_bytes(now, datagram.size() + get_header_overhead(destination));
  sink_.send_datagram(destination, datagram);
}

void Endpoint::send_reset(const SocketAddress& destination, uint32_t session_id) {
  const DataHeader reset{encode_first_byte(options_.channel, DatagramType::kReset), 0, session_id};
  sink_.send_datagram(destination, as_frame_bytes(reset));
}

void Endpoint::dispatch_reset(TimePoint now, const SocketAddress& source, ByteView datagram) {
  const uint32_t peer_session_id = ByteReader(datagram).read<DataHeader>().session_id;
  if (peer_session_id == kOutageNoticeId || peer_session_id == kOutageAnswerId) {
    return handler_.handle_outage_notice(now, source, peer_session_id == kOutageAnswerId);
  }
  for (Session* session : initiated_sessions_) {
    if (session->peer_address_ == source) session->handle_reset(now, peer_session_id);
  }
}

void Endpoint::accept_handshake(TimePoint now, const SocketAddress& source, ByteView datagram) {
  const std::optional<HandshakeRequest> request = parse_handshake_request(datagram);
  if (!request) {
    ++statistics_.malformed_count;
    return;
  }
  if (const auto pending =
          pending_sessions_.find(get_pending_key(request->credential, request->ephemeral_key));
      pending != pending_sessions_.end()) {
    // A request that is repeated from a new address, as after a NAT rebinding, gets new keys. That
    // keeps "has the keys" a proof of the address.
    size_t address_count = 0;
    for (const Session* session : pending->second) {
      if (session->acceptance_->ephemeral_key != request->ephemeral_key) continue;
      if (session->peer_address_ == source)
        return send_handshake(now, source, session->acceptance_->response);
      ++address_count;
    }
    if (address_count == kMaxAddressesPerRequest ||
        pending->second.size() >= kMaxPendingSessionsPerCredential) {
      ++statistics_.rate_limited_handshake_count;
      return;
    }
  }
  // With a pre-shared key, forged requests are cheap to reject and do not use up the limit.
  const bool is_anonymous = options_.pattern == HandshakePattern::kServerKey;
  if (sessions_.size() >= options_.max_session_count || handshake_limiter_.get_tokens(now) < 1) {
    ++statistics_.rate_limited_handshake_count;
    return;
  }
  const std::optional<Key> key = handler_.find_handshake_key(now, request->credential);
  auto responder =
      key ? HandshakeResponder::authenticate(options_.pattern, *request, *key) : std::nullopt;
  if (responder || (key && is_anonymous)) handshake_limiter_.consume(now, 1);
  if (const uint16_t requested_id = responder ? responder->get_peer_parameters().responder_id : 0;
      requested_id != 0 && requested_id != options_.responder_id) {
    responder.reset();
  }

  const uint32_t id = responder ? generate_session_id(get_slot(request->session_id)) : 0;
  const bool is_shared =
      responder && responder->get_peer_parameters().is_shared && accepts_shared_sessions_;
  Bytes response;
  const auto result = responder ? responder->write_response(options_.channel, id, random_, response,
                                                            get_handshake_parameters(0, is_shared))
                                : std::nullopt;
  if (!result) {
    ++statistics_.refused_handshake_count;
    return;
  }
  ++statistics_.accepted_handshake_count;
  send_handshake(now, source, response);
  Session& session = add_session(id, source, /*is_initiator=*/false);
  session.credential_.assign(request->credential.begin(), request->credential.end());
  session.acceptance_ = std::make_unique<Session::Acceptance>(
      Session::Acceptance{request->ephemeral_key, std::move(response), now});
  session.permits_sharing_ = is_shared;
  session.begin_epoch(*result);
  session.update_timer(now);
  pending_sessions_[get_pending_key(request->credential, request->ephemeral_key)].push_back(
      &session);
}

// Anonymous initiators share one credential.
absl::string_view Endpoint::get_pending_key(ByteView credential, const Key& ephemeral_key) const {
  const std::string_view key = as_text(
      options_.pattern == HandshakePattern::kServerKey ? ByteView(ephemeral_key) : credential);
  return {key.data(), key.size()};
}

void Endpoint::remove_pending_session(const Session& session) {
  const auto pending = pending_sessions_.find(
      get_pending_key(session.credential_, session.acceptance_->ephemeral_key));
  std::erase(pending->second, &session);
  if (pending->second.empty()) pending_sessions_.erase(pending);
}

uint32_t Endpoint::generate_session_id(uint8_t slot) {
  while (true) {
    const uint32_t id = make_session_id(slot, random_());
    if (id > make_session_id(slot, kOutageAnswerId) && !sessions_.contains(id)) return id;
  }
}

Session& Endpoint::add_session(uint32_t id, const SocketAddress& address, bool is_initiator) {
  return *(sessions_[id] = std::unique_ptr<Session>(new Session(*this, id, address, is_initiator)));
}

Session* Endpoint::find_session(uint32_t id) {
  const auto session = sessions_.find(id);
  return session != sessions_.end() ? session->second.get() : nullptr;
}

void Endpoint::destroy_session(TimePoint now, Session& session) {
  session.state_ = Session::State::kClosed;
  if (session.awaits_pacing_turn_) end_pacing_turn(now, session, /*is_waiting=*/false);
  timers_.cancel(session);
  if (session.acceptance_) remove_pending_session(session);
  if (session.is_initiator_) std::erase(initiated_sessions_, &session);
  session.attempt_.reset();
  closed_sessions_.push_back(std::move(sessions_.extract(session.id_).mapped()));
}

void Endpoint::measure_local_delay(TimePoint now, Duration read_delay) {
  const Duration timer_delay = now - std::min(now, timers_.get_earliest_deadline());
  if (timer_delay > kActiveSilenceTimeout / 2) resume_time_ = now;
  if (std::max(timer_delay, read_delay) > kActiveSilenceTimeout) stall_time_ = now;
  // A backlog that lasts shows in every datagram. One that has ended must not hide a later failure.
  local_delay_ = std::min(
      std::max(local_delay_ - (now - std::exchange(local_delay_time_, now)), read_delay), kMaxRtt);
}

}  // namespace listcast::link
