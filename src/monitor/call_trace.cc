#include "monitor/call_trace.h"

#include <future>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "monitor/browser_index.h"
#include "monitor/call_lookup.h"
#include "monitor/member_names.h"
#include "telemetry/api_format.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

std::set<RelayId> list_relays(const json& roster) {
  std::set<RelayId> relays;
  for (const json& member : roster.at("members")) {
    for (const json& relay : member.at("relays")) relays.insert(RelayId{relay.get<uint16_t>()});
  }
  return relays;
}

std::future<json> request_traces(const admin::AdminClient& client, const json& roster) {
  const admin::QueryParameters query = {{"call_id", roster.at("call_id")}};
  return std::async(std::launch::async, [=] { return client.get_json("/v1/traces", query); });
}

std::map<std::string, std::future<json>> request_flows(const ClusterAccess& access,
                                                       const json& roster) {
  const std::set<RelayId> relays = list_relays(roster);
  std::map<std::string, std::future<json>> responses;
  for (const cluster::RelayNode& relay : access.config.relays) {
    if (!relays.contains(relay.id)) continue;
    responses[relay.name] = request_traces(access.make_client(relay.admin_address), roster);
  }
  return responses;
}

// A member's relays are in the site of its gateway, at least until that site fails.
std::map<std::string, std::future<json>> request_browsers(const ClusterAccess& access,
                                                          const json& roster) {
  const std::set<RelayId> relays = list_relays(roster);
  std::set<std::string> sites;
  for (const cluster::RelayNode& relay : access.config.relays) {
    if (relays.contains(relay.id)) sites.insert(relay.site);
  }
  const auto has_relays = [&](const std::string& site) {
    return std::ranges::count(access.config.relays, site, &cluster::RelayNode::site) > 0;
  };
  std::map<std::string, std::future<json>> responses;
  for (const cluster::GatewayNode& gateway : access.config.gateways) {
    if (!sites.contains(gateway.site) && has_relays(gateway.site)) continue;
    responses[gateway.name] = request_traces(access.make_gateway_client(gateway), roster);
  }
  return responses;
}

// Continues the path of `flow` from the member's relay through its gateway to its browser.
void add_browser_hops(const json& browser, bool is_sender, json& flow) {
  auto& hops = flow.at("hops").get_ref<json::array_t&>();
  json& link = (is_sender ? hops.front() : hops.back()).at("hop");
  link = make_gateway_link(link, browser.at("gateway").at("hop").at("gateway"));
  if (is_sender) {
    hops.insert(hops.begin(), {browser.at("uplink"), browser["gateway"]});
  } else {
    hops.insert(hops.end(), {browser["gateway"], browser.at("downlink")});
  }
  double delivery_ratio = 1;
  for (const json& hop : hops) delivery_ratio *= 1 - hop.at("loss_percent").get<double>() / 100;
  flow["loss_percent"] = telemetry::to_percent(1 - delivery_ratio);
}

// Returns the gateways' errors by name.
json add_browsers(std::map<std::string, std::future<json>>& responses, json& flows) {
  // After a failover, the old gateway may still hold a silent connection.
  const auto count_packets = [](const json& browser) {
    return browser.is_null() ? 0
                             : browser.at("uplink").value("sent", 0.0) +
                                   browser.at("downlink").value("sent", 0.0);
  };
  std::map<json, json> browsers;
  json errors = json::object();
  for (auto& [gateway_name, response] : responses) {
    try {
      const json body = response.get();
      for (const json& browser : body.at("browsers")) {
        json& busiest = browsers[browser.at("member")];
        if (count_packets(browser) >= count_packets(busiest)) busiest = browser;
      }
    } catch (const admin::HttpError& error) {
      errors[gateway_name] = error.what();
    }
  }
  for (json& flow : flows) {
    for (const bool is_sender : {true, false}) {
      const auto browser = browsers.find(flow.at(is_sender ? "sender" : "receiver"));
      if (browser != browsers.end()) add_browser_hops(browser->second, is_sender, flow);
    }
  }
  return errors;
}

}  // namespace

json trace_call(const ClusterAccess& access, const std::string& call_name) {
  const json roster = fetch_roster(access, call_name);
  const CallNames names = parse_call_names(roster);
  auto browser_responses = request_browsers(access, roster);

  // After a reroute, the old and the new path both report for a few seconds.
  std::map<json, json> latest_flows;
  json relay_errors = json::object();
  for (auto& [relay_name, response] : request_flows(access, roster)) {
    try {
      const json body = response.get();
      for (const json& flow : body.at("flows")) {
        if (!names.identities.contains(flow.at("sender")) ||
            !names.identities.contains(flow.at("receiver"))) {
          continue;
        }
        json& latest = latest_flows[{flow["sender"], flow.at("track"), flow["receiver"]}];
        if (latest.is_null() || flow.at("age_s") < latest["age_s"]) latest = flow;
      }
    } catch (const admin::HttpError& error) {
      relay_errors[relay_name] = error.what();
    }
  }
  json flows = json::array();
  for (auto& [key, flow] : latest_flows) flows.push_back(std::move(flow));
  json gateway_errors = add_browsers(browser_responses, flows);
  add_names_recursively(flows, [&](const std::string&) { return &names; });
  return {{"call", roster},
          {"flows", std::move(flows)},
          {"relay_errors", std::move(relay_errors)},
          {"gateway_errors", std::move(gateway_errors)}};
}

}  // namespace listcast::monitor
