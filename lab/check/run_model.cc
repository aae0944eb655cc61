#include "lab/check/run_model.h"

#include <fmt/format.h>

namespace listcast::lab::check {
namespace {

using history::RequestKind;

template <typename Map>
auto get_entry(const Map& map, uint32_t key, std::string_view kind) {
  const auto entry = map.find(key);
  if (entry == map.end()) {
    throw std::runtime_error(fmt::format("history names unknown {} {}", kind, key));
  }
  return entry->second;
}

void check_index(size_t index, size_t count, std::string_view kind) {
  if (index >= count) {
    throw std::runtime_error(fmt::format("history names unknown {} {}", kind, index));
  }
}

Operation* find_operation(Member& member, uint64_t request, int64_t time_ns) {
  const auto match = std::find_if(
      member.operations.rbegin(), member.operations.rend(), [&](const Operation& operation) {
        return operation.request.request == request && operation.request.time_ns <= time_ns;
      });
  return match == member.operations.rend() ? nullptr : &*match;
}

void apply_outcome(const history::Outcome& outcome, Operation& operation, Member& member) {
  operation.response_ns = std::min(operation.response_ns, outcome.time_ns);
  if (outcome.result == history::Result::kRefused) {
    operation.refusal_ns = std::min(operation.refusal_ns, outcome.time_ns);
  }
  if (outcome.result != history::Result::kSaved || operation.is_saved()) return;
  operation.ack_ns = outcome.time_ns;
  operation.call_id = outcome.call_id;
  operation.version = outcome.version;
  const RequestKind kind = operation.request.kind;
  if (kind == RequestKind::kLeave) {
    member.leave_ack_ns = std::min(member.leave_ack_ns, outcome.time_ns);
  } else if ((kind == RequestKind::kJoin || kind == RequestKind::kRepeatJoin) &&
             !member.member_id) {
    member.join_ack_ns = outcome.time_ns;
    member.call_id = outcome.call_id;
    member.member_id = outcome.member;
    member.join_version = outcome.version;
  }
}

}  // namespace

RunModel::RunModel(const Scenario& scenario, const history::History& history)
    : scenario_(scenario), history_(history), faults_(scenario, history) {
  add_members();
  add_operations();
  add_rosters();
  infer_leave_versions();
  find_member_ends();
  for (const auto& mute : history.get_events<history::Mute>()) {
    IntervalSet& muted_time = get_mutable_member(mute.incarnation).muted_time;
    mute.is_muted ? muted_time.add({mute.time_ns, kNever})
                  : muted_time.subtract({mute.time_ns, kNever});
  }
  for (const auto& [incarnation, records] : history.get_media_records())
    get_mutable_member(incarnation);
}

const Member& RunModel::get_member(uint32_t incarnation) const {
  return *get_entry(members_by_incarnation_, incarnation, "incarnation");
}

Member& RunModel::get_mutable_member(uint32_t incarnation) {
  return *get_entry(members_by_incarnation_, incarnation, "incarnation");
}

void RunModel::add_members() {
  std::unordered_map<uint32_t, const history::Participant*> participants;
  for (const auto& participant : history_.get_events<history::Participant>()) {
    check_index(participant.site, scenario_.sites.size(), "site");
    check_index(participant.media_profile, scenario_.media.size(), "media profile");
    check_index(participant.home_link_class, scenario_.home_links.classes.size(), "link class");
    participants[participant.participant] = &participant;
  }
  std::unordered_map<uint32_t, const history::Call*> calls;
  for (const auto& call : history_.get_events<history::Call>()) calls[call.call] = &call;

  for (const auto& incarnation : history_.get_events<history::Incarnation>()) {
    Member& member = members_.emplace_back();
    member.incarnation = incarnation.incarnation;
    member.participant = get_entry(participants, incarnation.participant, "participant");
    member.call = get_entry(calls, incarnation.call, "call");
    member.home_link = &scenario_.home_links.classes[member.participant->home_link_class];
    member.downtime_exemption =
        faults_.get_downtime(incarnation.participant).widen(kFlightNs, kSettleNs);
    member.majority_exemption =
        faults_.get_time_without_majority(incarnation.participant).widen(0, kSettleNs);
    if (!members_by_incarnation_.emplace(incarnation.incarnation, &member).second) {
      throw std::runtime_error(
          fmt::format("history defines incarnation {} twice", incarnation.incarnation));
    }
    members_by_call_[incarnation.call].push_back(&member);
  }
}

void RunModel::add_operations() {
  for (const auto& request : history_.get_events<history::Request>()) {
    Member& member = get_mutable_member(request.incarnation);
    const bool is_retry = request.kind == RequestKind::kRead &&
                          find_operation(member, request.request, request.time_ns) != nullptr;
    if (!is_retry) member.operations.push_back({request});
    if (request.kind == RequestKind::kJoin) {
      member.join_request_ns = std::min(member.join_request_ns, request.time_ns);
    } else if (request.kind == RequestKind::kLeave) {
      member.leave_request_ns = std::min(member.leave_request_ns, request.time_ns);
    }
  }
  for (const auto& outcome : history_.get_events<history::Outcome>()) {
    Member& member = get_mutable_member(outcome.incarnation);
    Operation* operation = find_operation(member, outcome.request, outcome.time_ns);
    if (operation == nullptr) {
      throw std::runtime_error(fmt::format("history has an outcome of unknown request {} of {}",
                                           outcome.request, format_member(member)));
    }
    apply_outcome(outcome, *operation, member);
  }
  // After a refusal there is no join to repeat, so the SDK makes a new one.
  for (Member& member : members_) {
    int64_t refusal_ns = kNever;
    for (Operation& operation : member.operations) {
      RequestKind& kind = operation.request.kind;
      if (kind == RequestKind::kRepeatJoin && operation.request.time_ns >= refusal_ns) {
        kind = RequestKind::kJoin;
      }
      if (kind == RequestKind::kJoin) refusal_ns = operation.refusal_ns;
    }
  }
}

void RunModel::add_rosters() {
  for (const auto& roster : history_.get_events<history::Roster>()) {
    get_mutable_member(roster.incarnation).rosters.push_back(&roster);
  }
  for (const auto& removal : history_.get_events<history::Removal>()) {
    Member& member = get_mutable_member(removal.incarnation);
    member.removal_ns = std::min(member.removal_ns, removal.time_ns);
  }
  // A member that was gone before its join was answered never sees a roster, and the answer may
  // name a later instance of the call.
  for (Member& member : members_) {
    if (member.rosters.empty()) member.call_id = 0;
  }
}

// `left` names no roster. Every roster after the last that is known to have the member lacks it.
void RunModel::infer_leave_versions() {
  for (Member& member : members_) {
    if (!member.participant->uses_webrtc || member.leave_ack_ns == kNever) continue;
    uint64_t last_version = member.join_version;
    for (const Member* observer : get_call_members(member.call->call)) {
      for (const history::Roster* roster : observer->rosters) {
        if (roster->call_id == member.call_id &&
            std::ranges::count(roster->members, member.member_id, &history::RosterMember::member) >
                0) {
          last_version = std::max(last_version, roster->version);
        }
      }
    }
    for (Operation& operation : member.operations) {
      if (operation.request.kind == RequestKind::kLeave) operation.version = last_version + 1;
    }
  }
}

void RunModel::find_member_ends() {
  std::vector<Member*> newest_first;
  newest_first.reserve(members_.size());
  for (Member& member : members_) newest_first.push_back(&member);
  std::ranges::reverse(newest_first);
  std::ranges::stable_sort(newest_first, std::greater(), &Member::join_request_ns);
  std::unordered_map<uint32_t, int64_t> next_join_ns;
  for (Member* member : newest_first) {
    int64_t& next_ns = next_join_ns.try_emplace(member->get_participant(), kNever).first->second;
    member->end_ns = std::min(member->leave_request_ns, next_ns);
    next_ns = member->join_request_ns;
  }
}

std::span<const Member* const> RunModel::get_call_members(uint32_t call) const {
  const auto entry = members_by_call_.find(call);
  if (entry == members_by_call_.end()) return {};
  return entry->second;
}

const Member* RunModel::find_member(uint32_t call, uint64_t call_id, uint32_t member_id) const {
  for (const Member* member : get_call_members(call)) {
    if (member->call_id == call_id && member->member_id == member_id) return member;
  }
  return nullptr;
}

Interval RunModel::get_window(const Expectation& expectation) const {
  const Window window = expectation.window.value_or(Window{0, scenario_.duration_s});
  return {convert_seconds(window.from_s), convert_seconds(window.to_s)};
}

Interval RunModel::get_violation_window(const Expectation& expectation) const {
  return expectation.window ? get_window(expectation) : Interval{};
}

bool is_admitted(const std::vector<size_t>& values, size_t value) {
  return values.empty() || std::ranges::find(values, value) != values.end();
}

static bool is_admitted_end(const Filter& filter, const Member& member,
                            const std::vector<size_t>& end_classes) {
  const size_t link_class = member.participant->home_link_class;
  const ClientKind kind = member.participant->uses_webrtc ? ClientKind::kWebRtc : ClientKind::kSdk;
  return kind == filter.clients.value_or(kind) && is_admitted(filter.groups, member.call->group) &&
         is_admitted(filter.home_link_classes, link_class) && is_admitted(end_classes, link_class);
}

bool is_admitted_sender(const Filter& filter, const Member& member) {
  return is_admitted_end(filter, member, filter.sender_home_link_classes) &&
         is_admitted(filter.sender_sites, member.participant->site);
}

bool is_admitted_receiver(const Filter& filter, const Member& member) {
  return is_admitted_end(filter, member, filter.receiver_home_link_classes) &&
         is_admitted(filter.receiver_sites, member.participant->site);
}

bool is_admitted(const Filter& filter, const Member& member) {
  return is_admitted_sender(filter, member) && is_admitted_receiver(filter, member);
}

std::string format_member(const Member& member) {
  return fmt::format("participant {} (incarnation {}, call {})", member.get_participant(),
                     member.incarnation, member.call->name);
}

}  // namespace listcast::lab::check
