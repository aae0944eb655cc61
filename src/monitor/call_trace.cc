#include "monitor/call_trace.h"

#include <fmt/format.h>

#include <future>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "monitor/browser_index.h"
#include "monitor/call_lookup.h"
#include "monitor/member_names.h"
#include "monitor/trace_states.h"
#include "telemetry/api_format.h"
#include "telemetry/published_verdict.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

bool is_responsive(const json& hop) {
  return hop.value("responsive", true);
}

std::future<json> request_traces(const admin::AdminClient& client, const json& roster) {
  const admin::QueryParameters query = {{"call_id", roster.at("call_id")}};
  // Without a free thread, the request runs in this one.
  return std::async(std::launch::async | std::launch::deferred,
                    [=] { return client.get_json("/v1/traces", query); });
}

// Collects the latest path of each flow from the relays at which the flows leave the overlay.
class FlowReader {
 public:
  FlowReader(const ClusterAccess& access, const json& roster, const CallNames& names)
      : access_(access), roster_(roster), names_(names) {}

  // Asks the selected relays that it has not asked yet.
  void read_flows(const std::function<bool(const cluster::RelayNode&)>& is_selected) {
    std::vector<std::pair<const cluster::RelayNode*, std::future<json>>> responses;
    for (const cluster::RelayNode& relay : access_.config.relays) {
      if (!is_selected(relay) || !asked_relays_.insert(relay.id).second) continue;
      responses.emplace_back(&relay,
                             request_traces(access_.make_client(relay.admin_address), roster_));
    }
    for (auto& [relay, response] : responses) {
      try {
        const json body = response.get();
        add_flows(body.at("flows"));
        // A relay of release 0.5.0 lists only flows.
        if (!body.contains("attachments")) continue;
        observed_relays_.insert(relay->id);
        std::ranges::copy(body["attachments"], std::back_inserter(observations_.attachments));
        std::ranges::copy(body.at("streams"), std::back_inserter(observations_.streams));
      } catch (const admin::HttpError& error) {
        errors_[relay->name] = error.what();
      }
    }
  }

  // Whether media is arriving at a relay that `receiver` answers.
  bool has_current_flow(uint32_t receiver) const {
    return std::ranges::any_of(flows_, [&](const auto& entry) {
      const json& flow = entry.second;
      return flow["receiver"] == receiver && flow["age_s"] <= kMaxCurrentAgeSeconds &&
             is_responsive(flow["hops"].back());
    });
  }

  bool is_heard(uint32_t member) const { return is_member_heard(observations_, member); }

  CallObservations list_observations() const {
    CallObservations observations = observations_;
    for (const json& member : roster_.at("members")) {
      const auto is_observed = [&](uint16_t relay) {
        return observed_relays_.contains(RelayId{relay});
      };
      if (!std::ranges::all_of(member.at("relays").get<std::vector<uint16_t>>(), is_observed)) {
        observations.unobserved_members.insert(member.at("id").get<uint32_t>());
      }
    }
    return observations;
  }

  json list_flows() const {
    json flows = json::array();
    for (const auto& [key, flow] : flows_) flows.push_back(flow);
    return flows;
  }
  const json& get_errors() const { return errors_; }

 private:
  // After a reroute, the old and the new path both report for a few seconds.
  void add_flows(const json& flows) {
    const auto get_rank = [](const json& flow) {
      const double age = flow.at("age_s");
      return std::tuple(age > kMaxCurrentAgeSeconds,
                        !std::ranges::all_of(flow.at("hops"), is_responsive), age);
    };
    for (const json& flow : flows) {
      if (!names_.identities.contains(flow.at("sender")) ||
          !names_.identities.contains(flow.at("receiver"))) {
        continue;
      }
      json& latest = flows_[{flow["sender"], flow.at("track"), flow["receiver"]}];
      if (latest.is_null() || get_rank(flow) < get_rank(latest)) latest = flow;
    }
  }

  const ClusterAccess& access_;
  const json& roster_;
  const CallNames& names_;
  std::set<RelayId> asked_relays_;
  std::set<RelayId> observed_relays_;
  CallObservations observations_;
  std::map<json, json> flows_;
  json errors_ = json::object();
};

