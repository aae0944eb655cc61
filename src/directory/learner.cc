#include "directory/learner.h"

#include <algorithm>

namespace listcast::directory {
namespace {

// A replica that misses them all still has the accepted value, or its watchers have another
// replica that does, and then repairs the commit itself.
constexpr uint8_t kResendCount = 5;
// If a commit is lost with its proposer, a watched replica repairs it 900 ms after the accept, in
// two round trips. Up to this round trip, that leaves time for two conflicts and the push within
// 2 s of the acknowledgement.
constexpr Duration kMaxFastRepairRtt = 150ms;

proto::Commit encode_commit(const Shard& shard, const std::string& call_name,
                            const Commit& commit) {
  proto::Commit message;
  message.set_shard(shard.index);
  message.set_call_name(call_name);
  commit.ballot.encode(*message.mutable_ballot());
  message.set_signature_header(commit.signature_header);
  return message;
}

}  // namespace

Learner::Learner(NodeContext& context, RegisterStore& store, PeerNetwork& network,
                 Listener& listener)
    : context_(context),
      store_(store),
      network_(network),
      listener_(listener),
      signer_(context.options.keys.directory.front()) {}

void Learner::reload_key() {
  signer_ = membership::RosterSigner(context_.options.keys.directory.front());
}

CommitPointer Learner::publish_value(Shard& shard, const std::string& call_name, Ballot ballot,
                                     ValuePointer value) {
  std::string signature_header = signer_.make_signature_header(value->roster());
  auto commit =
      std::make_shared<const Commit>(Commit{ballot, std::move(value), std::move(signature_header)});
  proto::Commit message = encode_commit(shard, call_name, *commit);
  for (const uint64_t incarnation : listener_.list_watchers(call_name))
    message.add_served_incarnations(incarnation);
  network_.send_to_slots(shard, shard.get_peer_slots(), MessageType::kCommit, message);
  if (learn_commit(shard, call_name, commit)) listener_.handle_new_commit(shard, call_name, {});
  listener_.handle_commit_change(call_name);
  return commit;
}

bool Learner::ensure_propagation(Shard& shard, const std::string& call_name, uint64_t version) {
  if (is_repair_fast(shard)) return true;
  Register* entry = shard.find_register(call_name);
  if (entry == nullptr) return false;
  const size_t holder_count = std::ranges::count_if(
      entry->held_versions, [&](uint64_t held_version) { return held_version >= version; });
  if (holder_count >= shard.get_quorum_size()) return true;
  schedule_resend(shard, call_name, *entry);
  return false;
}

void Learner::handle_commit(size_t sender_slot, Shard& shard, const proto::Commit& message) {
  const std::string& call_name = message.call_name();
  const Ballot ballot = Ballot::decode(message.ballot());
  if (ballot.counter <= shard.purge_floor) return;
  Register& entry = store_.get_or_create_register(shard, call_name);
  ValuePointer value = entry.accepted == ballot ? entry.value : parse_value(message.value());
  // The sender resends the commit with its value.
  if (value == nullptr) return;
  entry.held_versions[sender_slot] = std::max(entry.held_versions[sender_slot], value->version());
  const bool is_new = learn_commit(
      shard, call_name,
      std::make_shared<const Commit>(Commit{ballot, std::move(value), message.signature_header()}));

  proto::CommitReceipt receipt;
  receipt.set_shard(shard.index);
  receipt.set_call_name(call_name);
  receipt.set_version(entry.get_committed_version());
  network_.send_to_slots(shard, is_new ? shard.get_peer_slots() : 1U << sender_slot,
                         MessageType::kCommitReceipt, receipt,
                         is_repair_fast(shard) ? kMaxMessageDelay : 0s);
  if (is_new) {
    const auto& served = message.served_incarnations();
    listener_.handle_new_commit(shard, call_name, {served.data(), served.data() + served.size()});
  }
  listener_.handle_commit_change(call_name);
}

void Learner::handle_receipt(size_t sender_slot, Shard& shard,
                             const proto::CommitReceipt& receipt) {
  Register* entry = shard.find_register(receipt.call_name());
  if (entry == nullptr || receipt.version() <= entry->held_versions[sender_slot]) return;
  entry->held_versions[sender_slot] = receipt.version();
  listener_.handle_commit_change(receipt.call_name());
}

void Learner::handle_timeout() {
  while (const auto timer = resend_timers_.pop_due(context_.now)) {
    const auto& [shard, call_name] = *timer;
    Register* entry = shard->find_register(call_name);
    if (entry == nullptr || !std::exchange(entry->is_resend_scheduled, false)) continue;
    unsigned slot_mask = 0;
    for (size_t slot = 0; slot < shard->nodes.size(); ++slot) {
      if (entry->held_versions[slot] < entry->get_committed_version() &&
          network_.is_reachable(shard->nodes[slot])) {
        slot_mask |= 1U << slot;
      }
    }
    if (slot_mask == 0) continue;
    proto::Commit message = encode_commit(*shard, call_name, *entry->commit);
    message.set_value(entry->commit->value->SerializeAsString());
    network_.send_to_slots(*shard, slot_mask, MessageType::kCommit, message);
    const uint8_t remaining_count = entry->remaining_resend_count - 1;
    if (remaining_count == 0) continue;
    schedule_resend(*shard, call_name, *entry);
    entry->remaining_resend_count = remaining_count;
  }
}

bool Learner::is_repair_fast(const Shard& shard) const {
  return network_.get_base_rtt(shard) <= kMaxFastRepairRtt;
}

bool Learner::learn_commit(Shard& shard, const std::string& call_name, CommitPointer commit) {
  if (commit->ballot.counter <= shard.purge_floor) return false;
  // A committed value is safe to accept at any time, which lets a lagging replica catch up.
  store_.adopt_value(shard, call_name, commit->ballot, commit->value);
  Register& entry = store_.get_or_create_register(shard, call_name);
  if (entry.commit && commit->ballot <= entry.commit->ballot) return false;
  const bool is_new = commit->value->version() > entry.get_committed_version();
  entry.commit = std::move(commit);
  entry.held_versions[shard.own_slot] = entry.get_committed_version();
  if (is_new) schedule_resend(shard, call_name, entry);
  return is_new;
}

void Learner::schedule_resend(Shard& shard, const std::string& call_name, Register& entry) {
  entry.remaining_resend_count = kResendCount;
  if (std::exchange(entry.is_resend_scheduled, true)) return;
  resend_timers_.schedule(context_.now + network_.get_retransmission_timeout(shard),
                          {&shard, call_name});
}

}  // namespace listcast::directory
