#include "directory/client_service.h"

#include <fmt/format.h>

#include "auth/room_configuration.h"
#include "auth/ticket.h"
#include "base/assert.h"
#include "directory/call_record.h"
#include "directory/revocation.h"
#include "membership/protocol.h"
#include "membership/roster_codec.h"

namespace listcast::directory {
namespace {

using membership::describe_refusal;
using membership::RefusalReason;
using membership::proto::Response;
using Kind = Operation::Kind;

// Long enough to drain the socket buffer.
constexpr Duration kJoinRefusalAfterPause = 1s;
// Anyone can open a session, so one that presents no token soon is closed.
constexpr Duration kAuthorizationTimeout = 10s;
constexpr uint32_t kRetryAfterMilliseconds = 250;
constexpr size_t kMaxPendingRequestCount = 128;
// By then the client has repeated any request, so an answer would only prolong the backlog.
constexpr Duration kMaxQueueDelay = 1500ms;
// Keeps a flood of invalid handshakes from costing a send each.
constexpr double kMaxUnknownKeyAnswersPerSecond = 1000;
// Limits the read rounds that parties without a valid token cause.
constexpr double kMaxConfirmationsPerSecond = 20;
// The link drops a session that is not established this long after its handshake.
constexpr Duration kMaxEstablishmentDelay = 5s;
// Bounds the arithmetic on a client's times. No call's history is longer.
constexpr Duration kMaxJoinAge = 1ms * UINT32_MAX;

void record_join_age(ClientSession& client, const membership::proto::Request& request) {
  if (request.send_time_us() == 0) return;
  const uint64_t age_us = static_cast<uint64_t>(request.send_time_us()) - request.join_time_us();
  const Duration age = 1us * static_cast<int64_t>(std::min<uint64_t>(age_us, kMaxJoinAge / 1us));
  client.join_age = std::min(client.join_age.value_or(age), age);
}

// No request was sent before its session's handshake, so this holds however long it was delayed.
void set_join_times(const ClusterClock& clock, const ClientSession& client,
                    const membership::proto::Request& request, Operation& operation) {
  operation.join_start_time = client.send_time - client.join_age.value_or(0s);
  operation.earliest_join_start_time = clock.get_earliest_time(operation.join_start_time);
  operation.first_attempt_time =
      (request.has_open_attempt() ? operation.join_start_time : client.send_time) -
      kMaxEstablishmentDelay;
  operation.join_time_us = request.join_time_us();
  operation.send_time_us = request.send_time_us() != 0 ? request.send_time_us() : INT64_MAX;
}

bool read_profile(const membership::proto::Request& request, Operation& operation) {
  std::optional<ProfileUpdate> update = membership::decode_profile_update(request.profile());
  if (!update) return false;
  operation.update = std::make_shared<RoomUpdate>(RoomUpdate{{.profile = std::move(*update)}});
  return true;
}

// Returns nothing unless the call has `incarnation` as a member or as a departure.
std::optional<uint32_t> find_identity_hash(Shard& shard, const std::string& call_name,
                                           uint64_t incarnation) {
  const Register* entry = shard.find_register(call_name);
  if (entry == nullptr || !entry->value) return std::nullopt;
  if (const auto* member = find_member(*entry->value, incarnation)) return member->identity_hash();
  if (const auto* departure = find_departure(*entry->value, incarnation))
    return departure->identity_hash();
  return std::nullopt;
}

auth::TokenResult verify_token(const NodeContext& context, std::string_view token, WallTime time) {
  return auth::verify_token(context.options.keys.token, token, time,
                            context.options.cluster->directory.max_token_lifetime);
}

}  // namespace

ClientService::ClientService(NodeContext& context, const PeerNetwork& network,
                             RevocationArchive& archive, WatchService& watches,
                             MemberExpiry& expiry, ChangeNotifier& notifier,
                             CommitReceipts& receipts, DatagramSink& sink)
    : context_(context),
      network_(network),
      archive_(archive),
      watches_(watches),
      expiry_(expiry),
      notifier_(notifier),
      receipts_(receipts),
      endpoint_(membership::make_endpoint_options(), *this, sink, context.random),
      sink_(sink),
      unknown_key_limiter_(kMaxUnknownKeyAnswersPerSecond, kMaxUnknownKeyAnswersPerSecond),
      confirmation_limiter_(kMaxConfirmationsPerSecond, kMaxConfirmationsPerSecond) {
  endpoint_.set_accepts_shared_sessions(true);
}

void ClientService::handle_pause() {
  join_refusal_end_ = context_.now + kJoinRefusalAfterPause;
}

void ClientService::handle_datagram(const SocketAddress& source, MutableBytes datagram,
                                    Duration queue_delay) {
  context_.client_read_time = context_.now;
  context_.client_queue_delay = queue_delay;
  if (expiry_.handle_relay_datagram(datagram)) return;
  const bool is_handshake = !datagram.empty() && link::get_datagram_type(datagram[0]) ==
                                                     link::DatagramType::kHandshakeRequest;
  if (queue_delay > (is_handshake ? kMaxHandshakeQueueDelay : kMaxQueueDelay)) {
    ++context_.counters.shed_datagram_count;
    context_.client_loss_time = context_.now;
    return;
  }
  const uint64_t refused_count = get_statistics().refused_handshake_count;
  const uint64_t limited_count = get_statistics().rate_limited_handshake_count;
  endpoint_.handle_datagram(context_.now, source, datagram);
  if (get_statistics().rate_limited_handshake_count > limited_count) {
    ++context_.counters.shed_datagram_count;
    context_.client_loss_time = context_.now;
  }
  if (get_statistics().refused_handshake_count > refused_count &&
      unknown_key_limiter_.try_consume(context_.now)) {
    sink_.send_datagram(source, membership::kUnknownKeyDatagram);
  }
}

void ClientService::handle_timeout() {
  while (const std::optional<uint64_t> client_id = silence_timers_.pop_due(context_.now)) {
    const auto entry = clients_.find(*client_id);
    if (entry == clients_.end()) continue;
    ClientSession& client = entry->second;
    link::Session& session = *client.link;
    const TimePoint end_time = client.get_receive_time() + membership::kSilenceTimeout;
    if ((client.shard != nullptr || channel_tables_.contains(client.id)) &&
        context_.now < end_time) {
      silence_timers_.schedule(end_time, client.id);
    } else if (client.channel != 0) {
      send_channel_record(context_.now, client, membership::SharedHeader::Type::kClose);
      channel_tables_.at(session.get_tag()).end_channel(client.channel);
      erase_client(client);
    } else {
      erase_client(client);
      endpoint_.close(context_.now, session);
    }
  }
  endpoint_.handle_timeout(context_.now);
}

TimePoint ClientService::get_next_deadline() const {
  return std::min(silence_timers_.get_next_deadline(), endpoint_.get_next_deadline());
}

std::optional<Key> ClientService::find_handshake_key(TimePoint /*now*/, ByteView credential) {
  if (credential.size() != 1) return std::nullopt;
  const auto* key = cluster::find_key(context_.options.keys.directory, credential[0]);
  if (key == nullptr) return std::nullopt;
  return key->exchange_secret;
}

void ClientService::handle_established(TimePoint now, link::Session& session) {
  // The link's first round trip is the time since the handshake, limited to kMaxRtt.
  const Duration rtt = session.get_statistics().smoothed_rtt;
  session.set_tag(
      add_client(session, now - (rtt < link::kMaxRtt ? rtt / 2 : kMaxEstablishmentDelay)).id);
}

ClientSession& ClientService::add_client(link::Session& session, TimePoint establishment_time) {
  const uint64_t id = ++last_client_id_;
  silence_timers_.schedule(context_.now + kAuthorizationTimeout, id);
  return clients_[id] = {.id = id,
                         .link = &session,
                         .establishment_time = establishment_time,
                         .send_time = establishment_time};
}

void ClientService::handle_closed(TimePoint /*now*/, link::Session& session) {
  ClientSession& client = clients_.at(session.get_tag());
  notifier_.handle_client_close(client);
  erase_client(client);
}

void ClientService::erase_client(ClientSession& client) {
  if (const auto table = channel_tables_.extract(client.id)) {
    for (const auto& [channel, id] : table.mapped().get_client_ids()) erase_client(clients_.at(id));
  }
  watches_.remove_watcher(client);
  clients_.erase(clients_.find(client.id));
}

void ClientService::handle_record(TimePoint /*now*/, link::Session& session, uint8_t type,
                                  ByteView record) {
  ClientSession& client = clients_.at(session.get_tag());
  if (type !=
      (session.is_shared() ? membership::kSharedRecordType : membership::kMessageRecordType)) {
    ++context_.counters.malformed_message_count;
    return;
  }
  session.is_shared() ? handle_shared_record(client, record) : handle_request(client, record);
}

void ClientService::handle_request(ClientSession& client, ByteView record) {
  Request request;
  if (!request.ParseFromArray(record.data(), record.size())) {
    ++context_.counters.malformed_message_count;
    return;
  }
  ++context_.counters.request_count;
  if (request.kind() == Request::JOIN) {
    if (request.attempt() <= client.last_join_attempt) return;
    client.last_join_attempt = request.attempt();
  }
  if (const std::optional<Refusal> refusal = authorize_session(client, request)) {
    if (request.needs_majority_refusal() && refusal->reason == RefusalReason::kInvalidToken)
      confirm_refusal(client, request, *refusal);
    return send_refusal(client, request.request_id(), request.attempt(), Response::ATTEMPT_REFUSED,
                        *refusal);
  }
  client.roster_version = std::max(client.roster_version, request.roster_version());
  if (request.has_receipt()) client.presented_receipt.reset(request.release_receipt());
  receipts_.check_receipt(client);
  client.accepts_chunks = request.accepts_chunks();
  record_join_age(client, request);
  if (request.kind() == Request::POLL || request.kind() == Request::ACKNOWLEDGE) {
    ++context_.counters.poll_count;
    if (request.lists_tracks()) {
      client.track_time = context_.now;
      client.tracks = membership::decode_tracks(request.tracks());
    }
    if (request.has_backend_message_id() && client.messages.contains(request.backend_message_id()))
      client.messages[request.backend_message_id()].is_confirmed = true;
    watches_.handle_poll(client, request);
  } else {
    submit_request(client, request);
  }
}

std::optional<ClientService::Refusal> ClientService::authorize_session(ClientSession& client,
                                                                       const Request& request) {
  if (request.protocol_version() != membership::kProtocolVersion) {
    return Refusal{RefusalReason::kInvalidRequest,
                   fmt::format("the client speaks directory protocol {}; this node speaks {}",
                               request.protocol_version(), membership::kProtocolVersion)};
  }
  if (client.shard != nullptr) {
    if (request.call_name() == client.call_name && request.incarnation() == client.incarnation) {
      return std::nullopt;
    }
    return Refusal{RefusalReason::kInvalidRequest, "a session serves one member of one call"};
  }
  if (!auth::is_valid_name(request.call_name()) || request.incarnation() == 0) {
    return Refusal{RefusalReason::kInvalidRequest, "the call name or the incarnation is invalid"};
  }
  Shard* shard = context_.find_call_shard(request.call_name());
  if (shard == nullptr) {
    // Transient, because the client's other replicas hold the call after a node was added.
    return Refusal{RefusalReason::kNoMajority,
                   "this node does not hold the call: the client has another cluster file"};
  }
  // A member's token may have expired, or its key may have been retired, since it joined.
  if (const auto hash = find_identity_hash(*shard, request.call_name(), request.incarnation())) {
    client.identity_hash = *hash;
  } else {
    Operation operation;
    std::optional<Refusal> refusal = read_token(request, operation);
    if (refusal && refusal->reason != RefusalReason::kExpiredToken) {
      // A client concludes from the refusals of a majority that it is no member.
      if (shard->is_recovered) return refusal;
      return Refusal{RefusalReason::kNoMajority, "the directory replica is recovering"};
    }
    client.identity_hash = operation.identity_hash;
  }
  client.shard = shard;
  client.call_name = request.call_name();
  client.incarnation = request.incarnation();
  return std::nullopt;
}

std::optional<ClientService::Refusal> ClientService::read_token(const Request& request,
                                                                Operation& operation) const {
  auth::TokenResult token = verify_token(context_, request.token(), context_.get_wall_time());
  if (!token.claims && depends_on_clock(request)) {
    return Refusal{
        RefusalReason::kNoMajority,
        "the directory replica has not confirmed its clock with its peers: " + token.error};
  }
  if (!token.claims && !token.is_expired) {
    // Only its peers can tell a node that it has missed a key rotation.
    if (network_.has_majority(*context_.find_call_shard(request.call_name())) &&
        !network_.has_disputed_keys()) {
      return Refusal{RefusalReason::kInvalidToken, token.error};
    }
    return Refusal{RefusalReason::kNoMajority, describe_refusal(RefusalReason::kNoMajority)};
  }
  const auto claims = token.is_expired ? auth::parse_token(request.token()).claims : token.claims;
  if (!claims || claims->call != request.call_name()) {
    return Refusal{RefusalReason::kInvalidToken, "token names another call"};
  }
  operation.identity_hash = static_cast<uint32_t>(hash_identity(claims->identity));
  if (token.is_expired) {
    if (request.kind() != Request::JOIN || request.previous_incarnation() == 0)
      return Refusal{RefusalReason::kExpiredToken, token.error};
    operation.previous_incarnation = request.previous_incarnation();
  }
  operation.member.identity = claims->identity;
  operation.member.grants = claims->grants;
  operation.member.profile = claims->profile;
  operation.member.kind = claims->kind;
  operation.max_member_count = auth::read_max_member_count(request.token());
  operation.token = get_token_times(*claims);
  operation.issue_time_error = claims->issue_time_error;
  // LiveKit's SDKs that write no issue time could otherwise never admit a kicked identity again.
  operation.needs_ledger = !claims->issue_time && !claims->has_livekit_format;
  operation.token_hash = static_cast<uint32_t>(hash_identity(request.token()));
  operation.token_key =
      compute_key_fingerprint(as_bytes(context_.options.keys.token[token.key_index].secret));
  return std::nullopt;
}

std::optional<ClientService::Refusal> ClientService::read_repeated_token(
    const Request& request, Operation& operation) const {
  operation.repeats_refresh = true;
  std::optional<Refusal> refusal = read_token(request, operation);
  const auto claims = auth::parse_token(request.token()).claims;
  if (!refusal || refusal->reason == RefusalReason::kNoMajority || !claims) return refusal;
  // A member needs no valid token to give up its own grants.
  operation.token_refusal = refusal->reason;
  operation.member.grants = claims->grants;
  operation.token = get_token_times(*claims);
  return std::nullopt;
}

bool ClientService::depends_on_clock(const Request& request) const {
  const auto claims = auth::parse_token(request.token()).claims;
  if (!claims || context_.find_call_shard(request.call_name())->nodes.size() == 1) return false;
  const WallTime time =
      context_.clock.find_nearest_possible_time(context_.now, claims->expiry - 1ms);
  return time != context_.get_wall_time() && verify_token(context_, request.token(), time).claims;
}

std::optional<ClientService::Refusal> ClientService::build_operation(const Request& request,
                                                                     Operation& operation) const {
  const Request::Kind kind = request.kind();
  const bool is_join = kind == Request::JOIN;
  const auto make_invalid = [](const char* field) {
    return Refusal{RefusalReason::kInvalidRequest,
                   fmt::format("the request has invalid {}", field)};
  };
  const auto make_pause_refusal = [] {
    return Refusal{RefusalReason::kNoMajority, "the directory replica was paused"};
  };
  const auto check_token = [&]() -> std::optional<Refusal> {
    std::optional<Refusal> refusal = read_token(request, operation);
    operation.has_open_attempt = request.has_open_attempt();
    if (!refusal || refusal->reason == RefusalReason::kNoMajority || !operation.has_open_attempt)
      return refusal;
    operation.token_refusal = refusal->reason;
    return std::nullopt;
  };
  if (is_join || kind == Request::SET_LOCATORS) {
    const auto locators = membership::decode_locators(request.locators());
    if (!locators) return make_invalid("locators");
    operation.kind = Kind::kSetLocators;
    operation.member.locators = *locators;
  }
  if (is_join || kind == Request::SET_FILTER) {
    auto filter = membership::decode_filter(request.filter());
    if (!filter) return make_invalid("filter identities");
    operation.kind = Kind::kSetFilter;
    operation.member.filter = std::move(*filter);
    operation.member.filter_version = is_join ? 0 : request.sequence();
  }
  switch (kind) {
    case Request::JOIN: {
      const std::optional<Key> public_key = membership::decode_key(request.public_key());
      if (!public_key) return make_invalid("public key bytes");
      if (context_.now < join_refusal_end_) return make_pause_refusal();
      operation.member.public_key = *public_key;
      operation.kind = Kind::kJoin;
      if (request.has_profile() && !read_profile(request, operation))
        return make_invalid("profile texts");
      return check_token();
    }
    case Request::REFRESH_TOKEN:
      operation.kind = Kind::kSetGrants;
      operation.token_sequence = request.sequence();
      if (request.repeats_refresh()) return read_repeated_token(request, operation);
      return check_token();
    case Request::LEAVE: {
      operation.kind = Kind::kLeave;
      operation.cancels_join = request.cancels_join();
      if (!operation.cancels_join) return std::nullopt;
      if (context_.now < join_refusal_end_) return make_pause_refusal();
      // Without an acceptable token the operation has no identity, and only undoes the join.
      return check_token();
    }
    case Request::UPDATE_PROFILE: {
      if (!read_profile(request, operation)) return make_invalid("profile texts");
      operation.kind = Kind::kUpdateProfile;
      operation.profile_sequence = request.sequence();
      return std::nullopt;
    }
    case Request::SET_LOCATORS:
    case Request::SET_FILTER:
    case Request::READ:
    case Request::RENEW:
      return std::nullopt;
    default:
      return make_invalid("kind");
  }
}

void ClientService::confirm_refusal(const ClientSession& client, const Request& request,
                                    const Refusal& refusal) {
  if (!confirmation_limiter_.try_consume(context_.now)) return;
  Shard& shard = *context_.find_call_shard(request.call_name());
  archive_.submit_operation(
      shard, request.call_name(), {.kind = Kind::kCompare},
      [this, &shard, id = client.id, request, refusal](const OperationResult& result) {
        const auto entry = clients_.find(id);
        if (entry == clients_.end() || result.status != OperationResult::Status::kSaved ||
            find_identity_hash(shard, request.call_name(), request.incarnation()) ||
            (result.commit && find_member(*result.commit->value, request.incarnation()))) {
          return;
        }
        send_refusal(entry->second, request.request_id(), request.attempt(),
                     Response::ATTEMPT_REFUSED, {refusal.reason, refusal.message, true});
      });
}

void ClientService::submit_request(ClientSession& client, const Request& request) {
  const uint64_t request_id = request.request_id();
  const Request::Kind kind = request.kind();
  const auto pending = client.pending_attempts.find(request_id);
  const bool is_retransmission = pending != client.pending_attempts.end();
  if (is_retransmission) {
    pending->second = std::max(pending->second, request.attempt());
  } else {
    // It would store the address from before a NAT rebinding. The client repeats the request.
    if (client.link->is_source_unvalidated() && kind != Request::READ && kind != Request::LEAVE)
      return;
    Operation operation{.requester = client.incarnation,
                        .identity_hash = client.identity_hash,
                        .source_address = client.link->get_peer_address(),
                        .clock_id = request.clock_id(),
                        .join_order = request.join_order()};
    operation.media_address = operation.source_address;
    if (client.channel != 0) operation.media_address.port = request.media_port();
    if (kind == Request::JOIN || request.cancels_join())
      set_join_times(context_.clock, client, request, operation);
    std::optional<Refusal> refusal = build_operation(request, operation);
    if (!refusal && client.pending_attempts.size() >= kMaxPendingRequestCount) {
      refusal = {RefusalReason::kOverloaded, "the client has too many requests in progress"};
    }
    if (!refusal && operation.kind == Kind::kJoin &&
        operation.token_refusal == RefusalReason::kNone &&
        !expiry_.prepare_join(*client.shard, client.call_name, operation)) {
      refusal = {RefusalReason::kOverloaded,
                 "the call is full, and its silent members are being checked"};
    }
    if (refusal) {
      return send_refusal(client, request_id, request.attempt(), Response::ATTEMPT_REFUSED,
                          *refusal);
    }
    // The client repeats a pending request.
    if (operation.presents_token() && kind != Request::LEAVE &&
        must_await_witnesses(*client.shard, context_.now)) {
      return send_pending_response(client, request_id);
    }
    client.pending_attempts[request_id] = request.attempt();
    archive_.submit_operation(*client.shard, client.call_name, std::move(operation),
                              [this, id = client.id, request_id, kind](const auto& result) {
                                handle_result(id, request_id, kind, result);
                              });
  }
  const bool is_read = kind == Request::READ || kind == Request::RENEW;
  if ((is_retransmission || !is_read) && client.pending_attempts.contains(request_id))
    send_pending_response(client, request_id);
}

void ClientService::send_pending_response(ClientSession& client, uint64_t request_id) const {
  Response response;
  response.set_request_id(request_id);
  response.set_status(Response::PENDING);
  send_response(context_.now, client, response);
}

void ClientService::handle_result(uint64_t client_id, uint64_t request_id, Request::Kind kind,
                                  const OperationResult& result) {
  const auto entry = clients_.find(client_id);
  if (entry == clients_.end()) return;
  ClientSession& client = entry->second;
  LISTCAST_ASSERT(client.pending_attempts.contains(request_id));
  const uint32_t attempt = client.pending_attempts.extract(request_id).mapped();
  using Status = OperationResult::Status;
  if ((kind == Request::JOIN || kind == Request::REFRESH_TOKEN) &&
      (result.status == Status::kSaved || result.status == Status::kUnknown)) {
    client.open_request_id = request_id;
  }
  if (result.status != Status::kSaved) {
    const Response::Status status = result.status == Status::kUnknown   ? Response::UNKNOWN
                                    : result.status == Status::kRefused ? Response::ATTEMPT_REFUSED
                                                                        : Response::REFUSED;
    return send_refusal(client, request_id, attempt, status,
                        {result.reason, describe_refusal(result.reason)});
  }

  LISTCAST_ASSERT(result.commit);
  const cluster::SecretKey& ticket_key = context_.options.keys.ticket.front();
  Response response = describe_commit(*result.commit, client.incarnation,
                                      kind == Request::JOIN ? 0 : client.roster_version);
  response.set_request_id(request_id);
  response.set_ticket_key_id(ticket_key.id);
  receipts_.add_receipt(client, response);
  if (const proto::MemberSecret* member = find_member(*result.commit->value, client.incarnation);
      member != nullptr && kind == Request::JOIN) {
    response.set_has_stale_address(member->address() !=
                                   membership::encode_address(client.link->get_peer_address()));
  }
  if (response.member_id() != 0 &&
      (kind == Request::JOIN || kind == Request::RENEW || kind == Request::REFRESH_TOKEN)) {
    const auth::Ticket ticket = auth::issue_ticket(
        ticket_key, {CallId{result.commit->value->call_id()}, MemberId{response.member_id()},
                     context_.get_wall_time() + membership::kTicketLifetime});
    response.set_ticket_credential(ticket.credential.data(), ticket.credential.size());
    response.set_ticket_secret(ticket.secret.data(), ticket.secret.size());
  }
  if (kind == Request::JOIN || kind == Request::READ || response.has_removal())
    return send_response(context_.now, client, response);
  send_acknowledgement(context_.now, client, std::move(response));
}

void ClientService::send_refusal(ClientSession& client, uint64_t request_id, uint32_t attempt,
                                 Response::Status status, const Refusal& refusal) {
  ++(refusal.reason == RefusalReason::kOverloaded ? context_.counters.overloaded_request_count
                                                  : context_.counters.refused_request_count);
  const bool is_open = status == Response::ATTEMPT_REFUSED && client.open_request_id == request_id;
  Response response;
  response.set_request_id(request_id);
  response.set_attempt(attempt);
  response.set_status(is_open && request_id != 0 ? Response::UNKNOWN : status);
  response.set_reason(to_integer(refusal.reason));
  response.set_message(refusal.message);
  response.set_is_majority_refusal(refusal.is_of_majority);
  response.set_retry_after_ms(kRetryAfterMilliseconds);
  send_response(context_.now, client, response);
}

}  // namespace listcast::directory
