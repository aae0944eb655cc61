#include "backend/call_request.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "backend/update_format.h"
#include "cluster/key_roles.h"
#include "directory/revocation.h"
#include "io/clock.h"
#include "membership/placement.h"
#include "membership/protocol.h"
#include "membership/roster_codec.h"

namespace listcast::backend {
namespace {

using Action = directory::AdminRequest::Action;
using http::HttpError;
using http::Method;

// Allows for a backend whose clock is slightly behind.
constexpr Duration kIssueTimeMargin = 20ms;

void check_name(std::string_view parameter, const std::string& name) {
  if (auth::is_valid_name(name)) return;
  throw HttpError(400, fmt::format("{} must be 1 to {} bytes of UTF-8 without control characters",
                                   parameter, auth::kMaxNameSize));
}

HttpError make_outdated_error() {
  constexpr auto kReason = membership::RefusalReason::kOutdatedReplica;
  return {409, describe_refusal(kReason), to_string(kReason)};
}

// Returns the body of a successful response.
std::string send_to_node(const admin::AdminClient& client, const directory::AdminRequest& request,
                         http::QueryParameters query) {
  const auto* route = std::ranges::find(kUpdateRoutes, request.action, &UpdateRoute::action);
  const bool is_update = route != kUpdateRoutes.end();
  http::HttpResponse response;
  if (is_update || request.action == Action::kKick) {
    const std::string body = is_update ? serialize_update(request) : "";
    query["call"] = request.call_name;
    if (!request.identity.empty()) query["identity"] = request.identity;
    if (is_update) query["digest"] = compute_body_digest(body);
    response =
        client.send_request(Method::kPost, is_update ? route->path : "/v1/kick", query, body);
  } else if (request.action == Action::kCheckToken) {
    response = client.send_request(Method::kGet, kTokenCheckPath,
                                   {{"call", request.call_name},
                                    {"identity", request.identity},
                                    {"issue_ms", std::to_string(request.token.issue_ms())},
                                    {"expiry_ms", std::to_string(request.token.expiry_ms())}});
    if (response.status == 404) throw HttpError(503, "release 0.6.0 cannot check a token");
  } else {
    response =
        client.send_request(request.action == Action::kEnd ? Method::kDelete : Method::kGet,
                            "/v1/calls/" + http::encode_url_component(request.call_name), query);
  }
  try {
    admin::check_status(response);
  } catch (const HttpError& error) {
    // Release 0.5.0 has no such route.
    if (is_update && error.get_status() == 404 && error.get_code().empty())
      throw make_outdated_error();
    throw;
  }
  return std::move(response.body);
}

std::string send_to_replica(const DirectoryAdmin& directory, const directory::AdminRequest& request,
                            const http::QueryParameters& query) {
  check_name("the call name", request.call_name);
  if (request.action == Action::kKick || request.action == Action::kUpdateMember)
    check_name("the identity", request.identity);
  const std::vector<cluster::DirectoryNode>& nodes = directory.cluster->directories;
  std::vector<size_t> indexes = membership::get_call_nodes(*directory.cluster, request.call_name);
  std::stable_partition(indexes.begin(), indexes.end(),
                        [&](size_t index) { return nodes[index].name == directory.nearest_node; });

  std::vector<std::string> failures;
  size_t unauthorized_count = 0;
  const size_t replica_count = indexes.size();
  for (size_t attempt = 0; attempt < indexes.size(); ++attempt) {
    const size_t index = indexes[attempt];
    bool is_change_sent = false;
    try {
      // A paused replica would accept a change and apply it much later, so check it first.
      if (!directory.check_readiness(index) && attempt < replica_count) {
        indexes.push_back(index);
        continue;
      }
      is_change_sent = request.action != Action::kShow && request.action != Action::kCheckToken;
      return send_to_node(directory.make_client(index, kCallRequestTimeout), request, query);
    } catch (const HttpError& error) {
      const int status = error.get_status();
      if (status == 400 || status == 404 || status == 409) throw;
      unauthorized_count += status == 401 ? 1 : 0;
      // 401 and 421 come from a node with another keys file or placement than the requester's.
      const bool is_refused = status == 401 || status == 421 || status == 503;
      // Repeating a change that may have been applied could remove a member who has rejoined.
      if (is_change_sent && !is_refused) {
        throw HttpError(504, fmt::format("the outcome is unknown; show the call to check it: {}",
                                         error.what()));
      }
      failures.push_back(fmt::format("{}: {}", nodes[index].name, error.what()));
    }
  }
  throw HttpError(unauthorized_count >= membership::get_quorum_size(replica_count) ? 401 : 503,
                  fmt::format("no directory replica could serve call {:?}\n  {}", request.call_name,
                              fmt::join(failures, "\n  ")));
}

Duration read_backdating(const nlohmann::json& roster) {
  const auto field = roster.find(kWholeSecondTokenField);
  return field != roster.end() && field->is_number_unsigned() ? 1s * field->get<uint8_t>() : 0s;
}

void wait_for_next_issue_time(Duration backdating) {
  const WallTime now = io::read_wall_clock();
  std::this_thread::sleep_for(std::chrono::floor<std::chrono::seconds>(now) + 1s - now +
                              backdating + kIssueTimeMargin);
}

}  // namespace

DirectoryAdmin DirectoryAdmin::from_node(const directory::ReplicaOptions& node,
                                         bool is_admin_token_disputed) {
  return {node.cluster,
          is_admin_token_disputed ? cluster::derive_peer_token(node.keys.directory_link.front())
                                  : node.keys.admin.front(),
          node.node_name};
}

admin::AdminClient DirectoryAdmin::make_client(size_t node_index,
                                               std::chrono::milliseconds timeout) const {
  const SocketAddress& address = cluster->directories[node_index].admin_address.advertised;
  return {address.get_host(), address.port, token, timeout};
}

bool DirectoryAdmin::check_readiness(size_t node_index) const {
  return make_client(node_index, kHealthCheckTimeout)
             .send_request(Method::kGet, "/readyz")
             .status == 200;
}

nlohmann::json send_call_request(const DirectoryAdmin& directory,
                                 const directory::AdminRequest& request) {
  nlohmann::json roster = nlohmann::json::parse(send_to_replica(directory, request, {}), nullptr,
                                                /*allow_exceptions=*/false);
  if (!roster.is_object()) throw HttpError(502, "the directory's answer is no roster");
  const Duration backdating = read_backdating(roster);
  if (roster.erase(kWholeSecondTokenField) > 0) wait_for_next_issue_time(backdating);
  return roster;
}

membership::Roster fetch_roster(const DirectoryAdmin& directory,
                                const directory::AdminRequest& request) {
  std::optional<membership::Roster> roster =
      membership::decode_roster(send_to_replica(directory, request, {{"format", "binary"}}));
  if (!roster || roster->call_name != request.call_name) throw make_outdated_error();
  return std::move(*roster);
}

void kick_with_whole_second_tokens(const DirectoryAdmin& directory, const std::string& call_name,
                                   const std::string& identity, Duration backdating) {
  // A kick of a non-member throws, and revokes too.
  const absl::Cleanup wait = [&] { wait_for_next_issue_time(backdating); };
  const std::string body = send_to_replica(directory, {Action::kKick, call_name, identity}, {});
  backdating =
      std::max(backdating,
               read_backdating(nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false)));
}

bool is_token_revoked(const DirectoryAdmin& directory, const auth::TokenClaims& claims) {
  try {
    send_to_replica(
        directory,
        {Action::kCheckToken, claims.call, claims.identity, {}, directory::get_token_times(claims)},
        {});
    return false;
  } catch (const HttpError& error) {
    if (error.get_status() != 409) throw;
    return true;
  }
}

}  // namespace listcast::backend
