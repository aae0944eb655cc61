// A trial is a relay on the calling thread, and its clients on other threads, on loopback sockets.
#pragma once

#include <functional>
#include <memory>

#include "base/datagram_sink.h"
#include "bench/peer/histogram.h"
#include "lab/scenario/workload.h"

namespace listcast::send_path {

// The UDP payload of a 1,500-byte IPv4 packet.
inline constexpr size_t kMaxDatagramSize = 1472;
// As in the relay, a record is neither sent nor repaired after this time.
inline constexpr Duration kRecordLifetime = 500ms;
inline constexpr Key kHandshakeKey{1};

struct TrialOptions {
  const lab::Scenario& scenario;
  const lab::Workload& workload;
  Duration duration;
  Duration hold_time;
  Duration tick;
  // The share of their datagrams that the clients discard on receipt.
  double downlink_loss_ratio;
};

// What the relay and the clients of one trial know of each other.
struct TrialContext {
  const TrialOptions& options;
  SocketAddress relay_address;
  // By participant index.
  std::vector<SocketAddress> client_addresses;
  TimePoint start_time;
  TimePoint media_start_time;
  TimePoint media_end_time;

  // A packet leaves in the last round that begins within its hold time.
  TimePoint get_send_deadline(TimePoint arrival_time) const {
    return arrival_time + options.hold_time - options.tick;
  }
};

class Relay {
 public:
  virtual ~Relay() = default;
  virtual void handle_batches(TimePoint now, std::span<const ReceivedBatch> batches) = 0;
  virtual void send_due_batches(TimePoint now) = 0;
};

// The counts of all clients of one thread. The unit is a copy of a packet, or in a replay a byte.
struct DeliveryCounts {
  uint64_t expected_count = 0;
  uint64_t verified_count = 0;
  uint64_t invalid_count = 0;
  // From the send call to the receiver's kernel timestamp.
  bench::Histogram delays;
};

class Client {
 public:
  virtual ~Client() = default;
  virtual void handle_batch(TimePoint now, const ReceivedBatch& batch) = 0;
  virtual void send_due_batches(TimePoint now) = 0;
};

struct ClientEnvironment {
  const TrialContext& context;
  uint32_t participant_index;
  DatagramSink& sink;
  DeliveryCounts& counts;
};

struct Variant {
  std::function<std::unique_ptr<Relay>(const TrialContext&, DatagramSink&)> create_relay;
  std::function<std::unique_ptr<Client>(const ClientEnvironment&)> create_client;
};

// One batch on the relay's socket.
struct TraceEvent {
  // Since TrialContext::start_time: the arrival, or the start of the round that sent it.
  Duration time;
  uint32_t participant_index;
  uint16_t size;
  uint16_t datagram_size;
};

struct Trace {
  std::vector<TraceEvent> uplink;
  std::vector<TraceEvent> downlink;
};

// The relay thread's cumulative use of the processor and the socket.
struct RelayUsage {
  Duration elapsed_time{};
  Duration cpu_time{};
  // The elapsed time outside socket calls and sleeps, so it includes any preemption.
  Duration user_time{};
  uint64_t send_count = 0;
  uint64_t sent_datagram_count = 0;
  uint64_t received_datagram_count = 0;
};

struct TrialResult {
  // After the warmup, without the start of each time slice.
  RelayUsage usage;
  // Of the whole trial.
  DeliveryCounts delivery;
  Trace trace;
};

// Runs one trial per variant. They alternate in time slices of about 100 ms, because a virtual
// machine's speed changes within seconds. Pins the relays to the first of `cpus`, and one client
// thread to each of the others.
std::vector<TrialResult> run_trials(const TrialOptions& options, std::span<const Variant> variants,
                                    std::span<const int> cpus);

}  // namespace listcast::send_path
