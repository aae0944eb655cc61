#include "directory/learner.h"

#include <algorithm>

namespace listcast::directory {
namespace {

// A replica that misses them all still has the accepted value, or its watchers have another
// replica that does, and then repairs the commit itself.
constexpr uint8_t kResendCount = 5;

unsigned get_peer_slots(const Shard& shard) {
  return ~(1U << shard.own_slot);
}

}  // namespace

Learner::Learner(NodeContext& context, RegisterStore& store, PeerNetwork& network,
                 Callback handle_change)
    : context_(context),
      store_(store),
      network_(network),
      handle_change_(std::move(handle_change)),
      signer_(context.options.keys.directory.front()) {}

void Learner::reload_key() {
  signer_ = membership::RosterSigner(context_.options.keys.directory.front());
}

CommitPointer Learner::publish_value(Shard& shard, const std::string& call_name, Ballot ballot,
                                     ValuePointer value) {
  std::string signature_header = signer_.make_signature_header(value->roster());
  auto commit =
      std::make_shared<const Commit>(Commit{ballot, std::move(value), std::move(signature_header)});
  send_commit(shard, call_name, *commit, get_peer_slots(shard));
  const bool is_new = learn_commit(shard, call_name, commit);
  handle_change_(shard, call_name, is_new);
  return commit;
}

bool Learner::ensure_held(Shard& shard, const std::string& call_name, uint64_t version) {
  Register* entry = shard.find_register(call_name);
  if (entry == nullptr) return false;
  const size_t holder_count = std::ranges::count_if(
      entry->held_versions, [&](uint64_t held_version) { return held_version >= version; });
  if (holder_count >= shard.get_quorum_size()) return true;
  schedule_resend(shard, call_name, *entry);
  return false;
}

void Learner::handle_commit(size_t sender_slot, Shard& shard, proto::Commit& message) {
  const std::string& call_name = message.call_name();
  const Ballot ballot = Ballot::decode(message.ballot());
  if (!message.has_value() || ballot.counter <= shard.purge_floor) return;
  Register& entry = store_.get_or_create_register(shard, call_name);
  ValuePointer value =
      entry.accepted == ballot ? entry.value : ValuePointer(message.release_value());
  entry.held_versions[sender_slot] = std::max(entry.held_versions[sender_slot], value->version());
  const bool is_new = learn_commit(
      shard, call_name,
      std::make_shared<const Commit>(Commit{ballot, std::move(value), message.signature_header()}));

  proto::CommitReceipt receipt;
  receipt.set_shard(shard.index);
  receipt.set_call_name(call_name);
  receipt.set_version(entry.get_committed_version());
  network_.send_to_slots(shard, is_new ? get_peer_slots(shard) : 1U << sender_slot,
                         MessageType::kCommitReceipt, receipt);
  handle_change_(shard, call_name, is_new);
}

void Learner::handle_receipt(size_t sender_slot, Shard& shard,
                             const proto::CommitReceipt& receipt) {
  Register* entry = shard.find_register(receipt.call_name());
  if (entry == nullptr || receipt.version() <= entry->held_versions[sender_slot]) return;
  entry->held_versions[sender_slot] = receipt.version();
  handle_change_(shard, receipt.call_name(), false);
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
    send_commit(*shard, call_name, *entry->commit, slot_mask);
    const uint8_t remaining_count = entry->remaining_resend_count - 1;
    if (remaining_count == 0) continue;
    schedule_resend(*shard, call_name, *entry);
    entry->remaining_resend_count = remaining_count;
  }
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

void Learner::send_commit(const Shard& shard, const std::string& call_name, const Commit& commit,
                          unsigned slot_mask) {
  proto::Commit message;
  message.set_shard(shard.index);
  message.set_call_name(call_name);
  commit.ballot.encode(*message.mutable_ballot());
  *message.mutable_value() = *commit.value;
  message.set_signature_header(commit.signature_header);
  network_.send_to_slots(shard, slot_mask, MessageType::kCommit, message);
}

void Learner::schedule_resend(Shard& shard, const std::string& call_name, Register& entry) {
  entry.remaining_resend_count = kResendCount;
  if (std::exchange(entry.is_resend_scheduled, true)) return;
  resend_timers_.schedule(context_.now + network_.get_retransmission_timeout(shard),
                          {&shard, call_name});
}

}  // namespace listcast::directory
