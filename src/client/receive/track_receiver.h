#pragma once

#include "client/common/event_queue.h"
#include "client/receive/loss_reporter.h"
#include "client/receive/reorder_buffer.h"
#include "client/receive/track_cursor.h"

namespace listcast::client {

// Delivers one remote track to the application. It decides how long to wait for a missing packet,
// and when to ask the sender for it or for a keyframe.
class TrackReceiver final : private ReorderBuffer::Output {
 public:
  // `events` outlives the receiver. The roster has listed both members since `introduction_time`.
  TrackReceiver(MemberId sender, uint8_t track_id, EventQueue& events, TimePoint introduction_time)
      : sender_(sender),
        track_id_(track_id),
        events_(events),
        introduction_time_(introduction_time) {}

  // No packet waits longer than this for its predecessors.
  void set_max_wait(Duration max_wait) { max_wait_ = std::min(max_wait, kMaxRepairDuration); }
  // The round-trip time to the sender.
  void set_round_trip_time(Duration round_trip_time) { round_trip_time_ = round_trip_time; }

  // Returns false for a duplicate or a packet that was already reported as a gap. `storage` holds
  // the payload, unless it is empty.
  bool handle_packet(TimePoint now, TrackKind kind, const ParsedPacket& packet,
                     const Payload& storage = {});
  // Declares that nothing should wait for the packets of `range`.
  void add_gap(SequenceRange range, GapReason reason) { buffer_.add_gap(range, reason, *this); }
  // Whether it has delivered everything before `next_sequence`, and needs to see no further packet
  // that follows in order.
  bool is_steady(uint64_t next_sequence) const;
  // `cursor` was opened in a steady state, and has delivered at least one packet.
  void apply_cursor(const TrackCursor& cursor);
  RepairMessage make_keyframe_request(TimePoint now);
  // The video has paused before `end_sequence`, and this client should have all of it. With 0, the
  // sender announces no pause to this client.
  void set_pause(TimePoint now, uint64_t end_sequence);
  // The application has heard of nothing from `sequence` on, because of its source filter.
  void handle_filtered_packets(TimePoint now, uint64_t sequence);
  // The sender or this client has changed its relay. Packets on the old path may arrive late, or be
  // replayed.
  void handle_path_change(TimePoint now) { late_arrival_time_ = now + round_trip_time_; }

  // Defers the packet requests if the downlink's loss at `loss_time`, which that hop is about to
  // repair, may be the first missing packet.
  void await_hop_repair(TimePoint now, TimePoint loss_time);
  // Appends the requests for the sender to `requests`.
  void handle_timeout(TimePoint now, std::vector<RepairMessage>& requests);
  TimePoint get_next_deadline() const;
  bool has_started() const { return end_sequence_ > 0; }
  // When a frame had last been arriving for longer than kMaxRepairDuration.
  TimePoint get_slow_frame_time() const { return slow_frame_time_; }

  // Returns the counts since the previous call. Calls are at least kMaxRepairDuration apart, except
  // for the last.
  FlowSample take_sample(TimePoint now);
  bool has_unsampled_loss() const;

 private:
  bool is_new_member(TimePoint time) const {
    return time < introduction_time_ + 2 * kMaxRepairDuration;
  }
  void detect_longer_path(TimePoint now, uint64_t sequence);
  void measure_frame_interval(TimePoint now, const PacketHeader& header);
  // The packets between the newest one and the pause, if a rate limit has cut them off: that
  // leaves a nearly complete run of packets, which heavy loss does not.
  int64_t count_missing_tail() const;
  // How long the newest frame would have taken with them.
  Duration estimate_frame_duration() const;
  // When the first missing packet should have arrived.
  TimePoint estimate_due_time() const;
  Duration get_resumption_wait(TimePoint arrival_time) const;
  TimePoint get_abandon_deadline() const;
  TimePoint get_request_deadline() const;
  TimePoint get_keyframe_deadline() const;

  // Adds `count` packets, which were due until `time`, to the sample.
  void count_loss(uint64_t count, TimePoint time);

  void deliver_packet(const PacketHeader& header, ByteView payload,
                      const Payload& storage) override;
  void report_gap(SequenceRange range, GapReason reason) override;

  MemberId sender_;
  uint8_t track_id_;
  TrackKind kind_ = TrackKind::kAudio;
  // Whether a gap has made the following frames undecodable.
  bool needs_keyframe_ = false;
  EventQueue& events_;
  TimePoint introduction_time_;
  ReorderBuffer buffer_;
  Duration max_wait_ = kMaxRepairDuration;
  Duration round_trip_time_{};

  // The newest packet's successor, and when that packet arrived.
  uint64_t end_sequence_ = 0;
  TimePoint arrival_time_;
  bool is_frame_complete_ = false;
  // When the newest frame began to arrive.
  TimePoint frame_start_time_;
  uint64_t frame_start_sequence_ = 0;
  // Its packets that arrived in order.
  uint64_t frame_arrival_count_ = 0;
  TimePoint slow_frame_time_ = TimePoint::min();
  Duration frame_interval_{};
  uint64_t interval_sample_count_ = 0;
  // When an arriving packet last advanced the delivery.
  TimePoint progress_time_ = TimePoint::min();
  // Bounds the time between two deliveries while the sender keeps sending to this receiver.
  TimePoint delivery_deadline_ = kNever;
  // The mean time by which a missing packet is late when a hop repairs it.
  Duration repair_delay_ = 40ms;
  // The successor of the last packet that arrived late.
  uint64_t repair_sequence_ = 0;
  // The missing packets below request_end_sequence_ were requested at request_time_.
  uint64_t request_end_sequence_ = 0;
  TimePoint request_time_;
  TimePoint earliest_request_time_ = TimePoint::min();
  // A keyframe that was requested earlier has arrived by this time.
  TimePoint keyframe_repeat_time_ = TimePoint::min();
  // The sender's last pause, and when it was announced.
  uint64_t pause_sequence_ = 0;
  TimePoint pause_time_;
  // The requests that may still be sent although no frame arrives.
  int spare_request_count_ = 0;
  int used_request_count_ = 0;
  // The last consecutive packets that arrived long after their successors.
  SequenceRange late_run_;
  // When a long such run last grew, or until when the path before a move may deliver.
  TimePoint late_arrival_time_ = TimePoint::min();
  FlowSample sample_;
  // Packets that were declared lost, and whose gap waits for the next packet: their number at the
  // previous sample, and how many of them the samples have counted.
  uint64_t declared_loss_count_ = 0;
  uint64_t sampled_loss_count_ = 0;
  // Of the latest call with a time.
  TimePoint time_;
};

}  // namespace listcast::client
