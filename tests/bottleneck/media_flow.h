#pragma once

#include "congestion/congestion_controller.h"
#include "emulation/fast_random.h"
#include "tests/bottleneck/flow.h"

namespace listcast::bottleneck {

// Audio, and 30 frames per second of video that follows the controller 100 ms late, between 0.15
// and 1.5 Mbps (RFC 8867, section 4.3). Video is paced, and lost packets are sent again.
class MediaFlow final : public Flow {
 public:
  static constexpr double kMaxVideoBitsPerSecond = 1.5e6;
  static constexpr double kAudioBitsPerSecond = 64e3;

  MediaFlow(std::unique_ptr<congestion::DelayController> delay_controller, Duration one_way_delay,
            uint64_t seed);

  void send_packets(TimePoint now, std::vector<Transmission>& packets) override;
  const congestion::CongestionController& get_controller() const { return controller_; }

 private:
  void read_feedback(TimePoint now);
  void encode_frame(TimePoint now);
  void pace_packets(TimePoint now, std::vector<Transmission>& packets);

  congestion::CongestionController controller_;
  Duration one_way_delay_;
  emulation::FastRandom random_;
  TimePoint feedback_time_;
  TimePoint audio_time_;
  TimePoint frame_time_;
  // The video rates of the next frames.
  std::deque<double> frame_rates_;
  std::deque<Transmission> queue_;
  double token_count_ = 0;
  double probe_bits_per_second_ = 0;
  TimePoint probe_end_time_;
};

}  // namespace listcast::bottleneck
