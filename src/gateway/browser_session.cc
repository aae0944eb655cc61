#include "gateway/browser_session.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "auth/token.h"
#include "io/clock.h"
#include "io/clock_id.h"
#include "telemetry/gateway_credential.h"
#include "telemetry/published_verdict.h"

namespace listcast::gateway {
namespace {

constexpr Duration kFirstMessageTimeout = 10s;
// Beyond TCP's round trip, and less than a page needs to load and join again. Each confirmation
// multiplies the limit, so that it also exceeds a round trip through a proxy.
constexpr Duration kInitialMaxJoinDelay = 100ms;
constexpr int kJoinDelayFactor = 4;
// RFC 7675.
constexpr Duration kConsentTimeout = 30s;
// After this silence of its gateway, a browser resumes elsewhere.
constexpr Duration kResumptionTimeout = 400ms;
// Of the heartbeats on the WebSocket, and the longest pause of the datagrams to a browser.
constexpr Duration kHeartbeatInterval = 100ms;
// A browser sends a heartbeat every second. After this silence, the others see it as disconnected.
constexpr Duration kPresenceTimeout = 2500ms;
// How long a client outlasts its WebSocket. A leave has to outlast a directory outage.
constexpr Duration kLeaveTimeout = 10min;
constexpr Duration kReleaseTimeout = 5s;
// Anybody can cause the cancellation of a join. Further ones end after kReleaseTimeout.
constexpr size_t kMaxCancellationCount = 256;
// A join with its first state and offer.
constexpr size_t kMaxUnauthorizedBytes = 2 * http::kMaxWebSocketMessageBytes;
// Far below the size at which the WebSocket closes.
constexpr size_t kMaxBacklogBytes = http::kMaxWebSocketQueueBytes / 16;
// A resumed client learns of its removal within this time, and must not renew its record before.
constexpr Duration kMembershipCheckDuration = 3s;
// A page awaits each answer before its next offer.
constexpr size_t kMaxPendingNegotiationCount = 8;
constexpr double kMessagesPerSecond = 100;
constexpr double kMaxMessageBurst = 200;

SocketAddress choose_client_address(const cluster::ClusterConfig& config) {
  const auto is_ipv4 = [](const auto& node) { return node.client_address.advertised.is_ipv4(); };
  const bool are_all_ipv4 = std::ranges::all_of(config.relays, is_ipv4) &&
                            std::ranges::all_of(config.directories, is_ipv4);
  return are_all_ipv4 ? SocketAddress::from_ipv4(0, 0) : SocketAddress{};
}

ConnectionTable::Key read_connection_key(const std::string& token_text, bool is_standby) {
  const auth::TokenResult token = auth::parse_token(token_text);
  if (!token.claims) throw SignalingError("invalid_token", token.error);
  return {token.claims->call, token.claims->identity, is_standby};
}

Incarnation get_incarnation(const client::ClientCore& core) {
  return {core.get_member_id().value_or(0), core.get_roster().version, core.get_roster().call_id};
}

}  // namespace

SessionContext::SessionContext(io::EventLoop& event_loop,
                               std::shared_ptr<const GatewayConfig> initial_config,
                               size_t max_connection_count)
    : loop(event_loop),
      config(std::move(initial_config)),
      connections(max_connection_count),
      handshakes(std::bind_front(&io::EventLoop::post, &loop)),
      ice(loop, config->node.media_address.get_listen_address(),
          config->node.media_address.advertised, counters) {
  webrtc::initialize_srtp();
}

BrowserSession::Client::Client(BrowserSession& session, const std::string& token,
                               uint64_t join_order)
    : loop(session.context_.loop),
      socket(choose_client_address(session.context_.config->topology->get_config()),
             {.receives_batches = true, .records_arrival_time = true}),
      core({.topology = session.context_.config->topology,
            .token = token,
            .site = session.context_.config->node.site,
            .clock_id = io::read_clock_id(),
            .join_order = join_order,
            .exchanges_peer_data = true,
            .gateway_credential = telemetry::make_gateway_credential(
                session.context_.config->keys.gateway.front(), session.context_.config->node.name)},
           socket, session.context_.random),
      member(core, token, session.connection_, session.local_tracks_, session.context_.video,
             session) {
  loop.add_reader(socket.get_descriptor(), [&session] { session.read_client_socket(); });
}

BrowserSession::BrowserSession(SessionContext& context, std::shared_ptr<http::WebSocket> websocket,
                               TimePoint open_time)
    : context_(context),
      websocket_(std::move(websocket)),
      state_time_(open_time),
      challenge_time_(open_time),
      max_join_delay_(kInitialMaxJoinDelay),
      message_budget_(kMessagesPerSecond, kMaxMessageBurst),
      dtls_(context.dtls, strand_, std::bind_front(&BrowserSession::handle_dtls_result, this)),
      ice_(context.ice, context.random,
           std::bind_front(&BrowserSession::handle_browser_datagram, this)),
      connection_(
          {context.config->node.media_address.advertised, ice_.get_username_fragment(),
           ice_.get_password(), context.dtls.get_fingerprint()},
          [this](ByteView batch, size_t datagram_size) {
            has_sent_datagram_ = true;
            ice_.send_batch(batch, datagram_size);
          },
          *this, context.counters) {}

BrowserSession::~BrowserSession() {
  context_.connections.remove_connection(*this);
  context_.cancelling_sessions.erase(this);
}

void BrowserSession::run_guarded(const auto& function) {
  next_deadline_ = {};
  try {
    function();
  } catch (const std::exception& error) {
    spdlog::error("a browser session has failed: {}", error.what());
    send_error({"internal_error", "the gateway has failed to serve this connection"}, "", true);
    client_.reset();
  }
}

void BrowserSession::handle_message(std::string_view text) {
  if (state_ == State::kClosed) return;
  const TimePoint now = message_time_ = io::read_clock();
  if (!message_budget_.try_consume(now)) {
    return send_error(
        {"rate_limited", fmt::format("the limit is {} messages per second", kMessagesPerSecond)},
        "", true);
  }
  if (state_ < State::kStandby && (unauthorized_bytes_ += text.size()) > kMaxUnauthorizedBytes) {
    return send_error({"rate_limited", fmt::format("the limit is {} bytes before the join is saved",
                                                   kMaxUnauthorizedBytes)},
                      "", true);
  }
  if (state_ >= State::kUnconfirmed && state_ <= State::kJoining && !concerns_pending_join(text)) {
    deferred_messages_.emplace_back(text);
    return;
  }
  run_guarded([&] {
    dispatch_deferred_messages(now);
    dispatch_message(now, text);
  });
}

void BrowserSession::dispatch_message(TimePoint now, std::string_view text) {
  std::string type;
  // A leave can end the state kJoining, and proves nothing.
  const bool is_authorized = state_ == State::kStandby || state_ == State::kActive;
  try {
    std::visit([&](const auto& request) { handle_request(now, request); },
               is_authorized ? parse_request(text, type) : parse_unauthorized_request(text, type));
  } catch (const SignalingError& error) {
    send_error(error, type,
               state_ <= State::kProbing || (state_ == State::kStandby && type != "offer"));
  }
}

void BrowserSession::dispatch_deferred_messages(TimePoint now) {
  if (state_ != State::kActive) return;
  for (const std::string& text : std::exchange(deferred_messages_, {})) dispatch_message(now, text);
}

void BrowserSession::handle_request(TimePoint now, const JoinRequest& request) {
  require_state({State::kNew});
  // The browser may have joined elsewhere since, and this join would replace that member.
  if (now - state_time_ > request.timeout) {
    throw SignalingError("timeout", fmt::format("the join has arrived after its timeout_ms of {}",
                                                request.timeout / 1ms));
  }
  const auto refusal =
      check_load(read_connection_key(request.token, /*is_standby=*/false), RequestClass::kJoin);
  if (refusal && !refusal->is_transient) throw SignalingError("gateway_full", refusal->reason);
  create_joining_client(request);
  // Sessions run in the order of their arrival, so handle_timeout starts the oldest join first.
  state_ = State::kQueued;
  admission_deadline_ = now + Admission::kMaxJoinWait;
  if (request.has_page_id()) check_join_delay(now);
}

void BrowserSession::create_joining_client(const JoinRequest& request) {
  const auth::TokenResult token = auth::parse_token(request.token);
  if (!token.claims) throw SignalingError("invalid_token", token.error);
  client_ = std::make_unique<Client>(*this, request.token, request.join_order);
}

// TCP also delivers the messages of a page that has been reloaded since. A message proves only that
// its page existed at challenge_time_.
void BrowserSession::check_join_delay(TimePoint now) {
  const Duration delay = now - challenge_time_ - websocket_->get_initial_round_trip_time();
  state_ = delay <= max_join_delay_ ? State::kQueued : State::kUnconfirmed;
  if (state_ == State::kQueued) return;
  challenge_time_ = now;
  max_join_delay_ *= kJoinDelayFactor;
  send_message({{"type", "confirm_join"}});
}

void BrowserSession::handle_request(TimePoint now, const JoinConfirmationRequest& /*request*/) {
  if (state_ != State::kUnconfirmed)
    throw SignalingError("invalid_message", "join_confirmation must answer a confirm_join");
  check_join_delay(now);
}

void BrowserSession::handle_request(TimePoint now, const CancelJoinRequest& request) {
  require_state({State::kNew});
  if (!request.join.has_page_id())
    throw SignalingError("invalid_message", "cancel_join needs a page_id other than 0");
  create_joining_client(request.join);
  // This join is cancelled before it is sent. Its leave removes the identity's member unless that
  // has joined later: by join_count for this page, and after the clock's origin for any other.
  client_->core.join(TimePoint{1us});
  handle_request(now, LeaveRequest{});
}

void BrowserSession::handle_request(TimePoint /*now*/, const ProbeRequest& request) {
  require_state({State::kNew});
  const ResumptionRecord record = read_record(request.record, io::read_wall_clock());
  probe_ = std::make_unique<ClusterProbe>(
      context_.config->topology->get_config(),
      read_connection_key(client::read_resumption_token(record.state), false).call,
      context_.random);
  state_ = State::kProbing;
}

void BrowserSession::poll_probe(TimePoint now) {
  const std::optional<bool> result = probe_->poll_result(now);
  if (!result) return;
  send_message({{"type", "probe_result"}, {"reaches_cluster", *result}});
  close_session();
}

void BrowserSession::start_join(TimePoint now) {
  client::ClientCore& core = client_->core;
  const ConnectionTable::Key key{core.get_call_name(), core.get_identity()};
  try {
    const std::optional<Admission::Refusal> refusal = check_load(key, RequestClass::kJoin);
    const bool should_wait =
        refusal ? refusal->is_transient : !context_.admission.has_time_for_join();
    if (should_wait && now < admission_deadline_) return;
    if (refusal) throw SignalingError("gateway_full", refusal->reason);
    // Only the directory can verify the token, so the connection is admitted after the join.
    if (!context_.connections.try_reserve_entry(*this, key)) return;
  } catch (const SignalingError& error) {
    return send_error(error, "join", true);
  }
  core.join(now);
  state_ = State::kJoining;
  reservation_.start(now);
  context_.admission.add_member();
}

std::optional<Admission::Refusal> BrowserSession::check_load(const ConnectionTable::Key& key,
                                                             RequestClass request_class) const {
  if (context_.connections.has_member(key)) return std::nullopt;
  return context_.admission.check_request(request_class,
                                          context_.handshakes.count_waiting_jobs(request_class));
}

void BrowserSession::add_to_admission_state(TimePoint now, Admission::State& state) const {
  state.standby_count += is_standby();
  if (!client_ || (state_ != State::kJoining && state_ != State::kActive)) return;
  ++state.member_count;
  const double weight = reservation_.get_weight(now);
  if (connection_.get_remote_fingerprint().empty()) {
    state.undescribed_count += weight;
  } else {
    state.reserve_load(weight, client_->core.get_roster().members.size(),
                       connection_.receives_video());
  }
}

void BrowserSession::handle_request(TimePoint /*now*/, const StandbyRequest& request) {
  require_state({State::kNew, State::kStandby});
  const RequestClass request_class =
      request.is_urgent ? RequestClass::kResumption : RequestClass::kStandby;
  record_expiry_ = admit_record(request.record, /*is_standby=*/true, request_class).expiry;
  if (std::exchange(state_, State::kStandby) == State::kStandby) return;
  context_.admission.add_standby();
  send_message({{"type", "standby_ready"}});
}

void BrowserSession::handle_request(TimePoint now, const ResumeRequest& request) {
  resume_membership(now, request, /*is_leave=*/false);
}

void BrowserSession::resume_membership(TimePoint now, const ResumeRequest& request, bool is_leave) {
  require_state({State::kNew, State::kStandby});
  try {
    const auto [expiry, incarnation, state] =
        admit_record(request.record, /*is_standby=*/false,
                     is_leave ? std::nullopt : std::optional(RequestClass::kResumption));
    record_expiry_ = expiry;
    client_ = std::make_unique<Client>(*this, client::read_resumption_token(state));
    client_->core.resume(now, state, request.attempt);
  } catch (const std::invalid_argument& error) {
    throw SignalingError("invalid_record", error.what());
  }
  state_ = State::kActive;
  has_record_ = true;
  client_->member.postpone_record(now + kMembershipCheckDuration);
  ++context_.resumption_count;
  reservation_.start(now);
  if (connection_.is_connected()) reservation_.note_connection(now);
  local_tracks_.update_tracks(now, client_->core);
}

void BrowserSession::handle_request(TimePoint /*now*/, const OfferMessage& message) {
  post_negotiation_job([this, message]() -> HandshakeWorker::Task {
    try {
      return [this, request = parse_offer_message(message)] { apply_offer(request); };
    } catch (const std::exception&) {
      return [error = std::current_exception()] { std::rethrow_exception(error); };
    }
  });
}

void BrowserSession::post_negotiation_job(HandshakeWorker::Job job) {
  require_state({State::kStandby, State::kActive});
  if (pending_negotiation_count_ == kMaxPendingNegotiationCount) {
    return send_error({"rate_limited",
                       fmt::format("the limit is {} unanswered offers and answer_applied messages",
                                   kMaxPendingNegotiationCount)},
                      "", true);
  }
  ++pending_negotiation_count_;
  strand_.post_job([this, job = std::move(job)] {
    return [this, finish_job = job()] {
      --pending_negotiation_count_;
      if (state_ != State::kStandby && state_ != State::kActive) return;
      run_guarded([&] {
        try {
          finish_job();
        } catch (const SignalingError& error) {
          send_error(error, "offer", false);
        } catch (const webrtc::SdpError& error) {
          send_error({"invalid_sdp", error.what()}, "offer", false);
        }
      });
    };
  });
}

void BrowserSession::apply_offer(const OfferRequest& request) {
  LocalTracks::check_publications(request.publications);
  std::set<std::string> published_mids;
  for (const auto& [mid, publication] : request.publications) published_mids.insert(mid);
  const std::string answer = connection_.apply_offer(request.offer, published_mids,
                                                     request.subscriptions, request.options);
  local_tracks_.set_publications(request.publications);
  if (client_) local_tracks_.update_tracks(io::read_clock(), client_->core);
  send_message({{"type", "answer"}, {"sdp", answer}});
}

void BrowserSession::handle_request(TimePoint /*now*/, const AnswerAppliedRequest& /*request*/) {
  require_state({State::kStandby, State::kActive});
  if (pending_negotiation_count_ == 0) return connection_.confirm_answer();
  post_negotiation_job([this] { return [this] { connection_.confirm_answer(); }; });
}

void BrowserSession::handle_dtls_result(const DtlsServer::Result& result) {
  if (state_ == State::kClosed) return;
  run_guarded([&] {
    for (const Bytes& datagram : result.datagrams) ice_.send_batch(datagram, datagram.size());
    if (result.error) return send_error({"dtls_failed", *result.error}, "", true);
    if (!result.keys) return;
    connection_.set_keys(*result.keys);
    reservation_.note_connection(io::read_clock());
    if (state_ == State::kActive) strand_.set_request_class(RequestClass::kResumption);
  });
}

void BrowserSession::handle_request(TimePoint now, const StateRequest& request) {
  require_state({State::kActive});
  if (local_tracks_.set_muted_labels(now, request.muted_labels))
    local_tracks_.update_tracks(now, client_->core);
  client_->member.apply_state(now, request);
}

void BrowserSession::handle_request(TimePoint now, const LeaveRequest& request) {
  if (!client_ && request.resumption)
    resume_membership(now, *request.resumption, /*is_leave=*/true);
  if (!client_) return close_session();
  if (std::exchange(state_, State::kLeaving) == State::kLeaving) return;
  context_.connections.mark_leaving(*this);
  client_->member.leave_call(now);
}

void BrowserSession::require_state(std::initializer_list<State> states) const {
  if (std::ranges::count(states, state_) > 0) return;
  throw SignalingError("invalid_message", state_ < State::kActive
                                              ? "expected join or resume first"
                                              : "the connection has already joined or left");
}

ResumptionRecord BrowserSession::read_record(const std::string& text, WallTime min_expiry) const {
  std::optional<ResumptionRecord> record =
      open_record(context_.config->keys.gateway, min_expiry, text);
  if (!record) throw SignalingError("invalid_record", "record is damaged or has expired");
  return std::move(*record);
}

ResumptionRecord BrowserSession::admit_record(const std::string& text, bool is_standby,
                                              std::optional<RequestClass> request_class) {
  const bool is_leave = !request_class;
  // A record of any age can end its membership.
  ResumptionRecord record = read_record(text, is_leave ? WallTime::min() : io::read_wall_clock());
  record.incarnation.call_id = client::read_resumption_call_id(record.state);
  const ConnectionTable::Key key =
      read_connection_key(client::read_resumption_token(record.state), is_standby);
  if (!is_leave) {
    // A standby always has room to become active.
    const auto refusal = state_ == State::kNew ? check_load(key, *request_class) : std::nullopt;
    if (refusal) throw SignalingError("gateway_full", refusal->reason);
    // A member's standby at its own gateway replaces a failed route.
    strand_.set_request_class(context_.connections.has_member(key) ? RequestClass::kResumption
                                                                   : *request_class);
  }
  context_.connections.admit_connection(*this, key, record.incarnation, is_leave);
  websocket_->mark_authorized();
  return record;
}

void BrowserSession::handle_replacement(bool is_same_incarnation) {
  send_error({is_same_incarnation ? "superseded" : "replaced",
              "the same identity has opened another connection"},
             "", true);
  if (client_) client_->core.suspend(io::read_clock());
}

bool BrowserSession::handle_media(TimePoint now, const std::string& mid, size_t layer,
                                  ByteView payload, PacketFlags flags) {
  const std::optional<uint8_t> track_id = local_tracks_.find_track_id(mid, layer);
  return client_ && track_id && client_->member.send_media(now, *track_id, payload, flags);
}

void BrowserSession::handle_keyframe_request(TimePoint now, webrtc::SourceId track) {
  if (client_) client_->core.request_keyframe(now, track.member_id, track.track_id);
}

void BrowserSession::handle_layer_change(TimePoint now) {
  if (client_) local_tracks_.update_tracks(now, client_->core);
}

void BrowserSession::send_message(const nlohmann::json& message) {
  if (state_ != State::kClosed) websocket_->send_text(http::serialize_json(message));
}

bool BrowserSession::is_backlogged() const {
  return websocket_->get_queued_size() > kMaxBacklogBytes;
}

void BrowserSession::handle_left() {
  send_message({{"type", "left"}});
  close_session();
}

void BrowserSession::handle_joined() {
  const client::ClientCore& core = client_->core;
  if (state_ != State::kJoining && state_ != State::kActive) return;
  try {
    context_.connections.admit_connection(*this, {core.get_call_name(), core.get_identity()},
                                          get_incarnation(core));
  } catch (const SignalingError& error) {
    return send_error(error, "join", true);
  }
  websocket_->mark_authorized();
  state_ = State::kActive;
  send_message({{"type", "joined"},
                {"call", core.get_call_name()},
                {"identity", core.get_identity()},
                {"member_id", core.get_member_id().value_or(0)},
                {"call_id", telemetry::format_call_id(CallId{core.get_roster().call_id})},
                {"roster_version", core.get_roster().version},
                {"gateway", context_.config->node.name},
                {"gateways", describe_gateways(*context_.config)}});
}

void BrowserSession::send_gateways(nlohmann::json gateways) {
  send_message({{"type", "gateways"},
                {"gateway", context_.config->node.name},
                {"gateways", std::move(gateways)}});
}

void BrowserSession::handle_state(const std::string& state) {
  has_record_ |= state_ != State::kClosed;
  record_expiry_ = io::read_wall_clock() + kRecordLifetime;
  send_record(state);
}

void BrowserSession::send_record(const std::string& state) {
  const ResumptionRecord record{record_expiry_, get_incarnation(client_->core), state};
  send_message(
      {{"type", "resumption"},
       {"record", seal_record(context_.config->keys.gateway.front(), record, context_.random)}});
}

void BrowserSession::send_error(const SignalingError& error, std::string_view request_type,
                                bool is_fatal) {
  if (state_ == State::kClosed) return;
  const bool ends_join = is_fatal && state_ == State::kJoining;
  // The browser's next attempt should be in another site, or at a gateway that it does not know
  // yet.
  if (ends_join) send_gateways(describe_gateways(*context_.config));
  const bool is_full = error.get_code() == "gateway_full";
  if (is_full && request_type == "join" && !ends_join)
    send_gateways(describe_alternatives(*context_.config, context_.random));
  const bool is_join_open = ends_join && client_->core.get_state() == MembershipState::kJoining;
  const std::string_view code = is_join_open ? "outcome_unknown" : error.get_code();
  ++context_.error_counts[code];
  nlohmann::json message = describe_error({code, error.what()}, request_type, is_fatal);
  if (is_full) message["retry_after_ms"] = Admission::draw_retry_delay(context_.random) / 1ms;
  send_message(message);
  if (is_fatal) close_session();
}

void BrowserSession::send_drain_notice() {
  has_drain_notice_ = true;
  send_error({"draining", "the gateway is about to stop"}, "", !is_member());
}

void BrowserSession::close_session() {
  if (std::exchange(state_, State::kClosed) == State::kClosed) return;
  state_time_ = next_deadline_ = io::read_clock();
  context_.connections.cancel_reservation(*this);
  deferred_messages_.clear();
  websocket_->close();
}

void BrowserSession::apply_config() {
  if (!client_) return;
  run_guarded([&] {
    client_->core.set_topology(io::read_clock(), context_.config->topology);
    if (state_ != State::kActive) return;
    send_gateways(describe_gateways(*context_.config));
    // The key of the browser's record may be the next to be retired.
    if (has_record_ && is_member()) send_record(client_->core.export_state());
  });
}

bool BrowserSession::handle_browser_datagram(TimePoint arrival_time, ByteView datagram) {
  bool is_authentic = false;
  if (state_ == State::kClosed) return false;
  if (webrtc::is_dtls(datagram)) {
    dtls_.handle_datagram(datagram, connection_.get_remote_fingerprint());
    return false;
  }
  run_guarded([&] {
    is_authentic = connection_.handle_datagram(io::read_clock(), arrival_time, datagram);
  });
  return is_authentic;
}

void BrowserSession::read_client_socket() {
  run_guarded([&] {
    const auto batches = client_->socket.receive_batch();
    const TimePoint now = io::read_clock();
    for (const ReceivedBatch& batch : batches) {
      context_.video.note_read_delay(batch.read_delay);
      context_.max_read_delay = std::max(context_.max_read_delay, batch.read_delay);
      split_datagram_batch(batch.bytes, batch.datagram_size, [&](MutableBytes datagram) {
        client_->member.handle_datagram(now, batch.source, datagram, batch.read_delay);
      });
    }
    if (batches.size() < io::UdpSocket::kReceiveBatchSize) return;
    const uint32_t count = client_->socket.read_receive_buffer().overflow_count;
    context_.counters.socket_overflow_count +=
        count - std::exchange(client_->overflow_count, count);
  });
}

BrowserSample BrowserSession::take_sample(TimePoint now) {
  const client::ClientCore& core = client_->core;
  webrtc::Downlink& downlink = connection_.get_downlink();
  return {.member = telemetry::Hop::for_client(CallId{core.get_roster().call_id},
                                               MemberId{core.get_member_id().value_or(0)}),
          .address = ice_.get_address(),
          .uplink = connection_.get_uplink_loss(),
          .downlink = downlink.get_loss(),
          .sent_packet_count = downlink.get_sent_count(),
          .congestion_drop_count = downlink.get_drop_counts().congestion_count,
          .overload_drop_count = downlink.get_drop_counts().overload_count +
                                 client_->overflow_count +
                                 client_->socket.get_statistics().send_overflow_count,
          .round_trip_time = downlink.get_round_trip_time(),
          .silence = connection_.is_connected() ? now - ice_.get_receive_time() : 0s};
}

void BrowserSession::handle_timeout(TimePoint now) {
  run_guarded([&] {
    check_timeouts(now);
    if (state_ == State::kQueued) start_join(now);
    if (state_ == State::kProbing) poll_probe(now);
    dispatch_deferred_messages(now);
    if (client_) {
      client_->member.set_disconnected(state_ != State::kActive ||
                                       now - std::max(message_time_, ice_.get_receive_time()) >=
                                           kPresenceTimeout);
      client_->member.handle_timeout(now);
    }
    if (state_ == State::kClosed) {
      release_client(now);
      next_deadline_ = kNever;
    } else {
      send_heartbeats(now);
      if (!connection_.is_connected()) dtls_.handle_timeout(now);
      connection_.handle_timeout(now);
      if (std::exchange(has_sent_datagram_, false)) keepalive_time_ = now + kHeartbeatInterval;
      next_deadline_ = std::min(
          {connection_.get_next_deadline(), keepalive_time_, client_ ? heartbeat_time_ : kNever});
    }
    if (state_ == State::kQueued && now < admission_deadline_) next_deadline_ = now;
    if (client_) next_deadline_ = std::min(next_deadline_, client_->member.get_next_deadline());
  });
}

void BrowserSession::send_heartbeats(TimePoint now) {
  if (now >= keepalive_time_) {
    keepalive_time_ = now + kHeartbeatInterval;
    if (!has_sent_datagram_) connection_.send_keepalive();
  }
  if (!client_ || now < heartbeat_time_) return;
  heartbeat_time_ = now + kHeartbeatInterval;
  if (is_backlogged()) return;
  send_message({{"type", "heartbeat"}, {"silence_ms", (now - ice_.get_receive_time()) / 1ms}});
}

void BrowserSession::check_timeouts(TimePoint now) {
  const Duration silence = now - ice_.get_receive_time();
  if (state_ == State::kNew && now - state_time_ >= kFirstMessageTimeout) {
    send_error({"timeout", fmt::format("no message within {} s", to_seconds(kFirstMessageTimeout))},
               "", true);
  } else if (state_ == State::kUnconfirmed && now - state_time_ >= kFirstMessageTimeout) {
    send_error({"timeout",
                fmt::format("no join_confirmation within {} s", to_seconds(kFirstMessageTimeout))},
               "join", true);
  } else if (state_ == State::kQueued && now - state_time_ >= kFirstMessageTimeout) {
    send_error({"gateway_full", "other joins are waiting for the gateway's last connections"},
               "join", true);
  } else if (state_ == State::kLeaving && !has_record_ &&
             now - state_time_ >= kFirstMessageTimeout) {
    // kMaxCancellationCount applies to closed sessions.
    send_error({"outcome_unknown", "no directory majority has answered the join's cancellation"},
               "leave", true);
  } else if (state_ == State::kStandby && io::read_wall_clock() > record_expiry_) {
    send_error({"invalid_record", "the standby's record has expired"}, "", true);
  } else if (connection_.is_connected() && silence >= kConsentTimeout) {
    send_error({"timeout", fmt::format("no ICE check within {} s", to_seconds(kConsentTimeout))},
               "", true);
  } else if (silence >= kResumptionTimeout && client_ && client_->core.is_superseded()) {
    // Otherwise the two clients would take the relay attachments from each other.
    close_session();
  }
}

void BrowserSession::release_client(TimePoint now) {
  if (!client_) return;
  client::ClientCore& core = client_->core;
  // Without a record, the browser could never use the membership.
  const MembershipState state = core.get_state();
  if (!has_record_ && (state == MembershipState::kJoining || state == MembershipState::kJoined)) {
    context_.connections.mark_leaving(*this);
    core.leave(now);
  }
  const bool is_leaving = core.get_state() == MembershipState::kLeaving;
  // After a removal, the core may still have to tell the others that the call has ended.
  const bool is_lingering = state == MembershipState::kIdle && core.get_next_deadline() != kNever;
  std::set<const BrowserSession*>& cancelling_sessions = context_.cancelling_sessions;
  if (is_leaving && !has_record_ && cancelling_sessions.size() < kMaxCancellationCount)
    cancelling_sessions.insert(this);
  const bool is_retried = is_leaving && (has_record_ || cancelling_sessions.contains(this));
  const Duration timeout = is_retried ? kLeaveTimeout : kReleaseTimeout;
  if ((is_leaving || is_lingering) && now - state_time_ < timeout) return;
  core.suspend(now);
  client_.reset();
}

}  // namespace listcast::gateway
