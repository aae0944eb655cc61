#include "backend/backend_server.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "admin/admin_server.h"
#include "backend/call_reader.h"
#include "backend/json_format.h"
#include "backend/room_service.h"
#include "backend/update_format.h"

namespace listcast::backend {
namespace {

using http::HttpError;
using http::HttpRequest;
using http::HttpResponse;
using http::Method;
using Action = directory::AdminRequest::Action;

// A request occupies one for several round trips between sites.
constexpr size_t kThreadCount = 32;

// A backend must not mistake a node's refusal of the admin token for one of its own credential.
HttpError translate_error(const HttpError& error) {
  if (error.get_status() != 401) return error;
  return {503, "the directory nodes have different admin tokens"};
}

}  // namespace

BackendServer::BackendServer(const ApiConfig& config, directory::ReplicaOptions node)
    : address_(config.address),
      has_tls_(config.tls.has_value()),
      credentials_(config.credentials),
      node_(std::move(node)),
      server_({.host = address_.get_host(),
               .port = address_.port,
               .tls = config.tls,
               .thread_count = kThreadCount}) {
  server_.add_route(
      {.pattern = "/healthz"},
      [this](const HttpRequest& request) {
        if (!is_admin_token_refused_ && !is_isolated_) return admin::report_health(request);
        throw HttpError(503,
                        "the other directory nodes are unreachable or refuse this node's keys");
      },
      http::Execution::kEventLoop);
  add_route(Method::kGet, "/v1/calls", "read",
            std::bind_front(&BackendServer::run_list_request, this));
  add_route(Method::kGet, "/v1/calls/(.+)", "read", [this](const HttpRequest& request) {
    return run_call_request({Action::kShow, request.path_parameters[0]});
  });
  add_route(Method::kDelete, "/v1/calls/(.+)", "end", [this](const HttpRequest& request) {
    const std::string& call_name = request.path_parameters[0];
    spdlog::info("credential {:?} ends call {:?}", authorize_request(request, "end"), call_name);
    return run_call_request({Action::kEnd, call_name});
  });
  add_route(Method::kPost, "/v1/kick", "kick", [this](const HttpRequest& request) {
    const directory::AdminRequest kick{Action::kKick, request.get_parameter("call"),
                                       request.get_parameter("identity")};
    spdlog::info("credential {:?} kicks {:?} from call {:?}", authorize_request(request, "kick"),
                 kick.identity, kick.call_name);
    return run_call_request(kick);
  });
  for (const UpdateRoute& route : kUpdateRoutes) {
    add_route(Method::kPost, route.path, route.scope, [this, route](const HttpRequest& request) {
      const directory::AdminRequest update = parse_update_request(route.action, request);
      spdlog::info("credential {:?} posts {} for call {:?} and identity {:?}",
                   authorize_request(request, route.scope), route.path, update.call_name,
                   update.identity);
      return run_call_request(update);
    });
  }
  add_route(Method::kPost, "/v1/send-data", "moderate", [this](const HttpRequest& request) {
    try {
      return http::make_json_response(
          {{"unconfirmed", send_data(get_directory(), parse_data_request(request)).unconfirmed}});
    } catch (const HttpError& error) {
      throw translate_error(error);
    }
  });
  server_.add_route({Method::kPost, kTwirpPattern}, [this](const HttpRequest& request) {
    return run_twirp_request(get_directory(), get_token_keys(), TwirpRequest::from_http(request));
  });
  server_.start();
}

void BackendServer::reload_config(const ApiConfig& config, directory::ReplicaOptions node) {
  if (config.address != address_)
    throw std::runtime_error("a change of the backend file's api.address needs a restart");
  if (config.tls.has_value() != has_tls_)
    throw std::runtime_error("adding or removing api.certificate_file needs a restart");
  server_.reload_certificate(config.tls);
  const std::lock_guard lock(mutex_);
  credentials_ = config.credentials;
  node_ = std::move(node);
}

void BackendServer::set_replica_status(const directory::ReplicaStatus& status) {
  is_admin_token_refused_ = status.is_admin_token_refused;
  is_admin_token_disputed_ = status.is_admin_token_disputed;
  is_isolated_ = status.is_isolated;
}

void BackendServer::add_route(Method method, const std::string& pattern, const std::string& scope,
                              http::RequestHandler handler) {
  server_.add_route(
      {method, pattern, [this, scope](const auto& request) { authorize_request(request, scope); }},
      std::move(handler));
}

std::string BackendServer::authorize_request(const HttpRequest& request,
                                             const std::string& scope) const {
  const std::lock_guard lock(mutex_);
  for (const Credential& credential : credentials_) {
    if (!admin::matches_secret(admin::get_bearer_token(request), credential.secret)) continue;
    if (credential.scopes.contains(scope)) return credential.name;
    throw HttpError(403, fmt::format("credential '{}' lacks scope '{}'", credential.name, scope));
  }
  throw HttpError(401, "the Authorization header has no bearer token of the backend file");
}

DirectoryAdmin BackendServer::get_directory() const {
  const std::lock_guard lock(mutex_);
  return DirectoryAdmin::from_node(node_, is_admin_token_disputed_);
}

std::vector<cluster::TokenKey> BackendServer::get_token_keys() const {
  const std::lock_guard lock(mutex_);
  return node_.keys.token;
}

HttpResponse BackendServer::run_call_request(const directory::AdminRequest& request) const {
  try {
    return http::make_json_response(send_call_request(get_directory(), request));
  } catch (const HttpError& error) {
    throw translate_error(error);
  }
}

HttpResponse BackendServer::run_list_request(const HttpRequest& request) {
  const PageRange range = read_page_range(request, kMaxPageSize);
  if (!list_permits_.try_acquire())
    throw HttpError(429, fmt::format("{} lists are in progress", kMaxConcurrentListCount));
  const absl::Cleanup release_permit = [this] { list_permits_.release(); };
  const CallPage page = list_calls(get_directory(), range.after_name, range.limit);
  if (page.error) throw translate_error(*page.error);
  std::vector<std::string> calls;
  calls.reserve(page.calls.size());
  for (const membership::Roster& roster : page.calls) calls.push_back(serialize_roster(roster));
  const nlohmann::json next_after = page.next_after ? nlohmann::json(*page.next_after) : nullptr;
  return {.body = fmt::format(R"({{"calls":[{}],"next_after":{}}})", fmt::join(calls, ","),
                              http::serialize_json(next_after))};
}

}  // namespace listcast::backend
