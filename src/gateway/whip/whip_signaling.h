#pragma once

#include "gateway/signaling_session.h"
#include "gateway/whip/whip_resource.h"

namespace listcast::gateway {

// One WHIP session (RFC 9725): a member that publishes the sections of a single offer. It leaves
// when either side closes `websocket`, which carries nothing.
class WhipSignaling final : public SignalingSession {
 public:
  // `respond` gets the answer, with `location`, or the refusal.
  WhipSignaling(std::shared_ptr<http::WebSocket> websocket, const std::string& token,
                std::string offer, std::string location, http::Responder respond,
                std::shared_ptr<WhipResource> resource);
  ~WhipSignaling() override { resource_->finish_session(WhipResource::State::kAbandoned); }

  void handle_message(TimePoint /*now*/, std::string_view /*message*/, bool /*is_authorized*/,
                      std::string& /*type*/) override {}
  void handle_event(TimePoint now, const Event& event) override;
  ReleasePolicy get_release_policy() const override { return {.is_leave = true}; }

 private:
  void handle_error(const ErrorEvent& error);

  // Parsed before the join.
  const std::shared_ptr<OfferRequest> offer_ = std::make_shared<OfferRequest>();
  const std::string location_;
  const http::Responder respond_;
  const std::shared_ptr<WhipResource> resource_;
  // It declines all video, and confirms the chat that it discards.
  StateRequest state_;
};

}  // namespace listcast::gateway
