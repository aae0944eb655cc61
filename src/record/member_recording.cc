#include "record/member_recording.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "record/opus_packet.h"

namespace listcast::record {
namespace {

// Each new stream costs a copy of the file.
constexpr size_t kMaxStreamCount = kMaxTracksPerMember;
constexpr size_t kMaxEarlyByteCount = 8 * 1024 * 1024;
constexpr const char* kUnannouncedTrack = "their track was not announced in time";

}  // namespace

std::string MemberRecording::add_track(const TrackInfo& track) {
  const TrackConfig& config = track.config;
  tracks_.erase(track.track_id);
  const rtp::Codec* codec = rtp::find_codec(config.codec);
  Track entry{codec != nullptr ? select_stream(config, *codec) : nullptr};
  if (entry.stream == nullptr) {
    entry.omission = codec == nullptr
                         ? fmt::format("track {:?} has the codec {:?}", config.label, config.codec)
                         : fmt::format("track {:?} exceeds the file's limit of {} streams",
                                       config.label, kMaxStreamCount);
  }
  tracks_.emplace(track.track_id, entry);
  early_byte_count_ = 0;
  for (const EarlyPacket& packet : std::exchange(early_packets_, {}))
    handle_packet(packet.arrival_time, packet.view);
  return entry.omission;
}

MemberRecording::Stream* MemberRecording::select_stream(const TrackConfig& config,
                                                        const rtp::Codec& codec) {
  for (Stream& stream : streams_) {
    if (config.simulcast_group != 0 && stream.simulcast_group == config.simulcast_group &&
        &stream.translator.get_codec() == &codec && has_track(stream)) {
      return &stream;
    }
  }
  // A source that is published again continues its stream.
  for (size_t number = 1;; ++number) {
    const std::string label =
        number == 1 ? config.label : fmt::format("{} {}", config.label, number);
    auto stream = std::ranges::find_if(streams_, [&](const Stream& candidate) {
      return candidate.output.get_label() == label && &candidate.translator.get_codec() == &codec;
    });
    if (stream == streams_.end()) {
      if (streams_.size() == kMaxStreamCount) return nullptr;
      stream = streams_.emplace(streams_.end(), codec, timeline_.add_stream(codec, label));
    }
    if (has_track(*stream)) continue;
    for (auto& [track_id, track] : tracks_) {
      if (track.stream == &*stream) track.stream = nullptr;
    }
    stream->translator.end_track();
    stream->simulcast_group = config.simulcast_group;
    return &*stream;
  }
}

bool MemberRecording::has_track(const Stream& stream) const {
  return std::ranges::any_of(tracks_, [&](const auto& entry) {
    return entry.second.stream == &stream && entry.second.end_time == kNever;
  });
}

void MemberRecording::remove_track(TimePoint now, uint8_t track_id) {
  if (const auto track = tracks_.find(track_id); track != tracks_.end())
    track->second.end_time = now + kHoldDuration;
}

void MemberRecording::end_membership() {
  finish_frames(kNever);
  timeline_.reset_clocks();
  tracks_.clear();
  early_byte_count_ = 0;
  for (const EarlyPacket& packet : std::exchange(early_packets_, {})) {
    if (last_arrival_time_ - packet.arrival_time > kHoldDuration)
      ++omitted_packet_counts_[kUnannouncedTrack];
  }
}

void MemberRecording::handle_packet(TimePoint now, const PacketView& packet) {
  last_arrival_time_ = std::max(last_arrival_time_, now);
  const auto entry = tracks_.find(packet.track_id);
  if (entry == tracks_.end() || now > entry->second.end_time) return hold_early_packet(now, packet);
  const Track& track = entry->second;
  if (track.stream != nullptr) return record_packet(now, *track.stream, packet);
  if (!track.omission.empty()) ++omitted_packet_counts_[track.omission];
}

void MemberRecording::hold_early_packet(TimePoint now, const PacketView& packet) {
  early_byte_count_ += sizeof(EarlyPacket) + packet.payload.size();
  if (early_byte_count_ > kMaxEarlyByteCount) {
    ++omitted_packet_counts_[kUnannouncedTrack];
    return;
  }
  EarlyPacket& copy =
      early_packets_.emplace_back(EarlyPacket{now, packet, Payload(packet.payload)});
  copy.view.sender_identity = {};
  copy.view.payload = copy.storage.get_bytes();
}

void MemberRecording::record_packet(TimePoint now, Stream& stream, const PacketView& packet) {
  const auto datagrams = stream.translator.translate_packet(now, packet);
  if (!datagrams) {
    ++omitted_packet_counts_[fmt::format("track {:?} is not RTP", stream.output.get_label())];
    return;
  }
  if (const auto content = rtp::parse_rtcp(datagrams->rtcp); content && content->sender_report)
    timeline_.add_report(stream.output, packet.track_id, *content->sender_report);
  if (const std::optional<rtp::Packet> media = rtp::parse_packet(datagrams->rtp)) {
    if (!stream.has_frames && !stream.undecodable_time) stream.undecodable_time = now;
    add_frame(stream, stream.assembler.add_packet(now, *media));
  }
  std::optional<uint8_t> track_id = stream.translator.get_waiting_track_id();
  if (!track_id && stream.assembler.needs_keyframe() && !packet.flags.is_keyframe)
    track_id = stream.translator.get_track_id();
  if (track_id && stream.keyframe_backoff.try_request(now)) keyframe_requests_.push_back(*track_id);
}

void MemberRecording::add_frame(Stream& stream, std::optional<AssembledFrame> frame) {
  if (!frame) return;
  stream.has_frames = true;
  stream.undecodable_time.reset();
  if (stream.translator.get_codec().kind == TrackKind::kAudio &&
      read_opus_duration(frame->data) == 0s) {
    ++omitted_packet_counts_[fmt::format("track {:?} is not Opus", stream.output.get_label())];
    return;
  }
  stream.output.add_frame(std::move(*frame));
}

void MemberRecording::handle_gap(const Gap& gap) {
  const auto track = tracks_.find(gap.track_id);
  if (track != tracks_.end() && track->second.stream != nullptr)
    track->second.stream->translator.handle_gap(gap);
}

void MemberRecording::finish_frames(TimePoint arrival_time) {
  for (Stream& stream : streams_) add_frame(stream, stream.assembler.finish_frame(arrival_time));
}

std::vector<Frame> MemberRecording::take_frames(TimePoint arrival_time) {
  finish_frames(arrival_time);
  return timeline_.take_frames(arrival_time);
}

std::vector<std::string> MemberRecording::list_omissions() const {
  std::vector<std::string> omissions;
  omissions.reserve(omitted_packet_counts_.size());
  for (const auto& [cause, count] : omitted_packet_counts_)
    omissions.push_back(fmt::format("{} packets, because {}", count, cause));
  for (const Stream& stream : streams_) {
    if (stream.undecodable_time && last_arrival_time_ - *stream.undecodable_time > kHoldDuration) {
      omissions.push_back(fmt::format("track {:?}, because it had no complete keyframe",
                                      stream.output.get_label()));
    }
  }
  return omissions;
}

}  // namespace listcast::record
