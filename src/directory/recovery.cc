#include "directory/recovery.h"

#include <algorithm>

#include "directory/handover.h"
#include "directory/shard_copy.h"

namespace listcast::directory {
namespace {

constexpr size_t kMaxWindowSize = 64;
// How soon a lost chunk, or a donor that has become reachable or recovered, is noticed.
constexpr Duration kCheckInterval = 50ms;

bool is_replica(const Shard& shard, NodeIndex node) {
  return std::ranges::count(shard.nodes, node) > 0;
}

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
    observe_handover(copy, shard.handover);
    for (Transfer& transfer : copy.transfers) transfer.follows_settlement = copy.is_settled;
  }
}

void Recovery::observe_handover(ShardCopy& copy, const proto::Handover& handover) {
  copy.is_settled |= handover.is_settled();
  copy.previous_size = std::max<size_t>(copy.previous_size, handover.previous_names_size());
  for (const std::string& name : handover.leaving_names()) {
    const std::optional<NodeIndex> node = context_.placement.find_node_index(name);
    if (node && node != context_.placement.own_node &&
        std::ranges::count(copy.transfers, *node, &Transfer::donor) == 0) {
      restart_transfer(copy, copy.transfers.emplace_back(Transfer{*node}));
    }
  }
  // An earlier copy may predate the donor's own recovery, after which the leaving replicas erase
  // the shard.
  for (Transfer& transfer : copy.transfers) {
    if (copy.is_settled && !transfer.follows_settlement && !transfer.is_donor_settled &&
        !transfer.is_suspended) {
      restart_transfer(copy, transfer);
    }
  }
}

std::vector<NodeIndex> Recovery::list_required_nodes(const Shard& shard) const {
  std::vector<NodeIndex> nodes;
  if (store_.get_identity().is_blank()) {
    for (NodeIndex node = 0; node < context_.placement.node_names.size(); ++node) {
      if (!is_replica(shard, node) && node != context_.placement.removed_node)
        nodes.push_back(node);
    }
    return nodes;
  }
  const auto copy = std::ranges::find(copies_, &shard, &ShardCopy::shard);
  if (copy == copies_.end() || copy->is_settled) return nodes;
  for (const Transfer& transfer : copy->transfers) {
    if (!is_replica(shard, transfer.donor)) nodes.push_back(transfer.donor);
  }
  return nodes;
}

void Recovery::handle_copy_request(NodeIndex sender, Shard& shard,
                                   const proto::CopyRequest& request) {
  if (!store_.is_placement_durable()) return;
  proto::CopyChunk chunk = build_copy_chunk(shard, request, store_.get_counter());
  if (request.lineage_id() == 0)
    return network_.send_message(sender, MessageType::kCopyChunk, chunk);

  const bool is_granted =
      grant_handover(shard, context_.placement.node_names[sender], request.lineage_id());
  *chunk.mutable_handover() = shard.handover;
  if (!is_granted && !request.is_source()) {
    revoke_sources(*chunk.mutable_handover());
    return network_.send_message(sender, MessageType::kCopyChunk, chunk);
  }
  store_.mark_shard_dirty(shard);
  store_.run_when_durable([this, sender, chunk = std::move(chunk)] {
    network_.send_message(sender, MessageType::kCopyChunk, chunk);
  });
}

void Recovery::handle_copy_chunk(NodeIndex sender, Shard& shard, const proto::CopyChunk& chunk) {
  const auto copy = std::ranges::find(copies_, &shard, &ShardCopy::shard);
  if (copy == copies_.end()) return;
  const auto transfer = std::ranges::find(copy->transfers, sender, &Transfer::donor);
  if (transfer == copy->transfers.end() || transfer->is_complete ||
      transfer->nonce != chunk.nonce() || transfer->after_name != chunk.after_name()) {
    return;
  }
  // Only the donor's next claim shows the origin of what it has copied since its last.
  if ((!chunk.entries().empty() || chunk.purge_floor() != 0) &&
      store_.get_identity().is_peer_blank(sender)) {
    return;
  }

  // Promising the donor's whole counter range covers each of its promises.
  store_.observe_counter(chunk.counter());
  shard.promised_counter = std::max(shard.promised_counter, chunk.counter());
  adopt_copy_chunk(store_, shard, chunk);
  if (chunk.is_recovered()) merge_copy_chunk(copy->recovered_content, shard, chunk);
  if (!chunk.entries().empty()) transfer->after_name = chunk.entries().rbegin()->call_name();
  transfer->timeout = kNever;
  transfer->is_complete = chunk.is_last();
  transfer->is_donor_recovered &= chunk.is_recovered();
  transfer->donor_handover = chunk.handover();
  transfer->is_donor_settled &= chunk.handover().is_settled();
  observe_handover(*copy, chunk.handover());
  if (store_.get_identity().observe_donor(sender)) store_.mark_node_dirty();
  windows_[sender].size = std::min(windows_[sender].size + 1, kMaxWindowSize);
  deadline_ = context_.now;
}

void Recovery::handle_boot_change(NodeIndex node) {
  for (ShardCopy& copy : copies_) {
    const auto transfer = std::ranges::find(copy.transfers, node, &Transfer::donor);
    if (transfer == copy.transfers.end()) continue;
    restart_transfer(copy, *transfer);
    transfer->is_suspended = true;
    resume_transfers(copy);
    deadline_ = context_.now;
  }
}

