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

}  // namespace

void RevocationArchive::submit_operation(Shard& shard, const std::string& call_name,
                                         Operation operation, ResultCallback handle_result) {
  if (operation.kind == Kind::kKick) {
    return submit_kick(shard, call_name, operation, std::move(handle_result),
                       context_.now + kKickRetryPeriod);
  }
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
        operation.revocations.assign(revocations.begin(), revocations.end());
        defer_operation(shard, call_name, std::move(operation), std::move(callback));
      });
}

void RevocationArchive::check_token(Shard& shard, const std::string& call_name,
                                    const std::string& identity, const proto::TokenTimes& token,
                                    ResultCallback handle_result) {
  if (must_await_witnesses(shard, token))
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
  const std::vector<proto::Revocation> revocations = select_archived_revocations(value);
  if (revocations.empty() || !active_calls_.insert(call_name).second) return;
  struct Progress {
    size_t pending_count = 0;
    Operation erasure{.kind = Kind::kEraseRevocations};
  };
  const auto progress = std::make_shared<Progress>(Progress{revocations.size()});
  for (const proto::Revocation& revocation : revocations) {
    defer_operation(shard, make_archive_name(call_name, revocation.identity_hash()),
                    {.kind = Kind::kStoreRevocations, .revocations = {revocation}},
                    [this, &shard, call_name, revocation, progress](const OperationResult& result) {
                      if (result.status == Status::kSaved)
                        progress->erasure.revocations.push_back(revocation);
                      if (--progress->pending_count > 0) return;
                      defer_operation(
                          shard, call_name, std::move(progress->erasure),
                          [this, call_name](const auto&) { active_calls_.erase(call_name); });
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
