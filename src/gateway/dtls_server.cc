#include "gateway/dtls_server.h"

#include <utility>

namespace listcast::gateway {
namespace {

// Holds a flight with a large certificate twice.
constexpr size_t kMaxPendingStepCount = 16;
constexpr Duration kPollInterval = 100ms;

}  // namespace

struct DtlsServer::State {
  const webrtc::DtlsContext& context;
  const std::function<void(TimePoint now, const Result&)> handle_result;
  // Only the worker uses these two.
  std::optional<webrtc::DtlsEndpoint> endpoint;
  std::vector<Bytes> datagrams;
};

DtlsServer::DtlsServer(const webrtc::DtlsContext& context, JobQueue& jobs,
                       std::function<void(TimePoint now, const Result&)> handle_result)
    : jobs_(jobs), state_(new State{context, std::move(handle_result)}) {}

void DtlsServer::handle_datagram(ByteView datagram, const std::string& expected_fingerprint) {
  if (jobs_.get_pending_count() >= kMaxPendingStepCount) return;
  poll_time_ = {};
  post_step([expected_fingerprint,
             bytes = Bytes(datagram.begin(), datagram.end())](webrtc::DtlsEndpoint& endpoint) {
    return endpoint.handle_datagram(bytes, expected_fingerprint);
  });
}

void DtlsServer::handle_timeout(TimePoint now) {
  if (now < poll_time_) return;
  poll_time_ = now + kPollInterval;
  if (jobs_.get_pending_count() > 0) return;
  post_step([](webrtc::DtlsEndpoint& endpoint) {
    endpoint.handle_timeout();
    return std::nullopt;
  });
}

void DtlsServer::post_step(
    std::function<std::optional<webrtc::SrtpKeys>(webrtc::DtlsEndpoint&)> step) {
  jobs_.post_job([state = state_, step = std::move(step)] {
    Result result;
    try {
      if (!state->endpoint) {
        const auto store_datagram = [&datagrams = state->datagrams](ByteView datagram) {
          datagrams.emplace_back(datagram.begin(), datagram.end());
        };
        state->endpoint.emplace(state->context, store_datagram, webrtc::DtlsRole::kServer);
      }
      result.keys = step(*state->endpoint);
    } catch (const webrtc::DtlsError& error) {
      result.error = error.what();
    }
    result.datagrams = std::exchange(state->datagrams, {});
    return
        [state, result = std::move(result)](TimePoint now) { state->handle_result(now, result); };
  });
}

}  // namespace listcast::gateway
