#include "directory/replica.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "directory/acceptor.h"
#include "directory/anti_entropy.h"
#include "directory/call_queries.h"
#include "directory/change_notifier.h"
#include "directory/client_service.h"
#include "directory/empty_call_expiry.h"
#include "directory/event_outbox.h"
#include "directory/placement_step.h"
#include "directory/purger.h"
#include "directory/recovery.h"
#include "directory/revocation.h"

namespace listcast::directory {
namespace {

ReplicaOptions check_keys(ReplicaOptions options) {
  const cluster::ClusterKeys& keys = options.keys;
  if (keys.token.empty() || keys.ticket.empty() || keys.directory_link.empty() ||
      keys.directory.empty()) {
    throw std::runtime_error(
        "a directory node needs token, ticket, directory_link and directory keys");
  }
  return options;
}

}  // namespace

class Replica::Implementation final : PeerNetwork::Listener, Learner::Listener {
 public:
  Implementation(TimePoint now, ReplicaOptions options, const StoredState& state,
                 const ReplicaEnvironment& environment)
      : context_(now, check_keys(std::move(options)), parse_stored_node(state).removal_base_hash(),
                 environment.random),
        store_(context_, state, environment.storage),
        network_(context_, store_, *this, environment.peer_sink),
        presence_(context_),
        acceptor_(context_, store_, network_, presence_),
        rotation_(context_, store_, network_),
        recovery_(context_, store_, network_, rotation_,
                  [this](Shard& shard) { handle_content(shard); }),
        anti_entropy_(context_, store_, network_),
        learner_(context_, store_, network_, *this),
        proposer_(context_, store_, network_, learner_),
        archive_(context_, proposer_),
        purger_(context_, store_, network_, acceptor_, proposer_, archive_),
        outbox_(context_, network_, proposer_),
        empty_calls_(context_, proposer_),
        expiry_(context_, network_, proposer_, presence_, environment.client_sink,
                environment.relay_sink),
        receipts_(context_,
                  [this](Shard& shard) {
                    recovery_.report_old_disks(shard, context_.placement.shard_names[shard.index]);
                  }),
        announcements_(context_, network_, environment.client_sink),
        watches_(context_, store_, network_, proposer_, presence_, expiry_, receipts_,
                 announcements_),
        notifier_(context_, store_, network_, proposer_, watches_, environment.client_sink,
                  environment.relay_sink),
        clients_(context_, network_, archive_, watches_, expiry_, notifier_, receipts_,
                 environment.client_sink) {}

  Implementation& advance_time(TimePoint now) {
    const Duration gap = now - context_.now;
    context_.now = std::max(context_.now, now);
    if (gap > kPauseThreshold) {
      clients_.handle_pause();
      network_.handle_pause();
    }
    return *this;
  }

  void handle_timeout() {
    store_.handle_timeout();
    purger_.handle_timeout();
    recovery_.handle_timeout();
    rotation_.handle_timeout();
    anti_entropy_.handle_timeout();
    learner_.handle_timeout();
    watches_.handle_timeout();
    announcements_.handle_timeout();
    expiry_.handle_timeout();
    empty_calls_.handle_timeout();
    notifier_.handle_timeout();
    outbox_.handle_timeout();
    archive_.handle_timeout();
    do {
      network_.deliver_local_messages();
      proposer_.handle_timeout();
    } while (network_.has_local_messages());
    store_.start_batch();
    network_.handle_timeout();
    clients_.handle_timeout();
  }

  TimePoint get_next_deadline() const {
    if (network_.has_local_messages() || store_.has_startable_batch()) return context_.now;
    return std::min({purger_.get_next_deadline(), recovery_.get_next_deadline(),
                     anti_entropy_.get_next_deadline(), learner_.get_next_deadline(),
                     watches_.get_next_deadline(), announcements_.get_next_deadline(),
                     proposer_.get_next_deadline(), network_.get_next_deadline(),
                     expiry_.get_next_deadline(), notifier_.get_next_deadline(),
                     outbox_.get_next_deadline(), archive_.get_next_deadline(),
                     clients_.get_next_deadline(), rotation_.get_next_deadline(),
                     empty_calls_.get_next_deadline()});
  }

