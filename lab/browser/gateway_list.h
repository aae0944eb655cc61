// A port of web/client/gateway_list.ts.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/random.h"

namespace listcast::browser {

struct GatewayEntry {
  std::string url;
  // The URL, until a gateway has named the site.
  std::string site;
};

// Returns the URL of each site's first gateway, then of each site's second, and so on.
std::vector<std::string> interleave_sites(const std::vector<GatewayEntry>& gateways);

// The gateways that a session can use. Those that have failed come last, and so does a site in
// which two have failed.
class GatewayList {
 public:
  explicit GatewayList(const std::vector<std::string>& urls);

  size_t get_size() const { return entries_.size(); }
  // Returns the best first.
  std::vector<std::string> list_urls(TimePoint now) const;
  std::vector<std::string> list_urls_across_sites(TimePoint now) const;
  std::string get_site(const std::string& url) const;

  // For a gateway that has failed for a reason of its own, such as a drain.
  void demote_gateway(TimePoint now, const std::string& url) { gateway_failure_times_[url] = now; }
  void demote_site(TimePoint now, const std::string& url);
  // For a failure that the gateway's site may share.
  void add_failure(TimePoint now, const std::string& url);
  void remove_gateway(const std::string& url);

  // Both take a `joined` or `gateways` message. The first learns the sites of the known URLs. The
  // second replaces the list, and prefers the sender's site, in random order.
  void adopt_sites(const nlohmann::json& message);
  void adopt_gateways(const nlohmann::json& message, Random& random);

 private:
  std::vector<GatewayEntry> rank_entries(TimePoint now) const;

  // In the order of preference.
  std::vector<GatewayEntry> entries_;
  std::map<std::string, TimePoint> gateway_failure_times_;
  std::map<std::string, TimePoint> site_failure_times_;
};

}  // namespace listcast::browser
