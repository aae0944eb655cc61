// A port of web/client/gateway_list.ts, for gateways that each have their own URL.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"

namespace listcast::browser {

struct GatewayEntry {
  std::string url;
  // The URL, until a gateway has named the site.
  std::string site;
  // Equal for the gateways that fail together. Empty if it is unknown.
  std::string machine;

  const std::string& get_machine_key() const { return machine.empty() ? url : machine; }
};

// Returns the URL of each site's first gateway, then of each site's second, and so on.
std::vector<std::string> interleave_sites(const std::vector<GatewayEntry>& gateways);

// The gateways that a session can use. Those that have failed come last, and so does a machine or
// site on which two have failed.
class GatewayList {
 public:
  explicit GatewayList(const std::vector<std::string>& urls);

  size_t get_size() const { return entries_.size(); }
  // Returns the best first.
  std::vector<std::string> list_urls(TimePoint now) const;
  // The same without the gateways that have asked for a later retry.
  std::vector<std::string> list_available_urls(TimePoint now, bool is_urgent) const;
  // Returns the best of `urls` in the first standby site without a recent failure, or else the
  // first of `urls`.
  std::string select_standby_url(TimePoint now, const std::vector<std::string>& urls) const;
  // Returns the best gateway of a better kind than `standby_url`, or "". The kinds are a standby
  // site, another machine of the active gateway's site, that gateway's machine, and the rest.
  std::string find_better_standby_url(TimePoint now, const std::string& active_url,
                                      const std::string& standby_url) const;
  // Returns `url`, and the best other gateway of its site, if there is one.
  std::vector<std::string> list_home_urls(TimePoint now, const std::string& url) const;
  // Moves the best gateway of another site up to the third position, so that a race between the
  // first few outlasts the loss of a site.
  void promote_other_site(std::vector<std::string>& urls) const;
  std::vector<std::string> list_urls_across_sites(TimePoint now) const;
  GatewayEntry get_entry(const std::string& url) const;
  std::string get_site(const std::string& url) const;

  // For a gateway that has failed for a reason of its own, such as a drain.
  void demote_gateway(TimePoint now, const std::string& url) { gateway_failure_times_[url] = now; }
  void demote_site(TimePoint now, const std::string& url);
  // For a failure that the gateway's site may share.
  void add_failure(TimePoint now, const std::string& url);
  // A gateway without room for a standby may have room for an urgent request.
  void postpone_gateway(const std::string& url, TimePoint retry_time, bool was_urgent) {
    retries_[url] = {retry_time, was_urgent};
  }
  // Gives the gateways in the site of `url` their usual rank, unless they have failed after `time`.
  void forget_failures(const std::string& url, TimePoint time);
  void remove_gateway(const std::string& url);

  // These take a message with a list. The first learns the sites of the known URLs, and the second
  // appends the untried gateways. The third puts the sender's site first, and the last replaces the
  // list.
  void adopt_sites(const nlohmann::json& message);
  void add_gateways(const nlohmann::json& message);
  void follow_redirect(const nlohmann::json& message);
  void adopt_gateways(const nlohmann::json& message);

 private:
  struct Retry {
    TimePoint time;
    bool was_urgent = false;
  };

  std::vector<GatewayEntry> rank_entries(TimePoint now) const;

  // In the order of preference.
  std::vector<GatewayEntry> entries_;
  std::map<std::string, TimePoint> gateway_failure_times_;
  // By site, and by the key of a machine.
  std::map<std::string, TimePoint> group_failure_times_;
  // By site, of its latest failure that it may share.
  std::map<std::string, TimePoint> site_doubt_times_;
  // As the active gateway has named them.
  std::vector<std::string> standby_sites_;
  std::map<std::string, Retry> retries_;
  std::set<std::string> removed_urls_;
};

}  // namespace listcast::browser