  bool needs_restart(const ReplicaOptions& options) {
    const Placement placement = Placement::compute(options, store_.get_removal_base_hash());
    check_placement_step(context_, network_, placement,
                         store_.get_directory_id().get_id().has_value());
    return placement.hash != context_.placement.hash ||
           placement.node_names != context_.placement.node_names ||
           placement.own_node != context_.placement.own_node;
  }

  void reload_config(ReplicaOptions options) {
    options = check_keys(std::move(options));
    if (needs_restart(options))
      throw std::runtime_error("the new cluster file places the directory's shards differently");
    if (!std::ranges::equal(options.keys.ticket, context_.options.keys.ticket, {},
                            &cluster::SecretKey::id, &cluster::SecretKey::id)) {
      watches_.announce_ticket_keys();
    }
    inherit_token_keys(context_.options, options);
    context_.options = std::move(options);
    network_.connect_peers();
    learner_.reload_key();
  }

  void submit_admin_request(AdminRequest request,
                            std::function<void(const AdminResult&)> handle_result) {
    if (!auth::is_valid_name(request.call_name)) {
      return handle_result({AdminResult::Status::kNotFound});
    }
    Shard* shard = context_.find_call_shard(request.call_name);
    if (shard == nullptr) return handle_result({AdminResult::Status::kWrongNode});
    using enum Operation::Kind;
    if (request.action == AdminRequest::Action::kCheckToken) {
      return archive_.check_token(*shard, request.call_name, request.identity, request.token,
                                  [callback = std::move(handle_result)](const auto& result) {
                                    callback(make_admin_result(kCompare, result));
                                  });
    }
    const Operation::Kind kind =
        std::array{kRead, kKick, kEnd, kUpdateMember, kUpdateCall, kCreateCall}.at(
            to_integer(request.action));
    archive_.submit_operation(*shard, request.call_name,
                              {.kind = kind,
                               .member = {.identity = std::move(request.identity)},
                               .update = std::make_shared<RoomUpdate>(std::move(request.update))},
                              [kind, callback = std::move(handle_result)](const auto& result) {
                                callback(make_admin_result(kind, result));
                              });
  }

  void initialize_disk(std::function<void(bool)> handle_result, bool revokes_tokens) {
    if (!store_.get_disk_status().is_blank) return handle_result(false);
    if (revokes_tokens) store_.revoke_earlier_tokens();
    store_.initialize_disk([this, callback = std::move(handle_result)] {
      network_.announce_status();
      callback(true);
    });
  }

  void install_shard(const ShardInstallation& installation,
                     std::function<void(InstallResult)> handle_result) {
    Shard* shard = context_.find_shard(installation.index);
    if (shard == nullptr) return handle_result(InstallResult::kWrongNode);
    if (store_.get_directory_id().get_id().value_or(installation.directory_id) !=
        installation.directory_id) {
      return handle_result(InstallResult::kOtherDirectory);
    }
    if (network_.count_voting_peers(*shard) + shard->is_recovered >= shard->get_quorum_size())
      return handle_result(InstallResult::kHasMajority);
    store_.install_shard(*shard, installation);
    recovery_.start_copies();
    store_.run_when_durable(std::bind_front(std::move(handle_result), InstallResult::kInstalled));
  }

  ReplicaStatus get_status() const {
    ReplicaStatus status{
        .shard_count = context_.shards.size(),
        .is_safe_to_restart = true,
        .is_removed = context_.placement.removed_node == context_.placement.own_node &&
                      store_.is_placement_durable(),
        .has_outdated_keys = network_.has_outdated_keys(),
        .is_admin_token_refused = network_.get_admin_token_balance() < 0,
        .is_admin_token_disputed = network_.get_admin_token_balance() <= 0,
        .is_isolated = network_.is_isolated(),
        .write_delay = store_.get_write_delay(),
        .is_disk_stalled = store_.is_disk_stalled(),
        .call_count = context_.live_call_count,
        .undelivered_record_count = outbox_.get_register_count(),
        .client_session_count = clients_.get_session_count(),
        .queued_request_count = proposer_.get_operation_count(),
        .wall_time = context_.get_wall_time(),
        .has_webhook = context_.options.has_webhook,
        .disk = store_.get_disk_status(),
        .stopped_shards = recovery_.list_stopped_shards(),
        .peers = list_peers(),
        .counters = context_.counters};
    status.counters.unsupported_version_count =
        clients_.get_statistics().unsupported_version_count +
        network_.get_statistics().unsupported_version_count;
    for (const Shard& shard : context_.shards) {
      status.recovered_shard_count += shard.is_recovered;
      status.available_shard_count += network_.is_available(shard);
      if (network_.is_available(shard)) status.available_shard_indexes.push_back(shard.index);
      status.is_safe_to_restart &= network_.is_available_without_self(shard);
      status.record_count += shard.registers.size();
    }
    for (const Shard& shard : context_.other_shards)
      status.leaving_shard_count += shard.registers.empty() ? 0 : 1;
    return status;
  }