std::set<RelayId> list_relays(const json& roster) {
  std::set<RelayId> relays;
  for (const json& member : roster.at("members")) {
    for (const json& relay : member.at("relays")) relays.insert(RelayId{relay.get<uint16_t>()});
  }
  return relays;
}

// A member's relays are in the site of its gateway, until it moves. The gateways of other sites
// are asked if `is_selected`.
std::map<std::string, std::future<json>> request_browsers(
    const ClusterAccess& access, const json& roster, const json& flows,
    const std::function<bool(const std::string&)>& is_selected) {
  const std::set<RelayId> relays = list_relays(roster);
  std::set<std::string> end_relays;
  for (const json& flow : flows) {
    for (const json* hop : {&flow.at("hops").front(), &flow["hops"].back()}) {
      end_relays.insert(hop->at("hop").value("relay", ""));
    }
  }
  std::set<std::string> sites;
  for (const cluster::RelayNode& relay : access.config.relays) {
    if (relays.contains(relay.id) || end_relays.contains(relay.name)) sites.insert(relay.site);
  }
  const auto has_relays = [&](const std::string& site) {
    return std::ranges::count(access.config.relays, site, &cluster::RelayNode::site) > 0;
  };
  std::map<std::string, std::future<json>> responses;
  for (const cluster::GatewayNode& gateway : access.config.gateways) {
    if (!sites.contains(gateway.site) && has_relays(gateway.site) && !is_selected(gateway.name))
      continue;
    responses[gateway.name] = request_traces(access.make_gateway_client(gateway), roster);
  }
  return responses;
}

void update_path_loss(json& flow) {
  double delivery_ratio = 1;
  for (const json& hop : flow.at("hops"))
    delivery_ratio *= 1 - hop.at("loss_percent").get<double>() / 100;
  flow["loss_percent"] = telemetry::to_percent(1 - delivery_ratio);
}

// Continues the path of `flow` from the member's relay through its gateway to its browser.
void add_browser_hops(const json& browser, bool is_sender, json& flow) {
  auto& hops = flow.at("hops").get_ref<json::array_t&>();
  json& link = (is_sender ? hops.front() : hops.back()).at("hop");
  link = telemetry::make_gateway_link(link, browser.at("gateway").at("hop").at("gateway"));
  if (is_sender) {
    hops.insert(hops.begin(), {browser.at("uplink"), browser["gateway"]});
  } else {
    hops.insert(hops.end(), {browser["gateway"], browser.at("downlink")});
  }
  update_path_loss(flow);
}

// No relay sees the packets between two browsers of one gateway, so it lists their streams itself.
void add_local_flows(const std::map<json, json>& browsers, const json& sender, const json& call_id,
                     json& flows, CallObservations& observations) {
  for (json stream : sender.value("streams", json::array())) {
    stream["sender"] = sender.at("member");
    const auto is_same_stream = [&](const json& other) {
      return other.at("sender") == stream["sender"] && other.at("track") == stream.at("track");
    };
    for (const json& member : stream.at("local_receivers")) {
      const auto receiver = browsers.find(member);
      // It may have just moved.
      if (receiver == browsers.end() ||
          receiver->second.at("gateway").at("hop") != sender.at("gateway").at("hop")) {
        continue;
      }
      std::erase_if(flows.get_ref<json::array_t&>(), [&](const json& flow) {
        return is_same_stream(flow) && flow.at("receiver") == member;
      });
      flows.push_back(
          {{"call_id", call_id},
           {"sender", stream["sender"]},
           {"track", stream["track"]},
           {"receiver", member},
           {"local", true},
           {"age_s", stream.at("age_s")},
           {"residual_loss_percent", 0.0},
           {"hops", {sender.at("uplink"), sender["gateway"], receiver->second.at("downlink")}}});
      update_path_loss(flows.back());
    }
    std::erase_if(observations.streams.get_ref<json::array_t&>(), is_same_stream);
    observations.streams.push_back(std::move(stream));
  }
}

// The relays of a silent receiver pass its packets to each other and back.
void remove_loops(json& flow) {
  auto& hops = flow.at("hops").get_ref<json::array_t&>();
  for (auto hop = hops.begin(); hop != hops.end(); ++hop) {
    if (hop->at("hop").at("type") != "relay") continue;
    const auto is_repetition = [&](const json& later) { return later.at("hop") == hop->at("hop"); };
    hops.erase(hop + 1, std::find_if(hops.rbegin(), hops.rend(), is_repetition).base());
  }
}

