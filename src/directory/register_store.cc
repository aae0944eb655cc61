#include "directory/register_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace listcast::directory {
namespace {

constexpr std::string_view kNodeKey = "node";
constexpr std::string_view kCallKeyPrefix = "call/";
// At 10,000 ballots per second the ceiling is written about once a minute.
constexpr uint64_t kCeilingStep = 1 << 20;
constexpr size_t kMaxWaitingCallbackCount = 100'000;
constexpr Duration kIdleWriteInterval = 1s;
// With a join's round trips, a longer write exceeds the 3 s in which a client reports an outcome.
constexpr Duration kMaxWriteDelay = 2s;

std::string make_shard_key(uint32_t index) {
  return fmt::format("shard/{}", index);
}

void replace_value(NodeContext& context, const std::string& call_name, Register& entry,
                   ValuePointer value) {
  const bool had_members = entry.has_members();
  entry.value = std::move(value);
  if (had_members && !entry.has_members()) context.live_calls.erase(call_name);
  if (!had_members && entry.has_members()) context.live_calls.insert(call_name);
}

}  // namespace

RegisterStore::RegisterStore(NodeContext& context, const StoredState& state, Storage& storage)
    : context_(context),
      storage_(storage),
      positions_(context),
      is_stored_as_recovered_(context.shard_table.size()) {
  load_state(state);
  for (Shard& shard : context_.shards) {
    shard.promised_counter = counter_;
    // The first batch clears the flags of a disk that is not current, before the storage marks
    // that disk as current again.
    dirty_shards_.insert(shard.index);
  }
  observe_counter(counter_);
}

void RegisterStore::load_state(const StoredState& state) {
  bool is_current = state.is_current;
  const Placement& placement = context_.placement;
  uint64_t placement_hash = placement.hash;
  const auto parse_entry = [&](const std::string& key, auto& message) {
    const auto entry = state.entries.find(key);
    const bool is_valid = entry != state.entries.end() && message.ParseFromString(entry->second);
    is_current &= is_valid;
    return is_valid;
  };

  if (proto::StoredNode node; parse_entry(std::string(kNodeKey), node)) {
    if (node.name() != context_.options.node_name) {
      throw std::runtime_error(fmt::format("the data directory belongs to node '{}', not to '{}'",
                                           node.name(), context_.options.node_name));
    }
    placement_hash = node.placement_hash();
    counter_ = node.counter_ceiling();
    positions_.load_positions(node);
  }
  const bool has_previous_placement = placement_hash != placement.hash;
  for (uint32_t index = 0; index < context_.shard_table.size(); ++index) {
    const std::string key = make_shard_key(index);
    Shard* shard = context_.find_shard(index);
    const bool is_stored = state.entries.contains(key);
    if (shard == nullptr && is_stored && has_previous_placement) moved_keys_.push_back(key);
    proto::StoredShard stored;
    // A shard that this node gains has no entry, which says nothing about the others.
    if (is_stored || (shard != nullptr && !has_previous_placement)) parse_entry(key, stored);
    std::vector<std::string> recovering_names =
        placement.plan_change(placement_hash, index,
                              {stored.recovering_names().begin(), stored.recovering_names().end()});
    if (shard == nullptr) continue;
    shard->purge_floor = stored.purge_floor();
    shard->is_recovered = stored.is_recovered() &&
                          !(has_previous_placement &&
                            std::ranges::count(recovering_names, context_.options.node_name) > 0);
    shard->recovering_names = std::move(recovering_names);
    counter_ = std::max(counter_, shard->purge_floor);
  }
  for (const auto& [key, bytes] : state.entries) {
    if (!key.starts_with(kCallKeyPrefix)) continue;
    const std::string call_name = key.substr(kCallKeyPrefix.size());
    Shard* shard = context_.find_call_shard(call_name);
    if (shard == nullptr && has_previous_placement) {
      moved_keys_.push_back(key);
      continue;
    }
    proto::StoredRegister stored;
    ValuePointer value = stored.ParseFromString(bytes) ? parse_value(stored.value()) : nullptr;
    if (shard == nullptr || value == nullptr) {
      is_current = false;
      continue;
    }
    Register& entry = get_or_create_register(*shard, call_name);
    entry.promised = entry.accepted = Ballot::decode(stored.accepted());
    entry.is_delivery_overdue = stored.is_delivery_overdue();
    replace_value(context_, call_name, entry, std::move(value));
    counter_ = std::max(counter_, entry.accepted.counter);
  }
  if (!is_current) positions_.start_lineage();
  for (Shard& shard : context_.shards) {
    shard.is_recovered &= is_current;
    is_stored_as_recovered_[shard.index] = shard.is_recovered;
  }
}

