// The requests that change room state, as the backend API and the admin API take them.
#pragma once

#include <string>
#include <vector>

#include "backend/member_polls.h"
#include "directory/replica.h"
#include "http/message.h"

namespace listcast::backend {

struct UpdateRoute {
  directory::AdminRequest::Action action;
  const char* path;
  // Of the backend file.
  const char* scope;
};

inline constexpr std::array<UpdateRoute, 3> kUpdateRoutes = {{
    {directory::AdminRequest::Action::kUpdateMember, "/v1/update-member", "moderate"},
    {directory::AdminRequest::Action::kUpdateCall, "/v1/update-call", "manage"},
    {directory::AdminRequest::Action::kCreate, "/v1/create-call", "manage"},
}};

// Throws http::HttpError 400 with the name of an invalid field.
directory::AdminRequest parse_update_request(directory::AdminRequest::Action action,
                                             const http::HttpRequest& request);
// Returns the body for parse_update_request. Throws http::HttpError 400 for invalid UTF-8.
std::string serialize_update(const directory::AdminRequest& request);
// The admin API's signature covers no body, so the query of a signed request has this digest.
std::string compute_body_digest(std::string_view body);
// Throws http::HttpError 400 if the request has the digest of another body.
void check_body_digest(const http::HttpRequest& request);

// For POST /v1/send-data. Throws as parse_update_request does.
DataRequest parse_data_request(const http::HttpRequest& request);

}  // namespace listcast::backend
