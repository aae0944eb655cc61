#pragma once

#include <sched.h>

namespace listcast::io {

// The calling thread, and those that it creates, no longer preempt another when they wake. They
// keep their share of the processor. It needs no privilege.
inline void disable_wakeup_preemption() {
  const sched_param parameters{};
  if (sched_getscheduler(0) == SCHED_OTHER) sched_setscheduler(0, SCHED_BATCH, &parameters);
}

}  // namespace listcast::io
