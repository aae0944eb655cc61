#include "gateway/speaker_detector.h"

#include <algorithm>

#include "rtp/header_extension.h"

namespace listcast::gateway {
namespace {

// In dB below full scale. Speech after a browser's gain control is near 25.
constexpr int kMaxSpeechAttenuation = 45;
// Longer than a click, and than a pause between words.
constexpr size_t kMinPacketCount = 3;
constexpr Duration kMaxPause = 1s;
constexpr size_t kAveragedPacketCount = 50;

}  // namespace

void SpeakerDetector::add_packet(TimePoint now, uint32_t member_id, const rtp::Packet& packet) {
  const ByteView level = rtp::find_extension_element(packet.extension, rtp::kTrackAudioLevelId);
  const int attenuation = (level.empty() ? UINT8_MAX : level[0]) & 0x7f;
  if (attenuation > kMaxSpeechAttenuation) return;
  Activity& activity = activities_[member_id];
  activity.end_time = now + kMaxPause;
  activity.mean_attenuation += (attenuation - activity.mean_attenuation) /
                               std::min(++activity.packet_count, kAveragedPacketCount);
}

std::vector<uint32_t> SpeakerDetector::list_speakers(TimePoint now) {
  activities_.erase(std::remove_if(activities_.begin(), activities_.end(),
                                   [&](const auto& entry) { return now >= entry.second.end_time; }),
                    activities_.end());
  std::vector<uint32_t> speakers;
  for (const auto& [member_id, activity] : activities_) {
    if (activity.packet_count >= kMinPacketCount) speakers.push_back(member_id);
  }
  std::ranges::sort(speakers, {}, [&](uint32_t id) {
    return std::pair(activities_.at(id).mean_attenuation, id);
  });
  return speakers;
}

}  // namespace listcast::gateway
