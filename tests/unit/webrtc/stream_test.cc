// A SendStream and a ReceiveStream at the two ends of an emulated link, in simulated time.
#include <gtest/gtest.h>

#include "base/random.h"
#include "emulation/link.h"
#include "rtp/header_extension.h"
#include "tests/support/webrtc_offer.h"
#include "webrtc/arrival_log.h"
#include "webrtc/receive_stream.h"
#include "webrtc/send_stream.h"

namespace listcast::webrtc {
namespace {

constexpr Duration kDelay = 20ms;
constexpr int kPacketsPerFrame = 6;

class StreamTest : public ::testing::Test {
 protected:
  // The source sends 1.5 Mbps.
  void run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      if (now_.time_since_epoch() % 33ms == 0ms) send_frame();
      while (!events_.empty() && events_.begin()->first <= now_)
        events_.extract(events_.begin()).mapped()();
      downlink_.handle_timeout(now_);
      rtp::RtcpWriter writer(1, "");
      receiver_.handle_timeout(now_, writer);
      if (!has_transport_feedback_ && has_reports_ && now_.time_since_epoch() % 1s == 0ms)
        receiver_.add_reception_report(now_, writer);
      if (has_transport_feedback_ && now_.time_since_epoch() % 50ms == 0ms)
        writer.add_transport_feedback(0, arrivals_.take_feedback());
      events_.emplace(now_ + kDelay, [this, writer] { handle_feedback(writer.get_datagram()); });
    }
  }

  void send_frame() {
    const bool is_keyframe = std::exchange(needs_keyframe_, false);
    keyframe_count_ += is_keyframe;
    timestamp_ += 2970;
    for (int index = 0; index < kPacketsPerFrame; ++index) {
      Bytes payload = {static_cast<uint8_t>(index == 0 ? 0x90 : 0x80), 0x80, 1, !is_keyframe};
      payload.resize(1000);
      const bool is_last = index == kPacketsPerFrame - 1;
      const Bytes packet =
          rtp::encode_packet({is_last, 96, ++sequence_, timestamp_, 5, {}, {}, payload});
      if (std::cmp_less(random_.draw_below(100), upstream_loss_percent_)) continue;
      needs_keyframe_ |= sender_.send_packet(
          now_, rtp::SourcePacket({.flags = {is_keyframe, is_last}, .payload = packet}),
          *section_.formats[0].codec);
    }
  }

  void transmit_packet(ByteView datagram) {
    link_.send_packet(now_, {.bytes = datagram}, [&](const auto&, std::optional<TimePoint> time) {
      if (!time) return;
      events_.emplace(*time, [this, bytes = Bytes(datagram.begin(), datagram.end())] {
        const rtp::Packet packet = rtp::parse_packet(bytes).value_or(rtp::Packet{});
        ByteReader sequence(rtp::find_extension_element(packet.extension, 3));
        arrivals_.add_packet(now_, rtp::read_big_endian_16(sequence));
        EXPECT_TRUE(receiver_.handle_packet(now_, packet));
      });
    });
  }

  void handle_feedback(ByteView datagram) {
    const rtp::RtcpContent content = rtp::parse_rtcp(datagram).value_or(rtp::RtcpContent{});
    for (const auto& feedback : content.transport_feedback)
      downlink_.handle_feedback(now_, feedback);
    for (const rtp::ReceptionReport& report : content.reception_reports)
      downlink_.handle_report(now_, sender_.handle_reception_report(report));
    for (const auto& missing : content.missing_packets) {
      if (has_nacks_) sender_.repair_packet(now_, missing.second);
    }
    needs_keyframe_ |= !content.keyframe_request_ssrcs.empty();
  }

  bool deliver_packet(ByteView payload, PacketFlags /*flags*/) {
    const uint16_t sequence = rtp::parse_packet(payload).value_or(rtp::Packet{}).sequence;
    gap_count_ += delivered_count_++ > 0 && sequence != next_sequence_;
    next_sequence_ = sequence + 1;
    return true;
  }

