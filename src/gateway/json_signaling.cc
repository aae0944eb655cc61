#include "gateway/json_signaling.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "auth/profile.h"
#include "client/client_core.h"
#include "gateway/json_requests.h"
#include "gateway/json_text.h"
#include "gateway/placement.h"
#include "gateway/resumption_record.h"
#include "telemetry/published_verdict.h"

namespace listcast::gateway {
namespace {

using nlohmann::json;

template <typename Value>
json describe_optional(const std::optional<Value>& value) {
  return value ? json(*value) : json(nullptr);
}

json describe(const SourceDescription& source) {
  return {
      {"track_id", source.track_id}, {"kind", source.kind == TrackKind::kAudio ? "audio" : "video"},
      {"codec", source.codec},       {"label", source.label},
      {"muted", source.is_muted},    {"layer_count", source.layer_count}};
}

json describe(const ParticipantDescription& participant);

json describe(const Receipt& receipt) {
  return {{"member_id", receipt.member_id}, {"sequence", describe_optional(receipt.sequence)}};
}

json describe(const IncomingMessage& message) {
  return {{"member_id", message.member_id},
          {"identity", message.identity},
          {"sequence", message.sequence},
          {"text", message.text}};
}

json describe(const MemberQuality& member) {
  constexpr std::array kNames{"excellent", "good", "poor", "lost", "unknown"};
  const std::optional<LossyHop>& hop = member.lossy_hop;
  return {{"member_id", member.member_id},
          {"quality", kNames[to_integer(member.quality)]},
          {"loss", member.loss},
          {"lossy_hop", hop ? json{{"kind", hop->kind}, {"name", hop->name}} : json(nullptr)},
          {"stalled_track_ids", member.stalled_track_ids}};
}

template <typename Element>
json describe_list(const std::vector<Element>& elements) {
  json list = json::array();
  for (const Element& element : elements) list.push_back(describe(element));
  return list;
}

// Omits what is empty, as most of it is in most calls.
void add_room_state(const Profile& profile, SourceMask muted_sources, json& entry) {
  if (profile != Profile{}) {
    entry["profile"] = {
        {"name", profile.name}, {"metadata", profile.metadata}, {"attributes", profile.attributes}};
  }
  if (muted_sources != 0) entry["muted_sources"] = auth::list_source_names(muted_sources);
}

json describe(const ParticipantDescription& participant) {
  json entry = {{"member_id", participant.member_id},
                {"identity", participant.identity},
                {"metadata", describe_optional(participant.metadata)},
                {"tracks", describe_list(participant.tracks)}};
  if (participant.has_outdated_tracks) entry["has_outdated_tracks"] = true;
  add_room_state(participant.profile, participant.muted_sources, entry);
  return entry;
}

json describe(const GatewaysEvent& event) {
  return {{"type", "gateways"},
          {"gateway", event.gateway},
          {"gateways", describe_gateways(event.gateways)},
          {"standby_sites", event.standby_sites}};
}

json describe(const JoinedEvent& event) {
  json message = describe(event.gateways);
  message.update({{"type", "joined"},
                  {"call", event.call},
                  {"identity", event.identity},
                  {"member_id", event.member_id},
                  {"call_id", telemetry::format_call_id(CallId{event.call_id})},
                  {"roster_version", event.roster_version}});
  return message;
}

json describe(const RedirectEvent& event) {
  json message = describe(event.gateways);
  message["type"] = "redirect";
  return message;
}

json describe(const ConfirmJoinEvent& /*event*/) {
  return {{"type", "confirm_join"}};
}

json describe(const ProbeResultEvent& event) {
  json message = {{"type", "probe_result"},
                  {"reaches_cluster", event.reaches_cluster},
                  {"has_room", event.has_room}};
  if (event.roster_version) message["roster_version"] = *event.roster_version;
  return message;
}

json describe(const StandbyReadyEvent& event) {
  return {{"type", "standby_ready"}, {"gateway", event.gateway}, {"machine", event.machine}};
}

json describe(const HandoverReadyEvent& /*event*/) {
  return {{"type", "handover_ready"}};
}

json describe(const LeftEvent& /*event*/) {
  return {{"type", "left"}};
}

json describe(const ResumptionEvent& event) {
  json message = {{"type", "resumption"}, {"record", event.record}};
  if (event.turn) {
    message["ice_servers"].push_back({{"urls", event.turn->urls},
                                      {"username", event.turn->credentials.username},
                                      {"credential", event.turn->credentials.password}});
  }
  return message;
}

json describe(const ErrorEvent& event) {
  json message = {{"type", "error"},
                  {"code", event.code},
                  {"message", event.message},
                  {"fatal", event.is_fatal}};
  if (!event.request_type.empty()) message["request"] = event.request_type;
  if (event.retry_delay) message["retry_after_ms"] = *event.retry_delay / 1ms;
  if (event.is_by_backend) message["by_backend"] = true;
  return message;
}

json describe(const StateAppliedEvent& event) {
  return {{"type", "state_applied"}, {"version", event.version}};
}

json describe(const GrantsEvent& event) {
  json message = {{"type", "grants"},
                  {"roster_version", event.roster_version},
                  {"publish", event.can_publish},
                  {"subscribe", event.can_subscribe}};
  if (event.can_publish_data != event.can_publish) message["publish_data"] = event.can_publish_data;
  return message;
}

json describe(const ParticipantsEvent& event) {
  json message = {{"type", "participants"},
                  {"roster_version", event.roster_version},
                  {"last_member_id", event.last_member_id},
                  {"participants", describe_list(event.participants)}};
  add_room_state(event.own_profile, event.own_muted_sources, message);
  if (!event.call_metadata.empty()) message["call_metadata"] = event.call_metadata;
  return message;
}

json describe(const SpeakersEvent& event) {
  return {{"type", "speakers"}, {"member_ids", event.member_ids}};
}

json describe(const LayerDemandEvent& event) {
  json publications = json::array();
  for (const auto& [mid, label, needed_layers] : event.publications)
    publications.push_back({{"mid", mid}, {"label", label}, {"needed_layers", needed_layers}});
  return {{"type", "layer_demand"}, {"publications", std::move(publications)}};
}

json describe(const RotationEvent& event) {
  return {{"type", "rotation"},
          {"member_id", event.member_id},
          {"track_id", event.track_id},
          {"degrees", event.degrees}};
}

json describe(const ReceiptsEvent& event) {
  return {{"type", "receipts"}, {"receipts", describe_list(event.receipts)}};
}

json describe(const MessagesEvent& event) {
  return {{"type", "messages"}, {"messages", describe_list(event.messages)}};
}

json describe(const QualityEvent& event) {
  return {{"type", "quality"}, {"members", describe_list(event.members)}};
}

json describe(const TokenResultEvent& event) {
  return {{"type", "token_result"},
          {"token_version", event.token_version},
          {"accepted", event.is_accepted}};
}

json describe(const ReachableEvent& /*event*/) {
  return {{"type", "reachable"}};
}

json describe(const PartitionedEvent& event) {
  if (!event.roster_version) return {{"type", "partitioned"}};
  return {{"type", "partitioned"},
          {"roster_version", *event.roster_version},
          {"member_count", event.member_count}};
}

json describe(const DataEvent& event) {
  const client::ReceivedData& message = event.message;
  json fields = {{"type", "data"},
                 {"member_id", message.sender_id},
                 {"identity", message.sender_identity},
                 {"id", message.is_reliable ? message.message_id : 0},
                 {"topic", message.topic},
                 {"payload", absl::Base64Escape(std::string(as_text(message.payload)))}};
  if (message.missing_id != 0) fields["missing_id"] = message.missing_id;
  if (message.sender_id == 0) fields["backend_id"] = fmt::format("{:x}", message.backend_id);
  return fields;
}

json describe(const DataResultEvent& event) {
  json message = {{"type", "data_result"},
                  {"id", event.result.message_id},
                  {"unconfirmed", event.result.unconfirmed_recipients}};
  if (event.error != ErrorCode::kOk) message["error"] = to_string(event.error);
  return message;
}

std::string format_content(const RequestResultEvent& event) {
  const RequestResult& result = event.result;
  if (result.outcome == RequestOutcome::kUnknown) return "";
  json message = {{"type", "profile_result"}};
  if (result.outcome != RequestOutcome::kSaved)
    message["error"] = {{"code", to_string(result.error)}, {"message", result.message}};
  return http::serialize_json(message);
}

// This protocol has no message for these.
std::string format_content(const ConnectedEvent& /*event*/) {
  return "";
}

std::string format_content(const TransportDataEvent& /*event*/) {
  return "";
}

std::string format_content(const auto& event) {
  return http::serialize_json(describe(event));
}

// The parts of the offer that it repeats were valid UTF-8, and end at ASCII delimiters.
std::string format_content(const AnswerEvent& event) {
  return fmt::format(R"({{"sdp":{},"type":"answer"}})", quote_json_string(event.sdp));
}

// Nine in ten events are these.
std::string format_content(const HeartbeatEvent& event) {
  constexpr std::array kHealthNames{"good", "doubtful", "slow", "no_relay"};
  return fmt::format(R"({{"health":"{}","silence_ms":{},"type":"heartbeat"}})",
                     kHealthNames[to_integer(event.health)], event.silence / 1ms);
}

// Returns the token of a first request, or an empty one. Throws std::invalid_argument.
std::string find_token(const GatewayConfig& config, const Request& request) {
  if (const auto* join = std::get_if<JoinRequest>(&request)) return join->token;
  if (const auto* cancellation = std::get_if<CancelJoinRequest>(&request))
    return cancellation->join.token;
  std::string text;
  if (const auto* standby = std::get_if<StandbyRequest>(&request)) text = standby->record;
  if (const auto* resumption = std::get_if<ResumeRequest>(&request)) text = resumption->record;
  if (const auto* leave = std::get_if<LeaveRequest>(&request))
    text = leave->resumption.value_or(ResumeRequest{}).record;
  const std::optional<ResumptionRecord> record =
      open_record(config.keys.gateway, WallTime::min(), text);
  return record ? client::read_resumption_token(record->state) : "";
}

}  // namespace

std::optional<std::string> find_call_name(const GatewayConfig& config, std::string_view message) {
  try {
    std::string type;
    const auth::TokenResult token =
        auth::parse_token(find_token(config, parse_unauthorized_request(message, type)));
    return token.claims ? std::optional(token.claims->call) : std::nullopt;
  } catch (const std::exception&) {
    // The session reports the cause.
    return std::nullopt;
  }
}

std::string format_event(const Event& event) {
  return std::visit([](const auto& content) { return format_content(content); }, event);
}

void JsonSignaling::handle_message(TimePoint /*now*/, std::string_view message, bool is_authorized,
                                   std::string& type) {
  add_request(is_authorized ? parse_request(message, type)
                            : parse_unauthorized_request(message, type));
}

bool JsonSignaling::concerns_pending_join(std::string_view message) const {
  return gateway::concerns_pending_join(message);
}

bool JsonSignaling::can_wait(std::string_view message) const {
  return message.starts_with(R"({"type":"data",)");
}

void JsonSignaling::handle_event(TimePoint /*now*/, const Event& event) {
  std::string message = format_event(event);
  if (!message.empty()) get_websocket().send_text(std::move(message));
}

}  // namespace listcast::gateway
