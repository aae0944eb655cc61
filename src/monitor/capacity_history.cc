#include "monitor/capacity_history.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "cluster/text_file.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

std::string make_key(const SiteCapacity& capacity) {
  return capacity.kind + " " + capacity.site;
}

int64_t get_interval_index(double time) {
  return static_cast<int64_t>(time) / CapacityHistory::kIntervalSeconds;
}

}  // namespace

void CapacityHistory::add_sample(double now, std::span<const SiteCapacity> capacities) {
  const int64_t index = get_interval_index(now);
  const std::lock_guard lock(mutex_);
  for (const SiteCapacity& capacity : capacities) {
    const std::optional<double> utilization = capacity.get_utilization();
    if (!utilization) continue;
    int& peak = peaks_[make_key(capacity)][index];
    peak = std::max(peak, static_cast<int>(std::lround(100 * *utilization)));
  }
  for (auto& [key, peaks] : peaks_) {
    peaks.erase(peaks.begin(), peaks.upper_bound(index - kIntervalCount));
    // The clock has stepped back.
    peaks.erase(peaks.upper_bound(index), peaks.end());
  }
  std::erase_if(peaks_, [](const auto& entry) { return entry.second.empty(); });
}

json CapacityHistory::list_peaks(double now, const SiteCapacity& capacity) const {
  json values = json::array_t(kIntervalCount);
  const std::lock_guard lock(mutex_);
  const auto series = peaks_.find(make_key(capacity));
  if (series == peaks_.end()) return values;
  for (const auto& [index, peak] : series->second) {
    const int64_t age = get_interval_index(now) - index;
    if (age >= 0 && age < kIntervalCount) values[kIntervalCount - 1 - age] = peak;
  }
  return values;
}

void CapacityHistory::load_file(const std::filesystem::path& file) {
  try {
    if (!std::filesystem::exists(file)) return;
    const auto stored_peaks = json::parse(cluster::read_text_file(file)).get<Peaks>();
    const std::lock_guard lock(mutex_);
    for (const auto& [key, peaks] : stored_peaks) {
      for (const auto& [index, peak] : peaks)
        peaks_[key][index] = std::max(peaks_[key][index], peak);
    }
  } catch (const std::exception& error) {
    spdlog::warn("the load history of {} is lost: {}", file.string(), error.what());
  }
}

void CapacityHistory::save_file(const std::filesystem::path& file) const {
  std::unique_lock lock(mutex_);
  const std::string text = json(peaks_).dump();
  lock.unlock();
  try {
    cluster::write_text_file(file, text, std::filesystem::perms{0644});
  } catch (const std::system_error& error) {
    spdlog::warn("cannot save the load history: {}", error.what());
  }
}

}  // namespace listcast::monitor
