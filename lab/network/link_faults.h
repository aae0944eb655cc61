#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"
#include "emulation/fast_random.h"
#include "emulation/loss_model.h"
#include "lab/layout/cluster_layout.h"
#include "lab/network/bottleneck.h"

namespace listcast::lab {

class EndpointSet {
 public:
  static EndpointSet create_universal_set();

  void insert(EndpointIndex endpoint);
  bool contains(EndpointIndex endpoint) const {
    return endpoint < members_.size() ? members_[endpoint] : is_universal_;
  }

 private:
  std::vector<bool> members_;
  bool is_universal_ = false;
};

// Loss, delay or a bottleneck on every path from one of `sources` to one of `destinations`. A
// partition is a loss of 100%.
struct LinkRule {
  size_t fault_index = 0;
  EndpointSet sources;
  EndpointSet destinations;
  double loss_percent = 0;
  double mean_burst_packets = 1;
  size_t min_packet_bytes = 0;
  Duration added_delay{};
  std::shared_ptr<Bottleneck> bottleneck;
};

// The link faults in force, as one emulator thread applies them.
class LinkFaults {
 public:
  explicit LinkFaults(emulation::FastRandom random) : random_(random) {}

  void add_rule(std::shared_ptr<const LinkRule> rule);
  void remove_rules(size_t fault_index);

  // Returns the delay that the faults add to a datagram, or nothing if they drop it.
  std::optional<Duration> apply_rules(EndpointIndex source, EndpointIndex destination,
                                      size_t udp_payload_size);
  // The same for a TCP stream, which repairs all but total loss.
  std::optional<Duration> find_stream_delay(EndpointIndex source, EndpointIndex destination) const;
  // Returns when a datagram leaves the latest bottleneck on its path, or nothing if that drops it.
  // It never overtakes the datagrams that an earlier bottleneck still holds.
  std::optional<TimePoint> apply_bottleneck(TimePoint now, EndpointIndex source,
                                            EndpointIndex destination, ByteView bytes);

 private:
  struct ActiveRule {
    std::shared_ptr<const LinkRule> rule;
    // The burst state of each (source, destination) pair.
    absl::flat_hash_map<std::pair<EndpointIndex, EndpointIndex>, emulation::LossModel> loss_models;
  };

  emulation::FastRandom random_;
  std::vector<ActiveRule> rules_;
  absl::flat_hash_map<std::pair<EndpointIndex, EndpointIndex>, TimePoint> last_departure_times_;
};

}  // namespace listcast::lab
