#pragma once

#include <boost/container/flat_map.hpp>
#include <vector>

#include "base/working_set.h"
#include "rtp/packet.h"

namespace listcast::gateway {

// Finds who speaks from the audio levels that senders put into their packets.
class SpeakerDetector {
 public:
  // `packet` is that of an audio track.
  void add_packet(TimePoint now, uint32_t member_id, const rtp::Packet& packet);
  // Returns the loudest first.
  std::vector<uint32_t> list_speakers(TimePoint now);
  void add_to_working_set(WorkingSet& set) const { set.add_elements(activities_); }

 private:
  // A run of loud packets.
  struct Activity {
    TimePoint end_time;
    size_t packet_count = 0;
    double mean_attenuation = 0;
  };

  boost::container::flat_map<uint32_t, Activity> activities_;
};

}  // namespace listcast::gateway