void RegisterStore::observe_counter(uint64_t counter) {
  counter_ = std::max(counter_, counter);
  if (counter_ + kCeilingStep / 2 <= ceiling_) return;
  ceiling_ = counter_ + kCeilingStep;
  is_node_dirty_ = true;
  run_when_durable([this, ceiling = ceiling_] { durable_ceiling_ = ceiling; });
}

Ballot RegisterStore::make_ballot() {
  observe_counter(counter_ + 1);
  return {counter_, context_.boot_id};
}

uint64_t RegisterStore::get_past_counter(Duration age) const {
  const auto later =
      std::ranges::upper_bound(counter_samples_, std::pair(context_.now - age, UINT64_MAX));
  return later == counter_samples_.begin() ? 0 : std::prev(later)->second;
}

void RegisterStore::sample_counter() {
  if (!counter_samples_.empty() && context_.now < counter_samples_.back().first + 1s) return;
  counter_samples_.emplace_back(context_.now, counter_);
  const TimePoint oldest_time = context_.now - kMaxPurgeAgeFactor * context_.options.purge_interval;
  while (counter_samples_.size() > 1 && counter_samples_[1].first <= oldest_time)
    counter_samples_.pop_front();
}

Register& RegisterStore::get_or_create_register(Shard& shard, const std::string& call_name) {
  if (Register* entry = shard.find_register(call_name)) return *entry;
  auto& [stored_name, entry] =
      *shard.registers.emplace(call_name, Register{.vote_time = context_.now}).first;
  shard.register_index.emplace(stored_name, &entry);
  return entry;
}

void RegisterStore::adopt_value(Shard& shard, const std::string& call_name, Ballot ballot,
                                ValuePointer value) {
  if (ballot.counter <= shard.purge_floor) return;
  Register& entry = get_or_create_register(shard, call_name);
  if (ballot <= entry.accepted) return;
  observe_counter(ballot.counter);
  entry.promised = std::max(entry.promised, ballot);
  entry.accepted = ballot;
  replace_value(context_, call_name, entry, std::move(value));
  mark_dirty(shard, call_name);
}

void RegisterStore::set_delivery_overdue(Shard& shard, const std::string& call_name,
                                         bool is_overdue) {
  Register& entry = get_or_create_register(shard, call_name);
  if (std::exchange(entry.is_delivery_overdue, is_overdue) != is_overdue)
    mark_dirty(shard, call_name);
}

void RegisterStore::raise_purge_floor(Shard& shard, uint64_t purge_floor) {
  if (purge_floor <= shard.purge_floor) return;
  observe_counter(purge_floor);
  shard.purge_floor = purge_floor;
  shard.promised_counter = std::max(shard.promised_counter, purge_floor);
  dirty_shards_.insert(shard.index);
  for (auto iterator = shard.registers.begin(); iterator != shard.registers.end();) {
    auto& [call_name, entry] = *iterator;
    if (entry.commit && entry.commit->ballot.counter <= purge_floor) entry.commit = nullptr;
    if (entry.value && entry.accepted.counter <= purge_floor) {
      entry.accepted = {};
      replace_value(context_, call_name, entry, nullptr);
      mark_dirty(shard, call_name);
      ++context_.counters.purged_record_count;
    }
    const bool is_needed = entry.value || entry.promised.counter > shard.promised_counter;
    if (!is_needed) shard.register_index.erase(call_name);
    iterator = is_needed ? std::next(iterator) : shard.registers.erase(iterator);
  }
}

void RegisterStore::mark_recovered(Shard& shard, std::function<void()> handle_recovered) {
  is_stored_as_recovered_[shard.index] = true;
  dirty_shards_.insert(shard.index);
  run_when_durable(
      [this, &shard, boot_id = context_.boot_id, callback = std::move(handle_recovered)] {
        if (boot_id != context_.boot_id) return;
        shard.is_recovered = true;
        observe_recovery(shard, context_.options.node_name);
        callback();
      });
}

