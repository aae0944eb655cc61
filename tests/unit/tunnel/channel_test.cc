#include "tunnel/channel.h"

#include <gmock/gmock.h>

#include "tests/support/known_issue.h"
#include "tests/unit/tunnel/simulated_socket.h"

namespace listcast::tunnel {
namespace {

constexpr size_t kAudioSize = 200;
constexpr size_t kVideoSize = 1400;

struct FlowResult {
  size_t sent_count = 0;
  size_t received_count = 0;
  Duration max_delay{};
};

// One end, which sends audio and video at rates that ignore all feedback.
struct Sender {
  Sender(const TimePoint& now, Duration delay)
      : socket(std::make_shared<SimulatedSocket>(now, delay)), channel(socket) {}

  void send_datagrams(TimePoint now, size_t count, size_t size) {
    Bytes datagram(size);
    ByteWriter(datagram).write(now);
    for (size_t index = 0; index < count; ++index) channel.send_batch(now, {}, datagram, size);
    (size == kAudioSize ? audio : video).sent_count += count;
  }

  void deliver_messages(TimePoint now, Channel& peer) {
    while (std::optional<std::string> bytes = socket->take_message()) {
      const std::optional<Message> message = peer.receive_message(now, *bytes);
      ASSERT_TRUE(message);
      for (const Datagram& datagram : message.value_or(Message()).datagrams) {
        const auto send_time = ByteReader(datagram.bytes).read<TimePoint>();
        ASSERT_GE(send_time, std::exchange(last_send_time, send_time));
        FlowResult& flow = datagram.bytes.size() == kAudioSize ? audio : video;
        ++flow.received_count;
        flow.max_delay = std::max(flow.max_delay, now - send_time);
      }
    }
  }

  std::shared_ptr<SimulatedSocket> socket;
  Channel channel;
  FlowResult audio;
  FlowResult video;
  TimePoint last_send_time;
};

// The parameter is the one-way delay in milliseconds.
class ChannelTest : public ::testing::TestWithParam<int> {
 protected:
  // Both ends send 2.2 Mbit/s of video, and a keyframe of 56 kB every 2 s.
  void run_for(Duration duration, bool has_media = true) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      const int64_t tick = now.time_since_epoch() / 1ms;
      for (Sender* sender : {&client, &gateway}) {
        if (has_media && tick % 20 == 0) sender->send_datagrams(now, 1, kAudioSize);
        if (has_media && tick % 25 == 0)
          sender->send_datagrams(now, tick % 2000 == 0 ? 40 : 5, kVideoSize);
        if (now >= sender->channel.get_next_deadline()) sender->channel.handle_timeout(now);
      }
      client.deliver_messages(now, gateway.channel);
      gateway.deliver_messages(now, client.channel);
    }
  }

  // Measures the next 10 s alone.
  void measure_flows() {
    run_for(1s, /*has_media=*/false);
    client.audio = client.video = gateway.audio = gateway.video = {};
    run_for(10s);
    run_for(1s, /*has_media=*/false);
  }

  TimePoint now{1h};
  const Duration delay = 1ms * GetParam();
  Sender client{now, delay};
  Sender gateway{now, delay};
};

TEST_P(ChannelTest, AFastLinkDropsNothing) {
  run_for(7s);
  measure_flows();
  EXPECT_EQ(client.video.received_count, client.video.sent_count);
  EXPECT_LE(client.audio.max_delay, delay + 30ms);
  EXPECT_EQ(client.channel.get_next_deadline(), kNever);
}

TEST_P(ChannelTest, AStaticScreensKeyframePassesAFastLinkAtFirstAndAfterASlowPeriod) {
  const auto check_keyframe = [&] {
    client.video = {};
    client.send_datagrams(now, 1, kAudioSize);
    run_for(11s, /*has_media=*/false);
    client.send_datagrams(now, 1, kAudioSize);
    run_for(1s, /*has_media=*/false);
    client.send_datagrams(now, 100, kVideoSize);
    run_for(1s, /*has_media=*/false);
    EXPECT_EQ(client.video.received_count, client.video.sent_count);
  };
  check_keyframe();
  client.socket->bits_per_second = 500e3;
  run_for(4s);
  client.socket->bits_per_second = 100e6;
  run_for(1s, /*has_media=*/false);
  check_keyframe();
}

