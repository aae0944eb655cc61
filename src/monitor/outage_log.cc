#include "monitor/outage_log.h"

#include <cmath>
#include <functional>
#include <utility>

#include "monitor/event_key.h"
#include "telemetry/interface_send_loss.h"

namespace listcast::monitor {
namespace {

constexpr size_t kMaxEntryCount = 64;
const double kSampleSeconds = to_seconds(telemetry::kSampleInterval);
// Between two polls of a distant relay, while the monitor runs.
constexpr double kMaxPollGapSeconds = 3;
// A poll of a running node, with its handshakes, reaches the node within this time.
constexpr double kMaxPollDurationSeconds = 0.6;
// The nodes that return together with a relay have been read within this time.
constexpr double kSettlingSeconds = 3;

bool is_within(double time, const Period& period) {
  return time >= period.start - kToleranceSeconds && time <= period.end + kToleranceSeconds;
}

double get_end(const Outage& outage) {
  return outage.ended_at.value_or(std::numeric_limits<double>::infinity());
}

Period get_possible_period(const Outage& outage) {
  return {outage.last_answer_at, get_end(outage)};
}

// Idle neighbors may not notice such a restart.
bool is_quick_restart(const Outage& outage, double failed_at) {
  return outage.is_restart && get_end(outage) - failed_at <= kReconnectSeconds;
}

// A drain ends after the relay's last media, so only a failure causes a failover at its start.
bool is_failover_at_start(const Outage& outage, double time) {
  return std::abs(time - outage.started_at) <= kToleranceSeconds;
}

// Whether the polls also failed while the neighbors heard the relay, before or after their silence.
bool has_nested_failure(const Outage& outage, const NeighborEvidence& evidence) {
  if (!evidence.silence || outage.failed_poll_count < 2) return false;
  return (evidence.has_exact_start &&
          evidence.silence->start > outage.started_at + 2 * kToleranceSeconds) ||
         (evidence.returned_at &&
          outage.last_failed_poll_at > *evidence.returned_at + kSettlingSeconds);
}

Cause explain_by_failure(double failure_ended_at, Period& silence) {
  if (silence.end <= failure_ended_at + kReconnectSeconds) return Cause::kRelay;
  silence.start = failure_ended_at;
  return Cause::kOther;
}

}  // namespace

Outage& OutageLog::open_outage(double started_at) {
  if (has_open_outage()) return outages_.back();
  if (outages_.size() == kMaxEntryCount) outages_.pop_front();
  if (!last_answer_) return outages_.emplace_back(Outage{.started_at = started_at});
  const bool interrupts_drain = started_at + kMaxPollDurationSeconds <
                                last_answer_->request.start + last_answer_->exit_delay_s;
  return outages_.emplace_back(
      Outage{.last_answer_at = last_answer_->request.start,
             .started_at = started_at,
             .is_start_observed = started_at - last_answer_->request.start <= kMaxPollGapSeconds,
             .is_planned = last_answer_->is_draining && !interrupts_drain,
             .interrupts_drain = interrupts_drain,
             .calls = last_answer_->calls});
}

void OutageLog::close_outage(double ended_at) {
  outages_.back().ended_at = ended_at;
  outages_.back().has_changed = true;
  if (outages_.back().failed_poll_count < 2) outages_.pop_back();
}

void OutageLog::record_answer(PollAnswer answer) {
  if (const double now = answer.request.end; now < settling_answer_at_ - kToleranceSeconds) {
    // The monitor's clock has stepped back.
    settled_at_ = settling_answer_at_ = 0;
    for (std::deque<Outage>* outages : {&outages_, &inferred_outages_}) {
      std::erase_if(*outages, [&](const Outage& outage) { return outage.started_at > now; });
    }
    std::erase_if(slowdowns_, [&](const Slowdown& entry) { return entry.period.start > now; });
  }
  // The monitor has started just before the node.
  if (!last_answer_ && has_open_outage() && outages_.back().failed_poll_count < 2)
    outages_.pop_back();
  if (!last_answer_ && (!has_open_outage() || answer.process_started_at <
                                                  outages_.back().started_at - kToleranceSeconds)) {
    // Only the neighbors can tell whether another process ran before this one.
    if (has_open_outage()) outages_.back().last_answer_at = answer.process_started_at;
    outages_.push_front({.started_at = answer.process_started_at,
                         .ended_at = answer.process_started_at,
                         .is_restart = true});
  } else if (!last_answer_ || answer.process_id != last_answer_->process_id) {
    const bool is_between_polls = !has_open_outage();
    Outage& outage = open_outage(answer.process_started_at);
    if (is_between_polls && outage.is_start_observed) outage.started_at = last_answer_->request.end;
    outage.ended_at = std::max(outage.started_at, answer.process_started_at);
    if (last_answer_) outage.error = "the process was restarted";
    outage.is_restart = outage.has_changed = true;
  }
  if (has_open_outage()) close_outage(answer.request.end);
  // A relay that resumes may answer before its next sampling round notices the stall.
  if (answer.request.start >= settling_answer_at_ + kSampleSeconds) {
    settled_at_ = std::exchange(settling_answer_at_, answer.request.end);
  }
  last_answer_ = std::move(answer);
  review_outages();
}

void OutageLog::record_failure(double request_at, const std::string& error, bool is_port_closed) {
  Outage& outage = open_outage(request_at);
  outage.error = error;
  outage.last_failed_poll_at = request_at;
  // The first poll may have been under way when the process ended.
  if (++outage.failed_poll_count <= 2) outage.is_port_closed |= is_port_closed;
  review_outage(outage);
}

void OutageLog::record_rejection(double now) {
  if (!has_open_outage()) return;
  // A rejection has no process_id, so only a closed port shows that the process was replaced.
  outages_.back().is_restart = outages_.back().is_port_closed;
  close_outage(now);
}

void OutageLog::record_slowdown(const Period& period, double max_delay_s, bool has_kernel_drops,
                                std::optional<double> last_stall_at) {
  std::erase_if(slowdowns_, [&](const Slowdown& slowdown) {
    return slowdown.has_kernel_drops == has_kernel_drops &&
           std::abs(slowdown.period.start - period.start) <= kToleranceSeconds;
  });
  if (slowdowns_.size() == kMaxEntryCount) slowdowns_.pop_front();
  slowdowns_.push_back({period, max_delay_s, has_kernel_drops, last_stall_at.value_or(period.end)});
}

void OutageLog::record_removal(double now, bool is_running) {
  is_removed_ = true;
  Outage& outage = open_outage(now);
  // The process may be a new one if its neighbors have lost it before.
  outage.is_heard |= is_running && !links_.assess_outage(name_, {outage.started_at, now}).silence;
  outage.ended_at = now;
  outage.is_removal = outage.is_restart = outage.has_changed = true;
  if (outage.failed_poll_count == 0) outages_.pop_back();
}

bool OutageLog::is_settled(const Outage& outage) const {
  return outage.is_restart || settled_at_ > get_end(outage) + kSettlingSeconds;
}

bool OutageLog::has_stall(double time, double min_delay_s) const {
  return std::ranges::any_of(slowdowns_, [&](const Slowdown& slowdown) {
    return slowdown.max_delay_s >= min_delay_s &&
           is_within(time, {slowdown.period.start, slowdown.last_stall_at});
  });
}

bool OutageLog::has_failed(const Outage& outage, const NeighborEvidence& evidence) const {
  if (outage.has_nested_failure) return false;
  if (has_stall(outage.started_at, kToleranceSeconds)) return true;
  if (outage.is_heard) return false;
  if (outage.is_restart) {
    // A relay that the monitor could not reach may have been drained meanwhile.
    if (outage.is_confirmed || outage.is_port_closed) return true;
    if (std::isinf(outage.last_answer_at)) return false;
    if (outage.failed_poll_count < 2 ? !outage.is_removal : !last_answer_->has_neighbors) {
      return true;
    }
    // Its neighbors close their links at a removal, before they have a verdict.
    if (is_quick_restart(outage, outage.started_at))
      return evidence.silence || (outage.is_removal && outage.failed_poll_count >= 2);
  }
  if (evidence.reachability == Reachability::kUndecided ||
      (outage.ended_at && !is_settled(outage))) {
    return outage.is_confirmed;
  }
  return evidence.silence || (outage.is_port_closed && !outage.ended_at);
}

void OutageLog::review_outage(Outage& outage) {
  const NeighborEvidence evidence =
      links_.assess_outage(name_, {outage.started_at, get_end(outage)});
  outage.is_heard |= evidence.reachability == Reachability::kHeard &&
                     !(outage.is_restart && outage.is_confirmed) &&
                     !is_quick_restart(outage, outage.started_at);
  if (!outage.is_heard && has_nested_failure(outage, evidence)) {
    outage.is_heard = outage.has_nested_failure = true;
    for (Period silence : links_.list_silences(name_)) {
      if (is_within(silence.start, get_possible_period(outage)))
        explain_unobserved_silence(outage, silence);
    }
  }
  outage.has_changed |= outage.is_removal && !outage.has_silence && evidence.silence;
  outage.has_silence |= evidence.silence.has_value();
  const bool is_confirmed = has_failed(outage, evidence);
  if (is_confirmed != outage.is_confirmed) {
    outage.is_refuted = !is_confirmed;
    outage.is_confirmed = is_confirmed;
    outage.has_changed = true;
  }
  // A drain after the relay's silence or restart is that of its next process.
  const double latest_drain_at =
      std::min(get_end(outage), evidence.silence ? evidence.silence->start + kToleranceSeconds
                                                 : outage.started_at + kReconnectSeconds);
  if (outage.may_interrupt_calls() && !outage.interrupts_drain &&
      links_.has_drain(name_, {outage.last_answer_at, latest_drain_at})) {
    outage.is_planned = outage.has_changed = true;
    outage.is_refuted |= is_confirmed;
  }
  if (!is_confirmed || !evidence.silence) return;
  const double started_at = std::max(evidence.silence->start, outage.last_answer_at);
  outage.has_changed |= started_at < outage.started_at - kSampleSeconds;
  outage.started_at = std::min(outage.started_at, started_at);
}

// Idle neighbors also miss a short crash or stall, so the relay's own report has to exclude both.
void OutageLog::review_inferred_outages(const Outage& poll_outage) {
  if (poll_outage.is_restart || !is_settled(poll_outage)) return;
  for (Outage& outage : inferred_outages_) {
    if (!outage.is_confirmed || !is_within(outage.started_at, get_possible_period(poll_outage)) ||
        has_stall(outage.started_at, kSampleSeconds) ||
        links_.assess_outage(name_, {outage.started_at, get_end(outage)}).reachability !=
            Reachability::kHeard) {
      continue;
    }
    outage.is_confirmed = false;
    outage.is_refuted = outage.has_changed = true;
  }
}

void OutageLog::review_outages() {
  for (Outage& outage : outages_) {
    if (settled_at_ > std::max(get_end(outage), outage.last_failed_poll_at) + 2 * kReconnectSeconds)
      continue;
    review_outage(outage);
    review_inferred_outages(outage);
  }
  for (Outage& outage : inferred_outages_) {
    if (outage.is_nested && !outage.is_start_observed) add_nested_calls(outage);
  }
}

void OutageLog::add_nested_calls(Outage& outage) const {
  if (std::ranges::none_of(failover_times_,
                           std::bind_front(is_failover_at_start, std::cref(outage))))
    return;
  std::set<CallId> calls;
  for (Silence& silence : links_.list_silences(name_)) {
    if (std::abs(silence.start - outage.started_at) <= kToleranceSeconds)
      calls.merge(silence.calls);
  }
  outage.calls.assign(calls.begin(), calls.end());
  outage.is_start_observed = outage.has_changed = true;
}

void OutageLog::add_inferred_outage(const Period& period, const Outage& poll_outage) {
  for (Outage& outage : inferred_outages_) {
    if (!is_within(period.start, {outage.started_at, get_end(outage)})) continue;
    outage.has_changed |= period.start < outage.started_at - kSampleSeconds ||
                          period.end > get_end(outage) + kSampleSeconds;
    outage.started_at = std::min(outage.started_at, period.start);
    outage.ended_at = std::max(get_end(outage), period.end);
    return;
  }
  if (inferred_outages_.size() == kMaxEntryCount) inferred_outages_.pop_front();
  Outage& outage = inferred_outages_.emplace_back(Outage{.started_at = period.start,
                                                         .ended_at = period.end,
                                                         .error = kInferredOutageError,
                                                         .is_confirmed = true});
  const double start_delay_s = period.start - poll_outage.started_at;
  outage.is_nested =
      poll_outage.failed_poll_count >= 2 &&
      (poll_outage.is_heard || (!poll_outage.is_confirmed && start_delay_s > kReconnectSeconds));
  if (outage.is_nested && poll_outage.may_interrupt_calls() &&
      start_delay_s <= 2 * kToleranceSeconds &&
      !links_.has_drain(name_, {poll_outage.last_answer_at, period.start + kToleranceSeconds})) {
    outage.is_start_observed = true;
    outage.calls = poll_outage.calls;
  }
}

Cause OutageLog::explain_unobserved_silence(Outage& outage, Period& silence) {
  const NeighborEvidence evidence = links_.assess_outage(name_, silence);
  const bool ends_with_restart =
      is_quick_restart(outage, silence.start) && silence.end >= get_end(outage) - kToleranceSeconds;
  if (!ends_with_restart && evidence.reachability != Reachability::kUnheard) {
    if (evidence.reachability == Reachability::kUndecided) return Cause::kUndecided;
    // Idle neighbors do not notice a short crash of an earlier process, so no link is named.
    return outage.is_restart && silence.end - silence.start <= kReconnectSeconds &&
                   silence.end < get_end(outage)
               ? Cause::kRelay
               : Cause::kOther;
  }
  if (!is_settled(outage) && !outage.is_heard &&
      silence.end >= outage.started_at - kToleranceSeconds) {
    if (!outage.is_start_observed && silence.start < outage.started_at) {
      outage.started_at = std::max(silence.start, outage.last_answer_at);
      outage.has_changed = true;
    }
    review_outage(outage);
    return Cause::kUndecided;
  }
  const Period common_silence = evidence.silence.value_or(silence);
  const Period failure{common_silence.start, std::min(common_silence.end, get_end(outage))};
  if (failure.start < failure.end) add_inferred_outage(failure, outage);
  return explain_by_failure(failure.end, silence);
}

Cause OutageLog::explain_silence(Period& silence) {
  bool is_link_failure = false;
  for (Outage& outage : outages_) {
    if (!is_within(silence.start, get_possible_period(outage))) continue;
    if (outage.is_confirmed && silence.start >= outage.started_at - 2 * kToleranceSeconds) {
      if (!is_settled(outage)) return Cause::kUndecided;
      if (explain_by_failure(get_end(outage), silence) == Cause::kRelay) return Cause::kRelay;
    } else if (const Cause cause = explain_unobserved_silence(outage, silence);
               cause != Cause::kOther) {
      return cause;
    }
    is_link_failure = !outage.ended_at;
  }
  for (const Slowdown& slowdown : slowdowns_) {
    if (slowdown.max_delay_s >= kSampleSeconds / 2 && is_within(silence.start, slowdown.period) &&
        explain_by_failure(silence.start + slowdown.max_delay_s, silence) == Cause::kRelay) {
      return Cause::kRelay;
    }
  }
  return is_link_failure || settled_at_ > silence.start + kSampleSeconds ? Cause::kOther
                                                                         : Cause::kUndecided;
}

Cause OutageLog::explain_unobserved_failover(const Outage& outage, double time) {
  bool has_silence = false;
  for (Period silence : links_.list_silences(name_)) {
    if (!is_within(time, silence)) continue;
    has_silence = true;
    if (explain_silence(silence) == Cause::kUndecided && !outage.is_confirmed) {
      return Cause::kUndecided;
    }
  }
  if (!has_silence) {
    if (links_.assess_outage(name_, {time, time}).reachability == Reachability::kUndecided) {
      return Cause::kUndecided;
    }
    // The restart took less than a silence.
    if (outage.is_restart && time < get_end(outage) &&
        time >= get_end(outage) - kToleranceSeconds) {
      add_inferred_outage({time, get_end(outage)}, outage);
    }
  }
  const auto is_cause = [&](const Outage& failure) {
    return failure.is_confirmed && is_failover_at_start(failure, time);
  };
  if (std::ranges::any_of(inferred_outages_, is_cause) ||
      (has_silence && !outage.is_restart && is_cause(outage))) {
    return Cause::kRelay;
  }
  return outage.is_heard || outage.is_confirmed || is_settled(outage) ? Cause::kOther
                                                                      : Cause::kUndecided;
}

Cause OutageLog::explain_failover(double time) {
  failover_times_.insert(std::round(time));
  if (failover_times_.size() > kMaxEntryCount) failover_times_.erase(failover_times_.begin());
  return explain_disruption(time, /*is_loss=*/false);
}

bool OutageLog::is_report_overdue(double time, double deadline) const {
  const bool is_absent =
      is_removed_ || (has_open_outage() && outages_.back().last_failed_poll_at > deadline);
  return is_absent && std::ranges::none_of(links_.list_silences(name_), [&](const Period& silence) {
           return is_within(time, silence);
         });
}

bool OutageLog::outlasts_slowdowns(const Period& silence) const {
  const auto is_during_outage = [&](const Outage& outage) {
    return is_within(silence.start, get_possible_period(outage));
  };
  const auto is_cause = [&](const Slowdown& slowdown) {
    const double ended_at =
        slowdown.has_kernel_drops ? slowdown.period.end : silence.start + slowdown.max_delay_s;
    return is_within(silence.start, slowdown.period) && silence.end <= ended_at + kReconnectSeconds;
  };
  return std::ranges::none_of(outages_, is_during_outage) &&
         std::ranges::none_of(slowdowns_, is_cause);
}

Cause OutageLog::explain_disruption(double time, bool is_loss) {
  const double deadline =
      time + kToleranceSeconds +
      (is_loss ? to_seconds(telemetry::InterfaceSendLoss::kComparisonDuration) : 0);
  const bool is_overdue = is_loss && is_report_overdue(time, deadline);
  for (const Outage& outage : outages_) {
    if (!is_within(time, get_possible_period(outage))) continue;
    // A relay that has been heard since its drain can fail again.
    if (outage.is_planned &&
        (!outage.is_heard ||
         links_.has_drain(name_, {time - kSettlingSeconds, time + kToleranceSeconds})))
      continue;
    if (outage.interrupts_calls()) return Cause::kRelay;
    if (outage.is_restart && outage.is_confirmed && outage.failed_poll_count > 0 &&
        is_failover_at_start(outage, time)) {
      return Cause::kRelay;
    }
    const Cause cause = explain_unobserved_failover(outage, time);
    if (cause == Cause::kRelay || (cause == Cause::kUndecided && !is_overdue)) return cause;
  }
  if (has_stall(time, kSampleSeconds)) return Cause::kRelay;
  for (const Slowdown& slowdown : slowdowns_) {
    if ((slowdown.has_kernel_drops || !is_loss) && is_within(time, slowdown.period))
      return Cause::kRelay;
  }
  return settled_at_ > deadline || is_overdue ? Cause::kOther : Cause::kUndecided;
}

bool OutageLog::was_running(double time) const {
  const auto is_absence = [&](const Outage& outage) {
    return !outage.is_heard && time > outage.last_answer_at && time < get_end(outage);
  };
  const bool is_observed = has_open_outage() || (last_answer_ && last_answer_->request.end >= time);
  return is_observed && std::ranges::none_of(outages_, is_absence) &&
         !has_stall(time, kSampleSeconds);
}

const Outage* OutageLog::find_current_outage() const {
  return has_open_outage() && outages_.back().is_reportable() ? &outages_.back() : nullptr;
}

std::vector<Outage> OutageLog::take_outages() {
  review_outages();
  std::vector<Outage> result;
  for (std::deque<Outage>* outages : {&inferred_outages_, &outages_}) {
    for (Outage& outage : *outages) {
      if (!outage.is_reportable() || (outage.ended_at && !outage.has_changed)) continue;
      outage.was_refuted |= outage.is_refuted;
      result.push_back(outage);
      outage.is_refuted = false;
      if (!std::exchange(outage.has_changed, false)) result.back().calls.clear();
    }
  }
  return result;
}

}  // namespace listcast::monitor
