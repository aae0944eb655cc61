#include "directory/recovery.h"

#include <algorithm>

#include "directory/cold_start.h"
#include "directory/handover.h"
#include "directory/shard_copy.h"
#include "directory/timeline.h"

namespace listcast::directory {
namespace {

constexpr size_t kMaxWindowSize = 64;
// How soon a lost chunk, or a donor that has become reachable or recovered, is noticed.
constexpr Duration kCheckInterval = 50ms;
// How often a stopped shard reads the timelines of its donors again.
constexpr Duration kStopRetryInterval = 250ms;

bool is_replica(const Shard& shard, NodeIndex node) {
  return std::ranges::count(shard.nodes, node) > 0;
}

}  // namespace

Recovery::Recovery(NodeContext& context, RegisterStore& store, PeerNetwork& network,
                   TimelineRotation& rotation, std::function<void(Shard&)> handle_content)
    : context_(context),
      store_(store),
      network_(network),
      rotation_(rotation),
      handle_content_(std::move(handle_content)),
      windows_(context.placement.node_names.size()) {
  start_copies();
}

void Recovery::start_copies() {
  copies_.clear();
  rotation_.handle_boot_change(context_.placement.own_node);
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
  if (!store_.get_directory_id().get_id()) {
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

std::vector<StoppedShard> Recovery::list_stopped_shards() const {
  const bool is_uninitialized = store_.get_directory_id().are_all_disks_blank();
  std::vector<StoppedShard> shards;
  for (const ShardCopy& copy : copies_) {
    const uint32_t index = copy.shard->index;
    if (is_uninitialized) {
      shards.push_back({index, StopReason::kUninitialized, context_.placement.shard_names[index]});
    } else if (copy.stop && copy.is_stop_confirmed) {
      shards.push_back(*copy.stop);
    }
  }
  return shards;
}

void Recovery::report_old_disks(Shard& shard, const std::vector<std::string>& names) {
  if (!store_.add_old_disks(shard, names)) return;
  ++context_.counters.rollback_count;
  start_copies();
  network_.announce_status();
}

void Recovery::observe_old_disks(Shard& shard, const proto::Timeline& timeline) {
  const auto& names = timeline.old_disk_names();
  if (shard.is_local() && !names.empty() && !shard.timeline.ids().empty() &&
      !are_timelines_different(shard.timeline.ids(), timeline.ids())) {
    report_old_disks(shard, {names.begin(), names.end()});
  }
}

void Recovery::handle_copy_request(NodeIndex sender, Shard& shard,
                                   const proto::CopyRequest& request) {
  if (!store_.is_placement_durable()) return;
  observe_old_disks(shard, request.timeline());
  proto::CopyChunk chunk = build_copy_chunk(shard, request, store_.get_counter());
  if (request.lineage_id() == 0)
    return network_.send_message(sender, MessageType::kCopyChunk, chunk);

  const std::string& sender_name = context_.placement.node_names[sender];
  const bool is_added = observe_recovering_disk(shard, sender_name, request.disk_id());
  const bool is_granted =
      grant_handover(shard, sender_name, request.lineage_id()) || request.is_source();
  *chunk.mutable_handover() = shard.handover;
  *chunk.mutable_timeline() = shard.timeline;
  chunk.set_disk_id(store_.get_disk_id());
  if (!is_granted) revoke_sources(*chunk.mutable_handover());
  if (!is_granted && !is_added)
    return network_.send_message(sender, MessageType::kCopyChunk, chunk);
  store_.mark_shard_dirty(shard);
  store_.run_when_durable([this, sender, chunk = std::move(chunk)] {
    network_.send_message(sender, MessageType::kCopyChunk, chunk);
  });
}

void Recovery::handle_copy_chunk(NodeIndex sender, Shard& shard, const proto::CopyChunk& chunk) {
  observe_old_disks(shard, chunk.timeline());
  const auto copy = std::ranges::find(copies_, &shard, &ShardCopy::shard);
  if (copy == copies_.end()) return;
  const auto transfer = std::ranges::find(copy->transfers, sender, &Transfer::donor);
  if (transfer == copy->transfers.end() || transfer->is_complete ||
      transfer->nonce != chunk.nonce() || transfer->after_name != chunk.after_name()) {
    return;
  }
  deadline_ = context_.now;
  const proto::Timeline timeline = read_timeline(sender, chunk);
  if (!transfer->donor_timeline) {
    transfer->donor_timeline = timeline;
    transfer->donor_disk_id = chunk.disk_id();
  } else if (copy->stop &&
             timeline.SerializeAsString() != transfer->donor_timeline->SerializeAsString()) {
    return restart_transfer(*copy, *transfer);
  }

  // Promising the donor's whole counter range covers each of its promises.
  store_.observe_counter(chunk.counter());
  shard.promised_counter = std::max(shard.promised_counter, chunk.counter());
  stage_copy_chunk(transfer->content, chunk, std::bind_front(find_value, std::cref(*copy)));
  if (!chunk.entries().empty()) transfer->after_name = chunk.entries().rbegin()->call_name();
  transfer->timeout = kNever;
  transfer->is_complete = chunk.is_last();
  transfer->is_donor_recovered &= chunk.is_recovered();
  transfer->donor_handover = chunk.handover();
  transfer->is_donor_settled &= chunk.handover().is_settled();
  observe_handover(*copy, chunk.handover());
  windows_[sender].size = std::min(windows_[sender].size + 1, kMaxWindowSize);
}

ValuePointer Recovery::find_value(const ShardCopy& copy, const std::string& call_name,
                                  Ballot ballot) {
  const Register* entry = copy.shard->find_register(call_name);
  if (entry != nullptr && entry->accepted == ballot) return entry->value;
  for (const Transfer& transfer : copy.transfers) {
    const auto staged = transfer.content.values.find(call_name);
    if (staged != transfer.content.values.end() && staged->second.first == ballot)
      return staged->second.second;
  }
  return nullptr;
}

proto::Timeline Recovery::read_timeline(NodeIndex donor, const proto::CopyChunk& chunk) const {
  if (chunk.has_timeline()) return chunk.timeline();
  proto::StoredNode node;
  node.set_name(context_.placement.node_names[donor]);
  node.set_directory_id(store_.get_directory_id().get_id().value_or(0));
  proto::StoredShard shard;
  *shard.mutable_handover() = chunk.handover();
  return derive_timeline(node, shard, is_replica(*context_.shard_table[chunk.shard()], donor));
}

void Recovery::handle_boot_change(NodeIndex node) {
  rotation_.handle_boot_change(node);
  for (ShardCopy& copy : copies_) {
    const auto transfer = std::ranges::find(copy.transfers, node, &Transfer::donor);
    if (transfer == copy.transfers.end()) continue;
    restart_transfer(copy, *transfer);
    transfer->is_suspended = true;
    copy.stop.reset();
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
  deadline_ = context_.now + kCheckInterval;
  // The requests carry the disk id, which the first batch stores.
  if (!store_.get_directory_id().get_id() || !store_.is_placement_durable()) return;
  copies_.remove_if([this](ShardCopy& copy) { return try_finish_copy(copy); });

  std::vector<size_t> in_flight_counts(windows_.size());
  for (ShardCopy& copy : copies_) {
    resume_transfers(copy);
    const bool is_rotating =
        rotation_.has_rotation(*copy.shard) &&
        std::ranges::all_of(copy.transfers, [&](const Transfer& transfer) {
          return !is_required(copy, transfer) || network_.is_reachable(transfer.donor);
        });
    const bool is_retry_due = copy.retry_time <= context_.now;
    if (is_retry_due) copy.retry_time = kNever;
    for (Transfer& transfer : copy.transfers) {
      // The chunk after the last one has the donor's current timeline.
      if (is_retry_due && network_.is_reachable(transfer.donor)) transfer.is_complete = false;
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
          network_.is_voting(transfer.donor, *copy.shard) && !is_rotating) {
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
  if (copies_.empty()) deadline_ = kNever;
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
  request.set_disk_id(store_.get_disk_id());
  if (!shard.timeline.old_disk_names().empty()) *request.mutable_timeline() = shard.timeline;
  request.set_is_source(is_any_source(shard.handover));
  network_.send_message(transfer.donor, MessageType::kCopyRequest, request);
  transfer.timeout = context_.now + network_.get_retransmission_timeout(transfer.donor);
}

bool Recovery::try_finish_copy(ShardCopy& copy) {
  Shard& shard = *copy.shard;
  if (has_recovered_majority(copy) || has_current_copies(copy)) {
    apply_copies(copy, is_any_source(shard.handover), [](const Transfer& transfer) {
      return transfer.is_donor_recovered || is_any_source(transfer.donor_handover);
    });
  } else if (advance_cold_start(copy)) {
    apply_copies(copy, shard.timeline.is_intact(), [&](const Transfer& transfer) {
      return is_required(copy, transfer) && transfer.donor_timeline &&
             transfer.donor_timeline->is_intact();
    });
    // Without a witness, copies of most disks' files from this timeline look like a power loss.
    record_cold_start(shard);
    if (!shard.registers.empty()) store_.raise_restore_counter(shard, store_.get_counter());
  } else {
    return false;
  }
  rotation_.cancel_rotation(shard);
  handle_content_(shard);
  store_.mark_recovered(shard, [this] { network_.announce_status(); });
  return true;
}

// Every commit of the ended timelines has a voter that was read after its restart. A handover could
// have saved one after that.
void Recovery::record_cold_start(Shard& shard) {
  if (!shard.recovering_names.empty()) return;
  uint64_t max_counter = shard.purge_floor;
  for (const auto& [call_name, entry] : shard.registers) {
    if (entry.value) max_counter = std::max(max_counter, entry.value->version());
  }
  add_cold_start(shard.timeline, max_counter);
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

bool Recovery::is_required(const ShardCopy& copy, const Transfer& transfer) {
  return !copy.is_settled || is_replica(*copy.shard, transfer.donor);
}

bool Recovery::advance_cold_start(ShardCopy& copy) {
  const Shard& shard = *copy.shard;
  std::vector<NodeIndex> nodes = {context_.placement.own_node};
  bool can_rotate = true;
  for (const Transfer& transfer : copy.transfers) {
    if (!is_required(copy, transfer)) continue;
    if (!transfer.is_complete) {
      rotation_.cancel_rotation(shard);
      return false;
    }
    nodes.push_back(transfer.donor);
    can_rotate &= store_.get_directory_id().has_timelines(transfer.donor);
  }
  if (rotation_.has_rotation(shard)) return rotation_.is_rotation_complete(shard);
  if (copy.retry_time != kNever) return false;
  copy.is_stop_confirmed = copy.stop.has_value();
  copy.stop = check_disks(copy);
  if (copy.stop) {
    copy.retry_time = context_.now + kStopRetryInterval;
    return false;
  }
  // Beside a replica of release 0.5.0 the timeline is derived, so it is rotated after the upgrade.
  if (can_rotate) rotation_.start_rotation(shard, nodes);
  return !can_rotate;
}

std::optional<StoppedShard> Recovery::check_disks(const ShardCopy& copy) const {
  const Shard& shard = *copy.shard;
  const std::vector<std::string>& replica_names = context_.placement.shard_names[shard.index];
  std::map<std::string, DiskReport> disks = {
      {context_.options.node_name, {shard.timeline, shard.handover, store_.get_disk_id()}}};
  for (const Transfer& transfer : copy.transfers) {
    if (!transfer.is_complete || !transfer.donor_timeline) continue;
    DiskReport& disk = disks[context_.placement.node_names[transfer.donor]] = {
        *transfer.donor_timeline, transfer.donor_handover, transfer.donor_disk_id};
    // Its content is not used, and it only vouches for added nodes.
    if (!is_required(copy, transfer)) disk.timeline.clear_ids();
  }
  // Another replica has found the same boots on one timeline, and its rotation overtakes the reads.
  const uint64_t next_id = rotation_.compute_next_id(shard);
  if (std::ranges::count(shard.timeline.ids(), next_id) > 0) {
    for (const std::string& name : replica_names) {
      if (!disks[name].timeline.ids().empty()) add_timeline_id(disks[name].timeline, next_id);
    }
  }
  return check_cold_start(shard, replica_names, disks, copy.is_settled);
}

void Recovery::apply_copies(const ShardCopy& copy, bool keeps_own_content,
                            const std::function<bool(const Transfer&)>& is_used) {
  Shard& shard = *copy.shard;
  ShardContent content = keeps_own_content ? take_snapshot(shard).content : ShardContent{};
  proto::Timeline timeline;
  if (keeps_own_content || shard.rotation_phase != RotationPhase::kNone) timeline = shard.timeline;
  if (!keeps_own_content) clear_history(timeline);
  for (const Transfer& transfer : copy.transfers) {
    if (!transfer.is_complete || !is_used(transfer)) continue;
    merge_content(content, transfer.content);
    if (!transfer.donor_timeline) continue;
    // The donor may have been read before the rotation.
    if (shard.rotation_phase == RotationPhase::kIdsErased) {
      merge_ended_timeline(timeline, *transfer.donor_timeline);
    } else {
      merge_timeline(timeline, *transfer.donor_timeline);
    }
  }
  store_.replace_content(shard, content, std::move(timeline));
}

}  // namespace listcast::directory
