#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "monitor/capacity.h"

namespace listcast::monitor {

// The peak utilization of each site's relays and gateways in each interval of the last day. Times
// are Unix seconds. Thread-safe.
class CapacityHistory {
 public:
  static constexpr int64_t kIntervalSeconds = 300;
  static constexpr int64_t kIntervalCount = 288;

  void add_sample(double now, std::span<const SiteCapacity> capacities);
  // Returns kIntervalCount percentages, the last for the current interval. One is null without a
  // sample.
  nlohmann::json list_peaks(double now, const SiteCapacity& capacity) const;

  // Adds the peaks of `file`. They can be measured again, so both only log an error.
  void load_file(const std::filesystem::path& file);
  void save_file(const std::filesystem::path& file) const;

 private:
  // By "KIND SITE", and then by the interval's index since 1970.
  using Peaks = std::map<std::string, std::map<int64_t, int>>;

  mutable std::mutex mutex_;
  Peaks peaks_;
};

}  // namespace listcast::monitor
