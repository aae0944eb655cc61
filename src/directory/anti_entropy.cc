#include "directory/anti_entropy.h"

#include "directory/shard_copy.h"

namespace listcast::directory {
namespace {

// A node with 20,000 calls sends 80 kB of fingerprints per second.
constexpr Duration kComparisonInterval = 2s;
constexpr int kMaxFingerprintCount = 1024;

}  // namespace

AntiEntropy::AntiEntropy(NodeContext& context, RegisterStore& store, PeerNetwork& network)
    : context_(context),
      store_(store),
      network_(network),
      comparisons_(context.shard_table.size()) {
  for (Shard& shard : context.shards) {
    timers_.schedule(context.now + context.random.draw_duration(0s, kComparisonInterval), &shard);
  }
}

void AntiEntropy::handle_copy_chunk(Shard& shard, const proto::CopyChunk& chunk) {
  Comparison& comparison = comparisons_[shard.index];
  if (comparison.is_complete || chunk.nonce() != comparison.nonce) return;
  adopt_copy_chunk(store_, shard, chunk);
  comparison.after_name = chunk.is_last() || chunk.entries().empty()
                              ? comparison.last_name
                              : chunk.entries().rbegin()->call_name();
  comparison.is_complete = comparison.after_name.empty();
  if (!comparison.is_complete) request_differences(shard, comparison);
}

void AntiEntropy::handle_timeout() {
  while (const std::optional<Shard*> due_shard = timers_.pop_due(context_.now)) {
    Shard& shard = **due_shard;
    timers_.schedule(context_.now + kComparisonInterval, &shard);
    if (!shard.is_recovered || network_.count_voting_peers(shard) == 0) continue;
    Comparison& comparison = comparisons_[shard.index];
    while (comparison.is_complete || !network_.is_voting(shard.nodes[comparison.slot], shard)) {
      comparison = {.slot = (comparison.slot + 1) % shard.nodes.size(), .is_complete = false};
    }
    request_differences(shard, comparison);
  }
}

void AntiEntropy::request_differences(const Shard& shard, Comparison& comparison) {
  comparison.nonce = context_.random();
  comparison.last_name.clear();
  proto::CopyRequest request;
  for (auto iterator = shard.registers.upper_bound(comparison.after_name);
       iterator != shard.registers.end() && comparison.last_name.empty(); ++iterator) {
    const auto& [call_name, entry] = *iterator;
    request.add_known_fingerprints(compute_fingerprint(call_name, entry));
    if (request.known_fingerprints_size() == kMaxFingerprintCount) comparison.last_name = call_name;
  }
  request.set_shard(shard.index);
  request.set_nonce(comparison.nonce);
  request.set_after_name(comparison.after_name);
  request.set_last_name(comparison.last_name);
  if (!shard.timeline.old_disk_names().empty()) *request.mutable_timeline() = shard.timeline;
  network_.send_message(shard.nodes[comparison.slot], MessageType::kCopyRequest, request);
}

}  // namespace listcast::directory
