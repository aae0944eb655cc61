// A port of web/client/socket_race.ts.
#pragma once

#include <deque>
#include <list>
#include <utility>
#include <vector>

#include "base/time.h"
#include "lab/browser/network.h"

namespace listcast::browser {

inline constexpr Duration kConnectionTimeout = 5s;

// The gateways of a new connection.
struct Candidates {
  // The best first. There is at least one.
  std::vector<std::string> urls;
  // For this long, each gateway is ahead of the next.
  Duration stagger{};
  // So many start at once.
  size_t initial_count = 1;
};

// Opens a WebSocket to the first gateway that answers. Times are those of the session's ticks.
class SocketRace {
 public:
  struct Attempt {
    std::string url;
    TimePoint start_time;
    // Null if it has failed.
    std::unique_ptr<WebSocket> socket;
  };
  // A gateway that was slower than a later one, or has failed while the race continued.
  struct Skip {
    std::string url;
    bool has_failed = false;
  };

  // `network` outlives the race.
  SocketRace(TimePoint now, Network& network, const Candidates& candidates);

  // Returns the attempt that has opened, or else the last one to fail.
  std::optional<Attempt> poll_result(TimePoint now);
  std::vector<Skip> take_skips() { return std::exchange(skips_, {}); }

 private:
  void start_attempt(TimePoint now);

  Network& network_;
  Duration stagger_;
  std::deque<std::string> waiting_urls_;
  // The oldest first.
  std::list<Attempt> attempts_;
  TimePoint next_start_time_;
  std::vector<Skip> skips_;
};

}  // namespace listcast::browser
