#pragma once

#include <cstdint>
#include <functional>

namespace listcast::membership {

class SharedSessions;

// Lets a client use a gateway's sessions with the directory. It still opens its own to a node that
// shares none.
struct SharedAccess {
  // Null if there are none. They outlive the client.
  SharedSessions* sessions = nullptr;
  // The local port of the client's socket.
  uint16_t media_port = 0;
  // Called when the sessions have made the client's deadline earlier. It must not use the client.
  std::function<void()> wake_client;
};

}  // namespace listcast::membership
