#include "lab/browser/partition_search.h"

namespace listcast::browser {
namespace {

constexpr size_t kCandidateCount = 3;
// Between two rounds, the interval is a tenth of the search's age.
constexpr Duration kMaxRoundInterval = 30s;
constexpr Duration kRosterReadInterval = 2s;
// A gateway repeats `partitioned` every second.
constexpr Duration kReportTimeout = 3s;

}  // namespace

bool PartitionSearch::is_ongoing(TimePoint now) const {
  return now - report_time_ < kReportTimeout;
}

bool PartitionSearch::take_round(TimePoint now, const nlohmann::json& report) {
  if (!report.contains("roster_version")) {
    if (now < round_time_) return false;
    round_time_ = now + std::min((now - start_time_) / 10, kMaxRoundInterval);
    roster_version_.reset();
    return true;
  }
  const Duration interval = kRosterReadInterval * report.value("member_count", 1);
  if (!read_time_) read_time_ = now + page_.random.draw_duration(0s, interval);
  if (now < *read_time_) return false;
  read_time_ = now + interval;
  roster_version_ = report["roster_version"];
  return true;
}

void PartitionSearch::add_report(TimePoint now, const nlohmann::json& report,
                                 const std::vector<std::string>& urls, const std::string& record) {
  report_time_ = now;
  if (!probes_.empty() || !take_round(now, report)) return;
  record_ = record;
  const auto start_probe = [&](const std::string& url) {
    probed_urls_.insert(url);
    probes_.emplace_back(now, page_.network, url, record, roster_version_.has_value());
  };
  if (!reader_url_.empty()) return start_probe(std::exchange(reader_url_, {}));
  const auto is_candidate = [&](const std::string& url) {
    return url != active_url_ && !probed_urls_.contains(url);
  };
  if (std::ranges::none_of(urls, is_candidate)) probed_urls_.clear();
  for (const std::string& url : urls) {
    if (is_candidate(url) && probes_.size() < kCandidateCount) start_probe(url);
  }
}

bool PartitionSearch::is_better_gateway(const ClusterProbe& probe) const {
  const nlohmann::json& result = probe.get_result();
  return probe.get_url() != active_url_ && result.value("reaches_cluster", false) &&
         (!roster_version_ || result.value("roster_version", uint64_t{0}) > *roster_version_);
}

void PartitionSearch::poll_probes(TimePoint now) {
  for (ClusterProbe& probe : probes_) {
    probe.poll_socket(now);
    if (probe.get_result().contains("roster_version")) reader_url_ = probe.get_url();
  }
  const auto success =
      std::ranges::find_if(probes_, [&](const auto& probe) { return is_better_gateway(probe); });
  // The active gateway's probe comes second, so that an outage that ends in between causes no move.
  if (success != probes_.end() && probes_.back().get_url() != active_url_) {
    probes_.emplace_back(now, page_.network, active_url_, record_);
    return;
  }
  if (success != probes_.end() && !probes_.back().get_result().value("reaches_cluster", true)) {
    target_url_ = success->get_url();
    has_found_partition_ = true;
  } else if (std::ranges::any_of(probes_, &ClusterProbe::is_pending)) {
    return;
  }
  probes_.clear();
}

}  // namespace listcast::browser
