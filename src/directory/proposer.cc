#include "directory/proposer.h"

#include <algorithm>

#include "base/assert.h"
#include "directory/call_events.h"
#include "directory/fair_share.h"

namespace listcast::directory {
namespace {

using membership::RefusalReason;
using Kind = Operation::Kind;
using Status = OperationResult::Status;

// A request that an accept has carried or another proposer has delayed has time for several
// conflicts at a 340 ms round trip.
constexpr Duration kUnknownTimeout = 4500ms;
// Limits on waiting operations by priority, for the node and for one call. An operation takes about
// 400 bytes.
constexpr std::array<size_t, 3> kMaxOperationCounts = {150'000, 125'000, 100'000};
constexpr std::array<size_t, 3> kMaxCallOperationCounts = {320, 288, 256};

// How often a call checks that there is still a majority, and keeps its commit being resent.
constexpr Duration kProgressCheckInterval = 200ms;
// A proposer waits for another one's rounds for at most this many retransmission timeouts.
constexpr int kMaxDeferralFactor = 4;
// Whatever the round trip, that leaves its requests time for a conflict and a prepare.
constexpr Duration kMaxDeferral = kProcessingTimeout / 2;
// Exceeds the ballots that all nodes use while a prepare is in transit.
constexpr uint64_t kCounterLead = 1 << 12;

bool is_read_only(Kind kind) {
  return kind == Kind::kRead || kind == Kind::kCompare;
}

uint64_t get_committed_version(Shard& shard, const std::string& call_name) {
  const Register* entry = shard.find_register(call_name);
  return entry != nullptr ? entry->get_committed_version() : 0;
}

}  // namespace

TimePoint Proposer::Request::get_expiry_time() const {
  return arrival_time + (was_carried || has_met_competitor || stage == Stage::kCommitted
                             ? kUnknownTimeout
                             : kProcessingTimeout);
}

Proposer::Priority Proposer::get_priority(Kind kind) {
  switch (kind) {
    case Kind::kLeave:
    case Kind::kSetFilter:
    case Kind::kKick:
    case Kind::kEnd:
    case Kind::kUpdateMember:
      return kLeavePriority;
    case Kind::kJoin:
    case Kind::kCreateCall:
    // Joins wait for the space that it frees.
    case Kind::kStoreEvents:
    case Kind::kStoreRevocations:
    case Kind::kEraseRevocations:
      return kJoinPriority;
    default:
      return kRefreshPriority;
  }
}

bool Proposer::has_queue_space(const Call& call, const Operation& operation) {
  const size_t own_count = std::ranges::count_if(call.requests, [&](const Request& request) {
    return request.operation.identity_hash == operation.identity_hash;
  });
  return is_within_fair_share(own_count, call.requests.size(),
                              kMaxCallOperationCounts[get_priority(operation.kind)], 1);
}

void Proposer::submit_operation(Shard& shard, const std::string& call_name, Operation operation,
                                ResultCallback handle_result) {
  const Priority priority = get_priority(operation.kind);
  const auto existing = calls_.find(call_name);
  const bool is_overloaded =
      operation_count_ >= kMaxOperationCounts[priority] ||
      (existing != calls_.end() && !has_queue_space(existing->second, operation));
  if (is_overloaded || !network_.has_majority(shard)) {
    if (!handle_result) return;
    return handle_result({Status::kRefused,
                          is_overloaded ? RefusalReason::kOverloaded : RefusalReason::kNoMajority});
  }
  if (operation.held_version > store_.get_counter() &&
      counter_limiter_.try_consume(
          context_.now, static_cast<double>(operation.held_version - store_.get_counter()))) {
    store_.observe_counter(operation.held_version);
  }
  Call& call = existing != calls_.end()
                   ? existing->second
                   : calls_.emplace(call_name, Call{call_name, &shard}).first->second;
  call.requests.push_back({std::move(operation), std::move(handle_result), context_.now});
  ++operation_count_;
  // A more urgent operation queues the call again, at its own priority.
  if (priority != kRefreshPriority) call.is_waiting_for_slot = false;
  if (!call.round) schedule_call(call, context_.now);
}

void Proposer::handle_commit_change(const std::string& call_name) {
  if (const auto call = calls_.find(call_name); call != calls_.end()) {
    schedule_call(call->second, context_.now);
  }
}

void Proposer::schedule_call(Call& call, TimePoint time) {
  if (time >= call.timer_time) return;
  call.timer_time = time;
  timers_.schedule(time, call.name);
}

void Proposer::handle_timeout() {
  for (std::deque<std::string>& queue : slot_queues_) {
    for (; !queue.empty() && !window_.is_full(); queue.pop_front()) {
      const auto call = calls_.find(queue.front());
      if (call != calls_.end() && std::exchange(call->second.is_waiting_for_slot, false)) {
        advance_call(call->second);
      }
    }
  }
  while (const std::optional<std::string> call_name = timers_.pop_due(context_.now)) {
    const auto call = calls_.find(*call_name);
    if (call == calls_.end() || call->second.timer_time > context_.now) continue;
    call->second.timer_time = kNever;
    advance_call(call->second);
  }
}

void Proposer::advance_call(Call& call) {
  complete_requests(call);
  const bool has_open_request = std::ranges::any_of(call.requests, [](const Request& request) {
    return request.stage != Request::Stage::kCommitted;
  });
  if (call.round && !has_open_request) end_round(call, nullptr);
  if (call.requests.empty()) {
    LISTCAST_ASSERT(!call.round);
    calls_.erase(calls_.find(call.name));
    return;
  }
  if (call.action_time <= context_.now) {
    if (call.round) {
      ++call.round->retransmission_count;
      send_vote_request(call, call.round->tally.get_missing_slots(*call.shard));
    } else if (has_open_request) {
      try_start_round(call);
    }
  }
  TimePoint next_time = call.action_time > context_.now ? call.action_time : kNever;
  for (const Request& request : call.requests) {
    next_time = std::min(next_time, request.get_expiry_time());
  }
  if (!call.is_waiting_for_slot)
    next_time = std::min(next_time, context_.now + kProgressCheckInterval);
  schedule_call(call, next_time);
}

// Someone waits for a join, and it needs no third round trip: the joiner also gossips its roster,
// and a repair at a 340 ms round trip ends within 1.8 s.
bool Proposer::is_ready_to_report(const Call& call, const Request& request) {
  return request.operation.kind == Kind::kJoin ||
         learner_.ensure_propagation(*call.shard, call.name,
                                     request.result.commit->value->version());
}

void Proposer::complete_requests(Call& call) {
  LISTCAST_ASSERT(call.requests.size() <= operation_count_);
  // Without a majority, the client is better off at another replica.
  const bool has_majority = network_.has_majority(*call.shard);
  operation_count_ -= std::erase_if(call.requests, [&](Request& request) {
    const bool is_committed = request.stage == Request::Stage::kCommitted;
    if (!is_committed || !is_ready_to_report(call, request)) {
      if (has_majority && context_.now < request.get_expiry_time()) return false;
      request.result = {request.was_carried || is_committed ? Status::kUnknown : Status::kRefused,
                        has_majority && (call.is_waiting_for_slot || request.has_met_competitor)
                            ? RefusalReason::kOverloaded
                            : RefusalReason::kNoMajority};
    } else if (request.result.status == Status::kSaved && request.was_carried) {
      request.result.is_change = true;
      if (request.operation.kind != Kind::kExpire &&
          request.operation.kind != Kind::kRetireTokenKey)
        ++context_.counters.acknowledged_change_count;
    }
    if (request.handle_result) request.handle_result(request.result);
    return true;
  });
}

void Proposer::try_start_round(Call& call) {
  if (window_.is_full()) {
    if (std::exchange(call.is_waiting_for_slot, true)) return;
    Priority priority = kRefreshPriority;
    for (const Request& request : call.requests) {
      priority = std::min(priority, get_priority(request.operation.kind));
    }
    slot_queues_[priority].push_back(call.name);
    return;
  }
  call.is_waiting_for_slot = false;
  const Register* entry = call.shard->find_register(call.name);
  const bool is_read = can_answer_from_commit(call, entry) ||
                       std::ranges::all_of(call.requests, [](const Request& request) {
                         return request.stage != Request::Stage::kWaiting ||
                                request.operation.kind == Kind::kCompare;
                       });
  if (!is_read && defers_to_other_proposer(call, entry)) return record_competition(call);

  call.deferral_start = kNever;
  // The counter of a distant node lags, so a busy proposer would outbid each of its prepares.
  if (std::exchange(call.was_prepare_rejected, false) && lead_limiter_.try_consume(context_.now))
    store_.observe_counter(store_.get_counter() + kCounterLead);
  LISTCAST_ASSERT(!call.round);
  window_.add_round();
  Round& round = call.round.emplace(
      Round{is_read ? proto::READ : proto::PREPARE, store_.make_ballot(), context_.now});
  if (!is_read && entry != nullptr) {
    round.accepted = entry->accepted;
    round.value = entry->value;
  }
  for (Request& request : call.requests) {
    if (request.stage != Request::Stage::kWaiting) continue;
    request.stage = Request::Stage::kInRound;
    round.silence = std::max(round.silence, request.operation.silence);
  }
  send_vote_request(call, kAllSlots);
}

// A round that changes nothing needs one round trip and no write, if it confirms the known commit.
bool Proposer::can_answer_from_commit(const Call& call, const Register* entry) {
  if (entry == nullptr || !entry->commit || entry->commit->ballot != entry->accepted ||
      entry->commit->ballot == call.outdated_commit) {
    return false;
  }
  return std::ranges::all_of(call.requests, [](const Request& request) {
    return request.stage != Request::Stage::kWaiting || is_read_only(request.operation.kind);
  });
}

// Competing proposers abort each other's rounds, so one that sees a round under way lets it finish.
bool Proposer::defers_to_other_proposer(Call& call, const Register* entry) {
  if (entry == nullptr || entry->promised.counter == 0 ||
      entry->promised.boot_id == context_.boot_id ||
      (entry->commit &&
       (entry->is_promise_speculative ? entry->commit->ballot.get_next() : entry->commit->ballot) >=
           entry->promised)) {
    return false;
  }
  const Duration timeout = network_.get_retransmission_timeout(*call.shard);
  call.deferral_start = std::min(call.deferral_start, context_.now);
  const TimePoint end_time =
      std::min(entry->vote_time + timeout,
               call.deferral_start + std::min(kMaxDeferralFactor * timeout, kMaxDeferral));
  if (end_time <= context_.now) {
    // The other proposer's next accept, with the ballot that it prepares, may be under way.
    store_.observe_counter(entry->promised.get_next().get_next().counter);
    return false;
  }
  schedule_call(call, end_time);
  return true;
}

void Proposer::send_vote_request(Call& call, unsigned slot_mask) {
  if (!call.round) return;
  const Round& round = *call.round;
  proto::VoteRequest request;
  request.set_phase(round.phase);
  request.set_shard(call.shard->index);
  request.set_call_name(call.name);
  round.ballot.encode(*request.mutable_ballot());
  if (round.phase == proto::PREPARE) {
    round.accepted.encode(*request.mutable_known_ballot());
    request.set_silence_seconds(round.silence / 1s);
  } else if (round.phase == proto::ACCEPT) {
    request.set_value(round.value->SerializeAsString());
    request.set_prepares_next(true);
  }
  network_.send_to_slots(*call.shard, slot_mask, MessageType::kVoteRequest, request);
  call.action_time = context_.now + network_.get_retransmission_timeout(*call.shard) *
                                        (2 + std::min(round.retransmission_count, 4)) / 2;
  schedule_call(call, call.action_time);
}

void Proposer::handle_vote(size_t sender_slot, const proto::Vote& vote) {
  const auto entry = calls_.find(vote.call_name());
  if (entry == calls_.end()) return;
  Call& call = entry->second;
  if (!call.round || call.shard->index != vote.shard()) return;
  Round& round = *call.round;
  if (vote.phase() != round.phase || Ballot::decode(vote.ballot()) != round.ballot) return;
  if (vote.is_rejection()) {
    call.was_prepare_rejected = round.phase == proto::PREPARE;
    return abort_round(call);
  }

  if (round.phase == proto::ACCEPT && round.value->has_room_state() &&
      !network_.keeps_room_state(call.shard->nodes[sender_slot])) {
    return;
  }
  round.tally.add_vote(*call.shard, sender_slot, vote);
  const uint64_t digest = vote.ledger_digest();
  round.ledger_digest = round.ledger_digest.value_or(digest) == digest ? digest : 0;
  if (round.phase == proto::ACCEPT) {
    round.is_next_promised &= vote.has_promised_next();
  } else {
    round.purge_floor = std::max(round.purge_floor, vote.purge_floor());
    round.restore_counter = std::max(round.restore_counter, vote.restore_counter());
    round.min_issue_time_ms = std::max(round.min_issue_time_ms, vote.min_issue_time_ms());
    if (round.silence > 0s) round.presence.add_vote(sender_slot, vote);
    if (const Ballot accepted = Ballot::decode(vote.accepted()); accepted > round.accepted) {
      round.accepted = accepted;
      round.value = parse_value(vote.value());
      round.uncommitted_version = 0;
    }
    if (vote.uncommitted_version() != 0 && Ballot::decode(vote.accepted()) == round.accepted)
      round.uncommitted_version = vote.uncommitted_version();
  }
  if (!round.tally.has_quorum(*call.shard) || awaits_minority(call, round)) return;
  if (round.phase == proto::ACCEPT) return finish_accept(call, round);
  window_.record_phase(context_.now, context_.now - round.start_time,
                       network_.get_base_rtt(*call.shard));
  if (round.phase == proto::READ) return finish_read(call, round);
  redate_uncommitted_events(call, round);
  begin_accept(call, round);
}

bool Proposer::has_undated_events(const Call& call, const Round& round) const {
  return round.phase == proto::PREPARE && round.uncommitted_version == 0 && round.value &&
         !round.value->events().empty() &&
         get_committed_version(*call.shard, call.name) < round.value->version() &&
         round.value->last_event_ms() <
             (context_.get_wall_time() - kProcessingTimeout).time_since_epoch() / 1ms;
}

// A member may reach only a replica outside the quorum. So may the proposer of old events, which
// alone knows whether they were ever saved.
bool Proposer::awaits_minority(const Call& call, const Round& round) const {
  return (round.silence > 0s || has_undated_events(call, round)) &&
         round.retransmission_count == 0 &&
         round.tally.get_voter_count() <= network_.count_voting_peers(*call.shard);
}

void Proposer::finish_comparisons(Call& call, const Round& round) {
  const Register* entry = call.shard->find_register(call.name);
  const bool is_current = round.accepted.counter <= round.purge_floor ||
                          (entry != nullptr && round.accepted <= entry->accepted);
  operation_count_ -= std::erase_if(call.requests, [&](const Request& request) {
    if (request.stage != Request::Stage::kInRound || request.operation.kind != Kind::kCompare)
      return false;
    request.handle_result({is_current ? Status::kSaved : Status::kRefused});
    return true;
  });
}

void Proposer::finish_read(Call& call, Round& round) {
  finish_comparisons(call, round);
  const Register* entry = call.shard->find_register(call.name);
  const CommitPointer commit = entry != nullptr ? entry->commit : nullptr;
  // Any later commit would have left its ballot, or a later one, at one of the voters.
  if (commit && round.accepted <= commit->ballot && round.purge_floor < commit->ballot.counter) {
    return end_round(call, commit);
  }
  if (commit) call.outdated_commit = commit->ballot;
  end_round(call, nullptr);
}

CallRecord::Base Proposer::select_base(const Call& call, const Round& round) const {
  if (round.accepted.counter <= round.purge_floor || !round.value)
    return {.age = round.purge_floor == 0 ? Duration::max() / 2 : context_.options.purge_interval,
            .min_issue_time_ms = round.min_issue_time_ms};
  const Register* entry = call.shard->find_register(call.name);
  const bool is_known =
      entry != nullptr && entry->value && entry->value->version() == round.value->version();
  Duration age = is_known ? context_.now - entry->value_time : Duration{};
  // The departures from before a restart must not count toward the limit for longer.
  if (context_.now < context_.start_time + kMinDepartureRetention &&
      round.value->change_ms() != 0) {
    const int64_t wall_age_ms =
        context_.get_wall_time().time_since_epoch() / 1ms - round.value->change_ms();
    age = std::max<Duration>(
        age, 1ms * std::clamp<int64_t>(wall_age_ms, 0, kMinDepartureRetention / 1ms));
  }
  return {round.value, age, round.value->version() <= round.restore_counter,
          round.min_issue_time_ms};
}

void Proposer::redate_uncommitted_events(const Call& call, Round& round) const {
  // The events of an overflow register were committed in their call's.
  if (!round.value || get_call_name(call.name) != call.name) return;
  const uint64_t counter = round.tally.find_uncommitted_counter(*call.shard);
  if (counter <=
      (round.uncommitted_version != 0 ? round.uncommitted_version : round.value->version()))
    round.uncommitted_version = counter;
  const WallTime now = context_.get_wall_time();
  if (round.uncommitted_version != 0) {
    round.value = redate_events(*round.value, round.uncommitted_version, now);
  } else if (has_undated_events(call, round) &&
             round.tally.count_accept_votes(round.accepted.counter) <
                 call.shard->get_quorum_size()) {
    // Only the replicas that did not answer know whether a majority has voted for the value.
    round.value =
        bound_start_times(*round.value, get_committed_version(*call.shard, call.name) + 1, now);
  }
}

// Another proposer may have adopted the value of a round that failed here, and changed it since.
// This node runs one round at a time, and each carries all of its open requests. So the value has a
// request's change exactly if the latest of those rounds in its history has carried that change.
void Proposer::apply_request(Request& request, CallRecord& record, uint64_t ballot_counter) const {
  if (!request.operation.is_backend_change()) {
    request.result = record.apply_operation(request.operation);
    return;
  }
  const uint64_t node_name_hash = network_.get_name_hash(context_.placement.own_node);
  const auto carried = request.carried_results.find(record.find_applied_round(node_name_hash));
  if (carried != request.carried_results.end()) {
    request.result = carried->second;
  } else {
    request.result = record.apply_operation(request.operation);
    if (!request.result.is_change) return;
    record.set_applied_round(node_name_hash);
  }
  request.carried_results[ballot_counter] = request.result;
}

void Proposer::check_ledger_digests(Call& call, const Round& round) {
  operation_count_ -= std::erase_if(call.requests, [&](Request& request) {
    const uint64_t digest = std::exchange(request.operation.ledger_digest, 0);
    if (digest == 0 || digest == round.ledger_digest) return false;
    request.handle_result({.status = Status::kRefused, .is_ledger_disputed = true});
    return true;
  });
}

void Proposer::begin_accept(Call& call, Round& round) {
  LISTCAST_ASSERT(round.ballot.boot_id != 0 && round.ballot.counter <= store_.get_counter());
  // Versions are ballot counters, and have to increase.
  if (std::max(round.accepted.counter, round.purge_floor) >= round.ballot.counter) {
    return abort_round(call);
  }
  if (round.accepted.counter <= round.purge_floor)
    learner_.publish_purge(call.name, round.purge_floor);
  check_ledger_digests(call, round);
  CallRecord::Base base = select_base(call, round);
  base.accepts_room_state = network_.keeps_room_state(*call.shard);
  CallRecord record(call.name, std::move(base), round.ballot.counter,
                    network_.has_webhook(*call.shard), context_.now,
                    context_.get_revocation_clock(), context_.random);
  for (Request& request : call.requests) {
    if (request.stage == Request::Stage::kCommitted) continue;
    Operation& operation = request.operation;
    // The timers may not have run yet after a pause of this process. An operation that arrived
    // during the prepare lacks its answers about presence.
    if (context_.now >= request.get_expiry_time() || round.silence < operation.silence) {
      request.stage = Request::Stage::kWaiting;
      continue;
    }
    request.stage = Request::Stage::kInRound;
    std::erase_if(operation.silent_members, [&](uint32_t member_id) {
      return !round.presence.is_silent(*call.shard, member_id);
    });
    apply_request(request, record, round.ballot.counter);
    request.was_carried |= request.result.is_change;
  }
  // No other round of this node may use the ballot that the accept prepares.
  store_.observe_counter(round.ballot.get_next().counter);
  round = {.phase = proto::ACCEPT,
           .ballot = round.ballot,
           .value = record.build_value(),
           .uncommitted_version =
               round.uncommitted_version != 0 ? round.uncommitted_version : round.ballot.counter,
           .restore_counter = round.restore_counter,
           .min_issue_time_ms = round.min_issue_time_ms};
  send_vote_request(call, kAllSlots);
}

void Proposer::finish_accept(Call& call, Round& round) {
  LISTCAST_ASSERT(round.phase == proto::ACCEPT && round.value &&
                  round.tally.has_quorum(*call.shard));
  const CommitPointer commit =
      learner_.publish_value(*call.shard, call.name, round.ballot, round.value);
  const bool has_waiting_change = std::ranges::any_of(call.requests, [](const Request& request) {
    return request.stage == Request::Stage::kWaiting && !is_read_only(request.operation.kind);
  });
  // Only a prepare of its own asks about presence.
  const bool has_waiting_expiry = std::ranges::any_of(call.requests, [](const Request& request) {
    return request.stage == Request::Stage::kWaiting && request.operation.silence > 0s;
  });
  if (!round.is_next_promised || !has_waiting_change || has_waiting_expiry) {
    return end_round(call, commit);
  }
  // The changes that arrived during the accept would otherwise take four round trips.
  settle_round_requests(call, commit);
  round = {.ballot = round.ballot.get_next(),
           .accepted = round.ballot,
           .value = round.value,
           .restore_counter = round.restore_counter,
           .min_issue_time_ms = round.min_issue_time_ms,
           .ledger_digest = round.ledger_digest};
  begin_accept(call, round);
}

void Proposer::settle_round_requests(Call& call, const CommitPointer& commit) {
  for (Request& request : call.requests) {
    if (request.stage != Request::Stage::kInRound) continue;
    request.stage = commit ? Request::Stage::kCommitted : Request::Stage::kWaiting;
    request.result.commit = commit;
  }
}

void Proposer::end_round(Call& call, const CommitPointer& commit) {
  settle_round_requests(call, commit);
  if (!commit && call.round && call.round->phase == proto::ACCEPT) {
    store_.abandon_ballot(*call.shard, call.name, call.round->ballot,
                          call.round->uncommitted_version);
  }
  LISTCAST_ASSERT(call.round);
  call.round.reset();
  window_.remove_round();
  call.action_time = context_.now;
  schedule_call(call, context_.now);
}

void Proposer::record_competition(Call& call) {
  for (Request& request : call.requests) request.has_met_competitor = true;
}

void Proposer::abort_round(Call& call) {
  record_competition(call);
  ++context_.counters.ballot_conflict_count;
  end_round(call, nullptr);
  call.action_time +=
      context_.random.draw_duration(0s, network_.get_retransmission_timeout(*call.shard) / 4);
}

}  // namespace listcast::directory
