#pragma once

#include <utility>

#include "gateway/signaling_events.h"

namespace listcast::gateway {

// Selects the ticks in which a browser gets a heartbeat. Each costs two TCP segments, so a browser
// that has no doubt about its connection can ask for only those with news (docs/signaling.md).
class HeartbeatSchedule {
 public:
  explicit HeartbeatSchedule(Duration tick_interval) : tick_interval_(tick_interval) {}

  void set_quiet(bool is_quiet) { is_quiet_ = is_quiet; }
  // Call it once per tick. Returns whether to send `heartbeat`.
  bool admit_heartbeat(const HeartbeatEvent& heartbeat) {
    if (heartbeat.silence < tick_interval_) {
      ++heard_tick_count_;
    } else if (std::exchange(heard_tick_count_, 0) >= kMinFlowTickCount) {
      // A flow of datagrams has ended. Only the browser knows whether it is still sending.
      report_tick_count_ = 2 * kQuietTickCount;
    }
    // In a cut of the uplink, TCP stalls a fixed time after the first report. The page relies on
    // that.
    const bool may_be_ending =
        heard_tick_count_ >= kMinFlowTickCount && heartbeat.silence > tick_interval_ / 3;
    const bool has_news = std::exchange(health_, heartbeat.health) != heartbeat.health ||
                          report_tick_count_ > 0 || may_be_ending;
    if (report_tick_count_ > 0) --report_tick_count_;
    if (is_quiet_ && !has_news && ++skipped_tick_count_ < kQuietTickCount) return false;
    skipped_tick_count_ = 0;
    return true;
  }

 private:
  static constexpr int kQuietTickCount = 5;
  // The reports and ICE checks of a muted browser seldom fall into so many consecutive ticks.
  static constexpr size_t kMinFlowTickCount = 3;

  const Duration tick_interval_;
  bool is_quiet_ = false;
  Health health_ = Health::kGood;
  size_t heard_tick_count_ = 0;
  int skipped_tick_count_ = 0;
  // The remaining ticks that report a silence.
  int report_tick_count_ = 0;
};

}  // namespace listcast::gateway
