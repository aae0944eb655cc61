#include "telemetry/attribution.h"

#include <numeric>
#include <utility>

#include "link/loss_counter.h"
#include "link/timing.h"

namespace listcast::telemetry {
namespace {

// One stream's loss on a hop whose average hides it. Higher, because a busy hop has many streams.
constexpr double kStreamLossRatio = 0.005;

// A session is sampled within this time of its first datagram.
constexpr int64_t kFirstSampleSeconds = 2;
// A verdict survives one late sampling round.
constexpr Duration kVerdictTimeout = 1200ms;
// A verdict that has lasted this long lists a call at most this long after it has left the node.
constexpr Duration kCallListInterval = 1min;

DropReason get_overflow_reason(const Hop& hop) {
  return hop.is_client() ? DropReason::kClientSocketOverflow : DropReason::kPeerSocketOverflow;
}

// Returns the packets that reached the relay and those that it dropped. The kernel's counters
// include the datagrams of strangers and of other processes. Its drops are evidence only as far as
// authenticated sessions miss datagrams.
LossCount count_relay_loss(uint64_t read_count, uint64_t overflow_loss_count,
                           const std::array<uint64_t, kRelayFaultCount>& drop_counts) {
  LossCount count{read_count + overflow_loss_count, overflow_loss_count};
  for (size_t index = 0; index < kRelayFaultCount; ++index) {
    if (!is_kernel_drop(DropReason(index))) count.lost += drop_counts[index];
  }
  return count;
}

}  // namespace

void Attribution::WorstStream::add_loss(TimePoint now, const StreamLoss& loss) {
  const bool is_same_stream = loss_ && loss_->stream == loss.stream;
  if (loss.count.lost < kMinLostCount) {
    if (is_same_stream) loss_.reset();
  } else if (is_same_stream || !get_loss(now) ||
             loss.count.get_ratio() > loss_->count.get_ratio()) {
    loss_ = loss;
    update_time_ = now;
  }
}

std::optional<StreamLoss> Attribution::WorstStream::get_loss(TimePoint now) const {
  return now - update_time_ <= kProbeEvidenceTimeout ? loss_ : std::nullopt;
}

Attribution::Attribution(RelayId relay, Duration gap_delay)
    : relay_(relay),
      gap_delay_(gap_delay),
      // Home links are limited by attachments, and must never crowd out the relay's other verdicts,
      // so only ended verdicts have a limit of their own.
      verdicts_(kVerdictTimeout, SIZE_MAX, kMaxEndedEpisodeCount) {}

VerdictDetail* Attribution::raise_verdict(TimePoint now, const VerdictKey& key,
                                          const Evidence& evidence, const LossPeriod& loss) {
  // The loss of a single stream may be too small a share of its hop to begin a period.
  const bool has_period = loss.count.lost > 0 && now - loss.period.end <= (kWindowSeconds + 1) * 1s;
  const bool is_new = verdicts_.find_active(key) == nullptr;
  VerdictDetail* detail =
      verdicts_.extend_episode(now, key, has_period ? loss.period : Period{now, now});
  detail->current = evidence;
  if (evidence.count.lost >= detail->peak.count.lost) detail->peak = evidence;

  Evidence& total = detail->total;
  if (has_period) detail->periods.add_period(loss);
  const Evidence counts =
      has_period ? Evidence{detail->periods.get_count(), detail->periods.get_residual()} : evidence;
  if (counts.count.lost >= total.count.lost) {
    total.count = counts.count;
    total.residual = counts.residual;
  }
  if (evidence.worst_stream && (!total.worst_stream || evidence.worst_stream->count.lost >=
                                                           total.worst_stream->count.lost)) {
    total.worst_stream = evidence.worst_stream;
  }
  for (size_t index = 0; key.hop.type == HopType::kRelay && index < kRelayFaultCount; ++index) {
    total.drop_counts[index] += (is_new ? evidence.drop_counts : round_drop_counts_)[index];
  }
  return detail;
}

VerdictDetail* Attribution::evaluate_hop(TimePoint now, const VerdictKey& key,
                                         const Evidence& evidence, const LossPeriod& loss) {
  const LossCount& count = evidence.count;
  if (count.lost == 0) return nullptr;
  const bool is_stream_lossy = count.lost >= kMinLostCount && evidence.worst_stream &&
                               is_significant(evidence.worst_stream->count, kStreamLossRatio);
  const bool is_lossy = is_stream_lossy || is_significant(count, kHopLossRatio) ||
                        (count.get_ratio() >= kSporadicLossRatio && verdicts_.find_active(key));
  return is_lossy ? raise_verdict(now, key, evidence, loss) : nullptr;
}

void Attribution::add_counts(TimePoint now, const RelayCounters& previous,
                             const RelayCounters& current) {
  round_read_count_ += current.received_record_count - previous.received_record_count;
  for (size_t index = 0; index < kRelayFaultCount; ++index) {
    const uint64_t increment = current.drop_counts[index] - previous.drop_counts[index];
    if (increment == 0) continue;
    drop_windows_[index].add(now, 0, increment);
    drop_counts_[index] += increment;
    round_drop_counts_[index] += increment;
    const auto reason = DropReason(index);
    has_round_kernel_drops_ |= is_kernel_drop(reason);
    if (reason == DropReason::kExpired || reason == DropReason::kOverload) overload_time_ = now;
  }
}

void Attribution::add_interface_drops(TimePoint now, uint64_t receive_count, uint64_t send_count) {
  interface_receive_drops_.add(now, 0, receive_count);
  interface_receive_drop_count_ += receive_count;
  has_round_kernel_drops_ |= receive_count + send_count > 0;
}

std::vector<SocketAddress> Attribution::list_peer_addresses() const {
  std::vector<SocketAddress> addresses;
  addresses.reserve(neighbors_.size() + clients_.size());
  for (const auto& [relay, neighbor] : neighbors_) addresses.push_back(neighbor.address);
  for (const auto& [hop, client] : clients_) addresses.push_back(client->address);
  return addresses;
}

TimePoint Attribution::get_overload_time(TimePoint now, const LinkIncrement& increment) const {
  const bool is_overloaded =
      increment.has_peer_stalled || increment.has_own_send_drops || delay_meter_.follows_stall(now);
  return is_overloaded ? now : overload_time_;
}

bool Attribution::was_overloaded(TimePoint now, Duration duration) const {
  return overload_time_ >= now - duration || delay_meter_.follows_stall(now);
}

void Attribution::note_delay(TimePoint now, Duration delay) {
  round_max_delay_ = std::max(round_max_delay_, delay);
  if (delay >= kSlowDelay) overload_time_ = now;
  if (2 * delay >= link::LossCounter::kReorderAllowance) long_delay_time_ = now;
}

void Attribution::note_load_limit(TimePoint now) {
  overload_time_ = now;
  delay_meter_.mark_round_as_slow();
}

void Attribution::note_isolation(TimePoint now, HopType links, TimePoint start_time,
                                 const CallSet& calls) {
  verdicts_.extend_episode(now, {VerdictKind::kUnreachable, {links, relay_}}, {start_time, now})
      ->calls = calls;
}

LinkMeter Attribution::create_meter(TimePoint now, const Hop& hop) const {
  const size_t reason = to_integer(get_overflow_reason(hop));
  return LinkMeter(
      {drop_counts_[reason] - drop_windows_[reason].get_sum(now, kFirstSampleSeconds).lost,
       interface_receive_drop_count_ -
           interface_receive_drops_.get_sum(now, kFirstSampleSeconds).lost},
      hop.is_client());
}

LinkIncrement Attribution::measure_link(TimePoint now, const Hop& hop, const LinkSample& sample,
                                        LinkMeter& meter, RelayCounters& counters) {
  if (std::min(misdirection_time_, long_delay_time_) >
      now - 2 * link::LossCounter::kReorderAllowance) {
    meter.discard_pending_loss();
  }
  const LinkIncrement increment = meter.add_sample(
      now, sample,
      {drop_counts_[to_integer(get_overflow_reason(hop))], interface_receive_drop_count_},
      now - gap_delay_ - sample.extra_gap_delay -
          std::max(round_max_delay_, previous_round_max_delay_));

  const HostLoss& loss = increment.host_loss;
  if (const uint64_t count = loss.count_inbound() + loss.count_outbound(); count > 0) {
    round_overflow_loss_count_ += count;
    overload_time_ = now;
  }
  // The sockets count their own drops.
  counters.drop_counts[to_integer(DropReason::kInterfaceReceiveOverflow)] +=
      loss.interface_receive_count;
  counters.drop_counts[to_integer(DropReason::kInterfaceSendOverflow)] += loss.interface_send_count;
  for (const LossCount& sum : {meter.get_overflow_loss().get_sum(now), meter.get_send_loss(now)}) {
    overflow_loss_count_ += sum.lost;
    has_significant_overflow_loss_ |= is_significant(sum, kHopLossRatio);
  }
  return increment;
}

void Attribution::sample_link(TimePoint now, const Hop& hop, const LinkSample& sample,
                              RelayCounters& counters) {
  if (hop.is_client()) {
    sample_client(now, hop, sample, counters);
  } else {
    sample_neighbor(now, hop.relay, sample, counters);
  }
}

void Attribution::sample_host_loss(TimePoint now, const Hop& hop,
                                   const link::SessionStatistics& statistics,
                                   RelayCounters& counters) {
  std::unique_ptr<LinkMeter>& meter = host_loss_meters_[hop];
  if (meter == nullptr) meter = std::make_unique<LinkMeter>(create_meter(now, hop));
  measure_link(now, hop, {statistics}, *meter, counters);
}

void Attribution::sample_neighbor(TimePoint now, RelayId relay, const LinkSample& sample,
                                  RelayCounters& counters) {
  const auto [entry, is_new] = neighbors_.try_emplace(relay);
  Neighbor& neighbor = entry->second;
  if (is_new) neighbor.meter = create_meter(now, Hop::for_relay(relay));
  neighbor.address = sample.peer_address;
  const bool is_responsive = sample.is_responsive;
  const LinkIncrement increment =
      measure_link(now, Hop::for_relay(relay), sample, neighbor.meter, counters);
  // A session that is down refuses records; that is the neighbor's failure, not this relay's.
  const bool is_working = is_responsive && neighbor.is_responsive;
  counters
      .drop_counts[to_integer(is_working ? DropReason::kLinkCongestion : DropReason::kNoRoute)] +=
      increment.queue_drop_count;
  neighbor.inbound_total += increment.inbound;
  neighbor.is_responsive = is_responsive;
  if (is_responsive) {
    const Duration queue_delay = neighbor.rtt_baseline.add_sample(
        std::min(sample.statistics.smoothed_rtt, sample.statistics.latest_rtt));
    delay_meter_.add_link_delay(queue_delay);
    neighbor.avoidance.add_queue_delay(now, queue_delay);
  }
  neighbor.avoidance.update_state(now, neighbor.meter.get_outbound().raw, neighbor.shedding);

  const PathHop hop{HopType::kRelayLink, relay_, Hop::for_relay(relay)};
  const LinkLoss& loss = neighbor.meter.get_inbound();
  Evidence evidence = get_window_evidence(now, loss);
  evidence.worst_stream = neighbor.worst_stream.get_loss(now);
  VerdictDetail* detail =
      evaluate_hop(now, {VerdictKind::kLoss, hop}, evidence, loss.periods.get_latest());
  // Repair hides which calls the lost datagrams belonged to, so loss of the whole link affects all.
  if (detail != nullptr && increment.inbound.lost > 0 &&
      is_significant(evidence.count, kHopLossRatio)) {
    neighbor.inbound_calls.copy_calls(detail->calls);
  }
  neighbor.new_congestion.shed_count += increment.queue_drop_count;
  judge_link_congestion(now, relay, increment, is_working);
  judge_link_outage(now, hop, sample, increment, neighbor);
  neighbor.inbound_calls.remove_idle_calls(now);
  neighbor.outbound_calls.remove_idle_calls(now);
}

void Attribution::add_link_congestion(RelayId neighbor, const LinkCongestion& congestion) {
  const auto entry = neighbors_.find(neighbor);
  if (entry == neighbors_.end()) return;
  LinkCongestion& total = entry->second.new_congestion;
  total.shed_count += congestion.shed_count;
  for (const CallId call : congestion.calls) insert_call(call, total.calls);
}

// Video also waits in vain for a neighbor that has failed.
void Attribution::judge_link_congestion(TimePoint now, RelayId relay,
                                        const LinkIncrement& increment, bool is_working) {
  Neighbor& neighbor = neighbors_[relay];
  const LinkCongestion congestion = std::exchange(neighbor.new_congestion, {});
  const VerdictKey key{VerdictKind::kCongestion,
                       {HopType::kRelayLink, relay, Hop::for_relay(relay_)}};
  LossCount count{increment.outbound.sent + congestion.shed_count,
                  is_working ? congestion.shed_count : 0};
  neighbor.shedding.add(now, count.sent, count.lost);
  if (neighbor.congestion_filter.add_sample(now, count.lost > 0,
                                            get_overload_time(now, increment)) !=
          CongestionFilter::Cause::kCongestion &&
      verdicts_.find_active(key) == nullptr) {
    count.lost = 0;
  }
  neighbor.congestion.raw.add(now, count.sent, count.lost);
  neighbor.congestion.periods.add_sample(now, count, {});
  VerdictDetail* detail = evaluate_hop(now, key, get_window_evidence(now, neighbor.congestion),
                                       neighbor.congestion.periods.get_latest());
  if (detail == nullptr) return;
  for (const CallId call : congestion.calls) insert_call(call, detail->calls);
}

void Attribution::judge_link_outage(TimePoint now, const PathHop& hop, const LinkSample& sample,
                                    const LinkIncrement& increment, Neighbor& neighbor) {
  const bool is_unheard = std::exchange(neighbor.is_unheard, false) || increment.is_unheard;
  if (neighbor.outage_detector.add_sample(
          now, {neighbor.is_responsive, increment.unsettled_inbound,
                delay_meter_.follows_stall(now), is_unheard, increment.has_two_way_traffic})) {
    neighbor.interrupted_calls.clear();
    neighbor.inbound_calls.copy_calls(neighbor.interrupted_calls);
    neighbor.outbound_calls.copy_calls(neighbor.interrupted_calls);
  }
  const auto outage = neighbor.outage_detector.get_outage(now);
  if (outage) {
    if (outage->replaces_loss(now)) neighbor.meter.discard_pending_loss();
    if (outage->follows_own_stall) neighbor.interrupted_calls.clear();
    // After one late answer, a distant neighbor's session needs this long to work again.
    const bool is_recovering =
        neighbor.meter.get_echo_time() >
            now - link::kRetryInterval - 2 * neighbor.meter.get_rtt() ||
        (outage->follows_own_stall && now - outage->start_time < kReconnectTimeout);
    // The neighbor judges the other direction.
    const bool is_heard =
        outage->inbound_time &&
        now <= *outage->inbound_time +
                   link::kAttemptCount *
                       get_outage_notice_interval(*outage->inbound_time - outage->start_time);
    if (!is_heard && !is_recovering) {
      neighbor.silence = {HopType::kRelayLink,
                          now >= std::max(sample.peer_deadline, neighbor.notice_deadline),
                          {outage->inbound_time.value_or(outage->start_time), now}};
    }
  }
  if (VerdictDetail* detail = evaluate_silence(now, hop.peer, increment, neighbor.silence)) {
    detail->calls.merge(neighbor.interrupted_calls);
  }
  if (!outage || outage->inbound_time == now) neighbor.silence.reset();
}

VerdictDetail* Attribution::evaluate_silence(TimePoint now, const Hop& peer,
                                             const LinkIncrement& increment,
                                             std::optional<Silence>& silence) {
  if (!silence) return nullptr;
  const VerdictKey key{VerdictKind::kUnreachable, {silence->hop_type, relay_, peer}};
  const uint64_t gap_count = silence->hop_type == HopType::kDownlink
                                 ? increment.outbound_gap_count
                                 : increment.unsettled_inbound.lost;
  if (!silence->is_proven && gap_count < kMinLostCount && verdicts_.find_active(key) == nullptr) {
    return nullptr;
  }
  return verdicts_.extend_episode(now, key, std::exchange(silence, std::nullopt)->period);
}

void Attribution::note_unheard_link(TimePoint now, RelayId neighbor) {
  const auto entry = neighbors_.find(neighbor);
  if (entry == neighbors_.end()) return;
  entry->second.is_unheard = true;
  entry->second.notice_deadline = now + kMaxOutageNoticeInterval + kSampleInterval;
}

void Attribution::discard_pending_loss(const Hop& client) {
  const auto entry = clients_.find(client);
  if (entry != clients_.end()) entry->second->meter.discard_pending_loss();
}

void Attribution::remove_link(const Hop& hop) {
  if (hop.is_client()) {
    clients_.erase(hop);
    gateway_names_.erase(hop);
  } else {
    neighbors_.erase(hop.relay);
  }
}

void Attribution::finish_round(TimePoint now) {
  if (std::exchange(has_round_kernel_drops_, false)) overflow_calls_.add_calls(now, calls_);
  judge_relay_loss(now);
  previous_round_max_delay_ = std::exchange(round_max_delay_, {});
  judge_relay_delay(now, previous_round_max_delay_);
  round_drop_counts_ = {};
  round_overflow_loss_count_ = 0;
  for (RecentCalls* calls : {&calls_, &dropped_calls_, &overflow_calls_})
    calls->remove_idle_calls(now);
  absl::erase_if(host_loss_meters_,
                 [&](const auto& entry) { return entry.second->get_sample_time() < now; });
  verdicts_.end_idle_episodes(now);
  if (now >= split_time_ + kCallListInterval) split_off_former_calls(now);
}

// A monitor unites all reports of a verdict, so it needs each call only once. The list of an
// `unreachable` verdict does not grow, and has only calls that have left.
void Attribution::split_off_former_calls(TimePoint now) {
  split_time_ = now;
  verdicts_.split_episodes([&](Verdict& verdict) -> std::optional<VerdictDetail> {
    if (verdict.key.kind == VerdictKind::kUnreachable || is_client_hop(verdict.key.hop.type) ||
        now < verdict.period.start + kCallListInterval) {
      return std::nullopt;
    }
    VerdictDetail former = verdict.detail;
    absl::erase_if(former.calls, [&](CallId call) { return calls_.has_call(call); });
    if (former.calls.empty()) return std::nullopt;
    absl::erase_if(verdict.detail.calls, [&](CallId call) { return !calls_.has_call(call); });
    return former;
  });
}

void Attribution::judge_relay_loss(TimePoint now) {
  const uint64_t round_read_count = std::exchange(round_read_count_, 0);
  received_window_.add(now, round_read_count, 0);
  relay_loss_periods_.add_sample(
      now, count_relay_loss(round_read_count, round_overflow_loss_count_, round_drop_counts_), {});

  Evidence evidence{.overflow_loss_count = std::exchange(overflow_loss_count_, 0),
                    .worst_stream = worst_relay_stream_.get_loss(now)};
  for (size_t index = 0; index < kRelayFaultCount; ++index) {
    evidence.drop_counts[index] = drop_windows_[index].get_sum(now).lost;
  }
  const uint64_t read_count = received_window_.get_sum(now).sent;
  evidence.count = count_relay_loss(read_count, evidence.overflow_loss_count, evidence.drop_counts);
  relay_loss_ = evidence.count;

  const VerdictKey key{VerdictKind::kLoss, {HopType::kRelay, relay_}};
  VerdictDetail* detail = nullptr;
  if (std::exchange(has_significant_overflow_loss_, false)) {
    detail = raise_verdict(now, key, evidence, relay_loss_periods_.get_latest());
  } else if (read_count > 0) {
    detail = evaluate_hop(now, key, evidence, relay_loss_periods_.get_latest());
  }
  if (detail == nullptr) return;
  dropped_calls_.copy_calls(detail->calls);
  if (evidence.overflow_loss_count > 0) overflow_calls_.copy_calls(detail->calls);
}

void Attribution::judge_relay_delay(TimePoint now, Duration max_delay) {
  const auto [relay, links] = delay_meter_.finish_round(now, max_delay);
  if (relay && relay->time == now) overload_time_ = now;
  for (const auto& [type, slowdown] :
       {std::pair(HopType::kRelay, relay), std::pair(HopType::kAllRelayLinks, links)}) {
    if (!slowdown) continue;
    VerdictDetail* detail =
        verdicts_.extend_episode(now, {VerdictKind::kSlow, {type, relay_}},
                                 {slowdown->time - slowdown->delay, slowdown->time});
    detail->max_delay = std::max(detail->max_delay, slowdown->delay);
    if (slowdown->delay >= kSampleInterval) detail->stall_time = slowdown->time;
    if (slowdown->time == now) calls_.copy_calls(detail->calls);
  }
}

void Attribution::add_affected_call(const PathHop& hop, const StreamLoss& loss) {
  if (loss.count.lost == 0) return;
  if (VerdictDetail* detail = verdicts_.find_active({VerdictKind::kLoss, hop})) {
    insert_call(loss.stream.call, detail->calls);
  }
}

void Attribution::note_link_stream(TimePoint now, RelayId neighbor, const StreamLoss& loss) {
  if (const auto entry = neighbors_.find(neighbor); entry != neighbors_.end()) {
    entry->second.worst_stream.add_loss(now, loss);
    entry->second.inbound_calls.add_call(now, loss.stream.call);
  }
  add_affected_call({HopType::kRelayLink, relay_, Hop::for_relay(neighbor)}, loss);
}

void Attribution::note_relay_stream(TimePoint now, const StreamLoss& loss) {
  worst_relay_stream_.add_loss(now, loss);
  calls_.add_call(now, loss.stream.call);
  add_affected_call({HopType::kRelay, relay_}, loss);
}

// A call that has just moved here may have had no probe yet.
void Attribution::note_dropped_call(TimePoint now, CallId call) {
  dropped_calls_.add_call(now, call);
  calls_.add_call(now, call);
}

void Attribution::note_outbound_call(TimePoint now, RelayId neighbor, CallId call) {
  const auto entry = neighbors_.find(neighbor);
  if (entry != neighbors_.end()) entry->second.outbound_calls.add_call(now, call);
}

const LinkMeter& Attribution::get_meter(const Hop& hop) const {
  static const LinkMeter kEmptyMeter;
  if (hop.is_client()) {
    const auto entry = clients_.find(hop);
    return entry == clients_.end() ? kEmptyMeter : entry->second->meter;
  }
  const auto entry = neighbors_.find(hop.relay);
  return entry == neighbors_.end() ? kEmptyMeter : entry->second.meter;
}

bool Attribution::is_link_congested(TimePoint now, RelayId neighbor) const {
  const auto entry = neighbors_.find(neighbor);
  return entry != neighbors_.end() && entry->second.shedding.get_sum(now).lost > 0;
}

bool Attribution::is_link_avoided(RelayId neighbor) const {
  const auto entry = neighbors_.find(neighbor);
  return entry != neighbors_.end() && entry->second.avoidance.is_avoided();
}

std::vector<LinkSnapshot> Attribution::list_links(TimePoint now) const {
  std::vector<LinkSnapshot> links;
  links.reserve(neighbors_.size());
  for (const auto& [relay, neighbor] : neighbors_) {
    links.push_back({.neighbor = relay,
                     .is_responsive = neighbor.is_responsive,
                     .rtt = neighbor.meter.get_rtt(),
                     .inbound_window = neighbor.meter.get_inbound().raw.get_sum(now),
                     .outbound_window = neighbor.meter.get_outbound().raw.get_sum(now),
                     .inbound_total = neighbor.inbound_total});
  }
  return links;
}

}  // namespace listcast::telemetry
