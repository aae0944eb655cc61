#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "telemetry/link_outage.h"

namespace listcast::monitor {

// Between two observers of one moment: their sampling, and the alignment of their clocks.
inline constexpr double kToleranceSeconds = 1.5;
// An idle link takes up to this long to notice its peer's failure, or its return.
inline constexpr double kReconnectSeconds = telemetry::kReconnectTimeout / 1.0s;

// Unix seconds on the monitor's clock.
struct Period {
  double start = 0;
  double end = 0;
};

// The link from `neighbor` into the polled relay.
struct InboundLink {
  std::string neighbor;
  bool is_responsive = false;
  double rtt_ms = 0;
  telemetry::LossCount count;
  // The polled relay routes around the opposite direction.
  bool is_outbound_avoided = false;
};

enum class Reachability : uint8_t {
  kUndecided,  // A neighbor that answers the monitor may still report a silence.
  kHeard,      // A neighbor's link from the node kept working.
  kUnheard,
};

struct NeighborEvidence {
  Reachability reachability = Reachability::kUnheard;
  // The earliest start and the earliest end of the silences that began with the outage.
  std::optional<Period> silence;
  // One of them interrupted media, so it began at once.
  bool has_exact_start = false;
  // When one of their reporters heard the node again.
  std::optional<double> returned_at;
};

struct Silence : Period {
  std::set<CallId> calls;  // Whose media crossed the link
};

// What each relay has reported about the links from its neighbors. Thread-safe.
class LinkLog {
 public:
  // Until its first record_links or two record_failure calls, `reporter` may hear any node.
  void add_reporter(const std::string& reporter);
  void remove_reporter(const std::string& reporter);
  // `uptime` runs from the start of the reporter's process to the read of `links`. Its silences up
  // to that read are recorded first.
  void record_links(const std::string& reporter, const Period& uptime,
                    const std::vector<InboundLink>& links);
  void record_failure(const std::string& reporter);
  // Takes an `unreachable` verdict on a link from `node`.
  void record_silence(const std::string& reporter, const std::string& node, const Period& silence,
                      const std::vector<CallId>& calls = {});
  // A neighbor heard `node` advertise its drain at `time`, or slightly earlier.
  void record_drain(const std::string& node, double time);

  bool has_drain(const std::string& node, const Period& period) const;
  // Returns what the neighbors of `node` observed at the start of `outage`.
  NeighborEvidence assess_outage(const std::string& node, const Period& outage) const;
  std::vector<Silence> list_silences(const std::string& node) const;
  // Returns each node that an answering reporter hears, with the time of the latest such report.
  std::map<std::string, double> list_heard_nodes() const;

 private:
  struct Link {
    double observed_since = 0;
    bool is_responsive = false;
  };
  struct Reporter {
    std::optional<double> read_at;
    // The reporter counts as unreachable after this many further failed polls.
    size_t remaining_poll_count = 0;
    absl::flat_hash_map<std::string, Link> links;
    absl::flat_hash_map<std::string, std::deque<Silence>> silences;
  };
  // It points into `reporters_`.
  using ReporterIndex = std::map<std::string_view, const Reporter*>;

  const ReporterIndex& get_witnesses(const std::string& node) const;

  mutable std::mutex mutex_;
  std::map<std::string, Reporter> reporters_;
  // By node: the reporters that have had a link from it, or a silence of it.
  absl::flat_hash_map<std::string, ReporterIndex> witnesses_;
  // Those whose links are unknown, and that do not count as unreachable yet.
  ReporterIndex unread_reporters_;
  std::map<std::string, std::deque<double>> drain_times_;
};

}  // namespace listcast::monitor
