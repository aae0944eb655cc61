#pragma once

#include <boost/intrusive/list.hpp>
#include <variant>
#include <vector>

#include "gateway/load_meter.h"
#include "rtp/source_packet.h"

namespace listcast::gateway {

// Gives video the time that audio leaves on a media thread. What does not fit waits per receiver,
// and leaves in large batches, so a backlog lowers the cost per packet. A backlog that does not
// shrink sheds as much video as exceeds the measured service rate: higher simulcast layers first,
// and within a layer the newest browsers (journal/gateway-backlog.md). Sans-I/O.
class VideoScheduler {
  using Hook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  // Lower ranks are shed last.
  using Rank = uint32_t;

 public:
  // Higher layers have the rank of the last one.
  static constexpr size_t kLayerCount = 3;
  // One audio packet. Audio waits for about one round in each direction.
  static constexpr Duration kMaxRoundDuration = 20ms;

  // One browser.
  class Receiver {
   public:
    virtual ~Receiver() = default;
    // Both get the packets and gaps in order, and must not use the scheduler.
    virtual void deliver_video(TimePoint now, const rtp::SourcePacket& packet, bool is_shed) = 0;
    virtual void deliver_gap(const Gap& gap) = 0;
  };

  // A receiver's position, and its waiting video.
  class Registration : public Hook {
   public:
    Registration(VideoScheduler& scheduler, Receiver& receiver);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration();

    // Returns true if the caller should deliver `packet` now. Otherwise it goes to deliver_video.
    bool admit_packet(TimePoint now, size_t layer, const rtp::SourcePacket& packet);
    void push_gap(TimePoint now, size_t layer, const Gap& gap);
    // How many layers the receiver should accept from its senders, as of the last update_layers.
    // It is kLayerCount without a limit.
    size_t get_layer_count() const { return layer_count_; }

   private:
    friend class VideoScheduler;

    struct Item {
      TimePoint push_time;
      uint8_t layer = 0;
      // A gap has no sender_identity.
      std::variant<Gap, rtp::SourcePacket> event;
    };

    Rank get_rank(size_t layer) const;
    void push_item(Item item);
    void deliver_item(TimePoint now, const Item& item, bool is_shed);
    // Delivers the oldest items, and takes the next turn if more are waiting.
    void serve_items(TimePoint now);
    void shed_items(TimePoint now);

    VideoScheduler& scheduler_;
    Receiver& receiver_;
    uint32_t index_ = 0;
    // The admitted packets of each layer, since the start of the scheduler's `congestion_`.
    std::array<uint32_t, kLayerCount> offered_counts_{};
    uint8_t layer_count_ = kLayerCount;
    // One more than the highest layer that has arrived.
    uint8_t arrived_layer_count_ = 0;
    // Since the last update_layers.
    bool was_served_ = false;
    // Not empty exactly while it is in `waiting_registrations_`.
    std::vector<Item> items_;
  };

  // A datagram has waited for `delay` in its socket.
  void note_read_delay(Duration delay) { read_delay_ = std::max(read_delay_, delay); }
  // Serves waiting video. Call it once per round, with the time that the previous round has kept
  // the thread busy.
  void run_round(TimePoint now, Duration previous_round_duration);
  // Call it about every 100 ms.
  void update_layers(TimePoint now, const Load& load);

  bool has_waiting_video() const { return !waiting_registrations_.empty(); }
  bool is_shedding() const { return cutoff_ != kNoCutoff; }
  // The receivers that accept fewer than kLayerCount layers.
  size_t count_limited_receivers() const;
  // The packets that were delivered and not shed.
  uint64_t get_served_count() const { return served_count_; }

 private:
  static constexpr Rank kNoCutoff = UINT32_MAX;

  struct Layer {
    Rank rank = 0;
    uint32_t offered_count = 0;
  };

  // Consecutive intervals between two update_layers in which the backlog has hardly shrunk.
  struct Congestion {
    int interval_count = 0;
    double offered_count = 0;
    // Served over offered packets in the best interval. A stall of the host lowers the others.
    double served_ratio = 0;
  };

  // Returns the layers of all receivers with a rank in [begin, end), by ascending rank.
  std::vector<Layer> list_layers(Rank begin, Rank end) const;
  // Of the oldest waiting item.
  Duration measure_delay(TimePoint now) const;
  // Sheds the video that has exceeded the service rate during a lasting congestion.
  void limit_delivery(TimePoint now, Duration delay);
  // Stops video at its senders if receiving it leaves the thread no time to serve any.
  void limit_reception(TimePoint now, Duration round_duration);
  // Admits as many shed layers as are expected to fit.
  void readmit_layers(const Utilization& utilization);
  void lower_cutoff(TimePoint now, Rank rank);
  bool has_budget() const { return served_count_ - round_start_count_ < round_budget_; }

  std::vector<Registration*> registrations_;  // Oldest first
  // In the order of their turns.
  boost::intrusive::list<Registration, boost::intrusive::constant_time_size<false>>
      waiting_registrations_;
  size_t waiting_item_count_ = 0;
  // This rank and all higher ones are shed.
  Rank cutoff_ = kNoCutoff;
  Congestion congestion_;
  // `waiting_item_count_` and `served_count_` at the last update_layers.
  size_t previous_item_count_ = 0;
  uint64_t previous_served_count_ = 0;
  // The layers that were admitted again, and are not part of the measured load yet.
  double pending_layer_count_ = 0;
  // The receivers that get video, smoothed like Load::recent_utilization.
  double served_receiver_count_ = 0;
  // The longest since the start of this round, and in the previous round.
  Duration read_delay_{};
  Duration previous_read_delay_{};
  // Whether a round since the last update_layers has read a socket's backlog.
  bool was_reading_late_ = false;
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
