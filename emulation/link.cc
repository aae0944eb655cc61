#include "emulation/link.h"

namespace listcast::emulation {
namespace {

// The scenario format's extra delay of a reordered packet.
constexpr Duration kReorderDelay = 10ms;

}  // namespace

Link::Link(const LinkConfig& config, uint64_t seed)
    : config_(config),
      shaper_(config.bits_per_second, config.burst_bytes.value_or(config.mtu_bytes)),
      loss_(config.loss_percent, config.mean_burst_packets),
      random_(seed, 0) {}

void Link::send_packet(TimePoint now, const Packet& packet, Output output) {
  if (packet.get_wire_size() > config_.mtu_bytes) return output(packet, std::nullopt);
  if (config_.queue == QueueDiscipline::kFair) {
    handle_timeout(now, output);
    earliest_departure_time_ = now;
    fair_queue_.push_packet(packet);
    handle_timeout(now, output);
    while (shaper_.get_refill_duration(fair_queue_.get_size()) > config_.queue_limit) {
      output(fair_queue_.pop_tail_of_longest_queue().get_packet(), std::nullopt);
    }
    return;
  }
  const TimePoint departure_time = shaper_.get_departure_time(now, packet.get_wire_size());
  const Duration limit = config_.queue == QueueDiscipline::kPolicer ? 0ns : config_.queue_limit;
  if (departure_time - now > limit) return output(packet, std::nullopt);
  output(packet, transmit_packet(departure_time, packet.get_wire_size()));
}

TimePoint Link::get_next_deadline() const {
  if (fair_queue_.get_size() == 0) return kNever;
  return shaper_.get_departure_time(earliest_departure_time_, fair_queue_.get_next_wire_size());
}

void Link::handle_timeout(TimePoint now, Output output) {
  for (TimePoint time = get_next_deadline(); time <= now; time = get_next_deadline()) {
    const FairQueue::Entry entry = fair_queue_.pop_next_packet();
    const Packet packet = entry.get_packet();
    output(packet, transmit_packet(time, packet.get_wire_size()));
  }
}

void Link::set_rate(TimePoint now, double bits_per_second) {
  config_.bits_per_second = bits_per_second;
  shaper_.set_rate(now, bits_per_second);
  earliest_departure_time_ = now;
}

void Link::set_loss(double loss_percent, double mean_burst_packets) {
  config_.loss_percent = loss_percent;
  config_.mean_burst_packets = mean_burst_packets;
  loss_ = LossModel(loss_percent, mean_burst_packets);
}

Duration Link::get_queue_delay(TimePoint now) const {
  return shaper_.get_departure_time(now, 0) - now +
         shaper_.get_refill_duration(fair_queue_.get_size());
}

std::optional<TimePoint> Link::transmit_packet(TimePoint departure_time, size_t wire_size) {
  shaper_.record_departure(departure_time, wire_size);
  if (loss_.draw_loss(random_)) return {};
  TimePoint arrival_time = departure_time + config_.delay;
  if (config_.jitter > 0ns) arrival_time += Duration(random_.draw_below(config_.jitter.count()));
  last_arrival_time_ = std::max(last_arrival_time_, arrival_time);
  const bool is_reordered =
      config_.reorder_percent > 0 && 100 * random_.draw_fraction() < config_.reorder_percent;
  return is_reordered ? last_arrival_time_ + kReorderDelay : last_arrival_time_;
}

}  // namespace listcast::emulation
