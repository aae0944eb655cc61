#include "telemetry/api_format.h"

#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "telemetry/loss_window.h"
#include "telemetry/published_verdict.h"

namespace listcast::telemetry {
namespace {

using nlohmann::json;

double round_to_thousandths(double value) {
  return std::round(value * 1000) / 1000;
}

json format_stream(const StreamId& stream) {
  return {{"call_id", format_call_id(stream.call)},
          {"sender", to_integer(stream.sender)},
          {"track", to_integer(stream.track)}};
}

json format_stream_loss(const StreamLoss& loss) {
  json result = format_stream(loss.stream);
  result.update(format_loss_count(loss.count));
  return result;
}

json format_window(const LossCount& count) {
  json result = format_loss_count(count);
  result["window_s"] = kWindowSeconds;
  return result;
}

json format_evidence(const Verdict& verdict, bool is_relay) {
  const Evidence& evidence = verdict.detail.total;
  json result = format_loss_count(evidence.count);
  result["window_s"] =
      std::chrono::ceil<std::chrono::seconds>(verdict.period.end - verdict.period.start).count();
  result["worst_window"] = format_window(verdict.detail.peak.count);
  if (verdict.key.hop.type == HopType::kRelay) {
    json& drops = result["drops"] = json::object();
    for (size_t index = 0; index < kRelayFaultCount; ++index) {
      const uint64_t count = evidence.drop_counts[index];
      if (count > 0) drops[std::string(kDropReasonNames[index])] = count;
    }
  } else if (verdict.key.kind == VerdictKind::kLoss && is_relay) {
    result["residual"] = format_loss_count(evidence.residual);
  }
  // A gateway does not measure these delays.
  if (const auto [uplink_delay, downlink_delay] = verdict.detail.max_queue_delays;
      verdict.key.hop.type == HopType::kClientQueue && is_relay) {
    result["uplink_queue_ms"] = std::lround(to_milliseconds(uplink_delay));
    result["downlink_queue_ms"] = std::lround(to_milliseconds(downlink_delay));
  }
  if (evidence.worst_stream) result["worst_stream"] = format_stream_loss(*evidence.worst_stream);
  return result;
}

}  // namespace

double to_percent(double ratio) {
  return round_to_thousandths(100 * ratio);
}

double to_unix_seconds(WallTime time) {
  return round_to_thousandths(to_seconds(time.time_since_epoch()));
}

json format_loss_count(const LossCount& count) {
  const uint64_t sent_count = std::max(count.sent, count.lost);
  return {{"sent", sent_count},
          {"received", sent_count - count.lost},
          {"lost", count.lost},
          {"loss_percent", to_percent(count.get_ratio())}};
}

json format_call_ids(const CallSet& calls) {
  json call_ids = json::array();
  for (const CallId call : calls) call_ids.push_back(format_call_id(call));
  return call_ids;
}

json format_ingress_streams(const std::vector<IngressStream>& streams) {
  json rows = json::array();
  for (const IngressStream& stream : streams) {
    json row = format_stream(stream.stream);
    row.update({{"age_s", round_to_thousandths(to_seconds(stream.age))},
                {"kind", stream.is_video ? "video" : "audio"},
                {"withholds_video", stream.withholds_video},
                {"receivers", stream.receivers}});
    rows.push_back(std::move(row));
  }
  return rows;
}

json format_attachments(const std::vector<AttachmentState>& attachments) {
  json rows = json::array();
  for (const auto& [member, is_responsive, silence] : attachments) {
    rows.push_back({{"member", to_integer(member)},
                    {"responsive", is_responsive},
                    {"silence_s", round_to_thousandths(to_seconds(silence))}});
  }
  return rows;
}

json make_gateway_link(const json& home_link, const std::string& gateway) {
  const bool is_uplink = home_link.at("type") == "uplink";
  const json& relay = home_link.at("relay");
  return {{"type", "gateway_link"},
          {"from", is_uplink ? json(gateway) : relay},
          {"to", is_uplink ? relay : json(gateway)},
          {"gateway", gateway}};
}

std::string ApiFormat::get_relay_name(RelayId relay, TimePoint time) const {
  if (const std::string* name = former_relays_.find_name(relay, time)) return *name;
  const cluster::RelayNode* node = topology_.find_relay(relay);
  return node != nullptr ? node->name : "#" + std::to_string(to_integer(relay));
}

json ApiFormat::format_hop(const PathHop& hop, TimePoint time) const {
  json result = {{"type", kHopTypeNames[to_integer(hop.type)]}};
  if (hop.type == HopType::kRelayLink) {
    result["from"] = get_relay_name(hop.peer.relay, time);
    result["to"] = get_relay_name(hop.relay, time);
    return result;
  }
  if (gateway_name_.empty()) {
    result["relay"] = get_relay_name(hop.relay, time);
  } else {
    result["gateway"] = gateway_name_;
    if (hop.type == HopType::kRelay) result["type"] = "gateway";
  }
  if (is_client_hop(hop.type)) {
    result["call_id"] = format_call_id(hop.peer.call);
    result["member"] = to_integer(hop.peer.member);
  }
  return result;
}

template <typename Key, typename Detail>
json ApiFormat::format_episode(std::string_view kind, const Episode<Key, Detail>& episode,
                               const PathHop& hop, TimePoint hop_time, const CallSet& calls) const {
  json call_list = json::array();
  for (const CallId call : calls) call_list.push_back({{"call_id", format_call_id(call)}});
  return {{"kind", kind},
          {"hop", format_hop(hop, hop_time)},
          {"active", episode.is_active},
          {"started_at", to_unix_seconds(wall_time_ - (now_ - episode.period.start))},
          {"last_seen_at", to_unix_seconds(wall_time_ - (now_ - episode.period.end))},
          {"calls", std::move(call_list)}};
}

json ApiFormat::format_event(const Verdict& verdict) const {
  const PathHop& hop = verdict.key.hop;
  json event = format_episode(kVerdictKindNames[to_integer(verdict.key.kind)], verdict, hop,
                              verdict.period.end, verdict.detail.calls);
  if (!verdict.detail.gateway_name.empty()) {
    event["hop"] = make_gateway_link(event["hop"], verdict.detail.gateway_name);
  }
  if (is_client_hop(hop.type)) {
    event["hop"]["address"] = verdict.detail.client_address.to_string();
  }
  if (verdict.key.kind == VerdictKind::kSlow) {
    event["delay_ms"] = std::lround(to_milliseconds(verdict.detail.max_delay));
    if (const std::optional<TimePoint> time = verdict.detail.stall_time)
      event["last_stall_at"] = to_unix_seconds(wall_time_ - (now_ - *time));
  } else if (verdict.key.kind != VerdictKind::kUnreachable) {
    event["loss_percent"] = to_percent(verdict.detail.total.count.get_ratio());
    event["evidence"] = format_evidence(verdict, gateway_name_.empty());
    if (verdict.is_active) event["recent"] = format_window(verdict.detail.current.count);
  }
  return event;
}

json ApiFormat::format_event(const Degradation& degradation) const {
  const DegradationDetail& detail = degradation.detail;
  const Hop& receiver = degradation.key.receiver;
  const std::optional<PathHop> hop = detail.find_lossy_hop();
  json event =
      format_episode("degraded", degradation, hop.value_or(PathHop{HopType::kRelay, detail.relay}),
                     degradation.period.start, {receiver.call});
  if (!hop) event["hop"]["type"] = kUnknownHopType;
  event["loss_percent"] = to_percent(detail.peak.get_ratio());
  json& evidence = event["evidence"] = format_loss_count(detail.worst_flow.count);
  evidence["window_s"] =
      std::max(std::chrono::ceil<std::chrono::seconds>(detail.duration), 1s).count();
  evidence["worst_window"] = format_window(detail.peak);
  std::set<MemberId> senders;
  for (const StreamLoss& flow : detail.flows) {
    senders.insert(flow.stream.sender);
    event["flows"].push_back(format_stream_loss(flow));
  }
  event["flow"] = format_stream(detail.worst_flow.stream);
  event["flow"].update(
      {{"receiver", to_integer(receiver.member)}, {"degraded_sender_count", senders.size()}});
  uint64_t outage_second_count = 0;
  for (const VideoOutage& outage : detail.video_outages) {
    json entry = format_stream({receiver.call, outage.sender, outage.track});
    entry["duration_s"] = outage.second_count;
    event["video_outages"].push_back(std::move(entry));
    outage_second_count += outage.second_count;
  }
  event["report"] = {{"episode", degradation.key.episode},
                     {"lost", detail.lost_count},
                     {"video_outage_s", outage_second_count}};
  return event;
}

json ApiFormat::format_event(const Failover& failover) const {
  json event = format_episode("failover", failover, {HopType::kRelay, failover.key.primary},
                              failover.period.end, {failover.key.call});
  const RelayId backup = failover.key.backup;
  event["backup_relay"] =
      backup == kNoRelay ? json() : json(get_relay_name(backup, failover.period.end));
  event["packet_count"] = failover.detail.packet_count;
  if (const auto member = failover.detail.reporting_member)
    event["reporting_member"] = to_integer(*member);
  return event;
}

json ApiFormat::format_measurement(const HopMeasurement& measurement) const {
  json row = format_loss_count(measurement.count);
  // A browser does not report what its own repair achieves.
  if (gateway_name_.empty()) row["residual"] = format_loss_count(measurement.residual);
  row["hop"] = format_hop(measurement.hop);
  row["responsive"] = measurement.is_responsive;
  if (measurement.hop.type != HopType::kRelay) {
    row["delay_ms"] = round_to_thousandths(to_milliseconds(measurement.delay));
  }
  return row;
}

json ApiFormat::format_trace(const Trace& trace) const {
  json flow = format_stream(trace.stream);
  flow["receiver"] = to_integer(trace.receiver);
  flow["age_s"] = round_to_thousandths(to_seconds(trace.age));
  flow["loss_percent"] = to_percent(compute_path_loss_ratio(trace.hops, &HopMeasurement::count));
  flow["residual_loss_percent"] = to_percent(compute_residual_loss_ratio(trace));
  if (trace.receiver_count) flow["receiver_count"] = format_loss_count(*trace.receiver_count);
  for (const HopMeasurement& measurement : trace.hops) {
    flow["hops"].push_back(format_measurement(measurement));
  }
  return flow;
}

json ApiFormat::format_link(const LinkSnapshot& link) const {
  return {{"neighbor", get_relay_name(link.neighbor)},
          {"responsive", link.is_responsive},
          {"avoided", link.is_avoided},
          {"rtt_ms", round_to_thousandths(to_milliseconds(link.rtt))},
          {"inbound", format_loss_count(link.inbound_window)},
          {"outbound", format_loss_count(link.outbound_window)},
          {"sent_record_count", link.sent_record_count}};
}

}  // namespace listcast::telemetry
