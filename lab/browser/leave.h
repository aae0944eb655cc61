// A port of web/client/leave.ts.
#pragma once

#include <deque>
#include <functional>
#include <nlohmann/json.hpp>

#include "lab/browser/network.h"

namespace listcast::browser {

// Ends a membership or cancels a join, through one gateway after another for as long as that takes.
class Leave {
 public:
  // `create_request` returns the message for each new connection to one of `urls`.
  Leave(TimePoint now, Network& network, const std::vector<std::string>& urls,
        std::function<nlohmann::json()> create_request);

  // Sends `request` on an open connection, whose answer is awaited before `urls` are tried.
  void add_attempt(TimePoint now, std::unique_ptr<WebSocket> socket, const nlohmann::json& request);
  // Returns whether the leave is saved, once that is decided. It is not if every gateway refuses.
  std::optional<bool> poll_result(TimePoint now);

 private:
  enum class Result : uint8_t { kRunning, kSaved, kRefused, kFailed };

  struct Attempt {
    std::unique_ptr<WebSocket> socket;
    // Empty for a connection of add_attempt.
    std::string url;
    TimePoint start_time;
    TimePoint message_time;
  };

  Result poll_attempt(TimePoint now, Attempt& attempt);

  Network& network_;
  std::deque<std::string> urls_;
  std::function<nlohmann::json()> create_request_;
  TimePoint start_time_;
  TimePoint retry_time_;
  Duration attempt_duration_;
  std::vector<Attempt> attempts_;
};

}  // namespace listcast::browser
