// A browser's offer, and the answer of an ICE-lite endpoint that bundles all media (RFC 8829).
#pragma once

#include <stdexcept>
#include <string>
#include <vector>

#include "base/socket_address.h"
#include "rtp/codec.h"
#include "webrtc/header_extensions.h"

namespace listcast::webrtc {

inline constexpr size_t kMaxSectionCount = 96;
inline constexpr size_t kMaxLayerCount = 3;

class SdpError : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct PayloadFormat {
  const rtp::Codec* codec = nullptr;
  uint8_t payload_type = 0;
  std::optional<uint8_t> rtx_payload_type;
  std::string parameters;
  std::optional<uint8_t> red_payload_type;
  // Baseline for the other codecs.
  rtp::H264Profile profile = rtp::H264Profile::kBaseline;

  friend bool operator==(const PayloadFormat&, const PayloadFormat&) = default;
};

struct MediaSection {
  std::string media;
  std::string protocol;
  std::string first_format;
  std::string mid;
  // From the browser's point of view.
  bool can_send = true;
  bool can_receive = true;
  // Whether it sends reference times (RFC 3611), to learn the round-trip time as a receiver.
  bool measures_round_trip = false;
  // One per supported codec, in the browser's order, and for H.264 one per profile, the lowest
  // first. Empty for a section that carries no media.
  std::vector<PayloadFormat> formats;
  ExtensionIds extension_ids;
  // The simulcast layers, if any, in the order of the offer.
  std::vector<std::string> rids;
  std::vector<uint32_t> ssrcs;
  // Of a section that sends: the second field of its msid, or empty.
  std::string track_id;
  bool is_stopped = false;
  // The rtpmap and fmtp lines of `first_format`, or the sctp-port line.
  std::string first_format_attributes;

  size_t get_layer_count() const { return std::max<size_t>(rids.size(), 1); }
};

struct Offer {
  // The SHA-256 hash of the browser's certificate, as upper-case hexadecimal bytes with colons.
  std::string fingerprint;
  // Of all sections together.
  ExtensionIds extension_ids;
  std::vector<MediaSection> sections;
  // Why no connection could follow an answer, or empty. It has static storage.
  std::string_view transport_defect;
  // Whether it has a=setup:passive, and so requires a DTLS client.
  bool is_passive = false;

  // Throws SdpError if there is no such section, or it is rejected.
  const MediaSection& get_section(std::string_view mid) const;
};

// Throws SdpError.
Offer parse_offer(const std::string& text);

struct LocalTransport {
  SocketAddress address;
  std::string username_fragment;
  std::string password;
  std::string fingerprint;
  // Further candidates, with descending priorities.
  std::vector<SocketAddress> alternative_addresses;
  bool is_dtls_client = false;
};

// What this endpoint does in one section. The default is nothing.
struct SectionAnswer {
  bool is_receiving = false;
  // Retransmissions use the next SSRC.
  std::optional<uint32_t> send_ssrc;
  // The browser synchronizes the tracks of one stream.
  std::string stream_id;
  // If empty, it is derived from the SSRC.
  std::string track_id;
  // Other than 0 accepts a section of data channels, with messages of this size.
  size_t max_message_size = 0;
};

// `answers` has one element per section. `version` increases with each answer. With `is_offer`,
// the result is valid as an offer, to which the browser answers as the DTLS client.
std::string format_answer(const Offer& offer, std::span<const SectionAnswer> answers,
                          const LocalTransport& transport, uint64_t version, bool is_offer = false);

}  // namespace listcast::webrtc
