#include "lab/browser/move_damper.h"

#include <algorithm>
#include <array>
#include <utility>

namespace listcast::browser {
namespace {

constexpr std::array<Duration, 6> kWaits{0ms, 0ms, 500ms, 1s, 2s, 4s};
constexpr Duration kCalmDuration = 4s;
constexpr Duration kDecayInterval = 20s;

}  // namespace

bool MoveDamper::allows_reaction(TimePoint now, const Liveness& active, Reaction reaction) {
  if (!active.is_established ||
      !(active.is_suspect(now) || active.health == "no_relay" || active.has_signaling_stall(now))) {
    if (fault_) longest_stall_ = std::max(longest_stall_, now - fault_->start_time);
    fault_.reset();
    return true;
  }
  if (!fault_) {
    if (now - last_fault_time_ >= kCalmDuration) longest_stall_ = {};
    for (Level* level : {&reaction_level_, &move_level_}) {
      if (now - last_fault_time_ >= kCalmDuration) level->value = 0;
      if (now - level->change_time >= kDecayInterval) level->set_value(now, level->value - 1);
    }
    fault_ = {now};
  }
  last_fault_time_ = now;
  const Level& level = reaction == Reaction::kMove ? move_level_ : reaction_level_;
  Duration wait = kWaits[level.value];
  if (reaction == Reaction::kConnection && wait > 0ms)
    wait = std::min(wait + longest_stall_, kWaits.back());
  return fault_->has_reaction || now - fault_->start_time >= wait;
}

void MoveDamper::add_sample(const Liveness& liveness) {
  loss_time_ = std::max(loss_time_, liveness.loss_time);
}

bool MoveDamper::allows_move(TimePoint now, const Liveness& standby) const {
  return now - kCalmDuration >= loss_time_ || standby.receives_steadily();
}

bool MoveDamper::is_damping(TimePoint now) const {
  return now - last_fault_time_ < kCalmDuration && kWaits[reaction_level_.value] > 0ms;
}

void MoveDamper::add_reaction(TimePoint now) {
  if (fault_ && !std::exchange(fault_->has_reaction, true))
    reaction_level_.set_value(now, reaction_level_.value + 1);
}

void MoveDamper::handle_move(TimePoint now) {
  if (fault_ && fault_->has_reaction) move_level_.set_value(now, move_level_.value + 1);
  fault_.reset();
}

void MoveDamper::Level::set_value(TimePoint now, int new_value) {
  value = std::clamp<int>(new_value, 0, kWaits.size() - 1);
  change_time = now;
}

}  // namespace listcast::browser
