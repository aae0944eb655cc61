#include "lab/scenario/timeline_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

namespace listcast::lab {
namespace {

using Keys = std::vector<std::string_view>;

// On real processes it starves every other process on its CPUs too.
constexpr double kMaxHostStallMs = 10'000;

// Each table is in the order of its enumeration.
constexpr std::string_view kActionNames[] = {"kill",
                                             "pause",
                                             "resume",
                                             "restart",
                                             "restart_with_empty_disk",
                                             "restart_with_old_disk",
                                             "partition",
                                             "link_loss",
                                             "link_delay",
                                             "link_rate",
                                             "relay_overload",
                                             "relay_stall",
                                             "host_stall",
                                             "heal",
                                             "drain"};
constexpr std::string_view kTargetTypeNames[] = {
    "relay",      "relay_machine",      "relay_link",   "site_link", "home_link",   "site",
    "all_relays", "directory_replicas", "participants", "gateway",   "gateway_link"};
constexpr std::string_view kSelectionNames[] = {"busiest", "least_busy_active", "all", "leader"};
constexpr std::string_view kDirectionNames[] = {"up", "down"};
constexpr std::string_view kOperationNames[] = {"source_specific_leave", "leave_and_rejoin",
                                                "move_to_other_call", "repeat_join",
                                                "read_membership"};
constexpr std::string_view kRebindNames[] = {"port", "address_and_port"};

void check_keys(const JsonField& field, Keys common_keys, const Keys& specific_keys) {
  common_keys.insert(common_keys.end(), specific_keys.begin(), specific_keys.end());
  field.check_keys(common_keys);
}

class TimelineParser {
 public:
  explicit TimelineParser(Scenario& scenario) : scenario_(scenario) {}

  void parse_root(const JsonField& root) {
    const std::vector<JsonField> faults = root.get_list("faults");
    for (const JsonField& field : faults) scenario_.faults.push_back(parse_fault(field));
    for (size_t index = 0; index < faults.size(); ++index) {
      Fault& fault = scenario_.faults[index];
      if (fault.action != FaultAction::kHeal) continue;
      const JsonField id = faults[index]["target"]["fault"];
      fault.healed_fault = get_fault_index(id, scenario_.faults);
      if (scenario_.faults[fault.healed_fault].at_s > fault.at_s) {
        id.throw_error(fmt::format("fault \"{}\" starts after its heal", id.get_string()));
      }
    }
    if (const auto churn = root.find_key("churn")) {
      churn->check_keys({"phases", "events"});
      for (const JsonField& field : churn->get_list("phases")) {
        scenario_.churn_phases.push_back(parse_phase(field));
      }
      for (const JsonField& field : churn->get_list("events")) {
        scenario_.churn_events.push_back(parse_event(field));
      }
    }
    for (const JsonField& field : root["home_links"].get_list("nat_rebinds")) {
      field.check_keys({"at_s", "target", "change"});
      scenario_.home_links.nat_rebinds.push_back({field["at_s"].get_number(),
                                                  parse_participants(field["target"]),
                                                  field["change"].get_choice<bool>(kRebindNames)});
    }
    for (const JsonField& use : alias_uses_) {
      if (!aliases_.contains(use.get_string())) {
        use.throw_error(fmt::format("unknown alias \"{}\"", use.get_string()));
      }
    }
  }

 private:
  // An alias is written as a string or as {"ref": ALIAS}.
  std::string parse_alias_use(const JsonField& field) {
    if (!field.is_string()) field.check_keys({"ref"});
    alias_uses_.push_back(field.is_string() ? field : field["ref"]);
    return alias_uses_.back().get_string();
  }

  static Selection parse_selection(const JsonField& field, Selection first, Selection second) {
    const auto select = field.find_key("select");
    if (!select) return first;
    const std::string_view names[] = {kSelectionNames[static_cast<size_t>(first)],
                                      kSelectionNames[static_cast<size_t>(second)]};
    return select->get_choice<bool>(names) ? second : first;
  }

