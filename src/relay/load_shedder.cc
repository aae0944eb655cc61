#include "relay/load_shedder.h"

#include <algorithm>

namespace listcast::relay {
namespace {

constexpr int kMaxLevel = 64;
// As in CoDel, only a backlog that stands for a whole window is overload. A wave of
// keyframes or a scheduling stall is not.
constexpr Duration kWindow = 100ms;
constexpr Duration kStandingAge = 50ms;
// Shedding ends at most 0.8 s after the overload.
constexpr int kRaiseStep = 12;
constexpr int kLowerStep = 8;
// Above this the kernel is about to drop datagrams of every class.
constexpr double kCriticalBufferFill = 0.5;

}  // namespace

void LoadShedder::set_backlog(TimePoint now, const Backlog& backlog) {
  backlog_ = backlog;
  min_window_age_ = std::min(min_window_age_, backlog.age);
  if (now >= window_start_ + kWindow) {
    const int step = min_window_age_ > kStandingAge ? kRaiseStep : -kLowerStep;
    steady_level_ = std::clamp(steady_level_ + step, 0, kMaxLevel);
    window_start_ = now;
    min_window_age_ = Duration::max();
  }
  shed_level_ = backlog.buffer_fill > kCriticalBufferFill ? kMaxLevel : steady_level_;
}

}  // namespace listcast::relay
