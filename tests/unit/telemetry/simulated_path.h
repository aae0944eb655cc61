#pragma once

#include <functional>
#include <map>
#include <random>
#include <set>

#include "link/loss_counter.h"
#include "telemetry/relay_telemetry.h"

namespace listcast::telemetry {

struct Impairment {
  double loss_ratio = 0;
  double mean_burst_length = 1;
  // If set, only this stream's packets are lost.
  std::optional<size_t> stream_index;
  Duration delay = 5ms;
  double reorder_ratio = 0;
  Duration reorder_delay = 10ms;
  // A lost record is sent again after a round trip.
  bool is_repaired = false;
};

// Streams that cross two relays: sender -> relay 1 -> relay 2 -> receiver, one record per datagram.
// Stream i is a call of its own with id i + 1, from member 1 to member 2.
class SimulatedPath {
 public:
  static constexpr RelayId kIngress{1};
  static constexpr RelayId kEgress{2};
  static constexpr MemberId kReceiver{2};

  SimulatedPath(uint64_t seed, const std::vector<int>& packets_per_second);

  static StreamId get_stream_id(size_t index) {
    return {CallId{index + 1}, MemberId{1}, TrackId{0}};
  }
  static PathHop get_uplink_hop(size_t index);
  static PathHop get_link_hop();
  static PathHop get_relay_hop(RelayId relay) { return {HopType::kRelay, relay}; }
  static PathHop get_downlink_hop(size_t index);

  void run_for(Duration duration);
  // Returns the time until `hop` has a loss verdict, or `timeout`.
  Duration run_until_blamed(const PathHop& hop, Duration timeout);
  // Starts a new epoch on the relay link, with a restarted ingress relay.
  void restart_ingress();

  TimePoint get_time() const { return now_; }
  RelayTelemetry& get_relay(RelayId relay) { return relay == kIngress ? *ingress_ : egress_; }
  std::vector<Verdict> list_loss_verdicts() const;
  // Every hop that has had a loss verdict.
  const std::set<PathHop>& get_blamed_hops() const { return blamed_hops_; }

  // The home-link impairments apply to stream 0 only.
  Impairment uplink;
  Impairment relay_link;
  Impairment downlink;
  // The share of the relay link's datagrams that the egress socket drops, in batches of 8.
  double egress_overflow_ratio = 0;
  // The share of packets that the egress relay sheds.
  double egress_shed_ratio = 0;
  std::set<size_t> muted_streams;
  // Streams whose list omits the receiver, so that the ingress relay sends nothing on.
  std::set<size_t> unlisted_streams;

 private:
  // One direction of a session.
  struct Wire {
    uint32_t epoch = 1;
    uint64_t sent_count = 0;
    bool is_in_burst = false;
    link::LossCounter loss_counter;
    link::DirectionCounters received;
  };

  bool draw_loss(double ratio, double mean_burst_length, bool& is_in_burst);
  void transmit(Wire& wire, const Impairment& impairment, size_t index,
                std::function<void()> deliver, bool is_retransmission = false);
  void send_packet(size_t index, bool is_probe);
  void forward_at_ingress(size_t index, bool is_probe);
  void forward_at_egress(size_t index, const std::optional<Bytes>& probe_payload);
  void sample_links();
  void repeat_every(Duration interval, const std::function<void()>& action);

  std::mt19937_64 random_;
  TimePoint now_{1000s};
  std::multimap<TimePoint, std::function<void()>> timers_;
  std::unique_ptr<RelayTelemetry> ingress_;
  RelayTelemetry egress_{{.relay = kEgress}};
  std::vector<Wire> uplinks_;
  Wire link_;
  std::vector<Wire> downlinks_;
  int overflow_batch_remainder_ = 0;
  std::set<PathHop> blamed_hops_;
};

}  // namespace listcast::telemetry
