#include "relay/load_shedder.h"

#include <algorithm>

namespace listcast::relay {
namespace {

constexpr int kMaxLevel = 64;
// As in CoDel, only a backlog that stands is overload. When media starts or a neighbor fails, every
// sender emits a keyframe at once, which takes up to about 250 ms to forward. Shedding then would
// only cause more keyframe requests.
constexpr int kStandingWindowCount = 5;
constexpr Duration kWindow = 100ms;
constexpr Duration kStandingAge = 50ms;
// Once overload is established, a much smaller backlog counts, which keeps audio's delay low.
constexpr Duration kOverloadedAge = 25ms;
// Shedding overshoots and pauses while the overload lasts, so it stays established for this long.
constexpr Duration kOverloadMemory = 3s;
// Shedding ends at most 0.8 s after the overload.
constexpr int kFirstLevel = 24;
constexpr int kRaiseStep = 8;
constexpr int kLowerStep = 8;
// Above this the kernel is about to drop datagrams of every class.
constexpr double kCriticalBufferFill = 0.5;

}  // namespace

void LoadShedder::set_backlog(TimePoint now, const Backlog& backlog) {
  backlog_ = backlog;
  min_window_age_ = std::min(min_window_age_, backlog.age);
  max_window_age_ = std::max(max_window_age_, backlog.age);
  if (now >= window_start_ + kWindow) {
    standing_window_count_ = min_window_age_ > kStandingAge ? standing_window_count_ + 1 : 0;
    if (steady_level_ > 0) overload_end_ = now + kOverloadMemory;
    if (now < overload_end_) {
      const int step = max_window_age_ > kOverloadedAge ? kRaiseStep : -kLowerStep;
      steady_level_ = std::clamp(steady_level_ + step, 0, kMaxLevel);
    } else if (standing_window_count_ >= kStandingWindowCount) {
      steady_level_ = kFirstLevel;
    }
    window_start_ = now;
    min_window_age_ = Duration::max();
    max_window_age_ = 0ns;
  }
  if (backlog.buffer_fill > kCriticalBufferFill)
    steady_level_ = std::max(steady_level_, kFirstLevel);
  const bool is_critical = backlog.buffer_fill > kCriticalBufferFill ||
                           (now < overload_end_ && backlog.age > kStandingAge);
  shed_level_ = is_critical ? kMaxLevel : steady_level_;
}

}  // namespace listcast::relay