  Target parse_participants(const JsonField& field) {
    Target target = parse_target(field);
    if (target.type != TargetType::kParticipants && target.type != TargetType::kReference) {
      field.throw_error(
          fmt::format("expected participants, got type \"{}\"", field["type"].get_string()));
    }
    return target;
  }

  Target parse_target(const JsonField& field) {
    Target target;
    if (field.is_string()) {
      if (field.get_string() == "all") return {.type = TargetType::kParticipants};
      target.reference = parse_alias_use(field);
      return target;
    }
    target.alias = field.get_string_or_empty("alias");
    if (!target.alias.empty()) aliases_.insert(target.alias);
    if (const auto reference = field.find_key("ref")) {
      field.check_keys({"ref", "alias"});
      target.reference = parse_alias_use(*reference);
      return target;
    }
    target.type = static_cast<TargetType>(1 + field["type"].get_choice<size_t>(kTargetTypeNames));
    const auto allow_keys = [&](const Keys& keys) { check_keys(field, {"type", "alias"}, keys); };
    switch (target.type) {
      case TargetType::kRelay:
      case TargetType::kGateway:
      case TargetType::kRelayMachine:
        allow_keys({"site", "select", "excluding"});
        target.site = field.find_index("site", scenario_.sites);
        target.select = parse_selection(field, Selection::kBusiest, Selection::kLeastBusyActive);
        for (const JsonField& alias : field.get_list("excluding")) {
          target.excluding.push_back(parse_alias_use(alias));
        }
        break;
      case TargetType::kRelayLink:
      case TargetType::kGatewayLink:
      case TargetType::kSiteLink:
        if (target.type == TargetType::kSiteLink) {
          allow_keys({"from_site", "to_site"});
        } else if (target.type == TargetType::kRelayLink) {
          allow_keys({"from_site", "to_site", "select"});
        } else {
          allow_keys({"from_site", "to_site", "select", "direction"});
          target.direction = field["direction"].get_choice<Direction>(kDirectionNames);
        }
        if (target.type != TargetType::kSiteLink) {
          target.select = parse_selection(field, Selection::kBusiest, Selection::kLeastBusyActive);
        }
        target.from_site = field["from_site"].get_index(scenario_.sites);
        target.to_site = field["to_site"].get_index(scenario_.sites);
        break;
      case TargetType::kHomeLink:
        allow_keys({"direction", "of"});
        target.direction = field["direction"].get_choice<Direction>(kDirectionNames);
        target.of.push_back(parse_participants(field["of"]));
        break;
      case TargetType::kSite:
        allow_keys({"site"});
        target.site = field["site"].get_index(scenario_.sites);
        break;
      case TargetType::kDirectoryReplicas:
        allow_keys({"sites", "select"});
        target.select = parse_selection(field, Selection::kAll, Selection::kLeader);
        if (field.find_key("sites").has_value() == field.find_key("select").has_value()) {
          field.throw_error(R"(expected exactly one of "sites" and "select")");
        }
        target.sites = field.get_indexes("sites", scenario_.sites);
        if (field.find_key("select") && target.select == Selection::kAll) {
          target.sites = scenario_.replica_sites;
        }
        break;
      case TargetType::kParticipants:
        allow_keys({"count", "share", "group", "site", "home_link_class", "with_peer_in_site",
                    "attached_to", "peers_of"});
        parse_participant_criteria(field, target);
        break;
      case TargetType::kAllRelays:
      case TargetType::kReference:
        allow_keys({});
    }
    check_gateway_site(field, target);
    return target;
  }

  void check_gateway_site(const JsonField& field, const Target& target) const {
    std::optional<size_t> site = target.site;
    if (target.type == TargetType::kGatewayLink) {
      site = target.direction == Direction::kUp ? target.from_site : target.to_site;
    } else if (target.type != TargetType::kGateway) {
      return;
    }
    for (size_t index = 0; index < scenario_.sites.size(); ++index) {
      if (index == site.value_or(index) && scenario_.sites[index].gateway_count > 0) return;
    }
    field.throw_error(site ? fmt::format("site \"{}\" has no gateway", scenario_.sites[*site].name)
                           : "no site has a gateway");
  }

