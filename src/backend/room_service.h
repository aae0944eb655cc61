// LiveKit's RoomService, over Twirp (docs/livekit.md).
#pragma once

#include "backend/call_request.h"

namespace listcast::backend {

// Its capture group is the service and the method.
inline constexpr const char* kTwirpPattern = "/twirp/(.*)";

// Answers 401 unless the request's token is a valid one for a join. It is no method of LiveKit.
inline constexpr const char* kCheckTokenMethod = "listcast.Gateway/CheckToken";

struct TwirpRequest {
  // Such as "livekit.RoomService/ListRooms".
  std::string method;
  // The bearer token.
  std::string token;
  // Otherwise JSON.
  bool is_protobuf = false;
  std::string body;

  // `request` has matched kTwirpPattern.
  static TwirpRequest from_http(const http::HttpRequest& request);
};

// `code` is one of Twirp's, such as "not_found".
http::HttpResponse make_twirp_error(std::string_view code, const std::string& message);

// Blocks while it asks the call's replicas. Reports every failure as a Twirp error.
http::HttpResponse run_twirp_request(const DirectoryAdmin& directory,
                                     const std::vector<cluster::TokenKey>& keys,
                                     const TwirpRequest& request);

}  // namespace listcast::backend
