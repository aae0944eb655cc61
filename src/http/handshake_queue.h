// Internal to src/http.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>

#include "http/connection.h"

namespace listcast::http {

// Passes a server's TLS handshake steps to a HandshakeRunner, a bounded number at a time. The other
// steps wait here, and their origins take turns, so one origin's backlog delays only that origin.
// Only the event loop uses it.
class HandshakeQueue {
 public:
  // Enough to keep many threads busy. Another origin's step waits behind at most so many.
  static constexpr size_t kMaxRunningStepCount = 32;

  HandshakeQueue(Executor executor, HandshakeRunner runner)
      : executor_(std::move(executor)), runner_(std::move(runner)) {}

  // A HandshakeRunner for `connection`, which its pending step keeps alive.
  void add_step(Connection& connection, HandshakeStep step, bool is_first);
  // Refuses the waiting steps of the connections that the server has closed.
  void remove_closed_connections();

 private:
  struct Entry {
    Connection* connection = nullptr;
    HandshakeStep step;
    bool is_first = false;
  };

  void start_steps();

  const Executor executor_;
  const HandshakeRunner runner_;
  // The handshakes that the server has answered come first.
  absl::flat_hash_map<SocketAddress, std::list<Entry>> entries_by_origin_;
  // The keys of entries_by_origin_, in the order of their turns.
  std::deque<SocketAddress> origins_;
  size_t running_step_count_ = 0;
};

}  // namespace listcast::http
