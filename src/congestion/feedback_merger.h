#pragma once

#include <array>
#include <vector>

#include "congestion/samples.h"

namespace listcast::congestion {

// Which end of the link runs the controller, and so which of a packet's two times is local.
enum class Side : uint8_t { kSender, kReceiver };

// Each time is on the clock of the end that took it.
struct PacketFeedback {
  Duration send_time{};
  std::optional<Duration> arrival_time;  // Absent for a lost packet
  uint32_t size = 0;                     // With IP and UDP headers
  // Its path may have a bottleneck of its own, and another path shows the shared one's queue.
  bool is_delay_ignored = false;
};

// Names one remote clock and one route.
using PathId = uint64_t;

struct QueueState {
  Duration delay{};
  // How much jitter may add to one packet's delay, beyond the usual jitter of a home link.
  Duration excess_jitter{};
};

// Turns the feedback of all paths through one bottleneck into one sequence of samples.
class FeedbackMerger {
 public:
  explicit FeedbackMerger(Side side) : side_(side) {}

  void add_packet(TimePoint now, PathId path_id, const PacketFeedback& packet);
  // The path carries a probe, whose feedback begins by `end_time`. Until then it counts as active.
  void expect_feedback(TimePoint now, PathId path_id, TimePoint end_time);
  void remove_path(PathId path_id);
  // Also drops its pending samples, and ends the effect of its queue on later samples.
  void discard_path(PathId path_id);
  // Appends the samples up to the time that every active path has reported.
  void release_samples(TimePoint now, std::vector<Sample>& samples);
  // Returns the queue delay that most of the bytes have had throughout the last measurement
  // interval. Neither one congested remote link nor the idle queues of a fair scheduler decide it.
  QueueState compute_queue_state(TimePoint now) const;
  // Whether one path carried nearly all bytes at the last release.
  bool has_single_path() const { return has_single_path_; }

 private:
  struct Arrival {
    Duration time;
    Duration one_way_delay;
    uint32_t size = 0;
  };

  struct PendingSample : Sample {
    PathId path_id = 0;
  };

  struct Path {
    Duration get_base_delay() const { return std::min(min_delays[0], min_delays[1]); }
    // The mean. Jitter that keeps the order delays even the fastest packet of a dense flow.
    Duration estimate_jitter() const;

    PathId id = 0;
    // The least one-way delays of the current period and of the previous one.
    std::array<Duration, 2> min_delays;
    TimePoint period_start_time;
    TimePoint feedback_time;
    TimePoint last_entry_time;
    TimePoint expected_feedback_time = TimePoint::min();
    std::vector<Arrival> recent_arrivals;
    bool has_new_arrival = false;
    bool is_delay_ignored = false;
    // Of recent_arrivals.
    Duration min_queue_delay{};
    double total_size = 0;
    // A running median of their mean delay less their least delay.
    Duration delay_spread{};
    // Their least mean in the current period and in the previous one.
    std::array<Duration, 2> min_mean_delays{Duration::max(), Duration::max()};
  };

  static void add_arrival(TimePoint now, Path& path, const Arrival& arrival);
  static void summarize_arrivals(Path& path);

  Side side_;
  std::vector<Path> paths_;
  bool has_single_path_ = true;
  std::vector<PendingSample> pending_samples_;
  Sample last_sample_{TimePoint::min(), TimePoint::min()};
};

}  // namespace listcast::congestion