  void parse_participant_criteria(const JsonField& field, Target& target) {
    target.count = field.find_integer("count");
    if (const auto share = field.find_key("share")) {
      if (target.count) field.throw_error(R"(expected at most one of "count" and "share")");
      target.share = share->get_number(0, 1);
    }
    target.group = field.find_index("group", scenario_.calls);
    target.site = field.find_index("site", scenario_.sites);
    target.home_link_class = field.find_index("home_link_class", scenario_.home_links.classes);
    target.with_peer_in_site = field.find_index("with_peer_in_site", scenario_.sites);
    if (const auto alias = field.find_key("attached_to")) {
      target.attached_to = parse_alias_use(*alias);
    }
    if (const auto alias = field.find_key("peers_of")) target.peers_of = parse_alias_use(*alias);
  }

  std::vector<Target> parse_side(const JsonField& field, std::string_view key) {
    std::vector<Target> side;
    for (const JsonField& element : field.get_list(key)) side.push_back(parse_target(element));
    if (side.empty()) field.throw_error(fmt::format("missing key \"{}\"", key));
    return side;
  }

  Fault parse_fault(const JsonField& field) {
    Fault fault;
    fault.action = field["action"].get_choice<FaultAction>(kActionNames);
    const auto allow_keys = [&](const Keys& keys) {
      check_keys(field, {"at_s", "action", "target", "id"}, keys);
    };
    switch (fault.action) {
      case FaultAction::kKill:
      case FaultAction::kRestart:
      case FaultAction::kRestartWithEmptyDisk:
        allow_keys({"silent", "drop_unsynced_writes"});
        break;
      case FaultAction::kRestartWithOldDisk:
        allow_keys({"silent", "drop_unsynced_writes", "snapshot_at_s"});
        fault.snapshot_at_s =
            field["snapshot_at_s"].get_number(-scenario_.warmup_s, field["at_s"].get_number());
        break;
      case FaultAction::kPartition:
        allow_keys({"one_way"});
        field["target"].check_keys({"side_a", "side_b", "one_way"});
        fault.side_a = parse_side(field["target"], "side_a");
        fault.side_b = parse_side(field["target"], "side_b");
        fault.one_way = field.get_flag("one_way") || field["target"].get_flag("one_way");
        break;
      case FaultAction::kLinkLoss:
        allow_keys({"loss_percent", "mean_burst_packets", "min_packet_bytes"});
        fault.loss_percent = field["loss_percent"].get_number(0, 100);
        fault.mean_burst_packets = field.get_number_or("mean_burst_packets", 1, 1);
        fault.min_packet_bytes = field.find_integer("min_packet_bytes").value_or(0);
        break;
      case FaultAction::kLinkDelay:
        allow_keys({"added_delay_ms"});
        fault.added_delay_ms = field["added_delay_ms"].get_number();
        break;
      case FaultAction::kLinkRate:
        allow_keys({"rate_mbps", "rate_fraction"});
        if (const auto fraction = field.find_key("rate_fraction")) {
          if (field.find_key("rate_mbps")) {
            field.throw_error(R"(expected exactly one of "rate_mbps" and "rate_fraction")");
          }
          fault.rate_fraction = fraction->get_positive_number();
        } else {
          fault.rate_mbps = field["rate_mbps"].get_positive_number();
        }
        break;
      case FaultAction::kRelayStall:
        allow_keys({"pause_ms", "period_ms"});
        fault.period_ms = field["period_ms"].get_number(1);
        fault.pause_ms = field["pause_ms"].get_positive_number(fault.period_ms);
        break;
      case FaultAction::kHostStall:
        field.check_keys({"at_s", "action", "id", "pause_ms", "simulated_utilization"});
        fault.pause_ms = field["pause_ms"].get_positive_number(kMaxHostStallMs);
        fault.simulated_utilization = field["simulated_utilization"].get_positive_number(1);
        break;
      case FaultAction::kRelayOverload:
        allow_keys({"cpu_quota_fraction"});
        fault.cpu_quota_fraction = field["cpu_quota_fraction"].get_positive_number();
        break;
      case FaultAction::kHeal:
        allow_keys({});
        field["target"].check_keys({"fault"});
        break;
      case FaultAction::kDrain:
      case FaultAction::kPause:
      case FaultAction::kResume:
        allow_keys({});
    }
    fault.at_s = field["at_s"].get_number();
    fault.silent = field.get_flag("silent");
    fault.drop_unsynced_writes = field.get_flag("drop_unsynced_writes");
    fault.id = field.get_string_or_empty("id");
    if (!fault.id.empty() && std::ranges::count(scenario_.faults, fault.id, &Fault::id) > 0) {
      field["id"].throw_error(fmt::format("duplicate id \"{}\"", fault.id));
    }
    if (fault.action != FaultAction::kPartition && fault.action != FaultAction::kHeal &&
        fault.action != FaultAction::kHostStall) {
      fault.target = parse_target(field["target"]);
    }
    if (fault.rate_fraction && fault.target.type != TargetType::kSiteLink) {
      field["rate_fraction"].throw_error(R"(expected a target of type "site_link")");
    }
    return fault;
  }