void RegisterStore::observe_recovery(Shard& shard, const std::string& node_name) {
  if (std::erase(shard.recovering_names, node_name) > 0) dirty_shards_.insert(shard.index);
}

bool RegisterStore::detect_rollback(const proto::SeenPosition& seen) {
  if (!positions_.is_rolled_back(seen)) return false;
  positions_.start_lineage();
  is_node_dirty_ = true;
  ++context_.counters.rollback_count;
  // The fence then discounts the votes that were lost.
  context_.boot_id = context_.random() | 1;
  for (Shard& shard : context_.shards) {
    is_stored_as_recovered_[shard.index] = shard.is_recovered = false;
    dirty_shards_.insert(shard.index);
  }
  return true;
}

void RegisterStore::run_when_durable(std::function<void()> callback) {
  const uint64_t sequence = started_sequence_ + (has_changes() ? 1 : 0);
  if (sequence <= completed_sequence_) return callback();
  waiting_callbacks_.emplace_back(sequence, std::move(callback));
}

bool RegisterStore::is_backlog_full() const {
  return waiting_callbacks_.size() >= kMaxWaitingCallbackCount;
}

Duration RegisterStore::get_write_delay() const {
  if (started_sequence_ == completed_sequence_) return batch_duration_;
  return std::max<Duration>(batch_duration_, context_.now - batch_start_time_);
}

bool RegisterStore::is_disk_stalled() const {
  return get_write_delay() > kMaxWriteDelay;
}

void RegisterStore::handle_timeout() {
  sample_counter();
  is_node_dirty_ |= started_sequence_ == completed_sequence_ &&
                    context_.now >= batch_start_time_ + kIdleWriteInterval;
}

bool RegisterStore::has_startable_batch() const {
  return started_sequence_ == completed_sequence_ && has_changes();
}

void RegisterStore::start_batch() {
  if (!has_startable_batch()) return;
  std::vector<StorageWrite> writes;
  for (std::string& key : std::exchange(moved_keys_, {})) writes.push_back({std::move(key)});
  is_node_dirty_ = false;
  proto::StoredNode node;
  node.set_name(context_.options.node_name);
  node.set_placement_hash(context_.placement.hash);
  node.set_counter_ceiling(ceiling_);
  positions_.start_batch(!dirty_registers_.empty(), node);
  writes.push_back({std::string(kNodeKey), node.SerializeAsString()});
  for (const uint32_t index : std::exchange(dirty_shards_, {})) {
    proto::StoredShard stored;
    stored.set_purge_floor(context_.find_shard(index)->purge_floor);
    stored.set_is_recovered(is_stored_as_recovered_[index]);
    for (const std::string& name : context_.find_shard(index)->recovering_names)
      stored.add_recovering_names(name);
    writes.push_back({make_shard_key(index), stored.SerializeAsString()});
  }
  for (const auto& [index, call_name] : std::exchange(dirty_registers_, {})) {
    StorageWrite& write =
        writes.emplace_back(StorageWrite{std::string(kCallKeyPrefix) + call_name});
    const Register* entry = context_.find_shard(index)->find_register(call_name);
    if (entry == nullptr || entry->value == nullptr) continue;
    proto::StoredRegister stored;
    entry->accepted.encode(*stored.mutable_accepted());
    stored.set_value(entry->value->SerializeAsString());
    stored.set_is_delivery_overdue(entry->is_delivery_overdue);
    write.value = stored.SerializeAsString();
  }
  batch_start_time_ = context_.now;
  storage_.write_batch(++started_sequence_, std::move(writes));
}

void RegisterStore::handle_write_completion(uint64_t sequence) {
  // Only one batch is in progress at a time.
  if (sequence <= completed_sequence_) return;
  completed_sequence_ = started_sequence_;
  batch_duration_ = context_.now - batch_start_time_;
  positions_.complete_batch();
  while (!waiting_callbacks_.empty() && waiting_callbacks_.front().first <= completed_sequence_) {
    const std::function<void()> callback = std::move(waiting_callbacks_.front().second);
    waiting_callbacks_.pop_front();
    callback();
  }
}

void RegisterStore::mark_dirty(const Shard& shard, const std::string& call_name) {
  dirty_registers_.emplace(shard.index, call_name);
}

bool RegisterStore::has_changes() const {
  return is_node_dirty_ || !dirty_shards_.empty() || !dirty_registers_.empty();
}

}  // namespace listcast::directory
