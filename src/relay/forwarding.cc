// A core's data path.
#include "relay/list_splitter.h"
#include "relay/media_transport.h"
#include "relay/relay_core.h"

namespace listcast::relay {
namespace {

using telemetry::DropReason;
using telemetry::Hop;

// Own site, third site, destination's site, primary, backup: the longest path that can help.
constexpr uint8_t kInitialHopLimit = 5;
// Enough runs to overlap their cache misses, and few enough to stay in the cache.
constexpr size_t kMaxRunCount = 24;
// A drop notice is held for one audio packet interval, so that it needs no datagram of its own.
constexpr Duration kDropNoticeHoldTime = 20ms;
// A full fragment of data messages. Its sender would take the sleep of an idle relay for a queue.
constexpr size_t kMinBulkControlBytes = 1000;
// A replayed or held record that expired before its first flush would count as congestion.
constexpr Duration kMinSendLifetime = 10ms;

bool can_forward(const Hop& from, const wire::MediaHeader& header, const Branch& branch) {
  // Sending an entry back unchanged would start a loop. A rewritten entry has no backup.
  const auto is_addressed_there = [&](const wire::Receiver& receiver) {
    return receiver.primary == from.relay || receiver.backup == kNoRelay;
  };
  return from.is_client() ||
         (header.hop_limit > 0 && (branch.next_hop != from.relay ||
                                   std::ranges::any_of(branch.receivers, is_addressed_there)));
}

wire::MediaHeader make_branch_header(TimePoint now, const PacketRun& run, const Branch& branch) {
  wire::MediaHeader header = run.header;
  header.receivers = branch.receivers;
  header.hop_limit = (run.from.is_client() ? kInitialHopLimit : header.hop_limit) - 1;
  header.held_time += now - run.arrival_time;
  return header;
}

telemetry::StreamId get_stream_id(const wire::MediaHeader& header) {
  return {header.call, header.sender, header.track};
}

}  // namespace

struct RelayCore::Network {
  RelayCore& core;
  TimePoint now;
  const wire::MediaHeader& header;
  // Null if the call has no attachment here.
  CallDownlinks* call = core.attachments_.find_call(header.call);

  Route find_route(RelayId relay) const { return core.neighbors_.find_route(relay); }

  LocalDelivery check_attachment(MemberId member) const {
    const Downlink* downlink = call != nullptr ? call->find_downlink(member) : nullptr;
    if (downlink == nullptr) return LocalDelivery::kImpossible;
    // A short silence is most likely the home link's, which the backup's path shares.
    return call->is_responsive(*downlink) ? LocalDelivery::kConfirmed : LocalDelivery::kDoubtful;
  }

