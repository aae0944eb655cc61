#include "directory/call_queries.h"

#include <absl/container/flat_hash_set.h>

#include "directory/call_events.h"
#include "membership/roster_codec.h"

namespace listcast::directory {
namespace {

membership::Roster decode_value(const proto::CallValue& value) {
  return membership::decode_roster(value.roster()).value_or(membership::Roster{});
}

CallSummary summarize_call(std::string_view name, const proto::CallValue& value) {
  return {std::string(name), CallId{value.call_id()}, value.version(),
          static_cast<size_t>(value.members_size())};
}

// An end that is only accepted may never be saved.
bool has_ended(const Register& entry) {
  return !entry.has_active_call() && entry.commit && entry.commit->ballot == entry.accepted;
}

}  // namespace

std::vector<CallSummary> select_calls(const NodeContext& context, const std::string& after_name,
                                      size_t limit, bool omits_ended_calls) {
  std::map<std::string_view, const proto::CallValue*> selected;
  for (const Shard& shard : context.shards) {
    for (auto entry = shard.registers.upper_bound(after_name); entry != shard.registers.end();
         ++entry) {
      const auto& [name, stored] = *entry;
      if (stored.value == nullptr || (omits_ended_calls && has_ended(stored)) ||
          get_call_name(name) != name) {
        continue;
      }
      const auto inserted = selected.emplace(name, stored.value.get()).first;
      if (selected.size() <= limit) continue;
      const bool is_beyond_limit = inserted == std::prev(selected.end());
      selected.erase(std::prev(selected.end()));
      if (is_beyond_limit) break;
    }
  }
  std::vector<CallSummary> calls;
  calls.reserve(selected.size());
  for (const auto& [name, value] : selected) calls.push_back(summarize_call(name, *value));
  return calls;
}

AdminResult make_admin_result(Operation::Kind kind, const OperationResult& result) {
  using Status = AdminResult::Status;
  if (result.status == OperationResult::Status::kUnknown) return {Status::kUnknown};
  if (!result.commit || result.reason == membership::RefusalReason::kOverloaded)
    return {Status::kUnavailable};
  const proto::CallValue& value = *result.commit->value;
  if (result.reason != membership::RefusalReason::kNone &&
      result.reason != membership::RefusalReason::kNotMember &&
      result.reason != membership::RefusalReason::kNoMajority) {
    return {.status = Status::kRefused, .reason = result.reason};
  }
  const bool is_found = kind == Operation::Kind::kRead
                            ? is_active(value)
                            : result.status == OperationResult::Status::kSaved;
  membership::Roster roster = decode_value(value);
  if (std::ssize(roster.members) != value.members_size()) return {Status::kUnavailable};
  return {is_found ? Status::kSaved : Status::kNotFound,
          std::move(roster),
          {},
          result.has_whole_second_token,
          result.token_backdating};
}

const proto::CallValue* find_instance(NodeContext& context, const std::string& call_name,
                                      CallId call_id) {
  Shard* shard = context.find_call_shard(call_name);
  const Register* entry = shard != nullptr ? shard->find_register(call_name) : nullptr;
  if (entry == nullptr || !entry->value || CallId{entry->value->call_id()} != call_id)
    return nullptr;
  return &*entry->value;
}

std::vector<CallInstance> select_instances(const NodeContext& context,
                                           const std::vector<CallId>& call_ids) {
  absl::flat_hash_set<CallId> selected(call_ids.begin(), call_ids.end());
  std::vector<CallInstance> instances;
  for (const Shard& shard : context.shards) {
    for (const auto& [name, entry] : shard.registers) {
      if (!entry.value || !selected.contains(CallId{entry.value->call_id()})) continue;
      CallInstance& instance = instances.emplace_back(CallInstance{decode_value(*entry.value)});
      instance.former_identities = context.former_members.list_identities(instance.roster.call_id);
      for (const proto::Departure& departure : entry.value->departures()) {
        if (departure.member_id() == 0 || departure.is_of_ended_call()) continue;
        instance.departure_ages.emplace_back(
            MemberId(departure.member_id()),
            context.now - entry.value_time + 1ms * departure.age_ms());
      }
    }
  }
  for (const CallInstance& instance : instances) selected.erase(instance.roster.call_id);
  // Their records have been purged, or hold the next call of the name.
  for (const CallId call : selected) {
    const std::string* name = context.former_members.find_call_name(call);
    if (name == nullptr) continue;
    CallInstance& instance = instances.emplace_back();
    instance.roster.call_id = call;
    instance.roster.call_name = *name;
    instance.former_identities = context.former_members.list_identities(call);
  }
  return instances;
}

}  // namespace listcast::directory
