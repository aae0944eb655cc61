#include "bridge/rtp_output.h"

#include "bridge/sdp.h"

namespace listcast::bridge {

RtpOutput::RtpOutput(DatagramSink& socket, const std::filesystem::path& sdp_directory,
                     const MemberInfo& member)
    : socket_(socket),
      identity_(member.identity),
      sdp_file_(sdp_directory / (encode_file_stem(member.identity, member.member_id) + ".sdp")) {}

SocketAddress RtpOutput::add_track(const TrackInfo& track, const rtp::Codec& codec,
                                   PortAllocator& ports) {
  Stream& stream = select_stream(track.config, codec, ports);
  if (!has_track(stream)) {
    stream.translator.end_track();
    stream.simulcast_group = track.config.simulcast_group;
    stream.has_ended = false;
    // A player that is already running counts as a new one, which needs a keyframe.
    stream.player_inode = 0;
  }
  tracks_.insert_or_assign(track.track_id, &stream);
  write_sdp_file();
  return stream.ports.get_rtp_address();
}

RtpOutput::Stream& RtpOutput::select_stream(const TrackConfig& config, const rtp::Codec& codec,
                                            PortAllocator& ports) {
  for (const auto& [track_id, stream] : tracks_) {
    if (config.simulcast_group != 0 && stream->simulcast_group == config.simulcast_group &&
        &stream->translator.get_codec() == &codec)
      return *stream;
  }
  for (Stream& stream : streams_) {
    if (stream.label == config.label && &stream.translator.get_codec() == &codec &&
        !has_track(stream))
      return stream;
  }
  const auto unused =
      std::ranges::find_if(streams_, [&](const Stream& stream) { return !has_track(stream); });
  if (streams_.size() >= kMaxTracksPerMember && unused != streams_.end()) {
    end_stream(*unused);
    streams_.erase(unused);
  }
  return streams_.emplace_back(Stream{{codec, identity_}, ports.reserve_ports(), config.label});
}

bool RtpOutput::has_track(const Stream& stream) const {
  return std::ranges::any_of(tracks_, [&](const auto& entry) { return entry.second == &stream; });
}

void RtpOutput::remove_track(uint8_t track_id) {
  early_tracks_.erase(track_id);
  tracks_.erase(track_id);
  if (!tracks_.empty()) write_sdp_file();
}

void RtpOutput::remove_all_tracks() {
  early_tracks_.clear();
  tracks_.clear();
}

void RtpOutput::end_streams() {
  sdp_file_.remove_file();
  for (Stream& stream : streams_) end_stream(stream);
}

void RtpOutput::end_stream(Stream& stream) {
  if (std::exchange(stream.has_ended, true)) return;
  socket_.send_datagram(stream.ports.get_rtcp_address(), stream.translator.encode_goodbye());
}

bool RtpOutput::forward_packet(TimePoint now, const PacketView& packet) {
  const auto entry = tracks_.find(packet.track_id);
  const auto early = early_tracks_.find(packet.track_id);
  // The rest of a keyframe would pass for a whole one.
  if (entry == tracks_.end() || (early != early_tracks_.end() && early->second)) {
    early_tracks_[packet.track_id] = packet.flags.is_keyframe && !packet.flags.is_end_of_frame;
    return false;
  }
  Stream& stream = *entry->second;
  const auto datagrams = stream.translator.translate_packet(now, packet);
  if (!datagrams) return false;
  if (packet.flags.is_keyframe && packet.flags.is_end_of_frame &&
      stream.translator.get_track_id() == packet.track_id)
    stream.needs_keyframe = false;
  if (!datagrams->rtp.empty())
    socket_.send_datagram(stream.ports.get_rtp_address(), datagrams->rtp);
  if (!datagrams->rtcp.empty()) {
    socket_.send_datagram(stream.ports.get_rtcp_address(), datagrams->rtcp);
  }
  return true;
}

std::vector<uint8_t> RtpOutput::poll_keyframe_requests(TimePoint now, const BoundSockets& sockets) {
  std::vector<uint8_t> track_ids;
  for (const auto& [track_id, stream] : tracks_) {
    if (stream->translator.get_codec().kind != TrackKind::kVideo) continue;
    const auto player = sockets.find(stream->ports.get_rtp_address().port);
    const uint64_t inode = player != sockets.end() ? player->second : 0;
    if (std::exchange(stream->player_inode, inode) != inode) {
      stream->needs_keyframe = inode != 0;
      stream->keyframe_backoff = {};
    }
    const std::optional<uint8_t> current_id = stream->translator.get_track_id();
    const std::optional<uint8_t> waiting_id = stream->translator.get_waiting_track_id();
    const bool is_current = current_id ? current_id == track_id : early_tracks_.contains(track_id);
    const bool is_due = waiting_id ? waiting_id == track_id : stream->needs_keyframe && is_current;
    if (is_due && stream->keyframe_backoff.try_request(now)) track_ids.push_back(track_id);
  }
  return track_ids;
}

bool RtpOutput::has_video() const {
  return std::ranges::any_of(tracks_, [](const auto& entry) {
    return entry.second->translator.get_codec().kind == TrackKind::kVideo;
  });
}

void RtpOutput::handle_gap(const Gap& gap) {
  const auto entry = tracks_.find(gap.track_id);
  if (entry != tracks_.end()) entry->second->translator.handle_gap(gap);
}

std::optional<uint8_t> RtpOutput::find_video_track(uint32_t ssrc) const {
  for (const auto& [track_id, stream] : tracks_) {
    const rtp::OutboundTranslator& translator = stream->translator;
    if (translator.get_codec().kind == TrackKind::kVideo && translator.get_ssrc() == ssrc) {
      return translator.get_track_id();
    }
  }
  return std::nullopt;
}

void RtpOutput::write_sdp_file() {
  std::vector<SdpStream> streams;
  streams.reserve(tracks_.size());
  for (const auto& [track_id, stream] : tracks_) {
    const SocketAddress& address = stream->ports.get_rtp_address();
    if (std::ranges::count(streams, address, &SdpStream::address) > 0) continue;
    streams.push_back({&stream->translator.get_codec(), address});
  }
  sdp_file_.write_text(format_sdp(get_sdp_file().stem().string(), streams));
}

}  // namespace listcast::bridge
