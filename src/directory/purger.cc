#include "directory/purger.h"

#include <algorithm>

#include "directory/revocation.h"

namespace listcast::directory {
namespace {

// Together these pace the rewrites of one shard to about 130 per second.
constexpr Duration kSweepStepInterval = 500ms;
constexpr size_t kMaxRewritesPerStep = 64;

}  // namespace

Purger::Purger(NodeContext& context, RegisterStore& store, PeerNetwork& network, Acceptor& acceptor,
               Proposer& proposer, RevocationArchive& archive)
    : context_(context),
      store_(store),
      network_(network),
      acceptor_(acceptor),
      proposer_(proposer),
      archive_(archive) {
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
  while (const std::optional<Shard*> shard = timers_.pop_due(context_.now)) check_shard(**shard);
}

void Purger::check_shard(Shard& shard) {
  const Duration interval = context_.options.purge_interval;
  auto sweep = sweeps_.find(shard.index);
  if (sweep == sweeps_.end() && network_.has_majority(shard)) {
    archive_.update_ledger(shard);
    // For the replicas that missed it.
    if (shard.purge_floor != 0) announce_purge_floor(shard, shard.purge_floor);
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

bool Purger::is_live(const Register& entry) const {
  return entry.has_active_call() ||
         (entry.value && (!entry.value->events().empty() || !entry.value->blob().empty() ||
                          has_unexpired_revocation(*entry.value, context_.now - entry.value_time,
                                                   context_.get_revocation_clock())));
}

uint64_t Purger::select_purge_floor(const Shard& shard) const {
  const bool is_coordinator = shard.index % shard.nodes.size() == shard.own_slot;
  // The others step in only if the coordinator leaves tombstones behind.
  const uint64_t purge_floor = store_.get_past_counter((is_coordinator ? 1 : kMaxPurgeAgeFactor) *
                                                       context_.options.purge_interval);
  const bool has_garbage = std::ranges::any_of(shard.registers, [&](const auto& entry) {
    return !is_live(entry.second) && entry.second.promised.counter <= purge_floor;
  });
  return has_garbage && purge_floor > shard.purge_floor ? purge_floor : 0;
}

bool Purger::rewrite_live_calls(Shard& shard, uint64_t purge_floor) {
  size_t remaining_count = 0;
  for (const auto& [call_name, entry] : shard.registers) {
    // An uncommitted value above the floor proves nothing, and hides the one that it replaced.
    const bool is_safe = entry.accepted.counter <= purge_floor
                             ? !is_live(entry)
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
