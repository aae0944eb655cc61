#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "cli/common_options.h"
#include "cli/node_requests.h"
#include "cli/table.h"
#include "membership/placement.h"

namespace listcast::cli {
namespace {

using nlohmann::json;

constexpr int kPageSize = 1000;

// Every replica lists a call, so a large cluster returns too many to keep as JSON values.
struct Call {
  std::string name;
  std::string call_id;
  uint64_t version = 0;
  size_t member_count = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Call, name, call_id, version, member_count)

struct Listing {
  std::vector<Call> calls;
  std::optional<admin::HttpError> error;
};

Listing fetch_listing(const admin::AdminClient& client) {
  Listing listing;
  admin::QueryParameters query = {{"limit", std::to_string(kPageSize)}};
  try {
    while (true) {
      json page = client.get_json("/v1/calls", query);
      for (const json& call : page.at("calls")) listing.calls.push_back(call.get<Call>());
      if (page.at("next_after").is_null()) return listing;
      query["after"] = page.at("next_after");
    }
  } catch (const admin::HttpError& error) {
    return {{}, error};
  }
}

// A saved call is on a majority of its shard's replicas, so any majority lists it.
size_t count_incomplete_shards(const cluster::ClusterConfig& config,
                               const std::vector<Listing>& listings) {
  size_t incomplete_count = 0;
  for (uint32_t shard = 0; shard < config.directory.shard_count; ++shard) {
    const auto answer_count =
        std::ranges::count_if(membership::get_shard_nodes(config, shard),
                              [&](size_t node) { return !listings[node].error; });
    if (answer_count <= config.directory.replica_count / 2) ++incomplete_count;
  }
  return incomplete_count;
}

// Returns the latest version of each call that has members, in order of name.
std::vector<Call> merge_listings(const std::vector<Listing>& listings) {
  absl::flat_hash_map<std::string_view, const Call*> latest_calls;
  for (const Listing& listing : listings) {
    for (const Call& call : listing.calls) {
      const Call*& latest = latest_calls[call.name];
      if (latest == nullptr || latest->version < call.version) latest = &call;
    }
  }
  std::vector<Call> calls;
  for (const auto& [name, call] : latest_calls) {
    if (call->member_count > 0) calls.push_back(*call);
  }
  std::ranges::sort(calls, {}, &Call::name);
  return calls;
}

class ListCommand final : public Command {
 public:
  void add_options(CLI::App& app) override { options_.add_all_options(app); }

  ExitCode run_command() override {
    const cluster::ClusterConfig config = options_.load_config();
    const std::string token = options_.load_admin_token();
    std::vector<Listing> listings(config.directories.size());
    visit_concurrently(listings.size(), [&](size_t index) {
      listings[index] = fetch_listing(
          make_admin_client(config.directories[index].admin_address.advertised, token));
    });

    const size_t incomplete_count = count_incomplete_shards(config, listings);
    const std::vector<Call> calls = merge_listings(listings);
    std::vector<TableRow> rows = {{"CALL", "MEMBERS", "VERSION"}};
    for (const Call& call : calls) {
      rows.push_back({call.name, std::to_string(call.member_count), std::to_string(call.version)});
    }
    options_.print_result({{"calls", calls}, {"complete", incomplete_count == 0}},
                          format_table(rows));
    if (incomplete_count == 0) return ExitCode::kSuccess;
    const admin::HttpError error = *std::ranges::find_if(listings, [](const Listing& listing) {
                                      return listing.error.has_value();
                                    })->error;
    throw CommandError(get_exit_code(error),
                       fmt::format("the list may be incomplete: no majority of {} of {} shards "
                                   "answered ({})",
                                   incomplete_count, config.directory.shard_count, error.what()));
  }

 private:
  CommonOptions options_;
};

const Registration<ListCommand> kList("call list", "List the calls that have members");

}  // namespace
}  // namespace listcast::cli
