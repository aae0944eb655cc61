#include "gateway/leave_api.h"

#include "gateway/detached_websocket.h"
#include "gateway/json_requests.h"
#include "gateway/resumption_record.h"

namespace listcast::gateway {
namespace {

void check_leave(const GatewayConfig& config, const std::string& message) {
  try {
    std::string type;
    const Request request = parse_unauthorized_request(message, type);
    const auto* leave = std::get_if<LeaveRequest>(&request);
    if (leave == nullptr || !leave->resumption)
      throw http::HttpError(400, "expected a leave message with a record");
    if (!open_record(config.keys.gateway, WallTime::min(), leave->resumption->record))
      throw http::HttpError(403, "record is damaged, or its key is no longer in use");
  } catch (const SignalingError& error) {
    throw http::HttpError(400, error.what());
  }
}

}  // namespace

void add_leave_route(http::Server& server, const ConfigSource& get_config,
                     const LeaveHandler& handle_leave) {
  server.add_route(
      {http::Method::kPost, "/v1/leave"},
      [=](const http::HttpRequest& request) {
        check_leave(*get_config(), request.body);
        handle_leave(std::make_shared<DetachedWebSocket>(), request.body);
        return http::HttpResponse{.status = 202};
      },
      http::Execution::kEventLoop);
}

}  // namespace listcast::gateway