  ChurnPhase parse_phase(const JsonField& field) const {
    field.check_keys({"from_s", "to_s", "joins_per_s", "leaves_per_s",
                      "source_specific_leaves_per_s", "source_specific_joins_per_s", "group",
                      "whole_calls"});
    const double from_s = field["from_s"].get_number(-scenario_.warmup_s);
    return {from_s,
            field["to_s"].get_number(from_s),
            field.get_number_or("joins_per_s", 0),
            field.get_number_or("leaves_per_s", 0),
            field.get_number_or("source_specific_leaves_per_s", 0),
            field.get_number_or("source_specific_joins_per_s", 0),
            field.find_index("group", scenario_.calls),
            field.get_flag("whole_calls")};
  }

  ChurnEvent parse_event(const JsonField& field) {
    ChurnEvent event;
    event.operation = field["operation"].get_choice<ChurnOperation>(kOperationNames);
    const auto allow_keys = [&](const Keys& keys) {
      check_keys(field, {"at_s", "target", "spread_s", "operation"}, keys);
    };
    switch (event.operation) {
      case ChurnOperation::kSourceSpecificLeave:
        allow_keys({"source_count", "sources", "remaining_source_count"});
        event.source_count = field.find_integer("source_count");
        event.remaining_source_count = field.find_integer("remaining_source_count");
        if (const auto sources = field.find_key("sources")) {
          event.sources = parse_participants(*sources);
        }
        if (std::ranges::count(std::array{event.source_count.has_value(), event.sources.has_value(),
                                          event.remaining_source_count.has_value()},
                               true) != 1) {
          field.throw_error(
              R"(expected exactly one of "source_count", "sources" and "remaining_source_count")");
        }
        break;
      case ChurnOperation::kLeaveAndRejoin:
        allow_keys({"interval_ms"});
        event.interval_ms = field.get_number_or("interval_ms", 0);
        break;
      case ChurnOperation::kRepeatJoin:
      case ChurnOperation::kReadMembership:
        allow_keys({"request_count"});
        event.request_count = field.find_integer("request_count");
        break;
      case ChurnOperation::kMoveToOtherCall:
        allow_keys({});
    }
    event.at_s = field["at_s"].get_number();
    event.spread_s = field.get_number_or("spread_s", 0);
    event.target = parse_participants(field["target"]);
    return event;
  }

  Scenario& scenario_;
  std::set<std::string> aliases_;
  std::vector<JsonField> alias_uses_;
};

}  // namespace

std::string_view get_name(FaultAction action) {
  return kActionNames[static_cast<size_t>(action)];
}

void parse_timeline(const JsonField& root, Scenario& scenario) {
  TimelineParser(scenario).parse_root(root);
}

size_t get_fault_index(const JsonField& field, const std::vector<Fault>& faults) {
  const std::string id = field.get_string();
  const auto match = std::ranges::find(faults, id, &Fault::id);
  if (id.empty() || match == faults.end()) {
    field.throw_error(fmt::format("unknown fault id \"{}\"", id));
  }
  return match - faults.begin();
}

}  // namespace listcast::lab
