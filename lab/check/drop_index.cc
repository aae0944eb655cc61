#include "lab/check/drop_index.h"

namespace listcast::lab::check {

using history::Hop;
using history::HopKind;
using history::HopSample;

DropIndex::DropIndex(const RunModel& model) : model_(model) {
  for (const HopSample& sample : model.get_history().get_events<HopSample>()) {
    HopDrops& drops = drops_[sample.hop];
    drops.samples.push_back(&sample);
    if (sample.dropped_count == 0) continue;
    const Interval interval{sample.from_ns, sample.time_ns};
    drops.drop_time.add(interval);
    if (sample.packet_count >= kMinMediaPacketsPerSecond) drops.media_drop_time.add(interval);
    if (sample.dropped_count * 2 > sample.packet_count) drops.heavy_drop_time.add(interval);
    if (sample.hop.kind == HopKind::kRelayLink) {
      relay_link_drop_times_[sample.hop.from].add(interval);
      relay_link_drop_times_[sample.hop.to].add(interval);
    }
  }
  for (const auto& loss : model.get_history().get_events<history::ObservedLoss>()) {
    for (const Hop& hop : loss.hops) {
      drops_[hop].drop_time.add({loss.from_ns, loss.time_ns});
      if (hop.kind != HopKind::kRelayLink) continue;
      relay_link_drop_times_[hop.from].add({loss.from_ns, loss.time_ns});
      relay_link_drop_times_[hop.to].add({loss.from_ns, loss.time_ns});
    }
  }
  for (const auto& sample : model.get_history().get_events<history::DiscardSample>()) {
    const Interval interval{sample.from_ns, sample.time_ns};
    if (std::ranges::any_of(model.get_faults().get_spans(), [&](const FaultSpan& span) {
          return span.action == FaultAction::kRelayOverload &&
                 span.targets.contains(sample.relay) && span.interval.from < interval.to &&
                 interval.from < span.interval.to;
        })) {
      drops_[{HopKind::kRelay, 0, sample.relay}].discard_time.add(interval);
    }
  }
  add_starvation_discards();
}

// Repairs and second paths hide what a starved relay discards from every flow, and so does any
// other drop on the path. The kernel shows the cause, and the relay's own counters the drop.
void DropIndex::add_starvation_discards() {
  std::map<std::string, IntervalSet> claimed_times;
  for (const auto& verdict : model_.get_history().get_events<history::DiscardVerdict>())
    claimed_times[verdict.relay].add({verdict.time_ns - kBlameMemoryNs, verdict.time_ns});
  for (const auto& starvation : model_.get_history().get_events<history::Starvation>()) {
    const Interval interval{starvation.from_ns, starvation.time_ns};
    if (claimed_times[starvation.relay].overlaps(interval))
      drops_[{HopKind::kRelay, 0, starvation.relay}].discard_time.add(interval);
  }
}

const DropIndex::HopDrops& DropIndex::get_drops(const Hop& hop) const {
  static const HopDrops kNone;
  const auto entry = drops_.find(hop);
  return entry == drops_.end() ? kNone : entry->second;
}

bool DropIndex::has_certain_drop(const Hop& hop, const Interval& interval) const {
  if (get_drops(hop).drop_time.overlaps(interval)) return true;
  if (hop.kind != HopKind::kRelay) return false;
  if (get_drops(hop).discard_time.overlaps(interval)) return true;
  const auto loss = relay_loss_times_.find(hop.from);
  return model_.get_faults().get_downtime(hop.from).overlaps(interval) ||
         (loss != relay_loss_times_.end() && loss->second.overlaps(interval));
}

bool DropIndex::has_drop(const Hop& hop, const Interval& interval) const {
  return get_drops(hop).drop_time.overlaps(interval) ||
         (hop.kind == HopKind::kRelay &&
          model_.get_faults().get_failure_time(hop.from).overlaps(interval));
}

uint64_t DropIndex::count_drops(const Hop& hop, const Interval& interval) const {
  uint64_t count = 0;
  for (const HopSample* sample : get_drops(hop).samples) {
    if (interval.contains(sample->time_ns)) count += sample->dropped_count;
  }
  return count;
}

bool DropIndex::has_relay_link_drop(const std::string& relay, const Interval& interval) const {
  const auto entry = relay_link_drop_times_.find(relay);
  return entry != relay_link_drop_times_.end() && entry->second.overlaps(interval);
}

bool DropIndex::has_media_drop(const Hop& link, const Interval& interval) const {
  return get_drops(link).media_drop_time.overlaps(interval);
}

int64_t DropIndex::find_first_drop(const Hop& hop, const Interval& interval) const {
  const IntervalSet time = get_drops(hop).drop_time.intersect(interval);
  return time.is_empty() ? kNever : time.begin()->from;
}

bool DropIndex::is_mostly_dropping(const Hop& hop, int64_t time_ns) const {
  return get_drops(hop).heavy_drop_time.overlaps({time_ns - kSettleNs, time_ns});
}

double DropIndex::get_sustained_loss(const Hop& hop, Interval interval,
                                     uint64_t min_packet_count) const {
  const std::vector<const HopSample*>& samples = get_drops(hop).samples;
  if (samples.empty()) return 0;
  interval.to = std::min(interval.to, convert_seconds(model_.get_scenario().duration_s));
  double highest_ratio = 0;
  for (int64_t from = interval.from; from + kSustainedLossNs <= interval.to; from += kSecond) {
    uint64_t packet_count = 0;
    uint64_t dropped_count = 0;
    auto sample = std::ranges::upper_bound(samples, from, {}, &HopSample::time_ns);
    for (; sample != samples.end() && (*sample)->from_ns < from + kSustainedLossNs; ++sample) {
      packet_count += (*sample)->packet_count;
      dropped_count += (*sample)->dropped_count;
    }
    if (packet_count < min_packet_count) continue;
    highest_ratio = std::max(highest_ratio, static_cast<double>(dropped_count) / packet_count);
  }
  return highest_ratio;
}

}  // namespace listcast::lab::check
