// The few syntax elements of an H.264 bitstream (ITU-T H.264, section 7.3) that forwarding needs.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace listcast::rtp {

// A decoder of a profile also decodes the earlier ones (ITU-T H.264, annex A). The constrained
// variants count as their profiles, because real-time encoders label their streams with either.
enum class H264Profile : uint8_t { kBaseline, kMain, kHigh, kHigh10, kHigh422, kHigh444, kOther };

// Takes the first two bytes of a sequence parameter set, or of an SDP profile-level-id.
H264Profile classify_h264_profile(uint8_t profile_idc, uint8_t constraint_flags);
std::string_view get_profile_name(H264Profile profile);

// The following functions take an RTP payload.

// Absent unless `payload` has a sequence parameter set.
std::optional<H264Profile> find_h264_profile(ByteView payload);
// Of the coded picture. Returns 0 unless `payload` has a valid sequence parameter set.
uint64_t read_h264_pixel_count(ByteView payload);
// Whether a bidirectionally predicted slice starts in `payload`.
bool starts_b_slice(ByteView payload);

}  // namespace listcast::rtp
