#include "tests/unit/client/call_fixture.h"

#include "base/sessionless_datagram.h"

namespace listcast::client {
namespace {

constexpr WallTime kWallTime{1'800'000'000s};
constexpr uint32_t kFirstNodeHost = 0x0a000001;
constexpr uint32_t kFirstParticipantHost = 0x0b000001;

SocketAddress to_ipv6(SocketAddress address) {
  address.ip[0] = 0x20;
  return address;
}

SocketAddress to_ipv4(SocketAddress address) {
  address.ip[0] = 0;
  return address;
}

}  // namespace

CallFixture::CallFixture(size_t site_count, uint32_t first_site_relay_count,
                         size_t first_ipv6_relay) {
  std::vector<cluster::SiteSpec> sites{
      {"a", "east", first_site_relay_count, 0}, {"b", "east", 2, 0}, {"c", "west", 2, 1}};
  while (sites.size() < site_count) sites.push_back({std::to_string(sites.size()), "south"});
  cluster_ =
      cluster::generate_cluster({.sites = sites, .directory = {.shard_count = 1}},
                                cluster::make_host_per_node_allocator(kFirstNodeHost), random_);
  for (size_t index = first_ipv6_relay; index < cluster_.config.relays.size(); ++index) {
    cluster::RelayNode& node = cluster_.config.relays[index];
    for (auto* address : {&node.client_address, &node.peer_address})
      address->advertised = to_ipv6(address->advertised);
  }
  topology_ = std::make_shared<topology::Topology>(cluster_.config);
  network_.filter = [this](const testing::MemoryNetwork::Datagram& datagram) {
    route_datagram(datagram);
    return false;
  };
  for (const cluster::RelayNode& node : cluster_.config.relays) {
    const size_t site = topology_->find_site(node.id).value_or(0);
    node_sites_[node.client_address.advertised] = node_sites_[node.peer_address.advertised] = site;
    start_relay(relays_.emplace_back(Relay{node.id, &network_.bind(node.client_address.advertised),
                                           &network_.bind(node.peer_address.advertised)}));
  }
  start_directory();
  run_for(2s);
}

void CallFixture::start_directory() {
  const cluster::DirectoryNode& node = cluster_.config.directories.front();
  node_sites_[node.client_address.advertised] = 2;
  directory_port_ = &network_.bind(node.client_address.advertised);
  replica_ = std::make_unique<directory::Replica>(
      now(), kWallTime,
      directory::ReplicaOptions{std::make_shared<cluster::ClusterConfig>(cluster_.config),
                                cluster_.keys, node.name},
      directory::StoredState{},
      directory::ReplicaEnvironment{*directory_port_, network_.bind(node.peer_address.advertised),
                                    *directory_port_, *this, random_});
  replica_->initialize_disk(now(), [](bool) {});
  directory_port_->handle_datagram = [this](const SocketAddress& source, MutableBytes datagram) {
    replica_->handle_client_datagram(now(), source, datagram);
  };
  directory_port_->get_next_deadline = [this] {
    return written_sequence_ != 0 ? now() : replica_->get_next_deadline();
  };
  directory_port_->handle_timeout = [this] {
    if (const uint64_t sequence = std::exchange(written_sequence_, 0)) {
      replica_->handle_write_completion(now(), sequence);
    }
    replica_->handle_timeout(now());
  };
}

WallTime CallFixture::get_wall_time() const {
  return kWallTime + (network_.now - start_time_);
}

std::string CallFixture::create_token(const std::string& identity, auth::Grants grants,
                                      const std::string& call_name) const {
  return auth::create_token(cluster_.keys.token.front(),
                            {call_name.empty() ? "call " + std::to_string(GetParam()) : call_name,
                             identity, grants, kWallTime + 1h});
}

Participant& CallFixture::add_participant(size_t site, auth::Grants grants, bool has_site_hint,
                                          const std::string& call_name) {
  return create_participant(site, grants, has_site_hint, call_name, false, nullptr);
}

Participant& CallFixture::add_port_owner(size_t site) {
  return create_participant(site, {}, true, "", true, nullptr);
}

Participant& CallFixture::add_port_user(Participant& owner) {
  return create_participant(owner.site, {}, true, "", false, &owner);
}

Participant& CallFixture::create_participant(size_t site, auth::Grants grants, bool has_site_hint,
                                             const std::string& call_name, bool shares_port,
                                             Participant* port_owner) {
  const size_t index = participants_.size();
  ClientOptions options{topology_,
                        create_token("member " + std::to_string(index), grants, call_name)};
  options.audio_duplication = audio_duplication_;
  options.max_direct_bits_per_second = max_direct_bits_per_second_;
  options.exchanges_peer_data = exchanges_peer_data_;
  options.confirms_data = confirms_data_;
  if (has_site_hint) options.site = cluster_.config.sites[site].name;
  Participant& participant = participants_.emplace_back(
      network_, SocketAddress::from_ipv4(kFirstParticipantHost + index, 5000), options, random_,
      shares_port, port_owner);
  participant.site = site;
  participant.port.handle_datagram = [&](const SocketAddress& source, MutableBytes datagram) {
    receive_at_home(participant, source, datagram);
  };
  return participant;
}

void CallFixture::add_participants(size_t count, size_t site_count) {
  for (size_t index = 0; index < count; ++index) add_participant(index % site_count);
}

void CallFixture::join_all() {
  for (Participant& participant : participants_) participant.core.join(now());
  run_for(1s + 10 * site_delay_);
  for (Participant& participant : participants_) {
    ASSERT_EQ(participant.core.get_roster().members.size(), participants_.size());
  }
}

void CallFixture::start_call(const std::vector<double>& video_rates) {
  join_all();
  for (Participant& participant : participants_) {
    participant.start_media(video_rates);
    run_for(random_.draw_duration(0ms, 300ms));
  }
  run_for(3s);
}

void CallFixture::measure_for(Duration duration) {
  window_start_ = now();
  window_end_ = now() + duration;
  run_for(duration + 1s);
}

CallFixture::Relay& CallFixture::get_relay(std::optional<uint16_t> id) {
  return relays_.at(id.value_or(0) - 1);
}

void CallFixture::kill_relay(Relay& relay) {
  relay.client_port->is_stopped = relay.peer_port->is_stopped = true;
}

void CallFixture::start_relay(Relay& relay) {
  relay::RelayOptions options{relay.id, [] { return kWallTime; }};
  options.group = relay.group = std::make_shared<relay::CoreGroup>(relay.id);
  relay.core = std::make_unique<relay::RelayCore>(now(), options,
                                                  relay::RelayConfig{topology_, cluster_.keys},
                                                  *relay.client_port, *relay.peer_port, random_);
  relay.client_port->is_stopped = relay.peer_port->is_stopped = false;
  relay.client_port->handle_datagram = [&](const SocketAddress& source, MutableBytes datagram) {
    relay.core->set_backlog(now(), {.age = relay.backlog});
    relay.core->handle_client_datagram(now(), source, datagram);
  };
  relay.peer_port->handle_datagram = [&](const SocketAddress& source, MutableBytes datagram) {
    relay.core->handle_peer_datagram(now(), source, datagram);
  };
  relay.client_port->handle_timeout = [&] { relay.core->handle_timeout(now()); };
  relay.client_port->get_next_deadline = [&] { return relay.core->get_next_deadline(); };
}

void CallFixture::kill_site(size_t site) {
  for (const RelayId id : topology_->get_site_relays(site)) kill_relay(get_relay(to_integer(id)));
}

void CallFixture::kill_all_relays() {
  for (Relay& relay : relays_) kill_relay(relay);
}

void CallFixture::rebind_nat(Participant& participant) {
  SocketAddress& address = participant.port.address;
  address = SocketAddress::from_ipv4(address.get_ipv4() + 256, address.port + 1);
  participant.nat_permissions.clear();
}

void CallFixture::remove_member(const Participant& participant,
                                directory::AdminRequest::Action action) {
  replica_->submit_admin_request(
      now(), {action, participant.core.get_call_name(), participant.core.get_identity()},
      [](const directory::AdminResult& result) {
        EXPECT_EQ(result.status, directory::AdminResult::Status::kSaved);
      });
}

FlowSummary CallFixture::summarize_flow(Participant& sender, Participant& receiver,
                                        uint8_t track_id) const {
  const auto is_in_window = [&](TimePoint time) {
    return time >= window_start_ && time < window_end_;
  };
  FlowSummary summary;
  std::vector<Duration> delays;
  TimePoint previous_time = window_start_;
  for (const Flow::Delivery& delivery : receiver.get_flow(sender, track_id).deliveries) {
    if (is_in_window(delivery.send_time)) {
      delays.push_back(delivery.receive_time - delivery.send_time);
    }
    if (delivery.receive_time < window_start_ || previous_time > window_end_) continue;
    summary.longest_gap = std::max(summary.longest_gap, delivery.receive_time - previous_time);
    previous_time = delivery.receive_time;
  }
  summary.longest_gap = std::max(summary.longest_gap, window_end_ - previous_time);
  if (delays.empty()) return summary;
  std::ranges::sort(delays);
  const Duration link_delay = 2 * kHomeDelay + (sender.site != receiver.site ? site_delay_ : 0ms);
  summary.delay_p99 = delays[delays.size() * 99 / 100] - link_delay;
  summary.delivery_ratio = static_cast<double>(delays.size()) /
                           std::ranges::count_if(sender.send_times[track_id], is_in_window);
  return summary;
}

FlowSummary CallFixture::summarize_worst(uint8_t track_id) {
  FlowSummary worst{.delivery_ratio = 1};
  for (Participant& sender : participants_) {
    for (Participant& receiver : participants_) {
      if (&sender == &receiver || sender.send_times[track_id].empty()) continue;
      const FlowSummary flow = summarize_flow(sender, receiver, track_id);
      worst = {std::min(worst.delivery_ratio, flow.delivery_ratio),
               std::max(worst.longest_gap, flow.longest_gap),
               std::max(worst.delay_p99, flow.delay_p99)};
    }
  }
  return worst;
}

size_t CallFixture::count_complete_flows(const Participant* sender, const Participant* receiver,
                                         uint8_t track_id) {
  size_t count = 0;
  for (Participant& from : participants_) {
    for (Participant& to : participants_) {
      if (&from == &to || (sender && sender != &from) || (receiver && receiver != &to)) continue;
      count += summarize_flow(from, to, track_id).delivery_ratio >= 0.99 ? 1 : 0;
    }
  }
  return count;
}

void CallFixture::route_datagram(testing::MemoryNetwork::Datagram datagram) {
  Participant* sender = find_participant(datagram.source);
  const Participant* receiver = find_participant(to_ipv4(datagram.destination));
  const Relay* source_relay = find_relay(datagram.source);
  const Relay* destination_relay = find_relay(datagram.destination);
  if (source_relay && destination_relay &&
      (source_relay->is_isolated || destination_relay->is_isolated ||
       source_relay->partition != destination_relay->partition)) {
    return;
  }
  if (!delivers_member_notices_ && !datagram.bytes.empty() &&
      datagram.bytes[0] == to_integer(SessionlessDatagram::kMemberNotice)) {
    return;
  }
  const size_t source_site = sender ? sender->site : node_sites_[datagram.source];
  const size_t destination_site = receiver ? receiver->site : node_sites_[datagram.destination];
  Duration delay = source_site == destination_site ? 250us : site_delay_;
  if (sender) {
    sender->nat_permissions[datagram.destination] = now();
    const auto queue_delay = sender->uplink.transmit(now(), datagram.bytes.size(), random_);
    if (!queue_delay || is_blocked(*sender, datagram.destination)) return;
    delay += *queue_delay + kHomeDelay + (destination_relay ? destination_relay->backlog : 0ms);
  }
  if (sender && !datagram.destination.is_ipv4()) datagram.source = to_ipv6(datagram.source);
  if (receiver) datagram.destination = receiver->port.address;
  network_.deliver_after(delay, std::move(datagram));
}

void CallFixture::receive_at_home(Participant& participant, const SocketAddress& source,
                                  ByteView datagram) {
  const auto permission = participant.nat_permissions.find(source);
  const bool has_permission =
      permission != participant.nat_permissions.end() && now() - permission->second <= 30s;
  if ((participant.has_filtering_nat && !has_permission) || is_blocked(participant, source)) return;
  if (const auto queue_delay = participant.downlink.transmit(now(), datagram.size(), random_)) {
    participant.timers.emplace(
        now() + *queue_delay + kHomeDelay,
        [&, source, bytes = Bytes(datagram.begin(), datagram.end())]() mutable {
          participant.handle_datagram(source, bytes);
        });
  }
}

Participant* CallFixture::find_participant(const SocketAddress& address) {
  for (Participant& participant : participants_) {
    if (participant.port.address == address) return &participant;
  }
  return nullptr;
}

const CallFixture::Relay* CallFixture::find_relay(const SocketAddress& address) const {
  for (const Relay& relay : relays_) {
    if (relay.client_port->address.ip == address.ip) return &relay;
  }
  return nullptr;
}

bool CallFixture::is_blocked(const Participant& participant, const SocketAddress& address) const {
  return (participant.is_cut_off_from_relays && find_relay(address) != nullptr) ||
         (participant.is_cut_off_from_directory && address == directory_port_->address);
}

}  // namespace listcast::client
