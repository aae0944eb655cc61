#include "client/receive/track_receiver.h"

#include <algorithm>

#include "client/common/control_channel.h"
#include "link/timing.h"

namespace listcast::client {
namespace {

// Concealing a few audio packets is better than a longer silence. Video, and audio after an outage,
// wait for up to kMaxRepairDuration.
constexpr Duration kAudioRepairDuration = 140ms;

// The announcement of a pause may overtake the last packets by this much.
constexpr Duration kPauseMargin = kMaxRepairDuration / 4;
// After its first attempts, a receiver with a stale picture asks a paused source this rarely,
// because each request costs all receivers a keyframe.
constexpr Duration kMinRetryDelay = 3s;
constexpr Duration kMaxRetryDelay = 15s;
// Keeps the packets that are sent in vain at about 300 kbps.
constexpr Duration kRetryDelayPerPacket = 30ms;
// Keyframes that never arrive whole take at most the inverse of this share of the path's time.
constexpr int kRetryDelayFrameRatio = 5;
// After this many, the mean frame interval is within an eighth of its limit.
constexpr uint64_t kMinIntervalSampleCount = 16;
constexpr uint64_t kMinRateSampleCount = 16;

}  // namespace

bool TrackReceiver::handle_packet(TimePoint now, TrackKind kind, const ParsedPacket& packet,
                                  const Payload& storage) {
  kind_ = kind;
  time_ = now;
  const uint64_t next_sequence = buffer_.get_next_sequence();
  // In a large call, a resumed sender's notice of this does not fit the packet for every receiver.
  add_gap({0, get_epoch_start(packet.header.sequence)}, GapReason::kSkipped);
  add_gap(packet.skipped, GapReason::kSkipped);
  detect_longer_path(now, packet.header.sequence);
  const bool is_first_packet = !has_started();
  const bool was_waiting = buffer_.is_waiting();
  const TimePoint due_time = was_waiting ? estimate_due_time() : now;
  if (!buffer_.insert_packet(now, packet.header, packet.payload, *this, storage)) return false;
  measure_frame_interval(now, packet.header);
  if (buffer_.get_next_sequence() == next_sequence) {
    // Audio is also skipped while there is no path, which is an outage and no pause.
    const bool was_withheld = kind == TrackKind::kVideo && packet.skipped.end > next_sequence;
    if (packet.header.follows_pause || was_withheld) {
      delivery_deadline_ = kNever;
    } else if (is_first_packet && packet.skipped.is_empty() && !is_new_member(now)) {
      // The track started long before this packet was sent, so an outage has used up the wait.
      delivery_deadline_ = now;
    }
    return true;
  }
  // Only the first packet of a missing range shows how long its repair took.
  if (was_waiting && next_sequence != repair_sequence_) {
    repair_delay_ +=
        (std::clamp<Duration>(now - due_time, 1ms, 2 * repair_delay_) - repair_delay_) / 8;
  }
  if (was_waiting) repair_sequence_ = packet.header.sequence + 1;
  progress_time_ = now;
  delivery_deadline_ = now + kMaxRepairDuration;
  return true;
}

bool TrackReceiver::is_steady(uint64_t next_sequence) const {
  return buffer_.is_empty() && buffer_.get_next_sequence() == next_sequence &&
         end_sequence_ == next_sequence && !needs_keyframe_ &&
         arrival_time_ >= keyframe_repeat_time_ &&
         interval_sample_count_ >= kMinIntervalSampleCount;
}

void TrackReceiver::apply_cursor(const TrackCursor& cursor) {
  buffer_.skip_delivered_packets(cursor.next_sequence);
  sample_.count.sent += cursor.next_sequence - cursor.first_sequence;
  end_sequence_ = cursor.next_sequence;
  time_ = arrival_time_ = progress_time_ = frame_start_time_ = cursor.arrival_time;
  delivery_deadline_ = cursor.arrival_time + kMaxRepairDuration;
  is_frame_complete_ = cursor.is_end_of_frame;
  frame_start_sequence_ = end_sequence_ - 1;
  frame_arrival_count_ = 1;
}

RepairMessage TrackReceiver::make_keyframe_request(TimePoint now) {
  keyframe_repeat_time_ = now + round_trip_time_ + kMaxRepairDuration;
  return {RepairMessage::Kind::kKeyframeRequest, track_id_, {buffer_.get_next_sequence()}};
}

void TrackReceiver::set_pause(TimePoint now, uint64_t end_sequence) {
  if (std::exchange(pause_sequence_, end_sequence) == end_sequence) return;
  pause_time_ = now;
  // The pause after a requested keyframe continues the count, or a keyframe that never arrives
  // whole would be requested every second.
  if (now > keyframe_repeat_time_ + link::kAttemptCount * kMaxRepairDuration)
    used_request_count_ = 0;
  spare_request_count_ =
      end_sequence > 0 ? std::max(link::kAttemptCount - used_request_count_, 0) : 0;
}

void TrackReceiver::handle_filtered_packets(TimePoint now, uint64_t sequence) {
  if (kind_ != TrackKind::kVideo || sequence >= buffer_.get_next_sequence()) return;
  needs_keyframe_ = true;
  pause_time_ = now - kPauseMargin;
  spare_request_count_ = link::kAttemptCount;
}

void TrackReceiver::await_hop_repair(TimePoint now, TimePoint loss_time) {
  if (now >= get_request_deadline() && loss_time <= buffer_.get_first_arrival_time())
    earliest_request_time_ = now + repair_delay_;
}

void TrackReceiver::handle_timeout(TimePoint now, std::vector<RepairMessage>& requests) {
  time_ = now;
  while (now >= get_abandon_deadline()) {
    buffer_.abandon_first_range(*this);
    delivery_deadline_ = now + kMaxRepairDuration;
  }
  if (now >= get_request_deadline()) {
    request_time_ = now;
    for (const SequenceRange range : buffer_.list_missing_ranges()) {
      requests.push_back({RepairMessage::Kind::kPacketRequest, track_id_, range});
      request_end_sequence_ = range.end;
    }
  }
  if (now < get_keyframe_deadline()) return;
  if (estimate_frame_duration() > kMaxRepairDuration) slow_frame_time_ = now;
  if (spare_request_count_ > 0) {
    --spare_request_count_;
    ++used_request_count_;
  }
  requests.push_back(make_keyframe_request(now));
}

TimePoint TrackReceiver::get_next_deadline() const {
  return std::min({get_abandon_deadline(), get_request_deadline(), get_keyframe_deadline()});
}

// If a hop drops all packets of the track, no packet follows its notices, and no gap is reported.
FlowSample TrackReceiver::take_sample(TimePoint now) {
  const uint64_t declared_count = buffer_.count_declared_losses();
  // Another path may still deliver the newer ones.
  const uint64_t overdue_count =
      std::min(std::exchange(declared_loss_count_, declared_count), declared_count);
  if (overdue_count > sampled_loss_count_) {
    count_loss(overdue_count - std::exchange(sampled_loss_count_, overdue_count), now);
  }
  return std::exchange(sample_, {});
}

bool TrackReceiver::has_unsampled_loss() const {
  return sample_.count.lost > 0 || buffer_.count_declared_losses() > sampled_loss_count_;
}

void TrackReceiver::count_loss(uint64_t count, TimePoint time) {
  sample_.count += {count, count};
  // As in estimate_due_time, but of any length.
  const Duration outage_duration = 2 * std::min<int64_t>(count, INT32_MAX) * frame_interval_;
  const TimePoint start_time =
      std::max({progress_time_, introduction_time_, time - outage_duration});
  sample_.loss_period.include_period({std::min(start_time, time), time});
}

// A longer path delivers a run of consecutive packets late. Repair delivers single ones.
void TrackReceiver::detect_longer_path(TimePoint now, uint64_t sequence) {
  if (sequence >= end_sequence_) return;
  const int64_t distance = std::min(end_sequence_ - sequence, kMaxRepairPacketCount);
  if (distance * frame_interval_ <= kAudioRepairDuration / 2) return;
  late_run_ = {sequence == late_run_.end ? late_run_.begin : sequence, sequence + 1};
  const auto run_length = static_cast<int64_t>(late_run_.end - late_run_.begin);
  if (run_length * frame_interval_ > kAudioRepairDuration / 2)
    late_arrival_time_ = std::max(late_arrival_time_, now);
}

void TrackReceiver::measure_frame_interval(TimePoint now, const PacketHeader& header) {
  if (header.sequence < end_sequence_) return;
  if (header.sequence == end_sequence_ && is_frame_complete_) {
    // A longer interval is a pause of the track, and does not predict the next one.
    frame_interval_ += (std::min(now - arrival_time_, kAudioRepairDuration) - frame_interval_) / 8;
    ++interval_sample_count_;
  }
  if (is_frame_complete_ || header.starts_independent_frame || now - kPauseMargin > arrival_time_) {
    frame_start_time_ = now;
    frame_start_sequence_ = header.sequence;
    frame_arrival_count_ = 0;
  }
  ++frame_arrival_count_;
  if (now - frame_start_time_ > kMaxRepairDuration) slow_frame_time_ = now;
  end_sequence_ = header.sequence + 1;
  is_frame_complete_ = header.flags.is_end_of_frame;
  arrival_time_ = now;
}

int64_t TrackReceiver::count_missing_tail() const {
  const uint64_t count = end_sequence_ - frame_start_sequence_;
  if (frame_arrival_count_ < std::max(count * 7 / 8, kMinRateSampleCount)) return 0;
  return std::min(pause_sequence_ - std::min(pause_sequence_, end_sequence_),
                  kMaxRepairPacketCount);
}

Duration TrackReceiver::estimate_frame_duration() const {
  if (!has_started()) return 0ns;
  const uint64_t count = end_sequence_ - frame_start_sequence_;
  return from_seconds(to_seconds(arrival_time_ - frame_start_time_) *
                      (count + count_missing_tail()) / count);
}

// A silence before the first held packet was an outage if many packets are missing, and a pause of
// the source if few are.
TimePoint TrackReceiver::estimate_due_time() const {
  const int64_t missing_count = std::min(buffer_.get_first_missing_count(), kMaxRepairPacketCount);
  const Duration outage_duration = 2 * (missing_count - 1) * frame_interval_;
  return std::max(progress_time_, buffer_.get_first_arrival_time() - outage_duration);
}

// An outage of unknown length may precede the first packet after a pause, so the receiver waits for
// the sender only if that is near. A new member has to wait for its paths anyway.
Duration TrackReceiver::get_resumption_wait(TimePoint arrival_time) const {
  if (is_new_member(arrival_time)) return kMaxRepairDuration;
  const Duration wait = round_trip_time_ + kAudioRepairDuration;
  return wait < kMaxRepairDuration / 2 ? wait : kAudioRepairDuration;
}

TimePoint TrackReceiver::get_abandon_deadline() const {
  if (!buffer_.is_waiting()) return kNever;
  const TimePoint arrival_time = buffer_.get_first_arrival_time();
  const TimePoint due_time = estimate_due_time();
  const Duration min_outage_duration =
      std::clamp(round_trip_time_ / 2, kAudioRepairDuration / 2, kAudioRepairDuration);
  // While a much longer path is still delivering, as during a move, the packet may be on it.
  const bool has_longer_path = late_arrival_time_ + kAudioRepairDuration > due_time;
  const bool can_conceal = kind_ == TrackKind::kAudio && !has_longer_path &&
                           arrival_time - due_time < min_outage_duration &&
                           progress_time_ != TimePoint::min();
  // The missing packet was due at least one interval before its successor.
  const TimePoint concealment_time =
      std::min(due_time, std::max(progress_time_, arrival_time - frame_interval_)) +
      kAudioRepairDuration;
  const Duration wait =
      delivery_deadline_ == kNever ? get_resumption_wait(arrival_time) : kMaxRepairDuration;
  return std::min({can_conceal ? concealment_time : due_time + kMaxRepairDuration,
                   arrival_time + std::min(wait, max_wait_), delivery_deadline_});
}

TimePoint TrackReceiver::get_request_deadline() const {
  if (!buffer_.is_waiting()) return kNever;
  // The hops get the first chance, because their round trips are shorter.
  return std::max(earliest_request_time_, buffer_.get_next_sequence() < request_end_sequence_
                                              ? request_time_ + round_trip_time_ + repair_delay_ / 2
                                              : estimate_due_time() + 2 * repair_delay_);
}

TimePoint TrackReceiver::get_keyframe_deadline() const {
  // A request is repeated while undecodable frames arrive, and ever more rarely during a pause.
  if (needs_keyframe_ && kind_ == TrackKind::kVideo && arrival_time_ >= keyframe_repeat_time_)
    return arrival_time_;
  if (!needs_keyframe_ && end_sequence_ >= pause_sequence_) return kNever;
  TimePoint repeat_time = keyframe_repeat_time_;
  if (spare_request_count_ == 0 ||
      (used_request_count_ > 0 && estimate_frame_duration() > kMinRetryDelay)) {
    if (pause_sequence_ == 0) return kNever;
    repeat_time += std::clamp(std::max(kRetryDelayFrameRatio * estimate_frame_duration(),
                                       count_missing_tail() * kRetryDelayPerPacket),
                              kMinRetryDelay, kMaxRetryDelay);
  }
  return std::max(repeat_time, std::max(pause_time_, arrival_time_) + kPauseMargin);
}

void TrackReceiver::deliver_packet(const PacketHeader& header, ByteView payload,
                                   const Payload& storage) {
  ++sample_.count.sent;
  declared_loss_count_ = sampled_loss_count_ = 0;
  // A keyframe that is damaged in turn does not allow an earlier request.
  if (header.starts_independent_frame) needs_keyframe_ = false;
  if (!needs_keyframe_ && header.flags.is_end_of_frame && !header.flags.is_keyframe) {
    keyframe_repeat_time_ = std::min(keyframe_repeat_time_, arrival_time_ + kMaxRepairDuration / 2);
  }
  events_.push_packet(
      {to_integer(sender_), {}, track_id_, kind_, header.sequence, header.flags, payload}, storage);
}

void TrackReceiver::report_gap(SequenceRange range, GapReason reason) {
  needs_keyframe_ = true;
  if (reason == GapReason::kLost) {
    // Most sequence numbers of an earlier epoch were never used.
    const uint64_t count = range.end - std::max(range.begin, get_epoch_start(range.end));
    const uint64_t sampled_count = std::min(count, sampled_loss_count_);
    sampled_loss_count_ -= sampled_count;
    if (count > sampled_count) count_loss(count - sampled_count, time_);
  }
  events_.push_event(make_gap(to_integer(sender_), track_id_, range.begin, range.end, reason));
}

}  // namespace listcast::client
