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

struct Listing {
  std::vector<json> calls;
  std::optional<admin::HttpError> error;
};

Listing fetch_listing(const admin::AdminClient& client) {
  Listing listing;
  admin::QueryParameters query = {{"limit", std::to_string(kPageSize)}};
  try {
    while (true) {
      json page = client.get_json("/v1/calls", query);
      for (json& call : page.at("calls")) listing.calls.push_back(std::move(call));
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

json merge_listings(std::vector<Listing>& listings) {
  std::map<std::string, json> latest_calls;
  for (Listing& listing : listings) {
    for (json& call : listing.calls) {
      json& latest = latest_calls[call.at("name")];
      if (latest.is_null() || latest.at("version") < call.at("version")) latest = std::move(call);
    }
  }
  json calls = json::array();
  for (auto& [name, call] : latest_calls) {
    if (call.at("member_count") > 0) calls.push_back(std::move(call));
  }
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
    const json calls = merge_listings(listings);
    std::vector<TableRow> rows = {{"CALL", "MEMBERS", "VERSION"}};
    for (const json& call : calls) {
      rows.push_back({call.at("name"), call.at("member_count").dump(), call.at("version").dump()});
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
