#include "rtp/h264_syntax.h"

#include <algorithm>

#include "rtp/h264.h"

namespace listcast::rtp {
namespace {

// Reads the bits of a NAL unit, without its emulation prevention bytes. Bits past the end are 0.
class BitReader {
 public:
  explicit BitReader(ByteView bytes) : reader_(bytes) {}

  bool read_bit() {
    if (bit_count_ == 0) {
      byte_ = reader_.read<uint8_t>();
      if (zero_count_ >= 2 && byte_ == 3) {
        byte_ = reader_.read<uint8_t>();
        zero_count_ = 0;
      }
      zero_count_ = byte_ == 0 ? zero_count_ + 1 : 0;
      bit_count_ = 8;
    }
    return (byte_ >> --bit_count_ & 1) != 0;
  }

  uint32_t read_bits(int count) {
    uint32_t value = 0;
    for (; count > 0; --count) value = value << 1 | (read_bit() ? 1 : 0);
    return value;
  }

  // ue(v), section 9.1.
  uint32_t read_unsigned() {
    int length = 0;
    while (length < 31 && !read_bit()) ++length;
    return (1U << length) - 1 + read_bits(length);
  }

  // se(v), section 9.1.1.
  int64_t read_signed() {
    const int64_t code = read_unsigned();
    return code % 2 == 1 ? (code + 1) / 2 : -code / 2;
  }

  bool is_valid() const { return reader_.is_valid(); }

 private:
  ByteReader reader_;
  uint8_t byte_ = 0;
  int bit_count_ = 0;
  int zero_count_ = 0;
};

// Returns the unit without its header byte, or an empty view.
ByteView find_sequence_parameter_set(ByteView payload) {
  ByteView result;
  for_each_nal_unit(payload, [&](uint8_t type, ByteView unit) {
    if (type == kNalSequenceParameterSet && unit.size() >= 4) result = unit.subspan(1);
  });
  return result;
}

// Section 7.3.2.1.1: the fields that only the profiles from High on have.
void skip_high_profile_fields(BitReader& reader) {
  constexpr uint32_t kChromaFormat444 = 3;
  const bool is_444 = reader.read_unsigned() == kChromaFormat444;
  if (is_444) reader.read_bit();  // separate_colour_plane_flag
  reader.read_unsigned();         // bit_depth_luma_minus8
  reader.read_unsigned();         // bit_depth_chroma_minus8
  reader.read_bit();              // qpprime_y_zero_transform_bypass_flag
  if (!reader.read_bit()) return;
  for (int list_index = 0; list_index < (is_444 ? 12 : 8); ++list_index) {
    if (!reader.read_bit()) continue;
    uint8_t scale = 8;
    for (int index = 0; index < (list_index < 6 ? 16 : 64) && scale != 0; ++index)
      scale += reader.read_signed();
  }
}

void skip_picture_order_fields(BitReader& reader) {
  const uint32_t type = reader.read_unsigned();
  if (type == 0) reader.read_unsigned();  // log2_max_pic_order_cnt_lsb_minus4
  if (type != 1) return;
  reader.read_bit();     // delta_pic_order_always_zero_flag
  reader.read_signed();  // offset_for_non_ref_pic
  reader.read_signed();  // offset_for_top_to_bottom_field
  for (uint32_t count = std::min(reader.read_unsigned(), 255U); count > 0; --count)
    reader.read_signed();
}

// `header` is what follows the header byte of a slice's NAL unit (section 7.3.3).
bool is_b_slice(ByteView header) {
  BitReader reader(header);
  reader.read_unsigned();  // first_mb_in_slice
  const uint32_t slice_type = reader.read_unsigned();
  return reader.is_valid() && (slice_type == 1 || slice_type == 6);
}

}  // namespace

H264Profile classify_h264_profile(uint8_t profile_idc, uint8_t constraint_flags) {
  using enum H264Profile;
  constexpr uint8_t kObeysBaselineFlag = 0x80;
  constexpr uint8_t kObeysMainFlag = 0x40;
  if (profile_idc == 66 || (constraint_flags & kObeysBaselineFlag) != 0) return kBaseline;
  if (profile_idc == 77 || (constraint_flags & kObeysMainFlag) != 0) return kMain;
  if (profile_idc == 100) return kHigh;
  if (profile_idc == 110) return kHigh10;
  if (profile_idc == 122) return kHigh422;
  return profile_idc == 244 || profile_idc == 44 ? kHigh444 : kOther;
}

std::string_view get_profile_name(H264Profile profile) {
  constexpr std::array<std::string_view, 7> kNames = {
      "Baseline", "Main", "High", "High 10", "High 4:2:2", "High 4:4:4", "unknown"};
  return kNames.at(static_cast<size_t>(profile));
}

std::optional<H264Profile> find_h264_profile(ByteView payload) {
  const ByteView parameters = find_sequence_parameter_set(payload);
  if (parameters.empty()) return std::nullopt;
  return classify_h264_profile(parameters[0], parameters[1]);
}

uint64_t read_h264_pixel_count(ByteView payload) {
  const ByteView parameters = find_sequence_parameter_set(payload);
  if (parameters.empty()) return 0;
  BitReader reader(parameters);
  const H264Profile profile = classify_h264_profile(reader.read_bits(8), 0);
  reader.read_bits(16);    // The constraint flags and level_idc
  reader.read_unsigned();  // seq_parameter_set_id
  if (profile == H264Profile::kOther) return 0;
  if (profile >= H264Profile::kHigh) skip_high_profile_fields(reader);
  reader.read_unsigned();  // log2_max_frame_num_minus4
  skip_picture_order_fields(reader);
  reader.read_unsigned();  // max_num_ref_frames
  reader.read_bit();       // gaps_in_frame_num_value_allowed_flag
  const uint64_t width = 16 * (uint64_t{reader.read_unsigned()} + 1);
  const uint64_t height = 16 * (uint64_t{reader.read_unsigned()} + 1);
  const bool has_only_frames = reader.read_bit();
  return reader.is_valid() ? width * height * (has_only_frames ? 1 : 2) : 0;
}

bool starts_b_slice(ByteView payload) {
  constexpr uint8_t kFragmentStartBit = 0x80;
  bool result = false;
  for_each_nal_unit(payload, [&](uint8_t type, ByteView unit) {
    if (type != kNalNonIdrSlice) return;
    result |= unit.empty() ? (payload[1] & kFragmentStartBit) != 0 && is_b_slice(payload.subspan(2))
                           : is_b_slice(unit.subspan(1));
  });
  return result;
}

}  // namespace listcast::rtp
