// The requests of a BrowserSession, and their admission.
#include <fmt/format.h>

#include "client/resumption_credentials.h"
#include "gateway/browser_session.h"
#include "gateway/placement.h"

namespace listcast::gateway {
namespace {

// Beyond TCP's round trip, and less than a page needs to load and join again. Each confirmation
// multiplies the limit, so that it also exceeds a round trip through a proxy.
constexpr Duration kInitialMaxJoinDelay = 100ms;
constexpr int kJoinDelayFactor = 4;
// A join with its first state and offer.
constexpr size_t kMaxUnauthorizedBytes = 2 * http::kMaxWebSocketMessageBytes;
// A longer message counts as several, because the media thread parses it.
constexpr double kMessageUnitBytes = 16 * 1024;
// Of the data messages that wait. A WebSocket that has stalled for 15 s delivers as many at once.
constexpr double kMaxDataMessageCost = 750;
// What they leave of the budget for other messages.
constexpr double kReservedMessageCost = 50;
// A resumed client learns of its removal within this time, and must not renew its record before.
constexpr Duration kMembershipCheckDuration = 3s;
// For a rebuild that follows its member's leave. SDKs wait 5 s for the answer, which needs a join.
constexpr Duration kPendingLeaveTimeout = 3s;

double get_message_cost(std::string_view message) {
  return std::max<double>(1, message.size() / kMessageUnitBytes);
}

bool is_failover(const Request& request) {
  if (const auto* standby = std::get_if<StandbyRequest>(&request)) return standby->is_failover;
  const auto* resumption = std::get_if<ResumeRequest>(&request);
  return resumption != nullptr && resumption->is_failover;
}

ConnectionTable::Key read_connection_key(const std::string& token, bool is_standby) {
  auth::TokenClaims claims = read_claims(token);
  return {std::move(claims.call), std::move(claims.identity), is_standby};
}

}  // namespace

void BrowserSession::handle_message(TimePoint now, std::string_view message) {
  if (state_ == State::kClosed || state_ == State::kReadingRemoval) return;
  run_guarded(now, [&] {
    message_time_ = now;
    const double cost = get_message_cost(message);
    const bool can_wait = state_ == State::kActive && signaling_->can_wait(message);
    if (can_wait ? data_message_cost_ + cost > kMaxDataMessageCost
                 : !message_budget_.try_consume(now, cost)) {
      return send_error(
          {"rate_limited", fmt::format("the limit is {} messages of {} bytes per second",
                                       kMessagesPerSecond, kMessageUnitBytes)},
          "", true);
    }
    if (state_ < State::kStandby &&
        (unauthorized_bytes_ += message.size()) > kMaxUnauthorizedBytes) {
      return send_error(
          {"rate_limited",
           fmt::format("the limit is {} bytes before the join is saved", kMaxUnauthorizedBytes)},
          "", true);
    }
    dispatch_requests();
    if (state_ >= State::kUnconfirmed && state_ <= State::kJoining &&
        !signaling_->concerns_pending_join(message)) {
      deferred_messages_.emplace_back(message);
      return;
    }
    dispatch_deferred_messages();
    if (!can_wait) return dispatch_message(message);
    data_messages_.emplace_back(message);
    data_message_cost_ += cost;
    dispatch_data_messages();
  });
}

void BrowserSession::dispatch_data_messages() {
  while (!data_messages_.empty() && state_ == State::kActive &&
         (client_->member.has_current_roster() || now_ >= roster_deadline_)) {
    const double cost = get_message_cost(data_messages_.front());
    if (message_budget_.get_tokens(now_) < cost + kReservedMessageCost) return;
    message_budget_.consume(now_, cost);
    data_message_cost_ -= cost;
    const std::string message = std::move(data_messages_.front());
    data_messages_.pop_front();
    dispatch_message(message);
  }
}

void BrowserSession::dispatch_message(std::string_view message) {
  std::string type;
  try {
    signaling_->handle_message(now_, message, is_authorized(), type);
  } catch (const SignalingError& error) {
    refuse_request(error, type);
  }
  dispatch_requests();
}

void BrowserSession::dispatch_deferred_messages() {
  if (state_ != State::kActive) return;
  for (const std::string& message : std::exchange(deferred_messages_, {}))
    dispatch_message(message);
}

void BrowserSession::dispatch_requests() {
  while (state_ != State::kClosed && signaling_->has_requests())
    dispatch_request(signaling_->take_request());
}

void BrowserSession::dispatch_request(const Request& request) {
  if (has_drain_notice_ && state_ == State::kNew && !is_failover(request))
    return send_drain_error();
  try {
    std::visit([&](const auto& content) { handle_request(content); }, request);
  } catch (const SignalingError& error) {
    refuse_request(error, get_request_type(request));
  }
}

void BrowserSession::refuse_request(const SignalingError& error, std::string_view request_type) {
  send_error(error, request_type,
             state_ <= State::kProbing || (state_ == State::kStandby && request_type != "offer"));
}

void BrowserSession::handle_request(const JoinRequest& request) {
  require_state({State::kNew});
  if (request.check_offer) {
    JoinRequest checked = request;
    checked.check_offer = nullptr;
    return media_.check_offer(request.check_offer, [this, checked] { dispatch_request(checked); });
  }
  // The browser may have joined elsewhere since, and this join would replace that member.
  if (now_ - state_time_ > request.timeout) {
    throw SignalingError("timeout", fmt::format("the join has arrived after its timeout_ms of {}",
                                                request.timeout / 1ms));
  }
  const ConnectionTable::Key key = read_connection_key(request.token, /*is_standby=*/false);
  call_name_ = key.call;
  if (try_redirect_join(request)) return;
  const auto refusal = check_load(key, RequestClass::kJoin);
  if (refusal && !refusal->is_transient) throw SignalingError("gateway_full", refusal->reason);
  std::optional<membership::Predecessor> predecessor;
  if (!request.previous_record.empty())
    predecessor =
        client::read_predecessor(read_record(request.previous_record, WallTime::min()).state);
  create_client(request.token, request.join_order, std::move(predecessor));
  // Timers run in the order of their deadlines, so the oldest join starts first.
  set_state(State::kQueued);
  admission_deadline_ =
      now_ + (request.is_retried ? Admission::kMaxJoinWait : Admission::kMaxFinalJoinWait);
  max_join_delay_ = kInitialMaxJoinDelay;
  if (request.has_page_id()) check_join_delay();
}

bool BrowserSession::try_redirect_join(const JoinRequest& request) {
  const GatewayConfig& config = *resources_.config;
  // A call that is here already may have found its own gateway full or failed.
  if (!request.accepts_redirect || resources_.calls.contains(call_name_) ||
      find_preferred_gateway(config, call_name_).name == config.node.name)
    return false;
  send_event(RedirectEvent{describe_gateways()});
  close_session();
  return true;
}

void BrowserSession::create_client(const std::string& token, uint64_t join_order,
                                   std::optional<membership::Predecessor> predecessor) {
  client_ = std::make_unique<MemberClient>(resources_, token, join_order, std::move(predecessor),
                                           media_.get_peer_connection(), uplink_.get_local_tracks(),
                                           timer_, static_cast<CallMember::Handler&>(*this));
  media_.get_ice_session().set_input_queue(client_->get_input_queue());
  uplink_.get_ice_session().set_input_queue(client_->get_input_queue());
}

// TCP also delivers the messages of a page that has been reloaded since. A message proves only that
// its page existed at challenge_time_.
void BrowserSession::check_join_delay() {
  const Duration delay =
      now_ - challenge_time_ - signaling_->get_websocket().get_initial_round_trip_time();
  set_state(delay <= max_join_delay_ ? State::kQueued : State::kUnconfirmed);
  if (state_ == State::kQueued) return;
  challenge_time_ = now_;
  max_join_delay_ *= kJoinDelayFactor;
  send_event(ConfirmJoinEvent{});
}

void BrowserSession::handle_request(const JoinConfirmationRequest& /*request*/) {
  if (state_ != State::kUnconfirmed)
    throw SignalingError("invalid_message", "join_confirmation must answer a confirm_join");
  check_join_delay();
}

void BrowserSession::handle_request(const CancelJoinRequest& request) {
  require_state({State::kNew});
  if (!request.join.has_page_id())
    throw SignalingError("invalid_message", "cancel_join needs a page_id other than 0");
  create_client(request.join.token, request.join.join_order);
  // This join is cancelled before it is sent. Its leave removes the identity's member unless that
  // has joined later: by join_count for this page, and after the clock's origin for any other.
  client_->core.join(TimePoint{1us});
  handle_request(LeaveRequest{});
}

void BrowserSession::handle_request(const ProbeRequest& request) {
  require_state({State::kNew});
  start_probe(read_record(request.record, resources_.host.get_wall_time()), request.reads_roster);
  set_state(State::kProbing);
}

void BrowserSession::start_probe(const ResumptionRecord& record, bool reads_roster) {
  probe_ = std::make_unique<ClusterProbe>(
      *resources_.config, read_claims(client::read_resumption_token(record.state)).call,
      resources_.host, resources_.random);
  if (reads_roster) probe_->read_roster(now_, client::read_resumption_credentials(record.state));
}

void BrowserSession::handle_request(const RebuildRequest& request) {
  handle_request(ProbeRequest{request.resumption.record, /*reads_roster=*/true});
  rebuild_ = std::make_unique<RebuildRequest>(request);
  const ConnectionTable::Key key = read_connection_key(request.join.token, /*is_standby=*/false);
  leave_deadline_ = resources_.connections.has_leave(key) ? now_ + kPendingLeaveTimeout : now_;
}

void BrowserSession::finish_rebuild() {
  Request next = probe_->can_rejoin() ? Request(rebuild_->join) : Request(rebuild_->resumption);
  // The read may have preceded the leave, which would then end the resumed membership.
  if (!probe_->can_rejoin() && now_ < leave_deadline_) {
    const auto key = read_connection_key(rebuild_->join.token, /*is_standby=*/false);
    if (resources_.connections.has_leave(key)) return;
    next = *rebuild_;
  }
  rebuild_.reset();
  probe_.reset();
  set_state(State::kNew);
  dispatch_request(next);
}

void BrowserSession::finish_probe(ProbeResultEvent result) {
  if (rebuild_) return finish_rebuild();
  result.has_room = resources_.health.get_health(now_) < Health::kSlow &&
                    resources_.connections.get_used_share() < 1 &&
                    !resources_.admission.check_request(RequestClass::kJoin, 0);
  send_event(result);
  close_session();
}

void BrowserSession::start_join() {
  client::ClientCore& core = client_->core;
  const ConnectionTable::Key key{core.get_call_name(), core.get_identity()};
  try {
    const std::optional<Admission::Refusal> refusal = check_load(key, RequestClass::kJoin);
    const bool should_wait =
        refusal ? refusal->is_transient : !resources_.admission.has_time_for_join();
    if (should_wait && now_ < admission_deadline_) return;
    if (refusal) throw SignalingError("gateway_full", refusal->reason);
    // Only the directory can verify the token, so the connection is admitted after the join.
    if (!resources_.connections.try_reserve_entry(*this, key)) return;
  } catch (const SignalingError& error) {
    return send_error(error, "join", true);
  }
  core.join(now_);
  set_state(State::kJoining);
  reservation_.start(now_);
  resources_.admission.add_member();
}

std::optional<Admission::Refusal> BrowserSession::check_load(const ConnectionTable::Key& key,
                                                             RequestClass request_class) const {
  if (resources_.connections.has_member(key)) return std::nullopt;
  return resources_.admission.check_request(
      request_class, resources_.host.count_waiting_jobs(request_class), remote_site_);
}

void BrowserSession::add_to_admission_state(TimePoint now, Admission::State& state) const {
  if (is_standby()) state.add_standby(remote_site_);
  if (!client_ || (state_ != State::kJoining && state_ != State::kActive)) return;
  ++state.member_count;
  const double weight = reservation_.get_weight(now);
  if (media_.get_peer_connection().get_remote_fingerprint().empty()) {
    state.undescribed_count += weight;
  } else {
    state.reserve_load(weight, client_->core.get_roster().members.size(),
                       uplink_.get_peer_connection().receives_video());
  }
}

void BrowserSession::handle_request(const StandbyRequest& request) {
  require_state({State::kNew, State::kStandby});
  const RequestClass request_class =
      request.is_urgent ? RequestClass::kResumption : RequestClass::kStandby;
  if (state_ == State::kNew && request.active_site != resources_.config->node.site)
    remote_site_ = resources_.config->topology->find_site(request.active_site);
  record_expiry_ = admit_record(request.record, /*is_standby=*/true, request_class).expiry;
  if (state_ == State::kStandby) return;
  set_state(State::kStandby);
  resources_.admission.add_standby(remote_site_);
  const cluster::GatewayNode& node = resources_.config->node;
  send_event(StandbyReadyEvent{node.name, topology::hash_machine_name(node.get_machine())});
}

void BrowserSession::handle_request(const ResumeRequest& request) {
  if (state_ == State::kNew && request.reports_removal) {
    const ResumptionRecord record = read_record(request.record, WallTime::min());
    if (record.expiry < resources_.host.get_wall_time()) {
      start_probe(record, /*reads_roster=*/true);
      return set_state(State::kReadingRemoval);
    }
  }
  resume_membership(request, /*is_leave=*/false);
}

void BrowserSession::refuse_expired_record() {
  const auto reason = probe_->get_removal_reason().value_or(membership::RemovalReason::kUnknown);
  if (membership::is_by_backend(reason))
    return send_error({"removed", "the member was removed, or the call has ended"}, "resume", true);
  if (reason == membership::RemovalReason::kReplaced)
    return send_error({"replaced", "the same identity has joined elsewhere"}, "resume", true);
  send_error({"invalid_record", "record has expired"}, "resume", true);
}

void BrowserSession::resume_membership(const ResumeRequest& request, bool is_leave) {
  require_state({State::kNew, State::kStandby});
  try {
    const auto [expiry, incarnation, state] = admit_record(
        request.record, /*is_standby=*/false,
        is_leave ? std::nullopt : std::optional(RequestClass::kResumption), request.attempt);
    record_expiry_ = expiry;
    create_client(client::read_resumption_token(state));
    client_->core.resume(now_, state, request.attempt, request.is_handover);
  } catch (const std::invalid_argument& error) {
    throw SignalingError("invalid_record", error.what());
  }
  set_state(State::kActive);
  has_record_ = true;
  // After a failover to a draining gateway, the member is asked to move in its turn.
  has_drain_notice_ = false;
  client_->member.postpone_record(now_ + kMembershipCheckDuration);
  roster_deadline_ = now_ + kMembershipCheckDuration;
  ++resources_.resumption_count;
  reservation_.start(now_);
  if (media_.get_peer_connection().is_connected()) reservation_.note_connection(now_);
  uplink_.get_local_tracks().update_tracks(now_, client_->core);
}

void BrowserSession::handle_request(const HandoverRequest& /*request*/) {
  require_state({State::kActive});
  if (!has_record_ || !client_->core.offer_handover(now_))
    throw SignalingError("handover_unavailable", "the gateway has no relay that supports it");
  send_record(client_->core.export_state());
  send_event(HandoverReadyEvent{});
}

void BrowserSession::handle_request(const OfferMessage& message) {
  require_state({State::kStandby, State::kActive});
  get_media_connection(message.role).handle_offer(message);
}

void BrowserSession::handle_request(const AnswerAppliedRequest& /*request*/) {
  require_state({State::kStandby, State::kActive});
  media_.confirm_answer();
}

void BrowserSession::handle_request(const StateRequest& request) {
  require_state({State::kActive});
  if (uplink_.get_local_tracks().set_muted_labels(now_, request.muted_labels))
    uplink_.get_local_tracks().update_tracks(now_, client_->core);
  client_->member.apply_state(now_, request);
}

void BrowserSession::handle_request(const HeartbeatRequest& request) {
  heartbeat_schedule_.set_quiet(request.is_quiet);
  if (state_ == State::kStandby) send_event(create_heartbeat());
}

void BrowserSession::handle_request(const DataRequest& request) {
  require_state({State::kActive});
  for (const auto& [sender_id, message_id, missing_id] : request.confirmations)
    client_->core.confirm_data(sender_id, message_id, missing_id);
  for (const auto& [origin, payload, options, is_repeated] : request.messages) {
    if (options.is_reliable && !is_repeated) client_->core.end_data_repetitions();
    const ErrorCode error = client_->core.send_data(now_, as_bytes(payload), options, origin).error;
    if (error != ErrorCode::kOk && options.is_reliable)
      send_event(DataResultEvent{{origin.id}, error});
  }
}

void BrowserSession::handle_request(const ProfileRequest& request) {
  require_state({State::kActive});
  client_->core.update_profile(now_, request.update);
}

void BrowserSession::handle_request(const LeaveRequest& request) {
  if (!client_ && request.resumption) resume_membership(*request.resumption, /*is_leave=*/true);
  if (!client_) return close_session();
  if (state_ == State::kLeaving) return;
  set_state(State::kLeaving);
  resources_.connections.mark_leaving(*this);
  client_->member.leave_call(now_, request.awaits_data);
}

void BrowserSession::require_state(std::initializer_list<State> states) const {
  if (std::ranges::count(states, state_) > 0) return;
  throw SignalingError("invalid_message", state_ < State::kActive
                                              ? "expected join or resume first"
                                              : "the connection has already joined or left");
}

ResumptionRecord BrowserSession::read_record(const std::string& text, WallTime min_expiry) const {
  std::optional<ResumptionRecord> record =
      open_record(resources_.config->keys.gateway, min_expiry, text);
  if (!record) throw SignalingError("invalid_record", "record is damaged or has expired");
  return std::move(*record);
}

ResumptionRecord BrowserSession::admit_record(const std::string& text, bool is_standby,
                                              std::optional<RequestClass> request_class,
                                              uint16_t attempt) {
  const bool is_leave = !request_class;
  // A record of any age can end its membership.
  ResumptionRecord record =
      read_record(text, is_leave ? WallTime::min() : resources_.host.get_wall_time());
  record.incarnation.call_id = client::read_resumption_call_id(record.state);
  if (!is_leave && !is_standby)
    record.incarnation.epoch = client::read_resumption_epoch(record.state) + attempt;
  const ConnectionTable::Key key =
      read_connection_key(client::read_resumption_token(record.state), is_standby);
  call_name_ = key.call;
  if (!is_leave) {
    // A standby always has room to become active.
    const auto refusal = state_ == State::kNew ? check_load(key, *request_class) : std::nullopt;
    if (refusal) throw SignalingError("gateway_full", refusal->reason);
    // A member's standby at its own gateway replaces a failed route.
    if (resources_.connections.has_member(key)) request_class = RequestClass::kResumption;
    media_.set_request_class(*request_class);
    uplink_.set_request_class(*request_class);
  }
  resources_.connections.admit_connection(now_, *this, key, record.incarnation, is_leave);
  signaling_->get_websocket().mark_authorized();
  return record;
}

}  // namespace listcast::gateway
