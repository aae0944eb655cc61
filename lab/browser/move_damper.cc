#include "lab/browser/move_damper.h"

#include <algorithm>
#include <array>
#include <utility>

namespace listcast::browser {
namespace {

constexpr std::array<Duration, 5> kWaits{0ms, 0ms, 500ms, 1s, 2s};
constexpr Duration kCalmDuration = 4s;
constexpr Duration kDecayInterval = 20s;

}  // namespace

bool MoveDamper::allows_reaction(TimePoint now, const Liveness& active) {
  if (!active.is_established || !(active.is_suspect(now) || active.health == "no_relay")) {
    fault_.reset();
    return true;
  }
  if (!fault_) {
    if (now - last_fault_time_ >= kCalmDuration) level_ = 0;
    if (now - level_time_ >= kDecayInterval) set_level(now, level_ - 1);
    fault_ = {now + kWaits[level_]};
  }
  last_fault_time_ = now;
  return now >= fault_->reaction_time;
}

void MoveDamper::add_reaction(TimePoint now) {
  if (fault_ && !std::exchange(fault_->has_reaction, true)) set_level(now, level_ + 1);
}

void MoveDamper::set_level(TimePoint now, int level) {
  level_ = std::clamp<int>(level, 0, kWaits.size() - 1);
  level_time_ = now;
}

}  // namespace listcast::browser
