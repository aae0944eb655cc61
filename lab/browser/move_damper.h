// A port of web/client/move_damper.ts. All times are those of a session's ticks.
#pragma once

#include "lab/browser/liveness.h"

namespace listcast::browser {

// A move to a standby that works, or else a new connection.
enum class Reaction : uint8_t { kMove, kConnection };

// Delays the reaction to a fault that closely follows others.
class MoveDamper {
 public:
  // Called in each tick, and before a reaction. Returns whether the page may react now.
  bool allows_reaction(TimePoint now, const Liveness& active, Reaction reaction);
  // Called in each tick for each connection.
  void add_sample(const Liveness& liveness);
  // After loss, only a standby that receives steadily is worth a move.
  bool allows_move(TimePoint now, const Liveness& standby) const;
  // Whether the next new connection would wait.
  bool is_damping(TimePoint now) const;
  // The page has opened a connection or has moved because of the current fault.
  void add_reaction(TimePoint now);
  // The next fault is another connection's.
  void handle_move(TimePoint now);

 private:
  struct Level {
    void set_value(TimePoint now, int new_value);

    int value = 0;
    TimePoint change_time;
  };

  struct Fault {
    TimePoint start_time;
    bool has_reaction = false;
  };

  // They count the recent reactions, and those that have ended in a move.
  Level reaction_level_;
  Level move_level_;
  TimePoint last_fault_time_;
  // Of any connection.
  TimePoint loss_time_ = TimePoint::min();
  // Of the recent faults that have ended by themselves.
  Duration longest_stall_{};
  std::optional<Fault> fault_;
};

}  // namespace listcast::browser
