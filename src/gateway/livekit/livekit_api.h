#pragma once

#include <deque>

#include "gateway/livekit/signaling_forwarder.h"
#include "gateway/signaling_dispatcher.h"

namespace listcast::gateway {

// The targets of these routes carry tokens with records, and offers.
inline constexpr std::string_view kLiveKitPathPrefix = "/rtc";

// The routes to which LiveKit's SDKs connect. Thread-safe.
class LiveKitApi {
 public:
  // Both references outlive the threads of the server and of the forwarder.
  LiveKitApi(SignalingDispatcher& dispatcher, ConfigSource get_config,
             const std::atomic<bool>& is_draining, bool has_tls)
      : dispatcher_(dispatcher),
        get_config_(std::move(get_config)),
        is_draining_(is_draining),
        forwarder_(has_tls) {}

  void add_routes(http::Server& server);
  SignalingForwarder& get_forwarder() { return forwarder_; }

 private:
  struct Refusal {
    Key token_hash{};
    TimePoint expiry;
    std::string reason;
  };

  void handle_upgrade(const http::HttpRequest& request, const http::UpgradeResponder& respond);
  http::HttpResponse validate_request(const http::HttpRequest& request);
  std::optional<http::HttpResponse> map_refusal(const Key& token_hash, const std::string& reason);
  // Throws HttpError 401 if the directory refuses `jwt`. Blocks.
  void check_token(const GatewayConfig& config, const std::string& jwt);

  SignalingDispatcher& dispatcher_;
  const ConfigSource get_config_;
  const std::atomic<bool>& is_draining_;
  std::mutex mutex_;
  // The latest joins that have had status 401.
  std::deque<Refusal> refusals_;
  SignalingForwarder forwarder_;
};

}  // namespace listcast::gateway
