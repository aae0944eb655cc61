#include "monitor/directory_outage_log.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "monitor/event_key.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

// The directory of a cluster that starts together with this monitor works within this time.
constexpr double kStartSeconds = 10;

std::string describe_cause(const ShardHealth& health) {
  std::vector<std::string> causes;
  causes.reserve(health.blockers.size());
  for (const ShardBlocker& blocker : health.blockers) {
    causes.push_back(fmt::format("{}: {}", blocker.node, blocker.cause));
  }
  return causes.empty() ? "the replicas were recovering"
                        : fmt::format("{}", fmt::join(causes, "; "));
}

}  // namespace

json DirectoryOutageLog::add_sample(double now, const ShardHealth& health) {
  was_available_ |= health.available_count > 0 && health.blocked_shards.empty();
  json events = json::array();
  std::set<uint32_t> new_shards = health.blocked_shards;
  std::erase_if(outages_, [&](ShardOutage& outage) {
    // After a pause of this monitor, the time in between is unknown.
    const bool is_active = now - outage.period.end <= kMaxRoundIntervalSeconds &&
                           std::ranges::includes(health.blocked_shards, outage.shards);
    if (is_active) {
      for (const uint32_t shard : outage.shards) new_shards.erase(shard);
      outage.period.end = std::max(outage.period.end, now);
      if (!health.blockers.empty()) outage.cause = describe_cause(health);
      outage.is_reported |= was_available_ || now - outage.period.start >= kStartSeconds;
    }
    if (outage.is_reported) {
      events.push_back({{"kind", kDirectoryOutageKind},
                        {"hop", {{"type", "directory"}}},
                        {"active", is_active},
                        {"started_at", outage.period.start},
                        {"last_seen_at", outage.period.end},
                        {"shards", outage.shards},
                        {"cause", outage.cause},
                        {"calls", json::array()}});
    }
    return !is_active;
  });
  // One sample may only show that the polls were late.
  if (!new_shards.empty()) outages_.push_back({new_shards, {now, now}, describe_cause(health)});
  return events;
}

}  // namespace listcast::monitor
