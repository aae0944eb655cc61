#include "relay/uplink_policer.h"

#include <bit>
#include <cmath>

namespace listcast::relay {
namespace {

// Audio and control bypass a receiver's pacer, so each is limited to 4 Mbit/s of payload and 2,000
// records per second, whatever the fan-out.
constexpr double kPriorityBytesPerSecond = 500e3;
constexpr double kPriorityBurstSize = 2 * kPriorityBytesPerSecond;
constexpr size_t kMinPriorityCost = 250;
// A larger burst of them counts as heavy at once, before the average shows it.
constexpr double kMaxLightBurstSize = 16e3;
// Video may cause this many bytes of output: 36 Mbit/s to each of 11 receivers.
constexpr double kVideoBytesPerSecond = 50e6;
constexpr double kVideoBurstSize = 16e6;
// A copy costs the relay about as much as this many bytes, however small it is.
constexpr size_t kMinCopyCost = 500;
constexpr double kNoticesPerSecond = 500;
constexpr double kNoticeBurstSize = 100;
// Counts decay with a time constant that spans a keyframe interval.
constexpr uint32_t kAveragingSeconds = 4;
constexpr uint32_t kDecayDivisor = kAveragingSeconds * 1s / UplinkPolicer::kDecayInterval;

// A new track's weight settles in this time. Weights that rose for seconds would cross a cutoff.
constexpr float kMinAveragingSeconds = 1;

uint8_t compute_weight(uint32_t copy_count, float averaged_seconds) {
  const float rate =
      static_cast<float>(copy_count) / std::max(averaged_seconds, kMinAveragingSeconds);
  return std::min<int>(std::bit_width(static_cast<uint32_t>(rate)), wire::kMaxWeight);
}

}  // namespace

UplinkPolicer::UplinkPolicer()
    : classes_{{{{kPriorityBytesPerSecond, kPriorityBurstSize}},
                {{kPriorityBytesPerSecond, kPriorityBurstSize}},
                {{kVideoBytesPerSecond, kVideoBurstSize}}}},
      notice_limiter_(kNoticesPerSecond, kNoticeBurstSize) {}

bool UplinkPolicer::admit_record(TimePoint now, wire::MediaRecord& record) {
  wire::MediaHeader& header = record.header;
  ClassState& state = classes_[to_integer(header.media_class)];
  state.copy_count += header.receivers.size();
  header.weight = state.weight =
      std::max(state.weight, compute_weight(state.copy_count, state.averaged_seconds));
  if (record.is_drop_notice()) return notice_limiter_.try_consume(now);
  const size_t size = record.payload.size();
  if (header.media_class == wire::MediaClass::kVideo) {
    return state.limiter.try_consume(
        now, static_cast<double>(std::max(size, kMinCopyCost) * header.receivers.size()));
  }
  if (state.limiter.get_tokens(now) < kPriorityBurstSize - kMaxLightBurstSize) {
    header.weight = std::max(header.weight, wire::kHeavyWeight);
  }
  return state.limiter.try_consume(now, static_cast<double>(std::max(size, kMinPriorityCost)));
}

bool UplinkPolicer::admit_padding(TimePoint now, size_t size) {
  return classes_[to_integer(wire::MediaClass::kVideo)].limiter.try_consume(
      now, static_cast<double>(size + kMinCopyCost));
}

// A weight falls only well below its lower bound, so that a steady sender keeps its rank.
void UplinkPolicer::decay_weights() {
  for (ClassState& state : classes_) {
    state.weight = std::min(state.weight, compute_weight(state.copy_count + state.copy_count / 4,
                                                         state.averaged_seconds));
    decay_count(state.copy_count);
    state.averaged_seconds = state.copy_count == 0 ? 0 : state.averaged_seconds;
    state.averaged_seconds += (kAveragingSeconds - state.averaged_seconds) / kDecayDivisor;
  }
}

uint32_t UplinkPolicer::get_copy_count() const {
  uint32_t copy_count = 0;
  for (const ClassState& state : classes_) copy_count += state.copy_count;
  return copy_count;
}

void UplinkPolicer::decay_count(uint32_t& count) {
  count -= (count + kDecayDivisor - 1) / kDecayDivisor;
}

// The first packets are a keyframe or a replay, so a very young count would overstate the rate.
double UplinkPolicer::compute_rate(uint32_t count, Duration age) {
  const double seconds = to_seconds(age + kDecayInterval / 2);
  return count / (kAveragingSeconds * -std::expm1(-seconds / kAveragingSeconds));
}

}  // namespace listcast::relay
