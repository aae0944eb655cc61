#include "directory/acceptor.h"

#include "directory/kick_ledger.h"

namespace listcast::directory {

void Acceptor::handle_vote_request(NodeIndex sender, Shard& shard,
                                   const proto::VoteRequest& request) {
  if (!shard.is_recovered || store_.is_backlog_full() || network_.awaits_witness(shard)) return;
  const std::string& call_name = request.call_name();
  const Ballot ballot = Ballot::decode(request.ballot());
  proto::Vote vote = make_vote(shard, request);
  if (request.phase() == proto::READ) {
    if (const Register* entry = shard.find_register(call_name)) {
      entry->accepted.encode(*vote.mutable_accepted());
    }
    return send_vote(sender, std::move(vote), false);
  }

  if (!network_.keeps_room_state(sender)) {
    const Register* held = shard.find_register(call_name);
    if (held != nullptr && held->value && held->value->has_room_state()) return;
  }
  store_.observe_counter(ballot.counter + request.prepares_next());
  Register* entry = ballot.counter > shard.promised_counter
                        ? &store_.get_or_create_register(shard, call_name)
                        : nullptr;
  // The repetition of an accept meets the promise that it carried.
  const Ballot promise = request.prepares_next() ? ballot.get_next() : ballot;
  const bool is_repetition =
      entry != nullptr && entry->accepted == ballot && entry->promised == promise;
  if (entry == nullptr || (ballot < entry->promised && !is_repetition)) {
    vote.set_is_rejection(true);
    return send_vote(sender, std::move(vote), false);
  }
  entry->promised = promise;
  entry->is_promise_speculative = request.prepares_next();
  entry->vote_time = context_.now;
  vote.set_ledger_digest(compute_ledger_digest(*context_.options.cluster, shard));
  if (request.phase() == proto::ACCEPT) {
    if (entry->accepted != ballot) {
      ValuePointer value = parse_value(request.value());
      if (value == nullptr) return;
      store_.adopt_value(shard, call_name, ballot, std::move(value));
    }
    store_.record_vote(shard, call_name, *entry);
    vote.set_has_promised_next(request.prepares_next());
    return send_vote(sender, std::move(vote), true);
  }

  entry->accepted.encode(*vote.mutable_accepted());
  if (entry->accepted > Ballot::decode(request.known_ballot())) {
    vote.set_value(entry->value->SerializeAsString());
  }
  if (entry->accepted == entry->abandoned_ballot)
    vote.set_uncommitted_version(entry->uncommitted_version);
  if (entry->vote_counter != entry->accepted.counter) vote.set_vote_counter(entry->vote_counter);
  if (!entry->value || entry->value->version() <= shard.restore_counter)
    vote.set_restore_counter(shard.restore_counter);
  vote.set_min_issue_time_ms(shard.min_issue_time_ms);
  if (request.silence_seconds() != 0) {
    presence_.report_heard_members(call_name, 1s * request.silence_seconds(), vote);
  }
  send_vote(sender, std::move(vote), !store_.is_promise_durable(ballot.counter));
}

void Acceptor::handle_sweep_request(NodeIndex sender, Shard& shard,
                                    const proto::VoteRequest& request, bool is_ready) {
  const uint64_t counter = request.ballot().counter();
  store_.observe_counter(counter);
  shard.promised_counter = std::max(shard.promised_counter, counter);
  if (is_ready && shard.is_recovered) send_vote(sender, make_vote(shard, request), true);
}

proto::Vote Acceptor::make_vote(const Shard& shard, const proto::VoteRequest& request) const {
  proto::Vote vote;
  vote.set_phase(request.phase());
  vote.set_shard(shard.index);
  vote.set_call_name(request.call_name());
  *vote.mutable_ballot() = request.ballot();
  for (const NodeIndex node : shard.nodes) vote.add_boot_ids(network_.get_boot_id(node));
  vote.set_purge_floor(shard.purge_floor);
  return vote;
}

void Acceptor::send_vote(NodeIndex destination, proto::Vote vote, bool waits_for_disk) {
  if (!waits_for_disk) return network_.send_message(destination, MessageType::kVote, vote);
  store_.run_when_durable([this, destination, vote = std::move(vote)] {
    network_.send_message(destination, MessageType::kVote, vote);
  });
}

}  // namespace listcast::directory
