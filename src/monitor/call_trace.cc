#include "monitor/call_trace.h"

#include <future>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "monitor/call_lookup.h"
#include "monitor/member_names.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

std::map<std::string, std::future<json>> request_traces(const ClusterAccess& access,
                                                        const json& roster) {
  std::set<RelayId> relays;
  for (const json& member : roster.at("members")) {
    for (const json& relay : member.at("relays")) relays.insert(RelayId{relay.get<uint16_t>()});
  }
  const admin::QueryParameters query = {{"call_id", roster.at("call_id")}};
  std::map<std::string, std::future<json>> responses;
  for (const cluster::RelayNode& relay : access.config.relays) {
    if (!relays.contains(relay.id)) continue;
    responses[relay.name] =
        std::async(std::launch::async, [query, client = access.make_client(relay.admin_address)] {
          return client.get_json("/v1/traces", query);
        });
  }
  return responses;
}

}  // namespace

json trace_call(const ClusterAccess& access, const std::string& call_name) {
  const json roster = fetch_roster(access, call_name);
  const CallNames names = parse_call_names(roster);

  // After a reroute, the old and the new path both report for a few seconds.
  std::map<json, json> latest_flows;
  json relay_errors = json::object();
  for (auto& [relay_name, response] : request_traces(access, roster)) {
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
  add_names_recursively(flows, [&](const std::string&) { return &names; });
  return {{"call", roster}, {"flows", std::move(flows)}, {"relay_errors", std::move(relay_errors)}};
}

}  // namespace listcast::monitor
