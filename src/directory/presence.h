#pragma once

#include <absl/container/flat_hash_map.h>

#include "directory/node_context.h"

namespace listcast::directory {

// When this replica last heard of each member, from the member itself or from one of its peers.
// In memory only.
class Presence {
 public:
  explicit Presence(NodeContext& context) : context_(context) {}

  // Records that the members of `value` for which `is_heard` holds are alive, and starts the
  // silence of those that are new.
  void record_poll(const std::string& call_name, const proto::CallValue& value,
                   const std::function<bool(uint32_t member_id)>& is_heard);
  // Starts the silence of the members that have never polled this replica.
  void add_members(const std::string& call_name, const proto::CallValue& value);
  // Returns the members of whom nothing was heard for `silence`.
  std::vector<uint32_t> list_silent_members(const std::string& call_name, Duration silence) const;
  // Fills in a promise's answer to VoteRequest::silence_seconds.
  void report_heard_members(const std::string& call_name, Duration silence,
                            proto::Vote& vote) const;
  // Forgets the calls that no longer have members.
  void erase_ended_calls();

 private:
  struct MemberPresence {
    uint32_t member_id = 0;
    TimePoint heard_time;
  };

  struct CallPresence {
    uint64_t call_id = 0;
    std::vector<MemberPresence> members;
  };

  NodeContext& context_;
  absl::flat_hash_map<std::string, CallPresence> calls_;
};

}  // namespace listcast::directory
