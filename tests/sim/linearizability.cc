#include "tests/sim/linearizability.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "lab/check/membership_metrics.h"

namespace listcast::sim {
namespace {

using Action = directory::AdminRequest::Action;
using lab::check::Member;
using lab::check::Operation;
using lab::history::RequestKind;
using lab::history::Roster;
using lab::history::RosterMember;

// No member may expire that was running and connected this long before.
constexpr int64_t kMinExpiryNs = 20 * lab::check::kSecond;

bool has_same_content(const Roster& first, const Roster& second) {
  return (first.call_id == second.call_id || first.members.empty()) &&
         std::ranges::equal(first.members, second.members, [](const auto& left, const auto& right) {
           return left.member == right.member && left.participant == right.participant &&
                  left.excluded_sources == right.excluded_sources;
         });
}

class CallChecker {
 public:
  CallChecker(const lab::check::RunModel& model, uint32_t call,
              const std::vector<AdminOperation>& admin_operations, std::vector<std::string>& errors)
      : model_(model), members_(model.get_call_members(call)), errors_(errors) {
    for (const AdminOperation& operation : admin_operations) {
      if (operation.call != call) continue;
      admin_operations_.push_back(&operation);
      if (operation.roster && operation.roster->version != 0) add_roster(*operation.roster);
    }
    for (const Member* member : members_) {
      for (const Roster* roster : member->rosters) add_roster(*roster);
      for (const Operation& operation : member->operations) {
        if (operation.is_saved()) known_versions_.emplace_back(operation.ack_ns, operation.version);
      }
    }
  }

  void check_call() {
    for (const AdminOperation* operation : admin_operations_) {
      if (operation->roster) check_admin_answer(*operation, *operation->roster);
    }
    for (const Member* member : members_) {
      for (const Operation& operation : member->operations) check_real_time(*member, operation);
      if (member->removal_ns != lab::check::kNever &&
          !may_be_removed(*member, member->removal_ns)) {
        add_error("{} was told of a removal that nothing requested", format_member(*member));
      }
      if (member->call_id != 0) check_lifetime(*member);
    }
    for (const auto& [version, roster] : rosters_) check_entries(*roster);
  }

