// A relay worker's data path.
#include "relay/list_splitter.h"
#include "relay/relay_core.h"

namespace listcast::relay {
namespace {

using telemetry::DropReason;
using telemetry::Hop;

// Own site, third site, destination's site, primary, backup: the longest path that can help.
constexpr uint8_t kInitialHopLimit = 5;
// Enough packets to overlap their cache misses, and few enough to stay in the cache.
constexpr size_t kMaxBatchSize = 64;

link::SendOptions get_send_options(const wire::MediaHeader& header, TimePoint deadline) {
  return {.is_priority = header.media_class != wire::MediaClass::kVideo,
          .is_media = header.media_class != wire::MediaClass::kControl,
          .probes_peer = true,
          .deadline = deadline};
}

bool can_forward(const Hop& from, const wire::MediaHeader& header, const Branch& branch) {
  // Sending an entry back unchanged would start a loop. A rewritten entry has no backup.
  const auto is_addressed_there = [&](const wire::Receiver& receiver) {
    return receiver.primary == from.relay || receiver.backup == kNoRelay;
  };
  return from.is_client() ||
         (header.hop_limit > 0 && (branch.next_hop != from.relay ||
                                   std::ranges::any_of(branch.receivers, is_addressed_there)));
}

}  // namespace

struct RelayCore::Network {
  RelayCore& core;
  TimePoint now;
  CallId call;

  Route find_route(RelayId relay) const { return core.neighbors_.find_route(relay); }

  LocalDelivery check_attachment(MemberId member) const {
    const link::Session* session = core.attachments_.find_session(call, member);
    if (session == nullptr) return LocalDelivery::kImpossible;
    return session->is_responsive() ? LocalDelivery::kConfirmed : LocalDelivery::kDoubtful;
  }

