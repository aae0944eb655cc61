#pragma once

#include "base/working_set.h"
#include "client/paths/router.h"
#include "client/receive/handover.h"
#include "client/receive/track_cursor.h"
#include "client/receive/track_receiver.h"
#include "client/receive/track_start.h"

namespace listcast::client {

// Takes the media records of every session to the TrackReceiver of their track, and the requests of
// those to the senders.
class MediaReceiver {
 public:
  // `sink` may be null.
  MediaReceiver(PeerTable& peers, const Router& router, Handover& handover, EventQueue& events,
                PacketSink* sink, ClientStatistics& statistics)
      : sink_(sink),
        statistics_(statistics),
        peers_(peers),
        router_(router),
        handover_(handover),
        events_(events) {}

  void set_member(MemberId member) { member_ = member; }
  // Starts each track at its first arrival, because another core may have delivered the rest.
  // That core's loss reports have episodes below `first_episode`.
  void resume_reception(uint64_t first_episode) {
    skips_earlier_packets_ = true;
    loss_reporter_.set_first_episode(first_episode);
  }
  // Delivers what the peer sent before the roster listed it.
  void add_peer(TimePoint now, const Peer& peer);
  void remove_peer(TimePoint now, const Peer& peer);
  // `sender` or this client has changed its primary relay.
  void handle_path_change(TimePoint now, const Peer& sender) {
    close_cursors();
    for (TrackReceiver& track : tracks_[sender.slot]) track.handle_path_change(now);
  }

  // Requires a sink. `packet` has passed the delivery filter. Does nothing unless it is the newest
  // of its track, and the track is in a steady state.
  void open_cursor(const PacketView& packet);
  // Passes `record` to the sink and returns true if it is the next packet of an open cursor.
  bool advance_cursor(TimePoint now, const wire::MediaRecord& record, const Payload& storage);
  // Call it before the delivery filter's inputs change, and before the peers' receive times or
  // overlay checks are read.
  void close_cursors();
  TimePoint get_receive_time(const Peer& sender) const;

  // `sender` is authenticated by the relay or by the direct session. `record` is audio or video.
  // With a `storage` that holds its payload, the packet is never copied.
  void handle_media(TimePoint now, MemberId sender, const wire::MediaRecord& record,
                    const Payload& storage = {});
  // `record` has the track and the signed payload that `origin` gave its forwarder.
  void handle_signed_media(TimePoint now, Peer* origin, wire::MediaRecord record);
  // `message` is no request.
  void handle_repair_message(const Peer& sender, const RepairMessage& message);

  // `track_id` is below kMaxTracksPerMember in both.
  void request_keyframe(TimePoint now, const Peer& sender, uint8_t track_id);
  // Applies the pauses in the sender's state.
  void follow_pauses(TimePoint now, const Peer& sender);
  // Requests keyframes for the video of `sender` that was received and not delivered.
  void resume_delivery(TimePoint now, const Peer& sender);
  void set_max_wait(const Peer& sender, uint8_t track_id, Duration max_wait);
  // Whether a frame has lately taken longer than kMaxRepairDuration to arrive.
  bool has_slow_frames(TimePoint now) const;

  // The downlink has yet to repair a loss that it noticed at `pending_repair_time`, or kNever.
  void handle_timeout(TimePoint now, TimePoint pending_repair_time);
  TimePoint get_next_deadline() const { return next_deadline_; }

  // Samples all flows, and sends the loss report, if any, to the primary relay.
  void report_loss(TimePoint now, const AttachmentSet& attachments, const AttachedMember& member);
  // When report_loss is due. Without loss, that is no reason to wake up.
  TimePoint get_report_time() const { return report_time_; }
  TimePoint get_report_deadline() const { return has_loss_ ? report_time_ : kNever; }
  // Its cursors are closed now and then, and keep their memory.
  void add_to_working_set(WorkingSet& set) const {
    set.add_memory(cursors_.data(), cursors_.capacity() * sizeof(TrackCursor));
    set.add_members(cursors_, tracks_);
    set.add_object(next_deadline_);
    set.add_object(has_loss_);
  }

 private:
  // Media can overtake the roster that introduces its sender.
  struct EarlyRecord {
    MemberId sender{};
    TimePoint arrival_time;
    wire::MediaHeader header;
    Payload payload;
  };

  void handle_record(TimePoint now, Peer& sender, const wire::MediaRecord& record,
                     const Payload& storage);
  // Returns whether the handover has taken `record`, for the predecessor or until its barrier.
  bool try_divert_record(TimePoint now, const Peer& sender, const wire::MediaRecord& record,
                         bool can_start);
  TrackStart& get_track_start(const Peer& sender, TrackId track);
  void apply_cursor(const TrackCursor& cursor);
  void expire_early_records(TimePoint now);
  // Returns the tracks that have delivered a packet since the previous sample.
  TrackMask sample_flows(TimePoint now, const Peer& sender);
  void report_video_outages(const Peer& sender, TrackMask delivered_tracks);
  // Calls `update` with the track's receiver, and follows its deadline.
  template <typename Update>
  void update_track(const Peer& sender, uint8_t track_id, Update update);

  // advance_cursor uses only the members before peers_.
  std::vector<TrackCursor> cursors_;
  PacketSink* const sink_;
  ClientStatistics& statistics_;
  MemberId member_{};
  PeerTable& peers_;
  const Router& router_;
  Handover& handover_;
  EventQueue& events_;
  bool skips_earlier_packets_ = false;
  std::array<std::vector<TrackReceiver>, kMaxPeerCount> tracks_;  // By slot and track id
  std::array<TimePoint, kMaxPeerCount> introduction_times_;
  // Only of a resumed member.
  std::array<std::map<TrackId, TrackStart>, kMaxPeerCount> track_starts_;
  std::vector<EarlyRecord> early_records_;
  TimePoint next_deadline_ = kNever;
  LossReporter loss_reporter_;
  TimePoint report_time_;
  bool has_loss_ = false;
};

}  // namespace listcast::client
