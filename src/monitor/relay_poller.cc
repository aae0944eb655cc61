#include "monitor/relay_poller.h"

#include "admin/relay_ping.h"
#include "http/client.h"
#include "io/clock.h"
#include "monitor/event_key.h"
#include "monitor/wall_clock.h"
#include "telemetry/api_format.h"
#include "telemetry/published_verdict.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;
using telemetry::kMaxEventAge;

// Spans one failed poll of an overloaded relay.
constexpr Duration kVerdictLifetime = 4s;
// Events are read less often than verdicts, so each read may be larger, up to the relay's maximum.
constexpr size_t kEventLimitFactor = 8;
// The verdicts that a node's overload causes on its links end within this time after it.
constexpr double kOverloadEffectSeconds = 12;
// A `loss` verdict ends at its last drop, and lasting loss has to be listed within 15 s.
constexpr double kOverloadLossSeconds = 9;
// A relay that has lost a member for this long after its failover has caused it.
constexpr double kMinSilenceSeconds = 2;
// Bounds memory while the history cannot keep up.
constexpr size_t kMaxPendingEventCount = 20'000;

std::vector<CallId> list_event_calls(const json& event) {
  std::vector<CallId> calls;
  for (const json& call : event.at("calls")) {
    calls.push_back(telemetry::parse_call_id(call.at("call_id").get_ref<const std::string&>()));
  }
  return calls;
}

bool has_kernel_drops(const json& event) {
  const json drops = event.value("/evidence/drops"_json_pointer, json::object());
  for (size_t index = 0; telemetry::is_kernel_drop(telemetry::DropReason(index)); ++index) {
    if (drops.contains(std::string(telemetry::kDropReasonNames[index]))) return true;
  }
  return false;
}

}  // namespace

RelayPoller::RelayPoller(std::string name, bool is_gateway, const PollSettings& settings,
                         Duration detail_phase, std::shared_ptr<SharedObservations> shared)
    : name_(std::move(name)),
      is_gateway_(is_gateway),
      shared_(std::move(shared)),
      detail_phase_(detail_phase),
      verdict_limit_(settings.verdict_limit),
      settings_(settings),
      outages_(name_, shared_->links) {}

void RelayPoller::apply_settings(const PollSettings& settings) {
  const std::lock_guard lock(mutex_);
  settings_ = settings;
}

PollSettings RelayPoller::get_settings() const {
  const std::lock_guard lock(mutex_);
  return settings_;
}

void RelayPoller::record_removal(std::span<const admin::AdminClient> witnesses) {
  const double last_answer_at = get_report().last_answer_at;
  for (int poll = 0; poll < 2; ++poll) {
    const RelayReport report = get_report();
    if (!report.is_unreachable && report.last_answer_at == last_answer_at) poll_relay();
  }
  shared_->links.remove_reporter(name_);
  if (is_gateway_) shared_->browsers.remove_gateway(name_, read_unix_seconds());
  // Its neighbors close their links now, so they cannot tell a crash from a filtered admin port.
  const std::optional<SocketAddress> address = get_settings().udp_address;
  const bool is_running = get_report().is_unreachable && address &&
                          (admin::ping_relay(*address) ||
                           std::ranges::any_of(witnesses, [&](const admin::AdminClient& witness) {
                             return admin::request_ping(witness, *address);
                           }));
  const std::lock_guard lock(mutex_);
  outages_.record_removal(read_unix_seconds(), is_running);
}

json RelayPoller::fetch_events(const std::string& key, const admin::QueryParameters& query) {
  const double request_at = read_unix_seconds();
  json response = get_settings().client.get_json("/v1/" + key, query);
  // The relay answered during the request, which bounds the offset of its wall clock.
  const double relay_time = response.at("time");
  const double clock_offset =
      std::max(request_at, std::min(relay_time, read_unix_seconds())) - relay_time;
  const json drain_ages = response.value("neighbor_drain_ages_s", json::object());
  for (const auto& [neighbor, age_s] : drain_ages.items()) {
    shared_->links.record_drain(neighbor, read_unix_seconds() - age_s.get<double>());
  }
  for (json& event : response.at(key)) {
    for (const char* field : {"started_at", "last_seen_at"}) {
      event[field] = event.at(field).get<double>() + clock_offset;
    }
    std::optional<double> last_stall_at;
    if (event.contains("last_stall_at"))
      last_stall_at = event["last_stall_at"].get<double>() + clock_offset;
    event.erase("last_stall_at");
    if (is_link_silence(event)) {
      shared_->links.record_silence(name_, event["hop"]["from"],
                                    {event["started_at"], event["last_seen_at"]},
                                    list_event_calls(event));
    }
    const bool is_gateway_loss =
        event.at("kind") == "loss" && event.at("hop").at("type") == "gateway";
    // A rise of its links' round trips shows no fault of the node itself.
    const bool is_slow = event["kind"] == "slow" && event.at("hop").at("type") != "all_relay_links";
    if (!is_slow && !is_gateway_loss) continue;
    const std::lock_guard lock(mutex_);
    outages_.record_slowdown({event["started_at"], event["last_seen_at"]},
                             event.value("delay_ms", 0.0) / 1000, has_kernel_drops(event),
                             last_stall_at);
  }
  return response;
}

