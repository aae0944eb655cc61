// The cluster and the calls of one seed.
#pragma once

#include <string_view>
#include <vector>

#include "lab/check/intervals.h"
#include "lab/scenario/scenario.h"
#include "tests/sim/world.h"

namespace listcast::sim {

// Safety is checked in every profile. Each time limit holds only under the faults of its promise.
enum class Profile : uint8_t {
  kMixedFaults,      // Overlapping faults of every kind.
  kRelayFaults,      // One relay fault at a time, sometimes without a directory: P5 and P8.
  kSiteFaults,       // One site fails, or two sites are cut off from each other.
  kDirectoryFaults,  // Any directory faults, with healthy relays: P2 and P8.
  kRelayPairs,       // Two relay faults less than a second apart.
  kFallback,         // All relays are unreachable, and the uplinks cannot carry every copy: C5.
  kDisturbance,      // One stall or shared bottleneck, and nothing else: Q5.
  kGatewayFaults,    // With gateways only: one gateway fault at a time: P5.
  kLinkLoss,         // With gateways only: one lossy home link or gateway link: P6.
  // No seed draws the rest. With gateways, --profile gives one of them to every seed.
  kDrains,        // Gateways and relays drain, and no packet may be lost.
  kFaultyDrains,  // The same among mixed faults.
  kOverload,      // One disturbance of links or CPUs that have up to 85% load: Q5.
};
inline constexpr std::string_view kProfileNames[] = {
    "mixed_faults", "relay_faults", "site_faults",   "directory_faults",
    "relay_pairs",  "fallback",     "disturbance",   "gateway_faults",
    "link_loss",    "drains",       "faulty_drains", "overload"};

std::string_view get_name(Profile profile);

struct ClientPlan {
  uint32_t call = 0;
  size_t site = 0;
  size_t home_link_class = 0;
  bool sends_audio = true;
  bool sends_video = false;
  bool knows_site = true;
  bool follows_target_bit_rate = true;
  // Nobody receives such a client, so it should send nothing.
  bool is_hidden = false;
};

struct Plan {
  Profile profile = Profile::kMixedFaults;
  // What the lab's checker reads: sites, delays and link classes, and the faults as they happen.
  lab::Scenario scenario;
  bool uses_ipv6 = false;
  size_t mtu_bytes = 1500;
  uint32_t shard_count = 1;
  size_t relay_thread_count = 1;
  uint32_t call_count = 0;
  std::vector<ClientPlan> clients;
  // Stretches faults and pauses between requests, so that some runs reach the timeouts of minutes.
  int time_scale = 1;
  Duration mean_request_interval{};
  // The share of the time before fault_end in which each member is muted.
  double muted_share = 0;
  // Faults and requests start from 0 until fault_end, and every fault is over by then.
  SimTime fault_end{};
  // From here until media_end everything has to work again.
  SimTime settle_end{};
  SimTime media_end{};
  // When the only fault of Profile::kFallback or Profile::kDisturbance starts and ends.
  SimTime single_fault_start{};
  SimTime single_fault_end{};
  // With Profile::kDisturbance: whether it is a bottleneck, which has room for all audio.
  bool has_bottleneck = false;
  // Whether a test schedules the faults, which the profile then does not describe.
  bool is_scripted = false;
  // Whether some fault lost, corrupted or delayed datagrams at random.
  // When datagrams were lost, corrupted or delayed at random.
  lab::check::IntervalSet network_noise_time;

  // Also moves the later times.
  void set_fault_end(SimTime time);
};

// Its home links have only a delay, and nobody is muted.
Plan draw_plan(World& world);
// Adds the rates, queues, loss, video rate, muting and relay threads that suit the profile. Rates
// and loss apply until fault_end: from 0, or in a fallback from the start.
void draw_call_conditions(World& world, Plan& plan);

}  // namespace listcast::sim
