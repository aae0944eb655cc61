#pragma once

#include <functional>
#include <memory>

#include "base/datagram_sink.h"
#include "bench/peer/frame.h"
#include "bench/peer/trial.h"

namespace listcast::bench {

inline constexpr uint32_t kLoopback = 0x7f000001;

// One participant's protocol stack, used by one thread.
class Transport {
 public:
  virtual ~Transport() = default;
  virtual bool is_ready() const { return true; }
  virtual void send_frame(TimePoint now, const Frame& frame) = 0;
  virtual void handle_datagram(TimePoint now, const ReceivedBatch& batch,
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

// Polls `is_done` until it returns true. Throws an error that names `goal` after 30 s.
void wait_until(const std::string& goal, const std::function<bool()>& is_done);
using WaitFunction = std::function<decltype(wait_until)>;

// A running forwarder process. Destroying it ends the process.
class Forwarder {
 public:
  virtual ~Forwarder() = default;
  virtual pid_t get_pid() const = 0;
  // The relay behind a gateway.
  virtual std::optional<pid_t> get_relay_pid() const { return std::nullopt; }
  // Called for the members of each call in order.
  virtual std::unique_ptr<Transport> add_participant(TransportOptions options) = 0;
  // Called after the last add_participant. `wait_until` polls all participants while it waits.
  virtual void connect_participants(const WaitFunction& /*wait_until*/) {}
};

std::unique_ptr<Forwarder> start_janus(const TrialOptions& options);
std::unique_ptr<Forwarder> start_listcast(const TrialOptions& options);
std::unique_ptr<Forwarder> start_janus_webrtc(const TrialOptions& options);
std::unique_ptr<Forwarder> start_gateway(const TrialOptions& options);

}  // namespace listcast::bench
