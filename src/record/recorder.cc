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
// The least idle timeout before the first member, whose join may have begun with the recorder's.
constexpr Duration kMinInitialTimeout = 5s;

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
  if (writer_.has_failed()) end_time_ = now;
}

void Recorder::finish_work() {
  for (auto& [identity, recording] : recordings_) finish_recording(identity, recording);
  writer_.close_files();
  const ClientStatistics statistics = get_client().get_statistics();
  report_event(
      {{"event", "summary"},
       {"delivered_packet_count", statistics.delivered_packet_count},
       {"lost_packet_count", statistics.lost_packet_count},
       {"failover_count", statistics.failover_count}},
      fmt::format("received {} packets, lost {}; {} failovers", statistics.delivered_packet_count,
                  statistics.lost_packet_count, statistics.failover_count));
  if (!error_.empty()) throw std::runtime_error(error_);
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
      get_media(member.member_id, member.identity);
  }
  const Duration timeout =
      std::max<Duration>(options_.idle_timeout, recordings_.empty() ? kMinInitialTimeout : 0s);
  end_time_ = roster.members.size() > 1 ? kNever : std::min(end_time_, now + timeout);
  report_roster(roster);
}

void Recorder::on_packet(const PacketView& packet) {
  // A member's first packets can precede the roster that lists it.
  MemberRecording& media = get_media(packet.sender_id, packet.sender_identity);
  media.handle_packet(io::read_clock(), packet);
  request_keyframes(packet.sender_id, media);
}

void Recorder::on_gap(const Gap& gap) {
  if (MemberRecording* media = find_media(gap.sender_id)) media->handle_gap(gap);
}

void Recorder::on_track_event(TrackEvent event, const TrackInfo& track) {
  MemberRecording* media = find_media(track.member_id);
  if (media == nullptr || event == TrackEvent::kMuteChanged) return;
  if (event == TrackEvent::kUnpublished)
    return media->remove_track(io::read_clock(), track.track_id);
  if (const std::string cause = media->add_track(track); !cause.empty())
    report_warning(fmt::format("a track of member {} is not recorded: {}", track.member_id, cause));
  request_keyframes(track.member_id, *media);
}

MemberRecording& Recorder::get_media(uint32_t member_id, std::string_view identity) {
  auto entry = recordings_.find(identity);
  if (entry == recordings_.end()) entry = recordings_.try_emplace(std::string(identity)).first;
  Recording& recording = entry->second;
  if (std::exchange(recording.member_id, member_id) != member_id) recording.media.end_membership();
  return recording.media;
}

MemberRecording* Recorder::find_media(uint32_t member_id) {
  for (auto& [identity, recording] : recordings_) {
    if (recording.member_id == member_id) return &recording.media;
  }
  return nullptr;
}

void Recorder::request_keyframes(uint32_t member_id, MemberRecording& media) {
  for (const uint8_t track_id : media.take_keyframe_requests())
    get_client().request_keyframe(member_id, track_id);
}

void Recorder::finish_recording(const std::string& identity, Recording& recording) {
  recording.media.end_membership();
  write_frames(identity, recording, kNever);
  for (const std::string& omission : recording.media.list_omissions())
    report_error(fmt::format("the recording of {:?} lacks {}", identity, omission));
}

void Recorder::report_error(const std::string& message) {
  report_warning(message);
  if (error_.empty()) error_ = message;
}

void Recorder::write_frames(const std::string& identity, Recording& recording,
                            TimePoint arrival_time) {
  std::vector<Frame> frames = recording.media.take_frames(arrival_time);
  if (frames.empty()) return;
  if (recording.path.empty()) {
    try {
      recording.path = reserve_path(identity);
    } catch (const std::system_error& error) {
      end_time_ = io::read_clock();
      return report_error(error.what());
    }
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
    finish_recording(oldest->first, oldest->second);
    writer_.close_file(oldest->second.path);
    recordings_.erase(oldest);
  }
}

}  // namespace listcast::record
