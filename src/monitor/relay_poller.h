#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "base/socket_address.h"
#include "base/time.h"
#include "monitor/browser_index.h"
#include "monitor/capacity.h"
#include "monitor/outage_log.h"

namespace listcast::monitor {

// What a monitor last learned from one relay. Times are Unix seconds on the monitor's clock.
struct RelayReport {
  double last_answer_at = 0;  // 0 before any answer
  // Since then, one process has answered without a pause.
  double answering_since = 0;
  // Of the latest events that take_events has returned.
  double events_read_at = 0;
  bool is_unreachable = false;
  double unreachable_since = 0;
  // It is a gateway that answers without its verdicts.
  bool rejects_polls = false;
  // It is unreachable, but a neighbor still hears it.
  bool is_heard = false;
  // It is unreachable, and known to have failed.
  bool has_failed = false;
  // Neither the relay's verdicts nor its status are overdue.
  bool is_current = false;
  std::string cluster_fingerprint;
  bool is_draining = false;
  uint64_t attachment_count = 0;
  double packets_per_second = 0;
  std::optional<NodeLoad> load;
  size_t total_verdict_count = 0;
  // Home-link verdicts beyond the poller's limit.
  size_t omitted_verdict_count = 0;
};

// What the pollers of one monitor share.
struct SharedObservations {
  LinkLog links;
  BrowserIndex browsers;
};

struct PollSettings {
  admin::AdminClient client;
  // Every poll reads the verdicts. Polls this far apart also read status and events.
  Duration detail_interval{};
  // The most home-link verdicts to read.
  size_t verdict_limit = 0;
  // A relay's port for clients.
  std::optional<SocketAddress> udp_address;
};

// Polls one relay or gateway. One thread calls poll_relay; the other methods are thread-safe.
class RelayPoller {
 public:
  // The first detail interval is shorter by `detail_phase`.
  RelayPoller(std::string name, bool is_gateway, const PollSettings& settings,
              Duration detail_phase, std::shared_ptr<SharedObservations> shared);

  void apply_settings(const PollSettings& settings);
  // For a node that has left the cluster file. Polls it until it answers or is unreachable, because
  // it may have failed since the last poll_relay. Its outages still explain its neighbors' reports.
  // If it is unreachable, the relays of `witnesses` test whether it runs.
  void record_removal(std::span<const admin::AdminClient> witnesses);
  void poll_relay();
  void set_verdict_limit(size_t limit) { verdict_limit_ = limit; }

  RelayReport get_report() const;
  std::vector<InboundLink> list_links() const;
  // Whether it is an unreachable gateway whose browsers' moves show that it has failed.
  bool have_browsers_left() const;
  // See OutageLog::was_running.
  bool was_running(double time) const;
  // Whether its last answer lists `call`.
  bool carries_call(CallId call) const;
  // Returns the verdicts of the relay's last answer until that expires, and its current outage.
  nlohmann::json list_verdicts() const;
  // Returns its `unreachable` verdicts on relay links.
  nlohmann::json list_link_silences() const;
  // Returns the events read since the previous call, and the relay's outages, with the fields of
  // event_key.h.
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
  void poll_status(TimePoint now, double read_at);
  PollSettings get_settings() const;
  Cause explain_client_failover(const nlohmann::json& event) const;
  // Returns the ids of the calls that `outage` has interrupted.
  std::set<std::string> list_interrupted_calls(const Outage& outage) const;
  // Browsers leave a silent gateway before any relay could confirm its failure. Some move at any
  // time, so that takes half of its calls.
  bool have_browsers_left(const Outage& outage) const;
  nlohmann::json format_outage(const Outage& outage) const;

  std::string name_;
  bool is_gateway_;
  std::shared_ptr<SharedObservations> shared_;
  Duration detail_phase_;
  std::atomic<size_t> verdict_limit_;
  std::optional<TimePoint> detail_time_;
  uint64_t received_record_count_ = 0;

  mutable std::mutex mutex_;
  PollSettings settings_;
  RelayReport report_;
  OutageLog outages_;
  std::vector<CallId> new_calls_;
  std::vector<InboundLink> links_;
  nlohmann::json verdicts_ = nlohmann::json::array();
  TimePoint verdict_time_;
  std::optional<TimePoint> status_time_;
  nlohmann::json events_ = nlohmann::json::array();
  double events_read_at_ = 0;
};

}  // namespace listcast::monitor
