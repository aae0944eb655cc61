#include "lab/browser/partition_search.h"

#include <nlohmann/json.hpp>

namespace listcast::browser {
namespace {

constexpr Duration kProbeTimeout = 4s;
constexpr size_t kCandidateCount = 3;
// Between two rounds, the interval is a tenth of the search's age.
constexpr Duration kMaxRoundInterval = 30s;
// A gateway repeats `partitioned` every second.
constexpr Duration kReportTimeout = 3s;

}  // namespace

bool PartitionSearch::is_ongoing(TimePoint now) const {
  return now - report_time_ < kReportTimeout;
}

void PartitionSearch::add_report(TimePoint now, const std::vector<std::string>& urls,
                                 const std::string& record) {
  report_time_ = now;
  if (!probes_.empty() || now < round_time_) return;
  round_time_ = now + std::min((now - start_time_) / 10, kMaxRoundInterval);
  record_ = record;
  const auto is_candidate = [&](const std::string& url) {
    return url != active_url_ && !probed_urls_.contains(url);
  };
  if (std::ranges::none_of(urls, is_candidate)) probed_urls_.clear();
  for (const std::string& url : urls) {
    if (is_candidate(url) && probes_.size() < kCandidateCount) start_probe(now, url);
  }
}

void PartitionSearch::start_probe(TimePoint now, const std::string& url) {
  probed_urls_.insert(url);
  probes_.push_back({url, network_.open_websocket(url), now});
}

void PartitionSearch::poll_probes(TimePoint now) {
  for (Probe& probe : probes_) poll_probe(now, probe);
  const auto success = std::ranges::find_if(probes_, [&](const Probe& probe) {
    return probe.url != active_url_ && probe.reaches_cluster == true;
  });
  // The active gateway's probe comes second, so that an outage that ends in between causes no move.
  if (success != probes_.end() && probes_.back().url != active_url_) {
    return start_probe(now, active_url_);
  }
  if (success != probes_.end() && probes_.back().reaches_cluster == false) {
    target_url_ = success->url;
  } else if (std::ranges::any_of(probes_, [](const Probe& probe) { return !!probe.socket; })) {
    return;
  }
  probes_.clear();
}

void PartitionSearch::poll_probe(TimePoint now, Probe& probe) {
  if (now - probe.start_time >= kProbeTimeout) probe.socket.reset();
  while (const auto event = probe.socket ? probe.socket->take_event() : std::nullopt) {
    if (event->kind == WebSocketEvent::Kind::kOpen) {
      probe.socket->send_text(nlohmann::json{{"type", "probe"}, {"record", record_}}.dump());
      continue;
    }
    probe.socket.reset();
    if (event->kind == WebSocketEvent::Kind::kClose) return;
    const nlohmann::json message = nlohmann::json::parse(event->text);
    if (message.at("type") == "probe_result") probe.reaches_cluster = message.at("reaches_cluster");
  }
}

}  // namespace listcast::browser
