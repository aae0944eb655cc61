// How a relay judges its clients' uplinks and downlinks.
#include "telemetry/attribution.h"

namespace listcast::telemetry {
namespace {

// Returns the direction of a failed home link that is silent.
std::optional<Silence> find_silence(TimePoint now, const LinkOutageDetector::Outage& outage,
                                    TimePoint peer_deadline) {
  // A client that has reported a dead downlink retries rarely, so its silence means little.
  const TimePoint inbound_time = outage.inbound_time.value_or(outage.start_time);
  Silence silence{HopType::kUplink, now >= peer_deadline, {inbound_time, now}};
  if (outage.inbound_time && now - inbound_time < kReconnectTimeout) {
    if (now - inbound_time > 3 * get_outage_notice_interval(now - outage.start_time))
      return std::nullopt;
    // Each end of the period is known only to within a sample.
    silence = {
        HopType::kDownlink,
        outage.unheard_time >= outage.start_time + kMaxHomeLinkQueueDelay + 2 * kSampleInterval,
        {outage.start_time, inbound_time - outage.inbound_queue_delay}};
  }
  if (silence.period.end - silence.period.start < LinkOutageDetector::kMinOutageDuration) {
    return std::nullopt;
  }
  return silence;
}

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
      is_working &&
      (cause == CongestionFilter::Cause::kCongestion ||
       verdicts_.find_active({VerdictKind::kCongestion, {HopType::kClientQueue, relay_, hop}}));
  const LossCount congestion{increment.outbound.sent + drop_count, is_congested ? drop_count : 0};
  client.congestion.raw.add(now, congestion.sent, congestion.lost);
  client.congestion.periods.add_sample(now, congestion, {});
  const bool is_own_loss = is_working && !is_congested &&
                           cause == CongestionFilter::Cause::kBacklog &&
                           !increment.has_peer_stalled && was_overloaded(now, kBacklogDuration);
  counters.drop_counts[to_integer(is_own_loss ? DropReason::kQueueOverflow
                                              : DropReason::kDownlinkCongestion)] += drop_count;
  if (is_own_loss && drop_count > 0) dropped_calls_.add_call(now, hop.call);
}

const std::shared_ptr<Attribution::Client>& Attribution::get_client(TimePoint now, const Hop& hop) {
  std::shared_ptr<Client>& client = clients_[hop];
  if (client == nullptr) {
    client = std::make_shared<Client>(Client{create_meter(now, hop)});
    // It has worked, or it would not be attached.
    client->outage_detector.add_sample(now, {.is_responsive = true});
  }
  return client;
}

void Attribution::share_link(TimePoint now, const Hop& member, const Hop& client) {
  // The insertion can move the map's entries.
  std::shared_ptr<Client> link = get_client(now, client);
  clients_[member] = std::move(link);
}

void Attribution::sample_client(TimePoint now, const Hop& hop, const LinkSample& sample,
                                RelayCounters& counters) {
  Client* client = get_client(now, hop).get();
  client->address = sample.peer_address;
  const bool is_responsive = sample.is_responsive;
  // The meter of an idle session cannot tell the relay's pause from the time between its samples.
  if (client->meter.was_idle() && delay_meter_.follows_stall(now))
    client->meter.discard_pending_loss();
  const LinkIncrement increment = measure_link(now, hop, sample, client->meter, counters);
  count_queue_drops(now, hop, is_responsive, increment, *client, counters);
  counters.uplink_total += increment.inbound;
  counters.downlink_total += increment.outbound;

  const auto name_client = [&](VerdictDetail* detail) {
    if (detail == nullptr) return;
    detail->client_address = sample.peer_address;
    if (const auto name = gateway_names_.find(hop); name != gateway_names_.end()) {
      detail->gateway_name = name->second;
    }
    detail->calls.insert(hop.call);
  };
  const auto evaluate_home_link = [&](VerdictKind kind, HopType type, const auto& loss) {
    VerdictDetail* detail = evaluate_hop(now, {kind, {type, relay_, hop}},
                                         get_window_evidence(now, loss), loss.periods.get_latest());
    name_client(detail);
    return detail;
  };
  evaluate_home_link(VerdictKind::kLoss, HopType::kUplink, client->meter.get_inbound());
  evaluate_home_link(VerdictKind::kLoss, HopType::kDownlink, client->meter.get_outbound());
  VerdictDetail* congestion =
      evaluate_home_link(VerdictKind::kCongestion, HopType::kClientQueue, client->congestion);
  if (congestion != nullptr && increment.queue_drop_count > 0) {
    auto& [uplink_delay, downlink_delay] = congestion->max_queue_delays;
    uplink_delay = std::max(uplink_delay, sample.statistics.inbound_queue_delay);
    downlink_delay = std::max(downlink_delay, sample.statistics.outbound_queue_delay);
  }
  name_client(judge_home_link_outage(now, hop, sample, increment, *client));
}

VerdictDetail* Attribution::judge_home_link_outage(TimePoint now, const Hop& hop,
                                                   const LinkSample& sample,
                                                   const LinkIncrement& increment, Client& client) {
  if (client.outage_detector.add_sample(
          now, {sample.is_responsive, increment.unsettled_inbound,
                was_overloaded(now, kFailoverDuration), increment.is_unheard,
                increment.has_two_way_traffic, sample.statistics.inbound_queue_delay})) {
    client.is_call_interrupted = calls_.has_call(hop.call);
  }
  if (const auto outage = client.outage_detector.get_outage(now)) {
    // Total silence is no evidence of loss, once it has lasted long enough to count as an outage.
    if (outage->replaces_loss(now)) client.meter.discard_pending_loss();
    if (const auto silence = find_silence(now, *outage, sample.peer_deadline);
        silence && client.is_call_interrupted && !outage->follows_own_stall) {
      client.silence = silence;
    }
  }
  VerdictDetail* detail = evaluate_silence(now, hop, increment, client.silence);
  if (sample.is_responsive) client.silence.reset();
  return detail;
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
  measurement.queue_drop_count = congestion.lost;
  measurement.delay = meter.get_rtt() / 2;
  measurement.is_responsive = !entry->second->outage_detector.get_outage(now);
  return measurement;
}

}  // namespace listcast::telemetry
