#pragma once

#include "bridge/local_member.h"
#include "record/file_writer.h"
#include "record/member_recording.h"

namespace listcast::record {

struct RecorderOptions {
  bridge::MemberOptions member;
  std::filesystem::path output_directory;
  // How long it stays without a visible member.
  Duration idle_timeout{};
};

// One participant that writes a file for each identity that it receives.
class Recorder final : public bridge::LocalMember {
 public:
  // Throws as LocalMember and FileWriter do, and std::filesystem::filesystem_error.
  Recorder(io::EventLoop& loop, const RecorderOptions& options, bridge::EventHandler handle_event);

  void process_events(TimePoint deadline) override;
  // Finishes every file that it can. Then throws std::runtime_error if any lacks delivered media.
  void finish_work() override;
  bool is_finished(TimePoint now) const override { return now >= end_time_; }

 private:
  struct Recording {
    MemberRecording media;
    // 0 while the identity is no member.
    uint32_t member_id = 0;
    TimePoint departure_time;
    // Empty before the first frame.
    std::filesystem::path path;
  };

  void on_roster_changed(const RosterInfo& roster) override;
  void on_packet(const PacketView& packet) override;
  void on_gap(const Gap& gap) override;
  void on_track_event(TrackEvent event, const TrackInfo& track) override;

  // Ends the identity's previous membership, if any.
  MemberRecording& get_media(uint32_t member_id, std::string_view identity);
  MemberRecording* find_media(uint32_t member_id);
  void request_keyframes(uint32_t member_id, MemberRecording& media);
  void finish_recording(const std::string& identity, Recording& recording);
  void report_error(const std::string& message);
  // Writes the frames that had arrived by `arrival_time`.
  void write_frames(const std::string& identity, Recording& recording, TimePoint arrival_time);
  // Creates an empty file, with a name that no other has.
  std::filesystem::path reserve_path(const std::string& identity) const;
  void close_departed_recordings();

  const RecorderOptions options_;
  FileWriter writer_;
  std::map<std::string, Recording, std::less<>> recordings_;  // By identity
  TimePoint write_time_;
  TimePoint end_time_ = kNever;
  // Why the first incomplete file is so.
  std::string error_;
};

}  // namespace listcast::record
