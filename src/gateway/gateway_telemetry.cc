#include "gateway/gateway_telemetry.h"

#include <utility>

namespace listcast::gateway {
namespace {

using telemetry::DropReason;
using telemetry::HopType;

// A browser that is sent nothing may send only its ICE checks, about every 5 s.
constexpr Duration kIdleSilenceTimeout = 8s;
constexpr size_t kMaxEndedConnectionCount = 16'384;

link::DirectionCounters to_counters(const webrtc::LossCount& count) {
  return {.expected_count = count.packet_count,
          .received_count = count.packet_count - count.lost_count,
          .lost_count = count.lost_count};
}

}  // namespace

void GatewayTelemetry::add_round(TimePoint now, const GatewaySample& gateway,
                                 std::span<const BrowserSample> browsers,
                                 std::span<const RelaySessionSample> relay_sessions) {
  const std::lock_guard lock(mutex_);
  telemetry::RelayCounters& counters = status_.counters;
  counters.received_record_count = gateway.packet_count;
  counters.drop_counts[to_integer(DropReason::kClientSocketOverflow)] = gateway.overflow_count;
  counters.drop_counts[to_integer(DropReason::kSendFailure)] =
      gateway.send_failure_count + gateway.relay_send_failure_count;
  attribution_.add_interface_drops(now, gateway.interface_receive_drop_count,
                                   gateway.interface_send_drop_count);
  send_drops_ = {gateway.send_failure_count,
                 send_drops_.unidentified_batch_count + gateway.interface_send_drop_count};
  attribution_.note_delay(now, gateway.max_delay);
  if (gateway.limits_video) attribution_.note_load_limit(now);

  // The gateway's own drops come first, because they decide what the links' counters mean.
  std::vector<BrowserSample> previous_samples;
  previous_samples.reserve(browsers.size());
  for (const BrowserSample& sample : browsers) {
    Browser& browser = browsers_.try_emplace(sample.member, Browser{now}).first->second;
    browser.sample_time = now;
    const BrowserSample& previous =
        previous_samples.emplace_back(std::exchange(browser.sample, sample));
    attribution_.note_relay_stream(now, {{sample.member.call}});
    if (sample.overload_drop_count <= previous.overload_drop_count) continue;
    counters.drop_counts[to_integer(DropReason::kOverload)] +=
        sample.overload_drop_count - previous.overload_drop_count;
    attribution_.note_dropped_call(now, sample.member.call);
  }
  report_counts(now);
  for (size_t index = 0; index < browsers.size(); ++index) {
    sample_browser(now, browsers_.at(browsers[index].member), previous_samples[index]);
  }
  for (const RelaySessionSample& session : relay_sessions)
    attribution_.sample_host_loss(now, session.hop, session.statistics, counters);
  judge_isolation(now, gateway);
  remove_absent_browsers(now);
  report_counts(now);
  attribution_.finish_round(now);

  status_.time = now;
  status_.max_delay = gateway.max_delay;
}

void GatewayTelemetry::sample_browser(TimePoint now, Browser& browser,
                                      const BrowserSample& previous) {
  const BrowserSample& sample = browser.sample;
  // A browser answers media with feedback.
  const bool is_idle = sample.sent_packet_count == previous.sent_packet_count;
  const bool is_heard =
      sample.silence < (is_idle ? kIdleSilenceTimeout : telemetry::kSampleInterval);
  const bool has_new_feedback = sample.downlink.packet_count != previous.downlink.packet_count;
  const bool has_new_media = sample.uplink.packet_count > previous.uplink.packet_count;
  if (has_new_media || has_new_feedback) browser.media_time = now;
  if (has_new_media) {
    browser.may_lose_feedback = 2 * (sample.uplink.lost_count - previous.uplink.lost_count) >
                                sample.uplink.packet_count - previous.uplink.packet_count;
  } else if (has_new_feedback) {
    browser.may_lose_feedback = false;
  }
  const bool is_unanswered = std::exchange(browser.awaits_feedback, !is_idle) && !is_idle &&
                             is_heard && sample.has_feedback && !has_new_feedback &&
                             !browser.may_lose_feedback;
  browser.unanswered_round_count += is_unanswered;
  link::SessionStatistics statistics{.sent_datagram_count = sample.downlink.packet_count,
                                     .inbound = to_counters(sample.uplink),
                                     .outbound = to_counters(sample.downlink),
                                     .dropped_record_count = sample.congestion_drop_count,
                                     .smoothed_rtt = sample.round_trip_time,
                                     .own_send_drops = send_drops_};
  statistics.peer_silence_report_count = browser.unanswered_round_count;
  attribution_.sample_link(
      now, sample.member,
      {.statistics = statistics,
       .is_responsive = is_heard && !is_unanswered,
       .peer_address = sample.address,
       .extra_gap_delay = std::max(sample.uplink.extra_delay, sample.downlink.extra_delay)},
      status_.counters);
}

telemetry::CallSet GatewayTelemetry::collect_browser_calls() const {
  telemetry::CallSet calls;
  for (const auto& [member, browser] : browsers_) telemetry::insert_call(member.call, calls);
  return calls;
}

void GatewayTelemetry::judge_isolation(TimePoint now, const GatewaySample& gateway) {
  ConnectivitySample sample = gateway.connectivity;
  // A browser without media is silent for seconds.
  std::erase_if(sample.departures, [&](const Departure& departure) {
    const auto entry = browsers_.find(departure.member);
    return entry == browsers_.end() ||
           entry->second.media_time < departure.receive_time - telemetry::kSampleInterval;
  });
  isolation_.add_round(now, sample, gateway.max_delay, collect_browser_calls());
  if (const auto isolation = isolation_.find_relay_isolation(now)) {
    attribution_.note_isolation(now, HopType::kAllRelayLinks, isolation->start_time,
                                isolation->calls);
  }
  const auto isolation = isolation_.find_browser_isolation(now);
  status_.is_cut_off_from_browsers = isolation.has_value();
  if (isolation)
    attribution_.note_isolation(now, HopType::kAllHomeLinks, isolation->start_time,
                                isolation->calls);
}

void GatewayTelemetry::remove_absent_browsers(TimePoint now) {
  std::erase_if(browsers_, [&](const auto& entry) {
    const auto& [member, browser] = entry;
    if (browser.sample_time == now) return false;
    attribution_.remove_link(member);
    if (ended_connections_.size() == kMaxEndedConnectionCount) ended_connections_.pop_front();
    ended_connections_.push_back({member, browser.start_time, now});
    return true;
  });
}

void GatewayTelemetry::report_counts(TimePoint now) {
  attribution_.add_counts(now, std::exchange(reported_counters_, status_.counters),
                          status_.counters);
}

GatewayTelemetry::Status GatewayTelemetry::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

std::vector<telemetry::Verdict> GatewayTelemetry::list_verdicts(TimePoint now,
                                                                TimePoint since) const {
  const std::lock_guard lock(mutex_);
  return attribution_.list_verdicts(now, since);
}

telemetry::CallSet GatewayTelemetry::list_calls() const {
  const std::lock_guard lock(mutex_);
  telemetry::CallSet calls;
  attribution_.copy_calls(calls);
  return calls;
}

telemetry::CallSet GatewayTelemetry::list_current_calls() const {
  const std::lock_guard lock(mutex_);
  return collect_browser_calls();
}

std::vector<Connection> GatewayTelemetry::list_connections(TimePoint since) const {
  const std::lock_guard lock(mutex_);
  std::vector<Connection> connections(
      std::ranges::lower_bound(ended_connections_, since, {}, &Connection::end_time),
      ended_connections_.end());
  for (const auto& [member, browser] : browsers_) {
    if (browser.start_time >= since) connections.push_back({member, browser.start_time});
  }
  return connections;
}

std::vector<BrowserHops> GatewayTelemetry::list_hops(TimePoint now, CallId call) const {
  const std::lock_guard lock(mutex_);
  std::vector<BrowserHops> hops;
  for (auto entry = browsers_.lower_bound({call});
       entry != browsers_.end() && entry->first.call == call; ++entry) {
    const telemetry::Hop& member = entry->first;
    const telemetry::LinkMeter& meter = attribution_.get_meter(member);
    hops.push_back({.uplink = {.hop = {HopType::kUplink, kNoRelay, member},
                               .count = meter.get_inbound().raw.get_sum(now),
                               .delay = meter.get_rtt() / 2},
                    .gateway = {.count = attribution_.get_relay_loss()},
                    .downlink = attribution_.measure_downlink(now, member),
                    .streams = entry->second.sample.streams});
  }
  return hops;
}

}  // namespace listcast::gateway
