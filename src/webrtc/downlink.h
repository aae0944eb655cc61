#pragma once

#include <deque>
#include <functional>

#include "base/token_bucket.h"
#include "base/working_set.h"
#include "congestion/congestion_controller.h"
#include "rtp/transport_feedback.h"
#include "webrtc/batch_planner.h"
#include "webrtc/feedback_gate.h"
#include "webrtc/loss_counter.h"
#include "webrtc/report_estimator.h"

namespace listcast::webrtc {

// Schedules all packets to one browser. It paces them at the rate that the transport-wide feedback
// allows. On a link without a limit, those between two calls of handle_timeout leave in batches.
class Downlink {
 public:
  using Sink = std::function<void(std::span<const PaddedPacket> packets)>;
  // Returns null if no stream can carry padding.
  using PaddingSource = std::function<SharedPacket()>;

  // This browser's share of the two drop counts in Counters. Its streams count them.
  struct DropCounts {
    uint64_t congestion_count = 0;
    uint64_t overload_count = 0;
  };

  // Audio never waits for the pacer.
  enum class Priority : uint8_t { kAudio, kRetransmission, kVideo };
  enum class LossLevel : uint8_t { kNone, kLow, kHigh };

  Downlink(Sink sink, PaddingSource create_padding)
      : sink_(std::move(sink)), create_padding_(std::move(create_padding)) {}
  Downlink(const Downlink&) = delete;
  Downlink& operator=(const Downlink&) = delete;

  // Both only queue the packet. handle_timeout sends it.
  void send_packet(TimePoint now, SharedPacket packet, Priority priority);
  void send_rtcp(TimePoint now, ByteView datagram);
  void add_to_working_set(WorkingSet& set) const { set.add_members(*this, queues_); }
  void prefetch_feedback_state() const;
  void discard_packets(uint32_t ssrc);
  // Returns the lost packets that their streams still hold.
  std::vector<SharedPacket> handle_feedback(TimePoint now, const rtp::TransportFeedback& feedback);
  bool has_feedback() const { return round_trip_time_.has_value(); }
  // Both are for a receiver without transport-wide feedback. See ReportEstimator.
  void handle_report(TimePoint now, LossCount loss);
  // For a packet's first NACK, which follows `packet_count` others of its stream without one.
  // GStreamer sends no reports while it sends those.
  void handle_nack(TimePoint now, uint64_t packet_count);
  void handle_receiver_estimate(TimePoint now, double bits_per_second);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;
  // Whether packets or a probe wait for the pacer.
  bool is_pacing() const { return queued_bytes_ > 0 || probe_end_time_ != kNever; }

  void set_demand(congestion::Demand demand) { controller_.set_demand(demand); }
  // Makes is_overloaded true, for video that the gateway has no processor time for.
  void set_shedding(bool is_shedding) { is_shedding_ = is_shedding; }
  bool is_shedding() const { return is_shedding_; }
  // In bits per second. Absent without a limit.
  std::optional<double> get_capacity() const {
    return has_feedback() ? controller_.get_sustained_rate() : rate_;
  }
  // Whether more video would be too late to be of use.
  bool is_overloaded() const {
    return is_shedding_ || (rate_ && 8.0 * queued_bytes_ > *rate_ * to_seconds(kMaxBacklog));
  }
  Duration get_round_trip_time() const { return round_trip_time_.value_or(0ns); }
  const LossCount& get_loss() const { return loss_.get_count(); }
  // The transport-wide number of the next packet. Only a downlink that has sent none may set it.
  uint16_t get_next_sequence() const { return next_sequence_; }
  void set_next_sequence(uint16_t sequence) { next_sequence_ = sequence; }
  uint64_t get_sent_count() const { return sent_count_; }
  DropCounts& get_drop_counts() { return drop_counts_; }
  // Of the last 1,000 or so packets.
  LossLevel get_loss_level() const { return loss_level_; }
  // Redundancy protects against a loss that has not happened yet. On a link with a limit, it has a
  // budget, from which audio draws first.
  bool try_add_redundancy(TimePoint now, size_t size, Priority priority);
  bool try_add_duplicate(TimePoint now, const OutgoingPacket& packet, Priority priority);

 private:
  static constexpr Duration kMaxBacklog = 500ms;

  struct SentPacket {
    TimePoint send_time;
    // Null for audio and padding.
    SharedPacket packet;
    uint32_t ssrc = 0;
    uint32_t size = 0;
  };

  // Adds a packet that the pacer has passed to the next flush.
  void stage_packet(TimePoint now, SharedPacket packet, bool is_video);
  void flush_packets(TimePoint now);
  void record_transmission(TimePoint now, const PaddedPacket& entry);
  void update_rate(TimePoint now, Duration feedback_delay);
  void update_pacing_rate(TimePoint now);
  void update_loss_level();
  void release_paced_packets(TimePoint now);

  // The fields before `queues_` are used by every packet.
  bool is_shedding_ = false;
  // As of the last feedback or report.
  LossLevel loss_level_ = LossLevel::kNone;
  uint16_t next_sequence_ = 1;
  // As of the last update_pacing_rate, in bits per second. Absent without a limit.
  std::optional<double> rate_;
  // Of `queues_`.
  size_t queued_bytes_ = 0;
  // kNever while both lists are empty.
  TimePoint flush_time_ = kNever;
  // That of the first of `duplicates_`.
  TimePoint duplicate_time_ = kNever;
  TimePoint probe_end_time_ = kNever;
  absl::InlinedVector<SharedPacket, 16> staged_video_;
  absl::InlinedVector<SharedPacket, 16> staged_small_packets_;

  Sink sink_;
  BatchPlanner planner_;
  uint64_t sent_count_ = 0;
  // Absent before the first feedback.
  std::optional<Duration> round_trip_time_;
  // The packets without feedback. The last has the sequence number before `next_sequence_`.
  std::deque<SentPacket> sent_packets_;

  PaddingSource create_padding_;
  // Retransmissions, then video.
  std::array<std::deque<SharedPacket>, 2> queues_;
  // By send time.
  std::deque<std::pair<TimePoint, SharedPacket>> duplicates_;
  // Both count bytes, and exist together with `rate_`.
  std::optional<TokenBucket> pacer_;
  std::optional<TokenBucket> redundancy_budget_;
  double probe_bits_per_second_ = 0;
  LossCounter loss_;
  DropCounts drop_counts_;
  TimePoint first_feedback_time_ = kNever;
  // Until then, a late arrival may be the exact copy of a lost packet.
  TimePoint copy_end_time_;
  ReportEstimator report_estimator_;
  congestion::CongestionController controller_{congestion::Side::kSender};
  FeedbackGate gate_{controller_};
};

}  // namespace listcast::webrtc
