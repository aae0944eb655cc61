#include "gateway/dtls_server.h"

#include <utility>

namespace listcast::gateway {
namespace {

// Holds a flight with a large certificate twice.
constexpr size_t kMaxPendingStepCount = 16;
constexpr Duration kPollInterval = 100ms;
// RFC 6347, section 4.1.
constexpr uint8_t kHandshakeContentType = 22;

}  // namespace

struct DtlsServer::State {
  Result run_step(const Step& step) {
    Result result;
    if (has_finished) return result;
    try {
      if (!endpoint) {
        const auto store_datagram = [this](ByteView datagram) {
          datagrams.emplace_back(datagram.begin(), datagram.end());
        };
        endpoint.emplace(*context, store_datagram, role);
      }
      result.keys = step(*endpoint);
      if (result.keys) result.record_keys = endpoint->export_record_keys();
    } catch (const webrtc::DtlsError& error) {
      result.error = error.what();
    }
    result.datagrams = std::exchange(datagrams, {});
    has_finished = result.keys || result.error;
    if (has_finished) endpoint.reset();
    return result;
  }

  const std::shared_ptr<const webrtc::DtlsContext> context;
  const std::function<void(TimePoint now, const Result&)> handle_result;
  // Only the media thread uses it. Present once the handshake is over.
  std::optional<std::vector<Bytes>> last_flight;
  // Constant from the first step on.
  webrtc::DtlsRole role = webrtc::DtlsRole::kServer;
  // Only the worker uses these three.
  std::optional<webrtc::DtlsEndpoint> endpoint;
  std::vector<Bytes> datagrams;
  bool has_finished = false;
};

DtlsServer::DtlsServer(std::shared_ptr<const webrtc::DtlsContext> context, JobQueue& jobs,
                       std::function<void(TimePoint now, const Result&)> handle_result)
    : jobs_(jobs), state_(new State{std::move(context), std::move(handle_result)}) {}

bool DtlsServer::handle_datagram(TimePoint now, ByteView datagram,
                                 const std::string& expected_fingerprint) {
  if (const auto& flight = state_->last_flight) {
    if (flight->empty() || datagram[0] != kHandshakeContentType) return false;
    state_->handle_result(now, {.datagrams = *flight});
    return true;
  }
  if (jobs_.get_pending_count() >= kMaxPendingStepCount) return false;
  poll_time_ = std::min(poll_time_, now + kPollInterval);
  start_step([expected_fingerprint,
              bytes = Bytes(datagram.begin(), datagram.end())](webrtc::DtlsEndpoint& endpoint) {
    return endpoint.handle_datagram(bytes, expected_fingerprint);
  });
  return true;
}

void DtlsServer::handle_timeout(TimePoint now) {
  if (now < poll_time_ || state_->last_flight) return;
  poll_time_ = now + kPollInterval;
  if (jobs_.get_pending_count() > 0) return;
  start_step([](webrtc::DtlsEndpoint& endpoint) {
    endpoint.handle_timeout();
    return std::nullopt;
  });
}

void DtlsServer::start_as_client(TimePoint now) {
  if (poll_time_ != kNever) return;
  state_->role = webrtc::DtlsRole::kClient;
  poll_time_ = now;
}

void DtlsServer::skip_handshake() {
  state_->last_flight.emplace();
}

void DtlsServer::start_step(Step step) {
  jobs_.post_job([state = state_, step = std::move(step)] {
    return [state, result = state->run_step(step)](TimePoint result_time) {
      if (state->last_flight) return;
      if (result.keys) state->last_flight = result.datagrams;
      state->handle_result(result_time, result);
    };
  });
}

}  // namespace listcast::gateway
