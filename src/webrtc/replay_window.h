#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace listcast::webrtc {

// The packet indexes that one SSRC has used (RFC 3711, section 3.3), as the ring bitmap of RFC
// 6479.
template <size_t kWordCount>
class ReplayWindow {
 public:
  // An index that is this far below the highest one counts as used.
  static constexpr uint64_t kSize = 64 * (kWordCount - 1);

  // Returns the index with these low bits that is nearest to the highest one (appendix A).
  uint64_t estimate_index(uint16_t sequence) const {
    const int64_t index =
        static_cast<int64_t>(highest_index_) + static_cast<int16_t>(sequence - highest_index_);
    return index < 0 ? sequence : index;
  }

  uint64_t get_highest_index() const { return highest_index_; }

  bool is_unused(uint64_t index) const {
    return index > highest_index_ || (highest_index_ - index < kSize &&
                                      (words_[index / 64 % kWordCount] >> index % 64 & 1) == 0);
  }

  // Requires is_unused(index).
  void add_index(uint64_t index) {
    const uint64_t last_word = std::min(index / 64, highest_index_ / 64 + kWordCount);
    for (uint64_t word = highest_index_ / 64 + 1; word <= last_word; ++word)
      words_[word % kWordCount] = 0;
    highest_index_ = std::max(highest_index_, index);
    words_[index / 64 % kWordCount] |= uint64_t{1} << index % 64;
  }

 private:
  uint64_t highest_index_ = 0;
  std::array<uint64_t, kWordCount> words_{};
};

}  // namespace listcast::webrtc
