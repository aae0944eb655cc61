#pragma once

#include <map>

#include "base/bytes.h"
#include "base/time.h"

namespace listcast::gateway {

// Finds who speaks from the audio levels that senders put into their packets.
class SpeakerDetector {
 public:
  // `payload` is that of an audio track.
  void add_packet(TimePoint now, uint32_t member_id, ByteView payload);
  // Returns the loudest first.
  std::vector<uint32_t> list_speakers(TimePoint now);

 private:
  // A run of loud packets.
  struct Activity {
    TimePoint end_time;
    size_t packet_count = 0;
    double mean_attenuation = 0;
  };

  std::map<uint32_t, Activity> activities_;
};

}  // namespace listcast::gateway