// A donor in a crash loop would otherwise restart the copies from a healthy majority for ever.
void Recovery::resume_transfers(ShardCopy& copy) {
  if (std::ranges::none_of(copy.transfers, &Transfer::is_suspended)) return;
  const size_t voter_count = std::ranges::count_if(copy.transfers, [&](const Transfer& transfer) {
    return !transfer.is_suspended && network_.is_voting(transfer.donor, *copy.shard);
  });
  if (voter_count >= copy.shard->get_quorum_size()) return;
  for (Transfer& transfer : copy.transfers) restart_transfer(copy, transfer);
}

void Recovery::handle_timeout() {
  if (deadline_ > context_.now) return;
  copies_.remove_if([&](const ShardCopy& copy) {
    if (has_recovered_majority(copy)) {
      // The disk may have higher ballots, of a history that a restore of all nodes has abandoned.
      if (!is_any_source(copy.shard->handover))
        store_.replace_content(*copy.shard, copy.recovered_content);
    } else if (!has_current_copies(copy)) {
      if (!has_all_copies(copy)) return false;
      record_possible_restore(copy);
    }
    store_.mark_recovered(*copy.shard, [this] { network_.announce_status(); });
    return true;
  });

  std::vector<size_t> in_flight_counts(windows_.size());
  for (ShardCopy& copy : copies_) {
    resume_transfers(copy);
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
        restart_transfer(copy, transfer);
      }
      if (transfer.timeout != kNever) ++in_flight_counts[transfer.donor];
    }
  }
  for (ShardCopy& copy : copies_) {
    for (Transfer& transfer : copy.transfers) {
      if (!transfer.is_complete && !transfer.is_suspended && transfer.timeout == kNever &&
          in_flight_counts[transfer.donor] < windows_[transfer.donor].size &&
          network_.is_reachable(transfer.donor)) {
        ++in_flight_counts[transfer.donor];
        request_chunk(*copy.shard, transfer);
      }
    }
  }
  deadline_ = copies_.empty() ? kNever : context_.now + kCheckInterval;
}

void Recovery::restart_transfer(const ShardCopy& copy, Transfer& transfer) {
  transfer = {
      .donor = transfer.donor, .nonce = context_.random(), .follows_settlement = copy.is_settled};
}

void Recovery::request_chunk(const Shard& shard, Transfer& transfer) {
  proto::CopyRequest request;
  request.set_shard(shard.index);
  request.set_nonce(transfer.nonce);
  request.set_after_name(transfer.after_name);
  // A disk of a release before 0.4.0 has the id 0, which marks a catch-up. All other ids are odd.
  request.set_lineage_id(store_.get_positions().get_lineage_id() | 1);
  request.set_is_source(is_any_source(shard.handover));
  network_.send_message(transfer.donor, MessageType::kCopyRequest, request);
  transfer.timeout = context_.now + network_.get_retransmission_timeout(transfer.donor);
}

bool Recovery::has_recovered_majority(const ShardCopy& copy) {
  const size_t recovered_count = std::ranges::count_if(copy.transfers, [](const auto& transfer) {
    return transfer.is_complete && transfer.is_donor_recovered;
  });
  return recovered_count >= copy.shard->get_quorum_size();
}

bool Recovery::has_current_copies(const ShardCopy& copy) const {
  const Shard& shard = *copy.shard;
  std::map<std::string, const proto::Handover*> donors = {
      {context_.options.node_name, &shard.handover}};
  for (const Transfer& transfer : copy.transfers) {
    if (transfer.is_complete)
      donors[context_.placement.node_names[transfer.donor]] = &transfer.donor_handover;
  }
  const size_t source_count =
      std::ranges::count_if(donors, [](const auto& donor) { return donor.second->is_source(); });
  return source_count > copy.previous_size / 2 || covers_reversal(shard, donors);
}

bool Recovery::has_all_copies(const ShardCopy& copy) const {
  // Empty disks are no evidence that the shard is empty, unless a directory has admitted them.
  return !store_.get_identity().is_blank() &&
         std::ranges::all_of(copy.transfers, [&](const Transfer& transfer) {
           return transfer.is_complete ||
                  (copy.is_settled && !is_replica(*copy.shard, transfer.donor));
         });
}

void Recovery::record_possible_restore(const ShardCopy& copy) {
  Shard& shard = *copy.shard;
  // A replica of release 0.4.0 would send its copy of an event without the id's suffix.
  const bool has_old_replica = std::ranges::any_of(shard.nodes, [&](NodeIndex node) {
    return node != context_.placement.own_node && !store_.get_identity().has_claim(node);
  });
  const int64_t time_ms =
      store_.get_identity().is_incomplete() ? 0 : context_.get_wall_time().time_since_epoch() / 1ms;
  store_.observe_restore(
      shard, has_old_replica || shard.registers.empty() ? 0 : store_.get_counter(), time_ms);
  // A step also leaves the disks that have held the shard unsettled.
  if (!copy.is_settled && copy.previous_size == 0 && shard.registers.empty())
    store_.observe_empty_start(shard, time_ms);
}

}  // namespace listcast::directory
