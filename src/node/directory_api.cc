#include "node/directory_api.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <future>
#include <nlohmann/json.hpp>
#include <semaphore>

#include "backend/bulk_read.pb.h"
#include "backend/call_reader.h"
#include "backend/json_format.h"
#include "backend/member_polls.h"
#include "backend/twirp_forwarding.h"
#include "backend/update_format.h"
#include "cluster/key_roles.h"
#include "io/clock.h"
#include "listcast/types.h"
#include "membership/roster_codec.h"
#include "node/directory_disk_api.h"
#include "telemetry/published_verdict.h"

namespace listcast::node {
namespace {

using admin::HttpError;
using admin::HttpRequest;
using admin::HttpResponse;
using backend::format_roster;
using directory::AdminRequest;
using directory::AdminResult;
using nlohmann::json;

constexpr uint64_t kMaxPageSize = 10'000;
constexpr size_t kMaxInstanceIdCount = 256;
constexpr int kMaxReadCount = 1024;
// A request that changes a call occupies a thread for three round trips between sites.
// A Twirp request occupies one while it waits for another.
constexpr size_t kThreadCount = 32 + backend::kMaxTwirpRequestCount;

HttpResponse list_calls(const DirectoryAccess& access, const HttpRequest& request) {
  const backend::PageRange range = backend::read_page_range(request, kMaxPageSize);
  const size_t limit = range.limit;
  std::vector<directory::CallSummary> summaries;
  visit_replica(
      access, [&](auto& replica) { summaries = replica.list_calls(range.after_name, limit + 1); });
  const json next_after = summaries.size() > limit ? json(summaries[limit - 1].name) : json();
  summaries.resize(std::min(summaries.size(), limit));
  json calls = json::array();
  for (const directory::CallSummary& call : summaries) {
    calls.push_back({{"name", call.name},
                     {"call_id", telemetry::format_call_id(call.call_id)},
                     {"version", call.version},
                     {"member_count", call.member_count}});
  }
  return admin::make_json_response({{"calls", calls}, {"next_after", next_after}});
}

HttpResponse list_live_calls(const DirectoryAccess& access, const HttpRequest& request) {
  const backend::PageRange range = backend::read_page_range(request, backend::kMaxPageSize + 1);
  backend::proto::CallNames response;
  visit_replica(access, [&](const directory::Replica& replica) {
    for (directory::CallSummary& call : replica.list_live_calls(range.after_name, range.limit)) {
      response.add_names(std::move(call.name));
      response.add_versions(call.version);
    }
    const directory::RecoveredShards shards = replica.list_recovered_shards();
    response.mutable_recovered_shards()->Assign(shards.indexes.begin(), shards.indexes.end());
    response.set_placement_hash(shards.placement_hash);
    response.set_replica_count(shards.replica_count);
  });
  return make_binary_response(response);
}

// Starts all requests at once, and waits for their results.
std::vector<AdminResult> run_admin_requests(const DirectoryAccess& access,
                                            const std::vector<AdminRequest>& requests) {
  std::vector<std::future<AdminResult>> futures;
  visit_replica(access, [&](directory::Replica& replica) {
    const TimePoint now = io::read_clock();
    for (const AdminRequest& request : requests) {
      const auto promise = std::make_shared<std::promise<AdminResult>>();
      futures.push_back(promise->get_future());
      replica.submit_admin_request(
          now, request, [promise](const AdminResult& result) { promise->set_value(result); });
    }
  });
  std::vector<AdminResult> results;
  for (std::future<AdminResult>& future : futures) {
    try {
      results.push_back(future.get());
    } catch (const std::future_error&) {
      // The replica was replaced after a storage failure.
      results.push_back({AdminResult::Status::kUnknown});
    }
  }
  return results;
}

HttpResponse read_calls(const DirectoryAccess& access, const HttpRequest& request) {
  backend::proto::CallNames names;
  if (!names.ParseFromString(request.body) || names.names_size() > kMaxReadCount ||
      names.versions_size() != names.names_size()) {
    throw HttpError(
        400, fmt::format(
                 "the body must be a CallNames message with at most {} names, each with a version",
                 kMaxReadCount));
  }
  backend::proto::Rosters response;
  std::vector<AdminRequest> reads;
  std::vector<int> read_indexes;
  visit_replica(access, [&](const directory::Replica& replica) {
    for (int index = 0; index < names.names_size(); ++index) {
      const auto roster = replica.find_committed_roster(names.names(index), names.versions(index));
      response.add_rosters(roster.value_or(""));
      if (roster) continue;
      reads.push_back({AdminRequest::Action::kShow, names.names(index)});
      read_indexes.push_back(index);
    }
  });
  auto index = read_indexes.begin();
  for (const AdminResult& result : run_admin_requests(access, reads))
    response.set_rosters(*index++, result.roster.version != 0 ? encode_roster(result.roster) : "");
  return make_binary_response(response);
}

HttpResponse list_call_instances(const DirectoryAccess& access, const HttpRequest& request) {
  std::vector<CallId> call_ids;
  for (const auto text : absl::StrSplit(request.get_parameter("ids"), ',', absl::SkipEmpty())) {
    uint64_t id = 0;
    if (!absl::SimpleHexAtoi(text, &id) || call_ids.size() == kMaxInstanceIdCount) {
      throw HttpError(400, fmt::format("parameter 'ids' must list at most {} hexadecimal call ids",
                                       kMaxInstanceIdCount));
    }
    call_ids.push_back(CallId{id});
  }
  std::vector<directory::CallInstance> instances;
  visit_replica(access, [&](auto& replica) { instances = replica.find_instances(call_ids); });
  json calls = json::array();
  for (const directory::CallInstance& instance : instances) {
    json& departures = calls.emplace_back(format_roster(instance.roster))["departures"] =
        json::array();
    for (const auto& [id, age] : instance.departure_ages) {
      departures.push_back({{"id", to_integer(id)}, {"age_s", to_seconds(age)}});
    }
    json& former_members = calls.back()["former_members"] = json::array();
    for (const auto& [id, identity] : instance.former_identities) {
      former_members.push_back({{"id", to_integer(id)}, {"identity", identity}});
    }
  }
  return admin::make_json_response({{"calls", calls}});
}

HttpResponse list_tracks(const DirectoryAccess& access, const HttpRequest& request) {
  const std::string& call_name = request.get_parameter("call");
  const CallId call_id{request.get_integer_parameter("call_id", UINT64_MAX)};
  backend::CallTracks tracks;
  visit_replica(access, [&](auto& replica) {
    tracks = replica.poll_tracks(io::read_clock(), call_name, call_id);
  });
  backend::proto::CallTracks response;
  for (const auto& [id, known] : tracks) {
    backend::proto::CallTracks::Member& member = *response.add_members();
    member.set_id(to_integer(id));
    member.set_age_ms(known.age / 1ms);
    membership::encode_tracks(known.tracks, *member.mutable_tracks());
  }
  return make_binary_response(response);
}

HttpResponse push_message(const DirectoryAccess& access, const HttpRequest& request) {
  const std::string& call_name = request.get_parameter("call");
  const CallId call_id{request.get_integer_parameter("call_id", UINT64_MAX)};
  backend::check_body_digest(request);
  backend::proto::MessagePush push;
  if (!push.ParseFromString(request.body) || push.message().ByteSizeLong() > 2 * kMaxDataBytes)
    throw HttpError(400, "the body is no valid MessagePush");
  std::set<MemberId> members;
  for (const uint32_t id : push.member_ids()) members.insert(MemberId{id});
  visit_replica(access, [&](auto& replica) {
    members = replica.push_message(io::read_clock(), call_name, call_id, push.message(), members);
  });
  backend::proto::MessagePush response;
  for (const MemberId id : members) response.add_member_ids(to_integer(id));
  return make_binary_response(response);
}

HttpResponse run_forwarded_request(const DirectoryAccess& access, const HttpRequest& request) {
  static std::counting_semaphore<> permits{backend::kMaxTwirpRequestCount};
  if (!permits.try_acquire()) throw HttpError(503, "too many Twirp requests are in progress");
  const absl::Cleanup release_permit = [] { permits.release(); };
  const auto [directory, keys] = access.get_credentials();
  return backend::run_twirp_request(
      directory, keys.token,
      backend::open_forwarded_request(cluster::list_gateway_keys(keys), request));
}

HttpError make_not_found_error(const AdminRequest& request, const membership::Roster& roster) {
  const bool has_ended = !roster.is_active() && roster.call_id != CallId{};
  std::string message =
      has_ended ? fmt::format("call '{}' has ended", request.call_name)
      : !roster.is_active()
          ? fmt::format("no call is named '{}'", request.call_name)
          : fmt::format("call '{}' has no member '{}'", request.call_name, request.identity);
  // Only an invalid name has no version.
  if (request.action == AdminRequest::Action::kKick && roster.version != 0)
    message += fmt::format("; the earlier tokens of '{}' for it are revoked", request.identity);
  return {404, message, has_ended ? "call_ended" : "not_found"};
}

json format_saved_result(const AdminResult& result) {
  json roster = format_roster(result.roster);
  if (result.has_whole_second_token)
    roster[backend::kWholeSecondTokenField] = result.token_backdating / 1s;
  return roster;
}

HttpResponse run_admin_request(const DirectoryAccess& access, const AdminRequest& request,
                               const http::QueryParameters& query) {
  const AdminResult result = run_admin_requests(access, {request}).front();
  switch (result.status) {
    case AdminResult::Status::kSaved:
      if (query.contains("format") && query.at("format") == "binary")
        return {.body = encode_roster(result.roster), .content_type = "application/x-protobuf"};
      return admin::make_json_response(format_saved_result(result));
    case AdminResult::Status::kNotFound:
      throw make_not_found_error(request, result.roster);
    case AdminResult::Status::kRefused:
      throw HttpError(409, describe_refusal(result.reason), to_string(result.reason));
    case AdminResult::Status::kWrongNode:
      throw HttpError(421,
                      fmt::format("this node holds no replica of call '{}'", request.call_name));
    case AdminResult::Status::kUnavailable:
      throw HttpError(503, "not applied: this node reaches no majority, or is overloaded");
    case AdminResult::Status::kUnknown:
      break;
  }
  throw HttpError(504, "no majority answered in time; the request may still take effect");
}

}  // namespace

void visit_replica(const DirectoryAccess& access,
                   const std::function<void(directory::Replica&)>& visitor) {
  if (!access.visit_replica(visitor)) throw HttpError(503, "this node's database is not open");
}

HttpResponse make_binary_response(const google::protobuf::MessageLite& message) {
  return {.body = message.SerializeAsString(), .content_type = "application/x-protobuf"};
}

std::unique_ptr<admin::AdminServer> start_directory_api(const std::string& node_name,
                                                        const SocketAddress& address,
                                                        const cluster::ClusterKeys& keys,
                                                        const DirectoryAccess& access) {
  using admin::Method;
  using Action = AdminRequest::Action;
  auto server = std::make_unique<admin::AdminServer>(admin::AdminServerOptions{
      .host = address.get_host(),
      .port = address.port,
      .tokens = cluster::list_directory_tokens(keys),
      .thread_count = kThreadCount,
      .check_readiness = [access] { return check_directory_readiness(access.get_status()); },
      .collect_metrics =
          [access](auto& writer) { write_directory_metrics(access.get_status(), writer); }});
  server->add_route(Method::kGet, "/v1/status", [access](const HttpRequest&) {
    return admin::make_json_response(format_directory_status(access.get_status()));
  });
  server->add_route(Method::kGet, "/v1/calls", std::bind_front(list_calls, access));
  server->add_route(Method::kGet, "/v1/live-calls", std::bind_front(list_live_calls, access));
  server->add_route(Method::kPost, "/v1/call-reads", std::bind_front(read_calls, access));
  server->add_route(Method::kGet, "/v1/call-instances",
                    std::bind_front(list_call_instances, access));
  server->add_route(Method::kGet, "/v1/calls/(.+)", [access](const HttpRequest& request) {
    return run_admin_request(access, {Action::kShow, request.path_parameters[0]}, request.query);
  });
  server->add_route(Method::kDelete, "/v1/calls/(.+)", [access](const HttpRequest& request) {
    return run_admin_request(access, {Action::kEnd, request.path_parameters[0]}, request.query);
  });
  server->add_route(Method::kPost, "/v1/kick", [access](const HttpRequest& request) {
    return run_admin_request(
        access, {Action::kKick, request.get_parameter("call"), request.get_parameter("identity")},
        request.query);
  });
  server->add_route(Method::kGet, backend::kTokenCheckPath, [access](const HttpRequest& request) {
    AdminRequest check{Action::kCheckToken, request.get_parameter("call"),
                       request.get_parameter("identity")};
    check.token.set_issue_ms(request.get_integer_parameter("issue_ms", INT64_MAX));
    check.token.set_expiry_ms(request.get_integer_parameter("expiry_ms", INT64_MAX));
    return run_admin_request(access, check, request.query);
  });
  for (const backend::UpdateRoute& route : backend::kUpdateRoutes) {
    server->add_route(Method::kPost, route.path, [access, route](const HttpRequest& request) {
      return run_admin_request(access, backend::parse_update_request(route.action, request),
                               request.query);
    });
  }
  server->add_route(Method::kGet, "/v1/call-tracks", std::bind_front(list_tracks, access));
  server->add_route(Method::kPost, "/v1/call-messages", std::bind_front(push_message, access));
  server->add_gateway_route(Method::kPost, backend::kForwardedTwirpPath,
                            std::bind_front(run_forwarded_request, access));
  server->set_privileged_tokens(cluster::list_peer_tokens(keys));
  server->set_gateway_tokens(cluster::list_gateway_keys(keys));
  add_disk_routes(*server, node_name, access);
  if (access.add_routes) access.add_routes(*server);
  server->start();
  return server;
}

}  // namespace listcast::node
