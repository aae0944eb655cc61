#pragma once

#include <deque>
#include <functional>

#include "base/token_bucket.h"
#include "congestion/congestion_controller.h"
#include "rtp/transport_feedback.h"
#include "webrtc/loss_counter.h"

namespace listcast::webrtc {

struct OutgoingPacket {
  enum class Status : uint8_t { kUnknown, kArrived, kLost };

  Bytes datagram;
  // Of the media packet, also for its retransmission.
  uint32_t ssrc = 0;
  uint16_t sequence = 0;
  // If so, it is the first extension element of a packet without contributing sources.
  bool has_transport_sequence = false;
  // A packet with the same media, which follows shortly. It has its own sequence numbers, so that
  // the feedback still shows every loss.
  std::shared_ptr<OutgoingPacket> duplicate;
  // kNever while it is queued.
  TimePoint send_time = kNever;
  Status status = Status::kUnknown;
};

using SharedPacket = std::shared_ptr<OutgoingPacket>;

// Paces all RTP packets to one browser, at the rate that its transport-wide feedback allows.
class Downlink {
 public:
  using Sink = std::function<void(ByteView packet)>;
  // Returns null if no stream can carry padding.
  using PaddingSource = std::function<SharedPacket()>;

  // This browser's share of the two drop counts in Counters. Its streams count them.
  struct DropCounts {
    uint64_t congestion_count = 0;
    uint64_t overload_count = 0;
  };

  // Audio never waits.
  enum class Priority : uint8_t { kAudio, kRetransmission, kVideo };
  enum class LossLevel : uint8_t { kNone, kLow, kHigh };

  Downlink(Sink sink, PaddingSource create_padding)
      : sink_(std::move(sink)), create_padding_(std::move(create_padding)) {}

  void send_packet(TimePoint now, SharedPacket packet, Priority priority);
  void discard_packets(uint32_t ssrc);
  // Returns the lost packets that their streams still hold.
  std::vector<SharedPacket> handle_feedback(TimePoint now, const rtp::TransportFeedback& feedback);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

  void set_demand(congestion::Demand demand) { controller_.set_demand(demand); }
  // Makes is_overloaded true, for video that the gateway has no processor time for.
  void set_shedding(bool is_shedding) { is_shedding_ = is_shedding; }
  bool is_shedding() const { return is_shedding_; }
  // In bits per second. Absent without a limit.
  std::optional<double> get_capacity() const { return controller_.get_sustained_rate(); }
  // Whether more video would be too late to be of use.
  bool is_overloaded() const;
  Duration get_round_trip_time() const { return round_trip_time_.value_or(0ns); }
  const LossCount& get_loss() const { return loss_.get_count(); }
  uint64_t get_sent_count() const { return sent_count_; }
  DropCounts& get_drop_counts() { return drop_counts_; }
  // Of the last 1,000 or so packets.
  LossLevel get_loss_level() const;
  // Redundancy protects against a loss that has not happened yet. On a link with a limit, it has a
  // budget, from which audio draws first.
  bool try_add_redundancy(TimePoint now, size_t size, Priority priority);
  bool try_add_duplicate(TimePoint now, const OutgoingPacket& packet, Priority priority);

 private:
  struct SentPacket {
    congestion::PacketFeedback feedback;
    std::weak_ptr<OutgoingPacket> packet;
    uint32_t ssrc = 0;
  };

  void transmit_packet(TimePoint now, const SharedPacket& packet);
  void update_rate(TimePoint now, Duration feedback_delay);
  void update_pacing_rate(TimePoint now);

  Sink sink_;
  PaddingSource create_padding_;
  congestion::CongestionController controller_{congestion::Side::kSender};
  bool is_shedding_ = false;

  // Retransmissions, then video.
  std::array<std::deque<SharedPacket>, 2> queues_;
  size_t queued_bytes_ = 0;
  // By send time.
  std::deque<std::pair<TimePoint, SharedPacket>> duplicates_;
  // Both count bytes, and are absent without a limit.
  std::optional<TokenBucket> pacer_;
  std::optional<TokenBucket> redundancy_budget_;
  double probe_bits_per_second_ = 0;
  TimePoint probe_end_time_ = kNever;

  // The packets without feedback. The last has the sequence number before `next_sequence_`.
  std::deque<SentPacket> sent_packets_;
  uint16_t next_sequence_ = 1;
  std::optional<Duration> round_trip_time_;
  LossCounter loss_;
  uint64_t sent_count_ = 0;
  DropCounts drop_counts_;
};

}  // namespace listcast::webrtc
