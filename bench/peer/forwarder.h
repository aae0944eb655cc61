#pragma once

#include <functional>
#include <memory>

#include "base/datagram_sink.h"
#include "bench/peer/trial.h"
#include "io/child_process.h"

namespace listcast::bench {

// Payloads start with this many bytes that a forwarder may rewrite: RTP and VP8 headers.
inline constexpr size_t kRtpPrefixSize = 20;

struct Frame {
  bool is_video = false;
  bool is_keyframe = false;
  std::span<const MutableBytes> packets;
};

// One participant's protocol stack, used by one thread.
class Transport {
 public:
  virtual ~Transport() = default;
  virtual bool is_ready() const { return true; }
  virtual void send_frame(TimePoint now, const Frame& frame) = 0;
  virtual void handle_datagram(TimePoint now, const SocketAddress& source,
                               MutableBytes datagram) = 0;
  virtual uint64_t get_failover_count() const { return 0; }
  virtual void run_timers(TimePoint /*now*/) {}
};

struct TransportOptions {
  size_t call_index = 0;
  size_t member_index = 0;
  // The addresses of all members of the call.
  std::vector<SocketAddress> member_addresses;
  DatagramSink& sink;
  std::function<void(ByteView payload)> handle_packet;
};

// A running forwarder process. Destroying it ends the process.
class Forwarder {
 public:
  virtual ~Forwarder() = default;
  virtual pid_t get_pid() const = 0;
  // Called for the members of each call in order.
  virtual std::unique_ptr<Transport> add_participant(TransportOptions options) = 0;
};

std::unique_ptr<Forwarder> start_janus(const TrialOptions& options);
std::unique_ptr<Forwarder> start_listcast(const TrialOptions& options);

// Polls `is_done` until it returns true. Throws an error that names `goal` after 30 s.
void wait_until(const std::string& goal, const std::function<bool()>& is_done);

}  // namespace listcast::bench
