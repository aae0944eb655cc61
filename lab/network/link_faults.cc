#include "lab/network/link_faults.h"

#include "emulation/packet.h"

namespace listcast::lab {

EndpointSet EndpointSet::create_universal_set() {
  EndpointSet set;
  set.is_universal_ = true;
  return set;
}

void EndpointSet::insert(EndpointIndex endpoint) {
  if (endpoint >= members_.size()) members_.resize(endpoint + 1, is_universal_);
  members_[endpoint] = true;
}

void LinkFaults::add_rule(std::shared_ptr<const LinkRule> rule) {
  rules_.push_back({std::move(rule)});
}

void LinkFaults::remove_rules(size_t fault_index) {
  std::erase_if(rules_,
                [&](const ActiveRule& active) { return active.rule->fault_index == fault_index; });
}

std::optional<Duration> LinkFaults::apply_rules(EndpointIndex source, EndpointIndex destination,
                                                size_t udp_payload_size) {
  Duration added_delay{};
  for (auto& [rule, loss_models] : rules_) {
    if (!rule->sources.contains(source) || !rule->destinations.contains(destination)) continue;
    added_delay += rule->added_delay;
    if (udp_payload_size + emulation::kIpAndUdpHeaderSize < rule->min_packet_bytes) continue;
    if (rule->loss_percent >= 100) return {};
    if (rule->loss_percent == 0) continue;
    emulation::LossModel& loss =
        loss_models.try_emplace({source, destination}, rule->loss_percent, rule->mean_burst_packets)
            .first->second;
    if (loss.draw_loss(random_)) return {};
  }
  return added_delay;
}

std::optional<Duration> LinkFaults::find_stream_delay(EndpointIndex source,
                                                      EndpointIndex destination) const {
  Duration added_delay{};
  for (const auto& [rule, loss_models] : rules_) {
    if (!rule->sources.contains(source) || !rule->destinations.contains(destination)) continue;
    if (rule->loss_percent >= 100 && rule->min_packet_bytes == 0) return {};
    added_delay += rule->added_delay;
  }
  return added_delay;
}

std::optional<TimePoint> LinkFaults::apply_bottleneck(TimePoint now, EndpointIndex source,
                                                      EndpointIndex destination, ByteView bytes) {
  const auto latest = std::find_if(rules_.rbegin(), rules_.rend(), [&](const ActiveRule& active) {
    return active.rule->bottleneck && active.rule->sources.contains(source) &&
           active.rule->destinations.contains(destination);
  });
  if (latest == rules_.rend()) {
    const auto last = last_departure_times_.find({source, destination});
    return last == last_departure_times_.end() ? now : std::max(now, last->second);
  }
  const std::optional<TimePoint> time = latest->rule->bottleneck->enqueue_datagram(now, bytes);
  if (!time) return {};
  TimePoint& last_time = last_departure_times_[{source, destination}];
  return last_time = std::max(last_time, *time);
}

}  // namespace listcast::lab
