#pragma once

#include <array>

#include "base/bytes.h"
#include "base/time.h"

namespace listcast::record {

// RFC 6716, section 3.1. Returns 0 for a malformed packet.
inline Duration read_opus_duration(ByteView packet) {
  if (packet.empty() || ((packet[0] & 3) == 3 && packet.size() < 2)) return 0s;
  const unsigned configuration = packet[0] >> 3;
  constexpr std::array<Duration, 4> kSilkDurations{10ms, 20ms, 40ms, 60ms};
  const Duration frame_duration = configuration < 12   ? kSilkDurations[configuration % 4]
                                  : configuration < 16 ? kSilkDurations[configuration % 2]
                                                       : 2500us * (1 << configuration % 4);
  const unsigned code = packet[0] & 3;
  const Duration duration = frame_duration * (code == 0 ? 1 : code < 3 ? 2 : packet[1] & 0x3f);
  return duration <= 120ms ? duration : 0s;
}

}  // namespace listcast::record
