// A port of web/client/cluster_probe.ts and failback.ts. Times are those of a session's ticks.
#pragma once

#include <nlohmann/json.hpp>

#include "base/time.h"
#include "lab/browser/gateway_list.h"
#include "lab/browser/network.h"

namespace listcast::browser {

// Asks a gateway whether it reaches a relay and a directory majority.
class ClusterProbe {
 public:
  ClusterProbe(TimePoint now, Network& network, std::string url, const std::string& record,
               bool reads_roster = false);

  void poll_socket(TimePoint now);
  bool is_pending() const { return socket_ != nullptr; }
  const std::string& get_url() const { return url_; }
  // Returns the `probe_result`, or an empty object without one.
  const nlohmann::json& get_result() const { return result_; }

 private:
  std::string url_;
  std::string request_;
  std::unique_ptr<WebSocket> socket_;
  TimePoint start_time_;
  nlohmann::json result_ = nlohmann::json::object();
};

// Returns a session to the gateway that it had to leave first, once that works and has room. From
// another site, it also returns to the next gateway of that one's site.
class Failback {
 public:
  // `page` outlives the object.
  explicit Failback(Page& page) : page_(page) {}

  // `urls` are those of GatewayList::list_home_urls for the gateway, which is in `site`.
  void handle_departure(TimePoint now, std::vector<std::string> urls, const std::string& site);
  // Called in each tick with media. Returns the gateway to move to once, and otherwise "".
  std::string take_target_url(TimePoint now, const GatewayEntry& active, const std::string& record);

  bool is_anybody_speaking = false;

 private:
  void poll_probe(TimePoint now, bool is_in_home_site, const std::string& record);
  void schedule_probe(TimePoint now);

  Page& page_;
  // Empty while the session is at the first.
  std::vector<std::string> home_urls_;
  std::string home_site_;
  // Of move_deadline_.
  std::string target_url_;
  TimePoint probe_time_ = kNever;
  Duration delay_ = 40s;
  std::optional<ClusterProbe> probe_;
  // Set while a return waits for a pause of the speech.
  std::optional<TimePoint> move_deadline_;
};

}  // namespace listcast::browser
