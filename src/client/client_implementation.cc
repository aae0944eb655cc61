#include "client/client_implementation.h"

#include <fmt/format.h>

#include <stdexcept>

#include "base/assert.h"
#include "client/delivery_filter.h"
#include "client/public_types.h"

namespace listcast::client {
namespace {

// Bounds the leaves that wait for an unreachable directory. Beyond it, that of a join that was
// never sent is merged into the next, which also removes the identity's earlier member.
constexpr size_t kMaxMembershipCount = 8;
// Time for three notices to each peer.
constexpr Duration kLingerDuration = 2500ms;

}  // namespace

ClientCore::Implementation::Implementation(ClientOptions options, DatagramSink& sink,
                                           Random& random)
    : options_(std::move(options)), sink_(sink), random_(random) {
  if (!options_.topology) throw std::invalid_argument("topology is null");
  auth::TokenResult token = auth::parse_token(options_.token);
  if (!token.claims) throw std::invalid_argument(token.error);
  claims = std::move(*token.claims);
  if (options_.site && !options_.topology->find_site(*options_.site)) {
    throw std::invalid_argument(
        fmt::format("site \"{}\" is not in the cluster file", *options_.site));
  }
  if (options_.shared_port) options_.shared_port->add_client(*this);
  options_.directory_access.wake_client = [this] {
    has_pending_events_ = true;
    if (options_.wake_driver) options_.wake_driver();
  };
}

ClientCore::Implementation::~Implementation() {
  if (options_.shared_port) options_.shared_port->remove_client(*this);
}

void ClientCore::Implementation::handle_datagram(TimePoint now, const SocketAddress& source,
                                                 MutableBytes datagram, Duration read_delay) {
  LISTCAST_ASSERT(!options_.shared_port);
  if (link::get_channel(datagram) != link::Channel::kMedia)
    return handle_directory_datagram(now, source, datagram, read_delay);
  if (close_repeater_.handle_datagram(now, source, datagram)) return;
  events_.set_borrowed_datagram(datagram);
  if (MediaSession* session = find_running_session())
    session->get_transport().handle_datagram(now, source, datagram, read_delay);
  events_.set_borrowed_datagram({});
}

void ClientCore::Implementation::handle_directory_datagram(TimePoint now,
                                                           const SocketAddress& source,
                                                           MutableBytes datagram,
                                                           Duration read_delay) {
  for (const auto& membership : memberships_) {
    membership->directory.handle_datagram(now, source, datagram, read_delay);
  }
  process_events(now);
}

void ClientCore::Implementation::handle_timeout(TimePoint now) {
  if (has_pending_events_ || now >= directory_deadline_) {
    for (const auto& membership : memberships_) membership->directory.handle_timeout(now);
    process_events(now);
  }
  if (MediaSession* session = find_running_session()) {
    session->handle_timeout(now);
    if (!options_.shared_port) session->get_transport().handle_timeout(now);
  }
  if (lingering_ != nullptr && lingering_->is_leaving() &&
      lingering_->media_session->announce_leave(now)) {
    lingering_ = nullptr;
    has_pending_events_ = true;
  }
}

TimePoint ClientCore::Implementation::get_next_deadline() const {
  if (has_pending_events_ || !events_.is_empty()) return TimePoint{};
  const MediaSession* session = find_running_session();
  if (current_ && current_->media_session->get_data_exchange().has_events()) return TimePoint{};
  if (session == nullptr) return directory_deadline_;
  return std::min({directory_deadline_, session->get_next_deadline(),
                   options_.shared_port ? kNever : session->get_transport().get_next_deadline()});
}

void ClientCore::Implementation::add_to_working_set(WorkingSet& set) const {
  if (current_ == nullptr) return;
  set.add_object(*this);
  set.add_elements(settings.tracks.get_entries());
  set.add_members(current_->media_session, current_->join_filter);
  current_->media_session->add_to_working_set(set);
}

void ClientCore::Implementation::add_to_idle_working_sets(WorkingSet& common_set,
                                                          WorkingSet& relay_set,
                                                          WorkingSet& directory_set) const {
  if (current_ == nullptr) return;
  common_set.add_object(options_.shared_port);
  common_set.add_object(close_repeater_);
  common_set.add_members(events_, directory_deadline_);
  common_set.add_object(directory_deadline_);
  common_set.add_object(*current_);
  current_->media_session->add_to_idle_working_sets(common_set, relay_set);
  directory_set.add_elements(memberships_);
  current_->directory.add_to_working_set(directory_set);
}

MediaSession* ClientCore::Implementation::find_running_session() const {
  const Membership* membership = current_ ? current_ : lingering_;
  return membership ? membership->media_session.get() : nullptr;
}

std::optional<Event> ClientCore::Implementation::poll_event() {
  // A media session that has ended can run for a while.
  if (current_ == nullptr) events_.discard_call_events();
  if (events_.is_empty()) return poll_data_event();
  if (current_ == nullptr) return events_.pop_event();
  std::optional<Event> event =
      poll_deliverable_event(events_, current_->media_session->get_peers(), statistics);
  if (const auto* target = event ? std::get_if<TargetBitRate>(&*event) : nullptr)
    delivered_target_bit_rate_ = target->bits_per_second;
  if (const auto* packet =
          event && options_.packet_sink ? std::get_if<PacketEvent>(&*event) : nullptr)
    current_->media_session->open_cursor(packet->packet);
  return event;
}

std::optional<Event> ClientCore::Implementation::poll_data_event() {
  if (current_ == nullptr) return std::nullopt;
  DataExchange& exchange = current_->media_session->get_data_exchange();
  if (!exchange.has_events()) return std::nullopt;
  std::optional<Event> event = exchange.poll_event();
  const auto* message = event ? std::get_if<ReceivedData>(&*event) : nullptr;
  if (message != nullptr && message->is_reliable && !options_.confirms_data)
    exchange.confirm_message(MemberId{message->sender_id}, message->message_id);
  return event;
}

RequestId ClientCore::Implementation::join(TimePoint now) {
  if (current_) {
    return track_request(*current_, current_->directory.repeat_join(now), RequestKind::kJoin);
  }
  start_membership(now, crypto::KeyPair::generate(random_), /*epoch=*/0);
  current_->join_filter = settings.source_filter;
  const membership::RequestId id = current_->directory.join(
      now, {options_.token, current_->media_session->get_public_key(),
            current_->media_session->get_locators(), settings.source_filter, options_.clock_id,
            options_.join_order, options_.predecessor});
  return track_request(*current_, id, RequestKind::kJoin, options_.token);
}

RequestId ClientCore::Implementation::leave(TimePoint now) {
  Membership* membership = current_ ? current_ : find_leaving_membership();
  if (membership == nullptr) {
    return complete_locally(RequestKind::kLeave, ErrorCode::kNotJoined, "the client is not joined");
  }
  MediaSession* session = find_media_session();
  // A core that was resumed in order to leave is not attached yet, but its peers know the member.
  if (session != nullptr && !session->announce_leave(now) && !current_->previous_relays.empty()) {
    lingering_ = current_;
    linger_end_time_ = now + kLingerDuration;
  }
  if (current_) end_membership(now);
  return track_request(*membership, membership->directory.leave(now), RequestKind::kLeave);
}

RequestId ClientCore::Implementation::read_membership(TimePoint now) {
  if (current_ == nullptr) {
    return complete_locally(RequestKind::kReadMembership, ErrorCode::kNotJoined,
                            "the client is not joined");
  }
  return track_request(*current_, current_->directory.read_membership(now),
                       RequestKind::kReadMembership);
}

RequestId ClientCore::Implementation::set_source_filter(TimePoint now,
                                                        const membership::SourceFilter& filter) {
  if (!filter.is_valid()) {
    return complete_locally(
        RequestKind::kSourceFilter, ErrorCode::kInvalidArgument,
        fmt::format("the source filter has {} identities; it may have {} valid names of {} bytes "
                    "in total",
                    filter.identities.size(), membership::SourceFilter::kMaxIdentityCount,
                    membership::SourceFilter::kMaxTotalSize));
  }
  // The directory client may have learned of a removal that is not reported yet.
  if (current_ == nullptr || (current_->is_joined && !current_->directory.is_member())) {
    return complete_locally(RequestKind::kSourceFilter, ErrorCode::kNotJoined,
                            "the client is not joined");
  }
  if (const size_t count = std::ranges::count(current_->open_requests, RequestKind::kSourceFilter,
                                              &OpenRequest::kind);
      count >= membership::kMaxPendingRequestCount) {
    return complete_locally(RequestKind::kSourceFilter,
                            to_error_code(membership::RefusalReason::kOverloaded),
                            fmt::format("{} source filters are already pending", count));
  }
  public_source_filter = to_public_filter(filter);
  settings.source_filter = filter;
  apply_settings(now);
  return track_request(*current_, current_->directory.set_source_filter(now, filter),
                       RequestKind::kSourceFilter);
}

ErrorCode ClientCore::Implementation::refresh_token(TimePoint now, std::string token) {
  const auth::TokenResult parsed = auth::parse_token(token);
  if (!parsed.claims || parsed.claims->call != claims.call ||
      parsed.claims->identity != claims.identity) {
    return ErrorCode::kInvalidToken;
  }
  options_.token = std::move(token);
  if (current_) {
    track_request(*current_, current_->directory.refresh_token(now, options_.token),
                  RequestKind::kRefreshToken, options_.token);
  }
  return ErrorCode::kOk;
}

RequestId ClientCore::Implementation::request_token_refresh(TimePoint now, std::string token) {
  if (refresh_token(now, std::move(token)) != ErrorCode::kOk) {
    return complete_locally(RequestKind::kRefreshToken, ErrorCode::kInvalidToken,
                            "token must be a JWT for the client's call and identity");
  }
  if (current_) return last_request_id_;
  return complete_locally(RequestKind::kRefreshToken, ErrorCode::kNotJoined,
                          "the client is not joined; its next join presents the token");
}

RequestId ClientCore::Implementation::update_profile(TimePoint now, const ProfileUpdate& update) {
  if (current_ == nullptr) {
    return complete_locally(RequestKind::kUpdateProfile, ErrorCode::kNotJoined,
                            "the client is not joined");
  }
  return track_request(*current_, current_->directory.update_profile(now, update),
                       RequestKind::kUpdateProfile);
}

void ClientCore::Implementation::apply_token_verdict(const std::string& token,
                                                     const RequestResult& result) {
  if (token.empty()) return;
  if (result.outcome == RequestOutcome::kSaved) accepted_token_ = token;
  const bool is_rejected = result.error == ErrorCode::kInvalidToken ||
                           result.error == ErrorCode::kTokenExpired ||
                           result.error == ErrorCode::kPermissionDenied;
  if (is_rejected && options_.token == token) options_.token = accepted_token_;
}

void ClientCore::Implementation::set_topology(TimePoint now,
                                              std::shared_ptr<const topology::Topology> topology) {
  if (!topology) throw std::invalid_argument("topology is null");
  if (MediaSession* session = find_running_session()) session->set_topology(now, topology);
  options_.topology = std::move(topology);
  for (const auto& membership : memberships_) membership->directory.set_cluster(now, get_cluster());
  has_pending_events_ = true;
}

void ClientCore::Implementation::apply_settings(TimePoint now) {
  if (current_) current_->media_session->apply_settings(now);
}

MembershipState ClientCore::Implementation::get_state() const {
  if (current_) return current_->is_joined ? MembershipState::kJoined : MembershipState::kJoining;
  return find_leaving_membership() ? MembershipState::kLeaving : MembershipState::kIdle;
}

bool ClientCore::Implementation::needs_directory() const {
  return get_state() != MembershipState::kIdle &&
         std::ranges::any_of(memberships_, [](const auto& membership) {
           return membership->may_be_member() ||
                  !std::ranges::all_of(membership->open_requests,
                                       &OpenRequest::is_reported_unknown);
         });
}

MediaSession* ClientCore::Implementation::find_media_session() const {
  return current_ && current_->is_joined ? current_->media_session.get() : nullptr;
}

const membership::DirectoryClient* ClientCore::Implementation::find_directory_client() const {
  return current_ && current_->is_joined ? &current_->directory : nullptr;
}

std::shared_ptr<const cluster::ClusterConfig> ClientCore::Implementation::get_cluster() const {
  return {options_.topology, &options_.topology->get_config()};
}

RequestId ClientCore::Implementation::track_request(Membership& membership,
                                                    membership::RequestId directory_id,
                                                    RequestKind kind, std::string token) {
  membership.open_requests.push_back({.directory_id = directory_id,
                                      .id = ++last_request_id_,
                                      .kind = kind,
                                      .token = std::move(token)});
  has_pending_events_ = true;
  return last_request_id_;
}

RequestId ClientCore::Implementation::complete_locally(RequestKind kind, ErrorCode error,
                                                       std::string message) {
  events_.push_event(
      RequestResult{++last_request_id_, kind, RequestOutcome::kRefused, error, std::move(message)});
  return last_request_id_;
}

ClientCore::Implementation::Membership* ClientCore::Implementation::find_leaving_membership()
    const {
  if (memberships_.empty() || !memberships_.back()->is_leaving()) return nullptr;
  return memberships_.back().get();
}

ClientCore::Implementation::Membership* ClientCore::Implementation::find_leaving_predecessor(
    const Membership& membership) const {
  Membership* latest = nullptr;
  for (const auto& candidate : memberships_) {
    if (candidate.get() == &membership) break;
    if (candidate->is_leaving()) latest = candidate.get();
  }
  return latest;
}

void ClientCore::Implementation::transfer_leave(TimePoint now, Membership& membership, RequestId id,
                                                membership::RosterVersion min_version) {
  membership.open_requests.push_back(
      {membership.directory.leave(now), id, RequestKind::kLeave, min_version});
  has_pending_events_ = true;
}

void ClientCore::Implementation::start_membership(TimePoint now, const crypto::KeyPair& key_pair,
                                                  uint64_t epoch) {
  lingering_ = nullptr;
  close_media_sessions(now);
  events_.discard_call_events();
  auto membership =
      std::make_unique<Membership>(get_cluster(), sink_, random_, options_.directory_access);
  membership->directory.set_track_source([this] { return settings.tracks.summarize_tracks(); });
  const MediaSession::Dependencies dependencies{settings,
                                                membership->directory,
                                                has_pending_events_,
                                                options_.wake_driver,
                                                options_.packet_sink,
                                                sink_,
                                                events_,
                                                statistics,
                                                uplink_history_,
                                                key_pair,
                                                epoch};
  membership->media_session = create_media_session(dependencies, std::nullopt);
  current_ = memberships_.emplace_back(std::move(membership)).get();
}

std::unique_ptr<MediaSession> ClientCore::Implementation::create_media_session(
    const MediaSession::Dependencies& dependencies, std::optional<CallId> call) {
  const TransportOptions options{
      options_.topology,
      {topology::hash_call_name(claims.call),
       options_.site ? options_.topology->find_site(*options_.site) : std::nullopt,
       options_.audio_duplication, options_.gateway_credential, options_.shared_port != nullptr},
      options_.max_direct_bits_per_second};
  auto session = std::make_unique<MediaSession>(
      dependencies, options_.shared_port ? options_.shared_port->acquire_transport(options, call)
                                         : std::make_shared<CallTransport>(
                                               options, sink_, close_repeater_, random_));
  if (options_.exchanges_peer_data) session->get_peer_data().enable();
  session->get_data_exchange().set_paused(is_data_paused);
  return session;
}

void ClientCore::Implementation::end_membership(TimePoint now) {
  // The filter requests that waited for the join are refused, so no later join may carry them.
  if (!current_->is_joined && current_->join_filter) {
    settings.source_filter = *current_->join_filter;
    public_source_filter = to_public_filter(settings.source_filter);
  }
  MediaSession& media_session = *std::exchange(current_, nullptr)->media_session;
  for (DataResult& result : media_session.get_data_exchange().finish_messages(now))
    events_.push_event(std::move(result));
  media_session.stop_media();
  settings.tracks.set_blocked_sources(0);
  events_.discard_call_events();
  statistics.failover_count += media_session.get_failover_count();
  roster = {};
  has_pending_events_ = true;
}

void ClientCore::Implementation::process_events(TimePoint now) {
  has_pending_events_ = false;
  for (const auto& entry : memberships_) {
    Membership& membership = *entry;
    while (const auto event = membership.directory.poll_event()) {
      if (const auto* result = std::get_if<membership::RequestResult>(&*event)) {
        handle_result(now, membership, *result);
      } else if (&membership != current_) {
        continue;
      } else if (const auto* removal = std::get_if<membership::MemberRemoved>(&*event)) {
        if (removal->has_call_ended && membership.is_joined) {
          membership.media_session->announce_call_end(now);
          lingering_ = current_;
          linger_end_time_ = now + kLingerDuration;
        }
        end_membership(now);
        removal_reason = removal->reason;
        events_.push_event(to_public_reason(removal->reason));
      } else if (std::holds_alternative<membership::DirectoryUnreachable>(*event)) {
        membership.media_session->resend_state(now);
      } else if (const auto* message = std::get_if<membership::BackendMessage>(&*event)) {
        membership.media_session->get_data_exchange().handle_backend_message(now, *message);
      } else if (std::holds_alternative<membership::TicketChanged>(*event)) {
        if (membership.is_joined) membership.media_session->apply_ticket(now);
      } else if (std::holds_alternative<membership::AddressChanged>(*event)) {
        if (membership.is_joined) membership.media_session->publish_new_address(now);
      } else if (adopt_roster(now)) {
        events_.push_event(roster);
      }
    }
  }
  if (MediaSession* session = find_media_session()) session->apply_directory_round_trip(now);
  if (now >= linger_end_time_) lingering_ = nullptr;
  erase_finished_memberships(now);
  directory_deadline_ = lingering_ ? linger_end_time_ : kNever;
  for (const auto& membership : memberships_) {
    directory_deadline_ = std::min(directory_deadline_, membership->directory.get_next_deadline());
  }
}

void ClientCore::Implementation::close_media_sessions(TimePoint now) {
  for (const auto& membership : memberships_) {
    if (membership.get() != current_ && membership.get() != lingering_ && membership->media_session)
      std::exchange(membership->media_session, {})->close_sessions(now);
  }
}

void ClientCore::Implementation::erase_finished_memberships(TimePoint now) {
  close_media_sessions(now);
  std::erase_if(memberships_, [&](const std::unique_ptr<Membership>& membership) {
    return !membership->media_session && membership->open_requests.empty();
  });
  // Only an incarnation that the directory cannot know is dispensable. The last may be current_.
  for (size_t index = 0;
       memberships_.size() > kMaxMembershipCount && index + 2 < memberships_.size();) {
    const Membership& membership = *memberships_[index];
    const bool is_dispensable =
        !membership.may_be_member() && memberships_[index + 1]->is_leaving();
    if (!is_dispensable) {
      ++index;
      continue;
    }
    for (const OpenRequest& request : membership.open_requests) {
      if (request.kind == RequestKind::kLeave) {
        transfer_leave(now, *memberships_[index + 1], request.id, request.min_version);
      } else {
        events_.push_event(RequestResult{request.id, request.kind, RequestOutcome::kRefused,
                                         ErrorCode::kNotJoined, "the client has left"});
      }
    }
    memberships_.erase(memberships_.begin() + static_cast<ptrdiff_t>(index));
  }
}

void ClientCore::Implementation::handle_result(TimePoint now, Membership& membership,
                                               const membership::RequestResult& result) {
  const bool is_saved = result.outcome == membership::Outcome::kSaved;
  const bool is_final = result.outcome != membership::Outcome::kUnknown;
  const auto request =
      std::ranges::find(membership.open_requests, result.request_id, &OpenRequest::directory_id);
  if (request == membership.open_requests.end()) return;
  RequestResult report{request->id, request->kind, to_public_outcome(result.outcome),
                       to_error_code(result.reason), result.message};
  if (report.outcome == RequestOutcome::kUnconfirmed) report.error = ErrorCode::kUnconfirmed;
  const membership::RosterVersion version = std::max(result.version, request->min_version);
  apply_token_verdict(request->token, report);
  request->is_reported_unknown = !is_final;
  if (is_final) membership.open_requests.erase(request);
  if (is_final && report.kind == RequestKind::kLeave && &membership == lingering_)
    lingering_ = nullptr;
  if (is_final && report.kind == RequestKind::kLeave && !membership.is_joined) {
    // The cancelled join may not have replaced the previous member, whose leave must be saved too.
    if (Membership* previous = find_leaving_predecessor(membership)) {
      return transfer_leave(now, *previous, report.request_id, version);
    }
  }
  if (is_saved) {
    report.call_id = to_integer(membership.directory.get_roster().call_id);
    report.roster_version = version;
    // A join that was cancelled before any roster arrived has no id in a known call instance.
    if (report.call_id != 0) report.member_id = to_integer(membership.directory.get_member_id());
  }
  const bool is_current = &membership == current_;
  if (is_current && is_final && !is_saved && result.operation == membership::Operation::kJoin) {
    end_membership(now);
  }
  // The application may send, or read the roster, as soon as it sees the result.
  const bool has_new_roster = is_current && is_saved && adopt_roster(now);
  events_.push_event(std::move(report));
  if (has_new_roster) events_.push_event(roster);
}

bool ClientCore::Implementation::adopt_roster(TimePoint now) {
  const membership::DirectoryClient& directory = current_->directory;
  if (!directory.is_member() || directory.get_roster().version <= roster.version) return false;
  const MediaSession& session = *current_->media_session;
  if (const CallId call = directory.get_roster().call_id;
      !current_->is_joined && (!session.get_transport().can_add_member() ||
                               session.get_transport().get_call().value_or(call) != call)) {
    current_->media_session = create_media_session(session.get_dependencies(), call);
  }
  // A new incarnation starts without a limit.
  if (!std::exchange(current_->is_joined, true) && delivered_target_bit_rate_ != kUnlimitedBitRate)
    events_.push_event(TargetBitRate{kUnlimitedBitRate});
  const membership::Member* member = directory.get_roster().find_member(directory.get_member_id());
  settings.tracks.set_blocked_sources(member != nullptr ? member->get_undelivered_sources() : 0);
  current_->media_session->apply_roster(now);
  roster = to_public_roster(directory.get_roster(), directory.get_member_id());
  return true;
}

}  // namespace listcast::client
