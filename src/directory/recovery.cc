#include "directory/recovery.h"

#include <algorithm>

#include "directory/shard_copy.h"

namespace listcast::directory {
namespace {

constexpr size_t kMaxWindowSize = 64;
// How soon a lost chunk, or a donor that has become reachable or recovered, is noticed.
constexpr Duration kCheckInterval = 50ms;

}  // namespace

Recovery::Recovery(NodeContext& context, RegisterStore& store, PeerNetwork& network)
    : context_(context),
      store_(store),
      network_(network),
      windows_(context.placement.node_names.size()) {
  start_copies();
}

void Recovery::start_copies() {
  copies_.clear();
  deadline_ = context_.now;
  for (Shard& shard : context_.shards) {
    if (shard.is_recovered) continue;
    ShardCopy& copy = copies_.emplace_back(ShardCopy{&shard});
    for (const NodeIndex node : shard.nodes) {
      if (node != context_.placement.own_node) copy.transfers.push_back({node, context_.random()});
    }
  }
}

void Recovery::handle_copy_request(NodeIndex sender, const Shard& shard,
                                   const proto::CopyRequest& request) {
  if (!store_.is_placement_durable()) return;
  network_.send_message(sender, MessageType::kCopyChunk,
                        build_copy_chunk(shard, request, store_.get_counter()));
}

void Recovery::handle_copy_chunk(NodeIndex sender, Shard& shard, const proto::CopyChunk& chunk) {
  const auto copy = std::ranges::find(copies_, &shard, &ShardCopy::shard);
  if (copy == copies_.end()) return;
  const auto transfer = std::ranges::find(copy->transfers, sender, &Transfer::donor);
  if (transfer == copy->transfers.end() || transfer->is_complete ||
      transfer->nonce != chunk.nonce() || transfer->after_name != chunk.after_name()) {
    return;
  }

  // Promising the donor's whole counter range covers each of its promises.
  store_.observe_counter(chunk.counter());
  shard.promised_counter = std::max(shard.promised_counter, chunk.counter());
  adopt_copy_chunk(store_, shard, chunk);
  if (!chunk.entries().empty()) transfer->after_name = chunk.entries().rbegin()->call_name();
  transfer->timeout = kNever;
  transfer->is_complete = chunk.is_last();
  transfer->is_donor_recovered &= chunk.is_recovered();
  windows_[sender].size = std::min(windows_[sender].size + 1, kMaxWindowSize);
  deadline_ = context_.now;
}

void Recovery::handle_boot_change(NodeIndex node) {
  for (ShardCopy& copy : copies_) {
    if (std::ranges::count(copy.transfers, node, &Transfer::donor) == 0) continue;
    for (Transfer& transfer : copy.transfers) restart_transfer(transfer);
    deadline_ = context_.now;
  }
}

void Recovery::handle_timeout() {
  if (deadline_ > context_.now) return;
  copies_.remove_if([&](const ShardCopy& copy) {
    if (!is_finished(copy)) return false;
    store_.mark_recovered(*copy.shard, [this] { network_.announce_status(); });
    return true;
  });

  std::vector<size_t> in_flight_counts(windows_.size());
  for (ShardCopy& copy : copies_) {
    for (Transfer& transfer : copy.transfers) {
      Window& window = windows_[transfer.donor];
      if (transfer.timeout <= context_.now) {
        transfer.timeout = kNever;
        if (context_.now >= window.decrease_time) {
          window.size = (window.size + 1) / 2;
          window.decrease_time = context_.now + network_.get_retransmission_timeout(transfer.donor);
        }
      }
      // A donor that has recovered since it was copied counts for more, should another one fail.
      if (transfer.is_complete && !transfer.is_donor_recovered &&
          network_.is_voting(transfer.donor, *copy.shard)) {
        restart_transfer(transfer);
      }
      if (transfer.timeout != kNever) ++in_flight_counts[transfer.donor];
    }
  }
  for (ShardCopy& copy : copies_) {
    for (Transfer& transfer : copy.transfers) {
      if (!transfer.is_complete && transfer.timeout == kNever &&
          in_flight_counts[transfer.donor] < windows_[transfer.donor].size &&
          network_.is_reachable(transfer.donor)) {
        ++in_flight_counts[transfer.donor];
        request_chunk(*copy.shard, transfer);
      }
    }
  }
  deadline_ = copies_.empty() ? kNever : context_.now + kCheckInterval;
}

void Recovery::restart_transfer(Transfer& transfer) {
  transfer = {transfer.donor, context_.random()};
}

void Recovery::request_chunk(const Shard& shard, Transfer& transfer) {
  proto::CopyRequest request;
  request.set_shard(shard.index);
  request.set_nonce(transfer.nonce);
  request.set_after_name(transfer.after_name);
  network_.send_message(transfer.donor, MessageType::kCopyRequest, request);
  transfer.timeout = context_.now + network_.get_retransmission_timeout(transfer.donor);
}

bool Recovery::is_finished(const ShardCopy& copy) {
  const size_t recovered_count = std::ranges::count_if(
      copy.transfers,
      [](const Transfer& transfer) { return transfer.is_complete && transfer.is_donor_recovered; });
  return recovered_count >= copy.shard->get_quorum_size() ||
         std::ranges::all_of(copy.transfers, &Transfer::is_complete);
}

}  // namespace listcast::directory
