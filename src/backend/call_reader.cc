#include "backend/call_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "admin/visit_concurrently.h"
#include "backend/bulk_read.pb.h"
#include "io/clock.h"
#include "membership/placement.h"
#include "membership/protocol.h"
#include "membership/roster_codec.h"

namespace listcast::backend {
namespace {

using http::HttpError;
using http::Method;
using Rosters = std::vector<std::optional<membership::Roster>>;

constexpr size_t kDefaultPageSize = 1000;
// The longest names then fit a request body.
constexpr size_t kBatchSize = 440;
// Three quarters of a node's HTTP threads.
constexpr size_t kMaxConcurrentBatchesPerNode = 24;
constexpr std::chrono::milliseconds kListTimeout = 2s;

// The state of one bulk read. A node that has failed is not asked again.
class CallReader {
 public:
  explicit CallReader(const DirectoryAdmin& directory)
      : directory_(directory), errors_(directory.cluster->directories.size()) {}

  // Calls `visit` for all nodes that have not failed, concurrently.
  void visit_nodes(const std::function<void(size_t)>& visit) {
    admin::visit_concurrently(errors_.size(), [&](size_t node) {
      try {
        if (!errors_[node]) visit(node);
      } catch (const HttpError& error) {
        errors_[node] = error;
      }
    });
  }

  Rosters read_rosters(const proto::CallNames& calls) {
    const auto& names = calls.names();
    Rosters rosters(names.size());
    for (size_t rank = 0; rank < directory_.cluster->directory.replica_count; ++rank) {
      std::vector<std::vector<size_t>> node_indexes(errors_.size());
      for (int index = 0; index < names.size(); ++index) {
        if (rosters[index]) continue;
        // The call's own proposer knows its commit, and conflicts with no client's request.
        std::vector<size_t> nodes = membership::get_call_nodes(*directory_.cluster, names[index]);
        std::erase_if(nodes, [&](size_t node) { return errors_[node].has_value(); });
        if (!nodes.empty()) node_indexes[nodes[rank % nodes.size()]].push_back(index);
      }
      visit_nodes([&](size_t node) { read_from_node(node, calls, node_indexes[node], rosters); });
    }
    return rosters;
  }

  // `problem` is the consequence of the nodes' failures. A refused token keeps its status, unless
  // as many nodes accept it.
  HttpError make_error(const std::string& problem) const {
    const auto failure = std::ranges::find_if(errors_, &std::optional<HttpError>::has_value);
    const HttpError cause = (failure == errors_.end() ? std::nullopt : *failure)
                                .value_or(HttpError(503, "replicas are recovering or overloaded"));
    int acceptance_balance = 0;
    for (const std::optional<HttpError>& error : errors_) {
      if (!error) ++acceptance_balance;
      if (error && error->get_status() == 401) --acceptance_balance;
    }
    return {cause.get_status() == 401 && acceptance_balance < 0 ? 401 : 503,
            fmt::format("{} ({})", problem, cause.what())};
  }

 private:
  void read_from_node(size_t node, const proto::CallNames& calls, std::span<const size_t> indexes,
                      Rosters& rosters) const {
    const admin::AdminClient client = directory_.make_client(node, kCallRequestTimeout);
    const auto read_batch = [&](size_t batch_index) {
      std::span<const size_t> batch = indexes.subspan(batch_index * kBatchSize);
      batch = batch.first(std::min(batch.size(), kBatchSize));
      proto::CallNames request;
      for (const size_t index : batch) {
        request.add_names(calls.names(index));
        request.add_versions(calls.versions(index));
      }
      const auto response = parse_response<proto::Rosters>(
          client.send_request(Method::kPost, "/v1/call-reads", {}, request.SerializeAsString()));
      for (int index = 0; index < std::min(request.names_size(), response.rosters_size());
           ++index) {
        const std::string& roster = response.rosters(index);
        if (!roster.empty()) rosters[batch[index]] = membership::decode_roster(roster);
      }
    };
    admin::visit_concurrently((indexes.size() + kBatchSize - 1) / kBatchSize, read_batch,
                              kMaxConcurrentBatchesPerNode);
  }

