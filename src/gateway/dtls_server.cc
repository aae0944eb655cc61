#include "gateway/dtls_server.h"

#include <utility>

namespace listcast::gateway {
namespace {

// Holds a flight with a large certificate twice.
constexpr size_t kMaxPendingStepCount = 16;
constexpr Duration kPollInterval = 100ms;

}  // namespace

struct DtlsServer::State {
  Result run_step(const Step& step) {
    Result result;
    try {
      if (!endpoint) {
        const auto store_datagram = [this](ByteView datagram) {
          datagrams.emplace_back(datagram.begin(), datagram.end());
        };
        endpoint.emplace(*context, store_datagram, webrtc::DtlsRole::kServer);
      }
      result.keys = step(*endpoint);
      if (result.keys) result.record_keys = endpoint->export_record_keys();
    } catch (const webrtc::DtlsError& error) {
      result.error = error.what();
    }
    result.datagrams = std::exchange(datagrams, {});
    return result;
  }

  const std::shared_ptr<const webrtc::DtlsContext> context;
  const std::function<void(TimePoint now, const Result&)> handle_result;
  // Only the media thread uses these three.
  size_t pending_step_count = 0;
  bool is_complete = false;
  bool is_closed = false;
  // The worker owns these two while a step is pending.
  std::optional<webrtc::DtlsEndpoint> endpoint;
  std::vector<Bytes> datagrams;
};

DtlsServer::DtlsServer(std::shared_ptr<const webrtc::DtlsContext> context, JobQueue& jobs,
                       std::function<void(TimePoint now, const Result&)> handle_result)
    : jobs_(jobs), state_(new State{std::move(context), std::move(handle_result)}) {}

void DtlsServer::handle_datagram(TimePoint now, ByteView datagram,
                                 const std::string& expected_fingerprint) {
  if (jobs_.get_pending_count() >= kMaxPendingStepCount) return;
  poll_time_ = {};
  start_step(now, [expected_fingerprint, bytes = Bytes(datagram.begin(), datagram.end())](
                      webrtc::DtlsEndpoint& endpoint) {
    return endpoint.handle_datagram(bytes, expected_fingerprint);
  });
}

void DtlsServer::handle_timeout(TimePoint now) {
  if (now < poll_time_) return;
  poll_time_ = now + kPollInterval;
  if (jobs_.get_pending_count() > 0) return;
  start_step(now, [](webrtc::DtlsEndpoint& endpoint) {
    endpoint.handle_timeout();
    return std::nullopt;
  });
}

bool DtlsServer::try_close() {
  if (state_->pending_step_count > 0) return false;
  state_->endpoint.reset();
  return state_->is_closed = true;
}

void DtlsServer::start_step(TimePoint now, Step step) {
  if (state_->is_closed) return;
  if (state_->is_complete && state_->pending_step_count == 0)
    return state_->handle_result(now, state_->run_step(step));
  ++state_->pending_step_count;
  jobs_.post_job([state = state_, step = std::move(step)] {
    return [state, result = state->run_step(step)](TimePoint result_time) {
      --state->pending_step_count;
      state->is_complete |= result.keys.has_value();
      state->handle_result(result_time, result);
    };
  });
}

}  // namespace listcast::gateway
