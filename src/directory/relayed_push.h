#pragma once

#include "base/datagram_sink.h"
#include "base/token_bucket.h"
#include "directory/node_context.h"
#include "membership/messages.pb.h"

namespace listcast::directory {

// Sends a commit to members through their relays. That reaches a call whose members have all lost
// the directory, as on one gateway, so that none of them can pass the roster on. It is never
// acknowledged.
class RelayedPush {
 public:
  RelayedPush(NodeContext& context, DatagramSink& sink);

  // Those of `members` that `commit` does not list get its removal proof instead of its roster.
  void push_commit(const Commit& commit, std::span<const proto::MemberSecret* const> members);

 private:
  using MembersByRelay = std::map<RelayId, std::vector<MemberId>>;

  void send_notices(CallId call, const MembersByRelay& receivers,
                    const membership::proto::Response& response, bool has_informed_member);

  NodeContext& context_;
  DatagramSink& sink_;
  TokenBucket limiter_;
};

}  // namespace listcast::directory
