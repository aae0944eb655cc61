// A history indexed by incarnation: who was in which call when, and what each one requested.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "lab/check/fault_model.h"
#include "lab/check/intervals.h"
#include "lab/history/history.h"
#include "lab/scenario/scenario.h"

namespace listcast::lab::check {

// The time that every change and every recovery gets to take effect.
inline constexpr int64_t kSettleNs = 2 * kSecond;

struct Operation {
  history::Request request;
  int64_t response_ns = kNever;  // The first outcome of any kind.
  int64_t refusal_ns = kNever;
  int64_t ack_ns = kNever;
  uint64_t call_id = 0;
  uint64_t version = 0;

  bool is_saved() const { return ack_ns != kNever; }
};

// One incarnation.
struct Member {
  uint32_t incarnation = 0;
  const history::Participant* participant = nullptr;
  const history::Call* call = nullptr;
  const HomeLinkClass* home_link = nullptr;
  std::vector<Operation> operations;  // In order of request.
  std::vector<const history::Roster*> rosters;

  uint64_t call_id = 0;  // 0 if it never saw a roster.
  std::optional<uint32_t> member_id;
  uint64_t join_version = 0;
  int64_t join_request_ns = kNever;
  int64_t join_ack_ns = kNever;
  int64_t leave_request_ns = kNever;
  int64_t leave_ack_ns = kNever;
  int64_t removal_ns = kNever;
  // Its leave request, or the first request of the participant's next incarnation.
  int64_t end_ns = kNever;

  IntervalSet muted_time;
  IntervalSet downtime_exemption;  // Killed or paused, with the margins before and after.
  IntervalSet majority_exemption;  // Without a directory majority, with the margin after.

  uint32_t get_participant() const { return participant->participant; }
};

class RunModel {
 public:
  // `scenario` and `history` must outlive the model. Throws std::runtime_error when an event names
  // something that the history or the scenario does not define.
  RunModel(const Scenario& scenario, const history::History& history);

  const Scenario& get_scenario() const { return scenario_; }
  const history::History& get_history() const { return history_; }
  const FaultModel& get_faults() const { return faults_; }
  const std::deque<Member>& get_members() const { return members_; }
  const Member& get_member(uint32_t incarnation) const;
  std::span<const Member* const> get_call_members(uint32_t call) const;
  const Member* find_member(uint32_t call, uint64_t call_id, uint32_t member_id) const;

  // The end of the drain.
  int64_t get_end_ns() const { return convert_seconds(scenario_.duration_s + kDrainDurationS); }
  // The expectation's window, or else from 0 to duration_s.
  Interval get_window(const Expectation& expectation) const;
  // The expectation's window, or else all time: a violation in the warmup or drain is one too.
  Interval get_violation_window(const Expectation& expectation) const;

 private:
  Member& get_mutable_member(uint32_t incarnation);
  void add_members();
  void add_operations();
  void add_rosters();
  void infer_leave_versions();
  void find_member_ends();

  const Scenario& scenario_;
  const history::History& history_;
  FaultModel faults_;
  std::deque<Member> members_;
  std::unordered_map<uint32_t, Member*> members_by_incarnation_;
  std::unordered_map<uint32_t, std::vector<const Member*>> members_by_call_;
};

// An empty list admits every value.
bool is_admitted(const std::vector<size_t>& values, size_t value);
bool is_admitted_sender(const Filter& filter, const Member& member);
bool is_admitted_receiver(const Filter& filter, const Member& member);
// For a metric about one participant: the group, and every list of home link classes or sites.
bool is_admitted(const Filter& filter, const Member& member);

// Such as "participant 7 (incarnation 12, call 3)".
std::string format_member(const Member& member);

}  // namespace listcast::lab::check
