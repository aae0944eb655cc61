#pragma once

#include <mutex>

#include "http/server.h"

namespace listcast::gateway {

// Answers the DELETE requests of one WHIP session with the outcome of its leave. Thread-safe.
class WhipResource {
 public:
  enum class State : uint8_t {
    kActive,
    // The directory has saved the end of the membership.
    kDeleted,
    // The session has ended without that.
    kAbandoned
  };

  // In the state kActive, `respond` waits for the next state.
  void add_deletion(http::Responder respond);
  // Only the first call has an effect.
  void finish_session(State state);
  bool is_active() const;
  // Whether a DELETE has had a final response.
  bool has_responded() const;

 private:
  void send_response();

  mutable std::mutex mutex_;
  State state_ = State::kActive;
  http::Responder respond_;
  bool has_responded_ = false;
};

}  // namespace listcast::gateway
