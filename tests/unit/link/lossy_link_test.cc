// A camera's traffic over one emulated home link with a round trip of 30 ms, on simulated time.
#include <fmt/core.h>

#include "tests/unit/link/link_fixture.h"

namespace listcast::link {
namespace {

constexpr Duration kLinkDelay = 15ms;

struct LossCase {
  const char* name;
  emulation::LinkConfig link;
  Duration max_video_delay;
  Duration max_audio_delay;
  double max_byte_ratio;
};

// The frames of one track, each of which is delivered when it and all earlier ones are complete.
class Track {
 public:
  uint32_t add_frame(TimePoint now, size_t record_count) {
    frames_.push_back({now, kNever, record_count});
    return frames_.size() - 1;
  }
  void handle_record(TimePoint now, uint32_t index) {
    if (--frames_.at(index).missing_count == 0) frames_[index].completion_time = now;
  }

  Duration get_added_delay(double quantile) const {
    std::vector<Duration> delays;
    TimePoint delivery_time;
    for (const Frame& frame : frames_) {
      delivery_time = std::max(delivery_time, frame.completion_time);
      delays.push_back(delivery_time - frame.send_time - kLinkDelay);
    }
    std::ranges::sort(delays);
    return delays[static_cast<size_t>(quantile * static_cast<double>(delays.size() - 1))];
  }

 private:
  struct Frame {
    TimePoint send_time;
    TimePoint completion_time;
    size_t missing_count;
  };

  std::vector<Frame> frames_;
};

class LossyLinkTest : public LinkTest,
                      public ::testing::WithParamInterface<std::tuple<LossCase, bool>> {
 protected:
  void send_frame(const SendOptions& options, size_t size) {
    const size_t record_count = (size + 1199) / 1200;
    Bytes record(size / record_count);
    ByteWriter writer(record);
    writer.write(options.is_priority);
    writer.write((options.is_priority ? audio : video).add_frame(network.now, record_count));
    for (size_t index = 0; index < record_count; ++index) server.send(record, options);
    plain_udp_size += size + 28 * record_count;
  }

  Track audio;
  Track video;
  size_t plain_udp_size = 0;
};

TEST_P(LossyLinkTest, RepairsEverythingInTime) {
  const auto [loss_case, is_receiver_muted] = GetParam();
  network.delay = 0ms;
  emulation::LinkConfig link = loss_case.link;
  link.bits_per_second = 100e6;
  link.delay = kLinkDelay;
  client.port.uplink = emulation::Link(link, 1);
  client.port.downlink = emulation::Link(link, 2);
  connect();
  client.record_handler = [&](ByteView record) {
    ByteReader reader(record);
    Track& track = reader.read<bool>() ? audio : video;
    track.handle_record(network.now, reader.read<uint32_t>());
  };
  SeededRandom random(1);
  constexpr Duration kDuration = 300s;
  for (Duration time{}; time < kDuration; time += 1ms) {
    if (time % 20ms == 0ms) send_frame(kAudio, 90);
    if (time % 33ms == 0ms) send_frame(kVideo, 3500 + random.draw_below(5400));
    if (time % 20ms == 7ms && !is_receiver_muted) client.send(Bytes(90), kAudio);
    network.run_for(1ms);
  }
  network.run_for(1s);

  const double byte_ratio = static_cast<double>(server.session->get_statistics().sent_bytes) /
                            static_cast<double>(plain_udp_size);
  fmt::print(
      "{}, muted {}: video p99 {:.0f} ms, p99.9 {:.0f} ms; audio p99 {:.0f} ms, p99.9 {:.0f} ms; "
      "byte ratio {:.3f}; sends per second {} down, {} up; {} suspicions, {} failures\n",
      loss_case.name, is_receiver_muted, to_milliseconds(video.get_added_delay(0.99)),
      to_milliseconds(video.get_added_delay(0.999)), to_milliseconds(audio.get_added_delay(0.99)),
      to_milliseconds(audio.get_added_delay(0.999)), byte_ratio,
      server.port.batch_count / (kDuration / 1s), client.port.batch_count / (kDuration / 1s),
      client.suspicion_count + server.suspicion_count, client.failure_count + server.failure_count);
  EXPECT_LE(video.get_added_delay(0.99), loss_case.max_video_delay);
  EXPECT_LE(audio.get_added_delay(0.99), loss_case.max_audio_delay);
  EXPECT_LE(std::max(video.get_added_delay(1), audio.get_added_delay(1)), 400ms);
  EXPECT_LE(byte_ratio, loss_case.max_byte_ratio);
}

const LossCase kLossCases[] = {
    {"clean", {}, 1ms, 1ms, 1.06},
    {"loss_1", {.loss_percent = 1}, 40ms, 40ms, 1.15},
    {"wifi", {.jitter = 15ms, .loss_percent = 2.5, .mean_burst_packets = 3}, 80ms, 100ms, 1.15},
    {"loss_10", {.loss_percent = 10}, 80ms, 50ms, 1.3}};

INSTANTIATE_TEST_SUITE_P(HomeLinks, LossyLinkTest,
                         ::testing::Combine(::testing::ValuesIn(kLossCases), ::testing::Bool()),
                         [](const auto& test) {
                           return std::string(std::get<0>(test.param).name) +
                                  (std::get<1>(test.param) ? "_muted" : "");
                         });

}  // namespace
}  // namespace listcast::link
