#include <fmt/format.h>

#include <set>
#include <tuple>

#include "lab/check/membership_metrics.h"

namespace listcast::lab::check {
namespace {

using history::FinalCall;
using history::RequestKind;
using history::Roster;
using history::RosterMember;

// A roster of one call, from a client or from the final directory state.
struct Observation {
  int64_t time_ns;
  uint64_t call_id;
  uint64_t version;
  const std::vector<RosterMember>* members;
};

using FinalCalls = std::unordered_map<uint32_t, const FinalCall*>;

FinalCalls index_final_calls(const RunModel& model) {
  FinalCalls calls;
  for (const FinalCall& call : model.get_history().get_events<FinalCall>()) {
    calls[call.call] = &call;
  }
  return calls;
}

const FinalCall* find_final_call(const FinalCalls& calls, const Member& member) {
  const auto entry = calls.find(member.call->call);
  return entry == calls.end() ? nullptr : entry->second;
}

// The rosters of the call of `member` that clients saw, and the final one.
std::vector<Observation> get_observations(const RunModel& model, const FinalCalls& final_calls,
                                          const Member& member) {
  std::vector<Observation> observations;
  for (const Member* observer : model.get_call_members(member.call->call)) {
    for (const Roster* roster : observer->rosters) {
      observations.push_back({roster->time_ns, roster->call_id, roster->version, &roster->members});
    }
  }
  if (const FinalCall* call = find_final_call(final_calls, member)) {
    observations.push_back({model.get_end_ns(), call->call_id, call->version, &call->members});
  }
  return observations;
}

const RosterMember* find_entry(const std::vector<RosterMember>& entries,
                               std::optional<uint32_t> member_id) {
  const auto entry = std::ranges::find(entries, member_id, &RosterMember::member);
  return entry == entries.end() ? nullptr : &*entry;
}

// When anyone first saw that `member` had been removed before it requested a leave.
int64_t get_removal_time(const RunModel& model, const FinalCalls& final_calls,
                         const Member& member) {
  const FinalCall* final_call = find_final_call(final_calls, member);
  const bool has_left = std::ranges::any_of(member.operations, [](const Operation& operation) {
    return operation.request.kind == RequestKind::kLeave && operation.is_saved();
  });
  int64_t removal_ns = member.removal_ns;
  for (const Observation& seen : get_observations(model, final_calls, member)) {
    // The final state is read after every request, also one that came after the run's end.
    if (has_left && final_call != nullptr && seen.members == &final_call->members) continue;
    const bool is_absent =
        seen.call_id == member.call_id
            ? seen.version > member.join_version && !find_entry(*seen.members, member.member_id)
            : seen.time_ns == model.get_end_ns();
    if (is_absent) removal_ns = std::min(removal_ns, seen.time_ns);
  }
  return removal_ns < member.end_ns ? removal_ns : kNever;
}

bool is_change_lost(const RunModel& model, const FinalCalls& final_calls, const Member& member,
                    const Operation& change) {
  const FinalCall* call = find_final_call(final_calls, member);
  const bool is_same_instance = call->call_id == change.call_id && !call->members.empty();
  if (is_same_instance && call->version < change.version) return true;
  const RosterMember* entry =
      call->call_id == member.call_id ? find_entry(call->members, member.member_id) : nullptr;
  if (change.request.kind == RequestKind::kLeave) return entry != nullptr;
  if (member.end_ns != kNever) return false;
  // The expiry of a member that is not running supersedes its changes.
  if (entry == nullptr) {
    return !member.downtime_exemption.contains(get_removal_time(model, final_calls, member));
  }
  if (!is_source_change(change)) return false;
  const uint32_t source = change.request.source;
  const bool is_superseded =
      std::any_of(&change + 1, member.operations.data() + member.operations.size(),
                  [&](const Operation& later) {
                    return is_source_change(later) && later.request.source == source;
                  });
  const bool is_excluded = std::ranges::count(entry->excluded_sources, source) > 0;
  return !is_superseded && is_excluded != (change.request.kind == RequestKind::kSourceLeave);
}

// Each member ID that a participant had in a call needs a join of its own that was requested
// before the ID was first seen and was not refused. Returns how many have none.
size_t count_unexplained_entries(const RunModel& model, const FinalCalls& final_calls,
                                 const Member& member) {
  std::map<std::pair<uint64_t, uint32_t>, int64_t> first_seen_ns;
  for (const Observation& seen : get_observations(model, final_calls, member)) {
    for (const RosterMember& entry : *seen.members) {
      if (entry.participant != member.get_participant()) continue;
      int64_t& time_ns =
          first_seen_ns.try_emplace({seen.call_id, entry.member}, kNever).first->second;
      // The final state is read after the clients have stopped, which is later than the drain's
      // end.
      time_ns = std::min(time_ns, seen.time_ns == model.get_end_ns() ? kNever : seen.time_ns);
    }
  }
  std::multiset<int64_t> join_times;
  for (const Member* other : model.get_call_members(member.call->call)) {
    if (other->participant != member.participant) continue;
    for (const Operation& join : other->operations) {
      if (join.request.kind == RequestKind::kJoin && join.refusal_ns == kNever) {
        join_times.insert(join.request.time_ns);
      }
    }
  }
  std::multiset<int64_t> seen_times;
  for (const auto& [entry, time_ns] : first_seen_ns) seen_times.insert(time_ns);
  return std::ranges::count_if(seen_times, [&](int64_t time_ns) {
    if (join_times.empty() || *join_times.begin() > time_ns) return true;
    join_times.erase(join_times.begin());
    return false;
  });
}

// Calls visit(member, window, result) for each member that the filter admits.
template <typename Visit>
Measurement count_over_members(const RunModel& model, const Expectation& expectation, Visit visit) {
  Measurement result{0};
  const Interval window = model.get_violation_window(expectation);
  for (const Member& member : model.get_members()) {
    if (is_admitted(expectation.filter, member)) visit(member, window, result);
  }
  return result;
}

}  // namespace

Measurement count_regressions(const RunModel& model, const Expectation& expectation) {
  return count_over_members(
      model, expectation, [](const Member& member, const Interval& window, Measurement& result) {
        std::set<uint32_t> departed_members;
        for (size_t index = 1; index < member.rosters.size(); ++index) {
          const Roster& previous = *member.rosters[index - 1];
          const Roster& roster = *member.rosters[index];
          bool is_regression =
              roster.call_id != previous.call_id || roster.version < previous.version;
          for (const RosterMember& entry : roster.members) {
            is_regression |= departed_members.erase(entry.member) > 0;
          }
          for (const RosterMember& entry : previous.members) {
            if (!is_regression && !find_entry(roster.members, entry.member)) {
              departed_members.insert(entry.member);
            }
          }
          if (!is_regression || !window.contains(roster.time_ns)) continue;
          result.count_violation([&] {
            return fmt::format("version {} after {} at {:.3f} s, {}", roster.version,
                               previous.version, to_seconds(roster.time_ns), format_member(member));
          });
        }
      });
}

Measurement count_lost_changes(const RunModel& model, const Expectation& expectation) {
  const FinalCalls final_calls = index_final_calls(model);
  if (final_calls.empty()) return {.evidence = "the final directory state could not be read"};
  std::set<uint32_t> unread_calls;
  Measurement losses = count_over_members(
      model, expectation, [&](const Member& member, const Interval& window, Measurement& result) {
        for (const Operation& change : member.operations) {
          if (!is_change(change) || !change.is_saved() || !window.contains(change.ack_ns)) continue;
          if (find_final_call(final_calls, member) == nullptr) {
            unread_calls.insert(member.call->call);
          } else if (is_change_lost(model, final_calls, member, change)) {
            result.count_violation([&] { return format_operation(member, change); });
          }
        }
      });
  // An unread call is no evidence of a loss, and prevents a pass.
  if (losses.value > 0 || unread_calls.empty()) return losses;
  return {.evidence = fmt::format("the final state of {} calls with saved changes could not be "
                                  "read; the other calls lost nothing",
                                  unread_calls.size())};
}

Measurement count_unrequested_removals(const RunModel& model, const Expectation& expectation) {
  const FinalCalls final_calls = index_final_calls(model);
  return count_over_members(
      model, expectation, [&](const Member& member, const Interval& window, Measurement& result) {
        if (!member.member_id) return;
        const int64_t removal_ns = get_removal_time(model, final_calls, member);
        if (removal_ns == kNever || !window.contains(removal_ns) ||
            member.downtime_exemption.contains(removal_ns)) {
          return;
        }
        result.count_violation([&] {
          return fmt::format("at {:.3f} s, {}", to_seconds(removal_ns), format_member(member));
        });
      });
}

Measurement count_acknowledged_joins(const RunModel& model, const Expectation& expectation) {
  const Interval window = model.get_window(expectation);
  return count_over_members(
      model, expectation, [&](const Member& member, const Interval&, Measurement& result) {
        for (const Operation& join : member.operations) {
          if (join.request.kind == RequestKind::kJoin && window.contains(join.request.time_ns) &&
              window.contains(join.ack_ns)) {
            result.count_violation([&] { return format_operation(member, join); });
          }
        }
      });
}

Measurement count_applied_refusals(const RunModel& model, const Expectation& expectation) {
  const FinalCalls final_calls = index_final_calls(model);
  // By participant and call, so that each unexplained entry is charged to one refusal.
  std::map<std::pair<uint32_t, uint32_t>, size_t> unexplained_counts;
  return count_over_members(
      model, expectation, [&](const Member& member, const Interval& window, Measurement& result) {
        for (const Operation& join : member.operations) {
          if (join.request.kind != RequestKind::kJoin || join.refusal_ns == kNever ||
              !window.contains(join.request.time_ns)) {
            continue;
          }
          const auto [count, is_new] =
              unexplained_counts.try_emplace({member.get_participant(), member.call->call});
          if (is_new) count->second = count_unexplained_entries(model, final_calls, member);
          if (count->second == 0 && !join.is_saved()) continue;
          if (count->second > 0) --count->second;
          result.count_violation([&] { return format_operation(member, join); });
        }
      });
}

}  // namespace listcast::lab::check