 private:
  friend class Replica;

  std::vector<PeerStatus> list_peers() const {
    const Placement& placement = context_.placement;
    std::vector<size_t> unavailable_shard_counts(placement.node_names.size());
    std::vector<bool> is_required(placement.node_names.size());
    for (const Shard& shard : context_.shards) {
      if (network_.is_available(shard)) continue;
      for (const NodeIndex node : shard.nodes) ++unavailable_shard_counts[node];
      for (const NodeIndex node : recovery_.list_required_nodes(shard)) {
        ++unavailable_shard_counts[node];
        is_required[node] = true;
      }
    }
    std::vector<PeerStatus> statuses;
    for (NodeIndex node = 0; node < placement.node_names.size(); ++node) {
      if (!network_.shares_shard(node) && !is_required[node]) continue;
      PeerStatus& status = statuses.emplace_back(network_.get_peer_status(node));
      status.is_required = is_required[node];
      // A peer that only recovers needs no operator, unless another one blocks that recovery.
      if (!status.is_reachable || status.is_disk_stalled)
        status.blocked_shard_count = unavailable_shard_counts[node];
    }
    return statuses;
  }

  // Calls `handler(shard, message)` for a copy, one of whose ends may have left the shard.
  template <typename Message, typename Handler>
  void dispatch_copy_message(ByteView bytes, Handler handler) {
    Message message;
    if (message.ParseFromArray(bytes.data(), bytes.size()) &&
        message.shard() < context_.shard_table.size())
      return handler(*context_.shard_table[message.shard()], message);
    ++context_.counters.malformed_message_count;
  }

  // Calls `handler(shard, sender_slot, message)` if both nodes hold the message's shard.
  template <typename Message, typename Handler>
  void dispatch_message(NodeIndex sender, ByteView bytes, Handler handler) {
    Message message;
    if (message.ParseFromArray(bytes.data(), bytes.size())) {
      if (Shard* shard = context_.find_shard(message.shard())) {
        const size_t slot = std::ranges::find(shard->nodes, sender) - shard->nodes.begin();
        if (slot < shard->nodes.size()) return handler(*shard, slot, message);
      }
    }
    ++context_.counters.malformed_message_count;
  }

