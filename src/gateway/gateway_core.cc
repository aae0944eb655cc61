#include "gateway/gateway_core.h"

#include "gateway/browser_session.h"
#include "gateway/placement.h"

namespace listcast::gateway {
namespace {

constexpr Duration kLoadInterval = HealthMonitor::kTickInterval;

}  // namespace

GatewayCore::GatewayCore(CoreOptions options, Host& host, Random& random)
    : resources_(new CoreResources{
          .host = host,
          .random = random,
          .config = std::move(options.config),
          .clock_id = options.clock_id,
          .dtls = std::move(options.dtls),
          .connections =
              ConnectionTable(options.max_connection_count, std::move(options.connection_counts)),
          .username_prefix = std::move(options.username_prefix)}) {
  standby_peer_count_ = count_standby_peers(*resources_->config);
  webrtc::initialize_srtp();
}

GatewayCore::~GatewayCore() = default;

BrowserSession& GatewayCore::create_session(TimePoint open_time, SessionId id,
                                            std::unique_ptr<SignalingSession> signaling) {
  std::unique_ptr<BrowserSession>& session = sessions_[id];
  session = std::make_unique<BrowserSession>(open_time, *resources_, std::move(signaling),
                                             [this, id] { finished_ids_.push_back(id); });
  return *session;
}

void GatewayCore::open_session(TimePoint open_time, SessionId id,
                               std::unique_ptr<SignalingSession> signaling) {
  BrowserSession& session = create_session(open_time, id, std::move(signaling));
  if (drain_pacer_) session.send_drain_notice(open_time);
}

void GatewayCore::discard_session(SessionId id) {
  sessions_.erase(id);
}

void GatewayCore::handle_single_message(TimePoint now, SessionId id,
                                        std::unique_ptr<SignalingSession> signaling,
                                        std::string_view message) {
  BrowserSession& session = create_session(now, id, std::move(signaling));
  session.handle_message(now, message);
  session.handle_close(now);
}

void GatewayCore::handle_message(TimePoint now, SessionId id, std::string_view message) {
  const auto entry = sessions_.find(id);
  if (entry != sessions_.end()) entry->second->handle_message(now, message);
}

void GatewayCore::handle_close(TimePoint now, SessionId id) {
  const auto entry = sessions_.find(id);
  if (entry != sessions_.end()) entry->second->handle_close(now);
}

bool GatewayCore::handle_browser_datagram(TimePoint now, const IceRoute& route, ByteView datagram,
                                          Duration read_delay) {
  resources_->max_read_delay = std::max(resources_->max_read_delay, read_delay);
  resources_->health.note_read_delay(read_delay);
  resources_->video.note_read_delay(read_delay);
  return resources_->ice.handle_datagram(now, now - read_delay, route, datagram);
}

void GatewayCore::handle_timeout(TimePoint now) {
  start_round(now, {});
  while (run_round_step(now)) {
  }
}

void GatewayCore::start_round(TimePoint now, Duration previous_duration) {
  ++round_count_;
  resources_->admission.start_round(previous_duration > VideoScheduler::kMaxRoundDuration);
  resources_->video.run_round(now, previous_duration);
  if (now >= load_time_) {
    load_time_ = get_next_tick(now, kLoadInterval);
    open_directory_port(now);
    measure_load(now);
    send_drain_notices(now);
  }
  resources_->timers.start_round(now);
  resources_->input_timers.start_round(now);
}

bool GatewayCore::run_round_step(TimePoint now) {
  if (resources_->timers.run_next_timer(now) || resources_->input_timers.run_next_timer(now))
    return true;
  if (finished_ids_.empty()) return false;
  for (const SessionId id : std::exchange(finished_ids_, {})) {
    sessions_.erase(id);
    resources_->host.handle_finished_session(id);
  }
  return true;
}

bool GatewayCore::is_between_calls() const {
  return !resources_->timers.has_ready_timer() && resources_->input_timers.has_ready_timer();
}

Duration GatewayCore::get_round_interval(TimePoint now) const {
  return resources_->hold_policy.get_round_interval(now);
}

TimePoint GatewayCore::get_next_deadline() const {
  if (resources_->video.has_waiting_video()) return {};
  return std::min({load_time_, resources_->timers.get_next_deadline(),
                   resources_->input_timers.get_next_deadline()});
}

void GatewayCore::open_directory_port(TimePoint now) {
  CoreResources& resources = *resources_;
  if (resources.directory) return;
  try {
    resources.directory =
        std::make_unique<DirectoryPort>(resources.host, resources.timers, resources.random);
    resources.directory->apply_config(now, *resources.config);
  } catch (const std::system_error&) {
    // Until the next attempt, members open sessions of their own.
  }
}

void GatewayCore::measure_load(TimePoint now) {
  CoreResources& resources = *resources_;
  const ThreadTimes times = resources.host.read_thread_times();
  load_meter_.add_sample({.time = now,
                          .cpu_time = times.cpu_time,
                          .idle_time = times.idle_time,
                          .worker_time = times.worker_time,
                          .round_count = round_count_,
                          .packet_count = resources.counters.received_packet_count +
                                          resources.counters.sent_packet_count,
                          .video_packet_count = resources.video.get_served_count()});
  resources.video.update_layers(now, load_meter_.get_load());
  if (times.cpu_time > 0ns) {
    resources.hold_policy.set_load(load_meter_.get_load(), resources.video.is_shedding());
    const auto first_group = static_cast<uint16_t>(
        std::hash<std::string>()(resources.config->node.name + resources.username_prefix));
    for (size_t index = 0; const auto& [id, session] : sessions_)
      session->set_tick_phase(TickPhase(index++, first_group));
  }
  Admission::State state{.load = load_meter_.get_load(),
                         .limited_member_count = resources.video.count_limited_receivers(),
                         .peer_count = standby_peer_count_};
  for (const auto& [id, session] : sessions_) session->add_to_admission_state(now, state);
  resources.admission.set_state(state);
  // The packets of a lone member wait for a round at two gateways, and for their relay.
  if (2 * count_calls() > state.member_count) resources.hold_policy.request_short_rounds(now);
  resources.near_sites.handle_tick(now, *resources.config);
  const bool was_usable = resources.health.get_health(now) < Health::kSlow;
  resources.health.handle_tick(now, *resources.config,
                               state.member_count > 0 || state.has_standbys());
  // The members of a call then move together, and need only one keyframe of each sender.
  if (was_usable && resources.health.get_health(now) == Health::kNoRelay) {
    for (const auto& [id, session] : sessions_) session->expedite_heartbeat();
  }
}

void GatewayCore::set_config(TimePoint now, std::shared_ptr<const GatewayConfig> config) {
  resources_->config = std::move(config);
  if (resources_->directory) resources_->directory->apply_config(now, *resources_->config);
  standby_peer_count_ = count_standby_peers(*resources_->config);
  for (const auto& [id, session] : sessions_) session->apply_config(now);
}

void GatewayCore::start_drain(TimePoint now, std::shared_ptr<DrainPacer> pacer) {
  if (drain_pacer_) return;
  const Duration timeout = resources_->config->topology->get_config().relay.drain_timeout;
  drain_pacer_ = pacer ? std::move(pacer) : std::make_shared<DrainPacer>(sessions_.size(), timeout);
  send_drain_notices(now);
}

// Members go first, because a standby protects its browser until the last moment.
void GatewayCore::send_drain_notices(TimePoint now) {
  if (!drain_pacer_) return;
  for (const bool is_standby : {false, true}) {
    for (const auto& [id, session] : sessions_) {
      if (!session->needs_drain_notice() || session->is_standby() != is_standby) continue;
      if (!drain_pacer_->try_take_notice(now)) return;
      session->send_drain_notice(now);
    }
  }
}

size_t GatewayCore::count_calls() const {
  return resources_->calls.size();
}

GatewayStatus GatewayCore::get_status() const {
  const double connection_share = resources_->connections.get_used_share();
  GatewayStatus status{
      .config = resources_->config,
      .is_draining = drain_pacer_ != nullptr,
      .resumption_count = resources_->resumption_count,
      .counters = resources_->counters,
      .error_counts = resources_->error_counts,
      .load = load_meter_.get_load(),
      .limit_utilization = resources_->admission.get_limit_utilization(connection_share),
      .overload = resources_->admission.find_overload(),
      .admits_joins =
          connection_share < 1 && !resources_->admission.check_request(RequestClass::kJoin, 0),
      .is_isolated = resources_->health.get_relay_silence() > IsolationDetector::kMinSilence};
  for (const auto& [id, session] : sessions_) {
    status.member_count += session->is_member();
    status.standby_count += session->is_standby();
  }
  return status;
}

CoreSample GatewayCore::take_sample(TimePoint now) {
  CoreSample sample{.packet_count = resources_->counters.received_packet_count +
                                    resources_->counters.sent_packet_count,
                    .max_delay = std::exchange(resources_->max_read_delay, {}),
                    .limits_video = resources_->video.is_shedding(),
                    .connectivity = {.relay_silence = resources_->health.get_relay_silence(),
                                     .departures = std::exchange(resources_->departures, {})}};
  TimePoint& receive_time = sample.connectivity.browser_receive_time;
  for (const auto& [id, session] : sessions_) {
    receive_time = std::max(receive_time, session->get_datagram_time());
    if (session->is_member()) sample.browsers.push_back(session->take_sample(now));
  }
  for (const auto& [name, call] : resources_->calls)
    call.lock()->sample_relay_sessions(sample.relay_sessions);
  return sample;
}

}  // namespace listcast::gateway
