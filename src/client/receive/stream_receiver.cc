#include "client/receive/stream_receiver.h"

#include <algorithm>

namespace listcast::client {
namespace {

// How long a packet waits for its predecessors: 10 ms of reordering on each of two home links,
// and the difference between two relays' batching. Every real loss delays its successors by this.
constexpr Duration kMinReorderWait = 25ms;
// A packet that arrives after it was reported as lost raises the wait for its sender, up to a limit
// that keeps a failover within 300 ms.
constexpr Duration kMaxReorderWait = 100ms;
constexpr Duration kReorderWaitMargin = 5ms;
constexpr Duration kRaisedWaitDuration = 10s;
// During an announced path change, the old path may lose a few packets, or a draining relay may
// stall. If it delivers nothing for this much longer than usual, it has failed.
constexpr Duration kPathChangeAllowance = 100ms;
// A longer interval between two packets is a pause of the track, and does not predict the next one.
constexpr Duration kMaxPacketInterval = 100ms;

// Many packets missing after a long silence were lost with a relay, and waiting for them would only
// prolong the delivery gap.
constexpr Duration kMinOutageDuration = 140ms;
constexpr uint64_t kMinOutagePacketCount = 6;

}  // namespace

StreamReceiver::StreamReceiver(MemberId sender, EventQueue& events, ClientStatistics& statistics)
    : sender_(sender), events_(events), statistics_(statistics) {}

void StreamReceiver::skip_until(uint8_t track_id, uint64_t sequence) {
  select_track(now_, track_id).buffer.add_skipped_range({0, sequence});
}

void StreamReceiver::handle_packet(TimePoint now, uint8_t track_id, TrackKind kind,
                                   const ParsedPacket& packet, Duration local_reorder_hint) {
  Track& track = select_track(now, track_id);
  track.kind = kind;
  if (!packet.skipped.is_empty()) track.buffer.add_skipped_range(packet.skipped);
  const bool ends_outage =
      now - track.last_arrival_time >= kMinOutageDuration &&
      packet.header.sequence >= track.buffer.get_next_sequence() + kMinOutagePacketCount &&
      track.buffer.get_next_sequence() > 0 && packet.skipped.is_empty();
  track.record_arrival(now, packet.header);
  path_change_end_ =
      std::max(path_change_end_, now + local_reorder_hint + packet.header.reorder_hint);
  const bool is_path_changing = now < path_change_end_;
  // When a route becomes shorter, the old one keeps delivering at the usual interval. After a loss,
  // that interval has already passed when the next packet arrives.
  const auto get_overdue_delay = [&](bool is_end_of_frame) {
    return track.packet_intervals[is_end_of_frame] + kMinReorderWait +
           (is_path_changing ? kPathChangeAllowance : 0ns);
  };
  const TimePoint successor_time = now + get_overdue_delay(packet.header.flags.is_end_of_frame);
  TimePoint release_time = now + (ends_outage ? 0ns : get_reorder_wait());
  if (is_path_changing) {
    release_time = std::max(release_time, track.delivery_time + get_overdue_delay(true));
  }
  if (!track.buffer.insert_packet(packet.header, packet.payload, {release_time, successor_time},
                                  *this)) {
    ++statistics_.late_or_duplicate_packet_count;
    adapt_to_late_packet(track, packet.header.sequence);
  }
  next_deadline_ = std::min(next_deadline_, track.buffer.get_next_deadline());
}

void StreamReceiver::Track::record_arrival(TimePoint now, const PacketHeader& header) {
  if (header.sequence == last_header.sequence + 1) {
    Duration& interval = packet_intervals[last_header.flags.is_end_of_frame];
    interval += (std::min(now - last_arrival_time, kMaxPacketInterval) - interval) / 4;
  }
  last_arrival_time = now;
  last_header = header;
}

void StreamReceiver::handle_timeout(TimePoint now) {
  if (now < next_deadline_) return;
  next_deadline_ = kNever;
  for (size_t track_id = 0; track_id < tracks_.size(); ++track_id) {
    ReorderBuffer& buffer = select_track(now, track_id).buffer;
    buffer.handle_timeout(now, *this);
    next_deadline_ = std::min(next_deadline_, buffer.get_next_deadline());
  }
}

StreamReceiver::Track& StreamReceiver::select_track(TimePoint now, uint8_t track_id) {
  if (track_id >= tracks_.size()) tracks_.resize(track_id + 1);
  track_id_ = track_id;
  now_ = now;
  return tracks_[track_id];
}

Duration StreamReceiver::get_reorder_wait() const {
  return now_ < raised_wait_expiry_ ? raised_wait_ : kMinReorderWait;
}

void StreamReceiver::adapt_to_late_packet(Track& track, uint64_t sequence) {
  if (sequence < track.last_loss.begin || sequence >= track.last_loss.end) return;
  const Duration wait = get_reorder_wait() + (now_ - track.last_loss_time) + kReorderWaitMargin;
  track.last_loss = {};
  if (wait > kMaxReorderWait) return;
  raised_wait_ = wait;
  raised_wait_expiry_ = now_ + kRaisedWaitDuration;
}

void StreamReceiver::deliver_packet(uint64_t sequence, PacketFlags flags, ByteView payload) {
  tracks_[track_id_].delivery_time = now_;
  events_.push_packet(
      {to_integer(sender_), {}, track_id_, tracks_[track_id_].kind, sequence, flags, payload});
}

void StreamReceiver::report_gap(SequenceRange range, GapReason reason) {
  if (reason == GapReason::kLost) {
    tracks_[track_id_].last_loss = range;
    tracks_[track_id_].last_loss_time = now_;
  }
  events_.push_event(
      Gap{to_integer(sender_), {}, track_id_, range.begin, range.end - range.begin, reason});
}

}  // namespace listcast::client
