#include "directory/register_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "base/assert.h"
#include "base/mix_bits.h"
#include "directory/call_record.h"
#include "directory/handover.h"
#include "directory/timeline.h"

namespace listcast::directory {
namespace {

constexpr std::string_view kCallKeyPrefix = "call/";
// At 10,000 ballots per second the ceiling is written about once a minute.
constexpr uint64_t kCeilingStep = 1 << 20;
constexpr size_t kMaxWaitingCallbackCount = 100'000;
constexpr Duration kIdleWriteInterval = 1s;

std::string make_shard_key(uint32_t index) {
  return fmt::format("shard/{}", index);
}

void replace_value(NodeContext& context, Register& entry, ValuePointer value) {
  LISTCAST_ASSERT(!entry.has_members() || context.live_call_count > 0);
  if (entry.has_members()) --context.live_call_count;
  if (!entry.value || !value || entry.value->version() != value->version())
    entry.value_time = context.now;
  if (entry.value && value) context.former_members.add_departed_members(*entry.value, *value);
  entry.value = std::move(value);
  if (entry.has_members()) ++context.live_call_count;
  if (!entry.value) return;
  std::erase_if(entry.watcher_addresses, [&](const auto& watcher) {
    const proto::Departure* departure = find_departure(*entry.value, watcher.first);
    return departure != nullptr ? !departure->has_removed_member()
                                : find_member(*entry.value, watcher.first) == nullptr;
  });
}

// The copy has lost writes, so it proves nothing until it has recovered. A restore still uses its
// content and its timeline ids.
void mark_damaged(Shard& shard) {
  shard.timeline.clear_is_intact();
  shard.handover.clear_is_settled();
  shard.handover.clear_added_nodes();
}

}  // namespace

proto::StoredNode parse_stored_node(const StoredState& state) {
  proto::StoredNode node;
  const auto entry = state.entries.find(kNodeKey);
  if (entry == state.entries.end() || !node.ParseFromString(entry->second)) node.Clear();
  return node;
}

RegisterStore::RegisterStore(NodeContext& context, const StoredState& state, Storage& storage)
    : context_(context),
      storage_(storage),
      positions_(context),
      directory_id_(context),
      is_stored_as_recovered_(context.shard_table.size()) {
  load_state(state);
  for (Shard* shard : context_.shard_table) {
    shard->promised_counter = counter_;
    // The first batch clears the flags of a disk that is not current, before the storage marks
    // that disk as current again.
    mark_shard_dirty(*shard);
  }
  observe_counter(counter_);
  update_directory_id();
}

void RegisterStore::load_state(const StoredState& state) {
  const Placement& placement = context_.placement;
  const proto::StoredNode node = parse_stored_node(state);
  const bool has_node = load_node(node);
  // A blank disk has nothing to hand over, and takes any placement.
  const Placement::ShardNames& previous_names =
      has_node && !node.is_blank()
          ? placement.get_previous_names(node.placement_hash(), node.placement_number())
          : placement.shard_names;
  has_damage_entry_ = state.entries.contains(kDamageKey);
  const bool has_shards = load_shards(state, node, previous_names);
  const bool is_intact = load_registers(state) && has_shards && has_node && !has_damage_entry_;
  const bool is_current = is_intact && state.is_current;
  if (!is_current) positions_.start_lineage_after_reboot();
  disk_id_ = is_intact && node.disk_id() != 0 ? node.disk_id() : positions_.get_lineage_id() | 1;
  // The restart marker shows that the monotonic clock has kept running.
  if (is_current && node.has_clock_epoch_ms())
    context_.clock.restore_majority_epoch(WallTime(1ms * node.clock_epoch_ms()));
  for (Shard* shard : context_.shard_table) {
    shard->is_recovered &= is_current;
    if (!is_current) revoke_sources(shard->handover);
    if (!is_current) add_lineage_id(shard->unproven_lineage_ids, node.lineage_id());
    shard->witness_deadline = context_.now + kWitnessPeriod;
    if (!is_intact) mark_damaged(*shard);
    const std::vector<std::string>& names = placement.shard_names[shard->index];
    if (names != previous_names[shard->index])
      start_handover(*shard, context_.options.node_name, previous_names[shard->index], names);
    shard->is_recovered &= shard->is_local();
    is_stored_as_recovered_[shard->index] = shard->is_recovered;
    if (!shard->is_local() && shard->recovering_names.empty()) erase_registers(*shard);
  }
}

bool RegisterStore::load_node(const proto::StoredNode& node) {
  if (node.name().empty()) return false;
  const ReplicaOptions& options = context_.options;
  if (node.name() != options.node_name) {
    throw std::runtime_error(fmt::format("the data directory belongs to node '{}', not to '{}'",
                                         node.name(), options.node_name));
  }
  if (!node.cluster_name().empty() && node.cluster_name() != options.cluster->name) {
    throw std::runtime_error(fmt::format("the data directory belongs to cluster '{}', not to '{}'",
                                         node.cluster_name(), options.cluster->name));
  }
  const Placement& placement = context_.placement;
  previous_placement_hash_ = node.placement_hash() == placement.hash || node.is_blank()
                                 ? node.previous_placement_hash()
                                 : node.placement_hash();
  if (placement.removed_node == placement.own_node) removal_base_hash_ = node.removal_base_hash();
  counter_ = node.counter_ceiling();
  positions_.load_positions(node);
  directory_id_.load_id(node);
  return true;
}

bool RegisterStore::load_shards(const StoredState& state, const proto::StoredNode& node,
                                const Placement::ShardNames& previous_names) {
  bool is_complete = true;
  for (Shard* shard : context_.shard_table) {
    const auto entry = state.entries.find(make_shard_key(shard->index));
    const bool is_replica =
        std::ranges::binary_search(previous_names[shard->index], context_.options.node_name);
    proto::StoredShard stored;
    if (entry == state.entries.end() || !stored.ParseFromString(entry->second)) {
      is_complete &= !is_replica;
      continue;
    }
    shard->timeline =
        stored.has_timeline() ? stored.timeline() : derive_timeline(node, stored, is_replica);
    update_origin(shard->timeline);
    shard->purge_floor = stored.purge_floor();
    shard->restore_counter = stored.restore_counter();
    shard->min_issue_time_ms = stored.min_issue_time_ms();
    shard->is_recovered = stored.is_recovered();
    shard->recovering_names = {stored.recovering_names().begin(), stored.recovering_names().end()};
    shard->unproven_lineage_ids = {stored.unproven_lineage_ids().begin(),
                                   stored.unproven_lineage_ids().end()};
    shard->merged_lineage_ids = {stored.merged_lineage_ids().begin(),
                                 stored.merged_lineage_ids().end()};
    shard->handover = stored.handover();
    if (!stored.has_handover()) shard->handover.set_is_settled(shard->is_recovered);
    counter_ = std::max(counter_, shard->purge_floor);
  }
  return is_complete;
}

bool RegisterStore::load_registers(const StoredState& state) {
  bool is_complete = true;
  for (const auto& [key, bytes] : state.entries) {
    if (!key.starts_with(kCallKeyPrefix)) continue;
    const std::string call_name = key.substr(kCallKeyPrefix.size());
    Shard& shard = context_.get_call_shard(call_name);
    proto::StoredRegister stored;
    ValuePointer value = stored.ParseFromString(bytes) ? parse_value(stored.value()) : nullptr;
    if (value == nullptr) {
      is_complete = false;
      mark_dirty(shard, call_name);
      continue;
    }
    Register& entry = get_or_create_register(shard, call_name);
    entry.promised = entry.accepted = Ballot::decode(stored.accepted());
    entry.vote_counter = stored.has_vote_counter() ? stored.vote_counter() : entry.accepted.counter;
    entry.is_delivery_overdue = stored.is_delivery_overdue();
    entry.watcher_addresses.insert(stored.watcher_addresses().begin(),
                                   stored.watcher_addresses().end());
    entry.uncommitted_version = stored.uncommitted_version();
    if (entry.uncommitted_version != 0) entry.abandoned_ballot = entry.accepted;
    if (shard.is_local()) {
      replace_value(context_, entry, std::move(value));
    } else {
      entry.value = std::move(value);
    }
    counter_ = std::max(counter_, entry.accepted.counter);
  }
  return is_complete;
}

void RegisterStore::erase_registers(Shard& shard) {
  for (const auto& [call_name, entry] : shard.registers) mark_dirty(shard, call_name);
  shard.register_index.clear();
  shard.registers.clear();
  shard.timeline.Clear();
  shard.merged_lineage_ids.clear();
}

DiskStatus RegisterStore::get_disk_status() const {
  const auto is_empty = [](const Shard& shard) { return shard.registers.empty(); };
  return {.is_blank = !directory_id_.get_id() && std::ranges::all_of(context_.shards, is_empty),
          .is_initializing = directory_id_.is_initializing(),
          .directory_id = directory_id_.get_id(),
          .counter = counter_};
}

void RegisterStore::initialize_disk(std::function<void()> handle_durable) {
  directory_id_.start_initialization();
  is_node_dirty_ = true;
  run_when_durable([this, callback = std::move(handle_durable)] {
    directory_id_.publish_nonce();
    update_directory_id();
    callback();
  });
}

void RegisterStore::revoke_earlier_tokens() {
  for (Shard& shard : context_.shards) {
    shard.min_issue_time_ms = context_.get_wall_time().time_since_epoch() / 1ms + 1;
    mark_shard_dirty(shard);
  }
}

bool RegisterStore::observe_claim(NodeIndex node, const proto::DiskClaim& claim) {
  directory_id_.observe_claim(node, claim);
  return update_directory_id();
}

bool RegisterStore::update_directory_id() {
  const DirectoryId::Change change = directory_id_.update_id();
  if (change == DirectoryId::Change::kNone) return false;
  is_node_dirty_ = true;
  if (change == DirectoryId::Change::kAdopted) return true;
  for (Shard& shard : context_.shards) {
    shard.timeline = make_timeline(mix_bits(directory_id_.get_id().value_or(0)));
    mark_shard_dirty(shard);
  }
  return true;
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

void RegisterStore::end_witness_periods() {
  for (Shard& shard : context_.shards) {
    if (!shard.is_recovered || !shard.timeline.awaits_witnesses() ||
        context_.now < shard.witness_deadline) {
      continue;
    }
    shard.timeline.clear_awaits_witnesses();
    mark_shard_dirty(shard);
  }
}

void RegisterStore::sample_counter() {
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
  replace_value(context_, entry, std::move(value));
  mark_dirty(shard, call_name);
}

void RegisterStore::record_vote(Shard& shard, const std::string& call_name, Register& entry) {
  LISTCAST_ASSERT(entry.accepted.counter <= counter_);
  if (std::exchange(entry.vote_counter, entry.accepted.counter) != entry.accepted.counter)
    mark_dirty(shard, call_name);
}

void RegisterStore::set_delivery_overdue(Shard& shard, const std::string& call_name,
                                         bool is_overdue) {
  Register& entry = get_or_create_register(shard, call_name);
  if (std::exchange(entry.is_delivery_overdue, is_overdue) != is_overdue)
    mark_dirty(shard, call_name);
}

void RegisterStore::set_watcher_address(Shard& shard, const std::string& call_name,
                                        uint64_t incarnation, const std::string& address) {
  Register* entry = shard.find_register(call_name);
  const proto::MemberSecret* member =
      entry != nullptr && entry->value ? find_member(*entry->value, incarnation) : nullptr;
  if (member == nullptr) return;
  const bool is_changed =
      member->address() == address
          ? entry->watcher_addresses.erase(incarnation) > 0
          : std::exchange(entry->watcher_addresses[incarnation], address) != address;
  if (is_changed) mark_dirty(shard, call_name);
}

void RegisterStore::abandon_ballot(Shard& shard, const std::string& call_name, Ballot ballot,
                                   uint64_t uncommitted_version) {
  Register* entry = shard.find_register(call_name);
  if (entry == nullptr) return;
  entry->abandoned_ballot = ballot;
  entry->uncommitted_version = uncommitted_version;
  if (entry->accepted == ballot && !entry->value->events().empty()) mark_dirty(shard, call_name);
}

void RegisterStore::raise_purge_floor(Shard& shard, uint64_t purge_floor) {
  if (purge_floor <= shard.purge_floor) return;
  observe_counter(purge_floor);
  shard.purge_floor = purge_floor;
  shard.promised_counter = std::max(shard.promised_counter, purge_floor);
  mark_shard_dirty(shard);
  for (auto iterator = shard.registers.begin(); iterator != shard.registers.end();) {
    auto& [call_name, entry] = *iterator;
    if (entry.commit && entry.commit->ballot.counter <= purge_floor) entry.commit = nullptr;
    if (entry.value && entry.accepted.counter <= purge_floor) {
      entry.accepted = {};
      replace_value(context_, entry, nullptr);
      mark_dirty(shard, call_name);
      ++context_.counters.purged_record_count;
    }
    const bool is_needed = entry.value || entry.promised.counter > shard.promised_counter;
    if (!is_needed) shard.register_index.erase(call_name);
    iterator = is_needed ? std::next(iterator) : shard.registers.erase(iterator);
  }
}

void RegisterStore::replace_content(Shard& shard, const ShardContent& content,
                                    proto::Timeline timeline) {
  LISTCAST_ASSERT(shard.is_local() && !shard.is_recovered);
  for (auto& [call_name, entry] : shard.registers) {
    const auto value = content.values.find(call_name);
    if (!entry.value || (value != content.values.end() && value->second.first == entry.accepted))
      continue;
    entry.accepted = {};
    entry.commit = nullptr;
    replace_value(context_, entry, nullptr);
    mark_dirty(shard, call_name);
  }
  shard.purge_floor = 0;
  raise_purge_floor(shard, content.purge_floor);
  shard.min_issue_time_ms = content.min_issue_time_ms;
  shard.restore_counter = content.restore_counter;
  shard.unproven_lineage_ids.clear();
  shard.timeline = std::move(timeline);
  shard.timeline.set_is_intact(true);
  update_origin(shard.timeline);
  shard.handover.set_is_settled(true);
  mark_shard_dirty(shard);
  for (const auto& [call_name, value] : content.values)
    adopt_value(shard, call_name, value.first, value.second);
}

void RegisterStore::raise_restore_counter(Shard& shard, uint64_t counter) {
  if (counter <= shard.restore_counter) return;
  shard.restore_counter = counter;
  mark_shard_dirty(shard);
}

void RegisterStore::install_shard(Shard& shard, const ShardInstallation& installation) {
  directory_id_.set_id(installation.directory_id);
  is_node_dirty_ = true;
  context_.boot_id = context_.random() | 1;
  positions_.start_boot();
  revoke_recovery(shard);
  replace_content(shard, installation.content, make_timeline(installation.timeline_id));
  shard.merged_lineage_ids.clear();
  shard.timeline.set_is_installed(true);
  shard.timeline.set_start_time_ms(context_.get_wall_time().time_since_epoch() / 1ms);
}

void RegisterStore::revoke_recovery(Shard& shard) {
  is_stored_as_recovered_[shard.index] = shard.is_recovered = false;
  shard.rotation_phase = RotationPhase::kNone;
  revoke_sources(shard.handover);
  mark_shard_dirty(shard);
}

void RegisterStore::mark_recovered(Shard& shard, std::function<void()> handle_recovered) {
  LISTCAST_ASSERT(!shard.is_recovered && shard.timeline.is_intact() && directory_id_.get_id());
  // The copies stand in for the votes that this replica may have lost.
  for (auto& [call_name, entry] : shard.registers) record_vote(shard, call_name, entry);
  is_stored_as_recovered_[shard.index] = true;
  positions_.assign_epoch(make_ballot().counter);
  mark_shard_dirty(shard);
  run_when_durable(
      [this, &shard, boot_id = context_.boot_id, callback = std::move(handle_recovered)] {
        if (boot_id != context_.boot_id) return;
        shard.is_recovered = true;
        shard.witness_deadline = context_.now + kWitnessPeriod;
        observe_recovery(shard, context_.options.node_name);
        callback();
      });
}

void RegisterStore::observe_recovery(Shard& shard, const std::string& node_name) {
  if (!record_recovery(shard, node_name)) return;
  mark_shard_dirty(shard);
  if (!shard.is_local() && shard.recovering_names.empty()) erase_registers(shard);
}

void RegisterStore::observe_removal() {
  if (std::exchange(removal_base_hash_, context_.placement.hash) != 0) return;
  is_node_dirty_ = true;
  run_when_durable([this] { is_removal_durable_ = true; });
}

bool RegisterStore::detect_rollback(NodeIndex witness, const proto::SeenPosition& seen) {
  positions_.observe_own_epoch(seen.latest_epoch());
  const auto old_copy = positions_.detect_old_copy(seen);
  const bool has_stopped_shard = old_copy && distrust_loaded_copies(witness, *old_copy);
  const bool has_lost_writes = positions_.has_lost_writes(seen);
  if (!has_lost_writes && !positions_.has_later_lineage(seen)) return has_stopped_shard;
  positions_.start_lineage();
  if (has_lost_writes) disk_id_ = positions_.get_lineage_id();
  is_node_dirty_ = true;
  ++context_.counters.rollback_count;
  // The fence then discounts the votes that were lost.
  context_.boot_id = context_.random() | 1;
  for (Shard* shard : context_.shard_table) {
    revoke_recovery(*shard);
    if (has_lost_writes) mark_damaged(*shard);
  }
  return true;
}

bool RegisterStore::distrust_loaded_copies(NodeIndex witness,
                                           const DurablePositions::OldCopy& copy) {
  const uint64_t lineage_id = copy.lineage_id;
  bool has_stopped_shard = false;
  for (Shard* shard : context_.shard_table) {
    // A replica's own timeline stops the cold start, and leaves the choice to the operator.
    if (copy.is_seen_after_reboot && std::ranges::count(shard->nodes, witness) > 0) continue;
    if (std::erase(shard->merged_lineage_ids, lineage_id) > 0 && shard->is_local())
      has_stopped_shard |= add_old_disks(*shard, {context_.options.node_name});
    if (std::erase(shard->unproven_lineage_ids, lineage_id) == 0 || !shard->timeline.is_intact())
      continue;
    has_stopped_shard = true;
    disk_id_ = context_.random() | 1;
    discard_copy(*shard);
  }
  context_.counters.rollback_count += has_stopped_shard;
  return has_stopped_shard;
}

// No peer combines what it has read of the shard before and after.
void RegisterStore::discard_copy(Shard& shard) {
  context_.boot_id = context_.random() | 1;
  positions_.start_boot();
  revoke_recovery(shard);
  mark_damaged(shard);
}

bool RegisterStore::add_old_disks(Shard& shard, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (add_old_disk(shard.timeline, name)) mark_shard_dirty(shard);
  }
  if (!shard.timeline.is_intact() ||
      std::cmp_less(shard.timeline.old_disk_names_size(), shard.get_quorum_size())) {
    return false;
  }
  discard_copy(shard);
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
  return get_write_delay() > kProcessingTimeout;
}

void RegisterStore::handle_timeout() {
  if (counter_samples_.empty() || context_.now >= counter_samples_.back().first + 1s) {
    sample_counter();
    end_witness_periods();
  }
  is_node_dirty_ |= started_sequence_ == completed_sequence_ &&
                    context_.now >= batch_start_time_ + kIdleWriteInterval;
}

bool RegisterStore::has_startable_batch() const {
  return started_sequence_ == completed_sequence_ && has_changes();
}

void RegisterStore::start_batch() {
  if (!has_startable_batch()) return;
  std::vector<StorageWrite> writes;
  is_node_dirty_ = false;
  proto::StoredNode node;
  node.set_name(context_.options.node_name);
  node.set_placement_hash(context_.placement.hash);
  node.set_placement_number(context_.placement.number);
  node.set_cluster_name(context_.options.cluster->name);
  node.set_previous_placement_hash(previous_placement_hash_);
  node.set_removal_base_hash(removal_base_hash_);
  node.set_counter_ceiling(ceiling_);
  if (const std::optional<WallTime> epoch = context_.clock.get_majority_epoch())
    node.set_clock_epoch_ms(epoch->time_since_epoch() / 1ms);
  positions_.start_batch(!dirty_registers_.empty(), node);
  directory_id_.store_id(node);
  node.set_disk_id(disk_id_);
  if (std::exchange(has_damage_entry_, false)) writes.push_back({kDamageKey});
  writes.push_back({kNodeKey, node.SerializeAsString()});
  for (const uint32_t index : std::exchange(dirty_shards_, {})) {
    const Shard& shard = *context_.shard_table[index];
    proto::StoredShard stored;
    stored.set_purge_floor(shard.purge_floor);
    stored.set_restore_counter(shard.restore_counter);
    stored.set_min_issue_time_ms(shard.min_issue_time_ms);
    *stored.mutable_timeline() = shard.timeline;
    stored.set_is_recovered(is_stored_as_recovered_[index]);
    for (const std::string& name : shard.recovering_names) stored.add_recovering_names(name);
    for (const uint64_t id : shard.unproven_lineage_ids) stored.add_unproven_lineage_ids(id);
    for (const uint64_t id : shard.merged_lineage_ids) stored.add_merged_lineage_ids(id);
    *stored.mutable_handover() = shard.handover;
    writes.push_back({make_shard_key(index), stored.SerializeAsString()});
  }
  for (const auto& [index, call_name] : std::exchange(dirty_registers_, {})) {
    StorageWrite& write =
        writes.emplace_back(StorageWrite{std::string(kCallKeyPrefix) + call_name});
    const Register* entry = context_.shard_table[index]->find_register(call_name);
    if (entry == nullptr || entry->value == nullptr) continue;
    proto::StoredRegister stored;
    entry->accepted.encode(*stored.mutable_accepted());
    stored.set_value(entry->value->SerializeAsString());
    stored.set_is_delivery_overdue(entry->is_delivery_overdue);
    stored.mutable_watcher_addresses()->insert(entry->watcher_addresses.begin(),
                                               entry->watcher_addresses.end());
    if (entry->accepted == entry->abandoned_ballot)
      stored.set_uncommitted_version(entry->uncommitted_version);
    if (entry->vote_counter != entry->accepted.counter)
      stored.set_vote_counter(entry->vote_counter);
    write.value = stored.SerializeAsString();
  }
  batch_start_time_ = context_.now;
  storage_.write_batch(++started_sequence_, std::move(writes));
}

void RegisterStore::handle_write_completion(uint64_t sequence) {
  LISTCAST_ASSERT(sequence <= started_sequence_);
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
