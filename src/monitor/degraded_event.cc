#include "monitor/degraded_event.h"

#include <map>
#include <nlohmann/json.hpp>
#include <optional>

#include "telemetry/api_format.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

// In the order of preference.
enum class Relation : uint8_t { kHomeLink, kReverseHomeLink, kNode };

// As for the hops that a relay names.
bool explains_loss(const json& cause, const json& event) {
  return 2 * cause.value("loss_percent", 100.0) >= event.at("loss_percent").get<double>();
}

// Orders the reports of one episode.
std::pair<uint64_t, uint64_t> get_progress(const json& report) {
  return {report.at("lost"), report.value("video_outage_s", uint64_t{0})};
}

// Returns nothing for a link that may not be on the path of `flow`.
std::optional<Relation> find_relation(const json& hop, const json& flow) {
  const json& type = hop.at("type");
  if (type == "relay" || type == "gateway") return Relation::kNode;
  const json member = hop.value("member", json());
  if (member == flow.at(type == "uplink" ? "sender" : "receiver")) return Relation::kHomeLink;
  // Video waits for the feedback on that direction.
  if (member == flow["sender"] || member == flow["receiver"]) return Relation::kReverseHomeLink;
  return std::nullopt;
}

}  // namespace

bool is_receiver_report(const json& event) {
  return event.contains("report");
}

void merge_receiver_reports(json other, json& event) {
  if (get_progress(other.at("report")) > get_progress(event.at("report"))) event.swap(other);
  const auto is_same = [&](const char* field) {
    return other.at("flow").at(field) == event.at("flow").at(field);
  };
  if (has_unknown_hop(event) && is_same("sender") && is_same("track") &&
      explains_loss(other, event)) {
    event["hop"] = other.at("hop");
  }
}

bool has_unknown_hop(const json& event) {
  return event.at("hop").at("type") == telemetry::kUnknownHopType;
}

void name_hop_from_verdicts(const json& verdicts, json& event) {
  // A member's link has a verdict at each relay that it has used, and counts once.
  std::map<Relation, std::map<json, json>> hops;
  for (const json& verdict : verdicts) {
    const json& kind = verdict.at("kind");
    if ((kind != "loss" && kind != "congestion" && kind != "unreachable") ||
        !explains_loss(verdict, event)) {
      continue;
    }
    const json& hop = verdict.at("hop");
    // A browser's own link lies outside the flow, which begins or ends at its gateway.
    if (hop.contains("member") && !hop.contains("relay")) continue;
    if (const std::optional<Relation> relation = find_relation(hop, event.at("flow"))) {
      hops[*relation].emplace(hop.value("member", hop), hop);
    }
  }
  if (hops.empty() || hops.begin()->second.size() > 1) return;
  event["hop"] = hops.begin()->second.begin()->second;
  event["hop"].erase("address");
}

}  // namespace listcast::monitor
