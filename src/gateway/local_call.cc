#include "gateway/local_call.h"

#include "link/session.h"
#include "telemetry/gateway_credential.h"

namespace listcast::gateway {

std::shared_ptr<LocalCall> LocalCall::find_or_create(CoreResources& resources,
                                                     const std::string& name) {
  if (const auto entry = resources.calls.find(name); entry != resources.calls.end())
    return entry->second.lock();
  auto call = std::make_shared<LocalCall>(resources, name);
  resources.calls[name] = call;
  return call;
}

LocalCall::LocalCall(CoreResources& resources, std::string name)
    : resources_(resources),
      name_(std::move(name)),
      port_(resources.host.open_cluster_port(
          has_ipv6_nodes(*resources.config),
          [this](TimePoint now, auto batches) { handle_batches(now, batches); })),
      shared_port_(std::make_shared<client::SharedPort>(*port_, resources.random)),
      timer_(resources.timers, [this](TimePoint now) { return handle_timeout(now); }) {
  if (link::SendDropLog* log = resources.host.find_send_drop_log())
    shared_port_->set_send_drop_log(*log);
}

void LocalCall::sample_relay_sessions(std::vector<RelaySessionSample>& samples) const {
  shared_port_->visit_relay_sessions([&](CallId call, RelayId relay, const link::Session& session) {
    samples.push_back(
        {{.call = call, .relay = relay}, session.get_peer_address(), session.get_statistics()});
  });
}

template <typename Function>
void LocalCall::run_port(TimePoint now, Function function) {
  try {
    function();
  } catch (const std::exception&) {
    for (MemberClient* client : clients_) client->record_failure();
  }
  for (MemberClient* client : clients_)
    client->timer_.advance_deadline(now, client->core.get_next_deadline());
}

void LocalCall::prefetch_clients(WorkingSet::Direction direction) const {
  for (const MemberClient* client : clients_) prefetch_object(client->working_set_);
  for (const MemberClient* client : clients_) client->working_set_.prefetch(direction);
}

void LocalCall::handle_input(TimePoint now, const DatagramList& datagrams) const {
  prefetch_clients(clients_.size() > 1 ? WorkingSet::Direction::kBoth
                                       : WorkingSet::Direction::kUplink);
  datagrams.visit_datagrams(
      std::bind_front(&IceServer::handle_held_datagram, &resources_.ice, now));
}

void LocalCall::handle_batches(TimePoint now, std::span<const ReceivedBatch> batches) {
  prefetch_clients(WorkingSet::Direction::kDownlink);
  run_port(now, [&] {
    for (const ReceivedBatch& batch : batches) {
      resources_.video.note_read_delay(batch.read_delay);
      resources_.max_read_delay = std::max(resources_.max_read_delay, batch.read_delay);
      split_datagram_batch(batch.bytes, batch.datagram_size, [&](MutableBytes datagram) {
        shared_port_->handle_datagram(now, batch.source, datagram, batch.read_delay);
      });
    }
  });
  timer_.advance_deadline(now, shared_port_->get_next_deadline());
}

TimePoint LocalCall::handle_timeout(TimePoint now) {
  run_port(now, [&] { shared_port_->handle_timeout(now); });
  input_queue_.set_has_remote_receivers(
      !clients_.empty() && clients_.front()->core.get_roster().members.size() > clients_.size());
  return shared_port_->get_next_deadline();
}

MemberClient::MemberClient(CoreResources& resources, const std::string& token, uint64_t join_order,
                           std::optional<membership::Predecessor> predecessor,
                           webrtc::PeerConnection& connection, LocalTracks& local_tracks,
                           TimerQueue::Timer& timer, CallMember::Handler& handler)
    : call_(LocalCall::find_or_create(resources, read_claims(token).call)),
      timer_(timer),
      core({.topology = resources.config->topology,
            .token = token,
            .site = resources.config->node.site,
            .clock_id = resources.clock_id,
            .join_order = join_order,
            .predecessor = std::move(predecessor),
            .exchanges_peer_data = true,
            .gateway_credential = telemetry::make_gateway_credential(
                resources.config->keys.gateway.front(), resources.config->node.name),
            .confirms_data = true,
            .shared_port = call_->shared_port_,
            .wake_driver = [&timer] { timer.wake(); },
            .directory_access = {resources.directory ? &resources.directory->get_sessions()
                                                     : nullptr,
                                 call_->port_->get_local_port()},
            .packet_sink = this},
           *call_->port_, resources.random),
      member(core, token, connection, local_tracks, resources.video, *this,
             resources.source_packets, handler) {
  call_->clients_.push_back(this);
  call_->input_queue_.set_has_local_receivers(call_->clients_.size() > 1);
}

MemberClient::~MemberClient() {
  std::erase(call_->clients_, this);
  call_->input_queue_.set_has_local_receivers(call_->clients_.size() > 1);
  // The relays have to learn of the departure.
  call_->timer_.wake();
}

template <typename Function>
void MemberClient::run_guarded(Function function) {
  try {
    function();
  } catch (const std::exception&) {
    record_failure();
  }
}

void MemberClient::handle_packet(TimePoint now, const PacketView& packet, const Payload& storage) {
  run_guarded([&] { member.handle_packet(now, packet, storage); });
}

void MemberClient::deliver_video(TimePoint now, const rtp::SourcePacket& packet, bool is_shed) {
  run_guarded([&] { member.deliver_video(now, packet, is_shed); });
}

void MemberClient::deliver_gap(const Gap& gap) {
  run_guarded([&] { member.deliver_gap(gap); });
}

void MemberClient::handle_timeout(TimePoint now) {
  if (failure_) std::rethrow_exception(failure_);
  member.handle_timeout(now);
  call_->timer_.advance_deadline(now, call_->shared_port_->get_next_deadline());
}

WorkingSet& MemberClient::reset_working_set() {
  working_set_.clear();
  working_set_.add_members(*this, member);
  member.add_to_working_set(working_set_);
  if (call_->clients_.front() == this) {
    working_set_.add_object(*call_);
    call_->shared_port_->add_to_working_set(working_set_);
  }
  return working_set_;
}

void MemberClient::record_failure() {
  failure_ = std::current_exception();
  timer_.wake();
}

auth::TokenClaims read_claims(const std::string& token) {
  auth::TokenResult result = auth::parse_token(token);
  if (!result.claims) throw SignalingError("invalid_token", result.error);
  return std::move(*result.claims);
}

}  // namespace listcast::gateway
