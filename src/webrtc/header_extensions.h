// The RTP header extensions that a connection negotiates, and their translation to and from those
// of a track.
#pragma once

#include "rtp/header_extension.h"

namespace listcast::webrtc {

// The ids of RTP header extensions; 0 for one that is not offered.
struct ExtensionIds {
  uint8_t mid = 0;
  uint8_t rid = 0;
  uint8_t repaired_rid = 0;
  uint8_t transport_sequence = 0;
  uint8_t audio_level = 0;
  uint8_t orientation = 0;
  uint8_t color_space = 0;
  uint8_t capture_time = 0;
  // Whether a stream may use both forms (RFC 8285, section 6).
  bool allows_mixed_forms = false;

  // Whether every packet has to use the two-byte form.
  bool requires_two_byte_form() const;
};

struct ExtensionType {
  std::string_view uri;
  uint8_t ExtensionIds::*id;
  // Both are 0 unless the extension travels from end to end. An element of another size is dropped.
  uint8_t track_id = 0;
  std::array<uint8_t, 2> sizes{};
};

inline constexpr ExtensionType kExtensionTypes[] = {
    {"urn:ietf:params:rtp-hdrext:sdes:mid", &ExtensionIds::mid},
    {"urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id", &ExtensionIds::rid},
    {"urn:ietf:params:rtp-hdrext:sdes:repaired-rtp-stream-id", &ExtensionIds::repaired_rid},
    {"http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01",
     &ExtensionIds::transport_sequence},
    {"urn:ietf:params:rtp-hdrext:ssrc-audio-level",
     &ExtensionIds::audio_level,
     rtp::kTrackAudioLevelId,
     {1, 1}},
    {"urn:3gpp:video-orientation", &ExtensionIds::orientation, rtp::kTrackOrientationId, {1, 1}},
    {"http://www.webrtc.org/experiments/rtp-hdrext/color-space",
     &ExtensionIds::color_space,
     rtp::kTrackColorSpaceId,
     {4, 28}},
    // The capture time refers to the clock of the sender reports, which are forwarded too.
    {"http://www.webrtc.org/experiments/rtp-hdrext/abs-capture-time",
     &ExtensionIds::capture_time,
     rtp::kTrackCaptureTimeId,
     {8, 16}}};

// Both add the end-to-end elements of `extension` to `writer`, each type at most once. The first
// translates from the ids of a connection to those of a track, and the second back.
void import_extensions(ByteView extension, const ExtensionIds& ids, rtp::ExtensionWriter& writer);
void export_extensions(ByteView extension, const ExtensionIds& ids, rtp::ExtensionWriter& writer);

}  // namespace listcast::webrtc