  TimePoint now_{33s};
  std::multimap<TimePoint, std::function<void()>> events_;
  emulation::Link link_{{.delay = kDelay}, 1};
  MediaSection section_ = parse_offer(testing::kWebRtcOffer).sections[1];
  Counters counters_;
  Downlink downlink_{[this](std::span<const PaddedPacket> packets) {
                       for (const auto& [packet, padding_size] : packets) {
                         Bytes datagram(packet->get_size() + padding_size);
                         packet->write_datagram(datagram.data(), padding_size);
                         transmit_packet(datagram);
                       }
                     },
                     [this] { return sender_.create_padding(); }};
  SendStream sender_{section_, 10, downlink_, counters_};
  ReceiveStream receiver_{
      section_.formats[0], {}, std::bind_front(&StreamTest::deliver_packet, this)};
  ArrivalLog arrivals_;
  SeededRandom random_{1};
  int upstream_loss_percent_ = 0;
  bool has_transport_feedback_ = true;
  bool has_nacks_ = true;
  bool has_reports_ = true;
  bool needs_keyframe_ = false;
  uint16_t sequence_ = 65000;
  uint32_t timestamp_ = 0;
  uint16_t next_sequence_ = 0;
  int keyframe_count_ = 0;
  int delivered_count_ = 0;
  int gap_count_ = 0;
};

TEST_F(StreamTest, RandomLossIsRepairedWithoutKeyframes) {
  run_for(1s);
  link_.set_loss(5);
  run_for(30s);
  EXPECT_GT(delivered_count_, 30 * 30 * kPacketsPerFrame);
  EXPECT_EQ(gap_count_, 0);
  EXPECT_EQ(keyframe_count_, 1);
  const LossCount loss = downlink_.get_loss();
  EXPECT_NEAR(1.0 * loss.lost_count / loss.packet_count, 0.05, 0.015);
  EXPECT_LT(counters_.retransmitted_packet_count, 0.08 * delivered_count_);
}

TEST_F(StreamTest, RepairedPacketDoesNotKeepLaterOnesInTheHistory) {
  run_for(1s);
  link_.set_loss(100);
  run_for(33ms);
  link_.set_loss(0);
  run_for(400ms);
  ASSERT_EQ(gap_count_, 0);
  ASSERT_EQ(counters_.retransmitted_packet_count, kPacketsPerFrame);
  // These packets have arrived, and followed the lost frame.
  for (int age = 30; age < 60; ++age) sender_.repair_packet(now_, next_sequence_ - age);
  EXPECT_EQ(counters_.retransmitted_packet_count, kPacketsPerFrame);
}

TEST_F(StreamTest, NarrowLinkIsMeasuredAndDropsWholeFramesUntilItWidens) {
  downlink_.set_demand({1.5e6, true});
  link_.set_rate(now_, 800e3);
  run_for(10s);
  EXPECT_NEAR(downlink_.get_capacity().value_or(0), 750e3, 150e3);
  EXPECT_GT(counters_.congestion_drop_count, 0);
  EXPECT_EQ(counters_.congestion_drop_count % kPacketsPerFrame, 0);
  link_.set_rate(now_, 50e6);
  run_for(20s);
  EXPECT_GT(downlink_.get_capacity().value_or(50e6), 2e6);
}

// The feedback of the clean period does not reach the controller.
TEST_F(StreamTest, LinkThatNarrowsAfterACleanPeriodIsMeasuredAtOnce) {
  downlink_.set_demand({1.5e6, true});
  for (const Duration clean_duration : {7s, 9s, 41s}) {
    link_.set_rate(now_, 50e6);
    while (downlink_.get_capacity()) run_for(1s);
    run_for(clean_duration);
    link_.set_rate(now_, 800e3);
    run_for(500ms);
    EXPECT_NEAR(downlink_.get_capacity().value_or(0), 750e3, 150e3);
    downlink_.set_demand({1.5e6, false});
  }
}

