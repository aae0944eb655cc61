// A validated scenario file. Names of sites, groups, profiles and link classes are resolved to
// indexes into the vectors of Scenario.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "emulation/link.h"
#include "lab/scenario/expectation.h"
#include "lab/scenario/fault.h"
#include "lab/scenario/target.h"

namespace listcast::lab {

inline constexpr size_t kMinCallSize = 3;
inline constexpr size_t kMaxCallSize = 12;
inline constexpr double kDrainDurationS = 3;
inline constexpr double kMaxDurationS = 1e6;

// One value of a discrete distribution. The shares of a distribution sum to 1.
struct Share {
  size_t value = 0;
  double share = 0;
};
using Distribution = std::vector<Share>;  // In ascending order of value.

struct Environment {
  size_t machine_count = 1;
  size_t cores_per_machine = 1;
  size_t relay_machine_count = 0;
  size_t relays_per_machine = 0;
  size_t directory_machine_count = 0;
  size_t participant_machine_count = 0;
  double wall_clock_offset_max_ms = 0;
  double required_pps_per_machine = 0;
  // Absent: the gateway's defaults.
  std::optional<size_t> threads_per_gateway;
  std::optional<size_t> connections_per_gateway;
  // The first directory machine then runs only the monitor.
  bool has_monitor_machine = false;
};

struct Site {
  std::string name;
  std::string region;
  size_t relay_count = 0;
  double participant_weight = 0;
  std::optional<size_t> relay_cores;
  size_t gateway_count = 0;
  // Absent: Environment::relays_per_machine, or else 1.
  std::optional<size_t> relays_per_machine;
  // Absent: each gateway has a machine without relays.
  std::optional<size_t> gateways_per_machine;
};

enum class SiteLocality : uint8_t { kSingleSite, kSameRegion, kGlobal };

struct CallGroup {
  std::string name;
  size_t count = 0;
  Distribution size_distribution;
  Distribution site_locality;     // Values are SiteLocality.
  Distribution media_shares;      // Values index Scenario::media.
  Distribution home_link_shares;  // Values index HomeLinks::classes. Never empty.
  std::optional<size_t> home_site;
  uint64_t identifier_stride = 1;
  // Only identifiers in this lowest share of the placement hash are used.
  double identifier_hash_share = 1;
  bool synchronized_frames = false;
  bool excluded_from_churn_phases = false;
  double webrtc_share = 0;
};

struct AudioProfile {
  double pps = 0;  // 0: the track is published, and nothing is sent on it.
  Distribution payload_bytes_distribution;
};

struct VideoProfile {
  double bit_rate_mbps = 0;
  double fps = 0;
  double frame_size_coefficient_of_variation = 0;
  double keyframe_interval_s = 0;  // 0: no periodic keyframes.
  double keyframe_size_ratio = 1;
  bool keyframe_on_join = false;
  size_t max_packet_bytes = 0;
  std::optional<double> pacing_rate_multiple;
  // If present, the source follows the target bit rate.
  std::optional<double> min_bit_rate_mbps;
};

struct MediaProfile {
  std::string name;
  std::optional<AudioProfile> audio;
  std::optional<VideoProfile> video;
};

enum class NatFiltering : uint8_t { kAddressAndPortDependent, kEndpointIndependent };

struct HomeLinkClass {
  std::string name;
  double share = 0;
  double up_mbps = 0;
  double down_mbps = 0;
  double delay_ms = 0;
  double jitter_ms = 0;
  double loss_percent = 0;
  double mean_burst_packets = 1;
  double reorder_percent = 0;
  size_t mtu_bytes = 1500;
  NatFiltering nat_filtering = NatFiltering::kAddressAndPortDependent;
  emulation::QueueDiscipline queue = emulation::QueueDiscipline::kFifo;
  std::optional<size_t> burst_bytes;
  size_t participants_per_link = 1;
};

struct NatRebind {
  double at_s = 0;
  Target target;
  bool changes_address = false;  // The port always changes.
};

struct HomeLinks {
  std::vector<HomeLinkClass> classes;
  double queue_limit_ms = 200;
  double nat_mapping_timeout_s = 30;
  std::vector<NatRebind> nat_rebinds;
};

emulation::LinkConfig get_link_config(const HomeLinks& links, size_t class_index,
                                      Direction direction);

struct ChurnPhase {
  double from_s = 0;
  double to_s = 0;
  double joins_per_s = 0;
  double leaves_per_s = 0;
  double source_specific_leaves_per_s = 0;
  double source_specific_joins_per_s = 0;
  std::optional<size_t> group;
  bool whole_calls = false;
};

enum class ChurnOperation : uint8_t {
  kSourceSpecificLeave,
  kLeaveAndRejoin,
  kMoveToOtherCall,
  kRepeatJoin,
  kReadMembership,
};

struct ChurnEvent {
  double at_s = 0;
  Target target;
  double spread_s = 0;
  ChurnOperation operation = ChurnOperation::kReadMembership;
  // kSourceSpecificLeave has exactly one of these three.
  std::optional<size_t> source_count;
  std::optional<Target> sources;
  std::optional<size_t> remaining_source_count;
  double interval_ms = 0;               // kLeaveAndRejoin.
  std::optional<size_t> request_count;  // In total. Absent: one per selected participant.
};

// A part of the run with its own rows in the timing report.
struct Phase {
  std::string name;
  Window window;
};

struct Scenario {
  std::string name;
  uint64_t seed = 1;
  double duration_s = 0;
  double warmup_s = 0;
  Environment environment;
  std::vector<Site> sites;
  std::vector<std::vector<double>> inter_site_one_way_delay_ms;  // [source][destination]
  std::vector<size_t> replica_sites;
  std::vector<CallGroup> calls;
  std::vector<MediaProfile> media;
  HomeLinks home_links;
  std::vector<ChurnPhase> churn_phases;
  std::vector<ChurnEvent> churn_events;
  std::vector<Fault> faults;  // In file order.
  std::vector<Expectation> expect;
  std::vector<Phase> phases;
};

// In such a scenario all media is RTP, also between SDK participants.
bool has_webrtc_participants(const Scenario& scenario);

class ScenarioError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// With `reduced`, applies environment.reduced_profile. Throws a ScenarioError that names the path
// of the offending key and its value.
Scenario parse_scenario(std::string_view json_text, bool reduced = false);
Scenario load_scenario(const std::filesystem::path& path, bool reduced = false);

}  // namespace listcast::lab
