// Lets another gateway continue the DTLS and SRTP of a browser (journal/livekit.md).
#pragma once

#include <map>

#include "gateway/core_resources.h"

namespace listcast::gateway {

struct TransportKeys {
  webrtc::SrtpKeys srtp;
  webrtc::RecordKeys records;
  WallTime handshake_time;
  // Of the outbound streams so far.
  uint32_t highest_ssrc = 0;
  // Of the certificate that the browser has verified.
  std::string local_fingerprint;
};

// It stays valid as long as a resumption record, or until MediaConnection::is_handover_outdated.
struct TransportHandover {
  // TransportKeys, which only gateways can read or alter.
  std::string sealed_keys;
  uint64_t record_sequence = 0;
  // See webrtc::Downlink::get_next_sequence.
  uint16_t transport_sequence = 0;
  // Those above 0 of the browser's RTP streams, by SSRC.
  std::map<uint32_t, uint32_t> rollover_counts;
  // The TransportKeys without the keys themselves. They open without a secret.
  std::string sealed_parameters;
};

// The result opens only with a gateway key and `secret`, which may be empty.
std::string seal_transport_keys(CoreResources& resources, const TransportKeys& keys,
                                const std::string& secret);
// Returns nothing if `text` is damaged, has expired, or has another secret.
std::optional<TransportKeys> open_transport_keys(const CoreResources& resources,
                                                 const std::string& text,
                                                 const std::string& secret);

// The same for TransportHandover::sealed_parameters, which open only beside their `sealed_keys`.
// Those of another handshake could give SSRCs that these keys have had.
std::string seal_transport_parameters(CoreResources& resources, TransportKeys keys,
                                      const std::string& sealed_keys);
std::optional<TransportKeys> open_transport_parameters(const CoreResources& resources,
                                                       const TransportHandover& handover);

}  // namespace listcast::gateway
