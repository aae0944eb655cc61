#include "gateway/media_connection.h"

#include <fmt/format.h>

#include "gateway/resumption_record.h"
#include "rtp/rtcp.h"

namespace listcast::gateway {
namespace {

// A page awaits each answer before its next offer.
constexpr size_t kMaxPendingNegotiationCount = 8;
// A repeated SSRC would repeat the nonces of SRTP, and a handover can be used several times. The
// first SSRC of a continued connection therefore counts these intervals since the handshake. No
// browser can make a gateway use SSRCs as fast.
constexpr Duration kSsrcInterval = 100us;
// More than the offers that precede a handover use.
constexpr int64_t kMinSsrcStep = 256;
// More than a gateway uses during the lifetime of a handover.
constexpr uint64_t kRecordSequenceStep = 1 << 20;
// libwebrtc's feedback is wrong after a transport-wide number that is lower than an earlier one,
// or half of their range higher.
constexpr uint16_t kTransportSequenceStep = 1 << 14;
// Firefox accepts slightly more.
constexpr uint64_t kMaxRecordSequence = uint64_t{1} << 34;

// An exception of `job` is thrown by its result.
JobQueue::Task run_job(const JobQueue::Job& job) {
  try {
    return job();
  } catch (const std::exception&) {
    return [error = std::current_exception()](TimePoint) { std::rethrow_exception(error); };
  }
}

}  // namespace

MediaConnection::MediaConnection(TimePoint now, CoreResources& resources, Handler& handler,
                                 ConnectionRole role)
    : resources_(resources),
      handler_(handler),
      role_(role),
      jobs_(resources.host.create_job_queue()),
      dtls_(resources.dtls, *jobs_, std::bind_front(&MediaConnection::handle_dtls_result, this)),
      ice_(now, resources.ice, resources.random, *this),
      connection_(
          {resources.config->node.media_address.advertised, ice_.get_username_fragment(),
           ice_.get_password(), resources.dtls->get_fingerprint(),
           resources.host.get_alternative_addresses()},
          [this](ByteView batch, size_t datagram_size) {
            has_sent_datagram_ = true;
            ice_.send_batch(batch, datagram_size);
          },
          handler, resources.counters) {
  resources.hold_policy.request_short_rounds(now);
}

void MediaConnection::handle_offer(const OfferMessage& message) {
  post_negotiation_job([this, message]() -> JobQueue::Task {
    return [this, request = message.parse(), complete = message.complete](TimePoint now) mutable {
      if (complete) complete(now, request);
      apply_offer(now, request);
    };
  });
}

void MediaConnection::check_offer(std::function<void()> check, std::function<void()> proceed) {
  const auto job = [check = std::move(check), proceed = std::move(proceed)] {
    check();
    return [proceed](TimePoint) { proceed(); };
  };
  jobs_->post_job([this, job] {
    return [this, finish_job = run_job(job)](TimePoint now) {
      if (!is_closed_) finish_negotiation_job(now, finish_job);
    };
  });
}

void MediaConnection::confirm_answer() {
  // Media would be lost, and count as congestion.
  has_deferred_confirmation_ = awaits_route_;
  if (awaits_route_) return;
  if (pending_negotiation_count_ == 0) return connection_.confirm_answer();
  post_negotiation_job([this] { return [this](TimePoint) { connection_.confirm_answer(); }; });
}

void MediaConnection::post_negotiation_job(JobQueue::Job job) {
  if (pending_negotiation_count_ == kMaxPendingNegotiationCount) {
    return handler_.send_error(
        {"rate_limited",
         fmt::format("the limit is {} unanswered offers and answer_applied messages",
                     kMaxPendingNegotiationCount)},
        "", true);
  }
  ++pending_negotiation_count_;
  jobs_->post_job([this, job = std::move(job)] {
    return [this, finish_job = run_job(job)](TimePoint now) {
      --pending_negotiation_count_;
      if (handler_.accepts_offers()) finish_negotiation_job(now, finish_job);
    };
  });
}

void MediaConnection::finish_negotiation_job(TimePoint now, const JobQueue::Task& finish_job) {
  handler_.run_guarded(now, [&] {
    try {
      finish_job(now);
    } catch (const SignalingError& error) {
      handler_.send_error(error, "offer", false);
    } catch (const webrtc::SdpError& error) {
      handler_.send_error({"invalid_sdp", error.what()}, "offer", false);
    }
  });
}

void MediaConnection::apply_offer(TimePoint now, const OfferRequest& request) {
  resources_.hold_policy.request_short_rounds(now);
  LocalTracks::check_publications(request.publications);
  needs_close_notice_ = request.needs_close_notice;
  accepts_data_channels_ |= request.options.accepts_data_channels;
  std::set<std::string> published_mids = request.unannounced_mids;
  for (const auto& [mid, publication] : request.publications) published_mids.insert(mid);
  std::string answer = connection_.apply_offer(request.offer, published_mids, request.subscriptions,
                                               request.options);
  local_tracks_.set_publications(request.publications);
  handler_.handle_answer(now, {std::move(answer), request, role_});
}

void MediaConnection::close() {
  if (std::exchange(is_closed_, true) || !needs_close_notice_ || !data_) return;
  const Bytes record = data_->records.seal_close_notice();
  ice_.send_batch(record, record.size());
}

void MediaConnection::send_data(ByteView data) {
  if (!data_) return;
  const Bytes record = data_->records.seal_record(data);
  ice_.send_batch(record, record.size());
}

std::optional<TransportHandover> MediaConnection::export_transport(const std::string& secret) {
  if (!data_ || data_->keys.srtp.profile != webrtc::SrtpProfile::kAesGcm) return std::nullopt;
  if (!awaits_route_) data_->transport_sequence = connection_.get_downlink().get_next_sequence();
  data_->keys.highest_ssrc = connection_.get_highest_ssrc();
  const std::string sealed_keys = seal_transport_keys(resources_, data_->keys, secret);
  return TransportHandover{sealed_keys, data_->records.get_next_sequence(),
                           data_->transport_sequence, connection_.list_rollover_counts(),
                           seal_transport_parameters(resources_, data_->keys, sealed_keys)};
}

bool MediaConnection::is_handover_outdated() {
  if (!data_ || awaits_route_ || data_->keys.srtp.profile != webrtc::SrtpProfile::kAesGcm)
    return false;
  const uint16_t count = connection_.get_downlink().get_next_sequence() - data_->transport_sequence;
  return count >= kTransportSequenceStep / 2;
}

bool MediaConnection::continue_transport(const TransportHandover& handover,
                                         const std::string& ice_secret) {
  const bool is_locked = !handover.sealed_parameters.empty();
  const std::optional<TransportKeys> keys =
      is_locked ? open_transport_parameters(resources_, handover)
                : open_transport_keys(resources_, handover.sealed_keys, ice_secret);
  if (!keys || handover.record_sequence > kMaxRecordSequence) return false;
  // The offset allows for the clock of the first gateway, and for its SSRCs.
  const int64_t first_ssrc =
      (resources_.host.get_wall_time() - keys->handshake_time + kRecordLifetime) / kSsrcInterval;
  if (first_ssrc < keys->highest_ssrc + kMinSsrcStep || first_ssrc > INT32_MAX) return false;
  // A later use of the same handover also gets higher record numbers.
  const uint64_t record_sequence =
      handover.record_sequence + kRecordSequenceStep + (first_ssrc - keys->highest_ssrc);
  connection_.continue_session(keys->local_fingerprint, first_ssrc);
  connection_.get_downlink().set_next_sequence(handover.transport_sequence +
                                               kTransportSequenceStep);
  dtls_.skip_handshake();
  ice_.extend_password(ice_secret);
  connection_.set_ice_password(ice_.get_password());
  continuation_.reset(new Continuation{handover, record_sequence});
  return is_locked || unlock_transport(ice_secret);
}

bool MediaConnection::unlock_transport(const std::string& secret) {
  const auto& [handover, record_sequence] = *continuation_;
  const std::optional<TransportKeys> keys =
      open_transport_keys(resources_, handover.sealed_keys, secret);
  if (!keys) return false;
  connection_.restore_keys(keys->srtp, handover.rollover_counts);
  data_.reset(new DataTransport{
      *keys, {keys->records, resources_.random(), record_sequence}, handover.transport_sequence});
  continuation_.reset();
  return awaits_route_ = true;
}

void MediaConnection::handle_new_route(TimePoint arrival_time) {
  connection_.handle_new_route(arrival_time);
  if (awaits_route_) handler_.run_guarded(arrival_time, [] {});
}

bool MediaConnection::handle_datagram(TimePoint now, TimePoint arrival_time, ByteView datagram) {
  if (data_ && webrtc::DtlsRecordLayer::has_alert(datagram)) {
    data_->records.open_records(datagram);
    return false;
  }
  if (is_closed_) return false;
  if (!connection_.is_connected() || rtp::starts_with_nack(datagram))
    resources_.hold_policy.request_short_rounds(now);
  const bool is_data = data_ && webrtc::DtlsRecordLayer::has_data(datagram);
  if (!is_data && webrtc::is_dtls(datagram)) {
    // The first flight can overtake the answer to a local offer, and is then repeated.
    const std::string& fingerprint = connection_.get_remote_fingerprint();
    if (fingerprint.empty() || !dtls_.handle_datagram(now, datagram, fingerprint))
      ++resources_.counters.invalid_dtls_count;
    return false;
  }
  bool is_authentic = false;
  handler_.run_guarded(now, [&] {
    if (!is_data) {
      is_authentic = connection_.handle_datagram(now, arrival_time, datagram);
      return;
    }
    for (const Bytes& data : data_->records.open_records(datagram)) {
      is_authentic = true;
      handler_.handle_transport_data({data, role_});
    }
  });
  resources_.counters.invalid_dtls_count += is_data && !is_authentic;
  return is_authentic;
}

void MediaConnection::handle_dtls_result(TimePoint now, const DtlsServer::Result& result) {
  if (is_closed_) return;
  handler_.run_guarded(now, [&] {
    for (const Bytes& datagram : result.datagrams) ice_.send_batch(datagram, datagram.size());
    if (result.error) return handler_.send_error({"dtls_failed", *result.error}, "", true);
    if (!result.keys) return;
    connection_.set_keys(*result.keys);
    if ((accepts_data_channels_ || needs_close_notice_) && result.record_keys) {
      data_.reset(new DataTransport{
          {*result.keys, *result.record_keys, resources_.host.get_wall_time(), 0,
           resources_.dtls->get_fingerprint()},
          {*result.record_keys, resources_.random(), webrtc::DtlsRecordLayer::kFirstSequence}});
    }
    handler_.handle_connected(now, {role_});
  });
}

void MediaConnection::handle_timeout(TimePoint now) {
  if (awaits_route_ && ice_.has_route()) {
    awaits_route_ = false;
    if (has_deferred_confirmation_) confirm_answer();
    handler_.handle_connected(now, {role_});
  }
  if (now >= keepalive_time_) {
    keepalive_time_ = get_next_tick(now, kHeartbeatInterval, keepalive_time_);
    if (!has_sent_datagram_) connection_.send_keepalive();
  }
  if (!connection_.is_connected()) {
    if (connection_.is_dtls_client() && ice_.has_route()) dtls_.start_as_client(now);
    dtls_.handle_timeout(now);
  }
  connection_.handle_timeout(now);
  if (connection_.get_downlink().is_pacing()) resources_.hold_policy.request_short_rounds(now);
  if (std::exchange(has_sent_datagram_, false))
    keepalive_time_ = get_next_tick(now, kHeartbeatInterval);
}

void MediaConnection::add_to_working_set(WorkingSet& set) const {
  set.add_members(*this, connection_);
  connection_.add_to_working_set(set);
  set.add_object(local_tracks_);
  local_tracks_.add_to_working_set(set);
}

TimePoint MediaConnection::get_next_deadline() const {
  return std::min(connection_.get_next_deadline(), keepalive_time_);
}

}  // namespace listcast::gateway
