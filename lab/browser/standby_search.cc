#include "lab/browser/standby_search.h"

namespace listcast::browser {
namespace {

constexpr Duration kMinProbeDelay = 2s;
constexpr Duration kMinDelayAfterAnswer = 40s;

}  // namespace

std::string StandbySearch::take_better_url(TimePoint now, const std::string& active_url,
                                           const std::string& standby_url,
                                           const std::string& record) {
  if (probe_) {
    probe_->poll_socket(now);
    if (probe_->is_pending()) return {};
    const std::string url = probe_->get_url();
    const bool has_answered = !probe_->get_result().empty();
    // A failover needs no directory.
    const bool is_usable = probe_->get_result().value("has_room", false);
    probe_.reset();
    schedule_probe(now, has_answered ? kMinDelayAfterAnswer : kMinProbeDelay);
    if (is_usable) return url;
    gateways_.demote_gateway(now, url);
  }
  if (now < probe_time_) return {};
  const std::string url = gateways_.find_better_standby_url(now, active_url, standby_url);
  if (!url.empty() && start_time_ != kNever) probe_.emplace(now, page_.network, url, record);
  start_time_ = url.empty() ? kNever : std::min(start_time_, now);
  schedule_probe(now, kMinProbeDelay);
  return {};
}

void StandbySearch::postpone_probe(TimePoint now) {
  schedule_probe(now, kMinDelayAfterAnswer);
}

void StandbySearch::reset() {
  start_time_ = kNever;
  probe_time_ = {};
  probe_.reset();
}

void StandbySearch::schedule_probe(TimePoint now, Duration min_delay) {
  const Duration delay = std::max(min_delay, (now - std::min(start_time_, now)) / 2);
  probe_time_ = now + page_.random.draw_duration(delay / 2, delay);
}

}  // namespace listcast::browser