void RelayPoller::poll_verdicts() {
  const TimePoint request_time = io::read_clock();
  const double request_at = read_unix_seconds();
  json response =
      fetch_events("verdicts", {{"limit", std::to_string(verdict_limit_)}, {"calls", "1"}});
  PollAnswer answer{.request = {request_at, read_unix_seconds()},
                    .process_id = response.value("process_started_at", 0.0),
                    .is_draining = response.value("draining", false),
                    .exit_delay_s = response.value("exit_delay_s", 0.0)};
  // Without `uptime_s`, a step of the node's wall clock shifts the result.
  answer.process_started_at =
      answer.request.end -
      response.value("uptime_s", std::max(0.0, response["time"].get<double>() - answer.process_id));
  for (const json& call_id : response["call_ids"]) {
    answer.calls.push_back(telemetry::parse_call_id(call_id.get_ref<const std::string&>()));
  }
  std::ranges::sort(answer.calls);

  const std::lock_guard lock(mutex_);
  report_.total_verdict_count = response.at("total_count");
  report_.omitted_verdict_count = report_.total_verdict_count - response["verdicts"].size();
  verdicts_.swap(response["verdicts"]);
  verdict_time_ = request_time;
  if (std::abs(answer.request.end - report_.last_answer_at) > to_seconds(kVerdictLifetime) ||
      answer.process_started_at > report_.last_answer_at) {
    report_.answering_since = answer.request.end;
  }
  report_.last_answer_at = answer.request.end;
  report_.rejects_polls = false;
  if (new_calls_.size() < kMaxPendingEventCount) {
    std::ranges::set_difference(answer.calls,
                                outages_.get_last_answer().value_or(PollAnswer{}).calls,
                                std::back_inserter(new_calls_));
  }
  answer.has_neighbors = !links_.empty();
  outages_.record_answer(std::move(answer));
}

void RelayPoller::poll_details(TimePoint now) {
  const Duration max_age =
      detail_time_ ? std::min(now - *detail_time_ + 2s, kMaxEventAge) : kMaxEventAge;
  const size_t limit = std::min(kEventLimitFactor * verdict_limit_, telemetry::kMaxEpisodeCount);
  const double read_at = read_unix_seconds();
  json response = fetch_events(
      "events", {{"max_age_s", std::to_string(max_age / 1s)}, {"limit", std::to_string(limit)}});
  if (!is_gateway_) poll_status(now, read_at);

  const std::lock_guard lock(mutex_);
  if (is_gateway_) {
    shared_->browsers.add_connections(name_,
                                      outages_.get_last_answer().value_or(PollAnswer{}).process_id,
                                      read_unix_seconds(), response.at("connections"));
  }
  if (events_.size() >= kMaxPendingEventCount) return;
  for (json& event : response["events"]) events_.push_back(std::move(event));
  events_read_at_ = read_at;
  if (std::exchange(detail_time_, now)) detail_phase_ = {};
}

void RelayPoller::poll_status(TimePoint now, double read_at) {
  const json status = get_settings().client.get_json("/v1/status");
  std::vector<InboundLink> links;
  for (const json& link : status.at("links")) {
    const json& inbound = link.at("inbound");
    links.push_back({link.at("neighbor"),
                     link.at("responsive"),
                     link.at("rtt_ms"),
                     {inbound.at("sent"), inbound.at("lost")},
                     link.value("avoided", false)});
  }
  const uint64_t received_count = status.at("counters").at("received_record_count");

  const std::lock_guard lock(mutex_);
  shared_->links.record_links(name_, {outages_.get_last_answer()->process_started_at, read_at},
                              links);
  links_ = std::move(links);
  status_time_ = now;
  report_.cluster_fingerprint = status.value("cluster_fingerprint", "");
  report_.is_draining = status.at("draining");
  report_.load = read_node_load(status);
  report_.attachment_count = status.at("attachment_count");
  report_.packets_per_second =
      detail_time_ && received_count >= received_record_count_
          ? (received_count - received_record_count_) / to_seconds(now - *detail_time_)
          : 0;
  received_record_count_ = received_count;
}

