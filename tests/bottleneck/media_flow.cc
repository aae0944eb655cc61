#include "tests/bottleneck/media_flow.h"

#include <algorithm>
#include <cmath>

namespace listcast::bottleneck {
namespace {

constexpr uint32_t kMaxPacketSize = 1250;
constexpr uint32_t kAudioPacketSize = 160;
constexpr Duration kMaxQueueTime = 500ms;

}  // namespace

MediaFlow::MediaFlow(std::unique_ptr<congestion::DelayController> delay_controller,
                     Duration one_way_delay, uint64_t seed)
    : controller_(congestion::Side::kSender, std::move(delay_controller)),
      one_way_delay_(one_way_delay),
      random_(seed, 0),
      frame_rates_(3, kMaxVideoBitsPerSecond) {}

void MediaFlow::send_packets(TimePoint now, std::vector<Transmission>& packets) {
  if (now >= feedback_time_) read_feedback(now);
  if (now >= frame_time_) encode_frame(now);
  if (now >= audio_time_) {
    audio_time_ = now + 20ms;
    packets.push_back({now, kAudioPacketSize});
    token_count_ -= kAudioPacketSize;
  }
  pace_packets(now, packets);
}

void MediaFlow::read_feedback(TimePoint now) {
  feedback_time_ = now + 30ms;
  while (const auto result = pop_result(now - one_way_delay_)) {
    congestion::PacketFeedback feedback{result->send_time.time_since_epoch(), {}, result->size};
    if (result->arrival_time) {
      feedback.arrival_time = result->arrival_time->time_since_epoch() + 1000s;
    } else if (!result->is_padding) {
      queue_.push_front(*result);
    }
    controller_.add_packet(now, 0, feedback);
  }
  controller_.update_rate(now, 2 * one_way_delay_);
  if (const auto probe = controller_.poll_probe_request()) {
    probe_bits_per_second_ = probe->bits_per_second;
    probe_end_time_ = now + probe->duration;
  }
}

void MediaFlow::encode_frame(TimePoint now) {
  frame_time_ = now + 33ms + Flow::kStep * random_.draw_below(2);
  double target = controller_.get_rate().value_or(1e9) * congestion::kFillRatio;
  target -= kAudioBitsPerSecond;
  for (const Transmission& packet : queue_) target -= 8.0 * packet.size;
  frame_rates_.push_back(std::clamp(target, 150e3, kMaxVideoBitsPerSecond));
  controller_.set_demand(
      {frame_rates_.front() + kAudioBitsPerSecond, target < kMaxVideoBitsPerSecond});

  const double size = frame_rates_.front() / 8 / 30 * (0.6 + 0.8 * random_.draw_fraction());
  frame_rates_.pop_front();
  const size_t packet_count = std::ceil(size / kMaxPacketSize);
  queue_.insert(queue_.end(), packet_count, {now, static_cast<uint32_t>(size / packet_count)});
}

void MediaFlow::pace_packets(TimePoint now, std::vector<Transmission>& packets) {
  const bool is_probing = now < probe_end_time_;
  const double rate = is_probing ? probe_bits_per_second_
                                 : controller_.get_rate().value_or(1e9) * congestion::kPacingRatio;
  const double step_size = rate / 8 * to_seconds(kStep);
  token_count_ = std::min(token_count_, 0.0) + step_size;
  while (token_count_ > 0 && (is_probing || !queue_.empty())) {
    if (queue_.empty()) queue_.push_back({now, kMaxPacketSize, true});
    Transmission packet = queue_.front();
    queue_.pop_front();
    if (now - std::exchange(packet.send_time, now) > kMaxQueueTime) continue;
    packets.push_back(packet);
    token_count_ -= packet.size;
  }
}

}  // namespace listcast::bottleneck
