#include "directory/presence.h"

#include <algorithm>

#include "membership/protocol.h"

namespace listcast::directory {

void Presence::record_poll(const std::string& call_name, const proto::CallValue& value,
                           const std::function<bool(uint32_t member_id)>& is_heard) {
  CallPresence& call = calls_[call_name];
  if (std::exchange(call.call_id, value.call_id()) != value.call_id()) call.members.clear();
  std::erase_if(call.members, [&](const MemberPresence& member) {
    return std::ranges::count(value.members(), member.member_id, &proto::MemberSecret::member_id) ==
           0;
  });
  for (const proto::MemberSecret& secret : value.members()) {
    const auto member =
        std::ranges::find(call.members, secret.member_id(), &MemberPresence::member_id);
    if (member == call.members.end()) {
      call.members.push_back({secret.member_id(), context_.now});
    } else if (is_heard(member->member_id)) {
      member->heard_time = context_.now;
    }
  }
}

void Presence::add_members(const std::string& call_name, const proto::CallValue& value) {
  record_poll(call_name, value, [](uint32_t) { return false; });
}

std::vector<uint32_t> Presence::list_silent_members(const std::string& call_name,
                                                    Duration silence) const {
  std::vector<uint32_t> silent_members;
  if (const auto call = calls_.find(call_name); call != calls_.end()) {
    for (const MemberPresence& member : call->second.members) {
      if (context_.now - member.heard_time >= silence) silent_members.push_back(member.member_id);
    }
  }
  return silent_members;
}

void Presence::report_heard_members(const std::string& call_name, Duration silence,
                                    proto::Vote& vote) const {
  // What an overloaded node has dropped may have been a member's polls.
  vote.set_is_presence_unknown(context_.now - context_.start_time < silence ||
                               context_.now - membership::kMaxPollGap < context_.client_loss_time);
  if (const auto call = calls_.find(call_name); call != calls_.end()) {
    for (const MemberPresence& member : call->second.members) {
      if (context_.now - member.heard_time < silence) vote.add_heard_members(member.member_id);
    }
  }
}

void Presence::erase_ended_calls() {
  absl::erase_if(calls_, [&](const auto& call) {
    const Register* entry = context_.find_call_shard(call.first)->find_register(call.first);
    return entry == nullptr || !entry->has_members();
  });
}

}  // namespace listcast::directory
