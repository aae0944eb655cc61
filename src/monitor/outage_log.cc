#include "monitor/outage_log.h"

#include <cmath>
#include <utility>

#include "telemetry/link_outage.h"

namespace listcast::monitor {
namespace {

constexpr size_t kMaxEntryCount = 64;
const double kSampleSeconds = to_seconds(telemetry::kSampleInterval);
// Between two observers of one moment: their sampling, and the alignment of their clocks.
constexpr double kToleranceSeconds = 1.5;
// An idle link takes up to this long to notice its peer's failure, or its return.
const double kReconnectSeconds = to_seconds(telemetry::kReconnectTimeout);

bool is_within(double time, const Period& period) {
  return time >= period.start - kToleranceSeconds && time <= period.end + kToleranceSeconds;
}

Period get_possible_period(const Outage& outage) {
  return {outage.last_answer_at, outage.ended_at.value_or(std::numeric_limits<double>::infinity())};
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
  return outages_.emplace_back(Outage{.last_answer_at = last_answer_->request.start,
                                      .started_at = started_at,
                                      .is_planned = last_answer_->is_draining,
                                      .calls = last_answer_->calls});
}

void OutageLog::record_answer(PollAnswer answer) {
  if (!last_answer_ || answer.process_id != last_answer_->process_id) {
    // Before the first answer, only a neighbor can confirm that another process ran earlier.
    Outage& outage =
        open_outage(last_answer_ ? last_answer_->request.end : answer.process_started_at);
    outage.is_confirmed |= last_answer_.has_value();
    outage.ended_at = std::max(outage.started_at, answer.process_started_at);
    outage.error = "the process was restarted";
    outage.has_changed = true;
  } else if (has_open_outage()) {
    outages_.back().ended_at = answer.request.end;
    outages_.back().has_changed = true;
    if (!outages_.back().is_reportable()) outages_.pop_back();
  }
  // A relay that resumes may answer before its next sampling round notices the stall.
  if (answer.request.start >= settling_answer_at_ + kSampleSeconds) {
    settled_at_ = std::exchange(settling_answer_at_, answer.request.end);
  }
  last_answer_ = std::move(answer);
}

void OutageLog::record_failure(double request_at, const std::string& error, bool is_port_closed) {
  Outage& outage = open_outage(request_at);
  outage.error = error;
  ++outage.failed_poll_count;
  if (is_port_closed && !outage.is_confirmed) outage.is_confirmed = outage.has_changed = true;
}

void OutageLog::record_slowdown(const Period& period, double max_delay_s) {
  std::erase_if(slowdowns_, [&](const Slowdown& slowdown) {
    return std::abs(slowdown.period.start - period.start) <= kToleranceSeconds;
  });
  if (slowdowns_.size() == kMaxEntryCount) slowdowns_.pop_front();
  slowdowns_.push_back({period, max_delay_s});
}

Cause OutageLog::explain_silence(Period& silence) {
  for (Outage& outage : outages_) {
    const Period period = get_possible_period(outage);
    if (!is_within(silence.start, period)) continue;
    const bool is_before_first_answer = std::isinf(period.start);
    const bool is_same_failure =
        is_before_first_answer
            ? silence.end >= outage.started_at - kToleranceSeconds
            : outage.is_reportable() && silence.start <= outage.started_at + kReconnectSeconds;
    if (is_same_failure) {
      const double started_at = std::min(outage.started_at, std::max(silence.start, period.start));
      outage.has_changed |= !outage.is_confirmed || started_at < outage.started_at - kSampleSeconds;
      outage.is_confirmed = true;
      outage.started_at = started_at;
    }
    if (outage.is_confirmed || is_before_first_answer) {
      if (explain_by_failure(period.end, silence) == Cause::kRelay) return Cause::kRelay;
    } else if (!outage.ended_at) {
      return Cause::kUndecided;
    }
  }
  for (const Slowdown& slowdown : slowdowns_) {
    if (slowdown.max_delay_s >= kSampleSeconds / 2 && is_within(silence.start, slowdown.period) &&
        explain_by_failure(silence.start + slowdown.max_delay_s, silence) == Cause::kRelay) {
      return Cause::kRelay;
    }
  }
  return settled_at_ > silence.start + kSampleSeconds ? Cause::kOther : Cause::kUndecided;
}

Cause OutageLog::explain_failover(double time) const {
  for (const Outage& outage : outages_) {
    if (!is_within(time, get_possible_period(outage))) continue;
    if (outage.interrupts_calls() && time >= outage.started_at - kReconnectSeconds) {
      return Cause::kRelay;
    }
    if (!outage.is_confirmed && !outage.ended_at) return Cause::kUndecided;
  }
  for (const Slowdown& slowdown : slowdowns_) {
    if (is_within(time, slowdown.period)) return Cause::kRelay;
  }
  return settled_at_ > time + kToleranceSeconds ? Cause::kOther : Cause::kUndecided;
}

const Outage* OutageLog::find_current_outage() const {
  return has_open_outage() && outages_.back().is_reportable() ? &outages_.back() : nullptr;
}

std::vector<Outage> OutageLog::take_outages() {
  std::vector<Outage> outages;
  for (Outage& outage : outages_) {
    if (!outage.is_reportable() || (outage.ended_at && !outage.has_changed)) continue;
    outages.push_back(outage);
    if (!std::exchange(outage.has_changed, false)) outages.back().calls.clear();
  }
  return outages;
}

}  // namespace listcast::monitor