void RelayPoller::poll_relay() {
  const double request_at = read_unix_seconds();
  try {
    poll_verdicts();
    const TimePoint now = io::read_clock();
    if (!detail_time_ || now - *detail_time_ >= get_settings().detail_interval - detail_phase_) {
      poll_details(now);
    }
  } catch (const std::exception& error) {
    const std::lock_guard lock(mutex_);
    report_.total_verdict_count = report_.omitted_verdict_count = 0;
    report_.answering_since = read_unix_seconds();
    const auto* http_error = dynamic_cast<const admin::HttpError*>(&error);
    // The gateway runs, but has another key.
    report_.rejects_polls = is_gateway_ && http_error != nullptr && http_error->get_status() == 401;
    if (report_.rejects_polls) return outages_.record_rejection(read_unix_seconds());
    if (!is_gateway_) shared_->links.record_failure(name_);
    outages_.record_failure(
        request_at, error.what(),
        http_error != nullptr && http_error->get_code() == http::kConnectionRefusedCode);
  }
}

RelayReport RelayPoller::get_report() const {
  const std::lock_guard lock(mutex_);
  RelayReport report = report_;
  const Outage* outage = outages_.find_current_outage();
  report.is_unreachable = outage != nullptr;
  report.unreachable_since = outage != nullptr ? outage->started_at : 0;
  report.is_heard = outage != nullptr && outage->is_heard;
  report.has_failed = outage != nullptr && outage->is_confirmed;
  const TimePoint now = io::read_clock();
  report.is_current = status_time_ &&
                      now - *status_time_ <= settings_.detail_interval + kVerdictLifetime &&
                      now - verdict_time_ <= kVerdictLifetime;
  return report;
}

std::vector<InboundLink> RelayPoller::list_links() const {
  const std::lock_guard lock(mutex_);
  return outages_.find_current_outage() != nullptr ? std::vector<InboundLink>() : links_;
}

bool RelayPoller::was_running(double time) const {
  const std::lock_guard lock(mutex_);
  return outages_.was_running(time);
}

bool RelayPoller::carries_call(CallId call) const {
  const std::lock_guard lock(mutex_);
  const std::optional<PollAnswer>& answer = outages_.get_last_answer();
  return answer && std::ranges::binary_search(answer->calls, call);
}

bool RelayPoller::have_browsers_left(const Outage& outage) const {
  if (!is_gateway_) return false;
  const size_t moved_count = shared_->browsers.list_moved_calls(name_, outage.started_at).size();
  return moved_count > 0 && 2 * moved_count >= outage.calls.size();
}

bool RelayPoller::have_browsers_left() const {
  const std::lock_guard lock(mutex_);
  const Outage* outage = outages_.find_current_outage();
  return outage != nullptr && have_browsers_left(*outage);
}

std::set<std::string> RelayPoller::list_interrupted_calls(const Outage& outage) const {
  if (!outage.may_interrupt_calls()) return {};
  std::set<std::string> call_ids;
  if (is_gateway_) call_ids = shared_->browsers.list_moved_calls(name_, outage.started_at);
  if (outage.is_confirmed || have_browsers_left(outage)) {
    for (const CallId call : outage.calls) call_ids.insert(telemetry::format_call_id(call));
  }
  return call_ids;
}

json RelayPoller::format_outage(const Outage& outage) const {
  json calls = json::array();
  for (const std::string& call_id : list_interrupted_calls(outage))
    calls.push_back({{"call_id", call_id}});
  const char* type = is_gateway_ ? "gateway" : "relay";
  return {{"kind", "unreachable"},
          {"hop", {{"type", type}, {type, name_}}},
          {"active", !outage.ended_at},
          {"started_at", outage.started_at},
          {"last_seen_at", outage.ended_at.value_or(read_unix_seconds())},
          {"error", outage.error},
          {"calls", std::move(calls)}};
}

json RelayPoller::list_verdicts() const {
  const std::lock_guard lock(mutex_);
  json verdicts = io::read_clock() - verdict_time_ <= kVerdictLifetime ? verdicts_ : json::array();
  if (const Outage* outage = outages_.find_current_outage()) {
    verdicts.push_back(format_outage(*outage));
  }
  return verdicts;
}

