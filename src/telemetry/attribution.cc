#include "telemetry/attribution.h"

#include <utility>

namespace listcast::telemetry {
namespace {

// If five hops together lose over 1%, one of them loses this much. A verdict then lasts until the
// loss falls below half of it.
constexpr double kHopLossRatio = 0.002;
// One stream's loss on a hop whose average hides it. Higher, because a busy hop has many streams.
constexpr double kStreamLossRatio = 0.005;

// The kernel counts a dropped batch (UDP GRO) once, whatever its length.
constexpr uint64_t kMaxBatchLength = 64;
// A drop shows as link loss only after the socket's backlog has drained and the loss has settled.
constexpr int64_t kDropVisibilitySeconds = 6;
// A verdict survives one late sampling round.
constexpr Duration kVerdictTimeout = 1200ms;
// Shorter silences are failovers, not outages.
constexpr Duration kUnreachableTimeout = 1s;
// Longer than the probe interval of every track.
constexpr Duration kStreamEvidenceTimeout = 3s;

// Home links are limited by attachments, and must never crowd out the relay's other verdicts, so
// only ended verdicts have a limit of their own.
constexpr size_t kMaxEndedVerdictCount = 1024;

DropReason get_overflow_reason(const Hop& hop) {
  return hop.is_client() ? DropReason::kClientSocketOverflow : DropReason::kPeerSocketOverflow;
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
  return now - update_time_ <= kStreamEvidenceTimeout ? loss_ : std::nullopt;
}

Attribution::Attribution(RelayId relay)
    : relay_(relay), verdicts_(kVerdictTimeout, SIZE_MAX, kMaxEndedVerdictCount) {}

VerdictDetail* Attribution::raise_verdict(TimePoint now, const VerdictKey& key,
                                          const Evidence& evidence) {
  VerdictDetail* detail = verdicts_.extend_episode(now, key);
  detail->current = evidence;
  if (evidence.count.lost >= detail->peak.count.lost) detail->peak = evidence;
  return detail;
}

VerdictDetail* Attribution::evaluate_hop(TimePoint now, const VerdictKey& key,
                                         const Evidence& evidence) {
  const LossCount& count = evidence.count;
  if (count.lost == 0) return nullptr;
  const bool is_stream_lossy = count.lost >= kMinLostCount && evidence.worst_stream &&
                               is_significant(evidence.worst_stream->count, kStreamLossRatio);
  const bool is_lossy = is_stream_lossy || is_significant(count, kHopLossRatio) ||
                        (count.get_ratio() >= kHopLossRatio / 2 && verdicts_.find_active(key));
  return is_lossy ? raise_verdict(now, key, evidence) : nullptr;
}

void Attribution::update_drop_windows(TimePoint now, const RelayCounters& counters) {
  for (size_t index = 0; index < kRelayFaultCount; ++index) {
    const uint64_t count = counters.drop_counts[index];
    if (count == previous_drop_counts_[index]) continue;
    drop_windows_[index].add(now, 0, count - std::exchange(previous_drop_counts_[index], count));
  }
}

uint64_t Attribution::count_recent_drops(TimePoint now, DropReason reason) const {
  return drop_windows_[to_integer(reason)].get_sum(now, kDropVisibilitySeconds).lost;
}

bool Attribution::is_overflowing(TimePoint now, const Hop& hop) const {
  return count_recent_drops(now, get_overflow_reason(hop)) > 0;
}

uint64_t Attribution::count_recent_send_failures(TimePoint now) const {
  return count_recent_drops(now, DropReason::kSendFailure);
}

void Attribution::sample_link(TimePoint now, const Hop& hop,
                              const link::SessionStatistics& statistics, bool is_responsive,
                              const SocketAddress& peer_address, RelayCounters& counters) {
  update_drop_windows(now, counters);
  if (hop.is_client()) {
    sample_client(now, hop, statistics, is_responsive, peer_address, counters);
  } else {
    sample_neighbor(now, hop.relay, statistics, is_responsive, counters);
  }
}

void Attribution::sample_neighbor(TimePoint now, RelayId relay,
                                  const link::SessionStatistics& statistics, bool is_responsive,
                                  RelayCounters& counters) {
  Neighbor& neighbor = neighbors_[relay];
  if (now < neighbor.send_failure_end_time) neighbor.meter.discard_pending_loss();
  const LinkIncrement increment = neighbor.meter.add_sample(
      now, statistics,
      {kMaxBatchLength * count_recent_drops(now, DropReason::kPeerSocketOverflow),
       count_recent_send_failures(now)});
  // A session that is down refuses records; that is the neighbor's failure, not this relay's.
  const bool is_working = is_responsive && neighbor.is_responsive;
  counters
      .drop_counts[to_integer(is_working ? DropReason::kQueueOverflow : DropReason::kNoRoute)] +=
      increment.queue_drop_count;
  neighbor.inbound_total += increment.inbound;
  neighbor.is_responsive = is_responsive;
  neighbor.avoidance.update_state(now, neighbor.meter.get_outbound());
  record_overflow_loss(now, neighbor.meter);

  const PathHop hop{HopType::kRelayLink, relay_, Hop::for_relay(relay)};
  evaluate_hop(now, {VerdictKind::kLoss, hop},
               {.count = neighbor.meter.get_inbound().get_sum(now),
                .worst_stream = neighbor.worst_stream.get_loss(now)});
  if (is_responsive) {
    neighbor.last_responsive_time = now;
  } else if (now - neighbor.last_responsive_time.value_or(now) >= kUnreachableTimeout) {
    raise_verdict(now, {VerdictKind::kUnreachable, hop}, {});
  }
}

void Attribution::sample_client(TimePoint now, const Hop& hop,
                                const link::SessionStatistics& statistics, bool is_responsive,
                                const SocketAddress& address, RelayCounters& counters) {
  std::unique_ptr<Client>& client = clients_[hop];
  if (client == nullptr) client = std::make_unique<Client>();
  const LinkIncrement increment = client->meter.add_sample(
      now, statistics,
      {kMaxBatchLength * count_recent_drops(now, DropReason::kClientSocketOverflow),
       count_recent_send_failures(now)});
  // Total silence is an outage of unknown location, not evidence against the home link.
  if (!is_responsive && increment.inbound.sent == 0) client->meter.discard_pending_loss();
  client->congestion.add(now, increment.outbound.sent + increment.queue_drop_count,
                         is_responsive ? increment.queue_drop_count : 0);
  counters.drop_counts[to_integer(DropReason::kDownlinkCongestion)] += increment.queue_drop_count;
  counters.uplink_total += increment.inbound;
  counters.downlink_total += increment.outbound;
  record_overflow_loss(now, client->meter);

  const auto evaluate_home_link = [&](VerdictKind kind, HopType type, const LossWindow& window) {
    VerdictDetail* detail = evaluate_hop(now, {kind, {type, relay_, hop}}, {window.get_sum(now)});
    if (detail == nullptr) return;
    detail->client_address = address;
    detail->calls = {hop.call};
  };
  evaluate_home_link(VerdictKind::kLoss, HopType::kUplink, client->meter.get_inbound());
  evaluate_home_link(VerdictKind::kLoss, HopType::kDownlink, client->meter.get_outbound());
  evaluate_home_link(VerdictKind::kCongestion, HopType::kDownlink, client->congestion);
}

void Attribution::record_overflow_loss(TimePoint now, const LinkMeter& meter) {
  const LossCount overflow_loss = meter.get_overflow_loss().get_sum(now);
  overflow_loss_count_ += overflow_loss.lost;
  has_significant_overflow_loss_ |= is_significant(overflow_loss, kHopLossRatio);
}

void Attribution::remove_link(const Hop& hop) {
  if (hop.is_client()) {
    clients_.erase(hop);
  } else {
    neighbors_.erase(hop.relay);
  }
}

void Attribution::finish_round(TimePoint now, const RelayCounters& counters) {
  update_drop_windows(now, counters);
  const uint64_t received_count = counters.received_record_count;
  received_window_.add(now,
                       received_count - std::exchange(previous_received_count_, received_count), 0);

  Evidence evidence{.overflow_loss_count = std::exchange(overflow_loss_count_, 0),
                    .worst_stream = worst_relay_stream_.get_loss(now)};
  uint64_t drop_count = 0;
  for (size_t index = 0; index < kRelayFaultCount; ++index) {
    drop_count += evidence.drop_counts[index] = drop_windows_[index].get_sum(now).lost;
  }
  const uint64_t batch_count = evidence.drop_counts[to_integer(DropReason::kClientSocketOverflow)] +
                               evidence.drop_counts[to_integer(DropReason::kPeerSocketOverflow)];
  // The kernel's count of batches and the links' count of datagrams describe the same drops.
  const uint64_t unread_count = std::max(batch_count, evidence.overflow_loss_count);
  const uint64_t read_count = received_window_.get_sum(now).sent;
  evidence.count = {read_count + unread_count, drop_count - batch_count + unread_count};

  const VerdictKey key{VerdictKind::kLoss, {HopType::kRelay, relay_}};
  if (std::exchange(has_significant_overflow_loss_, false) && batch_count > 0) {
    raise_verdict(now, key, evidence);
  } else if (drop_count > 0 && read_count > 0) {
    evaluate_hop(now, key, evidence);
  }
  verdicts_.end_idle_episodes(now);
}

void Attribution::add_affected_call(const PathHop& hop, const StreamLoss& loss) {
  if (loss.count.lost == 0) return;
  VerdictDetail* detail = verdicts_.find_active({VerdictKind::kLoss, hop});
  if (detail != nullptr && detail->calls.size() < kMaxVerdictCallCount &&
      std::ranges::count(detail->calls, loss.stream.call) == 0) {
    detail->calls.push_back(loss.stream.call);
  }
}

void Attribution::note_link_stream(TimePoint now, RelayId neighbor, const StreamLoss& loss) {
  const auto entry = neighbors_.find(neighbor);
  if (entry != neighbors_.end()) entry->second.worst_stream.add_loss(now, loss);
  add_affected_call({HopType::kRelayLink, relay_, Hop::for_relay(neighbor)}, loss);
}

void Attribution::note_relay_stream(TimePoint now, const StreamLoss& loss) {
  worst_relay_stream_.add_loss(now, loss);
  add_affected_call({HopType::kRelay, relay_}, loss);
}

void Attribution::note_upstream_send_failure(TimePoint now, RelayId neighbor) {
  const auto entry = neighbors_.find(neighbor);
  if (entry != neighbors_.end()) entry->second.send_failure_end_time = now + kStreamEvidenceTimeout;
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

LossCount Attribution::get_downlink_loss(TimePoint now, const Hop& client) const {
  const auto entry = clients_.find(client);
  if (entry == clients_.end()) return {};
  LossCount count = entry->second->congestion.get_sum(now);
  count.lost += entry->second->meter.get_outbound().get_sum(now).lost;
  return count;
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
                     .inbound_window = neighbor.meter.get_inbound().get_sum(now),
                     .outbound_window = neighbor.meter.get_outbound().get_sum(now),
                     .inbound_total = neighbor.inbound_total});
  }
  return links;
}

}  // namespace listcast::telemetry