TEST_F(StreamTest, ReceiverReportsMeasureANarrowLinkButNotRandomOrUpstreamLoss) {
  has_transport_feedback_ = false;
  link_.set_loss(4);
  run_for(20s);
  const LossCount loss = downlink_.get_loss();
  EXPECT_NEAR(1.0 * loss.lost_count / loss.packet_count, 0.04, 0.015);
  link_.set_loss(0);
  upstream_loss_percent_ = 20;
  run_for(20s);
  EXPECT_FALSE(downlink_.get_capacity());

  upstream_loss_percent_ = 0;
  run_for(5s);
  link_.set_rate(now_, 700e3);
  run_for(8s);
  EXPECT_NEAR(downlink_.get_capacity().value_or(0), 550e3, 150e3);
  link_.set_rate(now_, 50e6);
  run_for(40s);
  EXPECT_GT(downlink_.get_capacity().value_or(50e6), 2e6);
}

TEST_F(StreamTest, FirstReceiverReportMeasuresANarrowLink) {
  has_transport_feedback_ = has_nacks_ = false;
  sequence_ = 20'000;
  link_.set_rate(now_, 700e3);
  run_for(1100ms);
  EXPECT_LT(downlink_.get_capacity().value_or(50e6), 1.3e6);
}

TEST_F(StreamTest, NacksAloneRevealANarrowLinkButNotRandomLoss) {
  has_transport_feedback_ = has_reports_ = false;
  link_.set_loss(2);
  run_for(20s);
  EXPECT_FALSE(downlink_.get_capacity());
  link_.set_rate(now_, 700e3);
  run_for(8s);
  EXPECT_TRUE(downlink_.get_capacity());
}

TEST(ReportEstimatorTest, OnlyADecreaseOfTheReceiversEstimateSetsALimit) {
  ReportEstimator estimator;
  TimePoint now{1h};
  for (const double estimate : {300e3, 500e3, 3e6, 2.5e6}) {
    estimator.add_sent_bytes(now, 125'000);
    estimator.handle_report(now += 1s, {.packet_count = 100});
    estimator.handle_receiver_estimate(now, estimate);
    EXPECT_FALSE(estimator.get_rate());
  }
  estimator.handle_receiver_estimate(now, 600e3);
  EXPECT_EQ(estimator.get_rate(), 600e3);
}

TEST_F(StreamTest, UpstreamLossIsNoCongestionButANarrowLinkStillIs) {
  downlink_.set_demand({1.5e6, true});
  run_for(1s);
  for (const int loss_percent : {2, 20, 100, 60}) {
    upstream_loss_percent_ = loss_percent;
    run_for(5s);
  }
  EXPECT_EQ(downlink_.get_loss().lost_count, 0);
  EXPECT_EQ(downlink_.get_drop_counts().congestion_count, 0);
  EXPECT_EQ(counters_.congestion_drop_count, 0);
  EXPECT_GT(counters_.upstream_loss_drop_count, 100);

  upstream_loss_percent_ = 1;
  link_.set_rate(now_, 200e3);
  run_for(10s);
  EXPECT_GT(downlink_.get_drop_counts().congestion_count, 100);
}

TEST_F(StreamTest, LinkLossIsMeasuredBesideUpstreamLoss) {
  run_for(1s);
  upstream_loss_percent_ = 1;
  link_.set_loss(5);
  run_for(60s);
  const LossCount loss = downlink_.get_loss();
  EXPECT_NEAR(1.0 * loss.lost_count / loss.packet_count, 0.05, 0.015);
}

TEST_F(StreamTest, LinkLossBeyondRepairCountsAgainstTheLink) {
  run_for(1s);
  link_.set_loss(100);
  run_for(1500ms);
  link_.set_loss(0);
  run_for(1s);
  EXPECT_GT(downlink_.get_drop_counts().congestion_count, 0);
  EXPECT_EQ(counters_.upstream_loss_drop_count, 0);
}

}  // namespace
}  // namespace listcast::webrtc
