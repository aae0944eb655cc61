#include "monitor/relay_poller.h"

#include "io/clock.h"
#include "telemetry/api_format.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

// Spans one failed poll of an overloaded relay.
constexpr Duration kVerdictLifetime = 4s;
constexpr Duration kMaxEventAge = 24h;
// Events are read less often than verdicts, so each read may be larger, up to the relay's maximum.
constexpr size_t kEventLimitFactor = 8;
constexpr size_t kMaxEventLimit = 10'000;
// Bounds memory while the history cannot keep up.
constexpr size_t kMaxPendingEventCount = 20'000;

double read_unix_seconds() {
  return telemetry::to_unix_seconds(io::read_wall_clock());
}

}  // namespace

json RelayPoller::fetch_events(const std::string& key, const admin::QueryParameters& query) {
  const double request_at = read_unix_seconds();
  json response = client_.get_json("/v1/" + key, query);
  // The relay answered during the request, which bounds the offset of its wall clock.
  const double relay_time = response.at("time");
  const double clock_offset =
      std::max(request_at, std::min(relay_time, read_unix_seconds())) - relay_time;
  for (json& event : response.at(key)) {
    for (const char* field : {"started_at", "last_seen_at"}) {
      event[field] = event.at(field).get<double>() + clock_offset;
    }
  }
  return response;
}

void RelayPoller::poll_verdicts() {
  const TimePoint request_time = io::read_clock();
  json response = fetch_events("verdicts", {{"limit", std::to_string(verdict_limit_)}});
  const std::lock_guard lock(mutex_);
  report_.total_verdict_count = response.at("total_count");
  report_.omitted_verdict_count = report_.total_verdict_count - response["verdicts"].size();
  verdicts_.swap(response["verdicts"]);
  verdict_time_ = request_time;
  report_.last_answer_at = read_unix_seconds();
  if (report_.first_answer_at == 0 || first_failure_at_) {
    report_.first_answer_at = report_.last_answer_at;
  }
  first_failure_at_.reset();
  report_.unreachable_since.reset();
  report_.error.clear();
}

void RelayPoller::poll_details(TimePoint now) {
  const Duration max_age =
      detail_time_ ? std::min(now - *detail_time_ + 2s, kMaxEventAge) : kMaxEventAge;
  const size_t limit = std::min(kEventLimitFactor * verdict_limit_, kMaxEventLimit);
  json response = fetch_events(
      "events", {{"max_age_s", std::to_string(max_age / 1s)}, {"limit", std::to_string(limit)}});
  const json status = client_.get_json("/v1/status");
  std::vector<InboundLink> links;
  for (const json& link : status.at("links")) {
    const json& inbound = link.at("inbound");
    links.push_back({link.at("neighbor"),
                     link.at("responsive"),
                     link.at("rtt_ms"),
                     {inbound.at("sent"), inbound.at("lost")}});
  }
  const uint64_t received_count = status.at("counters").at("received_record_count");

  const std::lock_guard lock(mutex_);
  links_ = std::move(links);
  report_.is_draining = status.at("draining");
  report_.attachment_count = status.at("attachment_count");
  report_.packets_per_second =
      detail_time_ && received_count >= received_record_count_
          ? (received_count - received_record_count_) / to_seconds(now - *detail_time_)
          : 0;
  received_record_count_ = received_count;
  if (events_.size() >= kMaxPendingEventCount) return;
  for (json& event : response["events"]) events_.push_back(std::move(event));
  if (std::exchange(detail_time_, now)) detail_phase_ = {};
}

void RelayPoller::poll_relay() {
  const double request_at = read_unix_seconds();
  try {
    poll_verdicts();
    const TimePoint now = io::read_clock();
    if (!detail_time_ || now - *detail_time_ >= detail_interval_ - detail_phase_) poll_details(now);
  } catch (const std::exception& error) {
    const std::lock_guard lock(mutex_);
    report_.error = error.what();
    report_.total_verdict_count = report_.omitted_verdict_count = 0;
    // One failure may be this monitor's own pause, so it takes two in a row.
    report_.unreachable_since = first_failure_at_;
    if (!first_failure_at_) first_failure_at_ = request_at;
  }
}

RelayReport RelayPoller::get_report() const {
  const std::lock_guard lock(mutex_);
  return report_;
}

std::vector<InboundLink> RelayPoller::list_links() const {
  const std::lock_guard lock(mutex_);
  return report_.unreachable_since ? std::vector<InboundLink>() : links_;
}

json RelayPoller::list_verdicts() const {
  const std::lock_guard lock(mutex_);
  return io::read_clock() - verdict_time_ <= kVerdictLifetime ? verdicts_ : json::array();
}

json RelayPoller::take_events() {
  const std::lock_guard lock(mutex_);
  return std::exchange(events_, json::array());
}

}  // namespace listcast::monitor
