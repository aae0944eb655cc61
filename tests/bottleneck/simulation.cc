#include "tests/bottleneck/simulation.h"

#include <algorithm>
#include <array>

namespace listcast::bottleneck {
namespace {

constexpr TimePoint kStartTime{1h};

}  // namespace

Simulation::Simulation(Scenario scenario, const ControllerFactory& create_controller, uint64_t seed)
    : scenario_(std::move(scenario)), link_(scenario_.link, seed) {
  for (const FlowConfig& config : scenario_.flows) {
    std::unique_ptr<Flow>& flow = flows_.emplace_back().flow;
    if (config.tcp_algorithm) {
      flow = std::make_unique<TcpFlow>(*config.tcp_algorithm, config.one_way_delay);
    } else {
      flow = std::make_unique<MediaFlow>(create_controller(), config.one_way_delay,
                                         seed * 1000 + flows_.size());
    }
  }
}

void Simulation::run_until(Duration end_time) {
  static constexpr std::array<uint8_t, 1500> kPayload{};
  const auto output = [&](const emulation::Packet& packet, std::optional<TimePoint> arrival_time) {
    record_result(packet.tag, arrival_time);
  };
  for (; elapsed_ < end_time; elapsed_ += Flow::kStep) {
    const TimePoint now = kStartTime + elapsed_;
    if (scenario_.rate_changes.contains(elapsed_)) {
      link_.set_rate(now, scenario_.rate_changes.at(elapsed_));
    }
    link_.handle_timeout(now, output);
    for (size_t index = 0; index < flows_.size(); ++index) {
      const FlowConfig& config = scenario_.flows[index];
      FlowState& state = flows_[index];
      if (elapsed_ < config.start_time || elapsed_ >= config.end_time ||
          state.delivered_size >= config.size) {
        continue;
      }
      state.flow->send_packets(now, state.packets);
      while (state.has_result.size() < state.packets.size()) {
        const size_t packet_index = state.has_result.size();
        state.has_result.push_back(false);
        const size_t size = state.packets[packet_index].size - emulation::kIpAndUdpHeaderSize;
        link_.send_packet(now,
                          {.source = SocketAddress().with_port(index),
                           .bytes = ByteView(kPayload).first(size),
                           .tag = packet_index * flows_.size() + index},
                          output);
      }
    }
  }
}

void Simulation::record_result(uint64_t tag, std::optional<TimePoint> arrival_time) {
  const size_t flow_index = tag % flows_.size(), packet_index = tag / flows_.size();
  FlowState& state = flows_[flow_index];
  state.has_result[packet_index] = true;
  if (arrival_time) {
    Transmission& packet = state.packets[packet_index];
    packet.arrival_time = *arrival_time + scenario_.flows[flow_index].one_way_delay;
    state.delivered_size += packet.size;
  }
  while (state.reported_count < state.has_result.size() && state.has_result[state.reported_count]) {
    state.flow->add_result(state.packets[state.reported_count++]);
  }
}

Measurement Simulation::measure_interval(Duration start_time, Duration end_time) const {
  Measurement measurement;
  std::vector<Duration> delays;
  double packet_count = 0;
  for (size_t index = 0; index < flows_.size(); ++index) {
    const FlowConfig& config = scenario_.flows[index];
    double bit_count = 0;
    for (const Transmission& packet :
         std::span(flows_[index].packets).first(flows_[index].reported_count)) {
      const Duration time = packet.send_time - kStartTime;
      if (time < start_time || time >= end_time || packet.is_padding) continue;
      packet_count += !config.tcp_algorithm;
      if (!packet.arrival_time) continue;
      bit_count += 8.0 * packet.size;
      if (!config.tcp_algorithm) {
        delays.push_back(*packet.arrival_time - packet.send_time - config.one_way_delay);
      }
    }
    if (config.start_time > start_time || config.end_time < end_time) continue;
    (config.tcp_algorithm ? measurement.tcp_rates : measurement.media_rates)
        .push_back(bit_count / to_seconds(end_time - start_time));
  }
  if (delays.empty()) return measurement;
  std::ranges::sort(delays);
  measurement.queue_delay_p95_ms = to_milliseconds(delays[delays.size() * 95 / 100]);
  measurement.loss_ratio = 1 - delays.size() / packet_count;
  return measurement;
}

const congestion::CongestionController& Simulation::get_controller(size_t flow_index) const {
  return dynamic_cast<const MediaFlow&>(*flows_.at(flow_index).flow).get_controller();
}

}  // namespace listcast::bottleneck
