#include "lab/runner/cpu_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <future>
#include <set>

#include "io/cpu_affinity.h"
#include "lab/load/media_source.h"
#include "lab/network/emulator_thread.h"

namespace listcast::lab {
namespace {

// Each of these loads keeps one thread about 40% busy, which leaves room for keyframe bursts.
// Members without media cost that much only while a failure makes them all reconnect.
constexpr double kGeneratorPacketsPerSecond = 110'000;
constexpr double kGeneratorParticipantCount = 1000;
constexpr double kGeneratorJoinsPerSecond = 150;
constexpr double kProxyJoinsPerSecond = 500;
constexpr double kProxyPacketsPerSecond = 200'000;
// Lightly loaded relays send no batches and sleep, so each datagram costs the proxy a wakeup.
constexpr double kUnbatchedProxyPacketsPerSecond = 10'000;

// Without relays, the generator also encrypts and sends every copy that it receives.
constexpr double kDirectPacketCost = 3;
// The clients of a capped relay all duplicate, replay and connect to other relays at once.
constexpr double kOverloadPacketCost = 2;
// SRTP and its feedback cost the generator more than the SDK's link layer does.
constexpr double kWebRtcPacketCost = 2.5;
// A browser's standby, timers and signaling cost as much as this many members without media.
constexpr double kWebRtcParticipantCost = 3;
// A browser's join, with its standby, costs the generator as much as this many of the SDK's.
constexpr double kWebRtcJoinCost = 4;
// The initial joins leave a gateway's CPU mostly idle.
constexpr double kInitialJoinsPerGatewayThreadSecond = 8;
// Each browser has its own sockets at the proxy, which therefore moves small batches.
constexpr double kGatewayProxyPacketsPerSecond = 130'000;
// A join's handshakes cost the client and the nodes a few milliseconds of CPU time together.
constexpr double kJoinsPerCpuSecond = 80;
// Relays send route advertisements and probes to all neighbors at once, and each wakes a process.
constexpr double kProxyNodeCount = 12;
// From this many emulator threads, a run counts as heavy and has the machine to itself.
constexpr size_t kMinPinnedThreadCount = 8;
constexpr size_t kMinNodeCpuCount = 6;

size_t round_thread_count(double needed_count, size_t limit) {
  return std::clamp<size_t>(std::ceil(needed_count), 1, std::max<size_t>(limit, 1));
}

bool affects_all_relays(const Fault& fault) {
  return fault.target.type == TargetType::kAllRelays ||
         std::ranges::count(fault.side_a, TargetType::kAllRelays, &Target::type) > 0 ||
         std::ranges::count(fault.side_b, TargetType::kAllRelays, &Target::type) > 0;
}

double estimate_peak_join_rate(const Scenario& scenario, size_t participant_count) {
  double join_rate = 0;
  for (const ChurnPhase& phase : scenario.churn_phases) {
    join_rate = std::max(join_rate, phase.joins_per_s);
  }
  for (const ChurnEvent& event : scenario.churn_events) {
    if (event.operation == ChurnOperation::kLeaveAndRejoin ||
        event.operation == ChurnOperation::kMoveToOtherCall) {
      const double count =
          event.target.count.value_or(event.target.share.value_or(1) * participant_count);
      join_rate = std::max(join_rate, count / std::max(event.spread_s, 1.0));
    }
  }
  return join_rate;
}

bool can_use_real_time_priority() {
  return std::async(std::launch::async, [] { return set_real_time_priority(pthread_self()); })
      .get();
}

// Removes the CPUs that relay_cores asks for from `cpus`.
NodeCpus dedicate_relay_cpus(const Scenario& scenario, const ClusterLayout& layout,
                             std::vector<int>& cpus) {
  NodeCpus result;
  for (EndpointIndex relay = 0; relay < layout.relay_count; ++relay) {
    const NodeLayout& node = layout.nodes[relay];
    const std::optional<size_t> count = scenario.sites[node.site].relay_cores;
    if (!count || !layout.is_local(node)) continue;
    if (*count >= cpus.size()) {
      throw std::runtime_error(
          fmt::format("relay_cores is {} for {}, but {} CPUs remain and the lab needs one", *count,
                      node.name, cpus.size()));
    }
    result.dedicated[relay].assign(cpus.end() - *count, cpus.end());
    cpus.resize(cpus.size() - *count);
    result.shared = cpus;
  }
  return result;
}

// Gives each gateway one of `cpus`, and removes those, if enough remain for everything else.
void dedicate_gateway_cpus(const ClusterLayout& layout, std::vector<int>& cpus, NodeCpus& result) {
  std::vector<EndpointIndex> gateways;
  for (EndpointIndex gateway = layout.relay_count; gateway < layout.server_count; ++gateway) {
    if (layout.is_local(layout.nodes[gateway])) gateways.push_back(gateway);
  }
  if (gateways.empty()) return;
  if (const size_t other_count = (gateways.size() + 1) / 2;
      gateways.size() + other_count > cpus.size()) {
    return fmt::print(
        "The gateways share {} CPUs with the rest of the run; one for each would need {}.\n",
        cpus.size(), gateways.size() + other_count);
  }
  for (const EndpointIndex gateway : gateways) {
    result.dedicated[gateway] = {cpus.back()};
    cpus.pop_back();
  }
  result.shared = cpus;
}

}  // namespace

CpuPlan create_cpu_plan(const Scenario& scenario, const RunOptions& options,
                        const ClusterLayout& layout, const Workload& workload,
                        double growth_factor) {
  double home_link_packet_rate = 0;
  double relay_link_packet_rate = 0;
  double gateway_link_packet_rate = 0;
  double webrtc_count = 0;
  for (const PlannedCall& call : workload.get_calls()) {
    double sent_packet_rate = 0;
    std::set<size_t> sites;
    double call_webrtc_count = 0;
    for (const uint32_t participant : call.participants) {
      const PlannedParticipant& plan = workload.get_participants()[participant];
      sent_packet_rate += estimate_packet_rate(scenario.media[plan.media_profile]);
      sites.insert(plan.site);
      call_webrtc_count += plan.uses_webrtc;
    }
    home_link_packet_rate +=
        sent_packet_rate * (call.participants.size() + (kWebRtcPacketCost - 1) * call_webrtc_count);
    gateway_link_packet_rate += sent_packet_rate * call_webrtc_count;
    webrtc_count += call_webrtc_count;
    relay_link_packet_rate += sent_packet_rate * (sites.size() - 1);
  }

  if (std::ranges::any_of(scenario.faults, affects_all_relays)) {
    home_link_packet_rate *= kDirectPacketCost;
  } else if (std::ranges::count(scenario.faults, FaultAction::kRelayOverload, &Fault::action) > 0) {
    home_link_packet_rate *= kOverloadPacketCost;
  }
  const double webrtc_share =
      webrtc_count / std::max<size_t>(workload.get_participants().size(), 1);
  const double join_rate = estimate_peak_join_rate(scenario, workload.get_participants().size()) *
                           (1 + (kWebRtcJoinCost - 1) * webrtc_share);

  const Machines& machines = layout.machines;
  const double participant_share =
      !layout.has_participants()
          ? 0
          : growth_factor / (machines.get_count() - layout.first_participant_machine);
  const double local_node_count = count_local_nodes(layout);
  const double node_share = growth_factor * local_node_count / layout.nodes.size();
  std::vector<int> cpus = io::list_allowed_cpus();
  CpuPlan plan{.node_cpus = dedicate_relay_cpus(scenario, layout, cpus)};
  if (options.pins_threads && !layout.gateway_thread_count)
    dedicate_gateway_cpus(layout, cpus, plan.node_cpus);
  const size_t cpu_count = cpus.size();
  // A proxy is mostly idle. A saturated generator thread would starve the nodes on its CPU.
  const bool can_share_proxy_cpus =
      options.pins_threads && has_many_nodes(layout) && can_use_real_time_priority();
  const size_t generator_cpus_of_32 = !has_many_nodes(layout) ? 18 : can_share_proxy_cpus ? 17 : 14;
  // A dedicated participant machine runs no nodes.
  const size_t generator_limit =
      machines.is_distributed() ? cpu_count - 1 : cpu_count * generator_cpus_of_32 / 32;
  plan.client_count = participant_share * workload.get_participants().size();
  plan.generator_thread_count = options.generator_thread_count.value_or(round_thread_count(
      participant_share *
          (home_link_packet_rate / kGeneratorPacketsPerSecond +
           (workload.get_participants().size() + (kWebRtcParticipantCost - 1) * webrtc_count) /
               kGeneratorParticipantCount +
           join_rate / kGeneratorJoinsPerSecond),
      generator_limit));
  const double proxy_packet_rate = node_share * relay_link_packet_rate;
  plan.proxy_thread_count = options.proxy_thread_count.value_or(round_thread_count(
      std::min(proxy_packet_rate / kUnbatchedProxyPacketsPerSecond, 1.0) +
          proxy_packet_rate / kProxyPacketsPerSecond + local_node_count / kProxyNodeCount +
          node_share * (join_rate / kProxyJoinsPerSecond +
                        gateway_link_packet_rate / kGatewayProxyPacketsPerSecond),
      has_many_nodes(layout) ? cpu_count / 16 + 1 : cpu_count / (webrtc_count > 0 ? 4 : 8) + 1));
  const size_t thread_count = plan.generator_thread_count + plan.proxy_thread_count;
  plan.initial_joins_per_second = std::min(
      cpu_count * kJoinsPerCpuSecond, plan.generator_thread_count * kGeneratorJoinsPerSecond * 1.5);
  if (webrtc_count > 0) {
    const double gateway_thread_count =
        (layout.server_count - layout.relay_count) * layout.gateway_thread_count.value_or(1);
    plan.initial_joins_per_second =
        std::min(plan.initial_joins_per_second,
                 gateway_thread_count * kInitialJoinsPerGatewayThreadSecond / webrtc_share /
                     (machines.get_count() - layout.first_participant_machine));
  }
  // A few dozen busy nodes need most of the machine at times, which a fixed division would deny
  // them. Hundreds would starve the emulators without one.
  const size_t min_node_cpu_count =
      std::max<size_t>(has_many_nodes(layout) ? 0 : local_node_count / 2, kMinNodeCpuCount);
  if (options.pins_threads && thread_count >= kMinPinnedThreadCount &&
      thread_count + min_node_cpu_count <= cpu_count) {
    plan.proxies_preempt_nodes = can_share_proxy_cpus;
    plan.node_cpus.shared.assign(
        cpus.begin(),
        cpus.end() - (can_share_proxy_cpus ? plan.generator_thread_count : thread_count));
    // A join burst needs more time than hundreds of relays leave on their CPUs, and a relay that
    // waits makes its clients send more (journal/bug-full-scale-collapse.md).
    if (has_many_nodes(layout)) plan.node_cpus.background = cpus;
    plan.emulator_cpus.assign(cpus.rbegin(), cpus.rbegin() + thread_count);
  }
  return plan;
}

std::vector<int> CpuPlan::list_helper_cpus() const {
  std::vector<int> cpus = node_cpus.shared;
  std::erase_if(cpus, [&](int cpu) { return std::ranges::count(emulator_cpus, cpu) > 0; });
  return cpus;
}

ScopedAffinity::ScopedAffinity(const std::vector<int>& cpus)
    : previous_cpus_(io::list_allowed_cpus()) {
  if (!cpus.empty()) set_thread_affinity(pthread_self(), cpus);
}

ScopedAffinity::~ScopedAffinity() {
  set_thread_affinity(pthread_self(), previous_cpus_);
}

}  // namespace listcast::lab