// A silent link shows no gaps, so it and its flow count as wholly lost.
void mark_silent_hops(json& flow) {
  json& hops = flow.at("hops");
  flow["responsive"] = std::ranges::all_of(hops, is_responsive);
  if (flow["responsive"]) return;
  flow["loss_percent"] = flow["residual_loss_percent"] = 100.0;
  flow.erase("receiver_count");
  const auto mark_lost = [](json& count) {
    count.update({{"received", 0}, {"lost", count.at("sent")}, {"loss_percent", 100.0}});
  };
  for (json& hop : hops) {
    if (is_responsive(hop)) continue;
    mark_lost(hop);
    if (hop.contains("residual")) mark_lost(hop["residual"]);
  }
}

// Returns the gateways' errors by name.
json add_browsers(std::map<std::string, std::future<json>>& responses, const json& roster,
                  json& flows, CallObservations& observations) {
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
        const json& members = roster.at("members");
        if (std::ranges::count(members, browser.at("member"),
                               [](const json& member) { return member.at("id"); }) == 0)
          continue;
        json& busiest = browsers[browser.at("member")];
        if (count_packets(browser) >= count_packets(busiest)) busiest = browser;
      }
    } catch (const admin::HttpError& error) {
      errors[gateway_name] = error.what();
    }
  }
  for (const auto& [member, browser] : browsers) {
    if (!is_responsive(browser.at("uplink")) || !is_responsive(browser.at("downlink"))) {
      observations.silent_browsers.insert(member.get<uint32_t>());
    }
  }
  for (json& flow : flows) {
    for (const bool is_sender : {true, false}) {
      const auto browser = browsers.find(flow.at(is_sender ? "sender" : "receiver"));
      if (browser != browsers.end()) add_browser_hops(browser->second, is_sender, flow);
    }
  }
  for (const auto& [member, browser] : browsers)
    add_local_flows(browsers, browser, roster.at("call_id"), flows, observations);
  return errors;
}

}  // namespace

json trace_call(const ClusterAccess& access, const std::string& call_name,
                const TraceOptions& options) {
  const json roster = fetch_roster(access, call_name);
  const CallNames names = parse_call_names(roster);
  FlowReader reader(access, roster, names);
  const std::set<RelayId> roster_relays = list_relays(roster);
  reader.read_flows([&](const auto& relay) { return roster_relays.contains(relay.id); });
  // The directory learns of a member's move up to minutes later.
  const bool may_have_moved = std::ranges::any_of(names.identities, [&](const auto& member) {
    return (options.receiver.value_or(member.second) == member.second &&
            !reader.has_current_flow(member.first)) ||
           (options.sender == member.second && !reader.is_heard(member.first));
  });
  const CallId call = telemetry::parse_call_id(roster.at("call_id").get<std::string>());
  const auto is_selected = [&](const std::string& node_name) {
    return may_have_moved && options.may_carry_call(node_name, call);
  };
  reader.read_flows([&](const auto& relay) { return is_selected(relay.name); });
  json flows = reader.list_flows();
  json relay_errors = reader.get_errors();
  for (const RelayId relay : roster_relays) {
    if (std::ranges::count(access.config.relays, relay, &cluster::RelayNode::id) == 0) {
      relay_errors[fmt::format("#{}", to_integer(relay))] = "the cluster file lists no such relay";
    }
  }
  auto browser_responses = request_browsers(access, roster, flows, is_selected);
  CallObservations observations = reader.list_observations();
  json gateway_errors = add_browsers(browser_responses, roster, flows, observations);
  json trace = {{"call", roster},
                {"flows", std::move(flows)},
                {"has_telemetry", access.config.relay.telemetry},
                {"relay_errors", std::move(relay_errors)},
                {"gateway_errors", std::move(gateway_errors)}};
  add_trace_states(observations, names.identities, trace);
  for (json& flow : trace["flows"]) {
    remove_loops(flow);
    mark_silent_hops(flow);
  }
  add_names_recursively(trace["flows"], [&](const std::string&) { return &names; });
  return trace;
}

}  // namespace listcast::monitor
