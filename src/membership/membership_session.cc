#include "membership/membership_session.h"

#include <fmt/format.h>

#include <algorithm>

#include "crypto/keys.h"
#include "membership/protocol.h"
#include "membership/roster_codec.h"
#include "membership/signed_roster.h"

namespace listcast::membership {
namespace {

// When a site fails, a third of all clients may change their locators within a second. Spread over
// this window, their refreshes add a few percent to the directory's request rate.
constexpr Duration kMinLocatorDelay = 15s;
constexpr Duration kMaxLocatorDelay = 180s;
// By then the replicas have validated the new address.
constexpr Duration kMinAddressDelay = 700ms;
constexpr Duration kMaxAddressDelay = 1500ms;
// A ticket always has at least 22 of its 24 hours left when a directory outage starts.
constexpr Duration kMinRenewalDelay = 1h;
constexpr Duration kMaxRenewalDelay = 2h;
// Spreads the renewals that follow a rotation of the ticket key.
constexpr Duration kMaxRotationDelay = 60s;
// Above the longest poll interval, and below kHeardDuration.
constexpr Duration kUnreachableReportInterval = 25s;
// A backend message is repeated for 2 s, so this allows for 2,000 per second.
constexpr size_t kMaxMessageIdCount = 4096;
// Further backend messages are ignored, and their replicas repeat them.
constexpr size_t kMaxUnconfirmedMessageCount = 128;

constexpr const char* kUnconfirmedMessage =
    "not a member of the call, and it is unknown whether the request took effect before";

// See RequestTracker::release_held_requests.
bool is_serialized(std::optional<Operation> operation) {
  return operation == Operation::kRefreshToken || operation == Operation::kUpdateProfile;
}

proto::Request make_request(proto::Request::Kind kind) {
  proto::Request request;
  request.set_kind(kind);
  return request;
}

// The directory cannot link one host's calls by the result.
uint64_t derive_call_clock_id(uint64_t clock_id, std::string_view call_name) {
  Key secret{};
  ByteWriter(secret).write(clock_id);
  const Key hash = crypto::derive_key(secret, "listcast clock 1", as_bytes(call_name));
  return ByteReader(hash).read<uint64_t>();
}

std::string describe_filter_limits() {
  return fmt::format("a source filter holds at most {} valid identities of {} bytes in total",
                     SourceFilter::kMaxIdentityCount, SourceFilter::kMaxTotalSize);
}

}  // namespace

MembershipSession::MembershipSession(std::shared_ptr<const cluster::ClusterConfig> cluster,
                                     DatagramSink& sink, Random& random, SharedAccess shared_access)
    : random_(random),
      connections_(std::move(cluster), *this, sink, random, std::move(shared_access)),
      tracker_(connections_, *this, random) {}

RequestId MembershipSession::join(TimePoint now, JoinParameters parameters) {
  if (state_ != State::kIdle) {
    return refuse_request(Operation::kJoin, RefusalReason::kInvalidRequest,
                          "join was already called");
  }
  state_ = State::kFinished;
  auth::TokenResult token = auth::parse_token(parameters.token);
  if (!token.claims)
    return refuse_request(Operation::kJoin, RefusalReason::kInvalidToken, token.error);
  if (!parameters.filter.is_valid()) {
    return refuse_request(Operation::kJoin, RefusalReason::kInvalidRequest,
                          describe_filter_limits());
  }
  state_ = State::kJoining;
  join_time_ = now;
  claims_ = std::move(*token.claims);
  clock_id_ = derive_call_clock_id(parameters.clock_id, claims_.call);
  join_order_ = parameters.join_order;
  token_ = std::move(parameters.token);
  locators_ = parameters.locators;
  secret_id_ = random_() | 1;
  connections_.open_connections(now, claims_.call, make_reconnect_datagram(secret_id_));

  proto::Request request = make_request(proto::Request::JOIN);
  request.set_token(token_);
  request.set_clock_id(clock_id_);
  request.set_join_order(join_order_);
  request.set_public_key(parameters.public_key.data(), parameters.public_key.size());
  encode_locators(locators_, *request.mutable_locators());
  encode_filter(parameters.filter, *request.mutable_filter());
  if (parameters.predecessor) {
    const auto& [secret_id, profile] = *parameters.predecessor;
    request.set_previous_incarnation(secret_id);
    encode_profile_update({profile.name, profile.metadata, profile.attributes},
                          *request.mutable_profile());
  }
  return join_id_ = add_request(now, std::move(request), Operation::kJoin);
}

bool MembershipSession::resume(TimePoint now, const MemberCredentials& credentials) {
  auth::TokenResult token = auth::parse_token(credentials.token);
  std::optional<Roster> roster = parse_signed_roster(credentials.signed_roster);
  if (state_ != State::kIdle || !token.claims || !roster ||
      roster->find_member(credentials.member_id) == nullptr) {
    return false;
  }
  state_ = State::kMember;
  claims_ = std::move(*token.claims);
  token_ = credentials.token;
  secret_id_ = credentials.secret_id;
  member_id_ = credentials.member_id;
  ticket_ = credentials.ticket;
  ticket_key_id_ = credentials.ticket_key_id;
  filter_sequence_ = token_sequence_ = profile_sequence_ = locators_.version =
      credentials.highest_sequence;
  // The ticket's age is unknown.
  renewal_time_ = now + random_.draw_duration(kMinLocatorDelay, kMaxLocatorDelay);
  unreachable_report_time_ = now + kUnreachableReportInterval;
  connections_.import_receipt(credentials.commit_receipt);
  connections_.start_watching(now);
  connections_.resume_connections(now, claims_.call, make_reconnect_datagram(secret_id_),
                                  roster->find_member(member_id_)->locators.relays[0]);
  connections_.set_is_address_saved(now, false);
  adopt_roster(now, std::move(*roster), credentials.signed_roster);
  return true;
}

MemberCredentials MembershipSession::get_credentials() const {
  return {token_,
          secret_id_,
          member_id_,
          signed_roster_,
          ticket_,
          ticket_key_id_,
          std::max({filter_sequence_, token_sequence_, profile_sequence_, locators_.version}),
          connections_.export_receipt()};
}

RequestId MembershipSession::leave(TimePoint now) {
  if (state_ == State::kIdle || state_ == State::kFinished) {
    events_.emplace_back(RequestResult{.request_id = ++last_request_id_,
                                       .operation = Operation::kLeave,
                                       .version = roster_.version});
    return last_request_id_;
  }
  if (state_ == State::kJoining) cancel_join(now);
  is_leaving_ = true;
  proto::Request request = make_request(proto::Request::LEAVE);
  if (state_ == State::kCancelling) {
    request.set_cancels_join(true);
    request.set_token(token_);
    request.set_clock_id(clock_id_);
    request.set_join_order(join_order_);
    request.set_has_open_attempt(requests_.contains(join_id_));
  }
  return add_request(now, std::move(request), Operation::kLeave);
}

void MembershipSession::cancel_join(TimePoint now) {
  state_ = State::kCancelling;
  if (!tracker_.has_open_attempt(join_id_)) {
    requests_.erase(join_id_);
    events_.emplace_back(RequestResult{join_id_, Operation::kJoin, Outcome::kRefused,
                                       RefusalReason::kNotMember, "a leave cancelled the join"});
  } else if (!is_join_reported_) {
    // The answer to the leave tells whether the join took effect.
    handle_outcome(now, {.request_id = join_id_, .outcome = Outcome::kUnknown});
  }
  tracker_.remove_request(now, join_id_);
}

RequestId MembershipSession::set_source_filter(TimePoint now, const SourceFilter& filter) {
  if (!filter.is_valid()) {
    return refuse_request(Operation::kSetSourceFilter, RefusalReason::kInvalidRequest,
                          describe_filter_limits());
  }
  proto::Request request = make_request(proto::Request::SET_FILTER);
  request.set_sequence(++filter_sequence_);
  encode_filter(filter, *request.mutable_filter());
  return add_member_request(now, std::move(request), Operation::kSetSourceFilter);
}

RequestId MembershipSession::refresh_token(TimePoint now, const std::string& token) {
  const auth::TokenResult parsed = auth::parse_token(token);
  if (!parsed.claims) {
    return refuse_request(Operation::kRefreshToken, RefusalReason::kInvalidToken, parsed.error);
  }
  if (is_active() &&
      (parsed.claims->call != claims_.call || parsed.claims->identity != claims_.identity)) {
    return refuse_request(Operation::kRefreshToken, RefusalReason::kInvalidToken,
                          "the new token names another call or identity");
  }
  proto::Request request = make_request(proto::Request::REFRESH_TOKEN);
  tracker_.remove_request(now, grants_request_id_);
  request.set_sequence(++token_sequence_);
  request.set_token(token);
  return add_member_request(now, std::move(request), Operation::kRefreshToken);
}

RequestId MembershipSession::update_profile(TimePoint now, const ProfileUpdate& update) {
  if (!auth::is_valid_update(update)) {
    return refuse_request(Operation::kUpdateProfile, RefusalReason::kInvalidRequest,
                          auth::describe_profile_limits());
  }
  proto::Request request = make_request(proto::Request::UPDATE_PROFILE);
  request.set_sequence(++profile_sequence_);
  encode_profile_update(update, *request.mutable_profile());
  return add_member_request(now, std::move(request), Operation::kUpdateProfile);
}

RequestId MembershipSession::read_membership(TimePoint now) {
  return add_member_request(now, make_request(proto::Request::READ), Operation::kReadMembership);
}

RequestId MembershipSession::repeat_join(TimePoint now) {
  return add_member_request(now, make_request(proto::Request::RENEW), Operation::kRepeatJoin);
}

RequestId MembershipSession::add_member_request(TimePoint now, proto::Request request,
                                                Operation operation) {
  if (!is_active()) {
    return refuse_request(operation, RefusalReason::kNotMember, "not a member of the call");
  }
  // The owner applies a filter at once, and so has to limit filters itself.
  if (operation != Operation::kSetSourceFilter && requests_.size() >= kMaxPendingRequestCount) {
    return refuse_request(operation, RefusalReason::kOverloaded,
                          fmt::format("{} requests are already pending", requests_.size()));
  }
  return add_request(now, std::move(request), operation);
}

void MembershipSession::set_locators(TimePoint now, const Locators& locators) {
  if (!is_active() || locators.version <= locators_.version) return;
  locators_ = locators;
  if (locator_refresh_time_ != kNever) return;
  locator_refresh_time_ = now + random_.draw_duration(kMinLocatorDelay, kMaxLocatorDelay);
}

void MembershipSession::handle_address_change(TimePoint now) {
  if (state_ != State::kMember) return;
  connections_.poll_all(now);
  connections_.set_is_address_saved(now, false);
  // The update also stores the address to which a replica sends its reconnect request.
  locator_refresh_time_ = std::min(locator_refresh_time_,
                                   now + random_.draw_duration(kMinAddressDelay, kMaxAddressDelay));
}

bool MembershipSession::accept_signed_roster(TimePoint now, ByteView signed_roster) {
  if (state_ != State::kMember || signed_roster.size() > kMaxSignedRosterSize) return false;
  std::optional<Roster> roster = parse_newer_roster(signed_roster);
  if (!roster || !has_valid_signature(connections_.get_cluster().directory_keys, signed_roster)) {
    return false;
  }
  adopt_roster(now, std::move(*roster), signed_roster);
  return true;
}

void MembershipSession::accept_removal_proof(TimePoint now, ByteView proof) {
  if (state_ != State::kMember || is_leaving_) return;
  const std::optional<Roster> summary =
      verify_removal_proof(connections_.get_cluster().directory_keys, proof);
  if (!summary || summary->call_name != claims_.call || summary->version <= roster_.version) return;
  if (summary->call_id != roster_.call_id) {
    // The call has ended, and its name is in use again.
    removal_proof_ = as_text(proof);
    return handle_removal(now, RemovalReason::kUnknown, summary->version, Roster{});
  }
  if (summary->find_member(member_id_) != nullptr) return;
  const auto removal = std::ranges::find(summary->removals, member_id_, &Removal::member);
  // A full summary may omit a hidden member.
  const bool may_be_omitted = summary->members.size() == kMaxVisibleMemberCount &&
                              roster_.find_member(member_id_)->grants.is_hidden;
  if (removal == summary->removals.end() && may_be_omitted) return;
  removal_proof_ = as_text(proof);
  handle_removal(now,
                 removal != summary->removals.end() ? removal->reason : RemovalReason::kUnknown,
                 summary->version, *summary);
}

void MembershipSession::handle_datagram(TimePoint now, const SocketAddress& source,
                                        MutableBytes datagram, Duration read_delay) {
  if (state_ == State::kJoining) exclude_local_delay(now, now - read_delay);
  connections_.handle_datagram(now, source, datagram);
}

// The time for which this process was late is not the directory's. If it counted, an overloaded
// host would open more sessions and give up its joins, and their repetition would keep it
// overloaded.
void MembershipSession::exclude_local_delay(TimePoint now, TimePoint due_time) {
  const Duration delay = now - std::max(due_time, local_delay_end_);
  if (delay <= 0ns) return;
  local_delay_end_ = now;
  tracker_.extend_timeouts(now, delay);
  connections_.extend_timeouts(delay);
}

void MembershipSession::handle_timeout(TimePoint now) {
  if (state_ == State::kJoining)
    exclude_local_delay(now, std::max(get_next_deadline(), join_time_));
  connections_.read_channels(now);
  if (locator_refresh_time_ <= now) {
    locator_refresh_time_ = kNever;
    proto::Request request = make_request(proto::Request::SET_LOCATORS);
    encode_locators(locators_, *request.mutable_locators());
    replace_internal_request(now, locator_request_id_, std::move(request));
  }
  if (renewal_time_ <= now) {
    renewal_time_ = kNever;
    replace_internal_request(now, renewal_request_id_, make_request(proto::Request::RENEW));
  }
  if (unreachable_report_time_ <= now) {
    unreachable_report_time_ = now + kUnreachableReportInterval;
    events_.emplace_back(DirectoryUnreachable{});
  }
  tracker_.handle_timeout(now);
  connections_.handle_timeout(now);
}

TimePoint MembershipSession::get_next_deadline() const {
  return std::min({locator_refresh_time_, renewal_time_, unreachable_report_time_,
                   tracker_.get_next_deadline(), connections_.get_next_deadline()});
}

RequestId MembershipSession::refuse_request(Operation operation, RefusalReason reason,
                                            std::string message) {
  events_.emplace_back(
      RequestResult{++last_request_id_, operation, Outcome::kRefused, reason, std::move(message)});
  return last_request_id_;
}

RequestId MembershipSession::add_request(TimePoint now, proto::Request request,
                                         std::optional<Operation> operation) {
  const RequestId id = ++last_request_id_;
  const bool needs_membership = operation != Operation::kJoin && operation != Operation::kLeave;
  if (operation) requests_[id] = {*operation, request.token(), request.sequence()};
  request.set_request_id(id);
  tracker_.add_request(now, std::move(request),
                       is_serialized(operation) || (needs_membership && state_ != State::kMember));
  if (is_serialized(operation)) release_next_request(now);
  return id;
}

void MembershipSession::replace_internal_request(TimePoint now, RequestId& id,
                                                 proto::Request request) {
  tracker_.remove_request(now, id);
  id = add_request(now, std::move(request), std::nullopt);
}

void MembershipSession::report_saved(TimePoint now, RequestId id, RosterVersion version) {
  tracker_.remove_request(now, id);
  const auto entry = requests_.find(id);
  if (entry == requests_.end()) return;
  const Operation operation = entry->second.operation;
  if (operation == Operation::kRefreshToken) {
    token_ = entry->second.token;
    saved_token_sequence_ = entry->second.sequence;
  }
  events_.emplace_back(RequestResult{.request_id = id, .operation = operation, .version = version});
  requests_.erase(entry);
  if (is_serialized(operation)) release_next_request(now);
}

void MembershipSession::report_unconfirmed(TimePoint now, RequestId id) {
  tracker_.remove_request(now, id);
  const auto entry = requests_.extract(id);
  if (!entry) return;
  events_.emplace_back(RequestResult{id, entry.mapped().operation, Outcome::kUnconfirmed,
                                     RefusalReason::kNotMember, kUnconfirmedMessage});
  if (state_ == State::kFinished) release_next_request(now);
}

void MembershipSession::release_next_request(TimePoint now) {
  if (state_ == State::kMember) tracker_.release_held_requests(now);
  if (state_ == State::kFinished && requests_.empty()) connections_.close_connections(now);
}

Outcome MembershipSession::decide_final_outcome(RequestId id, const ReportedRequest& request,
                                                bool was_member) const {
  if (request.operation == Operation::kLeave) return Outcome::kSaved;
  // The owner keeps a filter for its next join, so it is never refused. A saved leave fulfills it.
  if (request.operation == Operation::kSetSourceFilter && was_member)
    return is_leaving_ ? Outcome::kSaved : Outcome::kUnconfirmed;
  if (request.operation != Operation::kUpdateProfile || !tracker_.has_open_attempt(id))
    return Outcome::kRefused;
  if (!final_profile_sequence_ || *final_profile_sequence_ > request.sequence)
    return Outcome::kUnconfirmed;
  return *final_profile_sequence_ == request.sequence ? Outcome::kSaved : Outcome::kRefused;
}

void MembershipSession::finish_membership(TimePoint now) {
  const bool was_member = std::exchange(state_, State::kFinished) == State::kMember;
  for (const auto& [id, request] : std::exchange(requests_, {})) {
    // Only the directory knows whether it took effect before the removal.
    if (request.operation == Operation::kRefreshToken && tracker_.has_open_attempt(id)) {
      requests_.emplace(id, request);
      continue;
    }
    const Outcome outcome = decide_final_outcome(id, request, was_member);
    tracker_.remove_request(now, id);
    if (outcome == Outcome::kSaved) {
      events_.emplace_back(RequestResult{
          .request_id = id, .operation = request.operation, .version = final_version_});
    } else {
      events_.emplace_back(RequestResult{
          id, request.operation, outcome, RefusalReason::kNotMember,
          outcome == Outcome::kRefused ? "not a member of the call" : kUnconfirmedMessage});
    }
  }
  tracker_.remove_request(now, locator_request_id_);
  tracker_.remove_request(now, filter_request_id_);
  tracker_.remove_request(now, renewal_request_id_);
  tracker_.remove_request(now, grants_request_id_);
  locator_refresh_time_ = renewal_time_ = unreachable_report_time_ = kNever;
  if (requests_.empty()) connections_.close_connections(now);
}

void MembershipSession::handle_removal(TimePoint now, RemovalReason reason, RosterVersion version,
                                       const Roster& latest_roster) {
  final_version_ = version;
  if (!is_leaving_) events_.emplace_back(MemberRemoved{reason, latest_roster.members.empty()});
  finish_membership(now);
}

std::optional<Roster> MembershipSession::parse_newer_roster(ByteView signed_roster) const {
  std::optional<Roster> roster = parse_signed_roster(signed_roster);
  if (roster && roster->call_name == claims_.call && roster->version > roster_.version) {
    return roster;
  }
  return std::nullopt;
}

void MembershipSession::repeat_lost_updates(TimePoint now, const Roster& next_roster) {
  const Member* saved = roster_.find_member(member_id_);
  const Member* next = next_roster.find_member(member_id_);
  if (saved == nullptr || next == nullptr) return;
  if (next->locators.version < saved->locators.version) locator_refresh_time_ = now;
  if (next->grants != saved->grants) repeat_refresh(now, next_roster);
  if (next->filter_version >= saved->filter_version) return;
  proto::Request request = make_request(proto::Request::SET_FILTER);
  request.set_sequence(saved->filter_version);
  encode_filter(saved->filter, *request.mutable_filter());
  replace_internal_request(now, filter_request_id_, std::move(request));
}

void MembershipSession::repeat_refresh(TimePoint now, const Roster& roster) {
  const Member* member = roster.find_member(member_id_);
  const std::optional<auth::TokenClaims> claims = auth::parse_token(token_).claims;
  const bool has_refresh = std::ranges::any_of(requests_, [](const auto& request) {
    return request.second.operation == Operation::kRefreshToken;
  });
  if (has_refresh || member == nullptr || !claims || claims->grants == member->grants) return;
  proto::Request request = make_request(proto::Request::REFRESH_TOKEN);
  request.set_repeats_refresh(true);
  request.set_sequence(saved_token_sequence_);
  request.set_token(token_);
  replace_internal_request(now, grants_request_id_, std::move(request));
}

void MembershipSession::adopt_roster(TimePoint now, Roster roster, ByteView signed_roster) {
  const bool is_same_call = roster_.version == 0 || roster.call_id == roster_.call_id;
  if (is_same_call) repeat_lost_updates(now, roster);
  roster_ = std::move(roster);
  signed_roster_.assign(signed_roster.begin(), signed_roster.end());
  if (is_same_call && roster_.find_member(member_id_) != nullptr) {
    events_.emplace_back(RosterChanged{});
    return;
  }
  // A pushed or gossiped roster can precede its arrival at a majority. The leave's answer cannot.
  if (is_leaving_) return;
  const auto removal = std::ranges::find(roster_.removals, member_id_, &Removal::member);
  const bool is_listed = is_same_call && removal != roster_.removals.end();
  handle_removal(now, is_listed ? removal->reason : RemovalReason::kUnknown, roster_.version,
                 roster_);
}

bool MembershipSession::adopt_ticket(TimePoint now, const proto::Response& response) {
  const std::optional<Key> secret = decode_key(response.ticket_secret());
  if (!secret) return false;
  const ByteView credential = as_bytes(response.ticket_credential());
  ticket_ = {{credential.begin(), credential.end()}, *secret};
  ticket_key_id_ = response.ticket_key_id();
  renewal_time_ = now + random_.draw_duration(kMinRenewalDelay, kMaxRenewalDelay);
  return true;
}

void MembershipSession::complete_request(TimePoint now, proto::Request& request, bool needs_token) {
  request.set_call_name(claims_.call);
  request.set_incarnation(secret_id_);
  request.set_roster_version(roster_.version);
  if (state_ == State::kJoining || state_ == State::kCancelling) {
    request.set_join_time_us(to_microseconds(join_time_.time_since_epoch()));
    request.set_send_time_us(to_microseconds(now.time_since_epoch()));
  }
  if (needs_token && request.token().empty()) request.set_token(token_);
  if (request.kind() == proto::Request::POLL)
    request.set_needs_majority_refusal(refusing_ranks_ != 0);
  if (heard_member_source_ &&
      (request.kind() == proto::Request::POLL || request.kind() == proto::Request::ACKNOWLEDGE)) {
    for (const HeardMember& member : heard_member_source_()) {
      if (member.receive_time <= now - kHeardDuration) continue;
      request.add_heard_members(to_integer(member.id));
      request.add_heard_ages_ms(std::max<Duration>(now - member.receive_time, 0s) / 1ms);
    }
  }
}

void MembershipSession::handle_response(TimePoint now, size_t rank,
                                        const proto::Response& response) {
  if (response.status() != proto::Response::SAVED) {
    if (response.request_id() == 0) return handle_poll_refusal(now, rank, response);
    return tracker_.handle_response(now, rank, response);
  }
  if (const auto request = requests_.find(response.request_id());
      request != requests_.end() && request->second.operation == Operation::kRefreshToken &&
      (response.has_removal() || state_ == State::kFinished)) {
    if (response.has_removal() && response.removal().member_id() == 0) {
      report_unconfirmed(now, response.request_id());
    } else {
      report_saved(now, response.request_id(), response.roster_version());
    }
  }
  if (state_ == State::kFinished) return;
  if (response.has_removal()) return handle_removal_response(now, response);
  if (state_ == State::kJoining && response.request_id() == join_id_) {
    return handle_saved_join(now, response);
  }
  if (state_ != State::kMember) return;
  refusing_ranks_ &= ~(1U << rank);
  // An answering replica's majority intersects that of any expiry, and the common replica forwards
  // the presence query. So the loss of one replica needs no reports to the peers.
  unreachable_report_time_ = std::max(unreachable_report_time_,
                                      connections_.get_answer_time() + kUnreachableReportInterval);
  const ByteView signed_roster = as_bytes(response.signed_roster());
  if (std::optional<Roster> roster = parse_newer_roster(signed_roster)) {
    adopt_roster(now, std::move(*roster), signed_roster);
    if (state_ != State::kMember) return;
  }
  if (adopt_ticket(now, response)) {
    events_.emplace_back(TicketChanged{});
  } else if (!response.ticket_key_ids().empty() && renewal_time_ != kNever &&
             response.ticket_key_ids().find(static_cast<char>(ticket_key_id_)) ==
                 std::string::npos) {
    // The relays refuse the ticket, so the next failover would fail.
    renewal_time_ = now;
  } else if (response.ticket_key_id() != ticket_key_id_ && renewal_time_ != kNever &&
             renewal_time_ > now + kMaxRotationDelay) {
    renewal_time_ = now + random_.draw_duration(1s, kMaxRotationDelay);
  }
  if (locator_request_id_ != 0 && response.request_id() == locator_request_id_ &&
      locator_refresh_time_ == kNever) {
    connections_.set_is_address_saved(now, true);
  }
  report_saved(now, response.request_id(), response.roster_version());
  if (!response.is_push()) return;
  proto::Request acknowledgement = make_request(proto::Request::ACKNOWLEDGE);
  acknowledgement.set_lists_tracks(response.requests_tracks());
  if (response.requests_tracks() && track_source_)
    encode_tracks(track_source_(), *acknowledgement.mutable_tracks());
  if (response.has_backend_message() && report_message(rank, response.backend_message()))
    acknowledgement.set_backend_message_id(response.backend_message().id());
  connections_.send_request(now, rank, acknowledgement);
}

bool MembershipSession::report_message(size_t rank, const proto::BackendMessage& message) {
  if (std::ranges::count(message_ids_, message.id()) > 0) return true;
  if (!message_ranks_.contains(message.id())) {
    if (message_ranks_.size() == kMaxUnconfirmedMessageCount) return false;
    events_.emplace_back(
        BackendMessage{message.id(), 1ms * message.age_ms(), message.topic(), message.payload()});
  }
  message_ranks_[message.id()].insert(rank);
  return false;
}

void MembershipSession::confirm_message(TimePoint now, uint64_t id) {
  const auto entry = message_ranks_.extract(id);
  if (!entry || state_ != State::kMember) return;
  if (message_ids_.size() == kMaxMessageIdCount) message_ids_.erase(message_ids_.begin());
  message_ids_.push_back(id);
  proto::Request acknowledgement = make_request(proto::Request::ACKNOWLEDGE);
  acknowledgement.set_backend_message_id(id);
  for (const size_t rank : entry.mapped()) connections_.send_request(now, rank, acknowledgement);
}

// A recovered replica checks the token only of an incarnation that it does not know, and one
// replica of any majority knows a member.
void MembershipSession::handle_poll_refusal(TimePoint now, size_t rank,
                                            const proto::Response& response) {
  if (state_ != State::kMember || response.reason() != to_integer(RefusalReason::kInvalidToken))
    return;
  refusing_ranks_ |= 1U << rank;
  if (response.is_majority_refusal() || connections_.is_majority(refusing_ranks_))
    handle_removal(now, RemovalReason::kUnknown, roster_.version + 1, roster_);
}

void MembershipSession::handle_saved_join(TimePoint now, const proto::Response& response) {
  const ByteView signed_roster = as_bytes(response.signed_roster());
  std::optional<Roster> roster = parse_newer_roster(signed_roster);
  if (!roster || !adopt_ticket(now, response)) return;
  state_ = State::kMember;
  member_id_ = MemberId{response.member_id()};
  unreachable_report_time_ = now + kUnreachableReportInterval;
  report_saved(now, join_id_, roster->version);
  tracker_.release_held_requests(now);
  connections_.start_watching(now);
  if (response.has_stale_address()) locator_refresh_time_ = now;
  adopt_roster(now, std::move(*roster), signed_roster);
}

void MembershipSession::handle_removal_response(TimePoint now, const proto::Response& response) {
  const auto request = requests_.find(response.request_id());
  const bool answers_leave =
      request != requests_.end() && request->second.operation == Operation::kLeave;
  const bool answers_join = state_ == State::kJoining && response.request_id() == join_id_;
  const bool is_current_version =
      state_ == State::kMember && response.roster_version() >= roster_.version;
  if (is_leaving_ ? !answers_leave : !(answers_join || is_current_version)) return;
  if (response.has_final_profile_sequence())
    final_profile_sequence_ = response.final_profile_sequence();
  if (state_ != State::kMember && response.is_join_forgotten()) {
    report_unconfirmed(now, join_id_);
    if (answers_join) return finish_membership(now);
  } else if (state_ != State::kMember && response.removal().member_id() != 0) {
    member_id_ = MemberId{response.removal().member_id()};
    report_saved(now, join_id_, response.roster_version());
  }
  const ByteView signed_roster = as_bytes(response.signed_roster());
  if (std::optional<Roster> roster = parse_newer_roster(signed_roster)) {
    roster_ = std::move(*roster);
    signed_roster_.assign(signed_roster.begin(), signed_roster.end());
  }
  handle_removal(now, decode_removal_reason(response.removal().reason()), response.roster_version(),
                 roster_);
}

void MembershipSession::handle_session_loss(TimePoint now, size_t rank) {
  refusing_ranks_ &= ~(1U << rank);
  tracker_.handle_session_loss(now, rank);
}

void MembershipSession::handle_outcome(TimePoint now, RequestResult result) {
  const auto entry = requests_.find(result.request_id);
  if (entry == requests_.end()) return;
  result.operation = entry->second.operation;
  const bool is_final = result.outcome != Outcome::kUnknown;
  const Operation operation = result.operation;
  is_join_reported_ |= result.request_id == join_id_;
  if (is_final) requests_.erase(entry);
  events_.emplace_back(std::move(result));
  if (!is_final) return;
  if (is_serialized(operation)) release_next_request(now);
  if (operation == Operation::kRefreshToken && state_ == State::kMember)
    repeat_refresh(now, roster_);
  // A leave is refused only while it cancels a join, which then never took effect.
  const bool has_leave = std::ranges::any_of(
      requests_, [](const auto& request) { return request.second.operation == Operation::kLeave; });
  if (operation == Operation::kJoin || (operation == Operation::kLeave && !has_leave))
    finish_membership(now);
}

}  // namespace listcast::membership
