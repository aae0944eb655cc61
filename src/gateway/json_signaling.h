#pragma once

#include "gateway/gateway_config.h"
#include "gateway/signaling_session.h"

namespace listcast::gateway {

// Returns `event` as a message of Listcast's own protocol, or an empty string if it has none.
std::string format_event(const Event& event);

// Returns the unverified name of the call that a connection's first message concerns, or nothing if
// the message is invalid.
std::optional<std::string> find_call_name(const GatewayConfig& config, std::string_view message);

// Listcast's own protocol (docs/signaling.md).
class JsonSignaling final : public SignalingSession {
 public:
  using SignalingSession::SignalingSession;

  void handle_message(TimePoint now, std::string_view message, bool is_authorized,
                      std::string& type) override;
  bool concerns_pending_join(std::string_view message) const override;
  bool can_wait(std::string_view message) const override;
  void handle_event(TimePoint now, const Event& event) override;
};

}  // namespace listcast::gateway
