#include "directory/empty_call_expiry.h"

#include <algorithm>

namespace listcast::directory {
namespace {

// Each replica waits this long for the one before it, and before it repeats its own attempt.
constexpr Duration kAttemptInterval = 1s;
// Follows a step of the wall clock.
constexpr Duration kMaxCheckInterval = 1min;

// Returns nothing unless the call has a scheduled end.
std::optional<Duration> find_remaining_time(const NodeContext& context, Shard* shard,
                                            const std::string& call_name) {
  const Register* entry = shard != nullptr ? shard->find_register(call_name) : nullptr;
  if (entry == nullptr || !entry->value || entry->value->scheduled_end_ms() == 0)
    return std::nullopt;
  return get_time_until_end(*entry->value, context.now - entry->value_time,
                            context.get_wall_time()) +
         kAttemptInterval * static_cast<int>(shard->own_slot);
}

}  // namespace

EmptyCallExpiry::EmptyCallExpiry(NodeContext& context, Proposer& proposer)
    : context_(context), proposer_(proposer) {
  // The wall clock is not set yet.
  for (const Shard& shard : context.shards) {
    for (const auto& [name, entry] : shard.registers) {
      if (entry.value && entry.value->scheduled_end_ms() != 0) schedule_check(name, context.now);
    }
  }
}

void EmptyCallExpiry::handle_value(Shard& shard, const std::string& call_name) {
  if (const std::optional<Duration> remaining = find_remaining_time(context_, &shard, call_name))
    schedule_check(call_name, context_.now + std::clamp<Duration>(*remaining, kAttemptInterval,
                                                                  kMaxCheckInterval));
}

void EmptyCallExpiry::handle_timeout() {
  while (const std::optional<std::string> call_name = timers_.pop_due(context_.now)) {
    const auto check = check_times_.find(*call_name);
    if (check == check_times_.end() || check->second > context_.now) continue;
    check_times_.erase(check);
    Shard* shard = context_.find_call_shard(*call_name);
    const std::optional<Duration> remaining = find_remaining_time(context_, shard, *call_name);
    if (!remaining) continue;
    // Every operation first ends a call that is due.
    if (*remaining <= 0s && !proposer_.has_operations(*call_name))
      proposer_.submit_operation(*shard, *call_name, {.kind = Operation::Kind::kRewrite}, nullptr);
    handle_value(*shard, *call_name);
  }
}

void EmptyCallExpiry::schedule_check(const std::string& call_name, TimePoint time) {
  TimePoint& check_time = check_times_.try_emplace(call_name, kNever).first->second;
  if (time >= check_time) return;
  check_time = time;
  timers_.schedule(time, call_name);
}

}  // namespace listcast::directory
