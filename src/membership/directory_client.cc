#include "membership/directory_client.h"

#include "membership/incarnation.h"

namespace listcast::membership {

DirectoryClient::DirectoryClient(std::shared_ptr<const cluster::ClusterConfig> cluster,
                                 DatagramSink& sink, Random& random)
    : incarnation_(std::make_unique<Incarnation>(std::move(cluster), sink, random)) {}

DirectoryClient::~DirectoryClient() = default;

RequestId DirectoryClient::join(TimePoint now, JoinParameters parameters) {
  return incarnation_->join(now, std::move(parameters));
}

RequestId DirectoryClient::leave(TimePoint now) {
  return incarnation_->leave(now);
}

RequestId DirectoryClient::set_source_filter(TimePoint now, const SourceFilter& filter) {
  return incarnation_->set_source_filter(now, filter);
}

RequestId DirectoryClient::read_membership(TimePoint now) {
  return incarnation_->read_membership(now);
}

RequestId DirectoryClient::repeat_join(TimePoint now) {
  return incarnation_->repeat_join(now);
}

RequestId DirectoryClient::refresh_token(TimePoint now, const std::string& token) {
  return incarnation_->refresh_token(now, token);
}

void DirectoryClient::set_locators(TimePoint now, const Locators& locators) {
  incarnation_->set_locators(now, locators);
}

void DirectoryClient::expedite_locator_update(TimePoint now) {
  TimePoint& refresh_time = incarnation_->locator_refresh_time_;
  if (refresh_time != kNever) refresh_time = std::min(refresh_time, now);
}

void DirectoryClient::set_heard_member_source(HeardMemberSource source) {
  incarnation_->heard_member_source_ = std::move(source);
}

void DirectoryClient::handle_address_change(TimePoint now) {
  incarnation_->handle_address_change(now);
}

void DirectoryClient::send_keepalive(TimePoint now) {
  incarnation_->connections_.send_keepalive(now);
}

void DirectoryClient::set_call_has_senders(TimePoint now, bool has_senders) {
  incarnation_->connections_.set_may_back_off(now, !has_senders);
}

void DirectoryClient::set_cluster(TimePoint now,
                                  std::shared_ptr<const cluster::ClusterConfig> cluster) {
  incarnation_->connections_.set_cluster(now, std::move(cluster));
}

ByteView DirectoryClient::get_signed_roster() const {
  return incarnation_->signed_roster_;
}

bool DirectoryClient::accept_signed_roster(TimePoint now, ByteView signed_roster) {
  return incarnation_->accept_signed_roster(now, signed_roster);
}

void DirectoryClient::accept_removal_proof(TimePoint now, ByteView proof) {
  incarnation_->accept_removal_proof(now, proof);
}

void DirectoryClient::handle_datagram(TimePoint now, const SocketAddress& source,
                                      MutableBytes datagram) {
  incarnation_->handle_datagram(now, source, datagram);
}

void DirectoryClient::handle_timeout(TimePoint now) {
  incarnation_->handle_timeout(now);
}

TimePoint DirectoryClient::get_next_deadline() const {
  return incarnation_->get_next_deadline();
}

std::optional<DirectoryEvent> DirectoryClient::poll_event() {
  std::deque<DirectoryEvent>& events = incarnation_->events_;
  if (events.empty()) return std::nullopt;
  std::optional<DirectoryEvent> event = std::move(events.front());
  events.pop_front();
  return event;
}

bool DirectoryClient::is_member() const {
  return incarnation_->state_ == Incarnation::State::kMember;
}

const Roster& DirectoryClient::get_roster() const {
  return incarnation_->roster_;
}

MemberId DirectoryClient::get_member_id() const {
  return incarnation_->member_id_;
}

const auth::Ticket& DirectoryClient::get_ticket() const {
  return incarnation_->ticket_;
}

uint64_t DirectoryClient::get_sent_request_count() const {
  return incarnation_->connections_.get_sent_request_count();
}

}  // namespace listcast::membership
