#pragma once

#include <array>
#include <vector>

#include "client/common/event_queue.h"
#include "client/receive/reorder_buffer.h"

namespace listcast::client {

// Delivers the tracks of one remote sender to the application.
class StreamReceiver final : private ReorderBuffer::Output {
 public:
  // `events` and `statistics` outlive the receiver.
  StreamReceiver(MemberId sender, EventQueue& events, ClientStatistics& statistics);

  // `track_id` is below kMaxTracksPerMember in both methods.
  void skip_until(uint8_t track_id, uint64_t sequence);
  // `local_reorder_hint` is like the packet's, for a change of this client's own relay.
  void handle_packet(TimePoint now, uint8_t track_id, TrackKind kind, const ParsedPacket& packet,
                     Duration local_reorder_hint);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return next_deadline_; }

 private:
  struct Track {
    ReorderBuffer buffer;
    TrackKind kind = TrackKind::kAudio;
    TimePoint last_arrival_time;
    PacketHeader last_header;
    // The mean time from a packet to its successor, indexed by PacketFlags::is_end_of_frame.
    std::array<Duration, 2> packet_intervals{};
    SequenceRange last_loss;
    TimePoint last_loss_time;
    TimePoint delivery_time;

    void record_arrival(TimePoint now, const PacketHeader& header);
  };

  Track& select_track(TimePoint now, uint8_t track_id);
  Duration get_reorder_wait() const;
  void adapt_to_late_packet(Track& track, uint64_t sequence);

  void deliver_packet(uint64_t sequence, PacketFlags flags, ByteView payload) override;
  void report_gap(SequenceRange range, GapReason reason) override;

  const MemberId sender_;
  EventQueue& events_;
  ClientStatistics& statistics_;
  // The track and the time that the ReorderBuffer::Output calls refer to.
  uint8_t track_id_ = 0;
  TimePoint now_;
  std::vector<Track> tracks_;
  TimePoint next_deadline_ = kNever;
  TimePoint path_change_end_ = TimePoint::min();
  Duration raised_wait_{};
  TimePoint raised_wait_expiry_ = TimePoint::min();
};

}  // namespace listcast::client
