// A gateway holds no token secret, so it passes Twirp requests to a directory node's admin API.
// That is plain HTTP, so the request, with its bearer token, is encrypted with the gateway key.
#pragma once

#include "backend/room_service.h"

namespace listcast::backend {

inline constexpr const char* kForwardedTwirpPath = "/v1/twirp";
// A directory node runs this many at once, and a gateway forwards as many.
inline constexpr size_t kMaxTwirpRequestCount = 32;

// Blocks until a directory node, if possible of `site`, has answered.
http::HttpResponse forward_twirp_request(const cluster::ClusterConfig& cluster,
                                         const std::string& site, const std::string& gateway_key,
                                         const TwirpRequest& request);

// Throws http::HttpError 400 unless one of `gateway_keys` has sealed the body for this query.
TwirpRequest open_forwarded_request(const std::vector<std::string>& gateway_keys,
                                    const http::HttpRequest& request);

}  // namespace listcast::backend
