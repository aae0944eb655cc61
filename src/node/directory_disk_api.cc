#include "node/directory_disk_api.h"

#include <future>
#include <nlohmann/json.hpp>

#include "io/clock.h"

namespace listcast::node {
namespace {

using admin::HttpError;
using admin::HttpRequest;
using admin::HttpResponse;

// Calls `start_write(replica, handle_result)` on the replica's thread, and waits for the result.
template <typename Result, typename Function>
Result run_write(const DirectoryAccess& access, const Function& start_write) {
  std::future<Result> future;
  visit_replica(access, [&](directory::Replica& replica) {
    const auto promise = std::make_shared<std::promise<Result>>();
    future = promise->get_future();
    start_write(replica, [promise](Result result) { promise->set_value(std::move(result)); });
  });
  try {
    return future.get();
  } catch (const std::future_error&) {
    throw HttpError(504, "this node's disk has failed; the request may have taken effect");
  }
}

HttpResponse initialize_disk(const DirectoryAccess& access, const HttpRequest& /*request*/) {
  const bool is_accepted = run_write<bool>(access, [](auto& replica, auto handle_result) {
    replica.initialize_disk(io::read_clock(), std::move(handle_result));
  });
  return admin::make_json_response({{"accepted", is_accepted}});
}

}  // namespace

void add_disk_routes(admin::AdminServer& server, const DirectoryAccess& access) {
  using admin::Method;
  server.add_route(Method::kPost, "/v1/initialize", std::bind_front(initialize_disk, access));
}

}  // namespace listcast::node