  const DirectoryAdmin& directory_;
  // Indexed like the cluster's directory nodes.
  std::vector<std::optional<HttpError>> errors_;
};

// The nodes that list one shard under one placement.
struct Majority {
  std::vector<size_t> nodes;
  size_t quorum_size = 0;
};

// A saved call is on a majority of its shard's replicas, each of which lists it until it knows of a
// saved end. So any majority of one placement lists it, whichever file the reader has: the next
// placement saves nothing until a majority has left this one.
std::optional<Majority> find_majority(const std::vector<proto::CallNames>& listings,
                                      uint32_t shard) {
  std::map<uint64_t, Majority> candidates;
  for (size_t node = 0; node < listings.size(); ++node) {
    const proto::CallNames& listing = listings[node];
    if (!std::ranges::binary_search(listing.recovered_shards(), shard)) continue;
    Majority& candidate = candidates[listing.placement_hash()];
    candidate.nodes.push_back(node);
    candidate.quorum_size = membership::get_quorum_size(listing.replica_count());
  }
  for (auto& [placement_hash, candidate] : candidates) {
    if (candidate.nodes.size() >= candidate.quorum_size) return std::move(candidate);
  }
  return std::nullopt;
}

// Returns the first `limit` names, each with the version that a majority lists, or 0. Any change
// that was saved before the listings is on one of that majority, so such a version is current.
// `majorities` is indexed by shard.
proto::CallNames merge_listings(const cluster::ClusterConfig& cluster,
                                const std::vector<proto::CallNames>& listings,
                                const std::vector<std::optional<Majority>>& majorities,
                                size_t limit, std::optional<std::string>& next_after) {
  std::map<std::string_view, std::vector<uint64_t>> listed_versions;
  for (size_t node = 0; node < listings.size(); ++node) {
    const proto::CallNames& listing = listings[node];
    for (int index = 0; index < std::min(listing.names_size(), listing.versions_size()); ++index) {
      const std::string& name = listing.names(index);
      std::vector<uint64_t>& versions = listed_versions[name];
      const auto& majority = majorities[membership::get_shard_index(cluster, name)];
      if (majority && std::ranges::binary_search(majority->nodes, node))
        versions.push_back(listing.versions(index));
    }
  }
  proto::CallNames calls;
  for (const auto& [name, versions] : listed_versions) {
    if (std::cmp_equal(calls.names_size(), limit)) {
      next_after = *calls.names().rbegin();
      break;
    }
    const auto& majority = majorities[membership::get_shard_index(cluster, name)];
    const uint64_t latest = versions.empty() ? 0 : std::ranges::max(versions);
    const size_t holder_count = std::ranges::count(versions, latest);
    calls.add_names(std::string(name));
    calls.add_versions(majority && holder_count >= majority->quorum_size ? latest : 0);
  }
  return calls;
}

// Returns the first `limit` of `calls` that match, and moves `next_after` back if more do.
proto::CallNames select_calls(const proto::CallNames& calls, const NameFilter& filter, size_t limit,
                              std::optional<std::string>& next_after) {
  proto::CallNames matches;
  for (int index = 0; index < calls.names_size(); ++index) {
    if (!filter(calls.names(index))) continue;
    if (std::cmp_equal(matches.names_size(), limit)) {
      next_after = *matches.names().rbegin();
      break;
    }
    matches.add_names(calls.names(index));
    matches.add_versions(calls.versions(index));
  }
  return matches;
}

// Reads the first `limit` listed names that match, and returns those calls that have not ended.
CallPage read_listed_calls(const DirectoryAdmin& directory, CallReader& reader,
                           const std::string& after_name, size_t limit, const NameFilter& filter) {
  const size_t name_count = filter ? kMaxPageSize : limit;
  const cluster::ClusterConfig& cluster = *directory.cluster;
  std::vector<proto::CallNames> listings(cluster.directories.size());
  reader.visit_nodes([&](size_t node) {
    listings[node] = parse_response<proto::CallNames>(
        directory.make_client(node, kListTimeout)
            .send_request(Method::kGet, "/v1/live-calls",
                          {{"after", after_name}, {"limit", std::to_string(name_count + 1)}}));
  });
  std::vector<std::optional<Majority>> majorities(cluster.directory.shard_count);
  for (uint32_t shard = 0; shard < majorities.size(); ++shard)
    majorities[shard] = find_majority(listings, shard);
  CallPage page;
  proto::CallNames calls =
      merge_listings(cluster, listings, majorities, name_count, page.next_after);
  if (filter) calls = select_calls(calls, filter, limit, page.next_after);
  size_t unread_count = 0;
  for (std::optional<membership::Roster>& roster : reader.read_rosters(calls)) {
    unread_count += roster ? 0 : 1;
    if (roster && roster->is_active()) page.calls.push_back(std::move(*roster));
  }
  if (const size_t count =
          std::ranges::count(majorities, false, &std::optional<Majority>::has_value);
      count > 0) {
    page.error = reader.make_error(
        fmt::format("no majority of {} of {} shards answered", count, majorities.size()));
  } else if (unread_count > 0) {
    page.error = reader.make_error(fmt::format("no replica could read {} calls", unread_count));
  }
  return page;
}

}  // namespace

PageRange read_page_range(const http::HttpRequest& request, size_t max_limit) {
  const size_t limit = request.get_integer_parameter("limit", max_limit, kDefaultPageSize);
  if (limit == 0) throw HttpError(400, "parameter 'limit' must be at least 1");
  // No name is longer, so the rest of `after` selects no other names.
  return {request.query.contains("after") ? request.query.at("after").substr(0, auth::kMaxNameSize)
                                          : "",
          limit};
}

CallPage list_calls(const DirectoryAdmin& directory, const std::string& after_name, size_t limit,
                    const NameFilter& filter) {
  CallReader reader(directory);
  CallPage page = read_listed_calls(directory, reader, after_name, limit, filter);
  // A replica that lags lists ended calls, which must not shorten the page.
  while (page.calls.size() < limit && page.next_after && !page.error) {
    CallPage rest =
        read_listed_calls(directory, reader, *page.next_after,
                          std::max(limit - page.calls.size(), kDefaultPageSize), filter);
    std::ranges::move(rest.calls, std::back_inserter(page.calls));
    page.next_after = std::move(rest.next_after);
    page.error = std::move(rest.error);
  }
  if (page.calls.size() > limit) {
    page.calls.resize(limit);
    page.next_after = page.calls.back().call_name;
  }
  return page;
}

Rosters read_calls(const DirectoryAdmin& directory, std::span<const std::string> names) {
  CallReader reader(directory);
  reader.visit_nodes([&](size_t node) { directory.check_readiness(node); });
  proto::CallNames calls;
  for (const std::string& name : names) {
    calls.add_names(name);
    calls.add_versions(0);
  }
  return reader.read_rosters(calls);
}

}  // namespace listcast::backend
