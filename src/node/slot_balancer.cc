#include "node/slot_balancer.h"

#include <algorithm>
#include <cmath>

namespace listcast::node {
namespace {

// A thread gives slots away above the first load, which leaves room for keyframe bursts. Two
// threads merge if their sum is below the second.
constexpr double kSplitLoad = 0.75;
constexpr double kMergeLoad = 0.6;
// Up to this demand, one more thread suffices.
constexpr double kJumpDemand = 1.5;
// A smaller difference between two threads is noise.
constexpr double kMinLoadDifference = 0.06;
// A report this far below the smoothed load means that a backlog or a burst has ended.
constexpr double kLoadDrop = 0.2;
constexpr Duration kSmoothingTime = 400ms;
// Less than any call with media.
constexpr double kIdleSlotLoad = 0.0005;

// Reading and decrypting a packet is this share of its whole cost (journal/relay-time.md).
constexpr double kReadShare = 1.0 / 3;

}  // namespace

// The delay of a backlog is no measure, because it also grows while a thread waits for a CPU.
double estimate_demand(Duration cpu_time, Duration arrival_span, double demand_ratio) {
  return to_seconds(cpu_time) / (kReadShare + (1 - kReadShare) / demand_ratio) /
         to_seconds(std::max(arrival_span, SlotBalancer::kSaturatedReportInterval / 2));
}

std::vector<SlotMove> SlotBalancer::report_load(TimePoint now, size_t thread_index,
                                                const ThreadLoad& load, const SlotWork& work) {
  ThreadState& thread = threads_[thread_index];
  thread.report = load;
  const Duration elapsed = now - std::exchange(thread.report_time, now);
  sum_thread_loads();
  // The CPU time of a saturated thread is only a lower bound on its demand.
  // A burst makes the demand arbitrarily large, so it only decides how many threads to start. Busy
  // threads that were balanced by it would exchange slots in every report.
  const double demand =
      load.demand > kJumpDemand
          ? std::min(load.demand, 1.0 + static_cast<double>(list_unused_threads().size()))
          : 0;
  const bool is_jump = demand > kJumpDemand;
  const double utilization =
      is_jump ? demand : std::max(load.utilization, load.is_saturated ? thread.load : 0);
  const bool is_step = is_jump || load.is_saturated || utilization < thread.load - kLoadDrop;
  const double gain = is_jump ? 1 : std::min(1.0, to_seconds(elapsed) / to_seconds(kSmoothingTime));

  double total_work = 1;
  for (size_t slot = 0; slot < relay::kSlotCount; ++slot) {
    if (owners_[slot] == thread_index) total_work += work[slot];
  }
  for (size_t slot = 0; slot < relay::kSlotCount; ++slot) {
    if (owners_[slot] != thread_index) continue;
    slot_loads_[slot] += gain * (utilization * work[slot] / total_work - slot_loads_[slot]);
  }
  sum_thread_loads();
  // After a step only the slots' shares stay smoothed.
  if (is_step && thread.load > 0) {
    for (size_t slot = 0; slot < relay::kSlotCount; ++slot) {
      if (owners_[slot] == thread_index) slot_loads_[slot] *= utilization / thread.load;
    }
    thread.load = utilization;
  }
  std::vector<SlotMove> moves = is_jump ? plan_split(thread_index) : std::vector<SlotMove>();
  if (!moves.empty()) return moves;
  if (const std::optional<SlotMove> move = plan_move(now, thread_index)) moves.push_back(*move);
  return moves;
}

// One short report overstates the heaviest slots and misses light ones, so every thread gets some
// of each kind.
std::vector<SlotMove> SlotBalancer::plan_split(size_t source) const {
  const std::vector<size_t> unused = list_unused_threads();
  const auto needed_count = static_cast<size_t>(std::ceil(threads_[source].load / kSplitLoad));
  // The jump probably reaches the other threads' slots too, which need the other unused threads.
  const size_t fair_count = std::max<size_t>(
      2, (thread_limit_ * threads_[source].slot_count + relay::kSlotCount / 2) / relay::kSlotCount);
  // The first is what `source` keeps.
  std::vector<SlotMove> moves{{source, source, {}}};
  while (moves.size() < std::min({needed_count, fair_count, unused.size() + 1}))
    moves.push_back({source, unused[moves.size() - 1], {}});
  std::vector<double> loads(moves.size());
  if (owners_[relay::kControlSlot] == source) loads[0] = slot_loads_[relay::kControlSlot];
  size_t idle_count = 0;
  for (const uint8_t slot : list_movable_slots(source)) {
    const size_t index = slot_loads_[slot] >= kIdleSlotLoad
                             ? std::ranges::min_element(loads) - loads.begin()
                             : idle_count++ % moves.size();
    if (slot_loads_[slot] < kIdleSlotLoad && loads[index] == 0) continue;
    loads[index] += slot_loads_[slot];
    moves[index].slots.set(slot);
  }
  std::erase_if(moves,
                [&](const SlotMove& move) { return move.target == source || move.slots.none(); });
  return moves;
}

std::optional<SlotMove> SlotBalancer::plan_move(TimePoint now, size_t source) const {
  const ThreadState& thread = threads_[source];
  const auto move_share = [&](size_t target, double share) {
    const relay::SlotSet slots = select_slots(source, share);
    return slots.any() ? std::optional(SlotMove{source, target, slots}) : std::nullopt;
  };
  // A thread above kSplitLoad has almost a CPU to itself, so the host has room for its threads. A
  // hypervisor or interrupts can saturate it below that.
  const bool is_saturated = thread.report.is_saturated;
  const bool is_busy = is_saturated
                           ? thread.report.utilization > (has_idle_cpu_ ? kMergeLoad : kSplitLoad)
                           : thread.load > kSplitLoad;
  const std::vector<size_t> unused = list_unused_threads();
  if (const std::optional<size_t> target = find_least_loaded_thread(source)) {
    const ThreadState& other = threads_[*target];
    const Duration settled_time = now - std::max(thread.move_time, other.move_time);
    const double pair_load = thread.load + other.load;
    if (source != 0 && (count_used_threads() > thread_limit_ ||
                        (pair_load < kMergeLoad && !thread.report.hides_demand() &&
                         !other.report.hides_demand() && settled_time >= 4 * kSmoothingTime))) {
      return move_share(*target, 1);
    }
    const double difference = thread.load - other.load;
    const bool is_due = is_saturated || settled_time >= kSmoothingTime;
    // The load of a thread that is behind says nothing about its room.
    const bool has_room = !other.report.is_behind && other.report.demand == 0;
    if (is_busy && (unused.empty() || pair_load / 2 < kSplitLoad - kMinLoadDifference) && is_due &&
        has_room && difference > kMinLoadDifference) {
      if (const auto move = move_share(*target, difference / 2 / thread.load)) return move;
    }
  }
  return is_busy && !unused.empty() ? move_share(unused[0], 0.5) : std::nullopt;
}

std::vector<uint8_t> SlotBalancer::list_movable_slots(size_t source) const {
  std::vector<uint8_t> slots;
  for (size_t slot = 0; slot < relay::kSlotCount; ++slot) {
    if (owners_[slot] == source && slot != relay::kControlSlot) slots.push_back(slot);
  }
  std::ranges::stable_sort(slots, std::greater(), [&](uint8_t slot) { return slot_loads_[slot]; });
  return slots;
}

// Idle slots move in the same proportion, so that later calls spread too.
relay::SlotSet SlotBalancer::select_slots(size_t source, double share) const {
  relay::SlotSet slots;
  double remaining_load = share * threads_[source].load;
  double remaining_idle_count = 0;
  for (const uint8_t slot : list_movable_slots(source)) {
    const double load = slot_loads_[slot];
    if (load >= kIdleSlotLoad) {
      // Overshooting by less than the remainder still narrows the difference.
      if (load > 1.5 * remaining_load) continue;
      remaining_load -= load;
    } else {
      if (share < 1 && slots.none()) break;
      remaining_idle_count += share;
      if (remaining_idle_count < 1) continue;
      --remaining_idle_count;
    }
    slots.set(slot);
  }
  return slots;
}

void SlotBalancer::apply_move(TimePoint now, const SlotMove& move) {
  for (size_t slot = 0; slot < relay::kSlotCount; ++slot) {
    if (move.slots[slot]) owners_[slot] = move.target;
  }
  threads_[move.source].move_time = threads_[move.target].move_time = now;
}

size_t SlotBalancer::count_used_threads() const {
  std::bitset<cluster::kMaxThreadCount> is_used;
  for (const uint8_t owner : owners_) is_used.set(owner);
  return is_used.count();
}

double SlotBalancer::get_relay_utilization(double processor_count) const {
  double total = 0;
  for (const ThreadState& thread : threads_) {
    const ThreadLoad& report = thread.report;
    if (report.is_saturated && report.is_behind && report.utilization <= kSplitLoad) return 1;
    total += report.utilization;
  }
  return std::min(total / processor_count, 1.0);
}

void SlotBalancer::sum_thread_loads() {
  for (ThreadState& thread : threads_) thread.load = thread.slot_count = 0;
  for (size_t slot = 0; slot < relay::kSlotCount; ++slot) {
    threads_[owners_[slot]].load += slot_loads_[slot];
    ++threads_[owners_[slot]].slot_count;
  }
}

std::optional<size_t> SlotBalancer::find_least_loaded_thread(size_t excluded_index) const {
  std::optional<size_t> least;
  for (size_t index = 0; index < threads_.size(); ++index) {
    if (index == excluded_index || threads_[index].slot_count == 0) continue;
    if (!least || threads_[index].load < threads_[*least].load) least = index;
  }
  return least;
}

std::vector<size_t> SlotBalancer::list_unused_threads() const {
  std::vector<size_t> indexes;
  const size_t used_count = count_used_threads();
  for (size_t index = 0; index < threads_.size() && used_count + indexes.size() < thread_limit_;
       ++index) {
    if (threads_[index].slot_count == 0) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace listcast::node
