#pragma once

#include "gateway/signaling_session.h"
#include "http/server.h"

namespace listcast::gateway {

// One WHIP session (RFC 9725): a member that publishes the sections of a single offer. It ends when
// its owner closes `websocket`, which carries nothing.
class WhipSignaling final : public SignalingSession {
 public:
  // `respond` gets the answer, with `location`, or the refusal.
  WhipSignaling(std::shared_ptr<http::WebSocket> websocket, const std::string& token,
                std::string offer, std::string location, http::Responder respond);

  void handle_message(TimePoint /*now*/, std::string_view /*message*/, bool /*is_authorized*/,
                      std::string& /*type*/) override {}
  void handle_event(TimePoint now, const Event& event) override;
  void handle_close(TimePoint /*now*/) override { add_request(LeaveRequest{}); }

 private:
  void handle_error(const ErrorEvent& error);

  std::string offer_;
  const std::string location_;
  const http::Responder respond_;
  // It declines all video, and confirms the chat that it discards.
  StateRequest state_;
};

}  // namespace listcast::gateway
