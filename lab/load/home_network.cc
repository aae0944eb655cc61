#include "lab/load/home_network.h"

#include <bit>
#include <utility>

#include "lab/browser/peer_connection.h"

namespace listcast::lab {
namespace {

// The intervals of the history format.
constexpr Duration kDropSampleInterval = 1s;
constexpr Duration kByteSampleInterval = 15ms;

// What a packet's tag holds while the packet is in a home link.
struct PacketTag {
  EndpointIndex remote_endpoint;
  uint32_t remote_site : 12;
  uint32_t user_index : 20;
};

uint64_t encode_tag(EndpointIndex remote_endpoint, uint32_t remote_site, uint32_t user_index) {
  return std::bit_cast<uint64_t>(PacketTag{remote_endpoint, remote_site, user_index});
}

}  // namespace

HomeNetwork::HomeNetwork(ThreadContext& context, const PlannedParticipant& plan,
                         ParticipantSlot slot, uint32_t owner_index, bool has_media, HomeLink& link)
    : context_(context),
      participant_(plan.index),
      site_(plan.site),
      home_link_(link),
      user_index_(link.users.size()),
      slot_(slot),
      owner_index_(owner_index),
      has_media_(has_media),
      uplink_{link.get_link(Direction::kUp)},
      downlink_{link.get_link(Direction::kDown)},
      link_class_(plan.home_link_class) {
  link.users.push_back(this);
  if (user_index_ > 0) {
    context.events.record_event(history::SharedLink{participant_, link.users[0]->participant_});
  }
  if (!plan.uses_webrtc) add_mapping(0);
}

void HomeNetwork::add_mapping(uint16_t local_port) {
  const HomeLinks& links = context_.machine.scenario.home_links;
  const Nat nat(links.classes[link_class_].nat_filtering,
                from_seconds(links.nat_mapping_timeout_s));
  bind_address(mappings_.emplace_back(Mapping{.nat = nat, .local_port = local_port}));
}

HomeNetwork::Mapping* HomeNetwork::find_mapping(uint16_t local_port) {
  const auto mapping = std::ranges::find(mappings_, local_port, &Mapping::local_port);
  return mapping == mappings_.end() ? nullptr : &*mapping;
}

uint16_t HomeNetwork::open_port() {
  mappings_.erase(
      std::remove_if(mappings_.begin(), mappings_.end(),
                     [](const Mapping& mapping) { return mapping.public_address.port == 0; }),
      mappings_.end());
  add_mapping(++last_local_port_);
  return last_local_port_;
}

void HomeNetwork::close_port(uint16_t local_port) {
  find_mapping(local_port)->is_open = false;
}

// Takes the participant's next public address that no other open port has.
void HomeNetwork::bind_address(Mapping& mapping) {
  const SocketAddress address =
      context_.machine.addresses.get_address(slot_, address_change_count_, port_change_count_);
  OpenSocket socket;
  if (const auto& shared = context_.shared_sockets; !shared.empty()) {
    socket = shared[(owner_index_ + port_change_count_) % shared.size()];
  } else if (const auto own = std::ranges::find(own_sockets_, address.port, &OpenSocket::port);
             own != own_sockets_.end()) {
    socket = *own;
  } else {
    socket = own_sockets_.emplace_back(context_.thread.get_sockets().open_socket(address, 0));
  }
  ++port_change_count_;
  const SocketAddress public_address = address.with_port(socket.port);
  for (Mapping& other : mappings_) {
    if (&other == &mapping || other.public_address != public_address) continue;
    if (other.is_open) return bind_address(mapping);
    other.public_address = {};
  }
  mapping.nat.remove_mapping();
  mapping.public_address = public_address;
  mapping.descriptor = socket.descriptor;
}

void HomeNetwork::rebind_nat(bool changes_address) {
  address_change_count_ += changes_address;
  for (Mapping& mapping : mappings_) {
    if (mapping.is_open) bind_address(mapping);
  }
}

std::optional<HomeNetwork::Remote> HomeNetwork::find_remote(const SocketAddress& address) const {
  const ClusterLayout& layout = context_.machine.layout;
  if (const std::optional<EndpointIndex> node = layout.find_node(address)) {
    return Remote{*node, layout.nodes[*node].site};
  }
  const auto location = context_.machine.addresses.find_participant(address);
  if (!location) return {};
  return Remote{layout.get_participant_endpoint(location->participant), location->site};
}

Duration HomeNetwork::get_site_delay(size_t source_site, size_t destination_site) const {
  return context_.machine.layout.site_delays[source_site][destination_site];
}

void HomeNetwork::send_from_port(uint16_t local_port, const SocketAddress& destination,
                                 ByteView batch, size_t datagram_size) {
  // Only the scenario's nodes and participants exist; nothing else is ever sent to.
  const std::optional<Remote> remote = find_remote(destination);
  if (!remote) return;
  const ClusterLayout& layout = context_.machine.layout;
  const TimePoint now = context_.now;
  Mapping& mapping = *find_mapping(local_port);
  if (mapping.nat.has_expired(now)) bind_address(mapping);
  mapping.nat.record_outbound(now, destination);
  const bool is_directory =
      remote->endpoint >= layout.server_count && remote->endpoint < layout.nodes.size();

  split_datagram_batch(batch, datagram_size, [&](ByteView bytes) {
    ++uplink_.packet_count;
    ++context_.sent_datagram_count;
    context_.directory_request_count += is_directory;
    if (context_.machine.records_uplink_bytes) count_offered_bytes(uplink_, now, bytes.size());
    uplink_.link.send_packet(now,
                             {{.port = local_port},
                              destination,
                              bytes,
                              encode_tag(remote->endpoint, remote->site, user_index_)},
                             std::bind_front(&HomeNetwork::leave_uplink, this));
  });
}

void HomeNetwork::leave_uplink(const emulation::Packet& packet,
                               std::optional<TimePoint> exit_time) {
  const auto tag = std::bit_cast<PacketTag>(packet.tag);
  if (tag.user_index != user_index_) {
    return home_link_.users[tag.user_index]->leave_uplink(packet, exit_time);
  }
  const Remote remote{tag.remote_endpoint, tag.remote_site};
  const std::optional<Duration> added_delay = context_.thread.get_link_faults().apply_rules(
      context_.machine.layout.get_participant_endpoint(participant_), remote.endpoint,
      packet.bytes.size());
  if (!exit_time || !added_delay || packet.bytes.size() > kMaxDatagramSize) {
    return count_drop(uplink_, context_.now, packet.bytes.size());
  }
  const Mapping* mapping = find_mapping(packet.source.port);
  if (mapping == nullptr || mapping->public_address.port == 0) return;
  Datagram& datagram = context_.thread.get_delay_line().add_datagram(
      *exit_time + *added_delay + get_site_delay(site_, remote.site), packet.bytes);
  datagram.stage = Datagram::Stage::kBeforeSocket;
  datagram.descriptor = mapping->descriptor;
  datagram.source = mapping->public_address;
  datagram.destination = packet.destination;
}

bool HomeNetwork::detect_network_loss(EndpointIndex source, const ReceivedDatagram& received) {
  const ClusterLayout& layout = context_.machine.layout;
  const uint64_t path = uint64_t{source} << 32 | participant_;
  if (source < layout.relay_count) return context_.loss_detector.detect_loss(path, received.bytes);
  if (source >= layout.server_count || received.source != layout.nodes[source].client_address)
    return false;
  const auto mapping = std::ranges::find(mappings_, received.destination, &Mapping::public_address);
  return mapping != mappings_.end() &&
         context_.loss_detector.detect_srtp_loss(
             path, mapping->local_port, browser::PeerConnection::kExtensionIds.transport_sequence,
             received.bytes);
}

void HomeNetwork::handle_received_datagram(const ReceivedDatagram& received) {
  const std::optional<Remote> remote = find_remote(received.source);
  if (!remote) return;
  ++context_.received_datagram_count;
  const ClusterLayout& layout = context_.machine.layout;
  if (layout.machines.is_distributed() && detect_network_loss(remote->endpoint, received)) {
    context_.lossy_participants.insert(participant_);
  }
  Duration delay{};
  if (remote->endpoint < layout.nodes.size()) {
    const std::optional<Duration> added_delay = context_.thread.get_link_faults().apply_rules(
        remote->endpoint, layout.get_participant_endpoint(participant_), received.bytes.size());
    if (!added_delay || received.bytes.size() > kMaxDatagramSize) {
      ++downlink_.packet_count;
      if (context_.machine.records_downlink_bytes) {
        count_offered_bytes(downlink_, received.arrival_time, received.bytes.size());
      }
      count_drop(downlink_, received.arrival_time, received.bytes.size());
      return;
    }
    delay = get_site_delay(remote->site, site_) + *added_delay;
  } else if (received.bytes.size() > kMaxDatagramSize) {
    return;
  }

  const TimePoint entry_time = received.arrival_time + delay;
  // A datagram from far away must not take its position in the downlink queue before it arrives.
  if (delay <= get_site_delay(site_, site_)) {
    enter_downlink(entry_time, received.source, remote->endpoint, received.destination,
                   received.bytes);
    return;
  }
  Datagram& datagram = context_.thread.get_delay_line().add_datagram(entry_time, received.bytes);
  datagram.stage = Datagram::Stage::kBeforeHomeLink;
  datagram.owner_index = owner_index_;
  datagram.source = received.source;
  datagram.source_endpoint = remote->endpoint;
  datagram.destination = received.destination;
}

void HomeNetwork::handle_arrived_datagram(Datagram& datagram) {
  enter_downlink(datagram.due_time, datagram.source, datagram.source_endpoint, datagram.destination,
                 datagram.get_bytes());
}

void HomeNetwork::enter_downlink(TimePoint time, const SocketAddress& source,
                                 EndpointIndex source_endpoint, const SocketAddress& destination,
                                 ByteView bytes) {
  prefetch_object(downlink_.link);
  const auto mapping = std::ranges::find(mappings_, destination, &Mapping::public_address);
  const bool is_admitted = mapping != mappings_.end() && mapping->nat.admits_inbound(time, source);
  // Refusing a peer's NAT traversal attempt is not loss on the downlink.
  if (!is_admitted && source_endpoint >= context_.machine.layout.nodes.size()) return;
  ++downlink_.packet_count;
  if (!is_admitted) return count_drop(downlink_, time, bytes.size());
  if (context_.machine.records_downlink_bytes) count_offered_bytes(downlink_, time, bytes.size());
  downlink_.link.send_packet(
      time,
      {source, {.port = mapping->local_port}, bytes, encode_tag(source_endpoint, 0, user_index_)},
      std::bind_front(&HomeNetwork::leave_downlink, this, time));
}

void HomeNetwork::leave_downlink(TimePoint now, const emulation::Packet& packet,
                                 std::optional<TimePoint> exit_time) {
  const auto tag = std::bit_cast<PacketTag>(packet.tag);
  if (tag.user_index != user_index_) {
    return home_link_.users[tag.user_index]->leave_downlink(now, packet, exit_time);
  }
  if (!exit_time) return count_drop(downlink_, now, packet.bytes.size());
  Datagram& datagram = context_.thread.get_delay_line().add_datagram(*exit_time, packet.bytes);
  datagram.stage = Datagram::Stage::kBeforeParticipant;
  datagram.owner_index = owner_index_;
  datagram.source = packet.source;
  datagram.destination = packet.destination;
  datagram.source_endpoint = tag.remote_endpoint;
}

void HomeNetwork::count_offered_bytes(DirectionState& direction, TimePoint time, size_t size) {
  if (!context_.is_media_running) return;
  direction.offered_byte_count += size + emulation::kIpAndUdpHeaderSize;
  byte_sample_time_ = std::min(byte_sample_time_, time + kByteSampleInterval);
}

void HomeNetwork::count_drop(DirectionState& direction, TimePoint time, size_t size) {
  // Every client probes its MTU, so counting these drops would excuse any blame on a home link.
  if (size + emulation::kIpAndUdpHeaderSize > direction.link.get_config().mtu_bytes) return;
  if (drop_sample_time_ == kNever) {
    uplink_.packet_count = downlink_.packet_count = 0;
    direction.packet_count = 1;
    drop_sample_start_time_ = time;
    drop_sample_time_ = time + kDropSampleInterval;
  }
  ++direction.dropped_count;
  direction.last_drop_time = time;
}

void HomeNetwork::handle_timeout() {
  const TimePoint now = context_.now;
  if (now < get_next_deadline()) return;
  uplink_.link.handle_timeout(now, std::bind_front(&HomeNetwork::leave_uplink, this));
  downlink_.link.handle_timeout(now, std::bind_front(&HomeNetwork::leave_downlink, this, now));
  if (now >= drop_sample_time_) record_drop_samples();
  if (now >= byte_sample_time_) record_byte_samples();
}

void HomeNetwork::record_byte_samples() {
  byte_sample_time_ = kNever;
  for (DirectionState* direction : {&uplink_, &downlink_}) {
    if (direction->offered_byte_count == 0) continue;
    context_.media.record_link_bytes(context_.to_record_time(context_.now), participant_,
                                     direction == &uplink_ ? history::RecordKind::kUplinkBytes
                                                           : history::RecordKind::kDownlinkBytes,
                                     std::exchange(direction->offered_byte_count, 0));
  }
}

void HomeNetwork::record_drop_samples() {
  const TimePoint now = context_.now;
  drop_sample_time_ = kNever;
  for (DirectionState* direction : {&uplink_, &downlink_}) {
    if (direction->dropped_count > 0 || now < direction->last_drop_time + kDropSampleLinger) {
      const auto kind =
          direction == &uplink_ ? history::HopKind::kUplink : history::HopKind::kDownlink;
      context_.events.record_event(history::HopSample{to_event_time(now),
                                                      to_event_time(drop_sample_start_time_),
                                                      {kind, participant_},
                                                      direction->packet_count,
                                                      direction->dropped_count});
      drop_sample_time_ = now + kDropSampleInterval;
    }
    direction->packet_count = direction->dropped_count = 0;
  }
  drop_sample_start_time_ = now;
}

}  // namespace listcast::lab
