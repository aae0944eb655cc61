#pragma once

#include "gateway/job_queue.h"
#include "webrtc/dtls.h"

namespace listcast::gateway {

// The DTLS server of one connection. Its steps run on the handshake worker.
class DtlsServer {
 public:
  // The outcome of one step.
  struct Result {
    // For the browser.
    std::vector<Bytes> datagrams;
    // Present if the step has completed the handshake.
    std::optional<webrtc::SrtpKeys> keys;
    // Present if the handshake has failed.
    std::optional<std::string> error;
  };

  // `handle_result` runs on the media thread while `jobs` exists.
  DtlsServer(const webrtc::DtlsContext& context, JobQueue& jobs,
             std::function<void(TimePoint now, const Result&)> handle_result);

  // Drops `datagram` if too many wait. The browser repeats its flight.
  void handle_datagram(ByteView datagram, const std::string& expected_fingerprint);
  // Repeats an unanswered flight. Call it about every 100 ms until the handshake is complete.
  void handle_timeout(TimePoint now);

 private:
  struct State;

  void post_step(std::function<std::optional<webrtc::SrtpKeys>(webrtc::DtlsEndpoint&)> step);

  JobQueue& jobs_;
  const std::shared_ptr<State> state_;
  // kNever before the browser's first datagram.
  TimePoint poll_time_ = kNever;
};

}  // namespace listcast::gateway
