// How long the tasks of each phase took on one machine.
#pragma once

#include <map>
#include <string>

#include "lab/history/history.h"
#include "lab/scenario/scenario.h"
#include "lab/timing/histogram.h"

namespace listcast::lab::timing {

// docs/lab.md defines each.
enum class TaskKind : uint8_t {
  kNodeStart,
  kJoin,
  kConnection,
  kFirstMedia,
  kMembershipChange,
  kFailover,
  kOtherMove,
  kFaultedAudioGap,
  kOtherAudioGap,
  kAddedDelay,
};

struct TaskTimes {
  void merge(const TaskTimes& other);

  Histogram durations;
  // What the emulated delay of the links alone requires of each task.
  Histogram limits;
  int64_t first_start_ns = check::kNever;
  // check::kNever if a task never ended.
  int64_t last_end_ns = -check::kNever;
  // The task that ended last, and the node that served it, if any.
  std::string last_task;
  std::string last_node;
};

// The first index is 0 for the setup, and otherwise 1 + the index into Scenario::phases.
using PhaseTimes = std::map<std::pair<size_t, TaskKind>, TaskTimes>;

// A task belongs to each phase in whose window it starts.
PhaseTimes measure_task_times(const Scenario& scenario, const history::History& history,
                              size_t thread_count);

}  // namespace listcast::lab::timing
