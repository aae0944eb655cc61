#include "record/recorder.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "bridge/sdp.h"
#include "io/clock.h"

namespace listcast::record {
namespace {

constexpr Duration kWriteInterval = 250ms;
// Beyond it, the file of the identity that left first is closed. Its rejoin starts another.
constexpr size_t kMaxOpenFileCount = 128;

}  // namespace

Recorder::Recorder(io::EventLoop& loop, const RecorderOptions& options,
                   bridge::EventHandler handle_event)
    : LocalMember(loop, options.member, std::move(handle_event)), options_(options) {
  std::filesystem::create_directories(options_.output_directory);
  io::check_system_call(::access(options_.output_directory.c_str(), W_OK | X_OK),
                        "write to " + options_.output_directory.string());
}

void Recorder::process_events(TimePoint deadline) {
  get_loop().run_once(std::min(deadline, write_time_));
  const TimePoint now = io::read_clock();
  if (now < write_time_) return;
  write_time_ = now + kWriteInterval;
  for (auto& [identity, recording] : recordings_)
    write_frames(identity, recording, now - MemberRecording::kHoldDuration);
  close_departed_recordings();
}

void Recorder::finish_work() {
  for (auto& [identity, recording] : recordings_) write_frames(identity, recording, kNever);
  writer_.close_files();
  const ClientStatistics statistics = get_client().get_statistics();
  report_event(
      {{"event", "summary"},
       {"delivered_packet_count", statistics.delivered_packet_count},
       {"lost_packet_count", statistics.lost_packet_count},
       {"failover_count", statistics.failover_count}},
      fmt::format("received {} packets, lost {}; {} failovers", statistics.delivered_packet_count,
                  statistics.lost_packet_count, statistics.failover_count));
}

void Recorder::on_roster_changed(const RosterInfo& roster) {
  const TimePoint now = io::read_clock();
  for (auto& [identity, recording] : recordings_) {
    if (recording.member_id == 0 ||
        std::ranges::count(roster.members, recording.member_id, &MemberInfo::member_id) > 0) {
      continue;
    }
    recording.media.end_membership();
    recording.member_id = 0;
    recording.departure_time = now;
  }
  for (const MemberInfo& member : roster.members) {
    if (member.identity != get_client().get_identity())
      recordings_[member.identity].member_id = member.member_id;
  }
  if (roster.members.size() > 1) {
    idle_end_time_ = kNever;
  } else if (!recordings_.empty()) {
    idle_end_time_ = std::min(idle_end_time_, now + options_.idle_timeout);
  }
  report_roster(roster);
}

void Recorder::on_packet(const PacketView& packet) {
  MemberRecording* media = find_media(packet.sender_id);
  if (media == nullptr) return;
  if (const std::optional<uint8_t> track_id = media->handle_packet(io::read_clock(), packet))
    get_client().request_keyframe(packet.sender_id, *track_id);
}

void Recorder::on_gap(const Gap& gap) {
  if (MemberRecording* media = find_media(gap.sender_id)) media->handle_gap(gap);
}

void Recorder::on_track_event(TrackEvent event, const TrackInfo& track) {
  MemberRecording* media = find_media(track.member_id);
  if (media == nullptr || event == TrackEvent::kMuteChanged) return;
  if (event == TrackEvent::kUnpublished) return media->remove_track(track.track_id);
  const rtp::Codec* codec = rtp::find_codec(track.config.codec);
  if (codec != nullptr && media->add_track(track, *codec)) return;
  report_warning(fmt::format("track {:?} of member {} is not recorded: {}", track.config.label,
                             track.member_id,
                             codec == nullptr ? fmt::format("its codec is {:?}", track.config.codec)
                                              : "the member's file has too many streams"));
}

MemberRecording* Recorder::find_media(uint32_t member_id) {
  for (auto& [identity, recording] : recordings_) {
    if (recording.member_id == member_id) return &recording.media;
  }
  return nullptr;
}

void Recorder::write_frames(const std::string& identity, Recording& recording,
                            TimePoint arrival_time) {
  std::vector<Frame> frames = recording.media.take_frames(arrival_time);
  if (frames.empty()) return;
  if (recording.path.empty()) {
    recording.path = reserve_path(identity);
    const auto [now, wall_time] = io::read_clocks();
    const WallTime start_time = wall_time - (now - recording.media.get_start_time().value_or(now));
    writer_.open_file(recording.path, identity, start_time);
    report_event({{"event", "file"},
                  {"identity", identity},
                  {"path", recording.path.string()},
                  {"start_time_ms", start_time.time_since_epoch() / 1ms}},
                 fmt::format("recording {} to {}", identity, recording.path.string()));
  }
  writer_.write_frames(recording.path, std::move(frames));
}

std::filesystem::path Recorder::reserve_path(const std::string& identity) const {
  const std::string stem = bridge::encode_file_stem(identity, 0);
  for (size_t number = 1;; ++number) {
    std::filesystem::path path =
        options_.output_directory /
        (number == 1 ? stem + ".mkv" : fmt::format("{}~{}.mkv", stem, number));
    const int descriptor = ::open(path.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, 0666);
    if (descriptor < 0 && errno == EEXIST) continue;
    ::close(io::check_system_call(descriptor, "create " + path.string()));
    return path;
  }
}

void Recorder::close_departed_recordings() {
  while (recordings_.size() > kMaxOpenFileCount) {
    const auto oldest = std::ranges::min_element(recordings_, {}, [](const auto& entry) {
      return entry.second.member_id != 0 ? kNever : entry.second.departure_time;
    });
    writer_.close_file(oldest->second.path);
    recordings_.erase(oldest);
  }
}

}  // namespace listcast::record
