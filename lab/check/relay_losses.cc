#include "lab/check/relay_losses.h"

namespace listcast::lab::check {
namespace {

// One lost packet stands for those sent within this time after it.
constexpr int64_t kResolutionNs = 100 * kMillisecond;

// The expected time, extended back to the flow's first delivery. Relays shed most when many senders
// start at once, which is before their packets are expected.
IntervalSet get_established_time(const Flow& flow) {
  IntervalSet time = flow.expected_time;
  const auto first = std::ranges::find_if(flow.packets, &Packet::is_delivered);
  if (first != flow.packets.end() && time.contains(first->send_ns + kSettleNs)) {
    time.add({first->send_ns, first->send_ns + kSettleNs});
  }
  return time;
}

}  // namespace

void RelayLosses::add_slow_relay_losses(const Flow& flow) {
  const FaultModel& faults = model_->get_faults();
  for (const FaultSpan& span : faults.get_spans()) {
    if (span.action != FaultAction::kRelayStall && span.action != FaultAction::kRelayOverload)
      continue;
    for (const FaultModel::Path& path : faults.list_paths(
             flow.sender->get_participant(), flow.receiver->get_participant(), span.interval)) {
      const Interval use{path.interval.from - kFlightNs, path.interval.to + kFlightNs};
      for (const std::string& relay :
           {path.ingress, path.egress, path.ingress_gateway, path.egress_gateway}) {
        if (!span.targets.contains(relay)) continue;
        for (const Interval& interval : flow.expected_time.intersect(use)) {
          for (const Packet& packet : flow.get_packets(interval)) {
            if (packet.is_delivered() || packet.is_rejected ||
                has_home_link_drop(flow, packet.send_ns)) {
              continue;
            }
            slow_relay_loss_times_[relay].add({packet.send_ns, packet.send_ns + kFlightNs});
          }
        }
      }
    }
  }
}

void RelayLosses::add_flow(const Flow& flow) {
  if (flow.sender != nullptr) add_slow_relay_losses(flow);
  // The SDK may withhold other video on purpose.
  if (!has_gap_metric(model_->get_scenario(), flow)) return;
  const FaultModel& faults = model_->get_faults();
  const uint32_t sender = flow.sender->get_participant();
  const uint32_t receiver = flow.receiver->get_participant();
  IntervalSet send_time = get_established_time(flow);
  send_time.subtract(faults.get_faulted_time(sender, receiver));
  for (const FaultModel::Path& path : faults.list_paths(sender, receiver)) {
    if (path.ingress.empty() || path.egress.empty()) continue;
    int64_t next_ns = -kNever;
    for (const Interval& interval : send_time.intersect(path.interval)) {
      for (const Packet& packet : flow.get_packets(interval)) {
        if (packet.is_delivered() || packet.is_rejected || packet.send_ns < next_ns) continue;
        next_ns = packet.send_ns + kResolutionNs;
        if (is_loss_explained(flow, path, packet.send_ns)) continue;
        loss_times_[{path.ingress, path.egress}].add({packet.send_ns, next_ns});
        loss_times_[{path.get_first_server(), path.get_last_server()}].add(
            {packet.send_ns, next_ns});
      }
    }
  }
}

bool RelayLosses::has_home_link_drop(const Flow& flow, int64_t send_ns) const {
  using enum history::HopKind;
  const Interval flight{send_ns, send_ns + kFlightNs};
  return drops_->has_drop({kUplink, flow.sender->get_participant()}, flight) ||
         drops_->has_drop({kDownlink, flow.receiver->get_participant()}, flight);
}

bool RelayLosses::is_loss_explained(const Flow& flow, const FaultModel::Path& path,
                                    int64_t send_ns) const {
  using enum history::HopKind;
  const Interval flight{send_ns, send_ns + kFlightNs};
  for (const history::Hop& hop : {history::Hop{kRelay, 0, path.ingress_gateway},
                                  {kRelayLink, 0, path.ingress_gateway, path.ingress},
                                  {kRelayLink, 0, path.egress, path.egress_gateway},
                                  {kRelay, 0, path.egress_gateway}}) {
    if (drops_->has_drop(hop, flight)) return true;
  }
  return has_home_link_drop(flow, send_ns) || drops_->has_drop({kRelay, 0, path.ingress}, flight) ||
         drops_->has_drop({kRelay, 0, path.egress}, flight) ||
         (path.ingress != path.egress && (drops_->has_relay_link_drop(path.ingress, flight) ||
                                          drops_->has_relay_link_drop(path.egress, flight)));
}

void RelayLosses::merge(const RelayLosses& other) {
  for (const auto& [relays, time] : other.loss_times_) loss_times_[relays].add(time);
  for (const auto& [relay, time] : other.slow_relay_loss_times_) {
    slow_relay_loss_times_[relay].add(time);
  }
}

std::map<std::string, IntervalSet> RelayLosses::get_loss_times() const {
  std::map<std::string, IntervalSet> result = slow_relay_loss_times_;
  for (const auto& [path, path_time] : loss_times_) {
    for (const auto& [relay, other] : {path, std::pair(path.second, path.first)}) {
      IntervalSet time = path_time;
      const auto other_loss = loss_times_.find({other, other});
      if (other != relay && other_loss != loss_times_.end()) {
        time.subtract(other_loss->second.widen(kFlightNs, kFlightNs));
      }
      result[relay].add(time);
    }
  }
  return result;
}

}  // namespace listcast::lab::check
