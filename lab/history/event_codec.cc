#include "lab/history/event_codec.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>

namespace listcast::lab::history {
namespace {

// Each table is in the order of its enumeration, or of the alternatives of Event.
constexpr std::string_view kNodeRoleNames[] = {"relay", "gateway", "directory"};
constexpr std::string_view kRequestKindNames[] = {"join",        "leave",       "source_leave",
                                                  "source_join", "repeat_join", "read"};
constexpr std::string_view kResultNames[] = {"saved", "refused", "unknown"};
constexpr std::string_view kHopKindNames[] = {"uplink", "downlink", "relay", "relay_link"};
constexpr std::string_view kEventNames[] = {"node",
                                            "call",
                                            "participant",
                                            "incarnation",
                                            "request",
                                            "outcome",
                                            "roster",
                                            "removal",
                                            "final_call",
                                            "fault",
                                            "relay_use",
                                            "hop_sample",
                                            "cpu_sample",
                                            "verdict",
                                            "verdict_poll",
                                            "history_row",
                                            "history_read",
                                            "directory_load",
                                            "validity",
                                            "run_error",
                                            "keyframe_request",
                                            "mute",
                                            "shared_link",
                                            "client_load",
                                            "bottleneck_sample",
                                            "observed_loss",
                                            "stall",
                                            "discard_sample",
                                            "capacity_verdict",
                                            "gateway_use",
                                            "starvation",
                                            "discard_verdict",
                                            "gateway_connection",
                                            "node_start",
                                            "machine_load",
                                            "process_load",
                                            "link_load"};
static_assert(std::size(kEventNames) == std::variant_size_v<Event>);

size_t find_name(const nlohmann::json& value, std::span<const std::string_view> names) {
  const auto match = std::ranges::find(names, value.get_ref<const std::string&>());
  if (match == names.end()) throw std::runtime_error("unknown name " + value.dump());
  return match - names.begin();
}

}  // namespace

// The library's own enumeration macro maps an unknown name to the first value without an error.
#define LISTCAST_DEFINE_ENUM_NAMES(Enum)                                                \
  void to_json(nlohmann::json& json, Enum value) {                                      \
    json = k##Enum##Names[static_cast<size_t>(value)];                                  \
  }                                                                                     \
  void from_json(const nlohmann::json& json, std::add_lvalue_reference_t<Enum> value) { \
    value = static_cast<Enum>(find_name(json, k##Enum##Names));                         \
  }

LISTCAST_DEFINE_ENUM_NAMES(NodeRole)
LISTCAST_DEFINE_ENUM_NAMES(RequestKind)
LISTCAST_DEFINE_ENUM_NAMES(Result)
LISTCAST_DEFINE_ENUM_NAMES(HopKind)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Node, name, role, site)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Call, call, name, group)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Participant, participant, site, media_profile, home_link_class,
                                   uses_webrtc)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Incarnation, incarnation, participant, call)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Request, time_ns, request, incarnation, kind, source)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outcome, time_ns, request, incarnation, result, call_id, version,
                                   member)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RosterMember, participant, member, excluded_sources)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Roster, time_ns, incarnation, call_id, version, members)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Removal, time_ns, incarnation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FinalCall, call, call_id, version, members)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Hop, kind, participant, from, to)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Endpoints, nodes, participants)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AppliedFault, time_ns, fault, target, side_b, hops)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RelayUse, time_ns, participant, is_uplink, relay)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GatewayUse, time_ns, participant, gateway, relays)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HopSample, time_ns, from_ns, hop, packet_count, dropped_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CpuSample, time_ns, node, cpu_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Verdict, time_ns, hop, is_loss)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CapacityVerdict, time_ns, hop)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VerdictPoll, time_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HistoryRow, time_ns, from_ns, call, kind, hop, lost_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HistoryRead, call)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DirectoryLoad, time_ns, request_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Validity, component, lateness_p99_ms, packet_count,
                                   dropped_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunError, message)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeyframeRequest, time_ns, incarnation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Mute, time_ns, incarnation, is_muted)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SharedLink, participant, first_participant)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClientLoad, time_ns, datagram_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BottleneckSample, time_ns, fault, offered_bytes, capacity_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ObservedLoss, time_ns, from_ns, hops)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Stall, time_ns, from_ns, machine)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiscardSample, time_ns, from_ns, relay, discarded_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Starvation, time_ns, from_ns, relay, wait_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiscardVerdict, time_ns, relay)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GatewayConnection, time_ns, participant, gateway)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkLoad, time_ns, from_ns, machine, role, packet_count,
                                   byte_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeStart, time_ns, from_ns, node, machine)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MachineLoad, time_ns, from_ns, machine, role, cpu_count, user_ns,
                                   kernel_ns, interrupt_ns, disk_wait_ns, steal_ns, sent_bytes,
                                   packet_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessLoad, time_ns, from_ns, machine, role, user_ns, kernel_ns,
                                   wait_ns, resident_bytes)

namespace {

template <size_t kIndex = 0>
Event decode_alternative(size_t index, const nlohmann::json& json) {
  if constexpr (kIndex + 1 < std::variant_size_v<Event>) {
    if (index != kIndex) return decode_alternative<kIndex + 1>(index, json);
  }
  return json.get<std::variant_alternative_t<kIndex, Event>>();
}

// The library would cast a floating-point number to an integer field without a range check.
nlohmann::json parse_event_json(std::string_view line) {
  std::string key;
  return nlohmann::json::parse(line, [&](int /*depth*/, nlohmann::json::parse_event_t event,
                                         const nlohmann::json& value) {
    if (event == nlohmann::json::parse_event_t::key) value.get_to(key);
    if (value.is_number_float() && !key.ends_with("_s") && !key.ends_with("_ms")) {
      throw std::runtime_error(fmt::format("'{}' is {}, not a 64-bit integer", key, value.dump()));
    }
    return true;
  });
}

}  // namespace

std::string encode_event(const Event& event) {
  nlohmann::json json = std::visit([](const auto& value) { return nlohmann::json(value); }, event);
  json["type"] = kEventNames[event.index()];
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Event decode_event(std::string_view line) {
  try {
    const nlohmann::json json = parse_event_json(line);
    return decode_alternative(find_name(json.at("type"), kEventNames), json);
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(error.what());
  }
}

std::string format_hop(const Hop& hop) {
  if (hop.kind == HopKind::kRelay) return "relay " + hop.from;
  if (hop.kind == HopKind::kRelayLink) return fmt::format("link {} -> {}", hop.from, hop.to);
  return fmt::format("{} of participant {}", kHopKindNames[static_cast<size_t>(hop.kind)],
                     hop.participant);
}

}  // namespace listcast::lab::history
