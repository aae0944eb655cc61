// Which nodes, participants and hops were faulted when, derived from the applied fault steps.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <variant>
#include <vector>

#include "lab/check/intervals.h"
#include "lab/history/history.h"
#include "lab/scenario/scenario.h"

namespace listcast::lab::check {

// Packets sent this long before a leave or a fault may still be in flight when it happens.
inline constexpr int64_t kFlightNs = kSecond;

// A node's name or a participant's number.
using Endpoint = std::variant<std::string, uint32_t>;

// One fault step, from when it was applied until its heal.
struct FaultSpan {
  size_t fault = 0;
  FaultAction action = FaultAction::kKill;
  Interval interval;
  std::map<Endpoint, Interval> targets;  // Each until its own resume or restart. Or side a.
  std::set<Endpoint> side_b;
  std::set<history::Hop> hops;
};

class FaultModel {
 public:
  // One direction of a participant's media went through `relay`. An empty name means none.
  struct Use {
    Interval interval;
    std::string relay;
    // Of a WebRTC participant. Its relay is not observed, so its uses are all that are possible.
    std::string gateway;
  };

  // The first and last relay of a flow during `interval`. An empty name means none.
  struct Path {
    const std::string& get_first_server() const {
      return ingress_gateway.empty() ? ingress : ingress_gateway;
    }
    const std::string& get_last_server() const {
      return egress_gateway.empty() ? egress : egress_gateway;
    }

    Interval interval;
    std::string ingress;
    std::string egress;
    std::string ingress_gateway;
    std::string egress_gateway;
  };

  FaultModel(const Scenario& scenario, const history::History& history);

  // In order of their start.
  const std::vector<FaultSpan>& get_spans() const { return spans_; }
  bool is_gateway(const std::string& node) const { return gateways_.contains(node); }
  // Killed or paused.
  const IntervalSet& get_downtime(const Endpoint& endpoint) const;
  // Killed, paused, stalled or overloaded.
  IntervalSet get_failure_time(const std::string& relay) const;
  // The participant could not exchange datagrams with a connected majority of directory replicas.
  const IntervalSet& get_time_without_majority(uint32_t participant) const;
  std::span<const Use> get_uses(uint32_t participant, bool is_uplink) const;
  // The relays and gateways that carried the participant's media during `interval`, in either
  // direction.
  std::set<std::string> get_used_servers(uint32_t participant, const Interval& interval) const;
  std::vector<Path> list_paths(uint32_t sender, uint32_t receiver,
                               const Interval& interval = {}) const;
  // When media from `sender` to `receiver` used something that `span` had faulted.
  IntervalSet get_faulted_use(const FaultSpan& span, uint32_t sender, uint32_t receiver) const;
  // What exclude_faulted_flows leaves out: that time for every span, on the flow's usual route or
  // on a detour, with the margins before and after.
  IntervalSet get_faulted_time(uint32_t sender, uint32_t receiver) const;

 private:
  void apply_step(const history::AppliedFault& step);
  void add_gateway_uses(const history::History& history);
  void add_possible_relays(const history::GatewayUse& use, const Interval& interval);
  bool is_connected(const Endpoint& first, const Endpoint& second, int64_t time_ns) const;
  bool has_majority(const Endpoint& participant, int64_t time_ns) const;
  IntervalSet find_time_without_majority(const Endpoint& participant, bool uses_webrtc) const;
  bool may_use_link(const history::Hop& link, const Path& path) const;
  bool is_route_faulted(const FaultSpan& span, const Path& path) const;
  IntervalSet get_detour_time(const Path& path) const;

  const Scenario& scenario_;
  std::map<std::string, size_t> node_sites_;
  std::vector<history::Node> replicas_;
  std::set<std::string> gateways_;
  std::unordered_set<uint32_t> webrtc_participants_;
  std::vector<FaultSpan> spans_;
  std::map<Endpoint, IntervalSet> downtime_;
  IntervalSet relay_failure_instants_;
  std::map<std::pair<uint32_t, bool>, std::vector<Use>> uses_;
  // Participants that no network fault names share common_time_without_majority_.
  std::unordered_map<uint32_t, IntervalSet> time_without_majority_;
  // Indexed by uses_webrtc.
  std::array<IntervalSet, 2> common_time_without_majority_;
};

}  // namespace listcast::lab::check
