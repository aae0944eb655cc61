#include "cli/event_text.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/table.h"

namespace listcast::cli {
namespace {

using nlohmann::json;

constexpr size_t kMaxListedCallCount = 3;

std::string get_text(const json& object, const char* key) {
  return object.at(key);
}

std::string describe_member(const json& object, const char* id_key, const char* identity_key) {
  return object.value(identity_key, "member " + object.at(id_key).dump());
}

std::string describe_calls(const json& calls) {
  std::vector<std::string> names;
  for (const json& call : calls) {
    if (names.size() == kMaxListedCallCount) {
      return fmt::format("{}, +{}", fmt::join(names, ", "), calls.size() - names.size());
    }
    names.push_back(call.value("call_name", get_text(call, "call_id")));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string describe_failover(const json& event) {
  if (event.at("packet_count") == 0) return "a sender moved to " + get_text(event, "backup_relay");
  return fmt::format("{} packets {}", event.at("packet_count").dump(),
                     event["backup_relay"].is_null()
                         ? "had no route"
                         : "went to " + get_text(event, "backup_relay"));
}

std::string describe_evidence(const json& event) {
  if (event.contains("shards")) {
    return fmt::format("{} shards had no majority; {}", event["shards"].size(),
                       get_text(event, "cause"));
  }
  if (event.contains("backup_relay")) return describe_failover(event);
  if (event.contains("delay_ms")) return "delays of up to " + event["delay_ms"].dump() + " ms";
  if (!event.contains("evidence")) return "no answer";
  const json& evidence = event["evidence"];
  std::string text = fmt::format("{} of {} lost in {} s", evidence.at("lost").dump(),
                                 evidence.at("sent").dump(), evidence.at("window_s").dump());
  if (evidence.contains("residual")) {
    text += fmt::format(", {:.1f}% after repair", evidence["residual"].value("loss_percent", 0.0));
  }
  if (event.contains("recent")) {
    text += fmt::format(", {:.1f}% in the last {} s", event["recent"].value("loss_percent", 0.0),
                        event["recent"].at("window_s").dump());
  }
  if (evidence.contains("uplink_queue_ms")) {
    text +=
        fmt::format(", delayed by {} ms in the uplink and {} ms in the downlink",
                    evidence["uplink_queue_ms"].dump(), evidence.at("downlink_queue_ms").dump());
  }
  const json drops = evidence.value("drops", json::object());
  for (const auto& drop : drops.items())
    text += fmt::format(", {} {}", drop.key(), drop.value().dump());
  if (evidence.contains("worst_stream")) {
    text +=
        fmt::format(", worst stream {:.1f}%", evidence["worst_stream"].value("loss_percent", 0.0));
  }
  if (event.contains("report")) {
    text += fmt::format(", {:.1f}% in the worst 12 s", event.value("loss_percent", 0.0));
  }
  if (event.contains("flow")) {
    text += fmt::format(", {} to {}", describe_member(event["flow"], "sender", "sender_identity"),
                        describe_member(event["flow"], "receiver", "receiver_identity"));
    if (const size_t count = event.value("flows", json::array()).size(); count > 1) {
      text += fmt::format(", the worst of {} flows", count);
    }
  }
  if (event.contains("video_outages"))
    text += fmt::format(", {} s without video", event.at("report").at("video_outage_s").dump());
  return text;
}

}  // namespace

std::string describe_hop(const json& hop) {
  std::string type = hop.at("type");
  if (type == "unknown" || type == "directory") return type;
  if (hop.contains("from")) {
    return fmt::format("link {} -> {}", get_text(hop, "from"), get_text(hop, "to"));
  }
  const std::string node = hop.at(hop.contains("gateway") ? "gateway" : "relay");
  if (type == "all_home_links") return "all home links of gateway " + node;
  if (type == "all_relay_links")
    return (hop.contains("gateway") ? "all relay links of gateway " : "all links of relay ") + node;
  if (!hop.contains("member")) return fmt::format("{} {}", type, node);
  const std::string client = describe_member(hop, "member", "identity");
  if (type == "uplink") return fmt::format("uplink {} -> {}", client, node);
  return fmt::format("{} {} -> {}", type == "client_queue" ? "queue" : "downlink", node, client);
}

std::string format_event_table(const json& events) {
  std::vector<TableRow> rows = {{"STARTED", "FOR", "KIND", "HOP", "LOSS", "EVIDENCE", "CALLS"}};
  for (const json& event : events) {
    const double started_at = event.at("started_at");
    rows.push_back(
        {absl::FormatTime("%Y-%m-%d %H:%M:%S", absl::UnixEpoch() + absl::Seconds(started_at),
                          absl::LocalTimeZone()),
         fmt::format("{:.0f} s", event.at("last_seen_at").get<double>() - started_at),
         event.at("kind"), describe_hop(event.at("hop")),
         event.contains("loss_percent") ? fmt::format("{:.1f}%", event.value("loss_percent", 0.0))
                                        : "-",
         describe_evidence(event) +
             (event.contains("failure") ? ", failure " + get_text(event, "failure") : ""),
         describe_calls(event.at("calls"))});
  }
  return format_table(rows);
}

}  // namespace listcast::cli
