#pragma once

#include <functional>

#include "directory/client_session.h"
#include "directory/node_context.h"

namespace listcast::directory {

// Makes members witnesses of a shard's history. A member keeps the receipt of the latest commit
// that it has heard of, and presents it in each new session. If a later cold start has found no
// such commit, most disks were old copies.
class CommitReceipts {
 public:
  // `stop_shard` is called for such a shard.
  CommitReceipts(NodeContext& context, std::function<void(Shard&)> stop_shard)
      : context_(context), stop_shard_(std::move(stop_shard)) {}

  // Adds a receipt of the call's latest commit, unless `client` has had it or lacks that commit.
  void add_receipt(ClientSession& client, membership::proto::Response& response);
  // Checks `client.presented_receipt`, once its shard has recovered.
  void check_receipt(ClientSession& client);

 private:
  NodeContext& context_;
  const std::function<void(Shard&)> stop_shard_;
};

// Whether every use of a token has to wait, because a running witness may yet show that the latest
// cold start has lost a kick or a mute.
bool must_await_witnesses(const Shard& shard, TimePoint now);

}  // namespace listcast::directory
