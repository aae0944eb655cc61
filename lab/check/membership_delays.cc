#include <fmt/format.h>

#include "lab/check/membership_metrics.h"

namespace listcast::lab::check {
namespace {

using history::RequestKind;

// The wait of `member` from `from_ns` until `done_ns`. A member that ends first stops waiting, and
// one that still waits at the end of the run waits forever.
std::optional<double> get_member_wait_ms(const RunModel& model, const Member& member,
                                         int64_t from_ns, int64_t done_ns,
                                         IntervalSet exemption = {}) {
  exemption.add(member.downtime_exemption);
  const int64_t to_ns = std::min({done_ns, member.end_ns, member.removal_ns});
  if (to_ns == kNever && !exemption.contains(model.get_end_ns())) return kInfinity;
  return get_wait_ms({from_ns, std::max(from_ns, to_ns == kNever ? model.get_end_ns() : to_ns)},
                     exemption);
}

int64_t get_apply_time(const Member& member, const Operation& change) {
  for (const history::Roster* roster : member.rosters) {
    if (roster->call_id == change.call_id && roster->version >= change.version) {
      return roster->time_ns;
    }
  }
  return kNever;
}

// Returns when `peer` had applied `change` and its media could reach `member` through relays.
IntervalSet get_updated_peer_time(const RunModel& model, const Member& member, const Member& peer,
                                  const Operation& change) {
  const FaultModel& faults = model.get_faults();
  const Interval stay{get_apply_time(peer, change), std::min(peer.end_ns, peer.removal_ns) - 1};
  IntervalSet time;
  for (const auto& path :
       faults.list_paths(peer.get_participant(), member.get_participant(), stay)) {
    if (!path.ingress.empty() && !path.egress.empty()) time.add(path.interval);
  }
  time.subtract(peer.downtime_exemption);
  time.subtract(faults.get_faulted_time(peer.get_participant(), member.get_participant()));
  time.subtract(faults.get_faulted_time(member.get_participant(), peer.get_participant()));
  return time;
}

// Returns when `member` reached neither a majority nor a member that had applied `change`, with the
// margin after.
IntervalSet get_isolation_exemption(const RunModel& model, const Member& member,
                                    const Operation& change) {
  IntervalSet time = model.get_faults().get_time_without_majority(member.get_participant());
  for (const Member* peer : model.get_call_members(member.call->call)) {
    if (peer != &member && !time.is_empty())
      time.subtract(get_updated_peer_time(model, member, *peer, change));
  }
  return time.widen(0, kSettleNs);
}

bool is_join(const Operation& operation) {
  return operation.request.kind == RequestKind::kJoin ||
         operation.request.kind == RequestKind::kRepeatJoin;
}

// A retry of a join is a later operation of the same incarnation.
int64_t get_join_success_time(std::span<const Operation> attempts) {
  for (const Operation& attempt : attempts) {
    if (is_join(attempt) && attempt.is_saved()) return attempt.ack_ns;
  }
  return kNever;
}

// With no window and nothing to measure after time 0, measures the initial joins instead.
template <typename Measure>
Measurement measure_with_fallback(const RunModel& model, const Expectation& expectation,
                                  Measure measure) {
  Measurement result = measure(model.get_window(expectation));
  if (result.value || expectation.window) return result;
  return measure(Interval{-kNever, 0});
}

}  // namespace

std::optional<double> get_wait_ms(const Interval& wait, const IntervalSet& exemption) {
  IntervalSet counted(wait);
  counted.subtract(exemption);
  std::optional<double> longest_ms;
  for (const Interval& part : counted) {
    const int64_t from_ns = std::max(wait.from, part.from - kSettleNs);
    longest_ms = std::max(longest_ms.value_or(0), to_milliseconds(part.to - from_ns));
  }
  return longest_ms;
}

bool is_source_change(const Operation& operation) {
  return operation.request.kind == RequestKind::kSourceLeave ||
         operation.request.kind == RequestKind::kSourceJoin;
}

bool is_change(const Operation& operation) {
  return operation.request.kind != RequestKind::kRepeatJoin &&
         operation.request.kind != RequestKind::kRead;
}

std::string format_operation(const Member& member, const Operation& operation) {
  return fmt::format("request {} at {:.3f} s of {}", operation.request.request,
                     to_seconds(operation.request.time_ns), format_member(member));
}

void visit_applied_changes(const RunModel& model, const Expectation& expectation,
                           const Interval& window,
                           const std::function<void(const AppliedChange&)>& visit) {
  for (const Member& author : model.get_members()) {
    for (const Operation& change : author.operations) {
      if (!is_change(change) || !window.contains(change.ack_ns)) continue;
      // `state_applied` does not say that the change is saved.
      if (author.participant->uses_webrtc && is_source_change(change)) continue;
      for (const Member* member : model.get_call_members(author.call->call)) {
        const Interval stay{member->join_ack_ns, std::min(member->end_ns, member->removal_ns) - 1};
        if (member->call_id != change.call_id || !stay.contains(change.ack_ns) ||
            !is_admitted(expectation.filter, *member)) {
          continue;
        }
        const auto wait_ms = get_member_wait_ms(
            model, *member, change.ack_ns, get_apply_time(*member, change),
            expectation.has_format_exemptions ? member->majority_exemption
                                              : get_isolation_exemption(model, *member, change));
        if (wait_ms) visit({author, change, *member, *wait_ms});
      }
    }
  }
}

Measurement measure_apply_delay(const RunModel& model, const Expectation& expectation) {
  return measure_with_fallback(model, expectation, [&](const Interval& window) {
    Measurement result;
    visit_applied_changes(model, expectation, window, [&](const AppliedChange& applied) {
      result.keep_maximum(applied.wait_ms, [&] {
        return fmt::format("version {} at {}, from {}", applied.change.version,
                           format_member(applied.member),
                           format_operation(applied.author, applied.change));
      });
    });
    return result;
  });
}

Measurement measure_success_delay(const RunModel& model, const Expectation& expectation) {
  const bool is_read = expectation.metric == Metric::kMembershipReadP99Ms;
  return measure_with_fallback(model, expectation, [&](const Interval& window) {
    Measurement result;
    std::vector<double> waits_ms;
    for (const Member& member : model.get_members()) {
      if (!is_admitted(expectation.filter, member)) continue;
      for (size_t index = 0; index < member.operations.size(); ++index) {
        const Operation& operation = member.operations[index];
        const history::Request& request = operation.request;
        const bool is_retry =
            request.kind == RequestKind::kJoin && request.time_ns != member.join_request_ns;
        const bool is_measured =
            is_read ? request.kind == RequestKind::kRead : is_join(operation) && !is_retry;
        if (!is_measured || !window.contains(request.time_ns)) continue;
        const int64_t success_ns =
            is_read ? operation.ack_ns
                    : get_join_success_time(std::span(member.operations).subspan(index));
        const auto wait_ms =
            get_member_wait_ms(model, member, request.time_ns, success_ns,
                               is_read ? IntervalSet() : member.majority_exemption);
        if (!wait_ms) continue;
        waits_ms.push_back(*wait_ms);
        result.keep_maximum(*wait_ms, [&] {
          return fmt::format("maximum {:.1f} ms, {}", *wait_ms,
                             format_operation(member, operation));
        });
      }
    }
    result.value = get_percentile(std::move(waits_ms), 99);
    return result;
  });
}

Measurement measure_join_response(const RunModel& model, const Expectation& expectation) {
  return measure_with_fallback(model, expectation, [&](const Interval& window) {
    Measurement result;
    for (const Member& member : model.get_members()) {
      if (!is_admitted(expectation.filter, member)) continue;
      for (const Operation& join : member.operations) {
        if (!is_join(join) || !window.contains(join.request.time_ns)) continue;
        if (const auto wait_ms =
                get_member_wait_ms(model, member, join.request.time_ns, join.response_ns)) {
          result.keep_maximum(*wait_ms, [&] { return format_operation(member, join); });
        }
      }
    }
    return result;
  });
}

}  // namespace listcast::lab::check