  void handle_failover(RelayId primary, RelayId backup) const {
    core.telemetry_.record_failover(now, call, primary, backup);
  }
};

void RelayCore::handle_client_batches(TimePoint now, std::span<const ReceivedBatch> batches) {
  attachments_.get_endpoint().handle_batches(now, batches);
  forward_batch(now);
}

void RelayCore::handle_peer_batches(TimePoint now, std::span<const ReceivedBatch> batches) {
  neighbors_.get_endpoint().handle_batches(now, batches);
  forward_batch(now);
}

// Forwarding has three stages, each of which prefetches for the next: this one for the hash tables,
// and forward_batch for the receivers' sessions.
void RelayCore::handle_media(TimePoint now, const Hop& from, const wire::MediaRecord& record) {
  last_media_time_ = now;
  const wire::MediaHeader& header = record.header;
  const bool continues_stream = !batch_.empty() && batch_.back().header.call == header.call &&
                                batch_.back().header.sender == header.sender;
  if (!continues_stream) {
    telemetry_.prefetch_stream({header.call, header.sender, header.track});
    for (const wire::Receiver& receiver : header.receivers) {
      if (receiver.primary == self_) attachments_.prefetch_index(header.call, receiver.member);
    }
  }
  wire::MediaHeaderBuffer buffer;
  link::Payload downlink_record(
      wire::encode_media_header(wire::kDownlinkMediaRecord, header, buffer), record.payload);
  const ByteView payload = downlink_record.get_bytes().last(record.payload.size());
  batch_.push_back({now, from, header, std::move(downlink_record), payload, continues_stream});
  if (batch_.size() == kMaxBatchSize) forward_batch(now);
}

void RelayCore::forward_batch(TimePoint now) {
  for (const Packet& packet : batch_) {
    if (packet.continues_stream) continue;
    for (const wire::Receiver& receiver : packet.header.receivers) {
      if (receiver.primary != self_) continue;
      if (const link::Session* session =
              attachments_.find_session(packet.header.call, receiver.member)) {
        session->prefetch_for_enqueue();
      }
    }
  }
  for (Packet& packet : batch_) {
    if (packet.header.media_class != wire::MediaClass::kVideo || video_queue_.can_bypass()) {
      forward_packet(now, packet);
    } else if (!video_queue_.try_push(std::move(packet))) {
      telemetry_.count_dropped(DropReason::kOverload);
    }
  }
  batch_.clear();
}

void RelayCore::forward_waiting_video(TimePoint now) {
  while (const std::optional<Packet> packet = video_queue_.try_pop()) forward_packet(now, *packet);
  video_queue_.begin_round();
}

void RelayCore::forward_packet(TimePoint now, const Packet& packet) {
  if (packet.header.is_probe) {
    forward_probe(now, packet);
  } else {
    forward_media(now, packet);
  }
}

void RelayCore::forward_media(TimePoint now, const Packet& packet) {
  const wire::MediaHeader& header = packet.header;
  const Hop& from = packet.from;
  telemetry::StreamCounters* stream =
      telemetry_.count_received({header.call, header.sender, header.track}, from);
  if (const std::optional<DropReason> reason = shedder_.check_record(header)) {
    telemetry_.count_dropped(stream, *reason);
    return;
  }
  Network network{*this, now, header.call};
  const ListSplit split(header.receivers, self_, network);
  if (header.media_class != wire::MediaClass::kControl) last_track_packet_time_ = now;
  const size_t copy_count = split.get_local().size() + split.get_branches().size();
  hold_policy_.count_copies(copy_count);
  if (header.media_class == wire::MediaClass::kVideo) video_queue_.count_copies(copy_count);

  if (!split.get_local().empty()) {
    const link::SendOptions options =
        get_send_options(header, hold_policy_.get_downlink_deadline(now, header.held_time));
    for (const wire::Receiver& receiver : split.get_local()) {
      if (attachments_.find_session(header.call, receiver.member)
              ->send_record(now, wire::kDownlinkMediaRecord, {}, packet.downlink_record, options)) {
        telemetry_.count_sent(stream, Hop::for_client(header.call, receiver.member));
      }
    }
  }
  for (const Branch& branch : split.get_branches()) {
    if (!can_forward(from, header, branch)) {
      telemetry_.count_dropped(stream, DropReason::kHopLimit);
    } else if (send_branch(now, from, header, branch, packet.payload)) {
      telemetry_.count_sent(stream, Hop::for_relay(branch.next_hop));
    }
  }
  for (const wire::Receiver& receiver : split.get_undeliverable()) {
    telemetry_.count_dropped(
        stream, receiver.primary == self_ ? DropReason::kNoAttachment : DropReason::kNoRoute);
    if (receiver.primary != self_) network.handle_failover(receiver.primary, kNoRelay);
  }
}

void RelayCore::forward_probe(TimePoint now, const Packet& packet) {
  const wire::MediaHeader& header = packet.header;
  const Hop& from = packet.from;
  // A probe is never shed, because it reports the shedding. A stale one would report a false delay.
  if (shedder_.check_record(header) == DropReason::kExpired) return;
  const std::optional<telemetry::ReceivedProbe> probe = telemetry_.receive_probe(
      now, {header.call, header.sender, header.track}, from, packet.payload);
  if (!probe) return;
  Network network{*this, now, header.call};
  const ListSplit split(header.receivers, self_, network);
  for (const wire::Receiver& receiver : split.get_local()) {
    telemetry_.consume_probe(*probe, receiver.member);
  }
  for (const Branch& branch : split.get_branches()) {
    if (can_forward(from, header, branch)) {
      send_branch(now, from, header, branch, telemetry_.extend_probe(*probe, branch.next_hop));
    }
  }
}

bool RelayCore::send_branch(TimePoint now, const Hop& from, wire::MediaHeader header,
                            const Branch& branch, ByteView payload) {
  header.receivers = branch.receivers;
  header.hop_limit = (from.is_client() ? kInitialHopLimit : header.hop_limit) - 1;
  header.held_time += hold_policy_.get_read_delay();
  wire::MediaHeaderBuffer buffer;
  const link::Payload record(wire::encode_media_header(wire::kTransitMediaRecord, header, buffer),
                             payload);
  return neighbors_.get_session(branch.next_hop)
      .send_record(now, wire::kTransitMediaRecord, {}, record, get_send_options(header, now));
}

}  // namespace listcast::relay
