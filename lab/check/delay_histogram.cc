#include "lab/check/delay_histogram.h"

#include "lab/check/intervals.h"
#include "lab/check/measurement.h"

namespace listcast::lab::check {
namespace {

// The delay histogram has 10 us bins up to 1 s and 10 ms bins from there.
constexpr int64_t kFineBinNs = 10'000;
constexpr int64_t kFineBinCount = kSecond / kFineBinNs;
constexpr int64_t kCoarseBinNs = 10 * kMillisecond;
constexpr int64_t kMaxDelayNs = 10'000 * kSecond;

// Rounds up, so a percentile is never too low.
size_t get_delay_bin(int64_t delay_ns) {
  delay_ns = std::clamp<int64_t>(delay_ns, 0, kMaxDelayNs);
  if (delay_ns <= kSecond) return (delay_ns + kFineBinNs - 1) / kFineBinNs;
  return kFineBinCount + (delay_ns - kSecond + kCoarseBinNs - 1) / kCoarseBinNs;
}

int64_t get_bin_delay(int64_t bin) {
  return bin <= kFineBinCount ? bin * kFineBinNs : kSecond + (bin - kFineBinCount) * kCoarseBinNs;
}

}  // namespace

void DelayHistogram::add_delay(int64_t delay_ns) {
  ++total_count_;
  if (delay_ns == kNever) return;
  const size_t bin = get_delay_bin(delay_ns);
  if (bin >= bin_counts_.size()) bin_counts_.resize(bin + 1);
  ++bin_counts_[bin];
}

void DelayHistogram::merge(const DelayHistogram& other) {
  total_count_ += other.total_count_;
  bin_counts_.resize(std::max(bin_counts_.size(), other.bin_counts_.size()));
  for (size_t bin = 0; bin < other.bin_counts_.size(); ++bin) {
    bin_counts_[bin] += other.bin_counts_[bin];
  }
}

std::optional<double> DelayHistogram::get_percentile_ms(size_t percent) const {
  if (total_count_ == 0) return {};
  const size_t index = get_percentile_index(total_count_, percent);
  uint64_t count = 0;
  for (size_t bin = 0; bin < bin_counts_.size(); ++bin) {
    count += bin_counts_[bin];
    if (count > index) return to_milliseconds(get_bin_delay(static_cast<int64_t>(bin)));
  }
  return kInfinity;
}

}  // namespace listcast::lab::check
