#pragma once

#include "base/random.h"
#include "gateway/gateway_config.h"
#include "gateway/host.h"
#include "gateway/signaling_events.h"

namespace listcast::gateway {

// Decides whether a media thread that still answers its browsers is of use to them. It needs no
// member, so a standby is judged like an active gateway. Sans-I/O.
class HealthMonitor {
 public:
  static constexpr Duration kTickInterval = 100ms;

  // Both outlive the monitor.
  HealthMonitor(Host& host, Random& random) : host_(host), random_(random) {}

  // A browser's datagram has waited for `delay`.
  void note_read_delay(Duration delay) { max_delay_ = std::max(max_delay_, delay); }
  // Call it every kTickInterval. It pings a relay while the thread `has_browsers`, and after they
  // have left for lack of a relay, until one answers.
  void handle_tick(TimePoint now, const GatewayConfig& config, bool has_browsers);

  Health get_health(TimePoint now) const;
  // Returns for how long no relay has answered.
  Duration get_relay_silence() const { return unanswered_tick_count_ * kTickInterval; }

 private:
  void measure_delay(TimePoint now);
  void send_pings(const GatewayConfig& config);

  Host& host_;
  Random& random_;
  // Null while it sends no pings.
  std::unique_ptr<ClusterPort> port_;
  // The first relay that has answered since the latest silence.
  std::optional<SocketAddress> relay_;
  // It counts no time, so a pause of this process is no silence of the relays.
  uint32_t unanswered_tick_count_ = 0;
  TimePoint answer_time_;
  // Of the latest answer that followed an unanswered ping.
  TimePoint silence_end_time_ = TimePoint::min();
  TimePoint tick_time_ = kNever;
  Duration max_delay_{};
  // The first and the latest tick of a run of late ones.
  TimePoint slow_start_time_;
  TimePoint slow_end_time_ = TimePoint::min();
};

}  // namespace listcast::gateway
