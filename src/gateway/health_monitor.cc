#include "gateway/health_monitor.h"

#include <algorithm>
#include <utility>

#include "gateway/cluster_probe.h"
#include "tunnel/ping.h"

namespace listcast::gateway {
namespace {

// After a tick without an answer, other relays are tried, and get two ticks to answer.
constexpr uint32_t kSearchTickCount = 1;
constexpr uint32_t kNoRelayTickCount = 3;
// A standby must not seem good after an outage has lasted long enough for kNoRelay elsewhere.
constexpr Duration kMaxAnswerAge = 150ms;
// In a longer outage, a search is repeated every second.
constexpr uint32_t kSlowSearchTickCount = 10;
// Above a jitter buffer's usual depth.
constexpr Duration kMaxDelay = 150ms;
// One stall causes two late ticks in a row, which is not enough.
constexpr Duration kMinSlowDuration = 400ms;
constexpr Duration kRecoveryDuration = 500ms;

}  // namespace

void HealthMonitor::handle_tick(TimePoint now, const GatewayConfig& config, bool has_browsers) {
  measure_delay(now);
  if (!has_browsers && unanswered_tick_count_ <= kNoRelayTickCount) {
    port_.reset();
    relay_.reset();
    unanswered_tick_count_ = 0;
    return;
  }
  try {
    send_pings(config);
  } catch (const std::system_error&) {
    // Without a socket, a new member reaches no relay either.
  }
  ++unanswered_tick_count_;
}

void HealthMonitor::measure_delay(TimePoint now) {
  const Duration lateness = now - std::min(std::exchange(tick_time_, now), now) - kTickInterval;
  if (std::max(std::exchange(max_delay_, {}), lateness) < kMaxDelay) return;
  if (now - std::max(lateness, 0ns) > slow_end_time_ + kRecoveryDuration) slow_start_time_ = now;
  slow_end_time_ = now;
}

void HealthMonitor::send_pings(const GatewayConfig& config) {
  if (!port_) {
    // It outlasts a reload that adds IPv6 relays.
    port_ = host_.open_cluster_port(/*is_dual_stack=*/true, [this](TimePoint now, auto batches) {
      if (batches.empty()) return;
      if (!relay_) relay_ = batches.front().source;
      if (std::exchange(unanswered_tick_count_, 0) > kSearchTickCount) silence_end_time_ = now;
      answer_time_ = now;
    });
  }
  if (unanswered_tick_count_ >= kSearchTickCount) relay_.reset();
  if (unanswered_tick_count_ > kSlowSearchTickCount &&
      unanswered_tick_count_ % kSlowSearchTickCount != 0)
    return;
  const Bytes ping = tunnel::make_ping(link::Channel::kMedia, 0, link::kDatagramOverhead);
  if (relay_) return port_->send_datagram(*relay_, ping);
  for (const SocketAddress& relay : sample_relays(config.topology->get_config(), random_))
    port_->send_datagram(relay, ping);
}

Health HealthMonitor::get_health(TimePoint now) const {
  const bool is_slow = tick_time_ <= slow_end_time_ + kRecoveryDuration;
  if (is_slow && slow_end_time_ - slow_start_time_ >= kMinSlowDuration) return Health::kSlow;
  if (unanswered_tick_count_ > kNoRelayTickCount) return Health::kNoRelay;
  // In an overload, single answers end the silences of every gateway.
  const bool is_answered =
      relay_ && now - answer_time_ <= kMaxAnswerAge && now >= silence_end_time_ + kRecoveryDuration;
  return is_slow || !is_answered ? Health::kDoubtful : Health::kGood;
}

}  // namespace listcast::gateway
