#include "lab/timeline/traffic_sampler.h"

#include <utility>

namespace listcast::lab {
namespace {

constexpr size_t kRecentSampleCount = 2 / TrafficSampler::kIntervalS + 1;
constexpr size_t kSamplesPerDropSample = 1 / TrafficSampler::kIntervalS;
// Fewer media datagrams than this in 2 s are handshakes and probes; one audio stream has 100.
constexpr uint32_t kMinActiveLinkLoad = 20;
// A relay sheds video after a shorter wait than this share of a second.
constexpr double kMinStarvationRatio = 0.1;

}  // namespace

TrafficSampler::TrafficSampler(const Platform& platform, const ClusterLayout& layout,
                               const Cluster& cluster, const NodeProxy& proxy,
                               const LoadGenerator& generator, EventRecorder& events)
    : platform_(platform),
      layout_(layout),
      cluster_(cluster),
      proxy_(proxy),
      generator_(generator),
      events_(events),
      link_totals_(layout.server_count * layout.server_count),
      socket_drop_counts_(layout.server_count),
      server_loads_(layout.server_count),
      relay_wait_times_(layout.relay_count),
      drop_sample_time_(platform_.read_clock()) {}

void TrafficSampler::take_sample() {
  Sample sample{platform_.read_clock()};
  for (EndpointIndex node = 0; node < layout_.nodes.size(); ++node) {
    sample.node_loads.push_back(generator_.get_node_load(node));
    const Node* process = node < layout_.server_count ? cluster_.find_process(node) : nullptr;
    const std::optional<Duration> cpu_time = process ? process->read_cpu_time() : std::nullopt;
    sample.cpu_times.push_back(cpu_time.value_or(0ns));
    if (!cpu_time) continue;
    events_.record_event(history::CpuSample{to_event_time(platform_.read_clock()),
                                            layout_.nodes[node].name, to_seconds(*cpu_time)});
  }
  const size_t site_count = layout_.site_delays.size();
  sample.site_link_bytes.resize(site_count * site_count);
  sample.link_loads.reserve(link_totals_.size());
  for (EndpointIndex destination = 0; destination < layout_.server_count; ++destination) {
    for (EndpointIndex source = 0; source < layout_.server_count; ++source) {
      const LinkCounters& counters = proxy_.get_counters(source, destination);
      sample.link_loads.push_back(counters.media_count.get_value());
      // No participant sees which relay its gateway uses.
      if (std::max(source, destination) >= layout_.relay_count) {
        if (const EndpointIndex relay = std::min(source, destination);
            relay < layout_.relay_count) {
          sample.node_loads[relay] += counters.media_count.get_value();
        }
        continue;
      }
      sample.site_link_bytes[layout_.nodes[source].site * site_count +
                             layout_.nodes[destination].site] += counters.byte_count.get_value();
    }
  }
  const TimePoint now = samples_.emplace_back(std::move(sample)).time;
  if (samples_.size() > kRecentSampleCount) samples_.pop_front();
  record_directory_load(now);
  if (sample_count_++ % kSamplesPerDropSample != 0) return;
  record_link_drops(now);
  record_socket_drops(now);
  record_starvation(now);
  drop_sample_time_ = now;
}

// The load generator counts the requests of SDK clients.
void TrafficSampler::record_directory_load(TimePoint now) {
  uint32_t total = 0;
  for (EndpointIndex node = layout_.server_count; node < layout_.nodes.size(); ++node) {
    for (EndpointIndex gateway = layout_.relay_count; gateway < layout_.server_count; ++gateway)
      total += proxy_.get_counters(gateway, node).packet_count.get_value();
  }
  const uint32_t count = total - std::exchange(directory_request_count_, total);
  // The first sample has the whole setup.
  if (count > 0 && sample_count_ > 0)
    events_.record_event(history::DirectoryLoad{to_event_time(now), count});
}

void TrafficSampler::record_link_drops(TimePoint now) {
  history::ObservedLoss loss{to_event_time(now), to_event_time(drop_sample_time_)};
  for (size_t index = 0; index < link_totals_.size(); ++index) {
    const EndpointIndex source = index % layout_.server_count;
    const EndpointIndex destination = index / layout_.server_count;
    const LinkCounters& counters = proxy_.get_counters(source, destination);
    LinkTotals& totals = link_totals_[index];
    const auto get_hop = [&] {
      return history::Hop{history::HopKind::kRelayLink, 0, layout_.nodes[source].name,
                          layout_.nodes[destination].name};
    };
    if (const uint32_t count = counters.gap_count.get_value();
        std::exchange(totals.gap_count, count) != count) {
      loss.hops.push_back(get_hop());
    }
    const uint32_t dropped_count = counters.dropped_count.get_value() - totals.dropped_count;
    const uint32_t packet_count = counters.packet_count.get_value() - totals.packet_count;
    totals.dropped_count += dropped_count;
    totals.packet_count += packet_count;
    if (dropped_count > 0) totals.last_drop_time = now;
    if (totals.dropped_count == 0 || now > totals.last_drop_time + kDropSampleLinger) continue;
    events_.record_event(history::HopSample{to_event_time(now), to_event_time(drop_sample_time_),
                                            get_hop(), std::max(packet_count, dropped_count),
                                            dropped_count});
  }
  if (!loss.hops.empty()) events_.record_event(std::move(loss));
}

void TrafficSampler::record_socket_drops(TimePoint now) {
  const std::vector<uint64_t> drop_counts = cluster_.read_server_drop_counts();
  for (EndpointIndex server = 0; server < layout_.server_count; ++server) {
    const NodeLayout& node = layout_.nodes[server];
    const uint64_t total = drop_counts[server];
    // A restart begins with new sockets.
    const uint64_t previous_total = std::exchange(socket_drop_counts_[server], total);
    const uint64_t dropped_count = total >= previous_total ? total - previous_total : total;
    const uint32_t load = samples_.back().node_loads[server];
    const uint32_t packet_count = load - std::exchange(server_loads_[server], load);
    if (dropped_count == 0) continue;
    events_.record_event(history::HopSample{to_event_time(now),
                                            to_event_time(drop_sample_time_),
                                            {history::HopKind::kRelay, 0, node.name},
                                            std::max<uint64_t>(packet_count, dropped_count),
                                            dropped_count});
  }
}

void TrafficSampler::record_starvation(TimePoint now) {
  for (EndpointIndex relay = 0; relay < layout_.relay_count; ++relay) {
    const Node* process = cluster_.find_process(relay);
    const std::optional<Duration> total = process ? process->read_cpu_wait_time() : std::nullopt;
    const std::optional<Duration> previous_total = std::exchange(relay_wait_times_[relay], total);
    if (!total || !previous_total) continue;
    const Duration wait_time = *total - *previous_total;
    if (wait_time < (now - drop_sample_time_) * kMinStarvationRatio) continue;
    events_.record_event(history::Starvation{to_event_time(now), to_event_time(drop_sample_time_),
                                             layout_.nodes[relay].name, wait_time.count()});
  }
}

RecentTraffic TrafficSampler::get_recent_traffic() const {
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  RecentTraffic traffic;
  for (EndpointIndex node = 0; node < layout_.nodes.size(); ++node) {
    traffic.node_loads.push_back(last.node_loads[node] - first.node_loads[node]);
  }
  for (size_t index = 0; index < last.link_loads.size(); ++index) {
    const uint32_t load = last.link_loads[index] - first.link_loads[index];
    if (load < kMinActiveLinkLoad) continue;
    traffic.link_loads[{index % layout_.server_count, index / layout_.server_count}] = load;
  }
  return traffic;
}

double TrafficSampler::get_recent_bits_per_second(size_t from_site, size_t to_site) const {
  if (samples_.size() < 2) return 0;
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  const size_t index = from_site * layout_.site_delays.size() + to_site;
  return 8.0 * (last.site_link_bytes[index] - first.site_link_bytes[index]) /
         to_seconds(last.time - first.time);
}

double TrafficSampler::get_recent_core_count(EndpointIndex server) const {
  // A restart resets the CPU time, so only the samples after the last decrease count.
  size_t first = samples_.size() - 1;
  while (first > 0 && samples_[first - 1].cpu_times[server] <= samples_[first].cpu_times[server]) {
    --first;
  }
  if (first == samples_.size() - 1) return 0;
  return to_seconds(samples_.back().cpu_times[server] - samples_[first].cpu_times[server]) /
         to_seconds(samples_.back().time - samples_[first].time);
}

}  // namespace listcast::lab
