// The workload from which the compiler learns a relay's data path (cmake/profile.cmake). It runs on
// simulated time, so every build gets the same profile.
#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <deque>

#include "auth/ticket.h"
#include "cluster/generate.h"
#include "relay/relay_core.h"

namespace listcast {
namespace {

constexpr WallTime kWallTime{1'800'000'000s};
constexpr uint32_t kSiteCount = 3;
constexpr uint32_t kClientAddress = 0x0a020001;
constexpr int kCallCount = 24;

// One socket of a network without delay.
class Port final : public DatagramSink {
 public:
  using Table = absl::flat_hash_map<SocketAddress, Port*>;

  Port(Table& ports, const SocketAddress& address, uint64_t loss_percent = 0)
      : ports_(ports), address_(address), loss_percent_(loss_percent), random_(ports.size()) {
    ports[address] = this;
  }

  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override {
    Port& target = *ports_.at(destination);
    split_datagram_batch(batch, datagram_size, [&](ByteView datagram) {
      if (random_.draw_below(100) >= loss_percent_ + target.loss_percent_)
        target.queue_.emplace_back(address_, Bytes(datagram.begin(), datagram.end()));
    });
  }

  // The result is valid until the next call.
  std::vector<ReceivedBatch> receive_batches() {
    received_ = std::exchange(queue_, {});
    std::vector<ReceivedBatch> batches;
    batches.reserve(received_.size());
    for (auto& [source, bytes] : received_) batches.push_back({source, bytes, bytes.size()});
    return batches;
  }

 private:
  Table& ports_;
  SocketAddress address_;
  uint64_t loss_percent_;
  SeededRandom random_;
  std::vector<std::pair<SocketAddress, Bytes>> queue_;
  std::vector<std::pair<SocketAddress, Bytes>> received_;
};

class Relay {
 public:
  Relay(TimePoint now, Port::Table& ports, const relay::RelayConfig& config,
        const cluster::RelayNode& node)
      : client_port_(ports, node.client_address.advertised),
        peer_port_(ports, node.peer_address.advertised),
        random_(to_integer(node.id)),
        core_(now, {node.id, [] { return kWallTime; }}, config, client_port_, peer_port_, random_) {
  }

  // The thread is busy enough to hold packets, and the relay too idle to move calls.
  void run_round(TimePoint now) {
    core_.set_backlog(now, {});
    core_.handle_client_batches(now, client_port_.receive_batches());
    core_.handle_peer_batches(now, peer_port_.receive_batches());
    if (++round_count_ % 16 == 0)
      core_.set_load(now, {.thread_utilization = 0.6, .relay_utilization = 0.3});
    core_.handle_timeout(now);
  }

 private:
  Port client_port_;
  Port peer_port_;
  SeededRandom random_;
  relay::RelayCore core_;
  int round_count_ = 0;
};

// Sends 50 audio packets per second and 1.5 Mbit/s of video. One in eight has a lossy link.
class Participant final : private link::EndpointHandler {
 public:
  Participant(TimePoint now, Port::Table& ports, const relay::RelayConfig& config, CallId call,
              const wire::Receiver& entry, const wire::ReceiverList& receivers)
      : port_(ports, SocketAddress::from_ipv4(kClientAddress, ports.size()),
              ports.size() % 8 == 0 ? 1 : 0),
        random_(ports.size()),
        endpoint_({}, *this, port_, random_),
        audio_{.media_class = wire::MediaClass::kAudio, .receivers = receivers},
        video_{
            .media_class = wire::MediaClass::kVideo, .track = TrackId{1}, .receivers = receivers},
        audio_time_(now + random_.draw_duration(500ms, 520ms)),
        frame_time_(now + random_.draw_duration(500ms, 533ms)) {
    const auth::Ticket ticket =
        auth::issue_ticket(config.keys.ticket[0], {call, entry.member, kWallTime + 1h});
    session_ = &endpoint_.connect(now, *config.topology->find_client_address(entry.primary),
                                  ticket.credential, ticket.secret, topology::get_call_slot(call));
  }

  // Call it once per millisecond.
  void run_round(TimePoint now) {
    endpoint_.handle_batches(now, port_.receive_batches());
    if (now >= audio_time_) {
      audio_time_ += 20ms;
      send_packet(now, audio_, 60 + random_.draw_below(100));
    }
    if (now >= frame_time_) {
      frame_time_ += 33ms;
      video_.is_keyframe = random_.draw_below(120) == 0;
      unsent_packet_count_ += (video_.is_keyframe ? 8 : 1) * (4 + random_.draw_below(3));
    }
    for (size_t count = random_.draw_below(3); count > 0 && unsent_packet_count_ > 0; --count) {
      video_.is_end_of_frame = --unsent_packet_count_ == 0;
      send_packet(now, video_, 1000 + random_.draw_below(200));
    }
    if (now >= endpoint_.get_next_deadline()) endpoint_.handle_timeout(now);
  }

  uint64_t count_expected_copies() const {
    return (audio_.sequence + video_.sequence) * audio_.receivers.size();
  }
  uint64_t get_received_count() const { return received_count_; }

 private:
  void handle_established(TimePoint /*now*/, link::Session& /*session*/) override {}
  void handle_record(TimePoint /*now*/, link::Session& /*session*/, uint8_t type,
                     ByteView /*record*/) override {
    received_count_ += type == wire::kDownlinkMediaRecord ? 1 : 0;
  }

  void send_packet(TimePoint now, wire::MediaHeader& header, size_t size) {
    wire::MediaHeaderBuffer buffer;
    ++header.sequence;
    session_->send_record(now, wire::kUplinkMediaRecord,
                          wire::encode_media_header(wire::kUplinkMediaRecord, header, buffer),
                          Payload(Bytes(size)),
                          {.is_priority = &header == &audio_,
                           .is_media = true,
                           .reliability = link::Reliability::kRetransmit});
  }

  Port port_;
  SeededRandom random_;
  link::Endpoint endpoint_;
  link::Session* session_ = nullptr;
  wire::MediaHeader audio_;
  wire::MediaHeader video_;
  TimePoint audio_time_;
  TimePoint frame_time_;
  size_t unsent_packet_count_ = 0;
  uint64_t received_count_ = 0;
};

// Calls have 3 to 8 members, and every third one spans the sites.
std::vector<wire::Receiver> list_members(int call_index) {
  std::vector<wire::Receiver> members;
  for (int index = 0; index < 3 + call_index % 6; ++index) {
    const int site = (call_index / 3 + (call_index % 3 == 0 ? index : 0)) % kSiteCount;
    members.push_back({MemberId(index + 1), RelayId(site + 1), kNoRelay});
  }
  return members;
}

// Returns the share of the packets that arrived.
double run_workload() {
  cluster::ClusterSpec spec;
  for (uint32_t site = 0; site < kSiteCount; ++site)
    spec.sites.push_back({fmt::format("site{}", site), "region", 1, 1});
  SeededRandom random(1);
  const auto generated =
      cluster::generate_cluster(spec, cluster::make_host_per_node_allocator(0x0a010001), random);
  const relay::RelayConfig config{std::make_shared<topology::Topology>(generated.config),
                                  generated.keys};
  const TimePoint start_time{100s};
  Port::Table ports;
  std::deque<Relay> relays;
  for (const cluster::RelayNode& node : generated.config.relays)
    relays.emplace_back(start_time, ports, config, node);
  std::deque<Participant> participants;
  for (int call_index = 0; call_index < kCallCount; ++call_index) {
    const std::vector<wire::Receiver> members = list_members(call_index);
    const CallId call{random()};
    for (const wire::Receiver& member : members) {
      wire::ReceiverList receivers;
      for (const wire::Receiver& other : members) {
        if (other != member) receivers.push_back(other);
      }
      participants.emplace_back(start_time, ports, config, call, member, receivers);
    }
  }
  for (TimePoint now = start_time; now < start_time + 5s; now += 1ms) {
    for (Participant& participant : participants) participant.run_round(now);
    if ((now - start_time) % 3ms != 0ms) continue;
    for (Relay& relay : relays) relay.run_round(now);
  }
  uint64_t expected_count = 0;
  uint64_t received_count = 0;
  for (const Participant& participant : participants) {
    expected_count += participant.count_expected_copies();
    received_count += participant.get_received_count();
  }
  return static_cast<double>(received_count) / static_cast<double>(expected_count);
}

}  // namespace
}  // namespace listcast

int main() {
  // The last packets are still on their way.
  const double delivery_ratio = listcast::run_workload();
  if (delivery_ratio > 0.99) return 0;
  fmt::print(stderr, "the delivery ratio is {}, expected over 0.99\n", delivery_ratio);
  return 1;
}
