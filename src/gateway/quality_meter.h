#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "listcast/types.h"
#include "webrtc/counters.h"

namespace listcast::gateway {

// Rates the path from each member to one browser, and names its worst hop by that hop's own count.
class QualityMeter {
 public:
  void count_packet(const PacketView& packet);
  void count_loss(uint32_t member_id, uint64_t count);
  // Returns the list of the `quality` message. Call it every second, with running totals.
  nlohmann::json describe_members(const RosterInfo& roster, uint32_t own_member_id,
                                  webrtc::LossCount uplink, webrtc::LossCount downlink);
  double get_uplink_loss() const { return uplink_loss_; }

 private:
  struct Hop {
    // Returns the loss ratio of the last few calls.
    double update_loss();

    webrtc::LossCount total;
    webrtc::LossCount previous_total;
    double recent_packet_count = 0;
    double recent_lost_count = 0;
  };

  struct Sender {
    Hop overlay;
    // As its gateway has announced it since the last description.
    double uplink_loss = 0;
  };

  double uplink_loss_ = 0;
  Hop uplink_;
  Hop downlink_;
  std::map<uint32_t, Sender> senders_;
};

}  // namespace listcast::gateway