  void handle_message(NodeIndex sender, MessageType type, ByteView bytes) override {
    switch (type) {
      case MessageType::kVoteRequest:
        return dispatch_message<proto::VoteRequest>(
            sender, bytes, [&](Shard& shard, size_t, auto& request) {
              if (request.phase() == proto::SWEEP)
                return purger_.handle_sweep_request(sender, shard, request);
              acceptor_.handle_vote_request(sender, shard, request);
              if (request.phase() == proto::ACCEPT) handle_value(shard, request.call_name());
            });
      case MessageType::kVote:
        return dispatch_message<proto::Vote>(
            sender, bytes, [&](Shard& shard, size_t slot, auto& vote) {
              if (vote.phase() == proto::SWEEP) return purger_.handle_sweep_vote(slot, shard, vote);
              proposer_.handle_vote(slot, vote);
            });
      case MessageType::kCommit:
        return dispatch_message<proto::Commit>(sender, bytes,
                                               [&](Shard& shard, size_t slot, auto& commit) {
                                                 learner_.handle_commit(slot, shard, commit);
                                               });
      case MessageType::kCommitReceipt:
        return dispatch_message<proto::CommitReceipt>(
            sender, bytes, [&](Shard& shard, size_t slot, auto& receipt) {
              learner_.handle_receipt(slot, shard, receipt);
            });
      case MessageType::kPurgeFloor:
        return dispatch_message<proto::PurgeFloor>(
            sender, bytes, [&](Shard& shard, size_t, auto& message) {
              store_.raise_purge_floor(shard, message.purge_floor());
            });
      case MessageType::kCopyRequest:
        return dispatch_copy_message<proto::CopyRequest>(bytes, [&](Shard& shard, auto& request) {
          recovery_.handle_copy_request(sender, shard, request);
        });
      case MessageType::kCopyChunk:
        return dispatch_copy_message<proto::CopyChunk>(bytes, [&](Shard& shard, auto& chunk) {
          if (!shard.is_local()) return;
          recovery_.handle_copy_chunk(sender, shard, chunk);
          if (!shard.is_recovered) return;
          anti_entropy_.handle_copy_chunk(shard, chunk);
          for (const auto& entry : chunk.entries()) handle_value(shard, entry.call_name());
        });
      case MessageType::kTimelineChange:
        return dispatch_copy_message<proto::TimelineChange>(bytes, [&](Shard& shard, auto& change) {
          rotation_.handle_change(sender, shard, change);
        });
      case MessageType::kTimelineReceipt:
        return dispatch_copy_message<proto::TimelineChange>(bytes, [&](Shard&, auto& change) {
          rotation_.handle_receipt(sender, change);
          recovery_.schedule_check();
        });
      case MessageType::kDelivery:
        return dispatch_message<proto::Delivery>(sender, bytes,
                                                 [&](Shard&, size_t, auto& delivery) {
                                                   watches_.handle_delivery(delivery);
                                                   notifier_.handle_delivery(delivery);
                                                 });
      case MessageType::kDeliveryQuery:
        return dispatch_message<proto::Delivery>(sender, bytes, [&](Shard&, size_t, auto& query) {
          notifier_.handle_delivery_query(sender, query);
        });
      case MessageType::kDeliveryAnswer:
        return dispatch_message<proto::Delivery>(
            sender, bytes,
            [&](Shard&, size_t, auto& delivery) { notifier_.handle_delivery(delivery); });
      case MessageType::kWatchAnnouncement:
        return dispatch_message<proto::WatchAnnouncement>(
            sender, bytes, [&](Shard& shard, size_t, auto& announcement) {
              announcements_.handle_announcement(shard, announcement);
            });
      case MessageType::kPresenceQuery:
        return dispatch_message<proto::PresenceReport>(
            sender, bytes, [&](Shard& shard, size_t slot, auto& query) {
              expiry_.handle_presence_query(shard, slot, query);
            });
      case MessageType::kPresenceAnswer:
        return dispatch_message<proto::PresenceReport>(
            sender, bytes, [&](Shard& shard, size_t, auto& answer) {
              expiry_.handle_presence_answer(shard, answer);
            });
      default:
        ++context_.counters.malformed_message_count;
    }
  }

  void handle_value(Shard& shard, const std::string& call_name) {
    watches_.handle_accept(call_name);
    notifier_.handle_value(shard, call_name);
    empty_calls_.handle_value(shard, call_name);
    outbox_.handle_change(call_name);
  }

  void handle_content(Shard& shard) {
    for (const auto& [call_name, entry] : shard.registers) handle_value(shard, call_name);
  }

  void handle_boot_change(NodeIndex node) override { recovery_.handle_boot_change(node); }
  void handle_rollback() override { recovery_.start_copies(); }

  std::vector<uint64_t> list_watchers(const std::string& call_name) const override {
    return watches_.list_watchers(call_name);
  }

  void handle_new_commit(Shard& shard, const std::string& call_name,
                         std::span<const uint64_t> served_incarnations) override {
    notifier_.handle_new_commit(shard, call_name, served_incarnations);
    empty_calls_.handle_value(shard, call_name);
    watches_.handle_new_commit(shard, call_name, served_incarnations);
  }

  void handle_commit_change(const std::string& call_name) override {
    proposer_.handle_commit_change(call_name);
    outbox_.handle_change(call_name);
  }

