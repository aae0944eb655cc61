// The parts of src/http that the handlers and clients of the admin API use.
#pragma once

#include "http/message.h"

namespace listcast::admin {

using http::encode_url_component;
using http::HttpError;
using http::HttpRequest;
using http::HttpResponse;
using http::make_json_response;
using http::Method;
using http::QueryParameters;
using http::serialize_json;

}  // namespace listcast::admin
