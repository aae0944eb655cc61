#pragma once

#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "base/time.h"
#include "monitor/browser_index.h"
#include "monitor/outage_log.h"
#include "telemetry/types.h"

namespace listcast::monitor {

// The link from `neighbor` into the polled relay.
struct InboundLink {
  std::string neighbor;
  bool is_responsive = false;
  double rtt_ms = 0;
  telemetry::LossCount count;
  // The polled relay routes around the opposite direction.
  bool is_outbound_avoided = false;
};

// What a monitor last learned from one relay. Times are Unix seconds on the monitor's clock.
struct RelayReport {
  double last_answer_at = 0;  // 0 before any answer
  bool is_unreachable = false;
  // Neither the relay's verdicts nor its status are overdue.
  bool is_current = false;
  std::string cluster_fingerprint;
  bool is_draining = false;
  uint64_t attachment_count = 0;
  double packets_per_second = 0;
  size_t total_verdict_count = 0;
  // Home-link verdicts beyond the poller's limit.
  size_t omitted_verdict_count = 0;
};

// Polls one relay or gateway. One thread calls poll_relay; the other methods are thread-safe.
class RelayPoller {
 public:
  // Every poll reads the verdicts. Polls `detail_interval` apart also read status and events;
  // the first interval is shorter by `detail_phase`. `verdict_limit` is the most home-link verdicts
  // to read.
  RelayPoller(std::string name, admin::AdminClient client, Duration detail_interval,
              Duration detail_phase, size_t verdict_limit)
      : name_(std::move(name)),
        client_(std::move(client)),
        detail_interval_(detail_interval),
        detail_phase_(detail_phase),
        verdict_limit_(verdict_limit) {}
  // For a gateway. Every poll also reads the events, and adds the connections to `browsers`.
  RelayPoller(std::string name, admin::AdminClient client, size_t verdict_limit,
              BrowserIndex& browsers)
      : RelayPoller(std::move(name), std::move(client), 0s, 0s, verdict_limit) {
    browsers_ = &browsers;
  }

  void poll_relay();
  void set_verdict_limit(size_t limit) { verdict_limit_ = limit; }

  RelayReport get_report() const;
  std::vector<InboundLink> list_links() const;
  // Returns the verdicts of the relay's last answer until that expires, and its current outage.
  nlohmann::json list_verdicts() const;
  // Returns the events read since the previous call, and the relay's outages.
  nlohmann::json take_events();
  // Appends the calls that have come to the relay since the previous call.
  void take_new_calls(std::vector<CallId>& calls);
  // Returns the cause of another relay's `event` about this one: a failover or a silent link. May
  // move its start, see OutageLog::explain_silence.
  Cause explain_event(nlohmann::json& event);
  // Returns the cause of an `event` about a link of this node, which its overload or failure would
  // also bring about.
  Cause explain_link_event(const nlohmann::json& event);

 private:
  // Returns the response, with the times in its array `key` converted to this clock.
  nlohmann::json fetch_events(const std::string& key, const admin::QueryParameters& query);
  void poll_verdicts();
  void poll_details(TimePoint now);
  void poll_status(TimePoint now);
  nlohmann::json format_outage(const Outage& outage) const;

  std::string name_;
  admin::AdminClient client_;
  Duration detail_interval_;
  Duration detail_phase_;
  std::atomic<size_t> verdict_limit_;
  BrowserIndex* browsers_ = nullptr;  // Only for a gateway
  std::optional<TimePoint> detail_time_;
  uint64_t received_record_count_ = 0;

  mutable std::mutex mutex_;
  RelayReport report_;
  OutageLog outages_;
  std::vector<CallId> new_calls_;
  std::vector<InboundLink> links_;
  nlohmann::json verdicts_ = nlohmann::json::array();
  TimePoint verdict_time_;
  std::optional<TimePoint> status_time_;
  nlohmann::json events_ = nlohmann::json::array();
};

}  // namespace listcast::monitor