  void handle_purged_call(const std::string& call_name, uint64_t purge_floor) override {
    watches_.handle_purged_call(call_name, purge_floor);
  }

  NodeContext context_;
  RegisterStore store_;
  PeerNetwork network_;
  Presence presence_;
  Acceptor acceptor_;
  TimelineRotation rotation_;
  Recovery recovery_;
  AntiEntropy anti_entropy_;
  Learner learner_;
  Proposer proposer_;
  RevocationArchive archive_;
  Purger purger_;
  EventOutbox outbox_;
  EmptyCallExpiry empty_calls_;
  MemberExpiry expiry_;
  CommitReceipts receipts_;
  WatchAnnouncements announcements_;
  WatchService watches_;
  ChangeNotifier notifier_;
  ClientService clients_;
};

void inherit_token_keys(const ReplicaOptions& previous, ReplicaOptions& next) {
  next.earlier_token_keys = list_loaded_token_keys(previous);
}

Replica::Replica(TimePoint now, WallTime wall_time, ReplicaOptions options,
                 const StoredState& state, const ReplicaEnvironment& environment)
    : implementation_(
          std::make_unique<Implementation>(now, std::move(options), state, environment)) {
  set_wall_time(now, wall_time);
}

Replica::~Replica() = default;

void Replica::handle_client_datagram(TimePoint now, const SocketAddress& source,
                                     MutableBytes datagram, Duration queue_delay) {
  if (implementation_->advance_time(now).network_.has_outdated_keys()) return;
  implementation_->clients_.handle_datagram(source, datagram, queue_delay);
}

void Replica::handle_peer_datagram(TimePoint now, const SocketAddress& source,
                                   MutableBytes datagram) {
  implementation_->advance_time(now).network_.handle_datagram(source, datagram);
}

void Replica::handle_relay_datagram(TimePoint now, ByteView datagram) {
  implementation_->advance_time(now).expiry_.handle_relay_datagram(datagram);
}

void Replica::handle_client_overflow(TimePoint now) {
  implementation_->advance_time(now).context_.client_loss_time = now;
}

void Replica::handle_write_completion(TimePoint now, uint64_t sequence) {
  implementation_->advance_time(now).store_.handle_write_completion(sequence);
}

void Replica::handle_timeout(TimePoint now) {
  implementation_->advance_time(now).handle_timeout();
}

TimePoint Replica::get_next_deadline() const {
  return implementation_->get_next_deadline();
}

void Replica::set_wall_time(TimePoint now, WallTime wall_time) {
  implementation_->context_.clock.set_own_time(now, wall_time);
}

bool Replica::needs_restart(const ReplicaOptions& options) const {
  return implementation_->needs_restart(options);
}

bool Replica::is_restart_requested() const {
  return implementation_->store_.is_removal_durable();
}

void Replica::reload_config(TimePoint now, ReplicaOptions options) {
  implementation_->advance_time(now).reload_config(std::move(options));
}

void Replica::submit_admin_request(TimePoint now, AdminRequest request,
                                   std::function<void(const AdminResult&)> handle_result) {
  implementation_->advance_time(now).submit_admin_request(std::move(request),
                                                          std::move(handle_result));
}

std::vector<CallSummary> Replica::list_calls(const std::string& after_name, size_t limit) const {
  return select_calls(implementation_->context_, after_name, limit, /*omits_ended_calls=*/false);
}

std::vector<CallSummary> Replica::list_live_calls(const std::string& after_name,
                                                  size_t limit) const {
  return select_calls(implementation_->context_, after_name, limit, /*omits_ended_calls=*/true);
}

std::optional<std::string> Replica::find_committed_roster(const std::string& call_name,
                                                          membership::RosterVersion version) const {
  Shard* shard = implementation_->context_.find_call_shard(call_name);
  const Register* entry = shard != nullptr ? shard->find_register(call_name) : nullptr;
  if (entry == nullptr || !entry->commit || entry->get_committed_version() != version)
    return std::nullopt;
  return entry->commit->value->roster();
}

std::map<MemberId, MemberTracks> Replica::poll_tracks(TimePoint now, const std::string& call_name,
                                                      CallId call_id) {
  const auto* value =
      find_instance(implementation_->advance_time(now).context_, call_name, call_id);
  if (value == nullptr) return {};
  return implementation_->watches_.poll_tracks(call_name, *value);
}

std::set<MemberId> Replica::push_message(TimePoint now, const std::string& call_name,
                                         CallId call_id,
                                         const membership::proto::BackendMessage& message,
                                         const std::set<MemberId>& recipients) {
  const auto* value =
      find_instance(implementation_->advance_time(now).context_, call_name, call_id);
  if (value == nullptr) return {};
  return implementation_->watches_.push_message(call_name, *value, message, recipients);
}

RecoveredShards Replica::list_recovered_shards() const {
  const NodeContext& context = implementation_->context_;
  RecoveredShards shards{context.placement.hash, context.placement.shard_nodes.front().size()};
  for (const Shard& shard : context.shards) {
    if (shard.is_recovered) shards.indexes.push_back(shard.index);
  }
  return shards;
}

void Replica::initialize_disk(TimePoint now, std::function<void(bool)> handle_result,
                              bool revokes_tokens) {
  implementation_->advance_time(now).initialize_disk(std::move(handle_result), revokes_tokens);
}

void Replica::read_register(TimePoint now, const std::string& name,
                            std::function<void(CommitPointer)> handle_result) {
  Shard* shard = implementation_->advance_time(now).context_.find_call_shard(name);
  if (shard == nullptr) return handle_result(nullptr);
  implementation_->proposer_.submit_operation(
      *shard, name, {.kind = Operation::Kind::kRead},
      [callback = std::move(handle_result)](const auto& result) { callback(result.commit); });
}

void Replica::replace_blob(TimePoint now, const std::string& name, std::string expected,
                           std::string blob, std::function<void(CommitPointer)> handle_result) {
  Shard* shard = implementation_->advance_time(now).context_.find_call_shard(name);
  if (shard == nullptr) return handle_result(nullptr);
  implementation_->proposer_.submit_operation(
      *shard, name,
      {.kind = Operation::Kind::kReplaceBlob,
       .expected_blob = std::move(expected),
       .blob = std::move(blob)},
      [callback = std::move(handle_result)](const auto& result) { callback(result.commit); });
}

bool Replica::is_register_available(const std::string& name) const {
  const Shard* shard = implementation_->context_.find_call_shard(name);
  return shard != nullptr && shard->is_recovered && implementation_->network_.is_available(*shard);
}

std::string Replica::peek_blob(const std::string& name) const {
  Shard* shard = implementation_->context_.find_call_shard(name);
  const Register* entry = shard != nullptr ? shard->find_register(name) : nullptr;
  return entry != nullptr && entry->value ? entry->value->blob() : "";
}

ShardSnapshot Replica::export_shard(uint32_t index, const std::string& after_name,
                                    size_t limit) const {
  const std::vector<Shard*>& shards = implementation_->context_.shard_table;
  return index < shards.size() ? take_snapshot(*shards[index], after_name, limit) : ShardSnapshot{};
}

void Replica::install_shard(TimePoint now, const ShardInstallation& installation,
                            std::function<void(InstallResult)> handle_result) {
  implementation_->advance_time(now).install_shard(installation, std::move(handle_result));
}

EventBatch Replica::take_events(TimePoint now, size_t target_count) {
  return implementation_->advance_time(now).outbox_.take_events(target_count);
}

void Replica::finish_events(TimePoint now, const EventBatch& batch, bool is_delivered) {
  implementation_->advance_time(now).outbox_.finish_events(batch, is_delivered);
}

void Replica::defer_events(TimePoint now, const EventBatch& batch) {
  implementation_->advance_time(now).outbox_.defer_events(batch);
}

EventBatch Replica::take_deferred_events(TimePoint now) {
  return implementation_->advance_time(now).outbox_.take_deferred_events();
}

std::vector<CallInstance> Replica::find_instances(const std::vector<CallId>& call_ids) const {
  return select_instances(implementation_->context_, call_ids);
}

ReplicaStatus Replica::get_status() const {
  return implementation_->get_status();
}

}  // namespace listcast::directory
