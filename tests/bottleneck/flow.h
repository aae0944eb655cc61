#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/time.h"

namespace listcast::bottleneck {

struct Transmission {
  TimePoint send_time;
  uint32_t size = 0;  // With IP and UDP headers
  bool is_padding = false;
  std::optional<TimePoint> arrival_time;
};

// The sender and the receiver of one flow. Their feedback takes an uncongested path.
class Flow {
 public:
  virtual ~Flow() = default;

  // Called every kStep. Appends what the flow sends now.
  virtual void send_packets(TimePoint now, std::vector<Transmission>& packets) = 0;
  // Called in send order, as soon as the link has decided the packet's result.
  void add_result(const Transmission& packet) { results_.push_back(packet); }

  static constexpr Duration kStep = 500us;

 protected:
  // Returns the next result that the receiver knew at `time`. It learns of a loss when a later
  // packet arrives.
  std::optional<Transmission> pop_result(TimePoint time) {
    for (const Transmission& result : results_) {
      if (!result.arrival_time) continue;
      if (*result.arrival_time > time) break;
      const Transmission first = results_.front();
      results_.pop_front();
      return first;
    }
    return std::nullopt;
  }

 private:
  std::deque<Transmission> results_;
};

}  // namespace listcast::bottleneck
