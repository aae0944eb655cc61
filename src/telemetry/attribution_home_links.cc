// How a relay judges its clients' uplinks and downlinks.
#include "telemetry/attribution.h"

namespace listcast::telemetry {
namespace {

// Clients leave an overloaded relay within this time, and their sessions then look like dead links.
constexpr Duration kFailoverDuration = 5s;

}  // namespace

// A downlink that was congested before an overload still is.
void Attribution::count_queue_drops(TimePoint now, const Hop& hop, bool is_responsive,
                                    const LinkIncrement& increment, Client& client,
                                    RelayCounters& counters) {
  // Video also waits in vain for a client that is paused or cut off. It reports a pause afterwards.
  const uint64_t drop_count = increment.queue_drop_count - increment.outage_drop_count;
  counters.drop_counts[to_integer(DropReason::kDownlinkCongestion)] += increment.outage_drop_count;
  const bool is_working = std::exchange(client.is_responsive, is_responsive) && is_responsive;
  const CongestionFilter::Cause cause = client.congestion_filter.add_sample(
      now, is_working && drop_count > 0, get_overload_time(now, increment));
  const bool is_congested =
      is_working && (cause == CongestionFilter::Cause::kCongestion ||
                     verdicts_.find_active({VerdictKind::kCongestion,
                                            {client.get_congested_hop_type(), relay_, hop}}));
  const LossCount congestion{increment.outbound.sent + drop_count, is_congested ? drop_count : 0};
  if (congestion.lost > 0) {
    const bool is_first = client.congestion.raw.get_sum(now).lost == 0;
    client.uplink_drop_surplus = (is_first ? 0 : client.uplink_drop_surplus / 2) +
                                 2 * float(increment.late_feedback_drop_count) - float(drop_count);
  }
  client.congestion.raw.add(now, congestion.sent, congestion.lost);
  client.congestion.periods.add_sample(now, congestion, {});
  const bool is_own_loss = is_working && !is_congested &&
                           cause == CongestionFilter::Cause::kBacklog &&
                           !increment.has_peer_stalled && was_overloaded(now, kBacklogDuration);
  counters.drop_counts[to_integer(is_own_loss ? DropReason::kQueueOverflow
                                              : DropReason::kDownlinkCongestion)] += drop_count;
  if (is_own_loss && drop_count > 0) dropped_calls_.add_call(now, hop.call);
}

void Attribution::sample_client(TimePoint now, const Hop& hop, const LinkSample& sample,
                                RelayCounters& counters) {
  std::unique_ptr<Client>& client = clients_[hop];
  if (client == nullptr) {
    client = std::make_unique<Client>(Client{create_meter(now, hop)});
    // It has worked, or it would not be attached.
    client->outage_detector.add_sample(now, {.is_responsive = true});
  }
  client->address = sample.peer_address;
  const bool is_responsive = sample.is_responsive;
  // The meter of an idle session cannot tell the relay's pause from the time between its samples.
  if (client->meter.was_idle() && delay_meter_.follows_stall(now))
    client->meter.discard_pending_loss();
  client->meter.backdate_inbound_gaps(now, sample.statistics);
  const LinkIncrement increment = measure_link(now, hop, sample, client->meter, counters);
  if (is_responsive && !sample.is_idle) client->meter.discard_stale_gaps(now);
  count_queue_drops(now, hop, is_responsive, increment, *client, counters);
  counters.uplink_total += increment.inbound;
  counters.downlink_total += increment.outbound;
  // A local client bypasses the host's interface, and so may a gateway.
  if (sample.statistics.latest_rtt_time >= now - kSampleInterval && !sample.is_local &&
      !gateway_names_.contains(hop)) {
    delay_meter_.add_client_rtt(sample.statistics.latest_rtt);
  }

  const auto name_client = [&](VerdictDetail* detail) {
    if (detail == nullptr) return;
    detail->client_address = sample.peer_address;
    if (const auto name = gateway_names_.find(hop); name != gateway_names_.end()) {
      detail->gateway_name = name->second;
    }
    detail->calls.insert(hop.call);
  };
  const auto evaluate_home_link = [&](VerdictKind kind, HopType type, const auto& loss) {
    name_client(evaluate_hop(now, {kind, {type, relay_, hop}}, get_window_evidence(now, loss),
                             loss.periods.get_latest()));
  };
  evaluate_home_link(VerdictKind::kLoss, HopType::kUplink, client->meter.get_inbound());
  evaluate_home_link(VerdictKind::kLoss, HopType::kDownlink, client->meter.get_outbound());
  evaluate_home_link(VerdictKind::kCongestion, client->get_congested_hop_type(),
                     client->congestion);

  if (client->outage_detector.add_sample(
          now, {is_responsive, increment.unsettled_inbound, was_overloaded(now, kFailoverDuration),
                increment.is_unheard, increment.has_two_way_traffic,
                sample.statistics.inbound_queue_delay})) {
    client->is_call_interrupted = calls_.has_call(hop.call);
  }
  const auto outage = client->outage_detector.get_outage(now);
  if (!outage) return;
  // Total silence is no evidence of loss, once it has lasted long enough to count as an outage.
  if (outage->replaces_loss(now)) client->meter.discard_pending_loss();
  if (outage->follows_own_stall || !client->is_call_interrupted) return;
  // A client that has reported a dead downlink retries rarely, so its silence means little.
  const TimePoint inbound_time = outage->inbound_time.value_or(outage->start_time);
  const bool is_downlink = outage->inbound_time && now - inbound_time < kReconnectTimeout;
  const HopType type = is_downlink ? HopType::kDownlink : HopType::kUplink;
  const Period period = is_downlink
                            ? Period{outage->start_time, inbound_time - outage->inbound_queue_delay}
                            : Period{inbound_time, now};
  if (period.end - period.start < LinkOutageDetector::kMinOutageDuration ||
      (is_downlink && !outage->is_outbound_only(now))) {
    return;
  }
  name_client(
      verdicts_.extend_episode(now, {VerdictKind::kUnreachable, {type, relay_, hop}}, period));
}

HopMeasurement Attribution::measure_downlink(TimePoint now, const Hop& client) const {
  HopMeasurement measurement{{HopType::kDownlink, relay_, client}};
  const auto entry = clients_.find(client);
  if (entry == clients_.end()) return measurement;
  const LinkMeter& meter = entry->second->meter;
  const LossCount congestion = entry->second->congestion.raw.get_sum(now);
  measurement.count = {congestion.sent,
                       congestion.lost + meter.get_outbound().raw.get_sum(now).lost};
  measurement.residual = meter.get_outbound().residual.get_sum(now);
  measurement.residual += {congestion.lost, congestion.lost};
  measurement.delay = meter.get_rtt() / 2;
  measurement.is_responsive = !entry->second->outage_detector.get_outage(now);
  return measurement;
}

HopType Attribution::find_downlink_loss_cause(TimePoint now, const Hop& client) const {
  const auto entry = clients_.find(client);
  if (entry == clients_.end()) return HopType::kDownlink;
  const Client& state = *entry->second;
  return state.congestion.raw.get_sum(now).lost >
                 state.meter.get_outbound().residual.get_sum(now).lost
             ? state.get_congested_hop_type()
             : HopType::kDownlink;
}

Duration Attribution::get_downlink_loss_age(TimePoint now, const Hop& client) const {
  const Duration age = get_meter(client).get_outbound().residual.get_loss_age(now);
  const auto entry = clients_.find(client);
  return entry == clients_.end() ? age
                                 : std::min(age, entry->second->congestion.raw.get_loss_age(now));
}

}  // namespace listcast::telemetry
