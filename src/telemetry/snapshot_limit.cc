#include "telemetry/snapshot_limit.h"

namespace listcast::telemetry {
namespace {

// Returns the number of removed episodes.
template <typename Episodes>
size_t keep_worst(size_t limit, Episodes& episodes, const auto& get_severity) {
  if (episodes.size() <= limit) return 0;
  const size_t removed_count = episodes.size() - limit;
  std::ranges::nth_element(episodes, episodes.begin() + limit, std::greater(), get_severity);
  episodes.resize(limit);
  return removed_count;
}

bool is_overlay_verdict(const Verdict& verdict) {
  return !is_client_hop(verdict.key.hop.type);
}

}  // namespace

size_t limit_episodes(size_t limit, Snapshot& snapshot) {
  keep_worst(limit, snapshot.degradations,
             [](const Degradation& episode) { return episode.detail.peak.get_ratio(); });
  keep_worst(limit, snapshot.failovers,
             [](const Failover& episode) { return episode.detail.packet_count; });
  return keep_worst(limit + std::ranges::count_if(snapshot.verdicts, is_overlay_verdict),
                    snapshot.verdicts, [](const Verdict& verdict) {
                      return std::pair(is_overlay_verdict(verdict),
                                       verdict.detail.current.count.get_ratio());
                    });
}

}  // namespace listcast::telemetry