json RelayPoller::list_link_silences() const {
  json verdicts = json::array();
  const std::lock_guard lock(mutex_);
  if (io::read_clock() - verdict_time_ <= kVerdictLifetime) {
    std::ranges::copy_if(verdicts_, std::back_inserter(verdicts), is_link_silence);
  }
  return verdicts;
}

json RelayPoller::take_events() {
  const std::lock_guard lock(mutex_);
  for (Outage& outage : outages_.take_outages()) {
    // The moves of a gateway's browsers do not count as a change of its outage.
    if (is_gateway_ && !outage.ended_at) outage.calls = outages_.find_current_outage()->calls;
    json event = format_outage(outage);
    if (outage.is_refuted) event[kRefutedField] = true;
    if (outage.was_refuted && (!outage.is_confirmed || outage.is_planned)) {
      event[kFailureField] = kRefutedFailure;
    } else if (outage.is_removal && outage.interrupts_calls() && !outage.has_silence) {
      event[kFailureField] = kUnconfirmedFailure;
    }
    if (outage.has_nested_failure) event[kHasNestedFailureField] = true;
    if (outage.is_nested) event[kNestedField] = true;
    events_.push_back(std::move(event));
  }
  for (json& event : events_) event[kReporterField] = name_;
  report_.events_read_at = events_read_at_;
  return std::exchange(events_, json::array());
}

void RelayPoller::take_new_calls(std::vector<CallId>& calls) {
  const std::lock_guard lock(mutex_);
  std::ranges::copy(std::exchange(new_calls_, {}), std::back_inserter(calls));
}

// A member whose own link has been down reaches all its relays again within seconds.
Cause RelayPoller::explain_client_failover(const json& event) const {
  const double failover_at = event.at("started_at");
  const double decided_at = event.at("last_seen_at").get<double>() + kMinSilenceSeconds;
  for (const json& verdict : verdicts_) {
    const json& hop = verdict.at("hop");
    if (verdict.at("kind") == "unreachable" &&
        hop.value("member", json()) == event["reporting_member"] &&
        hop.at("call_id") == event.at("calls").at(0).at("call_id") &&
        verdict["started_at"] <= failover_at + kToleranceSeconds &&
        verdict["last_seen_at"] >= decided_at) {
      return Cause::kRelay;
    }
  }
  return outages_.find_current_outage() != nullptr ||
                 report_.last_answer_at > decided_at + kToleranceSeconds
             ? Cause::kOther
             : Cause::kUndecided;
}

Cause RelayPoller::explain_event(json& event) {
  Period period{event.at("started_at"), event.at("last_seen_at")};
  const std::lock_guard lock(mutex_);
  if (event.at("kind") == "failover") {
    const Cause cause = outages_.explain_failover(period.start);
    event[kFailureField] = cause == Cause::kRelay ? kConfirmedFailure : kUnconfirmedFailure;
    return cause == Cause::kOther && event.contains("reporting_member")
               ? explain_client_failover(event)
               : cause;
  }
  const Cause cause = outages_.explain_silence(period);
  if (cause == Cause::kOther) event["started_at"] = period.start;
  return cause;
}

Cause RelayPoller::explain_link_event(const json& event) {
  const double started_at = event.at("started_at");
  const double last_seen_at = event.at("last_seen_at");
  const bool is_silence = event.at("kind") == "unreachable";
  const std::lock_guard lock(mutex_);
  if (is_silence) {
    const json& hop = event.at("hop");
    const char* other_end = hop.value("to", "") == name_ ? "from" : "to";
    shared_->links.record_silence(hop.at(hop.contains("relay") ? "relay" : other_end), name_,
                                  {started_at, last_seen_at});
  }
  const auto explain_time = [&](double time) {
    return event["kind"] == "loss" ? outages_.explain_loss(time) : outages_.explain_failover(time);
  };
  const Cause cause = explain_time(started_at);
  // A relay keeps a crashed gateway's attachments for a while, whereas loss that outlasts an
  // overload has another cause.
  if (cause != Cause::kRelay) return cause;
  if (is_silence)
    return outages_.outlasts_slowdowns({started_at, last_seen_at}) ? Cause::kOther : cause;
  const double effect_s = event["kind"] == "loss" ? kOverloadLossSeconds : kOverloadEffectSeconds;
  return explain_time(std::max(started_at, last_seen_at - effect_s));
}

}  // namespace listcast::monitor
