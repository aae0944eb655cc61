#include "tests/unit/telemetry/simulated_path.h"

namespace listcast::telemetry {
namespace {

constexpr int kBatchLength = 8;

Hop get_sender(size_t index) {
  return Hop::for_client(SimulatedPath::get_stream_id(index).call, MemberId{1});
}

Hop get_receiver(size_t index) {
  return Hop::for_client(SimulatedPath::get_stream_id(index).call, SimulatedPath::kReceiver);
}

}  // namespace

PathHop SimulatedPath::get_uplink_hop(size_t index) {
  return {HopType::kUplink, kIngress, get_sender(index)};
}

PathHop SimulatedPath::get_link_hop() {
  return {HopType::kRelayLink, kEgress, Hop::for_relay(kIngress)};
}

PathHop SimulatedPath::get_downlink_hop(size_t index) {
  return {HopType::kDownlink, kEgress, get_receiver(index)};
}

SimulatedPath::SimulatedPath(uint64_t seed, const std::vector<int>& packets_per_second)
    : random_(seed), uplinks_(packets_per_second.size()), downlinks_(packets_per_second.size()) {
  restart_ingress();
  for (size_t index = 0; index < packets_per_second.size(); ++index) {
    const int rate = packets_per_second[index];
    repeat_every(Duration(1s) / rate, [=, this] { send_packet(index, false); });
    repeat_every(get_probe_interval(rate > 50), [=, this] { send_packet(index, true); });
  }
  repeat_every(kSampleInterval, [this] { sample_links(); });
}

void SimulatedPath::repeat_every(Duration interval, const std::function<void()>& action) {
  const auto schedule = [=, this](TimePoint time, const auto& self) -> void {
    timers_.emplace(time, [=, this] {
      action();
      self(now_ + interval, self);
    });
  };
  schedule(now_ + Duration(random_() % interval.count()), schedule);
}

void SimulatedPath::restart_ingress() {
  ingress_ = std::make_unique<RelayTelemetry>(TelemetryOptions{.relay = kIngress});
  link_ = {.epoch = link_.epoch + 1};
  for (Wire& wire : uplinks_) wire = {.epoch = wire.epoch + 1};
}

bool SimulatedPath::draw_loss(double ratio, double mean_burst_length, bool& is_in_burst) {
  const double start_probability = ratio / (1 - ratio) / mean_burst_length;
  const double burst_probability = is_in_burst ? 1 - 1 / mean_burst_length : start_probability;
  const double probability = mean_burst_length > 1 ? burst_probability : ratio;
  return is_in_burst = ratio > 0 && std::bernoulli_distribution(probability)(random_);
}

void SimulatedPath::transmit(Wire& wire, const Impairment& impairment, size_t index,
                             std::function<void()> deliver, bool is_retransmission) {
  if (!is_retransmission) ++wire.received.expected_record_count;
  const uint64_t counter = wire.sent_count++;
  if (impairment.stream_index.value_or(index) == index &&
      draw_loss(impairment.loss_ratio, impairment.mean_burst_length, wire.is_in_burst)) {
    if (impairment.is_repaired) {
      timers_.emplace(now_ + 2 * impairment.delay,
                      [=, this, &wire] { transmit(wire, impairment, index, deliver, true); });
    } else {
      ++wire.received.lost_record_count;
    }
    return;
  }
  if (&wire == &link_) {
    if (overflow_batch_remainder_ == 0 &&
        std::bernoulli_distribution(egress_overflow_ratio / kBatchLength)(random_)) {
      overflow_batch_remainder_ = kBatchLength;
      egress_.count_dropped(DropReason::kPeerSocketOverflow);
    }
    if (overflow_batch_remainder_ > 0 && overflow_batch_remainder_--) return;
  }
  const bool is_reordered = std::bernoulli_distribution(impairment.reorder_ratio)(random_);
  timers_.emplace(now_ + impairment.delay + (is_reordered ? impairment.reorder_delay : 0ms),
                  [=, this, &wire, epoch = wire.epoch, deliver = std::move(deliver)] {
                    if (epoch != wire.epoch) return;
                    wire.loss_counter.count_datagram(now_, counter, wire.received);
                    if (is_retransmission && &wire == &link_) {
                      egress_.count_repaired(now_, get_stream_id(index), kIngress);
                    }
                    deliver();
                  });
}

void SimulatedPath::send_packet(size_t index, bool is_probe) {
  if (muted_streams.contains(index)) return;
  transmit(uplinks_[index], index == 0 ? uplink : Impairment{}, index,
           [=, this] { forward_at_ingress(index, is_probe); });
}

void SimulatedPath::forward_at_ingress(size_t index, bool is_probe) {
  const bool is_listed = !unlisted_streams.contains(index);
  std::optional<Bytes> payload;
  if (is_probe) {
    const auto probe = ingress_->receive_probe(now_, get_stream_id(index), get_sender(index), {});
    if (!probe || !is_listed) return;
    const ByteView bytes = ingress_->extend_probe(*probe, kEgress);
    payload.emplace(bytes.begin(), bytes.end());
  } else {
    StreamCounters* stream = ingress_->count_received(get_stream_id(index), get_sender(index));
    if (!is_listed) return;
    ingress_->count_sent(stream, Hop::for_relay(kEgress));
  }
  transmit(link_, relay_link, index, [=, this] { forward_at_egress(index, payload); });
}

void SimulatedPath::forward_at_egress(size_t index, const std::optional<Bytes>& probe_payload) {
  const Hop from = Hop::for_relay(kIngress);
  if (probe_payload) {
    const auto probe = egress_.receive_probe(now_, get_stream_id(index), from, *probe_payload);
    if (probe) egress_.consume_probe(*probe, kReceiver);
    return;
  }
  StreamCounters* stream = egress_.count_received(get_stream_id(index), from);
  if (std::bernoulli_distribution(egress_shed_ratio)(random_)) {
    return egress_.count_dropped(stream, DropReason::kOverload);
  }
  egress_.count_sent(stream, get_receiver(index));
  transmit(downlinks_[index], index == 0 ? downlink : Impairment{}, index, [] {});
}

void SimulatedPath::sample_links() {
  const auto sample_inbound = [&](RelayTelemetry& relay, const Hop& hop, const Wire& wire) {
    relay.sample_link(
        now_, hop, {.epoch = wire.epoch, .inbound = wire.received, .smoothed_rtt = 10ms}, true, {});
  };
  const auto sample_outbound = [&](RelayTelemetry& relay, const Hop& hop, const Wire& wire) {
    relay.sample_link(
        now_, hop,
        {.epoch = wire.epoch, .sent_datagram_count = wire.sent_count, .outbound = wire.received},
        true, {});
  };
  sample_outbound(*ingress_, Hop::for_relay(kEgress), link_);
  sample_inbound(egress_, Hop::for_relay(kIngress), link_);
  for (size_t index = 0; index < uplinks_.size(); ++index) {
    if (muted_streams.contains(index)) continue;
    sample_inbound(*ingress_, get_sender(index), uplinks_[index]);
    sample_outbound(egress_, get_receiver(index), downlinks_[index]);
  }
  ingress_->handle_timeout(now_);
  egress_.handle_timeout(now_);
  for (const Verdict& verdict : list_loss_verdicts()) blamed_hops_.insert(verdict.key.hop);
}

std::vector<Verdict> SimulatedPath::list_loss_verdicts() const {
  std::vector<Verdict> verdicts = ingress_->take_snapshot(now_).verdicts;
  std::ranges::copy(egress_.take_snapshot(now_).verdicts, std::back_inserter(verdicts));
  std::erase_if(verdicts,
                [](const Verdict& verdict) { return verdict.key.kind != VerdictKind::kLoss; });
  return verdicts;
}

void SimulatedPath::run_for(Duration duration) {
  const TimePoint end_time = now_ + duration;
  while (timers_.begin()->first <= end_time) {
    const auto timer = timers_.extract(timers_.begin());
    now_ = timer.key();
    timer.mapped()();
  }
  now_ = end_time;
}

Duration SimulatedPath::run_until_blamed(const PathHop& hop, Duration timeout) {
  const TimePoint start_time = now_;
  while (!blamed_hops_.contains(hop) && now_ - start_time < timeout) run_for(100ms);
  return now_ - start_time;
}

}  // namespace listcast::telemetry
