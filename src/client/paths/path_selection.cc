#include "client/paths/path_selection.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace listcast::client {
namespace {

using enum Reachability;
using Paths = std::vector<const PathSummary*>;

// Returns the first of the paths with the lowest cost, or null if there is none.
template <typename CostFunction>
const PathSummary* find_best_path(const Paths& paths, CostFunction get_cost) {
  const auto best =
      std::ranges::min_element(paths, {}, [&](const PathSummary* path) { return get_cost(*path); });
  return best != paths.end() ? *best : nullptr;
}

bool is_overdue(const PathSummary& path) {
  return path.reachability >= kSuspect;
}

bool is_usable(const PathSummary& path) {
  return path.reachability != kDown && !path.is_degraded();
}

bool shares_machine(const PathSummary& first, const PathSummary& second) {
  return first.machine && first.machine == second.machine && first.site == second.site;
}

// Returns `paths` with the relays on the first usable one's machine after the others of its site.
Paths defer_siblings(std::span<const PathSummary> paths) {
  Paths order(paths.size());
  std::ranges::transform(paths, order.begin(), [](const PathSummary& path) { return &path; });
  const auto first = std::ranges::find_if(order, [](const auto* path) { return is_usable(*path); });
  if (first == order.end()) return order;
  const auto site_end = std::find_if(
      first, order.end(), [&](const auto* path) { return path->site != (*first)->site; });
  std::stable_partition(first + 1, site_end,
                        [&](const auto* path) { return !shares_machine(**first, *path); });
  return order;
}

Paths list_standbys(std::span<const PathSummary> paths, const PathSummary& primary,
                    const PathPolicy& policy) {
  Paths standbys;
  for (const PathSummary& path : paths) {
    if (&path == &primary || path.reachability == kDetached || path.reachability == kDown) continue;
    if (path.reachability != kConnecting ||
        std::ranges::count(policy.published_relays, path.relay) > 0) {
      standbys.push_back(&path);
    }
  }
  return standbys;
}

// It need not have answered its probe: sending to a failed relay loses no more than waiting would.
const PathSummary* find_replacement(const Paths& standbys) {
  return find_best_path(standbys, [](const PathSummary& path) {
    return std::pair(is_overdue(path), path.is_degraded() ? path.service : Service::kNormal);
  });
}

const PathSummary& replace_isolated_primary(const PathSummary& primary, Paths candidates) {
  std::erase_if(candidates, [&](const PathSummary* path) {
    // Overloaded relays lose their links for moments, and following that would add to the load.
    return (primary.is_busy && (path->is_busy || !path->has_recent_answer)) || is_overdue(*path) ||
           path->service == Service::kUnreported ||
           (path->service == Service::kIsolated && path->is_starting);
  });
  if (!primary.is_starting) candidates.push_back(&primary);
  // If every relay is isolated, the members can hear each other only on a common one.
  const PathSummary* best = find_best_path(candidates, [](const PathSummary& path) {
    return std::tuple(path.service, path.service == Service::kIsolated ? path.site : 0, &path);
  });
  return best != nullptr ? *best : primary;
}

// Returns the relay for which a working primary should be left, or null.
const PathSummary* find_improvement(const PathSummary& primary, const Paths& standbys) {
  for (const PathSummary* path : standbys) {
    if (path->service != Service::kNormal || is_overdue(*path)) continue;
    const bool is_preferred =
        path < &primary && !path->is_avoided &&
        (!path->is_held_down || (primary.is_held_down && !path->has_just_recovered));
    if (primary.is_degraded() || is_preferred) return path;
  }
  return nullptr;
}

PublishedRelays select_published_relays(const PathSummary& primary, Paths standbys) {
  PublishedRelays relays{primary.relay};
  for (size_t index = 1; index < relays.size() && !standbys.empty(); ++index) {
    const PathSummary* best = find_best_path(standbys, [&](const PathSummary& path) {
      return std::tuple(path.is_degraded(), (path.site == primary.site) != (index == 1),
                        path.is_closing, shares_machine(primary, path));
    });
    relays[index] = best->relay;
    std::erase(standbys, best);
  }
  return relays;
}

}  // namespace

std::vector<RelayId> list_required_relays(std::span<const PathSummary> paths) {
  constexpr size_t kRelayCount = std::tuple_size_v<PublishedRelays>;
  const bool is_single_site = std::ranges::all_of(
      paths, [&](const PathSummary& path) { return path.site == paths.front().site; });
  const size_t site_limit = is_single_site ? kRelayCount : kRelayCount - 1;
  std::vector<RelayId> relays;
  std::vector<topology::SiteIndex> usable_sites;
  for (const PathSummary* path : defer_siblings(paths)) {
    if (usable_sites.size() == kRelayCount) break;
    if (std::cmp_equal(std::ranges::count(usable_sites, path->site), site_limit)) continue;
    relays.push_back(path->relay);
    if (is_usable(*path)) usable_sites.push_back(path->site);
  }
  return relays;
}

PathPlan select_paths(std::span<const PathSummary> paths, const PathPolicy& policy) {
  const PathSummary& previous =
      *std::ranges::find(paths, policy.published_relays[0], &PathSummary::relay);
  const Paths candidates = list_standbys(paths, previous, policy);
  PathPlan plan{.relays = policy.published_relays, .media_relay = previous.relay};
  const PathSummary* primary = &previous;
  const PathSummary* replacement = find_replacement(candidates);
  if (previous.reachability == kDown || previous.reachability == kDetached) {
    if (replacement == nullptr) return plan;
    primary = replacement;
  } else if (policy.is_overloaded && previous.service != Service::kDraining) {
    return plan;
  } else if (replacement && !is_overdue(*replacement) &&
             (previous.reachability == kSilent
                  ? replacement->is_distant && !policy.has_host_stalled
                  : policy.is_primary_unconfirmed && is_overdue(previous))) {
    // Waiting for a distant standby's answer would add its round trip to the gap. One that
    // has answered a probe from before this silence still owes the answer to the next.
    primary = replacement;
  } else if (previous.service == Service::kIsolated) {
    primary = &replace_isolated_primary(previous, candidates);
  } else if (const PathSummary* improvement = find_improvement(previous, candidates)) {
    if (improvement->has_recent_answer) {
      primary = improvement;
    } else {
      plan.candidate_relay = improvement->relay;
    }
  }

  const Paths standbys = list_standbys(paths, *primary, policy);
  plan.relays = select_published_relays(*primary, standbys);
  plan.media_relay = primary->relay;
  const PathSummary* standby = find_replacement(standbys);
  if (standby == nullptr || standby->reachability == kConnecting) return plan;
  // Copies would deepen the overload that has made the primary late.
  if (primary->is_busy && standby->is_busy) return plan;
  if (primary->reachability == kStalled && standby->reachability == kResponsive &&
      standby->service != Service::kIsolated) {
    // Video is never sent twice, so a wrong verdict cannot overload the uplink.
    plan.media_relay = standby->relay;
    plan.duplicate_relay = primary->relay;
  } else if (policy.duplicates_audio ||
             (primary->reachability >= kProbing && !is_overdue(*standby) &&
              ((is_overdue(*primary) && !primary->has_recent_datagram) || standby->is_distant ||
               primary->is_distant))) {
    // A primary that is still heard is probably behind a queue on the uplink, so a near standby's
    // answer is awaited.
    plan.duplicate_relay = standby->relay;
  }
  return plan;
}

}  // namespace listcast::client