TEST_P(ChannelTest, AStaticScreensKeyframesKeepAudioTimelyOnASlowLink) {
  client.socket->bits_per_second = 1e6;
  for (int tick = 0; tick < 1000; ++tick) {
    client.send_datagrams(now, 1, kAudioSize);
    if (tick % 350 == 100) client.send_datagrams(now, 150, kVideoSize);
    run_for(20ms, /*has_media=*/false);
  }
  run_for(1s, /*has_media=*/false);
  EXPECT_EQ(client.audio.received_count, client.audio.sent_count);
  EXPECT_LE(client.audio.max_delay, delay + Channel::kMaxSmallDatagramDelay);
}

TEST_P(ChannelTest, ASlowLinkDropsVideoAndKeepsAudioTimely) {
  client.socket->bits_per_second = 800e3;
  run_for(60s);
  client.audio = {};
  run_for(5s);
  EXPECT_LE(client.audio.max_delay, delay + 250ms) << "the queue grows under a lasting overload";
  measure_flows();
  EXPECT_EQ(client.audio.received_count, client.audio.sent_count);
  EXPECT_LE(client.audio.max_delay, delay + 250ms);
  EXPECT_LE(client.video.max_delay, delay + 250ms);
  // Video fills most of what audio leaves.
  EXPECT_GT(client.video.received_count * kVideoSize * 8 / 10.0, 600e3);
  // The slow direction delays the acknowledgements of the other, which is no queue of its own.
  EXPECT_GT(gateway.video.received_count, 0.98 * gateway.video.sent_count);
}

TEST_P(ChannelTest, FollowsAFallAndARiseOfTheCapacity) {
  run_for(7s);
  client.socket->bits_per_second = 500e3;
  run_for(4s);
  client.audio = {};
  run_for(4s);
  EXPECT_LE(client.audio.max_delay, delay + 250ms);
  client.socket->bits_per_second = 100e6;
  run_for(8s);
  measure_flows();
  EXPECT_EQ(client.video.received_count, client.video.sent_count);
}

class LongPathChannelTest : public ChannelTest {};

TEST_P(LongPathChannelTest, ARunningVideoThatMovesToANewConnectionLosesNothing) {
  // TCP's slow start: ten segments in the first round trip, and twice as many in each next one.
  client.socket->bits_per_second = 8 * 14'600 / to_seconds(2 * delay);
  client.send_datagrams(now, 1, kAudioSize);
  run_for(2s, /*has_media=*/false);
  for (int round = 0; round < 8; ++round, client.socket->bits_per_second *= 2) run_for(2 * delay);
  run_for(1s, /*has_media=*/false);
  listcast::testing::expect_known_issue(
      [&] { EXPECT_EQ(client.video.received_count, client.video.sent_count); });
}

TEST_P(LongPathChannelTest, RoundTripProbeOfBbrCostsNoVideo) {
  run_for(7s);
  run_for(1s, /*has_media=*/false);
  client.video = {};
  run_for(1s);
  // BBR's ProbeRTT state: four segments per round trip, for 200 ms and one round trip.
  const double link_rate =
      std::exchange(client.socket->bits_per_second, 8 * 4 * 1460 / to_seconds(2 * delay));
  run_for(200ms + 2 * delay);
  client.socket->bits_per_second = link_rate;
  run_for(5s, /*has_media=*/false);
  listcast::testing::expect_known_issue(
      [&] { EXPECT_EQ(client.video.received_count, client.video.sent_count); });
}

INSTANTIATE_TEST_SUITE_P(Delays, LongPathChannelTest, ::testing::Values(150));
INSTANTIATE_TEST_SUITE_P(Delays, ChannelTest, ::testing::Values(1, 15, 75));

TEST(ChannelProtocolTest, RefusesMalformedMessagesAndFalseAcknowledgements) {
  const TimePoint now(1h);
  Sender end(now, 0s);
  std::string valid = begin_message({});
  append_datagram(valid, {}, Bytes(10));
  std::string oversized = begin_message({});
  append_datagram(oversized, {}, Bytes(kMaxDatagramSize + 1));
  for (std::string bytes :
       {std::string(), std::string("\7\0\0", 3), oversized, valid.substr(0, valid.size() - 1),
        begin_message({.message_count = 1})}) {
    EXPECT_FALSE(end.channel.receive_message(now, bytes));
  }
  EXPECT_TRUE(end.channel.receive_message(now, valid));
}

}  // namespace
}  // namespace listcast::tunnel
