#include "client/receive/media_receiver.h"

#include "base/assert.h"
#include "client/common/forwarding_signature.h"
#include "client/paths/direct_records.h"
#include "client/rate/layer_fitting.h"
#include "link/timing.h"

namespace listcast::client {
namespace {

TrackKind get_track_kind(const wire::MediaHeader& header) {
  return header.media_class == wire::MediaClass::kVideo ? TrackKind::kVideo : TrackKind::kAudio;
}

}  // namespace

template <typename Update>
void MediaReceiver::update_track(const Peer& sender, uint8_t track_id, Update update) {
  std::erase_if(cursors_, [&](const TrackCursor& cursor) {
    const bool is_affected = cursor.sender == sender.member.id && cursor.track == TrackId{track_id};
    if (is_affected) apply_cursor(cursor);
    return is_affected;
  });
  std::vector<TrackReceiver>& tracks = tracks_[sender.slot];
  while (tracks.size() <= track_id)
    tracks.emplace_back(sender.member.id, tracks.size(), events_, introduction_times_[sender.slot]);
  TrackReceiver& track = tracks[track_id];
  track.set_round_trip_time(sender.channel.get_round_trip_time());
  update(track);
  has_loss_ |= track.has_unsampled_loss();
  next_deadline_ = std::min(next_deadline_, track.get_next_deadline());
}

void MediaReceiver::open_cursor(const PacketView& packet) {
  const Peer* sender = peers_.find_peer(MemberId{packet.sender_id});
  if (sender == nullptr || handover_.is_predecessor() ||
      packet.track_id >= tracks_[sender->slot].size() ||
      !tracks_[sender->slot][packet.track_id].is_steady(packet.sequence + 1)) {
    return;
  }
  cursors_.push_back({.sender = sender->member.id,
                      .track = TrackId{packet.track_id},
                      .media_class = packet.kind == TrackKind::kVideo ? wire::MediaClass::kVideo
                                                                      : wire::MediaClass::kAudio,
                      .first_sequence = packet.sequence + 1,
                      .next_sequence = packet.sequence + 1});
}

bool MediaReceiver::advance_cursor(TimePoint now, const wire::MediaRecord& record,
                                   const Payload& storage) {
  const wire::MediaHeader& header = record.header;
  const auto cursor = std::ranges::find_if(cursors_, [&](const TrackCursor& candidate) {
    return candidate.sender == header.sender && candidate.track == header.track;
  });
  if (cursor == cursors_.end() || cursor->next_sequence != header.sequence ||
      cursor->media_class != header.media_class) {
    return false;
  }
  const std::optional<ParsedPacket> packet = parse_packet(record, member_);
  if (!packet) return false;
  ++cursor->next_sequence;
  cursor->arrival_time = now;
  cursor->is_end_of_frame = header.is_end_of_frame;
  ++statistics_.delivered_packet_count;
  statistics_.delivered_payload_bytes += packet->payload.size();
  sink_->handle_packet(now,
                       {.sender_id = to_integer(header.sender),
                        .track_id = to_integer(header.track),
                        .kind = get_track_kind(header),
                        .sequence = header.sequence,
                        .flags = {header.is_keyframe, header.is_end_of_frame},
                        .payload = packet->payload},
                       storage);
  return true;
}

void MediaReceiver::close_cursors() {
  for (const TrackCursor& cursor : cursors_) apply_cursor(cursor);
  cursors_.clear();
}

void MediaReceiver::apply_cursor(const TrackCursor& cursor) {
  if (cursor.next_sequence == cursor.first_sequence) return;
  Peer* sender = peers_.find_peer(cursor.sender);
  LISTCAST_ASSERT(sender != nullptr);
  const uint8_t track_id = to_integer(cursor.track);
  tracks_[sender->slot][track_id].apply_cursor(cursor);
  sender->unreported_sequences[track_id] = cursor.next_sequence;
  sender->last_receive_time = std::max(sender->last_receive_time, cursor.arrival_time);
  if (sender->local_member == nullptr)
    sender->overlay_check.handle_relayed_record(cursor.arrival_time, /*is_media=*/true);
}

TimePoint MediaReceiver::get_receive_time(const Peer& sender) const {
  TimePoint time = sender.last_receive_time;
  for (const TrackCursor& cursor : cursors_) {
    if (cursor.sender == sender.member.id) time = std::max(time, cursor.arrival_time);
  }
  return time;
}

void MediaReceiver::add_peer(TimePoint now, const Peer& peer) {
  introduction_times_[peer.slot] = now;
  expire_early_records(now);
  std::erase_if(early_records_, [&](const EarlyRecord& record) {
    if (record.sender != peer.member.id) return false;
    handle_media(now, record.sender, {record.header, record.payload.get_bytes()}, record.payload);
    return true;
  });
}

void MediaReceiver::remove_peer(TimePoint now, const Peer& peer) {
  close_cursors();
  sample_flows(now, peer);
  tracks_[peer.slot].clear();
  track_starts_[peer.slot].clear();
}

void MediaReceiver::handle_media(TimePoint now, MemberId sender, const wire::MediaRecord& record,
                                 const Payload& storage) {
  Peer* peer = peers_.find_peer(sender);
  if (peer == nullptr) {
    if (early_records_.size() < kMaxRepairPacketCount) {
      early_records_.push_back({sender, now, record.header, Payload(record.payload)});
      next_deadline_ = std::min(next_deadline_, now + kMaxRepairDuration);
    } else {
      ++statistics_.filtered_packet_count;
    }
    return;
  }
  const uint8_t track_id = to_integer(record.header.track);
  if (track_id < kFirstForwardedTrackId) {
    handle_record(now, *peer, record, storage);
  } else if (!record.is_drop_notice()) {
    ByteReader reader(record.payload);
    Peer* origin = peers_.find_peer(reader.read<MemberId>());
    wire::MediaRecord original{record.header, reader.read_remainder()};
    original.header.track = static_cast<TrackId>(track_id - kFirstForwardedTrackId);
    handle_signed_media(now, origin, original);
  }
}

void MediaReceiver::handle_signed_media(TimePoint now, Peer* origin, wire::MediaRecord record) {
  const auto payload =
      origin ? verify_forwarded_payload(as_bytes(origin->remote_state.signing_key()), record)
             : std::nullopt;
  if (!payload) {
    ++statistics_.filtered_packet_count;
    return;
  }
  record.payload = *payload;
  handle_record(now, *origin, record, {});
}

void MediaReceiver::handle_repair_message(const Peer& sender, const RepairMessage& message) {
  const bool is_lost = message.kind == RepairMessage::Kind::kLost;
  update_track(sender, message.track_id, [&](TrackReceiver& track) {
    track.add_gap(message.range, is_lost ? GapReason::kLost : GapReason::kSkipped);
  });
}

void MediaReceiver::request_keyframe(TimePoint now, const Peer& sender, uint8_t track_id) {
  update_track(sender, track_id, [&](TrackReceiver& track) {
    router_.send_packet(now, make_repair_packet(sender, track.make_keyframe_request(now)));
  });
}

void MediaReceiver::follow_pauses(TimePoint now, const Peer& sender) {
  std::array<uint64_t, kMaxTracksPerMember> end_sequences{};
  for (const proto::TrackPause& pause : sender.remote_state.pauses()) {
    if (sender.is_accepted && pause.track_id() < end_sequences.size())
      end_sequences[pause.track_id()] = pause.end_sequence();
  }
  for (size_t id = 0; id < end_sequences.size(); ++id) {
    if (end_sequences[id] == 0 && id >= tracks_[sender.slot].size()) continue;
    update_track(sender, id,
                 [&](TrackReceiver& track) { track.set_pause(now, end_sequences[id]); });
  }
}

void MediaReceiver::resume_delivery(TimePoint now, const Peer& sender) {
  close_cursors();
  for (size_t id = 0; id < tracks_[sender.slot].size(); ++id) {
    update_track(sender, id, [&](TrackReceiver& track) {
      track.handle_filtered_packets(now, sender.unreported_sequences[id]);
    });
  }
}

void MediaReceiver::set_max_wait(const Peer& sender, uint8_t track_id, Duration max_wait) {
  update_track(sender, track_id, [&](TrackReceiver& track) { track.set_max_wait(max_wait); });
}

bool MediaReceiver::has_slow_frames(TimePoint now) const {
  return std::ranges::any_of(tracks_, [&](const std::vector<TrackReceiver>& tracks) {
    return std::ranges::any_of(tracks, [&](const TrackReceiver& track) {
      return track.get_slow_frame_time() > now - kTiming.hold_down_time;
    });
  });
}

void MediaReceiver::handle_timeout(TimePoint now, TimePoint pending_repair_time) {
  close_cursors();
  expire_early_records(now);
  next_deadline_ = early_records_.empty() ? kNever : now + kMaxRepairDuration;
  for (const Peer& peer : peers_.list_peers()) {
    std::vector<RepairMessage> requests;
    for (TrackReceiver& track : tracks_[peer.slot]) {
      track.await_hop_repair(now, pending_repair_time);
      track.handle_timeout(now, requests);
      has_loss_ |= track.has_unsampled_loss();
      next_deadline_ = std::min(next_deadline_, track.get_next_deadline());
    }
    for (const RepairMessage& request : requests) {
      // The keyframe would go only to the others. Accepting the track again causes one.
      if (request.kind == RepairMessage::Kind::kKeyframeRequest &&
          (peer.declined_tracks & to_bit(request.track_id)) != 0)
        continue;
      OutgoingPacket packet = make_repair_packet(peer, request);
      // A congested hop charges a packet request like the copies that it asks for.
      packet.is_resent = request.kind == RepairMessage::Kind::kPacketRequest;
      router_.send_packet(now, packet);
    }
  }
}

TrackMask MediaReceiver::sample_flows(TimePoint now, const Peer& sender) {
  TrackMask delivered_tracks = 0;
  for (uint8_t track_id = 0; TrackReceiver & track : tracks_[sender.slot]) {
    const FlowSample sample = track.take_sample(now);
    if (sample.count.sent > sample.count.lost) delivered_tracks |= to_bit(track_id);
    if (sample.count.sent > 0 && sender.is_accepted) {
      loss_reporter_.add_sample(now, sender.member.id, TrackId{track_id}, sample);
    }
    has_loss_ |= track.has_unsampled_loss();
    ++track_id;
  }
  return delivered_tracks;
}

void MediaReceiver::report_video_outages(const Peer& sender, TrackMask delivered_tracks) {
  if (!sender.is_video_expected) return;
  for (const proto::TrackPause& pause : sender.remote_state.pauses()) {
    if (pause.track_id() < kMaxTracksPerMember) delivered_tracks |= to_bit(pause.track_id());
  }
  for (const auto& layers : list_video_sources(sender.remote_state.tracks())) {
    const auto is_sending = [](const proto::Track* layer) { return layer->rate_kbps() > 0; };
    const auto is_delivered = [&](const proto::Track* layer) {
      return (delivered_tracks & to_bit(layer->id())) != 0;
    };
    if (std::ranges::any_of(layers, is_sending) && std::ranges::none_of(layers, is_delivered))
      loss_reporter_.add_video_outage(sender.member.id, static_cast<TrackId>(layers.front()->id()));
  }
}

void MediaReceiver::report_loss(TimePoint now, const AttachmentSet& attachments,
                                const AttachedMember& member) {
  close_cursors();
  report_time_ = now + telemetry::kLossReportInterval;
  has_loss_ = false;
  for (const Peer& peer : peers_.list_peers()) report_video_outages(peer, sample_flows(now, peer));
  link::Session* session = attachments.get_primary_session();
  const wire::AttachmentStatus* status = session != nullptr && session->is_responsive()
                                             ? attachments.get_primary().find_status()
                                             : nullptr;
  const telemetry::LossReport report = loss_reporter_.finish_round(now, status != nullptr);
  has_loss_ |= !report.flows.empty();
  if (report.flows.empty() || status == nullptr || !status->accepts_loss_reports) return;
  // It shares a datagram with media or feedback. The next report repairs its loss.
  member.send_loss_report(now, *session, telemetry::encode_loss_report(report),
                          now + 2 * link::kMaxFeedbackInterval);
}

void MediaReceiver::handle_record(TimePoint now, Peer& sender, const wire::MediaRecord& record,
                                  const Payload& storage) {
  const wire::MediaHeader& header = record.header;
  const std::optional<ParsedPacket> packet = parse_packet(record, member_);
  if ((!packet && !record.is_drop_notice()) || to_integer(header.track) >= kMaxTracksPerMember) {
    ++statistics_.malformed_record_count;
    return;
  }
  sender.last_receive_time = now;
  if (handover_.is_predecessor() && !handover_.admit_record(sender.member.id, header)) return;
  if (handover_.is_active()) {
    // The predecessor's decoder continues up to the first frame that a new one can decode.
    const bool can_start = packet && (header.media_class != wire::MediaClass::kVideo ||
                                      packet->header.starts_independent_frame);
    if (try_divert_record(now, sender, record, can_start)) return;
  }
  update_track(sender, to_integer(header.track), [&](TrackReceiver& track) {
    if (skips_earlier_packets_ && !track.has_started()) {
      if (!get_track_start(sender, header.track).admit_record(now, sender, header)) {
        ++statistics_.late_or_duplicate_packet_count;
        return;
      }
      track.add_gap({0, header.sequence}, GapReason::kSkipped);
    }
    if (!packet) {
      track.add_gap({header.sequence, header.sequence + header.dropped_count}, GapReason::kLost);
    } else if (!track.handle_packet(now, get_track_kind(header), *packet, storage)) {
      ++statistics_.late_or_duplicate_packet_count;
    }
  });
}

bool MediaReceiver::try_divert_record(TimePoint now, const Peer& sender,
                                      const wire::MediaRecord& record, bool can_start) {
  const wire::MediaHeader& header = record.header;
  const MemberId id = sender.member.id;
  if (!get_track_start(sender, header.track).admit_record(now, sender, header, can_start)) {
    handover_.pass_record(now, id, record);
    return true;
  }
  const bool is_deferred = handover_.try_defer(
      now, id, header, [this, id, header, payload = Payload(record.payload)](TimePoint time) {
        if (Peer* peer = peers_.find_peer(id))
          handle_record(time, *peer, {header, payload.get_bytes()}, payload);
      });
  if (handover_.take_keyframe_need(now, id, header.track, sender.channel.get_round_trip_time())) {
    const RepairMessage request{
        RepairMessage::Kind::kKeyframeRequest, to_integer(header.track), {header.sequence + 1}};
    router_.send_packet(now, make_repair_packet(sender, request));
  }
  return is_deferred;
}

TrackStart& MediaReceiver::get_track_start(const Peer& sender, TrackId track) {
  return track_starts_[sender.slot]
      .try_emplace(track, introduction_times_[sender.slot])
      .first->second;
}

void MediaReceiver::expire_early_records(TimePoint now) {
  statistics_.filtered_packet_count += std::erase_if(
      early_records_,
      [&](const EarlyRecord& record) { return now - record.arrival_time >= kMaxRepairDuration; });
}

}  // namespace listcast::client
