// The link emulator of the lab, the simulator and the unit tests. It has no clock and does no I/O.
#pragma once

#include <absl/functional/function_ref.h>

#include <limits>
#include <optional>

#include "emulation/fair_queue.h"
#include "emulation/loss_model.h"
#include "emulation/packet.h"
#include "emulation/shaper.h"

namespace listcast::emulation {

enum class QueueDiscipline : uint8_t {
  kFifo,     // Drop-tail.
  kFair,     // One queue per address pair. They share the limit; the longest drops its tail.
  kPolicer,  // No queue: a packet that finds too few tokens is dropped.
};

// The default is a link that changes nothing.
struct LinkConfig {
  double bits_per_second = std::numeric_limits<double>::infinity();
  // The depth of the token bucket. Absent: `mtu_bytes`.
  std::optional<size_t> burst_bytes;
  QueueDiscipline queue = QueueDiscipline::kFifo;
  // The queue holds what the current rate sends in this time.
  Duration queue_limit = 200ms;
  Duration delay{};
  // A uniform extra delay that keeps the order.
  Duration jitter{};
  double loss_percent = 0;
  double mean_burst_packets = 1;
  // These packets arrive 10 ms late.
  double reorder_percent = 0;
  size_t mtu_bytes = 1500;
};

// One direction of a link: MTU, queue, token bucket, random loss, delay, jitter and reordering, in
// this order.
class Link {
 public:
  // Called once for each packet, with its arrival time at the far end, or with none if the link
  // dropped it. It must not call back into the link.
  using Output = absl::FunctionRef<void(const Packet&, std::optional<TimePoint> arrival_time)>;

  Link(const LinkConfig& config, uint64_t seed);

  // A FIFO queue and a policer call `output` with `packet` at once. A fair queue copies the packet,
  // and calls `output` for any packet whose departure is due, here or in handle_timeout.
  void send_packet(TimePoint now, const Packet& packet, Output output);
  // kNever unless a fair queue holds packets.
  TimePoint get_next_deadline() const;
  void handle_timeout(TimePoint now, Output output);

  const LinkConfig& get_config() const { return config_; }
  // Packets whose arrival time was already reported keep it.
  void set_rate(TimePoint now, double bits_per_second);
  void set_loss(double loss_percent, double mean_burst_packets = 1);
  // Returns how long the link needs to send all that is queued.
  Duration get_queue_delay(TimePoint now) const;

 private:
  std::optional<TimePoint> transmit_packet(TimePoint departure_time, size_t wire_size);

  LinkConfig config_;
  Shaper shaper_;
  LossModel loss_;
  FastRandom random_;
  FairQueue fair_queue_;
  TimePoint earliest_departure_time_;
  TimePoint last_arrival_time_;
};

}  // namespace listcast::emulation
