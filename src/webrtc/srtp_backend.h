#pragma once

#include "webrtc/srtp.h"

namespace listcast::webrtc {

// One implementation of SRTP and SRTCP for both directions of a connection.
class SrtpBackend {
 public:
  virtual ~SrtpBackend() = default;
  // As in SrtpSession. The packet has at least the bytes of its SSRC.
  virtual size_t protect_packet(uint8_t* packet, size_t size) = 0;
  virtual size_t unprotect_packet(MutableBytes packet) = 0;
  virtual RolloverCounts list_rollover_counts() const { return {}; }
  // NOLINTNEXTLINE(performance-unnecessary-value-param)
  virtual void set_rollover_counts(RolloverCounts /*counts*/) {}
  virtual void add_to_working_set(WorkingSet& /*set*/) const {}
  virtual void remove_outbound_stream(uint32_t ssrc) = 0;
  virtual void remove_inbound_stream(uint32_t ssrc) = 0;
};

// Requires the profile kAesGcm. It uses the links' cipher (journal/gateway-output-path.md).
std::unique_ptr<SrtpBackend> create_gcm_backend(const SrtpKeys& keys);
// Serves both profiles.
std::unique_ptr<SrtpBackend> create_libsrtp_backend(const SrtpKeys& keys);

// Of an RTP or RTCP packet. Returns 0 if `packet` is too short.
uint32_t read_ssrc(ByteView packet);

}  // namespace listcast::webrtc
