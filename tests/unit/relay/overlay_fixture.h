// Real relay cores on an in-memory network, with minimal clients that speak the wire protocol.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "auth/ticket.h"
#include "cluster/generate.h"
#include "relay/relay_core.h"
#include "tests/support/memory_network.h"

namespace listcast::relay {

using testing::MemoryNetwork;

inline constexpr CallId kCall{77};
inline constexpr WallTime kWallTime{1'800'000'000s};

class TestRelay {
 public:
  TestRelay(MemoryNetwork& network, const RelayConfig& config, const cluster::RelayNode& node)
      : client_port(network.bind(node.client_address.advertised)),
        peer_port(network.bind(node.peer_address.advertised)),
        network_(network),
        config_(config),
        id_(node.id),
        random_(to_integer(node.id)) {
    restart();
    client_port.handle_datagram = [this](const SocketAddress& source, MutableBytes bytes) {
      steer_datagram(bytes).handle_client_datagram(network_.now, source, bytes);
    };
    peer_port.handle_datagram = [this](const SocketAddress& source, MutableBytes bytes) {
      steer_datagram(bytes).handle_peer_datagram(network_.now, source, bytes);
    };
    peer_port.handle_timeout = [this] {
      core->handle_timeout(network_.now);
      for (const auto& other : other_cores) other->handle_timeout(network_.now);
    };
    peer_port.get_next_deadline = [this] {
      TimePoint deadline = core->get_next_deadline();
      for (const auto& other : other_cores)
        deadline = std::min(deadline, other->get_next_deadline());
      return deadline;
    };
  }

  void restart() {
    other_cores.clear();
    group_ = std::make_shared<CoreGroup>(id_);
    core = create_core();
  }
  RelayCore& get_core(size_t index) {
    while (other_cores.size() < index) other_cores.push_back(create_core());
    return index == 0 ? *core : *other_cores[index - 1];
  }
  // Gives each slot other than kControlSlot to the core that `select_owner` returns for it.
  void assign_slots(const std::function<size_t(uint8_t)>& select_owner) {
    std::map<std::pair<size_t, size_t>, SlotSet> moves;
    for (size_t slot = 1; slot < kSlotCount; ++slot)
      moves[{group_->get_owner(slot), select_owner(slot)}].set(slot);
    for (const auto& [cores, slots] : moves) {
      if (cores.first == cores.second) continue;
      get_core(cores.first).transfer_slots(network_.now, slots, get_core(cores.second));
    }
  }
  void set_stopped(bool is_stopped) { client_port.is_stopped = peer_port.is_stopped = is_stopped; }
  telemetry::RelayCounters get_counters() const {
    return core->get_telemetry().take_snapshot(network_.now).counters;
  }
  telemetry::SharedAttribution& get_attribution() { return *group_->get_attribution(); }
  uint64_t get_drop_count(telemetry::DropReason reason) const {
    return get_counters().drop_counts[to_integer(reason)];
  }

  MemoryNetwork::Port& client_port;
  MemoryNetwork::Port& peer_port;
  WallTime wall_time = kWallTime;
  std::unique_ptr<RelayCore> core;
  std::vector<std::unique_ptr<RelayCore>> other_cores;
  // Otherwise all datagrams reach core 0.
  bool steers_datagrams = true;

 private:
  std::unique_ptr<RelayCore> create_core() {
    return std::make_unique<RelayCore>(network_.now,
                                       RelayOptions{id_, [this] { return wall_time; }, group_},
                                       config_, client_port, peer_port, random_);
  }
  RelayCore& steer_datagram(ByteView datagram) {
    return get_core(steers_datagrams && datagram.size() > link::kSlotOffset
                        ? group_->get_owner(datagram[link::kSlotOffset])
                        : 0);
  }

  std::shared_ptr<CoreGroup> group_;
  MemoryNetwork& network_;
  const RelayConfig& config_;
  RelayId id_;
  SeededRandom random_;
};

class TestClient final : private link::EndpointHandler {
 public:
  struct Delivery {
    TimePoint time;
    MemberId sender;
    RelayId relay;
    uint64_t sequence;
  };

  TestClient(MemoryNetwork& network, const RelayConfig& config, const auth::TicketClaims& claims,
             RelayId primary, RelayId backup)
      : entry{claims.member, primary, backup},
        port(network.bind(1000 + to_integer(claims.member))),
        network_(network),
        random_(1000 + to_integer(claims.member)),
        endpoint_({}, *this, port, random_) {
    network.connect(port, endpoint_);
    const auth::Ticket ticket = auth::issue_ticket(config.keys.ticket[0], claims);
    for (const RelayId relay : {backup, primary}) {
      if (relay == kNoRelay) continue;
      primary_session = &endpoint_.connect(
          network.now, *config.topology->find_client_address(relay), ticket.credential,
          ticket.secret, topology::get_call_slot(claims.call));
      primary_session->set_tag(to_integer(relay));
    }
  }

  void send(std::initializer_list<const TestClient*> receivers,
            wire::MediaClass media_class = wire::MediaClass::kAudio) {
    wire::MediaHeader header{.media_class = media_class, .sequence = next_sequence++};
    for (const TestClient* receiver : receivers) header.receivers.push_back(receiver->entry);
    send_media(header, payload_size);
  }

  void send_probe(const TestClient& receiver) {
    wire::MediaHeader header{.media_class = wire::MediaClass::kAudio};
    header.is_probe = true;
    header.receivers.push_back(receiver.entry);
    send_media(header, 0);
  }

  void send_media(const wire::MediaHeader& header, size_t size) {
    wire::MediaHeaderBuffer buffer;
    primary_session->send_record(
        network_.now, wire::kUplinkMediaRecord,
        wire::encode_media_header(wire::kUplinkMediaRecord, header, buffer), Payload(Bytes(size)),
        {.is_media = true, .reliability = link::Reliability::kRetransmit});
  }

  wire::Receiver entry;
  size_t payload_size = 1000;
  uint64_t next_sequence = 0;
  // The sequence numbers in the drop notices that have arrived.
  std::vector<uint64_t> dropped_sequences;
  MemoryNetwork::Port& port;
  link::Session* primary_session = nullptr;
  std::vector<Delivery> deliveries;
  wire::AttachmentStatus primary_status;

 private:
  void handle_established(TimePoint /*now*/, link::Session& /*session*/) override {}
  void handle_record(TimePoint now, link::Session& session, uint8_t type,
                     ByteView record) override {
    if (const auto media = wire::parse_media_record(type, record)) {
      const wire::MediaHeader& header = media->header;
      if (!media->is_drop_notice()) {
        deliveries.push_back({now, header.sender, RelayId(session.get_tag()), header.sequence});
        return;
      }
      for (size_t index = 0; index < header.dropped_count; ++index) {
        dropped_sequences.push_back(header.sequence + index);
      }
    } else if (&session == primary_session) {
      primary_status = wire::parse_attachment_status(record).value();
    }
  }

  MemoryNetwork& network_;
  SeededRandom random_;
  link::Endpoint endpoint_;
};

// Relay ids count from 1 in site order.
class OverlayTest : public ::testing::Test {
 protected:
  void start_overlay(uint32_t site_count, uint32_t relays_per_site) {
    cluster::ClusterSpec spec;
    for (uint32_t site = 0; site < site_count; ++site) {
      spec.sites.push_back({"site" + std::to_string(site), "region", relays_per_site, 1});
    }
    SeededRandom random(0);
    auto generated =
        cluster::generate_cluster(spec, cluster::make_host_per_node_allocator(0x0a010001), random);
    config = {std::make_shared<topology::Topology>(generated.config), generated.keys};
    for (const cluster::RelayNode& node : generated.config.relays)
      relays.emplace_back(network, config, node);
    network.run_for(2s);
  }

  TestRelay& get_relay(int id) { return relays[id - 1]; }

  TestClient& add_client(int primary, int backup = 0, CallId call = kCall,
                         WallTime expiry = kWallTime + 1h) {
    TestClient& client = clients.emplace_back(
        network, config, auth::TicketClaims{call, MemberId(clients.size() + 1), expiry},
        RelayId(primary), RelayId(backup));
    network.run_for(4 * network.delay);
    return client;
  }

  // Drops what the relays that satisfy `is_cut(source id, destination id)` send to each other.
  void cut_links(const std::function<bool(int, int)>& is_cut) {
    network.filter = [this, is_cut](const MemoryNetwork::Datagram& datagram) {
      const int source = find_relay_id(datagram.source);
      return source == 0 || !is_cut(source, find_relay_id(datagram.destination));
    };
  }

  // Sends every 20 ms, and returns the longest time without a delivery, the end included.
  Duration measure_stream_gap(TestClient& sender, TestClient& receiver, Duration duration) {
    TimePoint previous = network.now;
    receiver.deliveries.clear();
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
      sender.send({&receiver});
      network.run_for(20ms);
    }
    Duration gap{};
    for (const TestClient::Delivery& delivery : receiver.deliveries) {
      gap = std::max(gap, delivery.time - std::exchange(previous, delivery.time));
    }
    return std::max(gap, network.now - previous);
  }

  MemoryNetwork network;
  RelayConfig config;
  std::deque<TestRelay> relays;
  std::deque<TestClient> clients;

 private:
  int find_relay_id(const SocketAddress& peer_address) const {
    for (size_t index = 0; index < relays.size(); ++index) {
      if (relays[index].peer_port.address == peer_address) return static_cast<int>(index) + 1;
    }
    return 0;
  }
};

}  // namespace listcast::relay
