#include "client/send/media_sender.h"

#include "telemetry/loss_window.h"
#include "telemetry/probe.h"

namespace listcast::client {
namespace {

// A track without a packet for this long gives up its share of the uplink.
constexpr Duration kActivityTimeout = 2s;
// A skip notice is repeated in this many packets. If all are lost, the receiver has to ask.
constexpr uint64_t kNoticePacketCount = 32;
// Keyframes are several times larger than other frames, so requests from all receivers are merged.
constexpr Duration kMinKeyframeRequestInterval = 300ms;

// A video without a packet for this long has paused.
constexpr Duration kPauseTimeout = 300ms;
// The rate around an isolated frame does not last, so only a slide show announces more than this.
constexpr double kMaxStaticKbps = 100;

}  // namespace

void MediaSender::update_tracks(TimePoint now) {
  while (tracks_.size() < catalog_.get_id_limit())
    tracks_.push_back({.next_sequence = first_sequence_});
  for (Peer& peer : peers_.list_peers()) mark_resumption_point(now, peer);
  for (size_t id = 0; id < tracks_.size(); ++id) {
    Track& track = tracks_[id];
    const TrackCatalog::Entry* entry = catalog_.find_track(id);
    if (entry == nullptr || entry->is_muted) {
      track.is_frame_open = false;
      track.last_send_time = track.last_change_time = track.activation_time = TimePoint::min();
      track.pause_sequence = 0;
      track.meter = {};
    }
    // A source that has run for so long since its pause no longer counts as one that pauses.
    if (track.pause_sequence != track.next_sequence &&
        track.last_send_time > track.pause_end_time + kActivityTimeout)
      track.pause_sequence = 0;
    if (track.generation != 0 && (entry == nullptr || track.generation != entry->generation)) {
      track.generation = 0;
      track.first_sequence = track.next_sequence;
      for (Peer& peer : peers_.list_peers())
        peer.release_state_versions[id] = peer.channel.get_state_version() + 1;
    }
    if (entry == nullptr) {
      select_receivers(id, 0, 0);
      continue;
    }
    if (track.generation != entry->generation) {
      // The sequence numbers continue, so that a receiver keeps one reorder buffer per id.
      set_listed(track, 0);
      track = {.generation = entry->generation,
               .first_sequence = track.first_sequence,
               .next_sequence = track.next_sequence,
               .skipped_ranges = track.skipped_ranges};
    }
    if (track.suspension == Suspension::kRequested && track.last_send_time < now - kPauseTimeout)
      track.suspension = Suspension::kStopped;
    if (is_active(now, id) && track.suspension < Suspension::kStopped)
      track.meter.close_interval(now, target_rate_);
    update_interest(now, id);
    if (track.needs_keyframe) request_keyframe(now, id);
    track.sibling_tracks = 0;
    for (size_t other_id = 0; other_id < tracks_.size(); ++other_id) {
      const TrackCatalog::Entry* other = catalog_.find_track(other_id);
      if (other && other != entry && entry->config.simulcast_group != 0 &&
          other->config.simulcast_group == entry->config.simulcast_group) {
        track.sibling_tracks |= to_bit(other_id);
      }
    }
  }
}

void MediaSender::mark_resumption_point(TimePoint now, Peer& peer) {
  proto::ResumptionPoint& point = peer.resumption_point;
  if (point.epoch() == peer.channel.get_announced_epoch()) return;
  point.set_epoch(peer.channel.get_announced_epoch());
  point.clear_next_sequences();
  for (size_t id = 0; id < tracks_.size(); ++id) {
    point.add_next_sequences(tracks_[id].next_sequence);
    // The peer discards every earlier keyframe.
    if ((tracks_[id].listed & to_bit(peer.slot)) != 0) request_keyframe(now, id);
  }
}

bool MediaSender::is_active(TimePoint now, uint8_t track_id) const {
  const TrackCatalog::Entry* entry = catalog_.find_track(track_id);
  return entry && track_id < tracks_.size() && tracks_[track_id].generation == entry->generation &&
         std::max(tracks_[track_id].last_send_time, tracks_[track_id].activation_time) >
             now - kActivityTimeout;
}

bool MediaSender::is_paused(TimePoint now, uint8_t track_id) const {
  const Track& track = tracks_[track_id];
  bool has_paused = is_video_track(track_id) && track.last_send_time != TimePoint::min() &&
                    !is_active(now, track_id);
  for_each_slot(track.sibling_tracks, [&](size_t id) {
    has_paused &= tracks_[id].last_change_time < track.last_send_time + kActivityTimeout;
  });
  return has_paused;
}

bool MediaSender::is_static_video(TimePoint now, uint8_t track_id) const {
  return is_video_track(track_id) && tracks_[track_id].motion_time < now - kActivityTimeout;
}

uint32_t MediaSender::get_announced_kbps(TimePoint now, uint8_t track_id) const {
  const Track& track = tracks_[track_id];
  // A receiver that declines a layer still gets a lower one.
  const uint32_t kbps = track.meter.get_announced_kbps();
  if (kbps == 0 || !is_static_video(now, track_id) || track.sibling_tracks != 0 ||
      track.suspension >= Suspension::kStopped)
    return kbps;
  // Requested keyframes are left out, and a slide show has ended once two slides are missing.
  const auto& [start_time, interval, size] = track.last_slide;
  const double slide_kbps =
      now - 2 * interval < start_time ? 8.0 * size / to_milliseconds(interval) : 0;
  return std::max(slide_kbps, std::min<double>(kbps, kMaxStaticKbps));
}

bool MediaSender::is_needed(uint8_t track_id) const {
  // A receiver with a limited downlink accepts no track whose rate is unknown.
  if (track_id >= tracks_.size() || tracks_[track_id].meter.get_announced_kbps() == 0) return true;
  return std::ranges::any_of(peers_.list_peers(), [&](const Peer& peer) {
    return peer.is_permitted && (peer.remote_state.unneeded_tracks() & to_bit(track_id)) == 0;
  });
}

void MediaSender::set_suspended(uint8_t track_id, bool is_suspended) {
  using enum Suspension;
  if (track_id >= tracks_.size()) return;
  Suspension& suspension = tracks_[track_id].suspension;
  if (suspension >= kStopped) {
    suspension = is_suspended ? kStopped : kResuming;
  } else {
    suspension = is_suspended ? kRequested : kNone;
  }
}

std::vector<LocalStream> MediaSender::list_local_streams(TimePoint now) const {
  std::vector<LocalStream> streams;
  if (router_.get_local_peers() == 0) return streams;
  for (size_t id = 0; id < tracks_.size(); ++id) {
    const Track& track = tracks_[id];
    if (track.last_send_time <= now - telemetry::kWindowSeconds * 1s) continue;
    LocalStream& stream = streams.emplace_back(LocalStream{
        static_cast<uint8_t>(id), is_video_track(id) ? TrackKind::kVideo : TrackKind::kAudio,
        track.last_send_time});
    for_each_slot(track.listed, [&](size_t slot) {
      const Peer& peer = peers_.get_peer(slot);
      stream.receivers.push_back(to_integer(peer.member.id));
      if (peer.local_member != nullptr) stream.local_receivers.push_back(stream.receivers.back());
    });
  }
  return streams;
}

void MediaSender::activate_track(TimePoint now, uint8_t track_id) {
  update_tracks(now);
  Track& track = tracks_[track_id];
  for_each_slot(track.sibling_tracks, [&](size_t id) {
    if (is_paused(now, id)) tracks_[id].activation_time = now;
  });
  track.activation_time = track.pause_end_time = now;
}

void MediaSender::select_receivers(uint8_t track_id, PeerMask selected, PeerMask candidates) {
  Track& track = tracks_[track_id];
  selected &= ~find_outdated_peers(track_id);
  track.selected = selected;
  track.awaiting_keyframe = (track.awaiting_keyframe | ~selected) & candidates;
  set_listed(track, track.listed & candidates);
}

void MediaSender::resume_immediately(PeerMask peers) {
  for (Track& track : tracks_) track.awaiting_keyframe &= ~peers;
}

void MediaSender::remove_receiver(size_t slot) {
  for (Track& track : tracks_) {
    track.selected &= ~to_bit(slot);
    track.listed &= ~to_bit(slot);
    track.awaiting_keyframe &= ~to_bit(slot);
    track.interested &= ~to_bit(slot);
    track.skipped_ranges[slot] = {};
    track.history.remove_receivers(to_bit(slot));
  }
}

uint64_t MediaSender::send_packet(TimePoint now, uint8_t track_id, ByteView payload,
                                  PacketFlags flags, Duration held_time) {
  Track& track = tracks_[track_id];
  const bool is_video = is_video_track(track_id);
  const bool starts_frame = !track.is_frame_open || (flags.is_keyframe && !track.is_keyframe);
  if (starts_frame) {
    // A source that answers late does so with its next slide.
    track.is_frame_requested = flags.is_keyframe && track.is_keyframe_requested &&
                               now - kPauseTimeout < track.keyframe_request_time;
  }
  if (is_video && !track.is_frame_requested) {
    Slide& slide = track.last_slide;
    if (starts_frame) slide = {now, now - std::clamp(slide.start_time, now - 1min, now - 1ms)};
    slide.size += payload.size() + kPacketOverhead;
  }
  if (!is_video) {
    set_listed(track, track.selected);
  } else if (starts_frame) {
    begin_frame(now, track_id, flags.is_keyframe);
  }
  track.is_frame_open = !flags.is_end_of_frame;
  track.is_keyframe = flags.is_keyframe;
  if (now - kMaxRepairDuration / 2 > track.last_send_time) track.pause_end_time = now;
  if (now - kPauseTimeout > track.pause_end_time) track.motion_time = now;
  track.last_send_time = now;
  if (!flags.is_keyframe || now - kActivityTimeout > track.keyframe_request_time) {
    if (starts_frame && now - kActivityTimeout < track.last_change_time) track.motion_time = now;
    track.last_change_time = now;
  }
  if (is_video) next_deadline_ = std::min(next_deadline_, get_pause_time(now, track_id));
  if (track.suspension >= Suspension::kStopped) {
    track.suspension =
        track.suspension == Suspension::kStopped ? Suspension::kRequested : Suspension::kNone;
    track.meter.restart_interval(now);
  }
  track.meter.count_packet(now, payload.size() + kPacketOverhead, flags.is_keyframe);
  if (flags.is_keyframe)
    track.keyframe_size =
        (starts_frame ? 0 : track.keyframe_size) + payload.size() + kPacketOverhead;
  ++statistics_.sent_packet_count;
  statistics_.sent_payload_bytes += payload.size();

  const PacketHeader header{track.next_sequence++, flags,
                            starts_frame && (flags.is_keyframe || !track.keyframe_sequence),
                            now - track.pause_end_time < kMaxRepairDuration / 2};
  if (track.listed == 0) {
    if (track.awaiting_keyframe != 0 && track.sibling_tracks == 0)
      ++statistics_.withheld_packet_count;
    return header.sequence;
  }
  const auto media_class = is_video ? wire::MediaClass::kVideo : wire::MediaClass::kAudio;
  PacketHeaderBuffer buffer;
  const OutgoingPacket packet{media_class,
                              false,
                              TrackId{track_id},
                              track.listed,
                              Payload(encode_header(track, header, buffer), payload),
                              header.sequence,
                              flags,
                              /*is_resent=*/false,
                              held_time};
  router_.send_packet(now, packet);
  // A local member misses nothing, and has no path to probe.
  if ((track.listed & ~router_.get_local_peers()) == 0) return header.sequence;
  track.history.add_packet(now, packet);
  if (sends_probes_ && now >= track.probe_time) {
    track.probe_time = now + telemetry::get_probe_interval(is_video);
    const auto failover = router_.find_recent_failover(now);
    const Bytes report = failover ? telemetry::encode_client_failover(*failover) : Bytes();
    router_.send_packet(now, {media_class, true, TrackId{track_id}, track.listed, Payload(report),
                              withholds_video(now) ? telemetry::kWithheldVideoFlag : 0});
  }
  return header.sequence;
}

void MediaSender::handle_first_path(TimePoint now) {
  for (size_t id = 0; id < tracks_.size(); ++id) {
    Track& track = tracks_[id];
    if (!is_video_track(id) || (track.listed & ~router_.get_local_peers()) == 0 ||
        now - track.pause_end_time < kMinKeyframeRequestInterval)
      continue;
    // A new keyframe gives a picture sooner than this backlog.
    track.history = {};
    for_each_slot(track.listed, [&](size_t slot) { track.skipped_ranges[slot] = {}; });
    set_listed(track, std::exchange(track.listed, 0));
    request_keyframe(now, id);
  }
  for (const TrackKind kind : {TrackKind::kAudio, TrackKind::kVideo}) {
    replay_history(now, kind, TimePoint::min(), ~0, /*is_first_transmission=*/true);
  }
}

void MediaSender::replay_history(TimePoint now, TrackKind kind, TimePoint since, PeerMask receivers,
                                 bool is_first_transmission) {
  for (const Peer& peer : peers_.list_peers()) {
    if (peer.route == Route::kDirect) receivers &= ~to_bit(peer.slot);
  }

  const bool is_video = kind == TrackKind::kVideo;
  const auto send_packet = [&](OutgoingPacket packet) {
    // Most of a replay has arrived. On a slow uplink it must not delay new video.
    if (is_video && !is_first_transmission &&
        !rate_controller_.can_resend_video(now, Route::kRelay))
      return;
    packet.is_resent = !is_first_transmission;
    router_.send_packet(now, packet);
  };
  for (size_t id = 0; id < tracks_.size(); ++id) {
    if (is_video_track(id) != is_video) continue;
    Track& track = tracks_[id];
    // A muted track lists nobody, but its last audio is still due.
    const PeerMask peers = track.listed | (is_video ? 0 : track.interested);
    track.history.replay_packets(now, since, peers & receivers, send_packet);
  }
}

void MediaSender::refresh_static_video(TimePoint now, TimePoint since, PeerMask receivers) {
  for (size_t id = 0; id < tracks_.size(); ++id) {
    if (is_static_video(now, id) && tracks_[id].last_send_time >= since &&
        (tracks_[id].listed & receivers & ~router_.get_direct_peers() &
         ~router_.get_local_peers()) != 0)
      request_keyframe(now, id);
  }
}

void MediaSender::discard_video(size_t slot) {
  for (size_t id = 0; id < tracks_.size(); ++id) {
    if (is_video_track(id)) tracks_[id].history.remove_receivers(to_bit(slot));
  }
}

void MediaSender::handle_repair_request(TimePoint now, const Peer& peer,
                                        const RepairMessage& request) {
  using enum RepairMessage::Kind;
  const auto [kind, track_id, range] = request;
  if (track_id >= tracks_.size() || !peer.is_subscribed) return;
  Track& track = tracks_[track_id];
  if (kind == kKeyframeRequest) {
    // A request that follows the announcement of a pause has not crossed the last keyframe.
    if (now - peer.channel.get_round_trip_time() > get_pause_time(now, track_id) ||
        !has_recent_keyframe(now, track, to_bit(peer.slot), range.begin))
      request_keyframe_within_budget(now, track_id, to_bit(peer.slot));
    return;
  }
  const auto send_packet = [&](const auto& packet) { router_.send_packet(now, packet); };
  const SequenceRange skipped = track.skipped_ranges[peer.slot];
  if (!skipped.is_empty() && range.begin < skipped.end) {
    send_packet(make_repair_packet(peer, {kSkipped, track_id, skipped}));
  }
  // The packets may still be queued here. The peer repeats its request.
  if (is_video_track(track_id) && !rate_controller_.can_resend_video(now, peer.route)) return;
  SequenceRange lost = range;
  lost.end = track.history.repair_range(now, range, to_bit(peer.slot),
                                        peer.channel.get_round_trip_time(), send_packet);
  if (lost.begin >= skipped.begin) lost.begin = std::max(lost.begin, skipped.end);
  if (!lost.is_empty()) send_packet(make_repair_packet(peer, {kLost, track_id, lost}));
}

void MediaSender::handle_dropped_packet(TimePoint now, const wire::MediaHeader& header,
                                        PeerMask receivers) {
  const uint8_t track_id = to_integer(header.track);
  if (track_id >= tracks_.size()) return;
  router_.send_packet(now,
                      {header.media_class, false, header.track, receivers, {}, header.sequence});
  const std::optional<uint64_t> keyframe_sequence = tracks_[track_id].keyframe_sequence;
  if (keyframe_sequence && *keyframe_sequence <= header.sequence)
    request_keyframe_within_budget(now, track_id, receivers);
}

bool MediaSender::has_recent_keyframe(TimePoint now, Track& track, PeerMask peer,
                                      uint64_t sequence) {
  return track.keyframe_sequence >= sequence &&
         track.history.find_packet(now, *track.keyframe_sequence, peer) != nullptr;
}

void MediaSender::update_interest(TimePoint now, uint8_t track_id) {
  Track& track = tracks_[track_id];
  PeerMask interested = 0;
  for (const Peer& peer : peers_.list_peers()) {
    // A restricted receiver declines every id but those of the video that it has chosen.
    const bool is_declined =
        is_video_track(track_id) && (peer.remote_state.declined_tracks() & to_bit(track_id)) != 0;
    if (peer.is_subscribed && peer.channel.has_peer_state() && !is_declined)
      interested |= to_bit(peer.slot);
  }
  interested &= ~find_outdated_peers(track_id);
  // A member that joined just before this one was listed before it had a path.
  const PeerMask added = interested & ~std::exchange(track.interested, interested);
  const auto send_packet = [&](const auto& packet) { router_.send_packet(now, packet); };
  if (added == 0 || (track.next_sequence == 0 && (started_tracks_ & to_bit(track_id)) == 0)) return;
  if (!is_video_track(track_id))
    return track.history.replay_packets(now, TimePoint::min(), added, send_packet);
  for_each_slot(added, [&](size_t slot) {
    if (!has_recent_keyframe(now, track, to_bit(slot), 0)) return request_keyframe(now, track_id);
    // The newest packet shows the peer what to request, even if the source sends nothing more.
    if (const auto* newest =
            track.history.find_packet(now, track.next_sequence - 1, to_bit(slot))) {
      OutgoingPacket packet = *newest;
      packet.receivers = to_bit(slot);
      send_packet(packet);
    }
  });
}

PeerMask MediaSender::find_outdated_peers(uint8_t track_id) const {
  PeerMask peers = 0;
  for (const Peer& peer : peers_.list_peers()) {
    if (peer.channel.get_acknowledged_version() < peer.release_state_versions[track_id])
      peers |= to_bit(peer.slot);
  }
  return peers;
}

bool MediaSender::is_video_track(uint8_t track_id) const {
  const TrackCatalog::Entry* entry = catalog_.find_track(track_id);
  return entry != nullptr && entry->config.kind == TrackKind::kVideo;
}

bool MediaSender::withholds_video(TimePoint now) const {
  bool has_video = false;
  for (size_t id = 0; id < tracks_.size(); ++id) {
    if (!is_video_track(id) || !is_active(now, id)) continue;
    if (tracks_[id].listed != 0) return false;
    has_video = true;
  }
  return has_video;
}

bool MediaSender::can_send_track(uint8_t track_id) const {
  const TrackCatalog::Entry* entry = catalog_.find_track(track_id);
  return can_publish_ && entry != nullptr && !entry->is_muted;
}

void MediaSender::request_keyframe(TimePoint now, uint8_t track_id) {
  if (!is_video_track(track_id) || track_id >= tracks_.size()) return;
  Track& track = tracks_[track_id];
  track.needs_keyframe = true;
  if (!can_send_track(track_id)) return;
  next_deadline_ = std::min(next_deadline_, std::max(now, track.keyframe_request_time));
}

bool MediaSender::is_periodic_keyframe_due(TimePoint now, const Track& track) {
  const Duration wait = track.periodic_keyframe_time + track.keyframe_interval - now;
  return wait > -kMinKeyframeRequestInterval && wait < link::MeanRateLimiter::kWindow;
}

bool MediaSender::has_room_for_keyframe(TimePoint now, const Track& track) const {
  // An overload would drop the keyframe, and a static source sends no frame that requests another.
  if (rate_controller_.is_overloaded(Route::kRelay)) return false;
  const double budget = rate_controller_.get_keyframe_budget(now);
  // The periodic keyframe would follow this one and its direct copy.
  if (is_periodic_keyframe_due(now, track)) return budget >= 3.0 * track.keyframe_size;
  // A keyframe may exceed any budget, so it waits only until the last one has left the window.
  return budget >= track.keyframe_size ||
         now - 2 * link::MeanRateLimiter::kWindow >
             std::max(track.keyframe_request_time, track.periodic_keyframe_time);
}

void MediaSender::request_keyframe_within_budget(TimePoint now, uint8_t track_id, PeerMask peers) {
  const Track& track = tracks_[track_id];
  // A requested keyframe must not take the budget of the next periodic one.
  if ((peers & ~router_.get_direct_peers()) != 0 ||
      rate_controller_.can_send_keyframe_for_direct_receiver(
          now, track.keyframe_size * (is_periodic_keyframe_due(now, track) ? 2 : 1))) {
    request_keyframe(now, track_id);
  }
}

// Only the announcement of the pause reveals the loss of a whole isolated frame.
TimePoint MediaSender::get_pause_time(TimePoint now, uint8_t track_id) const {
  return tracks_[track_id].last_send_time +
         kPauseTimeout / (is_static_video(now, track_id) ? 3 : 1);
}

bool MediaSender::detect_pause(TimePoint now, uint8_t track_id) {
  Track& track = tracks_[track_id];
  if (!is_video_track(track_id) || track.last_send_time == TimePoint::min() ||
      track.pause_sequence == track.next_sequence) {
    return false;
  }
  TimePoint pause_time = get_pause_time(now, track_id);
  // The announcement would overtake queued packets.
  if (now >= pause_time && is_active(now, track_id) &&
      rate_controller_.get_backlog(Route::kDirect) > kPauseTimeout / 3)
    pause_time = now + kPauseTimeout / 3;
  if (now < pause_time) {
    next_deadline_ = std::min(next_deadline_, pause_time);
    return false;
  }
  track.pause_sequence = track.next_sequence;
  // An overload has dropped the last frame, and no later one requests the keyframe.
  if ((track.selected & track.awaiting_keyframe & ~track.listed & ~router_.get_direct_peers()) != 0)
    request_keyframe(now, track_id);
  return true;
}

bool MediaSender::handle_timeout(TimePoint now) {
  if (now < next_deadline_) return false;
  next_deadline_ = kNever;
  bool has_paused = false;
  for (size_t id = 0; id < tracks_.size(); ++id) {
    Track& track = tracks_[id];
    has_paused |= detect_pause(now, id);
    if (!track.needs_keyframe || !can_send_track(id)) continue;
    const TimePoint request_time =
        has_room_for_keyframe(now, track) ? track.keyframe_request_time : now + kPauseTimeout / 3;
    if (now < request_time) {
      next_deadline_ = std::min(next_deadline_, request_time);
      continue;
    }
    track.needs_keyframe = false;
    track.is_keyframe_requested = true;
    track.keyframe_request_time = now + kMinKeyframeRequestInterval;
    events_.push_event(KeyframeRequest{static_cast<uint8_t>(id)});
  }
  return has_paused;
}

void MediaSender::begin_frame(TimePoint now, uint8_t track_id, bool is_keyframe) {
  Track& track = tracks_[track_id];
  // A browser starts its encoder after a move, and so has not spent this keyframe on a request.
  if (is_keyframe && !track.keyframe_sequence && track.next_sequence >> kEpochShift != 0)
    track.keyframe_request_time = std::min(track.keyframe_request_time, now);
  if (is_keyframe) track.keyframe_sequence = track.next_sequence;
  if (is_keyframe && !std::exchange(track.is_keyframe_requested, false)) {
    const Duration interval = now - std::exchange(track.periodic_keyframe_time, now);
    // One periodic keyframe may have answered a request.
    if (std::chrono::abs(interval - 2 * track.keyframe_interval) > kMinKeyframeRequestInterval)
      track.keyframe_interval = interval;
  }
  PeerMask selected = track.selected;
  if (!router_.has_only_local_peers() && rate_controller_.is_overloaded(Route::kDirect)) {
    const PeerMask dropped_peers = rate_controller_.is_overloaded(Route::kRelay)
                                       ? ~router_.get_local_peers()
                                       : router_.get_direct_peers();
    // The next keyframe need not wait for stale frames, unless they may be the previous keyframe.
    if (now - kMaxVideoQueueDelay > keyframe_time_) rate_controller_.discard_backlog(now);
    // The following frames cannot be decoded without this one.
    track.awaiting_keyframe |= (track.listed | selected) & dropped_peers;
    set_listed(track, track.listed & ~dropped_peers);
    selected &= ~dropped_peers;
    if (selected == 0) return set_listed(track, 0);
  }
  if (is_keyframe) {
    track.needs_keyframe = false;
    keyframe_time_ = now;
  }
  if (track.listed == selected) return;

  PeerMask on_other_layer = 0;
  PeerMask moving_to_other_layer = 0;
  for_each_slot(track.sibling_tracks, [&](size_t id) {
    on_other_layer |= tracks_[id].listed;
    moving_to_other_layer |= tracks_[id].selected & ~tracks_[id].listed;
  });
  PeerMask added = selected & ~track.listed;
  if (track.keyframe_sequence && !is_keyframe) {
    // Behind a longer backlog, the keyframe would cause the next drop.
    const Route route = (added & ~router_.get_direct_peers()) != 0 ? Route::kRelay : Route::kDirect;
    if ((added & router_.get_local_peers()) != 0 ||
        (added != 0 && !rate_controller_.has_long_backlog(route))) {
      request_keyframe_within_budget(now, track_id, added);
    }
    added &= ~(track.awaiting_keyframe | on_other_layer);
  }
  track.awaiting_keyframe &= ~added;
  // A peer keeps its old layer until the new one starts.
  set_listed(track, (track.listed & (selected | moving_to_other_layer)) | added);
}

void MediaSender::set_listed(Track& track, PeerMask listed) {
  for_each_slot(track.listed ^ listed, [&](size_t slot) {
    SequenceRange& range = track.skipped_ranges[slot];
    range.end = track.next_sequence;
    if ((listed & to_bit(slot)) == 0) {
      range.begin = range.end;
    } else if (!range.is_empty()) {
      track.notice_end_sequence = range.end + kNoticePacketCount;
    }
  });
  track.listed = listed;
}

ByteView MediaSender::encode_header(const Track& track, const PacketHeader& header,
                                    PacketHeaderBuffer& buffer) const {
  if (header.sequence >= track.notice_end_sequence) return encode_packet_header(header, {}, buffer);
  std::array<SkipNotice, kMaxPeerCount> notices;
  size_t notice_count = 0;
  for_each_slot(track.listed, [&](size_t slot) {
    const SequenceRange& range = track.skipped_ranges[slot];
    if (!range.is_empty() && header.sequence < range.end + kNoticePacketCount) {
      notices[notice_count++] = {peers_.get_peer(slot).member.id, range};
    }
  });
  return encode_packet_header(header, std::span(notices).first(notice_count), buffer);
}

}  // namespace listcast::client
