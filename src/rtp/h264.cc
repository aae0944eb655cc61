#include "rtp/h264.h"

namespace listcast::rtp {
namespace {

constexpr size_t kMaxParameterSetCount = 32;

}  // namespace

bool ParameterSetCache::add_payload(uint32_t timestamp, ByteView payload) {
  bool lacks_parameter_sets = false;
  for_each_nal_unit(payload, [&](uint8_t type, ByteView unit) {
    if ((type == kNalSequenceParameterSet || type == kNalIdrSlice) &&
        complete_frame_timestamp_ != timestamp) {
      complete_frame_timestamp_ = timestamp;
      lacks_parameter_sets = type == kNalIdrSlice;
      if (!lacks_parameter_sets) parameter_sets_.clear();
    }
    if ((type == kNalSequenceParameterSet || type == kNalPictureParameterSet) && !unit.empty()) {
      Bytes copy(unit.begin(), unit.end());
      std::erase(parameter_sets_, copy);
      if (parameter_sets_.size() < kMaxParameterSetCount) {
        parameter_sets_.push_back(std::move(copy));
      }
    }
  });
  return lacks_parameter_sets;
}

}  // namespace listcast::rtp
