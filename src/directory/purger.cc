#include "directory/purger.h"

#include <algorithm>

#include "membership/protocol.h"

namespace listcast::directory {
namespace {

// Together these pace the rewrites of one shard to about 130 per second.
constexpr Duration kSweepStepInterval = 500ms;
constexpr size_t kMaxRewritesPerStep = 64;
// With no witness left, silence proves nothing until the members' tickets have expired too.
constexpr Duration kAbandonmentTimeout = membership::kTicketLifetime;

}  // namespace

Purger::Purger(NodeContext& context, RegisterStore& store, PeerNetwork& network, Acceptor& acceptor,
               Proposer& proposer, Presence& presence)
    : context_(context),
      store_(store),
      network_(network),
      acceptor_(acceptor),
      proposer_(proposer),
      presence_(presence),
      presence_cleanup_time_(context.now) {
  const Duration interval = context.options.purge_interval;
  for (Shard& shard : context.shards) {
    timers_.schedule(context.now + context.random.draw_duration(interval, 2 * interval), &shard);
  }
}

void Purger::handle_sweep_request(NodeIndex sender, Shard& shard,
                                  const proto::VoteRequest& request) {
  const bool is_ready = rewrite_live_calls(shard, request.ballot().counter());
  acceptor_.handle_sweep_request(sender, shard, request, is_ready);
}

void Purger::handle_sweep_vote(size_t sender_slot, Shard& shard, const proto::Vote& vote) {
  const auto entry = sweeps_.find(shard.index);
  if (entry == sweeps_.end() || Ballot::decode(vote.ballot()) != entry->second.ballot) return;
  Sweep& sweep = entry->second;
  sweep.tally.add_vote(shard, sender_slot, vote);
  if (!sweep.tally.has_quorum(shard)) return;
  announce_purge_floor(shard, sweep.ballot.counter);
  sweeps_.erase(entry);
}

void Purger::announce_purge_floor(const Shard& shard, uint64_t purge_floor) {
  proto::PurgeFloor message;
  message.set_shard(shard.index);
  message.set_purge_floor(purge_floor);
  network_.send_to_slots(shard, kAllSlots, MessageType::kPurgeFloor, message);
}

void Purger::handle_timeout() {
  if (presence_cleanup_time_ <= context_.now) {
    presence_cleanup_time_ = context_.now + context_.options.purge_interval;

    presence_.erase_ended_calls();
  }
  while (const std::optional<Shard*> shard = timers_.pop_due(context_.now)) check_shard(**shard);
}

TimePoint Purger::get_next_deadline() const {
  return std::min(presence_cleanup_time_, timers_.get_next_deadline());
}

void Purger::check_shard(Shard& shard) {
  const Duration interval = context_.options.purge_interval;
  auto sweep = sweeps_.find(shard.index);
  if (sweep == sweeps_.end() && network_.has_majority(shard)) {
    // For the replicas that missed it.
    if (shard.purge_floor != 0) announce_purge_floor(shard, shard.purge_floor);
    expire_abandoned_calls(shard);
    if (const uint64_t purge_floor = select_purge_floor(shard); purge_floor != 0) {
      const Sweep started{.ballot = {purge_floor, context_.boot_id},
                          .end_time = context_.now + 2 * interval};
      sweep = sweeps_.emplace(shard.index, started).first;
    }
  }
  if (sweep == sweeps_.end() || context_.now >= sweep->second.end_time) {
    sweeps_.erase(shard.index);
    return timers_.schedule(context_.now + interval, &shard);
  }
  // The coordinator rewrites first, so that the others rarely have to.
  if (rewrite_live_calls(shard, sweep->second.ballot.counter)) {
    proto::VoteRequest request;
    request.set_phase(proto::SWEEP);
    request.set_shard(shard.index);
    sweep->second.ballot.encode(*request.mutable_ballot());
    network_.send_to_slots(shard, kAllSlots, MessageType::kVoteRequest, request);
  }
  timers_.schedule(context_.now + kSweepStepInterval, &shard);
}

void Purger::expire_abandoned_calls(Shard& shard) {
  if (context_.now - context_.start_time < kAbandonmentTimeout) return;
  for (const auto& [call_name, entry] : shard.registers) {
    if (!entry.has_members()) continue;
    // Starts the silence of members that have never polled this replica.
    presence_.record_poll(call_name, *entry.value, [](uint32_t) { return false; });
    std::vector<uint32_t> silent_members =
        presence_.list_silent_members(call_name, kAbandonmentTimeout);
    if (std::ssize(silent_members) < entry.value->members_size()) continue;
    const ValuePointer value = entry.value;
    proposer_.submit_operation(shard, call_name,
                               {.kind = Operation::Kind::kExpire,
                                .call_id = value->call_id(),
                                .silent_members = std::move(silent_members),
                                .silence = kAbandonmentTimeout},
                               [this, name = call_name, value](const OperationResult& result) {
                                 if (result.is_change) {
                                   ++context_.counters.expiry_count;
                                 } else if (result.commit) {
                                   // Another replica hears the call.
                                   presence_.record_poll(name, *value,
                                                         [](uint32_t) { return true; });
                                 }
                               });
  }
}

uint64_t Purger::select_purge_floor(const Shard& shard) const {
  const bool is_coordinator = shard.index % shard.nodes.size() == shard.own_slot;
  // The others step in only if the coordinator leaves tombstones behind.
  const uint64_t purge_floor = store_.get_past_counter((is_coordinator ? 1 : kMaxPurgeAgeFactor) *
                                                       context_.options.purge_interval);
  const bool has_garbage = std::ranges::any_of(shard.registers, [&](const auto& entry) {
    return !entry.second.has_members() && entry.second.promised.counter <= purge_floor;
  });
  return has_garbage && purge_floor > shard.purge_floor ? purge_floor : 0;
}

bool Purger::rewrite_live_calls(Shard& shard, uint64_t purge_floor) {
  size_t remaining_count = 0;
  for (const auto& [call_name, entry] : shard.registers) {
    // An uncommitted value above the floor proves nothing, and hides the one that it replaced.
    const bool is_safe = entry.accepted.counter <= purge_floor
                             ? !entry.has_members()
                             : entry.commit && entry.commit->ballot.counter > purge_floor;
    if (is_safe) continue;
    if (!proposer_.has_operations(call_name)) {
      proposer_.submit_operation(shard, call_name, {.kind = Operation::Kind::kRewrite}, nullptr);
    }
    if (++remaining_count == kMaxRewritesPerStep) break;
  }
  return remaining_count == 0;
}

}  // namespace listcast::directory
