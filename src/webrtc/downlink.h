#pragma once

#include <deque>
#include <functional>

#include "base/token_bucket.h"
#include "congestion/congestion_controller.h"
#include "rtp/transport_feedback.h"
#include "webrtc/counters.h"

namespace listcast::webrtc {

struct OutgoingPacket {
  Bytes datagram;
  uint32_t ssrc = 0;
  uint16_t sequence = 0;
  // If so, it is the first extension element of a packet without contributing sources.
  bool has_transport_sequence = false;
  // kNever while it is queued.
  TimePoint send_time = kNever;
};

using SharedPacket = std::shared_ptr<OutgoingPacket>;

// Paces all RTP packets to one browser, at the rate that its transport-wide feedback allows.
class Downlink {
 public:
  using Sink = std::function<void(ByteView packet)>;
  // Returns null if no stream can carry padding.
  using PaddingSource = std::function<SharedPacket()>;

  // Audio never waits.
  enum class Priority : uint8_t { kAudio, kRetransmission, kVideo };

  Downlink(Sink sink, PaddingSource create_padding)
      : sink_(std::move(sink)), create_padding_(std::move(create_padding)) {}

  void send_packet(TimePoint now, SharedPacket packet, Priority priority);
  void discard_packets(uint32_t ssrc);
  void handle_feedback(TimePoint now, const rtp::TransportFeedback& feedback);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

  void set_demand(congestion::Demand demand) { controller_.set_demand(demand); }
  // In bits per second. Absent for a link that shows no limit.
  std::optional<double> get_capacity() const { return controller_.get_sustained_rate(); }
  // Whether more video would be too late to be of use.
  bool is_overloaded() const;
  Duration get_round_trip_time() const { return round_trip_time_.value_or(0ns); }
  const LossCount& get_loss() const { return loss_; }

 private:
  void transmit_packet(TimePoint now, OutgoingPacket& packet);
  void update_pacing_rate(TimePoint now);

  Sink sink_;
  PaddingSource create_padding_;
  congestion::CongestionController controller_{congestion::Side::kSender};

  // Retransmissions, then video.
  std::array<std::deque<SharedPacket>, 2> queues_;
  size_t queued_bytes_ = 0;
  // Counts bytes. Absent without a limit.
  std::optional<TokenBucket> pacer_;
  double probe_bits_per_second_ = 0;
  TimePoint probe_end_time_ = kNever;

  // The packets without feedback. The last has the sequence number before `next_sequence_`.
  std::deque<congestion::PacketFeedback> sent_packets_;
  uint16_t next_sequence_ = 1;
  std::optional<Duration> round_trip_time_;
  LossCount loss_;
};

}  // namespace listcast::webrtc
