#include "lab/check/flow_metrics.h"

#include <fmt/format.h>

#include <numeric>

namespace listcast::lab::check {
namespace {

// The delay histogram has 10 us bins up to 1 s and 10 ms bins from there.
constexpr int64_t kFineBinNs = 10'000;
constexpr int64_t kFineBinCount = kSecond / kFineBinNs;
constexpr int64_t kCoarseBinNs = 10 * kMillisecond;
constexpr int64_t kMaxDelayNs = 10'000 * kSecond;

// Rounds up, so a percentile is never too low.
size_t get_delay_bin(int64_t delay_ns) {
  delay_ns = std::clamp<int64_t>(delay_ns, 0, kMaxDelayNs);
  if (delay_ns <= kSecond) return (delay_ns + kFineBinNs - 1) / kFineBinNs;
  return kFineBinCount + (delay_ns - kSecond + kCoarseBinNs - 1) / kCoarseBinNs;
}

int64_t get_bin_delay(int64_t bin) {
  return bin <= kFineBinCount ? bin * kFineBinNs : kSecond + (bin - kFineBinCount) * kCoarseBinNs;
}

void record_loss_start(FlowLosses& losses, size_t fault, int64_t start_ns) {
  int64_t& earliest_ns = losses.try_emplace(fault, start_ns).first->second;
  earliest_ns = std::min(earliest_ns, start_ns);
}

bool is_violation_count(Metric metric) {
  return metric >= Metric::kDuplicateCount && metric <= Metric::kDeliveryAfterLeaveRequestCount;
}

}  // namespace

// At either end of an interval there is no neighboring delivery, so the time at which the first or
// last packet was due stands in for it.
void visit_gaps(const Flow& flow, const IntervalSet& send_time,
                const std::function<void(const Interval&)>& visit) {
  for (const Interval& interval : send_time) {
    const std::span<const Packet> packets = flow.get_packets(interval);
    if (packets.empty()) continue;
    int64_t previous_ns =
        std::min(packets.front().send_ns + flow.link_delay_ns, packets.front().delivery_ns);
    for (const Packet& packet : packets) {
      if (!packet.is_delivered() || packet.delivery_ns < previous_ns) continue;
      visit({previous_ns, packet.delivery_ns});
      previous_ns = packet.delivery_ns;
    }
    const Interval tail{previous_ns, packets.back().send_ns + flow.link_delay_ns};
    if (!packets.back().is_delivered() && !tail.is_empty()) visit(tail);
  }
}

FlowAccumulator::FlowAccumulator(const RunModel& model, const Expectation& expectation)
    : model_(&model), expectation_(&expectation) {}

bool FlowAccumulator::is_flow_admitted(const Flow& flow) const {
  const Filter& filter = expectation_->filter;
  const size_t receiver_class = flow.receiver->participant->home_link_class;
  if (!is_admitted(filter.groups, flow.receiver->call->group) ||
      !is_admitted(filter.home_link_classes, receiver_class) ||
      !is_admitted(filter.receiver_home_link_classes, receiver_class)) {
    return false;
  }
  if (flow.sender == nullptr) return is_violation_count(expectation_->metric);
  const size_t sender_class = flow.sender->participant->home_link_class;
  return is_admitted(filter.home_link_classes, sender_class) &&
         is_admitted(filter.sender_home_link_classes, sender_class) &&
         (!filter.stream || (*filter.stream == Stream::kVideo) == flow.is_video);
}

IntervalSet FlowAccumulator::get_excluded_time(const Flow& flow) const {
  if (!expectation_->filter.exclude_faulted_flows || flow.sender == nullptr) return {};
  return model_->get_faults().get_faulted_time(flow.sender->get_participant(),
                                               flow.receiver->get_participant());
}

void FlowAccumulator::add_flow(const Flow& flow) {
  if (!is_flow_admitted(flow)) return;
  const Metric metric = expectation_->metric;
  const Interval window = model_->get_window(*expectation_);
  const auto select_time = [&](IntervalSet time) {
    time.subtract(get_excluded_time(flow));
    return time;
  };
  switch (metric) {
    case Metric::kDeliveryRatio:
    case Metric::kFlowDeliveryRatioP1:
    case Metric::kExcessLossPercent:
      return add_deliveries(flow, select_time(flow.expected_time.intersect(window)));
    case Metric::kDeliveredPpsPerRelayCore:
      return add_deliveries(flow, select_time(IntervalSet(window)));
    case Metric::kAddedDelayP99Ms:
    case Metric::kDeliveryAgeMaxMs: {
      IntervalSet time = select_time(IntervalSet(window));
      time.subtract(flow.exempt_time);
      return add_delays(flow, time);
    }
    case Metric::kDeliveryGapMaxMs:
      if (!has_gap_metric(model_->get_scenario(), flow)) return;
      return visit_gaps(flow, select_time(flow.expected_time), [&](const Interval& gap) {
        if (!gap.overlaps(window)) return;
        extreme_.keep_maximum(to_milliseconds(gap.to - gap.from), [&] {
          return fmt::format("from {:.3f} s, {}", to_seconds(gap.from), format_flow(flow));
        });
      });
    case Metric::kAttributionDelayMaxS:
      return add_sustained_loss(flow);
    default:
      break;
  }
  if (flow.violations.empty()) return;
  const IntervalSet time = select_time(IntervalSet(model_->get_violation_window(*expectation_)));
  for (const Violation& violation : flow.violations) {
    if (violation.metric != metric || !time.contains(violation.send_ns)) continue;
    extreme_.count_violation([&] {
      return fmt::format("sequence {} at {:.3f} s, {}", violation.sequence,
                         to_seconds(violation.send_ns), format_flow(flow));
    });
  }
}

void FlowAccumulator::add_deliveries(const Flow& flow, const IntervalSet& send_time) {
  size_t expected_count = 0;
  size_t delivered_count = 0;
  for (const Interval& interval : send_time) {
    const std::span<const Packet> packets = flow.get_packets(interval);
    expected_count += packets.size();
    delivered_count += std::ranges::count_if(packets, &Packet::is_delivered);
  }
  if (expected_count == 0) return;
  expected_count_ += expected_count;
  delivered_count_ += delivered_count;
  const double survival = (1 - flow.sender->home_link->loss_percent / 100) *
                          (1 - flow.receiver->home_link->loss_percent / 100);
  configured_loss_count_ += (1 - survival) * static_cast<double>(expected_count);
  flow_ratios_.push_back(static_cast<double>(delivered_count) / expected_count);
  extreme_.keep_maximum(1 - flow_ratios_.back(), [&] {
    return fmt::format("worst flow: {} of {}, {}", delivered_count, expected_count,
                       format_flow(flow));
  });
}

void FlowAccumulator::add_delays(const Flow& flow, const IntervalSet& send_time) {
  const bool is_added_delay = expectation_->metric == Metric::kAddedDelayP99Ms;
  for (const Interval& interval : send_time) {
    for (const Packet& packet : flow.get_packets(interval)) {
      if (!packet.is_delivered()) continue;
      const int64_t delay_ns =
          packet.delivery_ns - packet.send_ns - (is_added_delay ? flow.link_delay_ns : 0);
      extreme_.keep_maximum(to_milliseconds(delay_ns), [&] {
        return fmt::format("maximum {:.1f} ms, sent at {:.3f} s, {}", to_milliseconds(delay_ns),
                           to_seconds(packet.send_ns), format_flow(flow));
      });
      if (!is_added_delay) continue;
      const size_t bin = get_delay_bin(delay_ns);
      if (bin >= delay_histogram_.size()) delay_histogram_.resize(bin + 1);
      ++delay_histogram_[bin];
      ++delivered_count_;
    }
  }
}

void FlowAccumulator::add_sustained_loss(const Flow& flow) {
  const FaultModel& faults = model_->get_faults();
  for (const FaultSpan* span : get_attributed_spans(*model_, *expectation_)) {
    const IntervalSet use = faults.get_faulted_use(*span, flow.sender->get_participant(),
                                                   flow.receiver->get_participant());
    if (use.is_empty()) continue;
    for (const Interval& expected : flow.expected_time.intersect(span->interval)) {
      for (int64_t from = expected.from; from + kSustainedLossNs <= expected.to; from += kSecond) {
        const std::span<const Packet> packets = flow.get_packets({from, from + kSustainedLossNs});
        const size_t lost_count =
            packets.size() - std::ranges::count_if(packets, &Packet::is_delivered);
        if (lost_count > kSustainedLossRatio * packets.size()) {
          const int64_t start_ns =
              std::ranges::find_if_not(packets, &Packet::is_delivered)->send_ns;
          record_loss_start(flow_losses_, span->fault, start_ns);
          break;
        }
      }
    }
  }
}

void FlowAccumulator::merge(const FlowAccumulator& other) {
  expected_count_ += other.expected_count_;
  delivered_count_ += other.delivered_count_;
  configured_loss_count_ += other.configured_loss_count_;
  flow_ratios_.insert(flow_ratios_.end(), other.flow_ratios_.begin(), other.flow_ratios_.end());
  delay_histogram_.resize(std::max(delay_histogram_.size(), other.delay_histogram_.size()));
  std::transform(other.delay_histogram_.begin(), other.delay_histogram_.end(),
                 delay_histogram_.begin(), delay_histogram_.begin(), std::plus());
  for (const auto& [fault, start_ns] : other.flow_losses_)
    record_loss_start(flow_losses_, fault, start_ns);
  if (!other.extreme_.value) return;
  if (is_violation_count(expectation_->metric)) {
    extreme_.value = extreme_.value.value_or(0) + *other.extreme_.value;
    if (extreme_.evidence.empty()) extreme_.evidence = other.extreme_.evidence;
  } else {
    extreme_.keep_maximum(*other.extreme_.value, [&] { return other.extreme_.evidence; });
  }
}

Measurement FlowAccumulator::get_measurement() const {
  Measurement result = extreme_;
  const auto expected_count = static_cast<double>(expected_count_);
  const auto delivered_count = static_cast<double>(delivered_count_);
  switch (expectation_->metric) {
    case Metric::kDeliveryRatio:
      if (result.value) result.value = delivered_count / expected_count;
      break;
    case Metric::kFlowDeliveryRatioP1:
      result.value = get_percentile(flow_ratios_, 1);
      break;
    case Metric::kExcessLossPercent:
      if (result.value) {
        result.value =
            100 * (expected_count - delivered_count - configured_loss_count_) / expected_count;
      }
      break;
    case Metric::kDeliveredPpsPerRelayCore:
      result = {delivered_count};
      break;
    case Metric::kAddedDelayP99Ms:
      if (result.value) {
        std::vector<uint64_t> totals(delay_histogram_.size());
        std::partial_sum(delay_histogram_.begin(), delay_histogram_.end(), totals.begin());
        const auto bin = std::ranges::upper_bound(totals, get_percentile_index(totals.back(), 99));
        result.value = to_milliseconds(get_bin_delay(bin - totals.begin()));
      }
      break;
    case Metric::kDeliveryAgeMaxMs:
    case Metric::kDeliveryGapMaxMs:
      break;
    default:
      result.value = result.value.value_or(0);
  }
  return result;
}

}  // namespace listcast::lab::check