  void handle_failover(RelayId primary, RelayId backup) const {
    // Control messages also go to standbys, which carry none of the call's media.
    if (header.media_class != wire::MediaClass::kControl)
      core.telemetry_.record_failover(now, header.call, primary, backup);
  }
};

void RelayCore::handle_client_batches(TimePoint now, std::span<const ReceivedBatch> batches) {
  dispatch_batches(now, batches, attachments_.get_endpoint());
  forward_runs(now);
}

void RelayCore::handle_peer_batches(TimePoint now, std::span<const ReceivedBatch> batches) {
  dispatch_batches(now, batches, neighbors_.get_endpoint());
  forward_runs(now);
}

// Forwarding has three stages, each of which prefetches for the next: this one for the hash tables,
// and forward_runs for the receivers' sessions.
void RelayCore::handle_media(TimePoint now, TimePoint arrival_time, const Hop& from,
                             const wire::MediaRecord& record) {
  if (!runs_.empty() && runs_.back().try_append(from, record)) return;
  if (runs_.size() == kMaxRunCount) forward_runs(now);
  last_media_time_ = now;
  const wire::MediaHeader& header = record.header;
  telemetry_.prefetch_stream(get_stream_id(header));
  if (const CallDownlinks* call = attachments_.find_call(header.call)) prefetch_object(*call);
  runs_.emplace_back(arrival_time, from, record);
}

void RelayCore::forward_runs(TimePoint now) {
  for (const PacketRun& run : runs_) {
    if (CallDownlinks* call = attachments_.find_call(run.header.call))
      call->prefetch_for_delivery(run.header.receivers, self_);
  }
  for (PacketRun& run : runs_) {
    work_.offered += run.count_work();
    if (!run.is_sheddable() || now > run.arrival_time + kRecordLifetime ||
        (round_budget_.has_room() && scheduler_.can_bypass(run.header.get_rank()))) {
      forward_run(now, run);
    } else {
      schedule_run(now, std::move(run));
    }
  }
  runs_.clear();
}

void RelayCore::forward_run(TimePoint now, const PacketRun& run) {
  work_.forwarded += run.count_work();
  const wire::MediaHeader& header = run.header;
  const bool has_expired = now > run.arrival_time + kRecordLifetime;
  if (header.is_probe) {
    // A stale probe has a false delay.
    if (!has_expired) forward_probe(now, run);
    return;
  }
  const size_t packet_count = run.packets.size();
  // A notice is not a packet of its stream: the relay that dropped the packet has counted it.
  telemetry::StreamCounters* stream =
      run.is_drop_notice ? nullptr
                         : telemetry_.count_received(get_stream_id(header), run.from, packet_count);
  if (has_expired) {
    if (!run.is_drop_notice) telemetry_.count_dropped(stream, DropReason::kExpired, packet_count);
    return;
  }
  Network network{*this, now, header};
  const ListSplit split(header.receivers, self_, network,
                        run.is_bulk() ? SuspectPolicy::kSwitch : SuspectPolicy::kDuplicate,
                        run.from.relay);
  if (header.media_class != wire::MediaClass::kControl ||
      run.packets.front().payload_size >= kMinBulkControlBytes)
    last_track_packet_time_ = now;
  if (run.is_sheddable()) {
    round_budget_.count_copies(packet_count *
                               (split.get_local().size() + split.get_branches().size()));
  }

  send_copies(now, run, split, stream);
  count_undeliverable(now, run, split, stream);
}

void RelayCore::count_undeliverable(TimePoint now, const PacketRun& run, const ListSplit& split,
                                    telemetry::StreamCounters* stream) {
  for (const wire::Receiver& receiver : split.get_undeliverable()) {
    const bool is_local = receiver.primary == self_;
    telemetry_.count_dropped(stream, is_local ? DropReason::kNoAttachment : DropReason::kNoRoute,
                             run.packets.size());
    if (!is_local) Network{*this, now, run.header}.handle_failover(receiver.primary, kNoRelay);
  }
}

TimePoint RelayCore::get_downlink_deadline(TimePoint now, const PacketRun& run) const {
  constexpr Duration kTick = RoundBudget::kSheddingTick;
  if (run.is_drop_notice) return now + kDropNoticeHoldTime;
  return scheduler_.is_shedding()
             ? run.arrival_time - run.arrival_time.time_since_epoch() % kTick + kTick
             : hold_policy_.get_downlink_deadline(run.arrival_time, run.header.held_time);
}

void RelayCore::send_local_copies(TimePoint now, const PacketRun& run,
                                  const wire::ReceiverList& receivers,
                                  telemetry::StreamCounters* stream) {
  const wire::MediaHeader& header = run.header;
  // Small records take more memory in the sessions' queues than their payload does, so a flood of
  // them is neither held nor kept for repair.
  const bool is_flood = header.is_sheddable() && header.media_class != wire::MediaClass::kVideo &&
                        (run.is_drop_notice || is_overloaded(now) || !scheduler_.is_empty());
  const TimePoint deadline = std::min(get_downlink_deadline(now, run),
                                      run.arrival_time + kRecordLifetime - kMinSendLifetime);
  const link::SendOptions options = make_send_options(header.media_class, run.is_drop_notice,
                                                      run.arrival_time, is_flood ? now : deadline);
  CallDownlinks& call = *attachments_.find_call(header.call);
  link::PacketLog& log = call.get_log();
  link::PacketLog::ReaderSet readers = 0;
  SharedDownlinks shared_downlinks;
  for (const wire::Receiver& receiver : receivers) {
    Downlink& downlink = *call.find_downlink(receiver.member);
    if (!downlink.admit_records(now, header, run.packets.size())) {
      telemetry_.count_dropped(stream, DropReason::kDeniedSender, run.packets.size());
      continue;
    }
    if (receiver.primary == self_ && receiver.backup != kNoRelay) downlink.backup = receiver.backup;
    if (downlink.is_shared) {
      shared_downlinks.push_back(&downlink);
      continue;
    }
    size_t sent_count = run.packets.size();
    if (options.is_media && !is_flood && log.try_schedule(now, downlink.log_reader, deadline)) {
      readers |= downlink.log_reader;
    } else {
      sent_count = queue_copies(now, run, downlink, {}, options, is_flood);
    }
    downlink.copy_count += sent_count;
    telemetry_.count_sent(stream, Hop::for_client(header.call, receiver.member), sent_count);
  }
  if (!shared_downlinks.empty()) send_shared_copies(now, run, shared_downlinks, options, is_flood);
  if (readers == 0) return;
  for (const Packet& packet : run.packets) {
    log.append_record(now, readers, wire::kDownlinkMediaRecord, packet.downlink_record,
                      options.is_priority, options.expiry_time);
  }
}

// A gateway is the last Xcast hop, so its session gets one copy with the remaining list.
void RelayCore::send_shared_copies(TimePoint now, const PacketRun& run, SharedDownlinks& downlinks,
                                   link::SendOptions options, bool is_flood) {
  if (!run.is_drop_notice && !scheduler_.is_shedding() && !is_flood)
    options.deadline = hold_policy_.get_gateway_deadline(run.arrival_time, run.header.held_time);
  for (Downlink* first : downlinks) {
    if (first == nullptr) continue;
    wire::ReceiverList receivers;
    for (Downlink*& downlink : downlinks) {
      if (downlink == nullptr || downlink->session != first->session) continue;
      receivers.push_back({downlink->member, self_, downlink->backup});
      downlink = nullptr;
    }
    const size_t sent_count = queue_copies(now, run, *first, receivers, options, is_flood);
    first->copy_count += sent_count;
    telemetry_.count_sent(nullptr, Hop::for_client(run.header.call, first->member),
                          sent_count * receivers.size());
  }
}

size_t RelayCore::queue_copies(TimePoint now, const PacketRun& run, const Downlink& downlink,
                               const wire::ReceiverList& receivers, link::SendOptions options,
                               bool is_flood) const {
  link::Session& session = *downlink.session;
  // A client that acknowledges nothing would make the core keep all its records for repair.
  if (is_flood || !session.is_responsive() || (session.is_suspect() && is_overloaded(now)))
    options.reliability = link::Reliability::kUnreliable;
  options.expiry_time += downlink.extend_lifetime(run);
  size_t sent_count = 0;
  const auto queue_record = [&](uint8_t type, const Payload& record) {
    if (session.send_record(now, type, {}, record, options)) {
      ++sent_count;
    } else {
      send_drop_notice(now, session, type, record.get_bytes());
    }
  };
  if (!downlink.is_shared) {
    for (const Packet& packet : run.packets)
      queue_record(wire::kDownlinkMediaRecord, packet.downlink_record);
    return sent_count;
  }
  wire::MediaHeader header = run.header;
  header.receivers = receivers;
  wire::MediaHeaderBuffer buffer;
  for (const Packet& packet : run.packets) {
    PacketRun::apply_packet(packet, header);
    queue_record(wire::kSharedMediaRecord,
                 Payload(wire::encode_media_header(wire::kSharedMediaRecord, header, buffer),
                         packet.get_payload()));
  }
  return sent_count;
}

void RelayCore::send_copies(TimePoint now, const PacketRun& run, const ListSplit& split,
                            telemetry::StreamCounters* stream) {
  const wire::MediaHeader& header = run.header;
  if (!split.get_local().empty()) send_local_copies(now, run, split.get_local(), stream);
  for (const Branch& branch : split.get_branches()) {
    if (!can_forward(run.from, header, branch)) {
      telemetry_.count_dropped(stream, DropReason::kHopLimit, run.packets.size());
      continue;
    }
    if (!run.is_sheddable() || !try_schedule_branch(now, run, branch)) {
      send_branch(now, run, branch, stream);
    }
  }
}

void RelayCore::send_branch(TimePoint now, const PacketRun& run, const Branch& branch,
                            telemetry::StreamCounters* stream) {
  wire::MediaHeader header = make_branch_header(now, run, branch);
  size_t sent_count = 0;
  for (const Packet& packet : run.packets) {
    PacketRun::apply_packet(packet, header);
    if (send_transit_record(now, run, branch, header, packet.get_payload())) ++sent_count;
  }
  telemetry_.count_sent(branch.is_duplicate ? nullptr : stream, Hop::for_relay(branch.next_hop),
                        sent_count);
}

void RelayCore::forward_probe(TimePoint now, const PacketRun& run) {
  const wire::MediaHeader& header = run.header;
  const std::optional<telemetry::ReceivedProbe> probe =
      telemetry_.receive_probe(now, get_stream_id(header), run.from, run.packets[0].get_payload());
  if (!probe) return;
  if (run.from.is_client()) telemetry::RelayTelemetry::note_ingress_probe(*probe, header);
  Network network{*this, now, header};
  const ListSplit split(header.receivers, self_, network, SuspectPolicy::kSwitch, run.from.relay);
  for (const wire::Receiver& receiver : split.get_local()) {
    telemetry_.consume_probe(*probe, receiver.member);
  }
  for (const Branch& branch : split.get_branches()) {
    if (!can_forward(run.from, header, branch)) continue;
    send_transit_record(now, run, branch, make_branch_header(now, run, branch),
                        telemetry_.extend_probe(*probe, branch.next_hop));
  }
}

bool RelayCore::send_transit_record(TimePoint now, const PacketRun& run, const Branch& branch,
                                    const wire::MediaHeader& header, ByteView payload) {
  link::SendOptions options =
      make_send_options(header.media_class, run.is_drop_notice, run.arrival_time, now);
  options.is_optional = branch.is_duplicate || header.is_resent;
  wire::MediaHeaderBuffer buffer;
  return neighbors_.send_record(
      now, branch.next_hop, wire::kTransitMediaRecord,
      Payload(wire::encode_media_header(wire::kTransitMediaRecord, header, buffer), payload),
      options);
}

void RelayCore::reroute_waiting_video(TimePoint now, RelayId neighbor) {
  const auto link = congested_links_.find(neighbor);
  if (link == congested_links_.end()) return;
  for (const PacketRun& run :
       link->second.get_scheduler().take_items([](const PacketRun&) { return true; })) {
    Network network{*this, now, run.header};
    const ListSplit split(run.header.receivers, self_, network);
    telemetry::StreamCounters* stream = telemetry_.find_stream(run.get_stream_id());
    send_copies(now, run, split, stream);
    count_undeliverable(now, run, split, stream);
  }
}

// Forwards the latest records of `session` again, to those of their receivers that now have another
// path.
void RelayCore::handle_path_suspect(TimePoint now, const Hop& to, link::Session& session) {
  if (!to.is_client()) reroute_waiting_video(now, to.relay);
  if (to.is_client() ? is_overloaded(now) : now < stall_end_) return;
  for (const link::PendingRecord& record : session.select_replay_records(now)) {
    auto media = wire::parse_media_record(record.type, record.payload.get_bytes());
    if (!media || media->header.is_probe) continue;
    wire::MediaHeader& header = media->header;
    header.is_resent = true;
    if (to.is_client()) {
      header.call = to.call;
      header.hop_limit = kInitialHopLimit;
    }
    if (record.type == wire::kDownlinkMediaRecord) {
      header.receivers.push_back(
          {to.member, self_, attachments_.find_downlink(to.call, to.member)->backup});
    }
    const TimePoint expiry_time =
        std::clamp(record.options.expiry_time, now + kMinSendLifetime, now + kRecordLifetime);
    const PacketRun run(expiry_time - kRecordLifetime, Hop::for_relay(self_), *media);
    Network network{*this, now, header};
    const ListSplit split(header.receivers, self_, network, SuspectPolicy::kReplay);
    telemetry::StreamCounters* stream =
        run.is_drop_notice ? nullptr : telemetry_.find_stream(get_stream_id(header));
    // The neighbor would otherwise report the packet as lost for good.
    if (stream != nullptr && !to.is_client() &&
        split.get_local().size() + split.get_branches().size() > 0) {
      --stream->get_link_counter(to.relay, telemetry::Direction::kOutbound);
    }
    send_copies(now, run, split, stream);
  }
}

}  // namespace listcast::relay
