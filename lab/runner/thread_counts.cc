#include "lab/runner/thread_counts.h"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "lab/load/media_source.h"

namespace listcast::lab {
namespace {

// Each of these loads keeps one thread about 40% busy, which leaves room for keyframe bursts.
constexpr double kGeneratorPacketsPerSecond = 110'000;
constexpr double kGeneratorParticipantCount = 12'000;
constexpr double kProxyPacketsPerSecond = 100'000;
constexpr double kProxyNodeCount = 150;

size_t count_usable_cpus() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : 1;
}

size_t round_thread_count(double needed_count, size_t limit) {
  return std::clamp<size_t>(std::ceil(needed_count), 1, std::max<size_t>(limit, 1));
}

}  // namespace

ThreadCounts choose_thread_counts(const Scenario& scenario, const ClusterLayout& layout,
                                  const Workload& workload, double growth_factor) {
  double home_link_packet_rate = 0;
  double relay_link_packet_rate = 0;
  for (const PlannedCall& call : workload.get_calls()) {
    double sent_packet_rate = 0;
    std::set<size_t> sites;
    for (const uint32_t participant : call.participants) {
      const PlannedParticipant& plan = workload.get_participants()[participant];
      sent_packet_rate += estimate_packet_rate(scenario.media[plan.media_profile]);
      sites.insert(plan.site);
    }
    home_link_packet_rate += sent_packet_rate * call.participants.size();
    relay_link_packet_rate += sent_packet_rate * (sites.size() - 1);
  }

  const Machines& machines = layout.machines;
  const double participant_share =
      machines.own_index < layout.first_participant_machine
          ? 0
          : growth_factor / (machines.get_count() - layout.first_participant_machine);
  const double local_node_count = std::ranges::count_if(
      layout.nodes, [&](const NodeLayout& node) { return layout.is_local(node); });
  const double node_share = growth_factor * local_node_count / layout.nodes.size();
  const size_t cpu_count = count_usable_cpus();
  // A dedicated participant machine runs no nodes.
  const size_t generator_limit = machines.is_distributed() ? cpu_count - 1 : cpu_count * 9 / 16;
  return {round_thread_count(
              participant_share * (home_link_packet_rate / kGeneratorPacketsPerSecond +
                                   workload.get_participants().size() / kGeneratorParticipantCount),
              generator_limit),
          round_thread_count(node_share * relay_link_packet_rate / kProxyPacketsPerSecond +
                                 local_node_count / kProxyNodeCount,
                             cpu_count / 6)};
}

}  // namespace listcast::lab
