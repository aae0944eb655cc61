#include "client/receive/media_receiver.h"

#include "client/paths/direct_records.h"

namespace listcast::client {
namespace {

// Every sender has learned of a new primary, and its old path has emptied, within this time.
constexpr Duration kPathChangeDuration = 2s;
constexpr size_t kMaxUnknownStreamCount = 32;

}  // namespace

void MediaReceiver::handle_new_peer(Peer& peer) {
  std::erase_if(unknown_streams_, [&](const UnknownStream& stream) {
    if (stream.sender != peer.member.id) return false;
    peer.receiver.skip_until(stream.track_id, stream.next_sequence);
    return true;
  });
}

void MediaReceiver::handle_media(TimePoint now, MemberId sender, const wire::MediaRecord& record) {
  const uint8_t track_id = to_integer(record.header.track);
  if (track_id >= kFirstForwardedTrackId) {
    return handle_forwarded_packet(now, sender, track_id - kFirstForwardedTrackId, record.payload);
  }
  const bool is_video = record.header.media_class == wire::MediaClass::kVideo;
  handle_packet(now, sender, track_id, is_video ? TrackKind::kVideo : TrackKind::kAudio,
                record.payload);
}

void MediaReceiver::handle_forwarding_request(TimePoint now, Peer& origin,
                                              const wire::MediaRecord& record) {
  const uint8_t track_id = to_integer(record.header.track);
  if (track_id >= kMaxTracksPerMember ||
      record.payload.size() + sizeof(MemberId) > wire::kMaxMediaPayloadSize) {
    ++statistics_.malformed_record_count;
    return;
  }
  PeerMask receivers = 0;
  bool is_listed = false;
  for (const wire::Receiver& receiver : record.header.receivers) {
    is_listed |= receiver.member == member_;
    if (const Peer* peer = peers_.find_peer(receiver.member)) receivers |= to_bit(peer->slot);
  }
  // The last quarter of the backlog limit is kept for this member's own video.
  if (receivers != 0 && origin.forwarding_offer_kbps > 0 &&
      pacer_.get_backlog() < kMaxVideoBacklog * 3 / 4) {
    std::array<uint8_t, sizeof(MemberId)> prefix{};
    ByteWriter(prefix).write(origin.member.id);
    pacer_.send_packet(now, {wire::MediaClass::kVideo, false,
                             static_cast<TrackId>(kFirstForwardedTrackId + track_id), receivers,
                             link::Payload(prefix, record.payload)});
    ++statistics_.forwarded_packet_count;
  }
  if (is_listed) handle_packet(now, origin.member.id, track_id, TrackKind::kVideo, record.payload);
}

void MediaReceiver::handle_timeout(TimePoint now) {
  if (now < next_deadline_) return;
  next_deadline_ = kNever;
  for (Peer& peer : peers_.list_peers()) {
    peer.receiver.handle_timeout(now);
    next_deadline_ = std::min(next_deadline_, peer.receiver.get_next_deadline());
  }
}

void MediaReceiver::handle_packet(TimePoint now, MemberId sender, uint8_t track_id, TrackKind kind,
                                  ByteView bytes) {
  const std::optional<ParsedPacket> packet = parse_packet(bytes, member_);
  if (!packet || track_id >= kMaxTracksPerMember) {
    ++statistics_.malformed_record_count;
    return;
  }
  Peer* peer = peers_.find_peer(sender);
  if (peer == nullptr) {
    ++statistics_.filtered_packet_count;
    record_unknown_stream(sender, track_id, packet->header.sequence);
    return;
  }
  peer->last_receive_time = now;
  const bool is_path_changing = now - attachments_.get_switch_time() < kPathChangeDuration;
  peer->receiver.handle_packet(now, track_id, kind, *packet,
                               is_path_changing ? attachments_.get_reorder_hint() : 0ns);
  next_deadline_ = std::min(next_deadline_, peer->receiver.get_next_deadline());
}

void MediaReceiver::handle_forwarded_packet(TimePoint now, MemberId forwarder, uint8_t track_id,
                                            ByteView bytes) {
  ByteReader reader(bytes);
  const Peer* origin = peers_.find_peer(reader.read<MemberId>());
  // Without this check, any member could send in another's name.
  if (origin == nullptr || !origin->remote_state.has_forwarder() ||
      origin->remote_state.forwarder() != to_integer(forwarder)) {
    ++statistics_.filtered_packet_count;
    return;
  }
  handle_packet(now, origin->member.id, track_id, TrackKind::kVideo, reader.read_remainder());
}

void MediaReceiver::record_unknown_stream(MemberId sender, uint8_t track_id, uint64_t sequence) {
  for (UnknownStream& stream : unknown_streams_) {
    if (stream.sender != sender || stream.track_id != track_id) continue;
    stream.next_sequence = std::max(stream.next_sequence, sequence + 1);
    return;
  }
  if (unknown_streams_.size() == kMaxUnknownStreamCount) {
    unknown_streams_.erase(unknown_streams_.begin());
  }
  unknown_streams_.push_back({sender, track_id, sequence + 1});
}

}  // namespace listcast::client
