#include "telemetry/relay_telemetry.h"

#include <utility>

namespace listcast::telemetry {
namespace {

// A path outlives two lost audio probes.
constexpr Duration kPathTimeout = get_max_probe_gap(2);

}  // namespace

RelayTelemetry::RelayTelemetry(const TelemetryOptions& options)
    : options_(options),
      sent_record_counts_(kMaxRelayId + 1),
      streams_(options.stream_capacity),
      shared_(options.shared ? options.shared : std::make_shared<SharedAttribution>(options.relay)),
      attribution_(shared_->attribution),
      receivers_(options.relay),
      failovers_(kFailoverDuration, kMaxActiveEpisodeCount, kMaxEndedEpisodeCount) {}

void RelayTelemetry::count_repaired(TimePoint now, const StreamId& id, RelayId neighbor) {
  const auto entry = paths_.find({id, neighbor});
  if (entry != paths_.end() && entry->second->link) entry->second->link->repairs.add(now, 0, 1);
}

bool RelayTelemetry::receive_loss_report(TimePoint now, const Hop& client, ByteView record) {
  const std::optional<LossReport> report = parse_loss_report(record);
  if (report && options_.is_enabled) receivers_.add_report(now, client, *report);
  return report.has_value();
}

std::optional<ReceivedProbe> RelayTelemetry::receive_probe(TimePoint now, const StreamId& id,
                                                           const Hop& from, ByteView payload) {
  if (!options_.is_enabled) return std::nullopt;
  ++counters_.probe_count;
  const std::optional<ProbePayload> upstream =
      from.is_client() ? std::optional(ProbePayload{}) : parse_probe(payload);
  if (!upstream || upstream->block_count == kMaxProbeBlockCount) {
    count_dropped(DropReason::kMalformed);
    return std::nullopt;
  }

  if (const auto failover = from.is_client() ? parse_client_failover(payload) : std::nullopt;
      failover && failover->to == options_.relay && failover->from != failover->to) {
    if (FailoverDetail* detail =
            extend_failover(now, {id.call, failover->from, failover->to}, now - failover->age)) {
      detail->reporting_member = id.sender;
    }
  }

  auto entry = paths_.find({id, from.relay});
  if (entry == paths_.end()) {
    if (paths_.size() >= options_.stream_capacity) return std::nullopt;
    entry = paths_.emplace(std::pair(id, from.relay), std::make_unique<StreamPath>()).first;
  }
  StreamPath& path = *entry->second;
  ReceivedProbe probe{now, id, streams_.find_or_insert(id), &path};
  // The stream has been elsewhere, so drops since its last probe here are not recent.
  if (now - path.probe_time > get_max_probe_gap(1)) {
    path.previous.reset();
    path.pending_packet_count = 0;
  }
  path.receivers.clear();
  path.local_receivers = 0;
  path.blocks.assign(upstream->blocks.begin(), upstream->blocks.begin() + upstream->block_count);
  path.blocks.push_back(measure_stream(probe, from, upstream->branch));
  path.probe_time = now;
  return probe;
}

ProbeBlock RelayTelemetry::measure_stream(const ReceivedProbe& probe, const Hop& from,
                                          const BranchCounters& upstream) {
  const std::lock_guard lock(shared_->mutex);
  const TimePoint now = probe.time;
  StreamPath& path = *probe.path;
  const LinkMeter& meter = attribution_.get_meter(from);
  if (StreamCounters* stream = probe.counters) {
    path.add_reading(
        now, {upstream, meter.get_restart_count(), stream->generation,
              from.is_client() ? 0 : stream->get_link_counter(from.relay, Direction::kInbound),
              stream->received_count, stream->dropped_count});
  }

  ProbeBlock block{.relay = options_.relay,
                   .link = meter.get_inbound().raw.get_sum(now),
                   .link_delay = meter.get_rtt() / 2,
                   .inside_relay = path.inside_relay.get_sum(now),
                   .loss_age = path.inside_relay.get_loss_age(now)};
  uint64_t repair_count = 0;
  if (path.link) {
    block.link_residual = path.link->residual.get_sum(now);
    block.loss_age = std::min(block.loss_age, path.link->residual.get_loss_age(now));
    repair_count = path.link->repairs.get_sum(now).lost;
  }
  if (from.is_client()) {
    block.link_residual = meter.get_inbound().residual.get_sum(now);
    // Without a stream count from a trusted upstream, the stream's share of the attachment's
    // overflow loss stands in for its own.
    const double overflow_ratio = meter.get_overflow_loss().get_sum(now).get_ratio();
    const auto overflow_count = static_cast<uint64_t>(block.inside_relay.sent * overflow_ratio /
                                                      std::max(0.01, 1 - overflow_ratio));
    block.inside_relay += {overflow_count, overflow_count};
  } else {
    // This relay's own overflow takes its share of the packets that the stream misses.
    const uint64_t overflow_count = meter.get_overflow_loss().get_sum(now).lost;
    const uint64_t own_count =
        std::min(overflow_count, block.link_residual.lost * overflow_count /
                                     std::max<uint64_t>(1, overflow_count + block.link.lost));
    block.inside_relay += {own_count, own_count};
    block.link_residual.lost -= own_count;
    // Stream counts also include packets that were reordered or dropped in the upstream queue, so
    // they count against the link only as far as its own counters show drops.
    const uint64_t lost_count =
        std::min(block.link_residual.lost, meter.get_inbound().residual.get_sum(now).lost);
    if (!upstream.is_congested) block.link_residual.lost = lost_count;
    const uint64_t raw_lost_count = lost_count + repair_count;
    attribution_.note_link_stream(
        now, from.relay,
        {probe.stream,
         {block.link_residual.sent,
          std::min({raw_lost_count, block.link.lost, block.link_residual.sent})}});
  }
  attribution_.note_relay_stream(now, {probe.stream, block.inside_relay});
  return block;
}

ByteView RelayTelemetry::extend_probe(const ReceivedProbe& probe, RelayId to) {
  const std::lock_guard lock(shared_->mutex);
  attribution_.note_outbound_call(probe.time, to, probe.stream.call);
  BranchCounters branch{.is_congested = attribution_.is_link_congested(probe.time, to)};
  if (probe.counters != nullptr) {
    branch.sent_count = probe.counters->get_link_counter(to, Direction::kOutbound);
    branch.generation = probe.counters->generation;
    branch.is_counted = true;
  }
  return encode_probe(branch, probe.path->blocks, probe_buffer_);
}

RelayTelemetry::PathHops RelayTelemetry::list_path_hops(TimePoint now, const StreamId& stream,
                                                        const StreamPath& path,
                                                        MemberId receiver) const {
  const std::lock_guard lock(shared_->mutex);
  PathHops hops;
  Hop upstream = Hop::for_client(stream.call, stream.sender);
  for (const ProbeBlock& block : path.blocks) {
    const HopType type = hops.empty() ? HopType::kUplink : HopType::kRelayLink;
    hops.push_back(
        {{type, block.relay, upstream}, block.link, block.link_residual, block.link_delay});
    hops.push_back({{HopType::kRelay, block.relay}, block.inside_relay, block.inside_relay});
    upstream = Hop::for_relay(block.relay);
  }
  // A link that drops everything passes no probe that could show it.
  if (HopMeasurement& inbound = hops[hops.size() - 2]; inbound.hop.type == HopType::kRelayLink) {
    inbound.is_responsive = attribution_.is_link_responsive(inbound.hop.peer.relay);
  }
  hops.push_back(attribution_.measure_downlink(now, Hop::for_client(stream.call, receiver)));
  return hops;
}

void RelayTelemetry::note_ingress_probe(const ReceivedProbe& probe,
                                        const wire::MediaHeader& header) {
  for (const wire::Receiver& receiver : header.receivers)
    probe.path->receivers.push_back(receiver.member);
  probe.path->is_video = header.media_class == wire::MediaClass::kVideo;
  probe.path->withholds_video = (header.sequence & kWithheldVideoFlag) != 0;
}

void RelayTelemetry::consume_probe(const ReceivedProbe& probe, MemberId receiver) {
  auto& receivers = probe.path->receivers;
  const size_t index = std::ranges::find(receivers, receiver) - receivers.begin();
  if (index >= kMaxCallSize) return;
  if (index == receivers.size()) receivers.push_back(receiver);
  probe.path->local_receivers |= 1 << index;
  if (const Hop client = Hop::for_client(probe.stream.call, receiver);
      receivers_.has_report(client)) {
    receivers_.add_path(probe.stream, client,
                        list_path_hops(probe.time, probe.stream, *probe.path, receiver));
  }
}

void RelayTelemetry::sample_link(TimePoint now, const Hop& hop,
                                 const link::SessionStatistics& statistics, bool is_responsive,
                                 const SocketAddress& peer_address, bool is_idle,
                                 TimePoint peer_deadline) {
  if (!hop.is_client()) shared_->is_neighbor.at(to_integer(hop.relay)) = true;
  const std::lock_guard lock(shared_->mutex);
  report_counts(now);
  attribution_.sample_link(
      now, hop, {statistics, is_responsive, peer_address, is_idle, peer_deadline}, counters_);
}

void RelayTelemetry::note_unheard_link(TimePoint now, RelayId neighbor) {
  const std::lock_guard lock(shared_->mutex);
  attribution_.note_unheard_link(now, neighbor);
}

void RelayTelemetry::set_gateway(const Hop& client, std::string gateway_name) {
  const std::lock_guard lock(shared_->mutex);
  attribution_.set_gateway(client, std::move(gateway_name));
}

void RelayTelemetry::share_link(TimePoint now, const Hop& member, const Hop& client) {
  const std::lock_guard lock(shared_->mutex);
  attribution_.share_link(now, member, client);
}

void RelayTelemetry::discard_pending_loss(const Hop& client) {
  const std::lock_guard lock(shared_->mutex);
  attribution_.discard_pending_loss(client);
}

void RelayTelemetry::remove_link(const Hop& hop) {
  if (!hop.is_client()) shared_->is_neighbor.at(to_integer(hop.relay)) = false;
  receivers_.remove_receiver(hop);
  const std::lock_guard lock(shared_->mutex);
  attribution_.remove_link(hop);
}

void RelayTelemetry::report_counts(TimePoint now) {
  const std::lock_guard lock(shared_->mutex);
  if (std::exchange(has_misdirected_datagrams_, false)) attribution_.note_misdirected_datagram(now);
  attribution_.note_delay(now, std::exchange(max_delay_, {}));
  attribution_.add_counts(now, std::exchange(reported_counters_, counters_), counters_);
}

// A call that fails over sends no further probe that could report its drops.
void RelayTelemetry::report_dropped_calls(TimePoint now) {
  std::vector<CallId> calls;
  if (std::exchange(has_stream_drops_, false)) calls = streams_.take_dropped_calls();
  const std::lock_guard lock(shared_->mutex);
  for (const CallId call : calls) attribution_.note_dropped_call(now, call);
  if (std::exchange(has_streamless_drops_, false)) attribution_.note_drop_of_any_call(now);
}

void RelayTelemetry::count_kernel_drops(TimePoint now, DropReason reason, uint64_t count) {
  if (count == 0) return;
  count_dropped(reason, count);
  report_counts(now);
}

void RelayTelemetry::transfer_calls(const std::function<bool(CallId)>& is_moved,
                                    RelayTelemetry& target) {
  streams_.transfer_streams(is_moved, target.streams_);
  target.has_stream_drops_ |= has_stream_drops_;
  for (auto next = paths_.begin(); next != paths_.end();) {
    if (const auto entry = next++; is_moved(entry->first.first.call)) {
      target.paths_.insert(paths_.extract(entry));
    }
  }
  receivers_.transfer_calls(is_moved, target.receivers_);
}

void RelayTelemetry::count_link_congestion(const StreamId& id, RelayId neighbor, size_t count) {
  count_dropped(DropReason::kLinkCongestion, count);
  // The neighbor then misses them on the link, which is the hop that is short of capacity.
  if (StreamCounters* stream = find_stream(id)) {
    stream->get_link_counter(neighbor, Direction::kOutbound) += count;
  }
  Attribution::LinkCongestion& congestion = link_congestion_[neighbor];
  congestion.shed_count += count;
  insert_call(id.call, congestion.calls);
}

void RelayTelemetry::report_link_congestion() {
  if (link_congestion_.empty()) return;
  const std::lock_guard lock(shared_->mutex);
  for (const auto& [neighbor, congestion] : std::exchange(link_congestion_, {})) {
    attribution_.add_link_congestion(neighbor, congestion);
  }
}

void RelayTelemetry::record_failover(TimePoint now, CallId call, RelayId primary, RelayId backup) {
  if (backup != kNoRelay) ++counters_.failover_record_count;
  if (!options_.is_enabled) return;
  if (FailoverDetail* detail = extend_failover(now, {call, primary, backup}, now))
    ++detail->packet_count;
}

FailoverDetail* RelayTelemetry::extend_failover(TimePoint now, const FailoverKey& key,
                                                TimePoint time) {
  // A client may list any relay id, so only neighbors start an episode.
  if (key.primary != options_.relay &&
      (to_integer(key.primary) > kMaxRelayId || !shared_->is_neighbor[to_integer(key.primary)])) {
    return nullptr;
  }
  return failovers_.extend_episode(now, key, {time, time});
}

void RelayTelemetry::handle_timeout(TimePoint now) {
  report_counts(now);
  report_dropped_calls(now);
  report_link_congestion();
  if (options_.is_primary) {
    const std::lock_guard lock(shared_->mutex);
    attribution_.finish_round(now);
  }
  receivers_.handle_timeout(now);
  failovers_.end_idle_episodes(now);
  if (now < next_sweep_time_) return;
  streams_.remove_idle_streams();
  next_sweep_time_ = now + kPathTimeout;
  absl::erase_if(paths_,
                 [&](const auto& entry) { return now - entry.second->probe_time > kPathTimeout; });
}

bool RelayTelemetry::is_link_lossy(RelayId neighbor) const {
  const std::lock_guard lock(shared_->mutex);
  return options_.is_enabled && attribution_.is_link_avoided(neighbor);
}

Snapshot RelayTelemetry::take_snapshot(TimePoint now, TimePoint since) const {
  const std::lock_guard lock(shared_->mutex);
  Snapshot snapshot{.time = now,
                    .counters = counters_,
                    .links = attribution_.list_links(now),
                    .verdicts = list_verdicts(now, since),
                    .degradations = receivers_.list_degradations(now, since),
                    .failovers = failovers_.list_episodes(now, since),
                    .drain_times = drain_times_};
  for (LinkSnapshot& link : snapshot.links) {
    link.is_avoided = is_link_lossy(link.neighbor);
    if (!options_.is_primary) link = {link.neighbor};
    link.sent_record_count = sent_record_counts_[to_integer(link.neighbor) & kMaxRelayId];
  }
  return snapshot;
}

std::vector<Verdict> RelayTelemetry::list_verdicts(TimePoint now, TimePoint since) const {
  if (!options_.is_enabled || !options_.is_primary) return {};
  const std::lock_guard lock(shared_->mutex);
  return attribution_.list_verdicts(now, since);
}

void RelayTelemetry::copy_calls(CallSet& calls) const {
  const std::lock_guard lock(shared_->mutex);
  attribution_.copy_calls(calls);
}

std::vector<Trace> RelayTelemetry::list_traces(TimePoint now, CallId call) const {
  std::vector<Trace> traces;
  for (const auto& [key, path] : paths_) {
    if (key.first.call != call || now - path->probe_time > kPathTimeout) continue;
    for (size_t index = 0; index < path->receivers.size(); ++index) {
      if ((path->local_receivers & 1 << index) == 0) continue;
      const MemberId receiver = path->receivers[index];
      const PathHops hops = list_path_hops(now, key.first, *path, receiver);
      traces.push_back({key.first,
                        receiver,
                        now - path->probe_time,
                        {hops.begin(), hops.end()},
                        receivers_.find_recent_loss(key.first, Hop::for_client(call, receiver))});
    }
  }
  std::ranges::sort(traces, {}, [](const Trace& trace) {
    return std::tuple(trace.stream, trace.receiver, trace.age);
  });
  return traces;
}

std::vector<IngressStream> RelayTelemetry::list_ingress_streams(TimePoint now, CallId call) const {
  std::vector<IngressStream> streams;
  for (const auto& [key, path] : paths_) {
    const Duration age = now - path->probe_time;
    if (key.first.call != call || key.second != kNoRelay || age > kPathTimeout) continue;
    streams.push_back({key.first,
                       age,
                       path->is_video,
                       path->withholds_video,
                       {path->receivers.begin(), path->receivers.end()}});
  }
  return streams;
}

}  // namespace listcast::telemetry
