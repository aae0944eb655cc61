// A port of web/client/move_damper.ts. All times are those of a session's ticks.
#pragma once

#include "lab/browser/liveness.h"

namespace listcast::browser {

// Delays the reaction to a fault that closely follows others.
class MoveDamper {
 public:
  // Called in each tick, and before a reaction. Returns whether the page may react now.
  bool allows_reaction(TimePoint now, const Liveness& active);
  // The page has opened a connection or has moved because of the current fault.
  void add_reaction(TimePoint now);
  // The next fault is another connection's.
  void handle_move() { fault_.reset(); }

 private:
  struct Fault {
    TimePoint reaction_time;
    bool has_reaction = false;
  };

  void set_level(TimePoint now, int level);

  int level_ = 0;
  TimePoint level_time_;
  TimePoint last_fault_time_;
  std::optional<Fault> fault_;
};

}  // namespace listcast::browser
