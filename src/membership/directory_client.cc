#include "membership/directory_client.h"

#include "membership/membership_session.h"
#include "membership/signed_roster.h"

namespace listcast::membership {

DirectoryClient::DirectoryClient(std::shared_ptr<const cluster::ClusterConfig> cluster,
                                 DatagramSink& sink, Random& random, SharedAccess shared_access)
    : session_(std::make_unique<MembershipSession>(std::move(cluster), sink, random,
                                                   std::move(shared_access))) {}

DirectoryClient::~DirectoryClient() = default;

RequestId DirectoryClient::join(TimePoint now, JoinParameters parameters) {
  return session_->join(now, std::move(parameters));
}

bool DirectoryClient::resume(TimePoint now, const MemberCredentials& credentials) {
  return session_->resume(now, credentials);
}

MemberCredentials DirectoryClient::get_credentials() const {
  return session_->get_credentials();
}

RequestId DirectoryClient::leave(TimePoint now) {
  return session_->leave(now);
}

RequestId DirectoryClient::set_source_filter(TimePoint now, const SourceFilter& filter) {
  return session_->set_source_filter(now, filter);
}

RequestId DirectoryClient::read_membership(TimePoint now) {
  return session_->read_membership(now);
}

RequestId DirectoryClient::repeat_join(TimePoint now) {
  return session_->repeat_join(now);
}

RequestId DirectoryClient::refresh_token(TimePoint now, const std::string& token) {
  return session_->refresh_token(now, token);
}

RequestId DirectoryClient::update_profile(TimePoint now, const ProfileUpdate& update) {
  return session_->update_profile(now, update);
}

void DirectoryClient::set_track_source(TrackSummarySource source) {
  session_->track_source_ = std::move(source);
}

void DirectoryClient::confirm_backend_message(TimePoint now, uint64_t id) {
  session_->confirm_message(now, id);
}

void DirectoryClient::forget_backend_message(uint64_t id) {
  session_->message_ranks_.erase(id);
}

void DirectoryClient::set_locators(TimePoint now, const Locators& locators) {
  session_->set_locators(now, locators);
}

void DirectoryClient::expedite_locator_update(TimePoint now) {
  TimePoint& refresh_time = session_->locator_refresh_time_;
  if (refresh_time != kNever) refresh_time = std::min(refresh_time, now);
}

void DirectoryClient::set_heard_member_source(HeardMemberSource source) {
  session_->heard_member_source_ = std::move(source);
}

void DirectoryClient::handle_address_change(TimePoint now) {
  session_->handle_address_change(now);
}

void DirectoryClient::use_own_sessions(TimePoint now) {
  session_->connections_.use_own_sessions(now);
}

bool DirectoryClient::set_has_relay(TimePoint now, bool has_relay) {
  return session_->connections_.set_has_relay(now, has_relay);
}

void DirectoryClient::send_keepalive(TimePoint now) {
  session_->connections_.send_keepalive(now);
}

Duration DirectoryClient::get_round_trip_time() const {
  return session_->connections_.get_round_trip_time();
}

void DirectoryClient::set_cluster(TimePoint now,
                                  std::shared_ptr<const cluster::ClusterConfig> cluster) {
  session_->connections_.set_cluster(now, std::move(cluster));
}

ByteView DirectoryClient::get_signed_roster() const {
  return session_->signed_roster_;
}

bool DirectoryClient::accept_signed_roster(TimePoint now, ByteView signed_roster) {
  return session_->accept_signed_roster(now, signed_roster);
}

void DirectoryClient::accept_removal_proof(TimePoint now, ByteView proof) {
  session_->accept_removal_proof(now, proof);
}

void DirectoryClient::handle_relayed_push(TimePoint now, ByteView chunk) {
  const std::optional<proto::Response> response = session_->relayed_push_.add_chunk(chunk);
  if (!response) return;
  accept_signed_roster(now, as_bytes(response->signed_roster()));
  accept_removal_proof(now, as_bytes(response->removal_proof()));
}

std::string DirectoryClient::get_removal_proof() const {
  return session_->removal_proof_.empty() ? make_removal_proof(session_->signed_roster_)
                                          : session_->removal_proof_;
}

void DirectoryClient::handle_datagram(TimePoint now, const SocketAddress& source,
                                      MutableBytes datagram, Duration read_delay) {
  session_->handle_datagram(now, source, datagram, read_delay);
}

void DirectoryClient::handle_timeout(TimePoint now) {
  session_->handle_timeout(now);
}

TimePoint DirectoryClient::get_next_deadline() const {
  return session_->get_next_deadline();
}

std::optional<DirectoryEvent> DirectoryClient::poll_event() {
  std::deque<DirectoryEvent>& events = session_->events_;
  if (events.empty()) return std::nullopt;
  std::optional<DirectoryEvent> event = std::move(events.front());
  events.pop_front();
  return event;
}

void DirectoryClient::add_to_working_set(WorkingSet& set) const {
  set.add_object(*session_);
  session_->connections_.add_to_working_set(set);
}

bool DirectoryClient::is_member() const {
  return session_->state_ == MembershipSession::State::kMember;
}

const Roster& DirectoryClient::get_roster() const {
  return session_->roster_;
}

MemberId DirectoryClient::get_member_id() const {
  return session_->member_id_;
}

const auth::Ticket& DirectoryClient::get_ticket() const {
  return session_->ticket_;
}

uint64_t DirectoryClient::get_sent_request_count() const {
  return session_->connections_.get_sent_request_count();
}

}  // namespace listcast::membership
