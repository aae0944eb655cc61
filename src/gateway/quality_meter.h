#pragma once

#include <map>
#include <set>

#include "base/working_set.h"
#include "gateway/signaling_events.h"
#include "rtp/source_packet.h"
#include "webrtc/counters.h"

namespace listcast::gateway {

// Rates each member's connection as one browser receives it, and names the worst hop by that hop's
// own count. The browser's home link counts only against the browser itself.
class QualityMeter {
 public:
  // What the browser should be receiving from a member.
  struct Expectation {
    uint32_t member_id = 0;
    std::string identity;
    // Whether it does not answer, or its own gateway no longer hears it.
    bool is_disconnected = false;
    // The sources that should be sending continuously.
    std::set<uint8_t> track_ids;
    // Whether its first answer is still due.
    bool is_unheard = false;
  };

  // `source_track_id` names the packet's simulcast group.
  void count_packet(const rtp::SourcePacket& packet, uint8_t source_track_id);
  void count_loss(uint32_t member_id, uint64_t count);
  // Returns the browser itself first. Call it every second, with running totals.
  std::vector<MemberQuality> describe_members(const std::vector<Expectation>& others,
                                              uint32_t own_member_id, webrtc::LossCount uplink,
                                              webrtc::LossCount downlink);
  double get_uplink_loss() const { return uplink_loss_; }
  void add_to_working_set(WorkingSet& set) const { set.add_elements(arrivals_); }

 private:
  struct Hop {
    // Returns the loss ratio of the last few calls.
    double update_loss();

    webrtc::LossCount total;
    webrtc::LossCount previous_total;
    double recent_packet_count = 0;
    double recent_lost_count = 0;
  };

  // What a member's packets have shown since the last description.
  struct Arrivals {
    uint32_t member_id = 0;
    uint32_t packet_count = 0;
    // By track id.
    uint16_t source_mask = 0;
    // In 256ths, as its gateway has announced it.
    uint8_t uplink_loss = 0;
  };

  struct Sender {
    Hop overlay;
    // The descriptions since each source's last packet, and those that found it disconnected.
    std::map<uint8_t, int> silence_counts;
    int disconnection_count = 0;
  };

  Arrivals& get_arrivals(uint32_t member_id);
  MemberQuality describe_sender(const Expectation& expectation);

  std::vector<Arrivals> arrivals_;
  double uplink_loss_ = 0;
  Hop uplink_;
  Hop downlink_;
  std::map<uint32_t, Sender> senders_;
};

}  // namespace listcast::gateway
