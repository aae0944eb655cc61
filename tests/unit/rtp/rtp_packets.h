#pragma once

#include "base/bytes.h"

namespace listcast::rtp {

// Returns an RTP packet with payload type 100 and SSRC 0x01020304.
inline Bytes make_rtp_packet(uint8_t timestamp, bool has_marker, const Bytes& payload) {
  const uint8_t type = has_marker ? 0x80 | 100 : 100;
  Bytes packet = {0x80, type, 0, 1, 0, 0, 0, timestamp, 1, 2, 3, 4};
  for (const uint8_t byte : payload) packet.push_back(byte);
  return packet;
}

inline Bytes make_sender_report() {
  Bytes report = {0x80, 200, 0, 6};
  report.resize(28);
  return report;
}

}  // namespace listcast::rtp
