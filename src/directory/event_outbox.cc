#include "directory/event_outbox.h"

#include <bit>

#include "directory/call_events.h"
#include "membership/placement.h"

namespace listcast::directory {
namespace {

// About 15 events. Above it they move to an overflow register, so that the call's own stays small.
constexpr size_t kMaxEventsSize = 1024;
// A replica waits this long for each working one before it, which may not reach the webhook.
constexpr Duration kTakeoverDelay = 30s;
constexpr Duration kCheckInterval = 2s;
// Limits the operations in progress and the checks of one batch, so that a backlog does not delay
// the clients' requests.
constexpr size_t kMaxOperationCount = 1024;

uint64_t get_last_event_version(const proto::CallValue& value) {
  return value.events().empty() ? 0 : value.events().rbegin()->version();
}

unsigned find_preceding_slots(const NodeContext& context, const Shard& shard,
                              std::string_view call_name) {
  const std::vector<size_t> slot_nodes =
      membership::get_shard_nodes(*context.options.cluster, shard.index);
  std::vector<size_t> nodes = slot_nodes;
  membership::sort_by_preference(*context.options.cluster, call_name, nodes);
  unsigned slot_mask = 0;
  for (size_t rank = 0; nodes[rank] != slot_nodes[shard.own_slot]; ++rank)
    slot_mask |= 1U << (std::ranges::find(slot_nodes, nodes[rank]) - slot_nodes.begin());
  return slot_mask;
}

}  // namespace

EventOutbox::EventOutbox(NodeContext& context, const PeerNetwork& network, Proposer& proposer)
    : context_(context), network_(network), proposer_(proposer) {
  for (const Shard& shard : context.shards) {
    for (const auto& [name, entry] : shard.registers) handle_change(name);
  }
}

void EventOutbox::handle_change(const std::string& register_name) {
  Shard* shard = context_.find_call_shard(register_name);
  const Register* entry = shard != nullptr ? shard->find_register(register_name) : nullptr;
  if (entry == nullptr || entry->value == nullptr || entry->value->events().empty()) {
    if (const auto erased = registers_.extract(register_name))
      get_checks(erased.mapped()).erase({erased.mapped().check_time, register_name});
    return;
  }
  const auto [iterator, is_new] = registers_.try_emplace(register_name, PendingRegister{shard});
  PendingRegister& pending = iterator->second;
  const std::string_view call_name = get_call_name(register_name);
  if (is_new) pending.preceding_slots = find_preceding_slots(context_, *shard, call_name);
  pending.oldest_version = entry->value->events(0).version();
  auto& times = pending.arrival_times;
  times.erase(times.begin(), times.lower_bound(pending.oldest_version));
  // Events keep their time when they move to an overflow register.
  times.try_emplace(get_last_event_version(*entry->value),
                    is_new ? find_arrival_time(call_name, pending.oldest_version) : context_.now);
  if (is_new || (pending.check_time != kNever && pending.check_time > context_.now))
    schedule_check(register_name, pending, context_.now);

  // A join that is refused for lack of space also commits, and so repeats an attempt that failed.
  if (entry->commit && entry->commit->ballot.boot_id == context_.boot_id &&
      call_name == register_name && get_events_size(*entry->commit->value) > kMaxEventsSize) {
    store_overflow(register_name, pending, entry->commit->value);
  }
}

EventBatch EventOutbox::collect_events(const Checks& checks, size_t target_count) {
  EventBatch batch;
  for (size_t check_count = 0; check_count < kMaxOperationCount; ++check_count) {
    if (batch.events.size() >= target_count || operation_count_ >= kMaxOperationCount ||
        checks.empty() || checks.begin()->first > context_.now) {
      break;
    }
    const std::string name = checks.begin()->second;
    // A purge erases a value without a notice.
    handle_change(name);
    if (const auto pending = registers_.find(name); pending != registers_.end())
      check_register(name, pending->second, batch);
  }
  return batch;
}

void EventOutbox::finish_events(const EventBatch& batch, bool is_delivered) {
  for (const auto& [name, version] : batch.sources) {
    const auto iterator = registers_.find(name);
    if (iterator == registers_.end()) continue;
    PendingRegister& pending = iterator->second;
    schedule_check(name, pending, kNever);
    if (is_delivered) pending.retry_delay = {};
    schedule_check(name, pending, context_.now);
    if (!is_delivered) continue;
    pending.delivered_version = std::max(pending.delivered_version, version);
    erase_delivered_events(name, pending);
  }
}

void EventOutbox::defer_events(const EventBatch& batch) {
  for (const auto& [name, version] : batch.sources) {
    const auto iterator = registers_.find(name);
    if (iterator == registers_.end()) continue;
    PendingRegister& pending = iterator->second;
    schedule_check(name, pending, kNever);
    pending.retry_delay = extend_retry_delay(pending.retry_delay);
    schedule_check(name, pending, context_.now + pending.retry_delay);
  }
}

void EventOutbox::handle_timeout() {
  while (const auto submit_operation = operations_.pop_due(context_.now)) (*submit_operation)();
}

void EventOutbox::schedule_check(const std::string& name, PendingRegister& pending,
                                 TimePoint time) {
  get_checks(pending).erase({std::exchange(pending.check_time, time), name});
  if (time != kNever) get_checks(pending).emplace(time, name);
}

TimePoint EventOutbox::find_arrival_time(std::string_view call_name, uint64_t version) const {
  const auto pending = registers_.find(std::string(call_name));
  if (pending == registers_.end()) return context_.now;
  const auto time = pending->second.arrival_times.lower_bound(version);
  return time != pending->second.arrival_times.end() ? time->second : context_.now;
}

bool EventOutbox::is_own_turn(const PendingRegister& pending) const {
  const int rank =
      std::popcount(pending.preceding_slots & network_.get_webhook_slots(*pending.shard));
  return network_.has_majority(*pending.shard) &&
         context_.now >= pending.arrival_times.begin()->second + rank * kTakeoverDelay;
}

void EventOutbox::check_register(const std::string& name, PendingRegister& pending,
                                 EventBatch& batch) {
  schedule_check(name, pending, context_.now + kCheckInterval);
  if (!is_own_turn(pending)) return;
  erase_delivered_events(name, pending);
  const Register& entry = *pending.shard->find_register(name);
  const uint64_t last_version = entry.commit ? get_last_event_version(*entry.commit->value) : 0;
  if (last_version > pending.delivered_version) {
    for (const proto::CallEvent& event : entry.commit->value->events()) {
      if (event.version() > pending.delivered_version)
        batch.events.push_back(decode_event(name, event));
    }
    batch.sources.emplace_back(name, last_version);
    batch.values.push_back(entry.commit->value);
    schedule_check(name, pending, kNever);
  } else if (get_last_event_version(*entry.value) > pending.delivered_version &&
             context_.now >= entry.vote_time + kCheckInterval && !proposer_.has_operations(name)) {
    // An accepted value may never be committed. Its commit is unknown, as after a restart.
    defer_operation(name, name, {.kind = Operation::Kind::kRewrite}, [](auto&, bool) {});
  }
}

void EventOutbox::store_overflow(const std::string& name, PendingRegister& pending,
                                 ValuePointer value) {
  const uint64_t version = get_last_event_version(*value);
  if (version <= pending.delivered_version) return erase_delivered_events(name, pending);
  if (std::exchange(pending.is_overflowing, true)) return;
  defer_operation(name, make_overflow_name(name, version),
                  {.kind = Operation::Kind::kStoreEvents, .events = std::move(value)},
                  [this, name, version](PendingRegister& current, bool is_saved) {
                    current.is_overflowing = false;
                    if (!is_saved) return;
                    current.delivered_version = std::max(current.delivered_version, version);
                    erase_delivered_events(name, current);
                  });
}

void EventOutbox::erase_delivered_events(const std::string& name, PendingRegister& pending) {
  if (pending.delivered_version < pending.oldest_version ||
      std::exchange(pending.is_erasing, true)) {
    return;
  }
  defer_operation(
      name, name,
      {.kind = Operation::Kind::kEraseEvents, .event_version = pending.delivered_version},
      [this, name](PendingRegister& current, bool is_saved) {
        current.is_erasing = false;
        if (is_saved) erase_delivered_events(name, current);
      });
}

void EventOutbox::defer_operation(const std::string& name, std::string register_name,
                                  Operation operation,
                                  std::function<void(PendingRegister&, bool)> handle_result) {
  ++operation_count_;
  ResultCallback callback =
      [this, name, handle_result = std::move(handle_result)](const OperationResult& result) {
        --operation_count_;
        if (const auto pending = registers_.find(name); pending != registers_.end())
          handle_result(pending->second, result.status == OperationResult::Status::kSaved);
      };
  operations_.schedule(context_.now,
                       [this, register_name = std::move(register_name),
                        operation = std::move(operation), callback = std::move(callback)] {
                         proposer_.submit_operation(*context_.find_call_shard(register_name),
                                                    register_name, operation, callback);
                       });
}

}  // namespace listcast::directory
