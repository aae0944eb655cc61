#include "lab/check/load_metrics.h"

#include <fmt/format.h>

#include <functional>
#include <utility>

namespace listcast::lab::check {
namespace {

constexpr int64_t kLoadPeriodNs = 2 * kSecond;

double get_duration_s(const Interval& interval) {
  return interval.is_empty() ? 0 : to_seconds(interval.to - interval.from);
}

// Each sample's increase is spread evenly over the time since the node's previous sample.
std::map<std::string, double> get_cpu_s_by_node(const RunModel& model, const Interval& window,
                                                bool includes_gateways) {
  std::map<std::string, const history::CpuSample*> previous_samples;
  std::map<std::string, double> totals_s;
  for (const auto& sample : model.get_history().get_events<history::CpuSample>()) {
    if (!includes_gateways && model.get_faults().is_gateway(sample.node)) continue;
    const history::CpuSample* previous = std::exchange(previous_samples[sample.node], &sample);
    if (previous == nullptr || previous->time_ns == sample.time_ns) continue;
    const Interval interval{previous->time_ns, sample.time_ns};
    const bool has_restarted = sample.cpu_s < previous->cpu_s;
    totals_s[sample.node] += (sample.cpu_s - (has_restarted ? 0 : previous->cpu_s)) *
                             get_duration_s(interval.intersect(window)) / get_duration_s(interval);
  }
  return totals_s;
}

Measurement divide_by_cpu_time(const RunModel& model, const Expectation& expectation,
                               double amount) {
  const Interval window = model.get_window(expectation);
  if (model.get_history().get_events<history::CpuSample>().empty()) return {.is_supported = false};
  double cpu_s = 0;
  for (const auto& [node, node_cpu_s] :
       get_cpu_s_by_node(model, window, expectation.metric == Metric::kParticipantsPerServerCore)) {
    cpu_s += node_cpu_s;
  }
  if (cpu_s <= 0 || amount == 0) return {};
  const double duration_s = get_duration_s(window);
  return {amount / cpu_s,
          fmt::format("{:.0f} on {:.3f} cores", amount / duration_s, cpu_s / duration_s)};
}

// Calls visit(time_ns, sum) with the sum of the samples in the `period_ns` up to each sample, from
// those inside `window`.
template <typename Sample, typename GetAmount, typename Visit>
void visit_moving_sums(const std::vector<Sample>& samples, const Interval& window,
                       int64_t period_ns, GetAmount get_amount, Visit visit) {
  auto oldest = std::ranges::upper_bound(samples, window.from, {}, &Sample::time_ns);
  uint64_t sum = 0;
  for (auto sample = oldest; sample != samples.end() && sample->time_ns <= window.to; ++sample) {
    sum += std::invoke(get_amount, *sample);
    for (; oldest->time_ns <= sample->time_ns - period_ns; ++oldest) {
      sum -= std::invoke(get_amount, *oldest);
    }
    visit(sample->time_ns, static_cast<double>(sum));
  }
}

template <typename Sample>
Measurement measure_peak_rate(const RunModel& model, const Expectation& expectation,
                              uint64_t Sample::*amount) {
  const auto& samples = model.get_history().get_events<Sample>();
  if (samples.empty()) return {.is_supported = false};
  Measurement result{0};
  visit_moving_sums(
      samples, model.get_window(expectation), kSecond, amount, [&](int64_t time_ns, double count) {
        result.keep_maximum(
            count, [&] { return fmt::format("the second before {:.1f} s", to_seconds(time_ns)); });
      });
  return result;
}

double get_mean_client_datagram_rate(const RunModel& model, const Interval& window) {
  double count = 0;
  for (const auto& sample : model.get_history().get_events<history::ClientLoad>()) {
    if (sample.time_ns > window.from && sample.time_ns <= window.to) count += sample.datagram_count;
  }
  return count == 0 ? 0 : count / get_duration_s(window);
}

// The latest link_rate fault in force sets the rate.
double get_uplink_capacity_bytes(const RunModel& model, const Member& member,
                                 const Interval& period) {
  double megabits = member.home_link->up_mbps * get_duration_s(period);
  IntervalSet remaining(period);
  const std::vector<FaultSpan>& spans = model.get_faults().get_spans();
  for (auto span = spans.rbegin(); span != spans.rend(); ++span) {
    if (span->action != FaultAction::kLinkRate ||
        !span->hops.contains({history::HopKind::kUplink, member.get_participant()})) {
      continue;
    }
    const double change_mbps =
        model.get_scenario().faults[span->fault].rate_mbps - member.home_link->up_mbps;
    for (const Interval& interval : remaining.intersect(span->interval)) {
      megabits += change_mbps * get_duration_s(interval);
    }
    remaining.subtract(span->interval);
  }
  return megabits * 1e6 / 8;
}

bool is_video_send(const history::MediaRecord& record) {
  return record.kind == history::RecordKind::kSend &&
         (record.argument & history::kSendIsVideo) != 0;
}

}  // namespace

Measurement measure_participants_per_core(const RunModel& model, const Expectation& expectation) {
  const Interval window = model.get_window(expectation);
  const auto& all_records = model.get_history().get_media_records();
  double sending_s = 0;
  for (const Member& member : model.get_members()) {
    const auto records = all_records.find(member.incarnation);
    if (records == all_records.end() || !is_admitted(expectation.filter, member)) continue;
    const auto first = std::ranges::find_if(records->second, is_video_send);
    if (first == records->second.end()) continue;
    const auto last = std::find_if(records->second.rbegin(), records->second.rend(), is_video_send);
    IntervalSet sending(window.intersect({first->time_ns, last->time_ns}));
    sending.subtract(model.get_faults().get_downtime(member.get_participant()));
    for (const Interval& interval : sending) sending_s += get_duration_s(interval);
  }
  return divide_by_cpu_time(model, expectation, sending_s);
}

Measurement measure_deliveries_per_core(const RunModel& model, const Expectation& expectation,
                                        double delivery_count) {
  return divide_by_cpu_time(model, expectation, delivery_count);
}

Measurement measure_directory_peak(const RunModel& model, const Expectation& expectation) {
  return measure_peak_rate(model, expectation, &history::DirectoryLoad::request_count);
}

Measurement measure_client_datagrams(const RunModel& model, const Expectation& expectation) {
  Measurement peak = measure_peak_rate(model, expectation, &history::ClientLoad::datagram_count);
  if (!peak.value || expectation.metric == Metric::kClientPeakDatagramsPerS) return peak;
  if (expectation.metric == Metric::kClientDatagramsPerS) {
    return {get_mean_client_datagram_rate(model, model.get_window(expectation))};
  }
  const std::vector<FaultSpan>& spans = model.get_faults().get_spans();
  const double steady_rate =
      spans.empty() ? 0 : get_mean_client_datagram_rate(model, {0, spans.front().interval.from});
  if (steady_rate == 0) return {};
  return {*peak.value / steady_rate, fmt::format("{:.0f} in {}; {:.0f} before the first fault",
                                                 *peak.value, peak.evidence, steady_rate)};
}

Measurement measure_uplink_load(const RunModel& model, const Expectation& expectation) {
  const auto& all_records = model.get_history().get_uplink_records();
  if (all_records.empty()) return {.is_supported = false};
  std::map<uint32_t, uint32_t> link_owners;
  std::map<uint32_t, std::vector<history::MediaRecord>> link_records;
  for (const auto& link : model.get_history().get_events<history::SharedLink>()) {
    link_owners[link.participant] = link.first_participant;
  }
  const auto get_link_owner = [&](uint32_t participant) {
    return link_owners.try_emplace(participant, participant).first->second;
  };
  for (const auto& [participant, records] : all_records) {
    std::ranges::copy(records, std::back_inserter(link_records[get_link_owner(participant)]));
  }
  Measurement result;
  for (const Member& member : model.get_members()) {
    if (!is_admitted(expectation.filter, member)) continue;
    auto link = link_records.extract(get_link_owner(member.get_participant()));
    if (link.empty()) continue;
    std::ranges::stable_sort(link.mapped(), {}, &history::MediaRecord::time_ns);
    visit_moving_sums(link.mapped(), model.get_window(expectation), kLoadPeriodNs,
                      &history::MediaRecord::argument, [&](int64_t time_ns, double byte_count) {
                        result.keep_maximum(
                            byte_count / get_uplink_capacity_bytes(
                                             model, member, {time_ns - kLoadPeriodNs, time_ns}),
                            [&] {
                              return fmt::format("the 2 s before {:.2f} s, {}", to_seconds(time_ns),
                                                 format_member(member));
                            });
                      });
  }
  return result;
}

// Unlike an uplink's, each period lies inside the fault, because the link had no rate before it.
Measurement measure_relay_link_load(const RunModel& model, const Expectation& expectation) {
  using history::BottleneckSample;
  Measurement result;
  for (const FaultSpan& span : model.get_faults().get_spans()) {
    if (!is_admitted(expectation.filter.faults, span.fault)) continue;
    std::vector<BottleneckSample> samples;
    std::ranges::copy_if(
        model.get_history().get_events<BottleneckSample>(), std::back_inserter(samples),
        [&](const BottleneckSample& sample) { return sample.fault == span.fault; });
    const Interval window = model.get_window(expectation).intersect(span.interval);
    std::map<int64_t, double> capacities;
    visit_moving_sums(
        samples, window, kLoadPeriodNs, &BottleneckSample::capacity_bytes,
        [&](int64_t time_ns, double byte_count) { capacities[time_ns] = byte_count; });
    visit_moving_sums(samples, window, kLoadPeriodNs, &BottleneckSample::offered_bytes,
                      [&](int64_t time_ns, double byte_count) {
                        if (time_ns < window.from + kLoadPeriodNs) return;
                        result.keep_maximum(byte_count / capacities[time_ns], [&] {
                          return fmt::format("the 2 s before {:.2f} s, faults[{}]",
                                             to_seconds(time_ns), span.fault);
                        });
                      });
  }
  return result;
}

Measurement measure_downlink_overhead(const RunModel& model, const Expectation& expectation) {
  const history::History& history = model.get_history();
  if (history.get_downlink_records().empty()) return {.is_supported = false};
  const Interval window = model.get_window(expectation);
  std::set<uint32_t> receivers;
  double delivered_bytes = 0;
  for (const auto& [incarnation, records] : history.get_media_records()) {
    const Member& member = model.get_member(incarnation);
    if (!is_admitted_receiver(expectation.filter, member)) continue;
    receivers.insert(member.get_participant());
    for (const history::MediaRecord& record : records) {
      if (record.kind != history::RecordKind::kDelivery || !window.contains(record.time_ns))
        continue;
      delivered_bytes += record.size + emulation::kIpAndUdpHeaderSize;
    }
  }
  double offered_bytes = 0;
  for (const auto& [participant, records] : history.get_downlink_records()) {
    if (!receivers.contains(participant)) continue;
    for (const history::MediaRecord& record : records) {
      if (window.contains(record.time_ns)) offered_bytes += record.argument;
    }
  }
  if (delivered_bytes == 0) return {};
  return {offered_bytes / delivered_bytes, fmt::format("{} receivers", receivers.size())};
}

Measurement count_displaced_participants(const RunModel& model, const Expectation& expectation) {
  std::map<std::string, size_t> relay_sites;
  for (const auto& node : model.get_history().get_events<history::Node>()) {
    relay_sites[node.name] = node.site;
  }
  Measurement result{0};
  for (const Member& member : model.get_members()) {
    if (!is_admitted(expectation.filter, member)) continue;
    const Interval stay =
        model.get_window(expectation).intersect({member.join_ack_ns + kSettleNs, member.end_ns});
    for (const FaultModel::Use& use :
         model.get_faults().get_uses(member.get_participant(), /*is_uplink=*/true)) {
      if (!use.interval.overlaps(stay) ||
          (!use.relay.empty() && relay_sites.at(use.relay) == member.participant->site)) {
        continue;
      }
      result.count_violation([&] {
        return fmt::format("{} used {} at {:.1f} s", format_member(member),
                           use.relay.empty() ? "no relay" : use.relay,
                           to_seconds(use.interval.intersect(stay).from));
      });
      break;
    }
  }
  return result;
}

// A relay that was killed or paused at any time in the window does not count as running.
Measurement measure_relay_imbalance(const RunModel& model, const Expectation& expectation) {
  const Interval window = model.get_window(expectation);
  const std::map<std::string, double> cpu_s_by_relay =
      get_cpu_s_by_node(model, window, /*includes_gateways=*/false);
  if (cpu_s_by_relay.empty()) return {.is_supported = false};
  struct SiteLoad {
    double cpu_s = 0;
    size_t relay_count = 0;
    Measurement busiest;
  };
  std::vector<SiteLoad> sites(model.get_scenario().sites.size());
  for (const auto& node : model.get_history().get_events<history::Node>()) {
    const auto entry = cpu_s_by_relay.find(node.name);
    if (entry == cpu_s_by_relay.end() ||
        model.get_faults().get_downtime(node.name).overlaps({window.from + 1, window.to - 1})) {
      continue;
    }
    SiteLoad& site = sites.at(node.site);
    site.cpu_s += entry->second;
    ++site.relay_count;
    site.busiest.keep_maximum(entry->second, [&] {
      return fmt::format("{} on {:.3f} cores", node.name, entry->second / get_duration_s(window));
    });
  }
  const SiteLoad& site = *std::ranges::max_element(sites, {}, &SiteLoad::cpu_s);
  if (site.cpu_s <= 0) return {};
  return {site.busiest.value.value_or(0) * site.relay_count / site.cpu_s, site.busiest.evidence};
}

}  // namespace listcast::lab::check
