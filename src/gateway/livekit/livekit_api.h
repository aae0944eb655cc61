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
    // Of the JWT.
    Key hash{};
    TimePoint expiry;
    int status = 0;
    std::string reason;
  };

  struct RefusalContext {
    Key token_hash{};
    // Whether the client shows only an HTTP status, and no close reason.
    bool needs_status = false;
  };

  void handle_upgrade(const http::HttpRequest& request, const http::UpgradeResponder& respond);
  http::HttpResponse validate_request(const http::HttpRequest& request);
  std::optional<http::HttpResponse> map_refusal(const RefusalContext& context,
                                                const std::string& reason, bool is_pending);
  void add_refusal(Refusal refusal);
  std::optional<Refusal> find_refusal(const Key& hash);
  // Throws HttpError if the directory refuses `jwt`. Blocks.
  static void check_token(const GatewayConfig& config, const std::string& jwt);

  SignalingDispatcher& dispatcher_;
  const ConfigSource get_config_;
  const std::atomic<bool>& is_draining_;
  std::mutex mutex_;
  // The latest joins that have had an HTTP status.
  std::deque<Refusal> refusals_;
  SignalingForwarder forwarder_;
};

}  // namespace listcast::gateway
