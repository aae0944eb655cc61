#pragma once

#include <absl/container/flat_hash_set.h>

#include "directory/kick_ledger.h"
#include "directory/proposer.h"

namespace listcast::directory {

// A call's value has space for few revocations. Beyond that, each moves to a register of its own,
// which is read before a token that is no newer than the latest of them is accepted.
class RevocationArchive {
 public:
  RevocationArchive(NodeContext& context, Proposer& proposer)
      : context_(context), proposer_(proposer) {}

  // Like Proposer::submit_operation, for any operation that may present a token or revoke one.
  void submit_operation(Shard& shard, const std::string& call_name, Operation operation,
                        ResultCallback handle_result);
  // Reports kSaved, or kRefused with kInvalidToken if is_token_revoked holds. Like a read, it
  // reflects every change that was saved before.
  void check_token(Shard& shard, const std::string& call_name, const std::string& identity,
                   const proto::TokenTimes& token, ResultCallback handle_result);
  // Adds some of the revocations that the shard's ledger lacks to it.
  void update_ledger(Shard& shard);
  void handle_timeout();
  TimePoint get_next_deadline() const { return tasks_.get_next_deadline(); }

 private:
  // Repeats a kick that finds no space for its revocation until `retry_deadline`.
  void submit_kick(Shard& shard, const std::string& call_name, const Operation& operation,
                   ResultCallback handle_result, TimePoint retry_deadline);
  void archive_revocations(Shard& shard, const std::string& call_name,
                           const proto::CallValue& value);
  // Submits the operation that `make_copy` returns for each of `revocations`, to the register that
  // it names. Then submits `final_kind` with the saved ones to `source_name`.
  void copy_revocations(
      Shard& shard, const std::string& source_name,
      const std::vector<proto::Revocation>& revocations, Operation::Kind final_kind,
      const std::function<std::pair<std::string, Operation>(const proto::Revocation&)>& make_copy);
  // Takes no round trip of its own unless a voter's ledger differs from this replica's.
  void submit_with_own_ledger(Shard& shard, const std::string& call_name,
                              const Operation& operation, ResultCallback handle_result);
  void submit_after_ledger_read(Shard& shard, const std::string& call_name,
                                const LedgerEntry& entry, Operation operation,
                                ResultCallback handle_result);
  // The proposer's callbacks must not call it.
  void defer_operation(Shard& shard, std::string register_name, Operation operation,
                       ResultCallback handle_result);

  NodeContext& context_;
  Proposer& proposer_;
  TimerQueue<std::function<void()>> tasks_;
  // The registers whose revocations this node is copying.
  absl::flat_hash_set<std::string> active_calls_;
};

}  // namespace listcast::directory
