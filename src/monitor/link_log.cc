#include "monitor/link_log.h"

#include <algorithm>
#include <cmath>

namespace listcast::monitor {
namespace {

constexpr size_t kMaxLinkSilenceCount = 64;
constexpr size_t kMaxNodeDrainCount = 64;
constexpr size_t kFailedPollLimit = 2;

// Returns whether one of `silences` covers the start of `outage`, and adds it to `evidence`.
// `responsive_link_uptime` is the time in which a link that works at its end has been observed.
bool match_silences(const std::deque<Silence>& silences, const Period& outage,
                    const std::optional<Period>& responsive_link_uptime,
                    NeighborEvidence& evidence) {
  bool is_silent = false;
  for (const Silence& silence : silences) {
    if (silence.end < outage.start - kToleranceSeconds ||
        silence.start >
            std::min(outage.start + kReconnectSeconds, outage.end + kToleranceSeconds)) {
      continue;
    }
    is_silent = true;
    // A link that was already dead says nothing about the node.
    if (silence.start < outage.start - 2 * kToleranceSeconds) continue;
    const Period earlier = evidence.silence.value_or(silence);
    evidence.silence = {std::min(earlier.start, silence.start), std::min(earlier.end, silence.end)};
    evidence.has_exact_start |= !silence.calls.empty();
    if (responsive_link_uptime && responsive_link_uptime->start <= silence.start &&
        responsive_link_uptime->end > silence.end) {
      evidence.returned_at = std::min(evidence.returned_at.value_or(silence.end), silence.end);
    }
  }
  return is_silent;
}

}  // namespace

void LinkLog::add_reporter(const std::string& reporter) {
  const std::lock_guard lock(mutex_);
  auto& [name, entry] = *reporters_.try_emplace(reporter).first;
  if (entry.read_at) return;
  entry.remaining_poll_count = kFailedPollLimit;
  unread_reporters_[name] = &entry;
}

void LinkLog::remove_reporter(const std::string& reporter) {
  const std::lock_guard lock(mutex_);
  unread_reporters_.erase(reporter);
  absl::erase_if(witnesses_, [&](auto& entry) {
    entry.second.erase(reporter);
    return entry.second.empty();
  });
  reporters_.erase(reporter);
}

void LinkLog::record_links(const std::string& reporter, const Period& uptime,
                           const std::vector<InboundLink>& links) {
  const std::lock_guard lock(mutex_);
  auto& [name, entry] = *reporters_.try_emplace(reporter).first;
  unread_reporters_.erase(name);
  absl::flat_hash_map<std::string, Link> next_links;
  for (const InboundLink& link : links) {
    double observed_since = entry.read_at ? uptime.end : uptime.start;
    if (const auto known = entry.links.find(link.neighbor); known != entry.links.end()) {
      observed_since = std::clamp(known->second.observed_since, uptime.start,
                                  std::max(uptime.start, uptime.end));
    } else {
      witnesses_[link.neighbor][name] = &entry;
    }
    next_links[link.neighbor] = {observed_since, link.is_responsive};
  }
  entry.links = std::move(next_links);
  entry.read_at = uptime.end;
  entry.remaining_poll_count = kFailedPollLimit;
}

void LinkLog::record_failure(const std::string& reporter) {
  const std::lock_guard lock(mutex_);
  size_t& count = reporters_[reporter].remaining_poll_count;
  if (count > 0 && --count == 0) unread_reporters_.erase(reporter);
}

void LinkLog::record_silence(const std::string& reporter, const std::string& node,
                             const Period& silence, const std::vector<CallId>& calls) {
  const std::lock_guard lock(mutex_);
  auto& [name, entry] = *reporters_.try_emplace(reporter).first;
  std::deque<Silence>& silences = entry.silences[node];
  if (silences.empty()) witnesses_[node][name] = &entry;
  for (Silence& known : silences) {
    if (std::abs(known.start - silence.start) > kToleranceSeconds) continue;
    known.end = std::max(known.end, silence.end);
    return;
  }
  if (silences.size() == kMaxLinkSilenceCount) silences.pop_front();
  silences.push_back({silence, {calls.begin(), calls.end()}});
}

void LinkLog::record_drain(const std::string& node, double time) {
  const std::lock_guard lock(mutex_);
  std::deque<double>& times = drain_times_[node];
  for (double& known_time : times) {
    if (std::abs(known_time - time) > kToleranceSeconds) continue;
    known_time = std::min(known_time, time);
    return;
  }
  if (times.size() == kMaxNodeDrainCount) times.pop_front();
  times.push_back(time);
}

bool LinkLog::has_drain(const std::string& node, const Period& period) const {
  const std::lock_guard lock(mutex_);
  const auto times = drain_times_.find(node);
  return times != drain_times_.end() && std::ranges::any_of(times->second, [&](double time) {
           return time >= period.start && time <= period.end;
         });
}

const LinkLog::ReporterIndex& LinkLog::get_witnesses(const std::string& node) const {
  static const ReporterIndex kNone;
  const auto entry = witnesses_.find(node);
  return entry == witnesses_.end() ? kNone : entry->second;
}

NeighborEvidence LinkLog::assess_outage(const std::string& node, const Period& outage) const {
  const double report_deadline =
      std::min(outage.start + kReconnectSeconds, outage.end + kToleranceSeconds);
  NeighborEvidence evidence;
  bool is_heard = false;
  const std::lock_guard lock(mutex_);
  const ReporterIndex& witnesses = get_witnesses(node);
  if (std::ranges::any_of(unread_reporters_, [&](const auto& entry) {
        return entry.first != node && !witnesses.contains(entry.first);
      })) {
    evidence.reachability = Reachability::kUndecided;
  }
  for (const auto& [name, witness] : witnesses) {
    const Reporter& reporter = *witness;
    const auto link = reporter.links.find(node);
    std::optional<Period> uptime;
    if (reporter.read_at && link != reporter.links.end() && link->second.is_responsive) {
      uptime = {link->second.observed_since, *reporter.read_at};
    }
    if (const auto silences = reporter.silences.find(node);
        name == node || (silences != reporter.silences.end() &&
                         match_silences(silences->second, outage, uptime, evidence))) {
      continue;
    }
    if (reporter.read_at) {
      if (!uptime || uptime->start > outage.start) continue;
      is_heard |= uptime->end > report_deadline;
    }
    if (reporter.remaining_poll_count > 0) evidence.reachability = Reachability::kUndecided;
  }
  if (is_heard) evidence.reachability = Reachability::kHeard;
  return evidence;
}

std::vector<Silence> LinkLog::list_silences(const std::string& node) const {
  std::vector<Silence> result;
  const std::lock_guard lock(mutex_);
  for (const auto& [name, reporter] : get_witnesses(node)) {
    if (const auto silences = reporter->silences.find(node); silences != reporter->silences.end()) {
      std::ranges::copy(silences->second, std::back_inserter(result));
    }
  }
  return result;
}

std::map<std::string, double> LinkLog::list_heard_nodes() const {
  absl::flat_hash_map<std::string, double> times;
  const std::lock_guard lock(mutex_);
  for (const auto& [name, reporter] : reporters_) {
    if (reporter.remaining_poll_count == 0) continue;
    for (const auto& [neighbor, link] : reporter.links) {
      if (!link.is_responsive) continue;
      double& time = times[neighbor];
      time = std::max(time, reporter.read_at.value_or(0));
    }
  }
  return {times.begin(), times.end()};
}

}  // namespace listcast::monitor
