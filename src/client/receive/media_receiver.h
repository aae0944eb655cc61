#pragma once

#include "client/rate/pacer.h"

namespace listcast::client {

// Takes the media records of every session to the sender's StreamReceiver, and forwards video for
// members without a relay.
class MediaReceiver {
 public:
  MediaReceiver(PeerTable& peers, const AttachmentSet& attachments, Pacer& pacer,
                ClientStatistics& statistics)
      : peers_(peers),
        attachments_(attachments),
        pacer_(pacer),

        statistics_(statistics) {}

  void set_member(MemberId member) { member_ = member; }
  void handle_new_peer(Peer& peer);

  // `sender` is authenticated by the relay or by the direct session. `record` is audio or video.
  void handle_media(TimePoint now, MemberId sender, const wire::MediaRecord& record);
  void handle_forwarding_request(TimePoint now, Peer& origin, const wire::MediaRecord& record);

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return next_deadline_; }

 private:
  // How far a track of a sender that the roster does not list yet has advanced.
  struct UnknownStream {
    MemberId sender{};
    uint8_t track_id = 0;
    uint64_t next_sequence = 0;
  };

  void handle_packet(TimePoint now, MemberId sender, uint8_t track_id, TrackKind kind,
                     ByteView bytes);
  void handle_forwarded_packet(TimePoint now, MemberId forwarder, uint8_t track_id, ByteView bytes);
  void record_unknown_stream(MemberId sender, uint8_t track_id, uint64_t sequence);

  PeerTable& peers_;
  const AttachmentSet& attachments_;
  Pacer& pacer_;
  ClientStatistics& statistics_;
  MemberId member_{};
  std::vector<UnknownStream> unknown_streams_;
  TimePoint next_deadline_ = kNever;
};

}  // namespace listcast::client
