#pragma once

#include <memory>
#include <optional>
#include <variant>

#include "base/rank_scheduler.h"
#include "gateway/load_meter.h"
#include "rtp/source_packet.h"

namespace listcast::gateway {

// Gives video the time that audio leaves on a media thread. What does not fit waits in a
// RankScheduler, which sheds higher simulcast layers first, and within a layer the newest browsers
// (journal/gateway-admission.md). Sans-I/O.
class VideoScheduler {
 public:
  // Higher layers have the rank of the last one.
  static constexpr size_t kLayerCount = 3;
  // One audio packet. Audio waits for about one round in each direction.
  static constexpr Duration kMaxRoundDuration = 20ms;

  // One browser.
  class Receiver {
   public:
    virtual ~Receiver() = default;
    // Both get each track's packets and gaps in order, and must not use the scheduler.
    virtual void deliver_video(TimePoint now, const rtp::SourcePacket& packet, bool is_shed) = 0;
    virtual void deliver_gap(const Gap& gap) = 0;
  };

  // A receiver's position, which it gets with its first video.
  class Registration {
   public:
    Registration(VideoScheduler& scheduler, Receiver& receiver)
        : scheduler_(scheduler), receiver_(receiver) {}
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    // The receiver's waiting video is discarded when its turn comes.
    ~Registration();

    // Returns true if the caller should deliver `packet` now. Otherwise it goes to deliver_video.
    bool admit_packet(TimePoint now, size_t layer, const rtp::SourcePacket& packet);
    void push_gap(TimePoint now, size_t layer, const Gap& gap);
    // How many layers the receiver should accept from its senders, as of the last update_layers.
    // It is kLayerCount without a limit.
    size_t get_layer_count() const { return layer_count_; }

   private:
    friend class VideoScheduler;

    // Notes that the receiver has `layer`, and returns its rank.
    uint32_t add_layer(size_t layer);
    uint32_t get_rank(size_t layer) const;

    VideoScheduler& scheduler_;
    Receiver& receiver_;
    // The waiting items share it, and the destructor sets it to null.
    const std::shared_ptr<Registration*> handle_ = std::make_shared<Registration*>(this);
    std::optional<uint32_t> index_;
    size_t layer_count_ = kLayerCount;
    // The highest that has arrived.
    size_t top_layer_ = 0;
    // Since the last update_layers.
    bool was_served_ = false;
  };

  // A datagram from a relay has waited for `delay` in its socket.
  void note_read_delay(Duration delay) { read_delay_ = std::max(read_delay_, delay); }
  // Serves or sheds waiting video. Call it once per round, with the time that the previous round
  // has kept the thread busy.
  void run_round(TimePoint now, Duration previous_round_duration);
  // Call it about every 100 ms.
  void update_layers(TimePoint now, const Load& load);

  bool has_waiting_video() const { return !queue_.is_empty(); }
  bool is_shedding() const { return queue_.is_shedding(); }
  // The receivers that accept fewer than kLayerCount layers.
  size_t count_limited_receivers() const;
  // The packets that were delivered and not shed.
  uint64_t get_served_count() const { return served_count_; }

 private:
  struct Item {
    std::shared_ptr<Registration*> registration;
    // A gap has no sender_identity.
    std::variant<Gap, rtp::SourcePacket> event;
  };
  using Queue = RankScheduler<Item>;

  // Returns the ranks of all receivers' layers, ascending.
  std::vector<Queue::Rank> list_ranks() const;
  // Admits as many shed layers as are expected to fit.
  void readmit_layers(TimePoint now, const Utilization& utilization);
  void set_cutoff(TimePoint now, Queue::Rank rank);
  // Stops video at its senders if receiving it leaves the thread no time to serve any.
  void limit_reception(TimePoint now, Duration round_duration);
  void push_item(TimePoint now, Queue::Rank rank, Item item);
  void deliver_item(TimePoint now, Item&& item, bool is_shed);
  bool has_budget() const { return served_count_ - round_start_count_ < round_budget_; }

  // Holds about what a core serves within the deadline. That outlasts the backlog of a stall of
  // 250 ms at 90% load, because a browser regains its video only after a round trip and a keyframe.
  Queue queue_{32768, /*tolerates_bursts=*/true, /*deadline=*/400ms};
  std::vector<Registration*> registrations_;  // Those with a position, in its order
  // As of the last update_layers.
  Queue::Rank applied_cutoff_ = Queue::kNoCutoff;
  // The layers that were admitted again, and are not part of the measured load yet.
  double pending_layer_count_ = 0;
  // The receivers that get video, smoothed like Load::recent_utilization.
  double served_receiver_count_ = 0;
  // The longest since the start of this round, and in the previous round.
  Duration read_delay_{};
  Duration previous_read_delay_{};
  // The sum of the reception shares of the consecutive rounds whose read delay has hardly fallen.
  double saturation_ = 0;
  // By then the senders have followed the last fall of the cutoff.
  TimePoint reaction_time_;
  uint64_t served_count_ = 0;
  // `served_count_` at the start of this round.
  uint64_t round_start_count_ = 0;
  // In packets.
  uint64_t round_budget_ = 1;
};

}  // namespace listcast::gateway
