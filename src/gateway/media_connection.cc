#include "gateway/media_connection.h"

#include <fmt/format.h>

namespace listcast::gateway {
namespace {

// A page awaits each answer before its next offer.
constexpr size_t kMaxPendingNegotiationCount = 8;

}  // namespace

MediaConnection::MediaConnection(TimePoint now, CoreResources& resources, Handler& handler)
    : handler_(handler),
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
          handler, resources.counters) {}

void MediaConnection::handle_offer(const OfferMessage& message) {
  post_negotiation_job([this, message]() -> JobQueue::Task {
    try {
      return [this, request = message.parse(), complete = message.complete](TimePoint now) mutable {
        if (complete) complete(now, request);
        apply_offer(now, request);
      };
    } catch (const std::exception&) {
      return [error = std::current_exception()](TimePoint) { std::rethrow_exception(error); };
    }
  });
}

void MediaConnection::confirm_answer() {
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
    return [this, finish_job = job()](TimePoint now) {
      --pending_negotiation_count_;
      if (!handler_.accepts_offers()) return;
      handler_.run_guarded(now, [&] {
        try {
          finish_job(now);
        } catch (const SignalingError& error) {
          handler_.send_error(error, "offer", false);
        } catch (const webrtc::SdpError& error) {
          handler_.send_error({"invalid_sdp", error.what()}, "offer", false);
        }
      });
    };
  });
}

void MediaConnection::apply_offer(TimePoint now, const OfferRequest& request) {
  LocalTracks::check_publications(request.publications);
  if (request.dtls && dtls_.set_context(request.dtls))
    connection_.set_local_fingerprint(request.dtls->get_fingerprint());
  if (request.options.accepts_data_channels) should_close_dtls_ = false;
  std::set<std::string> published_mids;
  for (const auto& [mid, publication] : request.publications) published_mids.insert(mid);
  std::string answer = connection_.apply_offer(request.offer, published_mids, request.subscriptions,
                                               request.options);
  local_tracks_.set_publications(request.publications);
  handler_.handle_answer(now, {std::move(answer), request});
}

bool MediaConnection::handle_datagram(TimePoint now, TimePoint arrival_time, ByteView datagram) {
  if (is_closed_) return false;
  if (webrtc::is_dtls(datagram)) {
    dtls_.handle_datagram(now, datagram, connection_.get_remote_fingerprint());
    return false;
  }
  bool is_authentic = false;
  handler_.run_guarded(
      now, [&] { is_authentic = connection_.handle_datagram(now, arrival_time, datagram); });
  if (is_authentic && should_close_dtls_) should_close_dtls_ = !dtls_.try_close();
  return is_authentic;
}

void MediaConnection::handle_dtls_result(TimePoint now, const DtlsServer::Result& result) {
  if (is_closed_) return;
  handler_.run_guarded(now, [&] {
    for (const Bytes& datagram : result.datagrams) ice_.send_batch(datagram, datagram.size());
    if (result.error) return handler_.send_error({"dtls_failed", *result.error}, "", true);
    for (const Bytes& data : result.data) handler_.handle_transport_data(data);
    if (!result.keys) return;
    connection_.set_keys(*result.keys);
    handler_.handle_connected(now);
  });
}

void MediaConnection::handle_timeout(TimePoint now) {
  if (now >= keepalive_time_) {
    keepalive_time_ = get_next_tick(now, kHeartbeatInterval);
    if (!has_sent_datagram_) connection_.send_keepalive();
  }
  if (!connection_.is_connected()) dtls_.handle_timeout(now);
  connection_.handle_timeout(now);
  if (std::exchange(has_sent_datagram_, false))
    keepalive_time_ = get_next_tick(now, kHeartbeatInterval);
}

TimePoint MediaConnection::get_next_deadline() const {
  return std::min(connection_.get_next_deadline(), keepalive_time_);
}

}  // namespace listcast::gateway
