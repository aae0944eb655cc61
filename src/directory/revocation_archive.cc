#include "directory/revocation_archive.h"

#include "directory/call_events.h"
#include "directory/commit_receipts.h"
#include "directory/revocation.h"

namespace listcast::directory {
namespace {

using Kind = Operation::Kind;
using Status = OperationResult::Status;

// With the proposer's own timeout, a kick has its result within 5 s.
constexpr Duration kKickRetryPeriod = 500ms;
// Per call of update_ledger.
constexpr size_t kMaxLedgerUpdateCount = 1024;

void apply_ledger(const proto::CallValue& ledger, const LedgerEntry& entry, Operation& operation) {
  // Without times, it revokes the tokens that have no issue time.
  if (has_ledger_hash(ledger, entry.hash))
    operation.revocations.emplace_back().set_identity_hash(
        hash_identity(operation.member.identity));
}

}  // namespace

void RevocationArchive::submit_operation(Shard& shard, const std::string& call_name,
                                         Operation operation, ResultCallback handle_result) {
  if (operation.kind == Kind::kKick) {
    return submit_kick(shard, call_name, operation, std::move(handle_result),
                       context_.now + kKickRetryPeriod);
  }
  if (std::exchange(operation.needs_ledger, false))
    return submit_with_own_ledger(shard, call_name, operation, std::move(handle_result));
  const Register* entry = operation.presents_token() ? shard.find_register(call_name) : nullptr;
  if (entry != nullptr && entry->value)
    operation.archive_version = find_archive_version(*entry->value, operation.token);
  if (operation.archive_version == 0) {
    return proposer_.submit_operation(shard, call_name, std::move(operation),
                                      std::move(handle_result));
  }
  const std::string archive_name =
      make_archive_name(call_name, hash_identity(operation.member.identity));
  proposer_.submit_operation(
      shard, archive_name, {.kind = Kind::kRead},
      [this, &shard, call_name, operation = std::move(operation),
       callback = std::move(handle_result)](const OperationResult& result) mutable {
        if (result.status != Status::kSaved) return callback({Status::kRefused, result.reason});
        const auto& revocations = result.commit->value->revocations();
        operation.revocations.insert(operation.revocations.end(), revocations.begin(),
                                     revocations.end());
        defer_operation(shard, call_name, std::move(operation), std::move(callback));
      });
}

void RevocationArchive::submit_with_own_ledger(Shard& shard, const std::string& call_name,
                                               const Operation& operation,
                                               ResultCallback handle_result) {
  const cluster::ClusterConfig& cluster = *context_.options.cluster;
  const LedgerEntry entry =
      make_ledger_entry(cluster, shard, call_name, hash_identity(operation.member.identity));
  Operation unconfirmed = operation;
  unconfirmed.ledger_digest = compute_ledger_digest(cluster, shard);
  if (const Register* ledger = shard.find_register(entry.register_name); ledger && ledger->value)
    apply_ledger(*ledger->value, entry, unconfirmed);
  submit_operation(
      shard, call_name, std::move(unconfirmed),
      [=, this, &shard, callback = std::move(handle_result)](const OperationResult& result) {
        if (!result.is_ledger_disputed) return callback(result);
        submit_after_ledger_read(shard, call_name, entry, operation, callback);
      });
}

void RevocationArchive::submit_after_ledger_read(Shard& shard, const std::string& call_name,
                                                 const LedgerEntry& entry, Operation operation,
                                                 ResultCallback handle_result) {
  defer_operation(shard, entry.register_name, {.kind = Kind::kRead},
                  [=, this, &shard, operation = std::move(operation),
                   callback = std::move(handle_result)](const OperationResult& result) mutable {
                    if (result.status != Status::kSaved)
                      return callback({Status::kRefused, result.reason});
                    apply_ledger(*result.commit->value, entry, operation);
                    tasks_.schedule(context_.now, [=, this, &shard] {
                      submit_operation(shard, call_name, operation, callback);
                    });
                  });
}

void RevocationArchive::update_ledger(Shard& shard) {
  size_t update_count = 0;
  for (const auto& [name, entry] : shard.registers) {
    if (!entry.value) continue;
    std::vector<proto::Revocation> missing;
    std::ranges::remove_copy(entry.value->revocations(), std::back_inserter(missing), true,
                             &proto::Revocation::is_in_ledger);
    copy_revocations(
        shard, name, missing, Kind::kMarkRevocations,
        [this, &shard, call_name = get_call_name(name)](const proto::Revocation& revocation) {
          LedgerEntry kick = make_ledger_entry(*context_.options.cluster, shard, call_name,
                                               revocation.identity_hash());
          return std::pair(std::move(kick.register_name),
                           Operation{.kind = Kind::kAppendToLedger, .blob = kick.hash});
        });
    update_count += missing.size();
    if (update_count >= kMaxLedgerUpdateCount) break;
  }
}

void RevocationArchive::check_token(Shard& shard, const std::string& call_name,
                                    const std::string& identity, const proto::TokenTimes& token,
                                    ResultCallback handle_result) {
  if (must_await_witnesses(shard, context_.now))
    return handle_result({Status::kRefused, membership::RefusalReason::kNoMajority});
  const auto report = [=, this, &shard, callback = std::move(handle_result)](
                          OperationResult call, const std::vector<proto::Revocation>& archived) {
    if (call.commit && is_token_revoked(*call.commit->value, archived, identity, token,
                                        shard.min_issue_time_ms, context_.get_revocation_clock())) {
      call.status = Status::kRefused;
      call.reason = membership::RefusalReason::kInvalidToken;
    }
    callback(call);
  };
  // A revocation enters the archive before it leaves the call, so this order misses none.
  proposer_.submit_operation(
      shard, call_name, {.kind = Kind::kRead}, [=, this, &shard](const OperationResult& call) {
        if (!call.commit || find_archive_version(*call.commit->value, token) == 0)
          return report(call, {});
        defer_operation(shard, make_archive_name(call_name, hash_identity(identity)),
                        {.kind = Kind::kRead}, [=](const OperationResult& archive) {
                          if (!archive.commit) return report(archive, {});
                          const auto& archived = archive.commit->value->revocations();
                          report(call, {archived.begin(), archived.end()});
                        });
      });
}

void RevocationArchive::handle_timeout() {
  while (const auto run_task = tasks_.pop_due(context_.now)) (*run_task)();
}

void RevocationArchive::submit_kick(Shard& shard, const std::string& call_name,
                                    const Operation& operation, ResultCallback handle_result,
                                    TimePoint retry_deadline) {
  proposer_.submit_operation(
      shard, call_name, operation,
      [=, this, &shard, callback = std::move(handle_result)](const OperationResult& result) {
        if (!result.commit) return callback(result);
        archive_revocations(shard, call_name, *result.commit->value);
        if (result.reason != membership::RefusalReason::kOverloaded ||
            context_.now >= retry_deadline)
          return callback(result);
        tasks_.schedule(context_.now, [=, this, &shard] {
          submit_kick(shard, call_name, operation, callback, retry_deadline);
        });
      });
}

// What fails to move stays in the call, and moves after a later kick.
void RevocationArchive::archive_revocations(Shard& shard, const std::string& call_name,
                                            const proto::CallValue& value) {
  copy_revocations(shard, call_name, select_archived_revocations(value), Kind::kEraseRevocations,
                   [&](const proto::Revocation& revocation) {
                     return std::pair(
                         make_archive_name(call_name, revocation.identity_hash()),
                         Operation{.kind = Kind::kStoreRevocations, .revocations = {revocation}});
                   });
}

void RevocationArchive::copy_revocations(
    Shard& shard, const std::string& source_name, const std::vector<proto::Revocation>& revocations,
    Kind final_kind,
    const std::function<std::pair<std::string, Operation>(const proto::Revocation&)>& make_copy) {
  if (revocations.empty() || !active_calls_.insert(source_name).second) return;
  struct Progress {
    size_t pending_count = 0;
    Operation final_operation;
  };
  const auto progress = std::make_shared<Progress>(Progress{revocations.size(), {final_kind}});
  for (const proto::Revocation& revocation : revocations) {
    auto [register_name, operation] = make_copy(revocation);
    defer_operation(
        shard, std::move(register_name), std::move(operation),
        [this, &shard, source_name, revocation, progress](const OperationResult& result) {
          if (result.status == Status::kSaved)
            progress->final_operation.revocations.push_back(revocation);
          if (--progress->pending_count > 0) return;
          defer_operation(shard, source_name, std::move(progress->final_operation),
                          [this, source_name](const auto&) { active_calls_.erase(source_name); });
        });
  }
}

void RevocationArchive::defer_operation(Shard& shard, std::string register_name,
                                        Operation operation, ResultCallback handle_result) {
  tasks_.schedule(context_.now,
                  [this, &shard, name = std::move(register_name), operation = std::move(operation),
                   callback = std::move(handle_result)] {
                    proposer_.submit_operation(shard, name, operation, callback);
                  });
}

}  // namespace listcast::directory
