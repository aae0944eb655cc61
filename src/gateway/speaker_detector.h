#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "rtp/packet.h"

namespace listcast::gateway {

// Finds who speaks from the audio levels that senders put into their packets.
class SpeakerDetector {
 public:
  // `packet` is that of an audio track.
  void add_packet(TimePoint now, uint32_t member_id, const rtp::Packet& packet);
  // Returns the loudest first.
  std::vector<uint32_t> list_speakers(TimePoint now);

 private:
  // A run of loud packets.
  struct Activity {
    TimePoint end_time;
    size_t packet_count = 0;
    double mean_attenuation = 0;
  };

  absl::flat_hash_map<uint32_t, Activity> activities_;
};

}  // namespace listcast::gateway