 private:
  template <typename... Arguments>
  void add_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    errors_.push_back("P1 linearizability: " +
                      fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void add_roster(const Roster& roster) {
    known_versions_.emplace_back(roster.time_ns, roster.version);
    const Roster*& first = rosters_.try_emplace(roster.version, &roster).first->second;
    if (!has_same_content(*first, roster))
      add_error("version {} names two rosters", roster.version);
    if (roster.time_ns < first->time_ns) first = &roster;
  }

  uint64_t get_version_known_before(int64_t time_ns) const {
    uint64_t highest = 0;
    for (const auto& [known_ns, version] : known_versions_) {
      if (known_ns < time_ns) highest = std::max(highest, version);
    }
    return highest;
  }

  // A leave of a member that is already gone, and a request that joins an earlier one in flight,
  // answer with the version of that earlier change. check_lifetime covers them.
  void check_real_time(const Member& member, const Operation& operation) {
    const RequestKind kind = operation.request.kind;
    if (!operation.is_saved() || (kind != RequestKind::kJoin && kind != RequestKind::kRead)) return;
    const uint64_t known_version = get_version_known_before(operation.request.time_ns);
    if (operation.version < known_version + (kind == RequestKind::kJoin ? 1 : 0)) {
      add_error("{} got version {}, but version {} existed before it",
                format_operation(member, operation), operation.version, known_version);
    }
  }

  void check_admin_answer(const AdminOperation& operation, const Roster& answer) {
    const double request_s = lab::check::to_seconds(operation.request_ns);
    const uint64_t known_version = get_version_known_before(operation.request_ns);
    if (answer.version != 0 && answer.version < known_version) {
      add_error("the admin request at {:.3f} s got version {}, but version {} existed before it",
                request_s, answer.version, known_version);
    }
    // The directory has no version for a call that never existed or whose tombstone is purged.
    for (const Member* member : members_) {
      if (answer.version == 0 && member->join_ack_ns < operation.request_ns &&
          !may_be_removed(*member, answer.time_ns)) {
        add_error("the admin request at {:.3f} s found no call, but {} is saved", request_s,
                  format_member(*member));
      }
    }
  }

  // Whether anything that removes `member` had begun by `time_ns`.
  bool may_be_removed(const Member& member, int64_t time_ns) const {
    const auto is_replacement = [&](const Member* other) {
      return other->participant == member.participant &&
             other->join_request_ns > member.join_request_ns && other->join_request_ns <= time_ns;
    };
    const auto is_admin_removal = [&](const AdminOperation* operation) {
      const bool is_over = operation->roster && operation->roster->time_ns < member.join_request_ns;
      return !operation->is_refused && !is_over && operation->request_ns <= time_ns &&
             (operation->action == Action::kEnd ||
              (operation->action == Action::kKick &&
               operation->participant == member.get_participant()));
    };
    // The join of a process that was killed before its answer can arrive after its successor's.
    const auto is_late_predecessor = [&](const Member* other) {
      return other->participant == member.participant && !other->member_id &&
             other->join_request_ns < member.join_request_ns &&
             other->leave_ack_ns > member.join_request_ns &&
             other->operations.front().refusal_ns > member.join_request_ns;
    };
    const auto may_cause_expiry = [&](const lab::check::FaultSpan& span) {
      const lab::check::Endpoint self = member.get_participant();
      const auto target = span.targets.find(self);
      if (target == span.targets.end() && !span.side_b.contains(self)) return false;
      const auto fault = (target == span.targets.end() ? span.interval : target->second)
                             .intersect({member.join_request_ns, time_ns});
      return fault.to - fault.from >= kMinExpiryNs;
    };
    return member.leave_request_ns <= time_ns || std::ranges::any_of(members_, is_replacement) ||
           std::ranges::any_of(members_, is_late_predecessor) ||
           std::ranges::any_of(admin_operations_, is_admin_removal) ||
           std::ranges::any_of(model_.get_faults().get_spans(), may_cause_expiry);
  }

  void check_lifetime(const Member& member) {
    uint64_t leave_version = UINT64_MAX;
    for (const Operation& operation : member.operations) {
      if (operation.request.kind == RequestKind::kLeave && operation.is_saved()) {
        leave_version = operation.version;
      }
    }
    bool was_listed = false;
    bool is_removed = false;
    for (const auto& [version, roster] : rosters_) {
      const auto entry =
          std::ranges::find(roster->members, member.member_id, &RosterMember::member);
      if (roster->call_id != member.call_id || entry == roster->members.end()) {
        if (is_removed || (!was_listed && version < member.join_version)) continue;
        is_removed = true;
        if (!may_be_removed(member, roster->time_ns)) {
          add_error("version {} lost the saved join of {}", version, format_member(member));
        }
      } else if (is_removed || version >= leave_version) {
        return add_error("version {} lists {} after its removal", version, format_member(member));
      } else if (entry->participant != member.get_participant() ||
                 roster->time_ns < member.join_request_ns) {
        return add_error("version {} has the ID of {} for another", version, format_member(member));
      } else {
        was_listed = true;
        check_filter(member, *roster, *entry);
      }
    }
  }

  // The filter must be the result of a prefix of the member's requests: at least those saved by
  // this version, and at most those made before the roster was seen.
  void check_filter(const Member& member, const Roster& roster, const RosterMember& entry) {
    const std::set<uint32_t> actual(entry.excluded_sources.begin(), entry.excluded_sources.end());
    std::set<uint32_t> expected;
    bool has_match = actual.empty();
    for (const Operation& operation : member.operations) {
      const lab::history::Request& request = operation.request;
      if (request.time_ns > roster.time_ns) break;
      if (request.kind == RequestKind::kSourceLeave) {
        expected.insert(request.source);
      } else if (request.kind == RequestKind::kSourceJoin) {
        expected.erase(request.source);
      } else {
        continue;
      }
      if (operation.is_saved() && operation.version <= roster.version) has_match = false;
      has_match |= expected == actual;
    }
    if (!has_match) {
      add_error("version {} has a stale or unrequested source filter for {}", roster.version,
                format_member(member));
    }
  }

  void check_entries(const Roster& roster) {
    std::set<uint32_t> participants;
    for (const RosterMember& entry : roster.members) {
      const bool has_join = std::ranges::any_of(members_, [&](const Member* member) {
        if (member->get_participant() != entry.participant) return false;
        if (member->call_id != 0) {
          return member->call_id == roster.call_id && member->member_id == entry.member;
        }
        // A join whose member never saw a roster may have taken effect, but not after its leave was
        // saved.
        return member->join_request_ns <= roster.time_ns &&
               member->operations.front().refusal_ns == lab::check::kNever &&
               std::ranges::none_of(member->operations, [&](const Operation& operation) {
                 return operation.request.kind == RequestKind::kLeave && operation.is_saved() &&
                        operation.version <= roster.version;
               });
      });
      if (!has_join || !participants.insert(entry.participant).second) {
        add_error("version {} lists participant {} as member {} without a join of its own",
                  roster.version, entry.participant, entry.member);
      }
    }
  }

  const lab::check::RunModel& model_;
  std::span<const Member* const> members_;
  std::vector<std::string>& errors_;
  std::vector<const AdminOperation*> admin_operations_;
  std::map<uint64_t, const Roster*> rosters_;                 // The first sighting of each version.
  std::vector<std::pair<int64_t, uint64_t>> known_versions_;  // With the time it became known.
};

}  // namespace

std::vector<std::string> check_linearizability(
    const lab::check::RunModel& model, const std::vector<AdminOperation>& admin_operations) {
  std::vector<std::string> errors;
  for (const auto& call : model.get_history().get_events<lab::history::Call>()) {
    CallChecker(model, call.call, admin_operations, errors).check_call();
  }
  return errors;
}

}  // namespace listcast::sim
