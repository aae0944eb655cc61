#pragma once

#include "gateway/job_queue.h"
#include "webrtc/dtls.h"

namespace listcast::gateway {

// The DTLS server of one connection. The steps of its handshake run on the handshake worker.
class DtlsServer {
 public:
  // The outcome of one step.
  struct Result {
    // For the browser.
    std::vector<Bytes> datagrams;
    // Present if the step has completed the handshake.
    std::optional<webrtc::SrtpKeys> keys;
    std::optional<webrtc::RecordKeys> record_keys;
    // Present if the handshake has failed.
    std::optional<std::string> error;
  };

  // `handle_result` runs on the media thread while `jobs` exists.
  DtlsServer(std::shared_ptr<const webrtc::DtlsContext> context, JobQueue& jobs,
             std::function<void(TimePoint now, const Result&)> handle_result);

  // Returns false if it drops `datagram`: too many wait, and the browser repeats its flight, or the
  // handshake is over. Of that only the last flight remains, which answers a repeated one.
  bool handle_datagram(TimePoint now, ByteView datagram, const std::string& expected_fingerprint);
  // Repeats an unanswered flight. Call it about every 100 ms until the handshake is complete.
  void handle_timeout(TimePoint now);
  // For a peer that insists on the server's role. It has no effect once the handshake has begun.
  void start_as_client(TimePoint now);
  // The keys come from elsewhere, so all datagrams are dropped.
  void skip_handshake();

 private:
  struct State;

  using Step = std::function<std::optional<webrtc::SrtpKeys>(webrtc::DtlsEndpoint&)>;

  void start_step(Step step);

  JobQueue& jobs_;
  const std::shared_ptr<State> state_;
  // kNever before the browser's first datagram.
  TimePoint poll_time_ = kNever;
};

}  // namespace listcast::gateway
