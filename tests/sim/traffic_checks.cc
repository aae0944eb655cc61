#include "tests/sim/traffic_checks.h"

#include "tests/sim/faults.h"

namespace listcast::sim {
namespace {

constexpr Duration kPeriod = 2s;
// A slower policer gives no signal before its first drop, so C5 applies from 2 s after that.
constexpr double kMinAlwaysCheckedPolicerMbps = 5;
constexpr double kMaxDisturbedRatio = 2;
// A backup adds a hop to every packet, and a stall can release 2 s of packets at once.
constexpr double kMaxDisturbedRelayRatio = 4;
// By then searches for capacity have ended, and clients are back on their preferred relays.
constexpr Duration kTrafficRecoveryTime = 10s;
constexpr double kMaxRecoveredRatio = 1.25;
// Per client and period. The first is for the handshakes and control messages of failovers, which
// do not grow with the media, and the second for the variation of a thin stream.
constexpr double kDisturbedAllowanceBytes = 128'000;
constexpr double kRecoveredAllowanceBytes = 8000;

struct Peak {
  double byte_count = 0;
  SimTime end_time{};
};

// Returns the most that `senders` sent together in any kPeriod between `from` and `to`.
Peak find_peak(const FaultyNetwork& network, const Processes& senders, SimTime from, SimTime to) {
  std::vector<FaultyNetwork::SentDatagram> datagrams;
  for (const Process* sender : senders) {
    std::ranges::copy_if(
        network.get_sent_datagrams(sender->get_host()), std::back_inserter(datagrams),
        [&](const auto& datagram) { return datagram.time >= from && datagram.time < to; });
  }
  std::ranges::sort(datagrams, {}, &FaultyNetwork::SentDatagram::time);
  Peak peak;
  double byte_count = 0;
  auto oldest = datagrams.begin();
  for (const FaultyNetwork::SentDatagram& datagram : datagrams) {
    byte_count += datagram.wire_size;
    for (; oldest->time <= datagram.time - kPeriod; ++oldest) byte_count -= oldest->wire_size;
    if (byte_count > peak.byte_count) peak = {byte_count, datagram.time};
  }
  return peak;
}

// This also covers the time before a slow policer's first drop.
void check_mean_load(Cluster& cluster, const Plan& plan, const ClientProcess& client,
                     const lab::HomeLinkClass& link) {
  constexpr double kMaxMeanRatio = 1.1;
  const SimTime start_time = plan.single_fault_start + kPeriod;
  double byte_count = -static_cast<double>(link.burst_bytes.value_or(0));
  for (const auto& datagram : cluster.network.get_sent_datagrams(client.get_host())) {
    if (datagram.time >= start_time && datagram.time < plan.single_fault_end)
      byte_count += datagram.wire_size;
  }
  const double ratio =
      8e-6 * byte_count / (link.up_mbps * to_seconds(plan.single_fault_end - start_time));
  if (ratio > kMaxMeanRatio) {
    cluster.world.add_failure(
        fmt::format("C5: {} offered a mean of {:.3f} times its uplink", client.get_name(), ratio));
  }
}

}  // namespace

double check_fallback_traffic(Cluster& cluster, const Plan& plan) {
  double max_ratio = 0;
  for (ClientProcess& client : cluster.clients) {
    const lab::HomeLinkClass& link =
        plan.scenario.home_links.classes[plan.clients[client.get_participant()].home_link_class];
    SimTime start_time = plan.single_fault_start;
    if (link.queue == emulation::QueueDiscipline::kPolicer &&
        link.up_mbps < kMinAlwaysCheckedPolicerMbps) {
      start_time = std::min(cluster.network.find_uplink_drop(client.get_host(), start_time),
                            plan.single_fault_end) +
                   2s;
    }
    const Peak peak = find_peak(cluster.network, {&client}, start_time, plan.media_end);
    const double ratio = 8e-6 * peak.byte_count / (link.up_mbps * to_seconds(kPeriod));
    max_ratio = std::max(max_ratio, ratio);
    if (plan.profile == Profile::kFallback) check_mean_load(cluster, plan, client, link);
    if (ratio <= 1) continue;
    cluster.world.add_failure(
        fmt::format("C5: {} offered {:.3f} times its uplink of {} Mbps in the 2 s before {:.2f} s; "
                    "{} with a bucket of {} bytes, jitter {} ms, loss {}%, fallback from {:.2f} s",
                    client.get_name(), ratio, link.up_mbps, to_seconds(peak.end_time),
                    std::array{"FIFO", "fair queue", "policer"}[static_cast<size_t>(link.queue)],
                    link.burst_bytes.value_or(0), link.jitter_ms, link.loss_percent,
                    to_seconds(plan.single_fault_start)));
  }
  return max_ratio;
}

void check_disturbance_traffic(Cluster& cluster, const Plan& plan) {
  const auto check_senders = [&](const std::string& name, const Processes& senders,
                                 size_t allowance_count, double max_disturbed_ratio) {
    const double steady_bytes =
        find_peak(cluster.network, senders, 0s, plan.single_fault_start).byte_count;
    for (const auto& [phase, start_time, max_ratio, allowance] :
         {std::tuple("bounded", plan.single_fault_start, max_disturbed_ratio,
                     kDisturbedAllowanceBytes),
          std::tuple("recovered", plan.single_fault_end + kTrafficRecoveryTime, kMaxRecoveredRatio,
                     kRecoveredAllowanceBytes)}) {
      const Peak peak = find_peak(cluster.network, senders, start_time, plan.media_end);
      if (peak.byte_count <= max_ratio * steady_bytes + allowance_count * allowance) continue;
      return cluster.world.add_failure(fmt::format(
          "Q5 {}: {} sent {} bytes in the 2 s before {:.2f} s, against {} before the disturbance",
          phase, name, peak.byte_count, to_seconds(peak.end_time), steady_bytes));
    }
  };
  for (ClientProcess& client : cluster.clients)
    check_senders(client.get_name(), {&client}, 1, kMaxDisturbedRatio);
  // Each client has two relays that send to it.
  check_senders("the relays", list_processes(cluster.relays), 2 * cluster.clients.size(),
                kMaxDisturbedRelayRatio);
}

}  // namespace listcast::sim
