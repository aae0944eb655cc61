#include "lab/browser/session.h"

#include <cmath>

namespace listcast::browser {
namespace {

using nlohmann::json;
using Codes = std::initializer_list<std::string_view>;

constexpr Duration kTickInterval = 100ms;
// The head start of each gateway over the next: for a join, and while the call has no media.
constexpr Duration kJoinStagger = 400ms;
constexpr Duration kUrgentStagger = 200ms;
constexpr Duration kSignalingTimeout = 15s;
constexpr Duration kReconnectionTimeout = 60s;
constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kStandbyRenewalInterval = 20s;
// The interval doubles once every gateway has failed twice more. For a standby that is not urgent,
// at most kMaxRoundSize gateways count.
constexpr size_t kMaxRoundSize = 2;
constexpr Duration kMinRetryInterval = 250ms;
constexpr Duration kMaxRetryInterval = 1s;
constexpr Duration kMaxStandbyRetryInterval = 8s;
// The pages of a failed gateway replace their standbys at random times within it.
constexpr Duration kStandbyJitter = 1s;
// The same if the other connection is in another site, since the whole site may have failed.
constexpr Duration kRemoteStandbyJitter = 4s;
// Exceeds the retry interval. A near gateway that refuses would otherwise win each race.
constexpr Duration kDrainRetryDelay = 2s;
constexpr Duration kJoinRetryTimeout = 30s;
// A refusal costs a full gateway a connection, so its retry time counts once per this much waiting.
constexpr Duration kJoinBackoffInterval = 2s;
constexpr double kMaxJoinBackoffFactor = 5;
// Each exceeds a round trip: the wait for `handover_ready`, and the new gateway's 2 s after
// `resume`.
constexpr Duration kHandoverTimeout = 1s;
constexpr Duration kPredecessorLifetime = 2500ms;
constexpr size_t kMaxSiteCountWithoutDirectory = 3;

bool is_among(std::string_view code, Codes codes) {
  return std::ranges::find(codes, code) != codes.end();
}

bool is_retryable(std::string_view code) {
  return is_among(code, {"unreachable", "media_unreachable", "dtls_failed", "timeout", "draining",
                         "gateway_full", "rate_limited", "internal_error", "invalid_record",
                         "superseded", "directory_unavailable", "outcome_unknown"});
}

// It cancels the join of its own connection.
json create_join_cancellation() {
  return {{"type", "leave"}, {"attempt", 1}};
}

}  // namespace

Session::Session(TimePoint now, Page& page, SessionOptions options, SessionListener& listener)
    : page_(page),
      options_(std::move(options)),
      listener_(listener),
      room_{options_.is_published},
      gateways_(options_.gateway_urls),
      tick_time_(now),
      real_tick_time_(now) {
  open_connections();
}

bool Session::is_ready() const {
  return !record_.empty() && active_ && active_->is_joined && active_->is_negotiated();
}

void Session::send_media(TimePoint now, const MediaPacket& media) {
  const bool uses_active = active_ && (active_->is_joined || !predecessor_);
  if (uses_active && active_->media.send_media(now, media)) return;
  if (predecessor_) predecessor_->media.send_media(now, media);
}

uint64_t Session::set_excluded(const std::string& identity, bool is_excluded) {
  room_.excluded_identities.erase(identity);
  if (is_excluded) room_.excluded_identities.insert(identity);
  ++room_.filter_version;
  synchronize_connections();
  return room_.filter_version;
}

void Session::leave_call(TimePoint now) {
  if (has_ended_ || leave_) return;
  // A page that doubts its gateway asks both.
  if (active_ && !active_->liveness.is_suspect(tick_time_)) standby_.reset();
  if (!record_.empty()) {
    leave_.emplace(now, page_.network, gateways_.list_urls_across_sites(tick_time_),
                   [this] { return create_leave_request(); });
  } else {
    json request = active_ && !active_->open_join.is_null() ? active_->open_join : abandoned_join_;
    if (request.is_null()) return end_session("left");
    request["type"] = "cancel_join";
    leave_.emplace(now, page_.network, options_.gateway_urls, [request] { return request; });
  }
  for (GatewayConnection* connection : {active_.get(), standby_.get()}) {
    if (connection == nullptr || !connection->is_open()) continue;
    leave_->add_attempt(now, connection->release_websocket(),
                        record_.empty() ? create_join_cancellation() : create_leave_request());
  }
  close_connections();
}

void Session::handle_datagram(TimePoint now, TimePoint arrival_time, uint16_t port_number,
                              const SocketAddress& source, ByteView datagram) {
  for (GatewayConnection* connection : list_connections()) {
    if (connection == nullptr || connection->get_port_number() != port_number) continue;
    connection->handle_datagram(now, arrival_time, source, datagram);
  }
}

void Session::handle_timeout(TimePoint now) {
  read_messages(active_);
  read_messages(standby_);
  if (partition_search_) partition_search_->poll_probes(tick_time_);
  if (const Duration elapsed_time = now - real_tick_time_; elapsed_time >= kTickInterval) {
    real_tick_time_ = now;
    tick_time_ += std::min(elapsed_time, kMaxTickDuration);
    if (!has_ended_ && !leave_) handle_tick();
  }
  for (GatewayConnection* connection : list_connections()) {
    if (connection != nullptr) connection->media.handle_timeout(now);
  }
  if (const std::optional<bool> is_saved = leave_ ? leave_->poll_result(now) : std::nullopt) {
    end_session(*is_saved ? "left" : "invalid_record");
  }
}

TimePoint Session::get_next_deadline() const {
  if (has_ended_) return kNever;
  TimePoint deadline = real_tick_time_ + kTickInterval;
  for (const GatewayConnection* connection : list_connections()) {
    if (connection != nullptr) deadline = std::min(deadline, connection->media.get_next_deadline());
  }
  return deadline;
}

bool Session::is_urgent() const {
  return !active_ || policy_.is_suspecting() || is_draining_ || !target_url_.empty() ||
         isolation_.is_ongoing(tick_time_);
}

bool Session::has_remote_standby() const {
  return active_ && standby_ &&
         gateways_.get_site(standby_->url) != gateways_.get_site(active_->url);
}

json Session::create_join_request() {
  if (record_.empty())
    return {{"type", "join"},
            {"token", options_.token},
            {"accepts_redirect", options_.accepts_redirect}};
  json request{{"type", "resume"}, {"record", record_}, {"attempt", ++attempt_count_}};
  request[predecessor_ ? "handover" : "failover"] = true;
  return request;
}

json Session::create_leave_request() {
  return {{"type", "leave"}, {"record", record_}, {"attempt", ++attempt_count_}};
}

Session::Connection Session::create_connection(const Candidates& candidates, json request) {
  return std::make_unique<GatewayConnection>(page_, room_, tick_time_, listener_, candidates,
                                             std::move(request));
}

void Session::activate_connection(Connection connection, json request) {
  active_ = std::move(connection);
  active_->set_predecessor(predecessor_.get());
  active_->activate_connection(std::move(request));
  if (active_->is_open()) listener_.handle_gateway_change(active_->url);
}

void Session::synchronize_connections() {
  if (active_) active_->synchronize_room();
  if (standby_) standby_->synchronize_room();
  if (predecessor_) predecessor_->stop_unused_receivers();
}

// A failure replaces `connection`, and the loop continues with its successor.
void Session::read_messages(Connection& connection) {
  while (const std::optional<json> message =
             connection ? connection->take_message() : std::nullopt) {
    for (const auto& [url, has_failed] : connection->take_skips()) {
      gateways_.add_failure(tick_time_, url);
      if (has_failed && record_.empty()) gateways_.remove_gateway(url);
    }
    if (message->at("type") == "error" && message->at("fatal")) {
      fail_connection(connection, message->at("code"));
    } else if (message->at("type") == "heartbeat") {
      compare_health();
    } else if (connection == active_) {
      handle_message(*message);
    }
  }
}

void Session::handle_message(const json& message) {
  const std::string type = message.at(message.at("type") == "error" ? "code" : "type");
  if (type == "open") {
    listener_.handle_gateway_change(active_->url);
  } else if (type == "redirect") {
    listener_.handle_gateway_change("");
    active_.reset();
    early_messages_.clear();
    options_.accepts_redirect = false;
    gateways_.follow_redirect(message);
    open_connections();
  } else if (type == "resumption") {
    adopt_record(message.at("record"));
    for (const json& early_message : std::exchange(early_messages_, {})) {
      handle_message(early_message);
    }
  } else if (record_.empty() && type == "gateways") {
    announcement_ = message;
    gateways_.adopt_sites(message);
  } else if (record_.empty()) {
    // Until the record arrives, a failure leads to another join, and so to another member id.
    early_messages_.push_back(message);
  } else if (type == "draining") {
    handle_drain_notice();
  } else if (type == "handover_ready") {
    complete_handover();
  } else if (message.at("type") == "error" && message["request"] == "hand_over") {
    handover_deadline_ = tick_time_;
  } else if (type == "isolated") {
    handle_isolation();
  } else if (type == "speakers") {
    failback_.is_anybody_speaking = !message.at("member_ids").empty();
  } else if (type == "reachable") {
    isolation_ = {};
  } else if (type == "partitioned") {
    if (!partition_search_) partition_search_.emplace(tick_time_, page_, active_->url);
    partition_search_->add_report(tick_time_, message, gateways_.list_urls_across_sites(tick_time_),
                                  record_);
  } else if (type == "joined" || type == "gateways") {
    gateways_.adopt_gateways(message);
    if (type != "joined" || std::exchange(has_reported_join_, true)) return;
    listener_.handle_joined({message.at("member_id"),
                             std::stoull(message.at("call_id").get<std::string>(), nullptr, 16),
                             message.at("roster_version")});
  } else if (type == "state_applied") {
    listener_.handle_filter_applied(active_->get_applied_filter_version());
  } else if (type == "participants" && room_.update_members(message)) {
    listener_.handle_members(room_);
    synchronize_connections();
  }
}

void Session::adopt_record(const std::string& record) {
  if (record_.empty()) media_time_ = tick_time_;
  record_ = record;
  attempt_count_ = 0;
  if (tick_time_ >= standby_renewal_time_ && standby_ &&
      standby_->send_message({{"type", "standby"}, {"record", record}})) {
    standby_renewal_time_ = tick_time_ + kStandbyRenewalInterval;
  }
}

void Session::handle_isolation() {
  isolation_.add_report(tick_time_);
  gateways_.demote_site(tick_time_, active_->url);
  // The other gateways of the site are probably cut off too.
  const std::string site = gateways_.get_site(active_->url);
  if (standby_ && gateways_.get_site(standby_->url) == site &&
      gateways_.get_site(gateways_.list_urls(tick_time_).front()) != site) {
    standby_.reset();
  }
}

// A planned move has time for a new connection, which keeps the call in its site, and to try the
// gateways that may have restarted since they failed or drained.
void Session::handle_drain_notice() {
  is_draining_ = true;
  gateways_.forget_failures(active_->url, tick_time_ - kConnectionTimeout);
  const std::string best_url = gateways_.list_urls(tick_time_).front();
  if (has_remote_standby() && target_url_.empty() && best_url != active_->url &&
      gateways_.get_site(best_url) == gateways_.get_site(active_->url)) {
    standby_.reset();
  }
}

void Session::handle_tick() {
  if (active_) active_->handle_tick();
  if (standby_) standby_->handle_tick();
  if (predecessor_ && tick_time_ >= predecessor_end_time_) {
    active_->set_predecessor(nullptr);
    predecessor_.reset();
  }
  check_timeouts();
  compare_health();
  apply_policy();
  improve_standby();
  open_connections();
  check_health();
  const bool is_due = tick_time_ >= heartbeat_time_;
  send_heartbeat(is_due);
  if (is_due) heartbeat_time_ = tick_time_ + kHeartbeatInterval;
}

void Session::send_heartbeat(bool is_due) {
  if (!active_ || !active_->is_joined) return;
  Liveness& liveness = active_->liveness;
  const bool is_quiet = liveness.update_quietness(tick_time_);
  // Heartbeats must not pile up behind a stall.
  const bool is_heard = tick_time_ - liveness.message_time < kHeartbeatInterval;
  if (!(is_due && is_heard) && (is_quiet || !liveness.is_quiet)) return;
  liveness.is_quiet = is_quiet;
  active_->send_message({{"type", "heartbeat"}, {"quiet", is_quiet}});
}

void Session::check_timeouts() {
  if (standby_ && standby_->has_sent_request &&
      tick_time_ - std::max(standby_->liveness.media_time, standby_->liveness.message_time) >=
          kConnectionTimeout) {
    fail_connection(standby_, "unreachable");
    retry_time_ = tick_time_;
  }
  if (active_ && active_->has_sent_request &&
      tick_time_ - active_->liveness.message_time >=
          (active_->is_joined ? kSignalingTimeout : active_->get_join_timeout())) {
    fail_connection(active_, "unreachable");
  }
}

void Session::apply_policy() {
  if (!active_ || record_.empty()) return;
  damper_.add_sample(active_->liveness);
  if (standby_) damper_.add_sample(standby_->liveness);
  const Reaction reaction =
      standby_ && !is_standby_provisional_ && standby_->liveness.is_established &&
              !standby_->liveness.is_suspect(tick_time_) && !active_->liveness.is_uplink_silent
          ? Reaction::kMove
          : Reaction::kConnection;
  if (!damper_.allows_reaction(tick_time_, active_->liveness, reaction)) return;
  if (partition_search_ && !partition_search_->is_ongoing(tick_time_)) partition_search_.reset();
  if (partition_search_ && target_url_.empty()) target_url_ = partition_search_->take_target_url();
  if (!is_urgent() && active_->is_joined)
    target_url_ = failback_.take_target_url(tick_time_, gateways_.get_entry(active_->url), record_);
  const bool has_target = !target_url_.empty();
  // A new race is as fast as a standby without an answer, and outlasts that gateway's failure.
  if (standby_ && !standby_->has_answer() && !policy_.is_suspecting() &&
      active_->liveness.is_suspect(tick_time_))
    standby_.reset();
  const FailoverAction action = policy_.select_action(tick_time_, active_->liveness,
                                                      standby_ ? &standby_->liveness : nullptr);
  if (action == FailoverAction::kUseStandby && !damper_.allows_move(tick_time_, standby_->liveness))
    return;
  if (action != FailoverAction::kNone) damper_.add_reaction(tick_time_);
  if (action == FailoverAction::kUseStandby) {
    fail_connection(active_, "media_unreachable");
  } else if (action == FailoverAction::kReplaceStandby) {
    const std::string standby_url = standby_ ? standby_->url : "";
    const bool is_standby_heard = standby_ && standby_->liveness.is_heard(tick_time_);
    if (standby_ && !is_standby_heard && !has_remote_standby())
      gateways_.add_failure(tick_time_, standby_url);
    target_url_.clear();
    standby_.reset();
    failure_count_ = 0;
    retry_time_ = {};
    if (active_->liveness.is_established || active_->liveness.has_stalled_handshake(tick_time_))
      open_provisional_standby(standby_url, is_standby_heard);
  } else if (has_target && (!standby_ || standby_->url != target_url_)) {
    open_standby({target_url_});
  } else if ((is_draining_ || has_target || isolation_.is_move_due(tick_time_)) && standby_ &&
             standby_->liveness.has_media(tick_time_)) {
    const bool is_cut_off = isolation_.is_ongoing(tick_time_) ||
                            (partition_search_ && partition_search_->has_found_partition());
    if (is_cut_off || standby_->url == active_->url || tick_time_ >= handover_deadline_) {
      fail_connection(active_, "draining");
    } else {
      request_handover();
    }
  } else if (standby_ && !policy_.is_suspecting() && !has_target) {
    if (standby_->url == active_->url || is_standby_provisional_) standby_.reset();
  }
}

void Session::request_handover() {
  if (handover_deadline_ != kNever || predecessor_ || !standby_->is_negotiated()) return;
  handover_deadline_ = tick_time_ + kHandoverTimeout;
  active_->send_message({{"type", "hand_over"}});
}

void Session::complete_handover() {
  if (std::exchange(handover_deadline_, kNever) == kNever) return;
  if (standby_ && standby_->liveness.has_media(tick_time_))
    fail_connection(active_, "draining", /*is_handover=*/true);
}

void Session::compare_health() {
  if (!active_ || !standby_ || standby_->url == active_->url) return;
  const HealthAction action =
      health_comparison_.select_action(tick_time_, active_->liveness, standby_->liveness);
  if (action == HealthAction::kAskStandby) {
    active_->send_message({{"type", "heartbeat"}});
    standby_->send_message({{"type", "heartbeat"}});
  }
  if (action != HealthAction::kMove ||
      !damper_.allows_reaction(tick_time_, active_->liveness, Reaction::kMove) ||
      !damper_.allows_move(tick_time_, standby_->liveness))
    return;
  damper_.add_reaction(tick_time_);
  fail_connection(active_, "media_unreachable");
}

// The cause is probably at this end, and the gateways that have worked are the nearest. Otherwise
// the silence of both connections means the loss of their site. Without a standby, the next gateway
// of the site is tried at once, even if it drains.
void Session::open_provisional_standby(const std::string& old_url, bool is_heard) {
  const std::string lost_site = is_heard || old_url.empty() ? "" : gateways_.get_site(active_->url);
  const std::string neighbor_url =
      old_url.empty() ? gateways_.list_home_urls(tick_time_, active_->url).back() : "";
  std::vector<std::string> urls = gateways_.list_urls_across_sites(tick_time_);
  std::ranges::stable_sort(urls, {}, [&](const std::string& url) {
    return std::tuple(!is_heard || url != old_url, url != active_->url, url != neighbor_url,
                      gateways_.get_site(url) == lost_site);
  });
  open_standby(std::move(urls), is_heard ? 1 : 2);
  is_standby_provisional_ = true;
}

void Session::improve_standby() {
  if (damper_.is_damping(tick_time_)) return standby_search_.postpone_probe(tick_time_);
  if (is_urgent() || !active_->is_joined || !has_standby() ||
      !active_->liveness.has_media(tick_time_))
    return;
  const std::string url =
      standby_search_.take_better_url(tick_time_, active_->url, standby_->url, record_);
  if (!url.empty()) open_standby({url});
}

void Session::check_health() {
  if (record_.empty() || has_ended_) return;
  if (active_ && active_->is_joined && active_->liveness.has_media(tick_time_)) {
    media_time_ = tick_time_;
    if (has_standby()) failure_count_ = 0;
  } else if (tick_time_ - media_time_ >= kReconnectionTimeout) {
    end_session("unreachable");
  }
}

void Session::open_connections() {
  if (has_ended_ || tick_time_ < retry_time_ || (active_ && standby_)) return;
  const bool is_suspect = policy_.is_suspecting();
  if (active_ && (record_.empty() || (!active_->is_joined && !is_suspect))) return;
  if (!is_urgent() && tick_time_ < standby_time_) return;
  std::vector<std::string> urls = gateways_.list_available_urls(tick_time_, is_urgent());
  if (active_ && !is_suspect) std::erase(urls, active_->url);
  if (urls.empty()) return;
  if (!is_urgent()) urls = {gateways_.select_standby_url(tick_time_, urls)};
  gateways_.promote_other_site(urls);
  if (active_) return open_standby(std::move(urls));
  const json request = create_join_request();
  Connection connection =
      create_connection({urls, record_.empty() ? kJoinStagger : kUrgentStagger}, request);
  connection->has_short_timeout = record_.empty() && urls.size() > 1 && may_abandon_early_;
  activate_connection(std::move(connection), request);
}

void Session::open_standby(std::vector<std::string> urls, size_t initial_count) {
  standby_renewal_time_ = tick_time_ + kStandbyRenewalInterval;
  is_standby_provisional_ = false;
  standby_.reset();
  json request{{"type", "standby"}, {"record", record_}, {"urgent", is_urgent()}};
  if (policy_.is_suspecting()) request["failover"] = true;
  if (const std::string site = gateways_.get_site(active_->url);
      gateways_.get_site(urls.front()) != site)
    request["active_site"] = site;
  standby_ =
      create_connection({std::move(urls), kUrgentStagger, initial_count}, std::move(request));
}

Duration Session::extend_retry_delay(Duration delay) const {
  if (!record_.empty() || join_deadline_ == kNever) return delay;
  const Duration remainder = join_deadline_ - tick_time_;
  const double factor =
      std::min(to_seconds(kJoinRetryTimeout - remainder) / to_seconds(kJoinBackoffInterval),
               kMaxJoinBackoffFactor);
  return std::max(delay, std::min(from_seconds(to_seconds(delay) * factor), remainder));
}

void Session::schedule_retry() {
  const bool is_interrupted = !active_ || policy_.is_suspecting();
  const size_t round_size = std::min(gateways_.get_size(), is_urgent() ? SIZE_MAX : kMaxRoundSize);
  const Duration delay = from_seconds(std::min(
      std::ldexp(to_seconds(kMinRetryInterval), static_cast<int>(failure_count_ / round_size / 2)),
      to_seconds(is_interrupted ? kMaxRetryInterval : kMaxStandbyRetryInterval)));
  retry_time_ = tick_time_ + page_.random.draw_duration(delay / 2, delay * 3 / 2);
}

void Session::fail_connection(Connection& connection, const std::string& code, bool is_handover) {
  const bool was_active = connection == active_;
  const bool is_gateway_code = is_among(code, {"draining", "gateway_full", "superseded"});
  const Duration jitter =
      has_remote_standby() && !is_gateway_code ? kRemoteStandbyJitter : kStandbyJitter;
  Connection failed = std::move(connection);
  // The gateway keeps a member whose record it has sent, although that may never have arrived.
  if (!failed->open_join.is_null()) failed->send_message(create_join_cancellation());
  if (!is_gateway_code) {
    gateways_.add_failure(tick_time_, failed->url);
  } else if (!is_handover || is_draining_) {
    gateways_.demote_gateway(tick_time_, failed->url);
  }
  if (code == "draining" && !record_.empty() && !failed->liveness.is_established)
    gateways_.postpone_gateway(failed->url, tick_time_ + kDrainRetryDelay, /*was_urgent=*/true);
  if (failed->retry_delay) {
    gateways_.postpone_gateway(failed->url, tick_time_ + extend_retry_delay(*failed->retry_delay),
                               is_urgent());
    if (!announcement_.is_null() && record_.empty()) gateways_.add_gateways(announcement_);
  }
  announcement_ = nullptr;
  if (!record_.empty()) standby_time_ = tick_time_ + page_.random.draw_duration(0s, jitter);
  target_url_.clear();
  if (!was_active) {
    if (failed->retry_delay) standby_search_.postpone_probe(tick_time_);
    ++failure_count_;
    return schedule_retry();
  }
  // The standby's failures must not delay the replacement of a connection that has worked.
  if (failed->is_joined && failed->liveness.is_established) {
    failure_count_ = 0;
    failback_.handle_departure(tick_time_, gateways_.list_home_urls(tick_time_, failed->url),
                               gateways_.get_site(failed->url));
  }
  listener_.handle_gateway_change("");
  early_messages_.clear();
  is_draining_ = false;
  handover_deadline_ = kNever;
  isolation_.handle_move();
  partition_search_.reset();
  policy_ = {};
  standby_search_.reset();
  damper_.handle_move(tick_time_);
  if (record_.empty()) return handle_failed_join(*failed, code);
  if (predecessor_ && !failed->is_joined && code == "draining") {
    // The standby had ended before `resume` arrived, so the predecessor still is the member.
    active_ = std::move(predecessor_);
    is_draining_ = true;
    return listener_.handle_gateway_change(active_->url);
  }
  predecessor_ = is_handover ? std::move(failed) : nullptr;
  predecessor_end_time_ = tick_time_ + kPredecessorLifetime;
  failed.reset();
  replace_active_connection(code);
}

// Each gateway gets one attempt, and a full one more.
void Session::handle_failed_join(const GatewayConnection& connection, const std::string& code) {
  if (!connection.open_join.is_null()) abandoned_join_ = connection.open_join;
  is_join_unresolved_ |= connection.is_joined ||
                         (connection.has_sent_request &&
                          is_among(code, {"outcome_unknown", "unreachable", "internal_error"}));
  if (is_among(code, {"directory_unavailable", "outcome_unknown"})) {
    sites_without_directory_.insert(gateways_.get_site(connection.url));
    gateways_.demote_site(tick_time_, connection.url);
  }
  const bool was_abandoned_early = connection.has_short_timeout && connection.has_sent_request &&
                                   !connection.is_joined &&
                                   is_among(code, {"unreachable", "timeout"});
  may_abandon_early_ &= !was_abandoned_early;
  if (connection.retry_delay || was_abandoned_early) {
    join_deadline_ = std::min(join_deadline_, tick_time_ + kJoinRetryTimeout);
  } else {
    gateways_.remove_gateway(connection.url);
  }
  if (is_retryable(code) && tick_time_ < join_deadline_ && gateways_.get_size() > 0 &&
      sites_without_directory_.size() < kMaxSiteCountWithoutDirectory) {
    return open_connections();
  }
  end_session(is_join_unresolved_ && !is_among(code, {"removed", "replaced"}) ? "outcome_unknown"
                                                                              : code);
}

void Session::replace_active_connection(const std::string& code) {
  if (!is_retryable(code)) return end_session(code);
  const bool has_tried_all = ++failure_count_ >= gateways_.get_size();
  if (standby_) return activate_connection(std::move(standby_), create_join_request());
  retry_time_ = {};
  if (has_tried_all && failure_count_ > 1) schedule_retry();
  open_connections();
}

void Session::close_connections() {
  if (active_) listener_.handle_gateway_change("");
  active_.reset();
  standby_.reset();
  predecessor_.reset();
  partition_search_.reset();
}

void Session::end_session(const std::string& code) {
  has_ended_ = true;
  close_connections();
  leave_.reset();
  listener_.handle_end(code);
}

}  // namespace listcast::browser
